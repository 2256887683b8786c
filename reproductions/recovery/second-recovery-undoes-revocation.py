"""Neither `restore` nor `backup` drops an acknowledged revocation unnoticed.

As stale-reinstatement-undoes-revocation.py, but the replicas are lost and recovered once more, with an intact ledger, before the
backup is restored. With --control, there is no second recovery. --backup selects that script's variant of the same name.
"""

import sys

from harness import IS_CONTROL, Deployment, run_test

IS_BACKUP_VARIANT = "--backup" in sys.argv


def test_revocation():
    expected = "the device is revoked, or restore fails"
    with Deployment() as deployment:

        def recover_replicas(change_ledger):
            deployment.stop_nodes()
            deployment.erase_data("enclave")
            change_ledger()
            deployment.run("recover", deployment.directory, check=True, quiet=True)
            deployment.start_nodes()
            deployment.wait_until_ready()

        deployment.start_nodes()
        deployment.wait_until_ready()
        devices = deployment.enroll_devices(2)
        device_ids = [deployment.get_device_id(device) for device in devices]
        deployment.run_admin("revoke", device_ids[0], check=True)
        deployment.run_admin("revoke", "--undo", device_ids[0], check=True)
        deployment.finish_round()
        snapshot = deployment.save_ledger()
        if IS_BACKUP_VARIANT:
            deployment.run_admin("revoke", device_ids[0], check=True)
        deployment.run_admin("backup", deployment.backup, check=True)

        recover_replicas(
            lambda: (
                deployment.load_ledger(snapshot) if IS_BACKUP_VARIANT else deployment.erase_ledger()
            )
        )
        deployment.run_admin("revoke", device_ids[IS_BACKUP_VARIANT], check=True)
        if not IS_CONTROL:
            recover_replicas(lambda: None)
        deployment.run_admin("backup", deployment.backup)
        if (
            deployment.run_admin("restore", deployment.backup).returncode
            or "revoked" in deployment.submit_update(devices[0]).stderr
        ):
            return expected, expected
        return (
            expected,
            f"restore exited with 0; the revoked device has a receipt: {devices[0].with_suffix('.receipt').exists()}",
        )


run_test(test_revocation)
