"""After `remove-store store-0` of a directory, `restore --take-over-stores` exits with 0 without using the new directory that `stores` lists.

--control: store-1 was removed instead, so the new directory's index is no removed id.
"""

from harness import IS_CONTROL, Deployment, require, run_test, wait_until
from store_changes import add_store, configure_directories


def test():
    with Deployment(backend="cluster") as deployment:
        directories = [deployment.root / f"blobs-{index}" for index in range(3)]
        configure_directories(deployment, directories)
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round(2)
        add_store(deployment)
        deployment.run_admin("remove-store", "store-1" if IS_CONTROL else "store-0", check=True)

        deployment.stop_nodes("aggregator")
        deployment.run_admin("backup", deployment.backup, check=True)
        new_directory = deployment.root / "new-volume"
        configure_directories(deployment, [new_directory])
        deployment.run_admin("restore", deployment.backup, "--take-over-stores", check=True)
        deployment.start_nodes()
        deployment.wait_until_ready()
        published_round = deployment.finish_round(1000)
        published_sum = deployment.fetch_sum(published_round)
        require(published_sum, "the round was not published")
        has_certificates = (new_directory / "outcomes").exists()

        # The operator retires every store that `stores` does not list.
        deployment.stop_nodes("store", "aggregator")
        deployment.erase_stores()
        deployment.start_nodes("aggregator")
        actual = {
            "directory_has_certificates": has_certificates,
            "ready": bool(wait_until(deployment.is_ready, 25)),
            "sum": deployment.fetch_sum(published_round),
        }
        return dict(zip(actual, (True, True, published_sum))), actual


run_test(test)
