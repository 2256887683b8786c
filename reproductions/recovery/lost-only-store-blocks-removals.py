"""`remove-store` of a lost only store fails after it began a drain, which then blocks every later removal.

--control: the operator does not try `remove-store store-0`.
"""

from harness import IS_CONTROL, Deployment, run_test
from store_changes import add_store, configure_current_stores, retire_store


def test():
    with Deployment("--stores", 1, backend="cluster") as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round(2)
        deployment.run_admin("backup", deployment.backup, check=True)
        retire_store(deployment, "store-0")
        add_store(deployment)
        if not IS_CONTROL:
            deployment.run_admin("remove-store", "store-0")
        deployment.stop_nodes("aggregator")
        configure_current_stores(deployment)
        deployment.run_admin("restore", deployment.backup, "--take-over-stores", check=True)
        add_store(deployment)
        deployment.wait_until_ready()
        deployment.run_admin("remove-store", "store-0")
        exit_code = deployment.run_admin("remove-store", "store-1").returncode
        return {"remove_store_1": 0}, {"remove_store_1": exit_code}


run_test(test)
