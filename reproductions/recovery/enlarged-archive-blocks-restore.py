"""`restore` brings back a lost ledger after the operator has followed the advice of `repair`.

A task began with one store and got two more, and archive_store_count = 3 was set as `repair` asks. Then etcd loses its disks.
The backup has the added stores, but `restore` fails before it reads them. With --control, archive_store_count stays unset.
"""

from harness import IS_CONTROL, Deployment, run_test, wait_until


def test_restore():
    expected = "restore succeeds, and the aggregators are ready"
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
        if not IS_CONTROL:
            deployment.stop_nodes("aggregator")
            for path in deployment.list_configs():
                path.write_text("archive_store_count = 3\n" + path.read_text())
            deployment.start_nodes("aggregator")
            deployment.wait_until_ready()
            wait_until(lambda: deployment.run_admin("repair").returncode == 0, 30, "repair fails")
        deployment.run_admin("backup", deployment.backup, check=True)

        deployment.stop_nodes("aggregator", "etcd")
        deployment.erase_ledger()
        deployment.start_nodes("etcd")
        deployment.run_etcdctl(
            "--dial-timeout", "25s", "--command-timeout", "25s", "endpoint", "health"
        )
        result = deployment.run_admin("restore", deployment.backup)
        deployment.start_nodes()
        is_ready = bool(wait_until(deployment.is_ready, 10 if result.returncode else 60))
        if result.returncode == 0 and is_ready:
            return expected, expected
        print(" ", deployment.read_log("aggregator-0").splitlines()[-1])
        return (
            expected,
            f"restore exits with {result.returncode}: {result.stderr.strip()}; ready: {is_ready}",
        )


run_test(test_restore)
