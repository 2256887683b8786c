"""The largest `retained_rounds` of any aggregator applies, also while that aggregator is down.

aggregator-1's setting is raised from 2 to 5000 after an etcd snapshot. That snapshot is restored, and aggregator-0, which has 2, starts
first. It deletes the results at once, and `restore` of a current backup skips them. With --control, the snapshot follows the edit.
"""

from harness import IS_CONTROL, Deployment, edit_file, require, run_test, wait_until


def test_restore():
    with Deployment(backend="cluster") as deployment:
        for path, retained_rounds in zip(deployment.list_configs(), (2, 2)):
            edit_file(path, r"retained_rounds = \d+", f"retained_rounds = {retained_rounds}")
        deployment.start_nodes()
        deployment.wait_until_ready()
        for _ in range(3):
            deployment.finish_round()
        snapshot = None if IS_CONTROL else deployment.save_ledger()
        deployment.stop_nodes("aggregator-1")
        edit_file(deployment.list_configs()[1], r"retained_rounds = \d+", "retained_rounds = 5000")
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round(1000)
        snapshot = snapshot or deployment.save_ledger()
        for _ in range(4):
            last_round = deployment.finish_round()
        published_sum = deployment.fetch_sum(4)
        require(published_sum, "round 4 is not retained")
        deployment.run_admin("backup", deployment.backup, check=True)

        deployment.stop_nodes("aggregator", "etcd")
        deployment.load_ledger(snapshot)
        deployment.start_nodes("etcd", "aggregator-0")
        wait_until(
            lambda: deployment.is_ready(0) and deployment.fetch_open_round() > last_round,
            60,
            "aggregator-0 is not ready",
        )
        wait_until(
            lambda: (
                not any(
                    any(store.glob("results/*4/*")) for store in deployment.list_store_directories()
                )
            ),
            20,
        )
        deployment.run_admin("restore", deployment.backup, check=True)
        deployment.start_nodes()
        wait_until(
            lambda: deployment.is_ready() and deployment.fetch_open_round() > last_round,
            60,
            "no round is open after the restore",
        )
        return f"round 4 has sum {published_sum}", f"round 4 has sum {deployment.fetch_sum(4)}"


run_test(test_restore)
