"""`onesum repair` may exit with 0 only if every blob has all its copies.

store-2 is replaced by an empty one, and begins to listen 1 s after the repair starts. store-1 lacks the files of
one round, because it was down then. The aggregators are stopped, so that only the command repairs.
With --control store-2 listens before the repair starts.
"""

import threading
import time

from harness import IS_CONTROL, Deployment, run_test


def test_repair():
    with Deployment(backend="cluster") as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        for _ in range(10):
            deployment.finish_round()
        deployment.stop_nodes("store-1")
        deployment.finish_round()
        deployment.stop_nodes("aggregator", "store-2")
        deployment.erase_data("store-2")
        deployment.start_nodes("store-1", *(["store-2"] if IS_CONTROL else []))
        time.sleep(2)

        threading.Timer(1, deployment.start_nodes, ["store-2"]).start()
        repair = deployment.run_admin("repair")
        listings = [
            {path.relative_to(store) for path in store.glob("**/results/*/*")}
            for store in deployment.list_store_directories()
        ]
        print("  result files by store:", [len(listing) for listing in listings])
        missing_count = sum(len(set.union(*listings) - listing) for listing in listings)
        expected = "a failed repair, or 0 missing copies"
        return (
            expected,
            expected
            if repair.returncode or not missing_count
            else f"exit code 0 with {missing_count} missing copies",
        )


run_test(test_repair)
