"""`restore --take-over-stores` ignores a new directory at the index of a removed store, if no other store is missing.

--control: the new directory is the last entry of `stores`.
"""

from harness import IS_CONTROL, Deployment, run_test
from store_changes import add_store, configure_directories


def test():
    with Deployment(backend="cluster") as deployment:
        directories = [deployment.root / f"blobs-{index}" for index in range(3)]
        configure_directories(deployment, directories)
        deployment.start_nodes()
        deployment.wait_until_ready()
        add_store(deployment)
        deployment.run_admin("remove-store", "store-0", check=True)
        deployment.stop_nodes("aggregator")
        new_directory = deployment.root / "new"
        del directories[0]
        directories.insert(2 if IS_CONTROL else 0, new_directory)
        configure_directories(deployment, directories)
        deployment.run_admin("restore", "--take-over-stores", check=True)
        return {"bound": True}, {"bound": (new_directory / "binding").exists()}


run_test(test)
