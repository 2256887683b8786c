"""A directory store that moves with all its files stops every aggregator, if its index in `stores` is a removed id.

--control: blobs-2 moves instead, whose index is 1.
"""

from harness import IS_CONTROL, Deployment, run_test, wait_until
from store_changes import add_store, configure_directories


def test():
    with Deployment(backend="cluster") as deployment:
        directories = [deployment.root / f"blobs-{index}" for index in range(3)]
        configure_directories(deployment, directories)
        deployment.start_nodes()
        deployment.wait_until_ready()
        add_store(deployment)
        deployment.run_admin("remove-store", "store-0", check=True)
        directories = directories[1:]

        def restart_with_current_stores():
            deployment.stop_nodes("aggregator")
            url = deployment.list_nodes("store-3")[0]["url"]
            configure_directories(deployment, directories, [url])
            deployment.start_nodes()

        restart_with_current_stores()
        deployment.wait_until_ready()
        deployment.stop_nodes("aggregator")
        index = int(IS_CONTROL)
        directories[index] = directories[index].rename(directories[index].with_name("moved"))
        restart_with_current_stores()
        is_ready = bool(wait_until(deployment.is_ready, 25))
        exit_code = deployment.run_admin("restore", "--take-over-stores").returncode
        return {"ready": True, "restore": 0}, {"ready": is_ready, "restore": exit_code}


run_test(test)
