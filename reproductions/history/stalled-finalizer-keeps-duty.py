"""A stalled duty moves to another node after 3 to 4 s.

The trigger limits only the leader's links to the stores to 2 kB/s, just before the deadline. With --blackhole they carry nothing.
"""

import json
import sys
import time

import numpy as np
from harness import Cluster, HarnessError, map_in_threads, run_script

MAX_SECONDS = 9
TIMEOUT_SECONDS = 60


def check_promise(is_control):
    with Cluster(
        "--backend", "cluster", "--dimension", 20000, "--round-seconds", 40, has_proxies=True
    ) as cluster:
        client = cluster.create_client()
        receipts = map_in_threads(
            lambda device: client.submit(device, np.ones(20000, np.int32), round_number=1),
            cluster.enroll_devices(1000),
            32,
        )
        leader = cluster.find_leader()
        follower = next(name for name in cluster.list_nodes("aggregator") if name != leader)
        current = json.loads(cluster.send_request(leader, "rounds/current").body)
        if current["round"] != 1 or current["remaining_ms"] < 500:
            raise HarnessError(f"{len(receipts)} uploads took the whole round")
        deadline = time.monotonic() + current["remaining_ms"] / 1000
        time.sleep(deadline - 0.3 - time.monotonic())
        for store in [] if is_control else cluster.list_nodes("store"):
            cluster.set_link(
                leader, store, *(["hold"] if "--blackhole" in sys.argv else ["throttle", 2000])
            )
        while (
            code := cluster.send_request(follower, "rounds/1/outcome?wait_ms=1000").code
        ) != "ok" and time.monotonic() < deadline + TIMEOUT_SECONDS:
            time.sleep(0.05)
        seconds = time.monotonic() - deadline
        print(f"{code} {seconds:.1f} s after the deadline")
        if seconds > MAX_SECONDS:
            return f"expected one of two healthy nodes to publish round 1 within {MAX_SECONDS} s of its deadline; actual: {code} after {seconds:.1f} s"


run_script(check_promise)
