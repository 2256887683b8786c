"""`restore` refuses a ledger that lacks acknowledged revocations, also those from before a migration.

An earlier release takes a backup and then revokes a device. The deployment is migrated, and runs. Its ledger is lost.
--release selects the build (default 0.2.0). With --control the current release revokes the device.
"""

import sys

from harness import (
    BINARY,
    IS_CONTROL,
    RELEASE_0_2,
    Deployment,
    get_old_binary,
    require,
    run_test,
    wait_until,
)

RELEASE = sys.argv[sys.argv.index("--release") + 1] if "--release" in sys.argv else RELEASE_0_2


def test_revocation():
    expected = "restore reports the lost revocation, or the device stays revoked"
    with Deployment(binary=get_old_binary(RELEASE)) as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round()
        device = deployment.enroll_devices(1)[0]
        deployment.run_admin("backup", deployment.backup, check=True)
        if not IS_CONTROL:
            deployment.run_admin("revoke", deployment.get_device_id(device), check=True)
        deployment.stop_nodes()
        deployment.binary = BINARY
        deployment.run("migrate", deployment.directory, "--no-models", check=True, quiet=True)
        deployment.start_nodes()
        deployment.wait_until_ready()
        if IS_CONTROL:
            deployment.run_admin("revoke", deployment.get_device_id(device), check=True)
        deployment.finish_round()
        require(
            deployment.get_device_id(device) in deployment.run_admin("revoke", "--list").stdout,
            "the device is not revoked",
        )

        deployment.stop_nodes("aggregator")
        deployment.erase_ledger()
        deployment.start_nodes()
        if deployment.run_admin("restore", deployment.backup).returncode or not wait_until(
            deployment.is_ready, 20
        ):
            return expected, expected
        return expected, expected if deployment.submit_update(
            device
        ).returncode else "restore exits with 0, and the revoked device gets a receipt"


run_test(test_revocation)
