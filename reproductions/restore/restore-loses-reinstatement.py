"""An acknowledged `revoke --undo` that precedes the backup must survive a restore, or the restore must report its loss.

Order: revoke, ledger snapshot, revoke --undo, backup, ledger loss, snapshot restore, `onesum restore BACKUP_DIR`.
With --control the snapshot follows the undo.
"""

import sys

from harness import IS_CONTROL, Deployment, run_test


def test_restore():
    with Deployment(backend="cluster" if "--cluster" in sys.argv else "local") as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        (device,) = deployment.enroll_devices(1)
        deployment.run_admin("revoke", device.stem, check=True)
        snapshot = deployment.save_ledger("before-undo")
        deployment.run_admin("revoke", "--undo", device.stem, check=True)
        if IS_CONTROL:
            snapshot = deployment.save_ledger("after-undo")
        deployment.run_admin("backup", deployment.backup, check=True)

        deployment.stop_nodes("aggregator", "etcd")
        deployment.load_ledger(snapshot)
        deployment.start_nodes()
        expected = "the device is admitted, or restore reports the lost command"
        restore = deployment.run_admin("restore", deployment.backup)
        if restore.returncode and "revoke" in restore.stderr:
            return expected, expected
        deployment.wait_until_ready()
        submission = deployment.submit_update(device)
        revoked_ids = deployment.run_admin("revoke", "--list", check=True).stdout.split()
        if submission.returncode == 0 and not revoked_ids:
            return expected, expected
        return (
            expected,
            f"restore exit code {restore.returncode}, revoked device count {len(revoked_ids)}, submit exit code {submission.returncode}",
        )


run_test(test_restore)
