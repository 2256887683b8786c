"""`result --wait` fails over to a healthy URL.

Two URLs go down in turn, each for longer than --retry-seconds, and one is always up. The control omits the first outage.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, Proxy, describe_result, run_check

RETRY_SECONDS = 3


def check_failover() -> str | None:
    down_ports = set()

    def forward_unless_down(request) -> None:
        if request.server.upstream_port in down_ports:
            return request.drop_connection()
        # A short long poll makes an outage take effect at once.
        request.send_reply(
            *request.fetch_upstream(path=request.path.replace("wait_ms=10000", "wait_ms=500"))
        )

    with Cluster("--dimension", 4) as cluster, ThreadPoolExecutor(1) as pool:
        urls = [Proxy(port, forward_unless_down).url for port in cluster.ports[:2]]
        waiting = pool.submit(
            cluster.fetch_result, 1, "--wait", "--retry-seconds", RETRY_SECONDS, urls=urls
        )
        time.sleep(2)
        down_ports.update([] if IS_CONTROL else cluster.ports[:1])
        time.sleep(RETRY_SECONDS + 2)
        down_ports.clear()
        time.sleep(6)
        down_ports.add(cluster.ports[1])
        time.sleep(1.5)
        cluster.close_round(1)
        result = waiting.result()
    if result.returncode != 3:
        return f"expected the outcome (exit 3) from the URL that had been up again for 7 s; actual {describe_result(result)}"
    return None


run_check(check_failover)
