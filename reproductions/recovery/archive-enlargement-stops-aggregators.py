"""The remedy that `repair` prints for an archive of one store works.

A task began with one store and got two more. `repair` says to set archive_store_count = 3 on every aggregator, and to restart them.
None starts again. With --control, `stores` also lists the added stores, which neither the message nor the manual asks for.
"""

from harness import IS_CONTROL, Deployment, require, run_test, wait_until


def test_enlargement():
    expected = "the aggregators are ready, and repair succeeds"
    with Deployment("--stores", 1, backend="cluster") as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round()
        for _ in range(2):
            deployment.run("add-store", deployment.directory, check=True, quiet=True)
            deployment.start_nodes("store")
        wait_until(
            lambda: "archive_store_count = 3" in deployment.run_admin("repair").stderr,
            30,
            "repair does not name archive_store_count",
        )

        deployment.stop_nodes("aggregator")
        tables = "".join(
            f'\n[[stores]]\ntype = "store"\nurl = "{node["url"]}"\n'
            for node in deployment.list_nodes("store")[1:]
        )
        for path in deployment.list_configs():
            require(
                "\narchive_store_count" not in path.read_text(),
                "archive_store_count is already set",
            )
            path.write_text(
                "archive_store_count = 3\n" + path.read_text() + (tables if IS_CONTROL else "")
            )
        deployment.start_nodes("aggregator")
        if not wait_until(deployment.is_ready, 30):
            return (
                expected,
                f"no aggregator is ready: {deployment.read_log('aggregator-0').splitlines()[-1]}",
            )
        return expected, expected if wait_until(
            lambda: deployment.run_admin("repair").returncode == 0, 30
        ) else "repair fails"


run_test(test_enlargement)
