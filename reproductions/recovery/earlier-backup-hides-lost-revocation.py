"""`restore` refuses a ledger without an acknowledged revocation.

The task is recovered from an empty ledger, and a device is revoked. The ledger alone is lost again, and the backup from before the
recovery is restored. It has more revoke commands, for other devices. With --control, it has none.
"""

from harness import IS_CONTROL, Deployment, run_test


def test_revocation():
    expected = "the device is revoked, or restore fails"
    with Deployment() as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        devices = deployment.enroll_devices(3)
        device_ids = [deployment.get_device_id(device) for device in devices]
        for device_id in [] if IS_CONTROL else device_ids[1:]:
            deployment.run_admin("revoke", device_id, check=True)
        deployment.finish_round()
        deployment.run_admin("backup", deployment.backup, check=True)
        deployment.stop_nodes()
        deployment.erase_data("enclave")
        deployment.erase_ledger()
        deployment.run("recover", deployment.directory, check=True, quiet=True)
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.run_admin("revoke", device_ids[0], check=True)
        deployment.stop_nodes("aggregator")
        deployment.erase_ledger()
        if deployment.run_admin("restore", deployment.backup).returncode:
            return expected, expected
        deployment.start_nodes()
        deployment.wait_until_ready()
        if "revoked" in deployment.submit_update(devices[0]).stderr:
            return expected, expected
        return (
            expected,
            f"restore exited with 0; the revoked device has a receipt: {devices[0].with_suffix('.receipt').exists()}",
        )


run_test(test_revocation)
