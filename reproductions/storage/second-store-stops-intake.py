"""`onesum add-store` in a deployment with one store, before the new store is started.

The control omits `add-store`. With --three-stores, the deployment starts with three.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, fetch_url, require, run_cli, run_main


def check_promise():
    with Cluster(
        "--backend", "cluster", "--stores", 3 if "--three-stores" in sys.argv else 1
    ) as cluster:
        cluster.start_nodes()
        cluster.wait_until_ready()
        require(cluster.submit_updates(30) == 30, cluster.last_submit_error)
        if not IS_CONTROL:
            # A refusal of the command keeps the promise.
            print(run_cli("add-store", cluster.directory).stdout.strip())
        time.sleep(3)
        receipt_count = cluster.submit_updates(30, timeout=40)
        readiness = [
            fetch_url(url + "/readyz")[0] for url in cluster.list_nodes("aggregator").values()
        ]
        return (
            receipt_count == 30,
            f"expected 30 receipts within 40 s; actual: {receipt_count}, with /readyz {readiness}",
        )


run_main(check_promise)
