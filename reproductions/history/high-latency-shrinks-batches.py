"""Latency to etcd delays receipts, but does not limit a batch: only a link's rate does.

One aggregator has a round trip of 1.6 s to etcd, at unlimited bandwidth. 1,200 devices arrive in 20 s, and retry for up to 80 s.
With --control, the round trip is 0.8 s.
"""

import time
from collections import Counter

import numpy as np
from harness import Cluster, map_in_threads, run_script

NODE = "aggregator-0"
DEVICE_COUNT = 1_200
ARRIVAL_SECONDS = 20
TIMEOUT_SECONDS = 80


def check_promise(is_control):
    options = [
        "--backend",
        "cluster",
        "--aggregators",
        1,
        "--dimension",
        16,
        "--round-seconds",
        300,
    ]
    with Cluster(*options, has_proxies=True) as cluster:
        client = cluster.create_client()
        open_round = client.fetch_open_round()
        uploads = map_in_threads(
            lambda device: client.prepare_upload(device, np.ones(16, np.int32), open_round),
            cluster.enroll_devices(DEVICE_COUNT),
            4,
        )
        for target in cluster.list_nodes("etcd"):
            cluster.set_link(NODE, target, "delay", 0.4 if is_control else 0.8)
        time.sleep(6)
        start_time, codes = time.monotonic(), Counter()

        def send_until_receipt(index):
            time.sleep(
                max(0, start_time + index * ARRIVAL_SECONDS / DEVICE_COUNT - time.monotonic())
            )
            while (remaining_seconds := start_time + TIMEOUT_SECONDS - time.monotonic()) > 0:
                reply = cluster.send_upload(NODE, uploads[index], remaining_seconds)
                codes[reply.code] += 1
                if reply.status == 200:
                    return True
                time.sleep(2)
            return False

        receipt_count = sum(map_in_threads(send_until_receipt, range(DEVICE_COUNT), 800))
        print(f"{receipt_count} receipts in {time.monotonic() - start_time:.0f} s; {dict(codes)}")
        if receipt_count < 1_000:
            return (
                f"expected at least 1,000 receipts in {TIMEOUT_SECONDS} s; actual: {receipt_count}"
            )


run_script(check_promise)
