"""Restoring the ledger must not delete results that every aggregator's `retained_rounds` retains.

`retained_rounds` is raised from 2 to 5000 on every aggregator after the last backup (with --snapshot, the last etcd snapshot). Only the
ledger is lost. The restored record has the old value, which expires results on the intact stores. With --control, the copy follows the edit.
"""

import sys

from harness import IS_CONTROL, Deployment, edit_file, require, run_test, wait_until

USES_SNAPSHOT = "--snapshot" in sys.argv


def test_restore():
    with Deployment(backend="cluster") as deployment:

        def restart_aggregators(retained_rounds):
            deployment.stop_nodes("aggregator")
            for path in deployment.list_configs():
                edit_file(path, r"retained_rounds = \d+", f"retained_rounds = {retained_rounds}")
            deployment.start_nodes()
            deployment.wait_until_ready()

        def save_copy():
            return (
                deployment.save_ledger()
                if USES_SNAPSHOT
                else deployment.run_admin("backup", deployment.backup, check=True)
            )

        def count_result_files():
            return sum(
                path.is_file() and int(path.parent.name) == published_round
                for store in deployment.list_store_directories()
                for path in store.glob("results/*/*")
            )

        restart_aggregators(2)
        # With a revocation, aggregators on an empty etcd wait for `restore`.
        deployment.run_admin("revoke", "0" * 32, check=True, quiet=True)
        for _ in range(3):
            deployment.finish_round()
        copy = None if IS_CONTROL else save_copy()
        restart_aggregators(5000)
        published_round = deployment.finish_round(1000)
        copy = copy or save_copy()
        for _ in range(4):
            last_round = deployment.finish_round()
        published_sum = deployment.fetch_sum(published_round)
        require(published_sum, "the round is not retained before the restore")
        file_count = count_result_files()

        deployment.stop_nodes("aggregator", "etcd")
        deployment.load_ledger(copy) if USES_SNAPSHOT else deployment.erase_ledger()
        deployment.start_nodes()
        if not USES_SNAPSHOT:
            has_mismatch = lambda index: (
                b'"has_ledger_mismatch":true' in deployment.fetch("/v1/status", index)[1]
            )
            wait_until(
                lambda: has_mismatch(0) and has_mismatch(1),
                60,
                "the aggregators do not wait for a restore",
            )
            deployment.run_admin("restore", deployment.backup, check=True)
        wait_until(
            lambda: deployment.is_ready() and deployment.fetch_open_round() > last_round,
            60,
            "no round is open after the restore",
        )
        wait_until(lambda: count_result_files() == 0, 20)
        expected = f"round {published_round} has sum {published_sum} and {file_count} files"
        return (
            expected,
            f"round {published_round} has sum {deployment.fetch_sum(published_round)} and {count_result_files()} files",
        )


run_test(test_restore)
