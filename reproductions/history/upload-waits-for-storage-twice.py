"""A request waits at most 10 s for storage, and then gets `unavailable`.

The stores do not answer during an upload. The trigger also holds the node's links to the ledger for the request's first 3 s.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from harness import Cluster, run_cli, run_script, wait_until

# Under the 4 s after which a node with an old view refuses uploads.
LEDGER_OUTAGE_SECONDS = 3
MAX_DURATION_SECONDS = 12


def check_promise(is_control):
    with Cluster(
        "--backend",
        "cluster",
        "--aggregators",
        2,
        "--dimension",
        16,
        "--round-seconds",
        3600,
        has_proxies=True,
    ) as cluster:

        def set_links(role, mode):
            for target in cluster.list_nodes(role):
                cluster.set_link("aggregator-1", target, mode)

        client, [device] = cluster.create_client(cluster.list_urls()[:1]), cluster.enroll_devices(1)
        count_announced_rounds = lambda: len(
            json.loads(cluster.send_request("aggregator-1", "check-in").body).get("rounds", [])
        )
        wait_until(
            lambda: count_announced_rounds() == 8, 30, "aggregator-1 has eight announcements"
        )
        set_links("etcd", "pass" if is_control else "hold")
        run_cli("close", 1, "--config", cluster.get_config(), check=True)
        while (open_round := client.fetch_open_round()).round_number < 2:
            time.sleep(0.02)
        upload = client.prepare_upload(device, np.ones(16, np.int32), open_round)
        set_links("store", "hold")
        with ThreadPoolExecutor() as pool:
            start_time, future = (
                time.monotonic(),
                pool.submit(cluster.send_upload, "aggregator-1", upload, 60),
            )
            time.sleep(LEDGER_OUTAGE_SECONDS)
            set_links("etcd", "pass")
            code, duration = future.result().code, time.monotonic() - start_time
        print(f"{code} after {duration:.1f} s")
        if duration > MAX_DURATION_SECONDS:
            return f"expected a reply within 10 s; actual: {code} after {duration:.1f} s"


run_script(check_promise)
