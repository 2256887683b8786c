"""After SIGTERM, an upload in progress gets 60 s to finish.

`onesum submit` has two URLs and a 0.6 Mbit/s uplink, so its upload takes 20 s. Its
aggregator gets SIGTERM after 60% of the body. With --control, there is no signal.
"""

import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, Proxy, run_main, wait_until

DIMENSION = 200_000
UPLINK_RATE = 75_000
SIGNAL_BYTES = 900_000


def main():
    with Cluster(
        "--aggregators",
        2,
        "--dimension",
        DIMENSION,
        "--norm-bound",
        500_000_000,
        "--round-seconds",
        600,
        "--memory-budget-mib",
        1024,
    ) as cluster:
        proxies = [Proxy(port + 50, port, UPLINK_RATE) for port in cluster.ports]
        cluster.client_arguments = [
            "--trust",
            cluster.trust_path,
            *(
                word
                for port in cluster.ports
                for word in ("--url", f"http://127.0.0.1:{port + 50}")
            ),
        ]
        devices = cluster.enroll_devices(1)
        start_time = time.monotonic()
        with ThreadPoolExecutor(1) as pool:
            submission = pool.submit(cluster.submit_updates, devices, DIMENSION)
            wait_until(
                lambda: any(proxy.uplink_bytes > SIGNAL_BYTES for proxy in proxies),
                60,
                "the upload's prefix",
            )
            node_index = int(proxies[1].uplink_bytes > SIGNAL_BYTES)
            if not IS_CONTROL:
                os.kill(cluster.get_pid(f"aggregator-{node_index}"), signal.SIGTERM)
            result = submission.result()[0]
        print(
            f"`onesum submit` exited with {result.returncode} after {time.monotonic() - start_time:.1f} s",
            re.sub(r"\s+", " ", result.stderr)[-200:],
        )
        print(f"bytes sent to each aggregator: {[proxy.uplink_bytes for proxy in proxies]}")
        repeated_bytes = proxies[1 - node_index].uplink_bytes
    print(
        f"expected exit code 0 and no second body; actual exit code {result.returncode} and {repeated_bytes} bytes sent to the other aggregator"
    )
    return int(repeated_bytes > 100_000 or result.returncode != 0)


run_main(main)
