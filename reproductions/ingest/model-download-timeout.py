"""A request waits at most 10 s for the stores, and then gets `unavailable`.

Pauses two of three stores, and has 10 devices download the open round's model. With --control, one does.
Needs the `onesum` Python package and NumPy.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onesum
from harness import IS_CONTROL, Cluster, run_main

MAX_SECONDS = 10 + 3


def main():
    with Cluster(
        "--backend",
        "cluster",
        "--aggregators",
        1,
        "--dimension",
        100,
        "--models",
        "--memory-budget-mib",
        512,
    ) as cluster:
        model = onesum.ModelFile({"weight": np.zeros(100, np.float32)})
        onesum.Client(cluster.trust_path, cluster.urls).publish_model(1, model)
        for index in range(2):
            cluster.pause_node(f"store-{index}")

        def time_request(_):
            start_time = time.monotonic()
            try:
                status = cluster.send_request(
                    0, "GET", f"{cluster.task_path}/rounds/1/models/{model.digest}", timeout=60
                )[0]
            except TimeoutError:
                status = None
            return round(time.monotonic() - start_time, 1), status

        request_count = 1 if IS_CONTROL else 10
        with ThreadPoolExecutor(request_count) as pool:
            replies = sorted(
                pool.map(time_request, range(request_count)), key=lambda reply: reply[0]
            )
        print("seconds and status of each reply:", replies)
    print(f"expected every reply within {MAX_SECONDS} s; actual {replies[-1][0]} s")
    return int(replies[-1][0] > MAX_SECONDS)


run_main(main)
