"""Without --force, `recover` refuses while a restore is due, and it leaves the revocations unchanged.

The nodes are stopped, and the ledger is from before a revocation. All four replicas have their state, and so the
evidence of that revocation. With --control the nodes run during `recover`.
"""

import time

from harness import IS_CONTROL, Deployment, run_test, wait_until


def test_recovery():
    expected = "a command reports the lost revocation, or the device stays revoked"
    with Deployment() as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round()
        device = deployment.enroll_devices(1)[0]
        deployment.run_admin("backup", deployment.backup, check=True)
        snapshot = deployment.save_ledger()
        deployment.run_admin("revoke", deployment.get_device_id(device), check=True)
        deployment.stop_nodes()
        deployment.load_ledger(snapshot)
        if IS_CONTROL:
            deployment.start_nodes()
            time.sleep(6)
        # docs/operations.md: run `restore` before and after; the first run fails for lack of replicas.
        deployment.run_admin("restore", deployment.backup)
        if deployment.run("recover", deployment.directory).returncode:
            return expected, expected
        deployment.start_nodes()
        wait_until(deployment.is_ready, 20)
        if (
            deployment.run_admin("restore", deployment.backup).returncode
            or deployment.submit_update(device).returncode
        ):
            return expected, expected
        return expected, "recover and restore exit with 0, and the revoked device gets a receipt"


run_test(test_recovery)
