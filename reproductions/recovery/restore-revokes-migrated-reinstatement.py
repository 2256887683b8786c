"""O15: `restore` keeps a `revoke --undo` that the ledger has and the backup lacks.

The trigger runs the undo with dcf348c, before `onesum migrate`. The control runs it afterwards.
"""

from harness import BINARY, IS_CONTROL, Deployment, get_old_binary, run_test


def test_reinstatement():
    with Deployment(binary=get_old_binary("dcf348c")) as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        device = deployment.enroll_devices(1)[0]
        device_id = deployment.get_device_id(device)
        deployment.run_admin("revoke", device_id, check=True)
        deployment.run_admin("backup", deployment.backup, check=True)
        if not IS_CONTROL:
            deployment.run_admin("revoke", "--undo", device_id, check=True)
        deployment.stop_nodes()
        deployment.binary = BINARY
        deployment.run("migrate", deployment.directory, check=True, quiet=True)
        deployment.start_nodes()
        deployment.wait_until_ready()
        if IS_CONTROL:
            deployment.run_admin("revoke", "--undo", device_id, check=True)
        deployment.run_admin("restore", deployment.backup, check=True)
        result = deployment.submit_update(device)
        return "a receipt", result.stderr.strip() if result.returncode else "a receipt"


run_test(test_reinstatement)
