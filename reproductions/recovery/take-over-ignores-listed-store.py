"""After an earlier `remove-store store-0`, `restore --take-over-stores` exits with 0 without using the bucket that `stores` lists.

The task runs on one store server that no config names, so retiring the servers loses a published round and receipts.
--control: store-1 was removed instead, so the bucket's index is no removed id.
"""

from harness import IS_CONTROL, Deployment, require, run_test, wait_until
from store_changes import add_store, remove_store


def test():
    with Deployment(backend="cluster") as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round(2)
        add_store(deployment)
        remove_store(deployment, "store-1" if IS_CONTROL else "store-0")

        # Later, the operator moves the task to a bucket.
        deployment.stop_nodes("aggregator")
        deployment.run_admin("backup", deployment.backup, check=True)
        deployment.start_minio()
        deployment.configure_s3()
        deployment.run_admin("restore", deployment.backup, "--take-over-stores", check=True)
        deployment.start_nodes()
        deployment.wait_until_ready()
        published_round = deployment.finish_round(1000)
        published_sum = deployment.fetch_sum(published_round)
        require(published_sum, "the round was not published")
        open_round = deployment.fetch_open_round()
        deployment.submit_updates(5)
        has_certificates = (deployment.root / "minio/onesum/outcomes").exists()

        deployment.stop_nodes("store", "aggregator")
        deployment.erase_stores()
        deployment.start_nodes("aggregator")
        wait_until(deployment.is_ready, 30)
        deployment.run_admin("close", open_round, check=True)
        actual = {
            "bucket_has_certificates": has_certificates,
            "open_round_has_outcome": bool(deployment.wait_for_outcome(open_round, 30)),
            "sum": deployment.fetch_sum(published_round),
        }
        return dict(zip(actual, (True, True, published_sum))), actual


run_test(test)
