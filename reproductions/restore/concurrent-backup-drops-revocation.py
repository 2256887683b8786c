"""A revocation that a successful `onesum backup` has counted must stay in that backup.

A first backup is slow (it is paused while it copies). A device is revoked, and a second backup of the same directory
succeeds. The first then ends. With --control the first ends before the second begins.
"""

import signal
import subprocess
import time

from harness import BINARY, IS_CONTROL, Deployment, HarnessError, run_test


def test_backups():
    with Deployment(backend="cluster") as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        for _ in range(30):
            deployment.finish_round()
        first = subprocess.Popen(
            [BINARY, "backup", deployment.backup, *deployment.config], stdout=subprocess.DEVNULL
        )
        try:
            deadline = time.monotonic() + 30
            while (
                not (deployment.backup / "blobs/results").exists() and time.monotonic() < deadline
            ):
                time.sleep(0.001)
            if IS_CONTROL:
                first.wait(60)
            else:
                first.send_signal(signal.SIGSTOP)
                if (deployment.backup / "backup.bin").exists():
                    raise HarnessError("the first backup ended before it was paused")
            deployment.run_admin("revoke", "ab" * 16, check=True)
            second = deployment.run_admin("backup", deployment.backup, timeout=8)
            first.send_signal(signal.SIGCONT)
            print("  first backup: exit", first.wait(60))
        finally:
            first.kill()
        if second.returncode:
            deployment.run_admin("backup", deployment.backup, check=True)

        deployment.stop_nodes("aggregator", "etcd")
        deployment.erase_ledger()
        deployment.start_nodes()
        restore = deployment.run_admin("restore", deployment.backup)
        revoked_ids = deployment.run_admin("revoke", "--list", check=True).stdout.split()
        return (
            "restore exit code 0, 1 revoked",
            f"restore exit code {restore.returncode}, {len(revoked_ids)} revoked",
        )


run_test(test_backups)
