"""The largest `retained_rounds` of any aggregator outlasts the restore of an etcd snapshot.

The task starts with the default of 480, which is lowered to 2. After a snapshot, aggregator-1's value is raised to 100.
The snapshot is restored, and aggregator-0 starts first. With --control, the task starts with 2 instead of 480.
"""

from harness import IS_CONTROL, Deployment, edit_file, require, run_test, wait_until


def set_retention(paths, retained_rounds):
    for path in paths:
        edit_file(path, r"retained_rounds = \d+", f"retained_rounds = {retained_rounds}")


def test_restore():
    with Deployment(backend="cluster") as deployment:
        configs = deployment.list_configs()
        set_retention(configs, 2 if IS_CONTROL else 480)
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.stop_nodes("aggregator")
        set_retention(configs, 2)
        deployment.start_nodes()
        deployment.wait_until_ready()
        for _ in range(3):
            deployment.finish_round()
        snapshot = deployment.save_ledger()
        deployment.stop_nodes("aggregator-1")
        set_retention(configs[1:], 100)
        deployment.start_nodes()
        deployment.wait_until_ready()
        published_round = deployment.finish_round(1000)
        for _ in range(4):
            last_round = deployment.finish_round()
        published_sum = deployment.fetch_sum(published_round)
        require(published_sum, f"round {published_round} is not retained")
        deployment.run_admin("backup", deployment.backup, check=True)

        deployment.stop_nodes("aggregator", "etcd")
        deployment.load_ledger(snapshot)
        deployment.start_nodes("etcd", "aggregator-0")
        wait_until(
            lambda: deployment.is_ready(0) and deployment.fetch_open_round() > last_round,
            60,
            "aggregator-0 is not ready",
        )
        count_files = lambda: sum(
            len(list(store.glob(f"results/*{published_round}/*")))
            for store in deployment.list_store_directories()
        )
        wait_until(lambda: count_files() == 0, 20)
        print(f"  files of round {published_round} in the stores: {count_files()}")
        deployment.run_admin("restore", deployment.backup, check=True)
        deployment.start_nodes()
        deployment.wait_until_ready()
        return f"sum {published_sum}", f"sum {deployment.fetch_sum(published_round)}"


run_test(test_restore)
