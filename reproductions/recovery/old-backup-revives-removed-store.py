"""A `restore` without a backup keeps the replicas' record of a removed store, so an older backup cannot add it again.

--control: the backup follows the second removal.
"""

from harness import IS_CONTROL, Deployment, run_test, wait_until
from store_changes import add_store, configure_current_stores, remove_store


def test():
    with Deployment("--stores", 1, backend="cluster") as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        add_store(deployment)
        remove_store(deployment, "store-0")
        add_store(deployment)
        deployment.run_admin("backup", deployment.backup, check=True)
        remove_store(deployment, "store-1")
        if IS_CONTROL:
            deployment.run_admin("backup", deployment.backup, check=True)

        deployment.stop_nodes("etcd", "aggregator")
        deployment.erase_ledger()
        configure_current_stores(deployment)
        deployment.start_nodes()
        wait_until(lambda: deployment.run_admin("restore").returncode == 0, 60, "restore failed")
        deployment.wait_until_ready()

        commands = (["restore", deployment.backup], ["repair"])
        actual = {command[0]: deployment.run_admin(*command).returncode for command in commands}
        actual["ready"] = bool(wait_until(deployment.is_ready, 30))
        return {"restore": 0, "repair": 0, "ready": True}, actual


run_test(test)
