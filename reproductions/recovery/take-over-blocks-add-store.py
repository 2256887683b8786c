"""After a take-over gave a listed store an unused id, `add-store` fails for good, since it needs the same id.

--control: no store was removed before the take-over, so each listed store has its index as its id.
"""

from harness import IS_CONTROL, Deployment, run_test
from store_changes import add_store, configure_directories, remove_store


def test():
    with Deployment(backend="cluster") as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round(2)
        add_store(deployment)
        if not IS_CONTROL:
            remove_store(deployment, "store-0")
        deployment.stop_nodes("aggregator")
        deployment.run_admin("backup", deployment.backup, check=True)
        configure_directories(
            deployment, [deployment.root / f"volume-{index}" for index in range(3)]
        )
        deployment.run_admin("restore", deployment.backup, "--take-over-stores", check=True)
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.submit_updates(2)

        return [0, 0], [
            deployment.run("add-store", deployment.directory).returncode for _ in range(2)
        ]


run_test(test)
