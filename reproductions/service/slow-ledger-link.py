"""A slow link to etcd delays and refuses uploads, but receipts continue. Needs the onesum package.

Optional arguments: the link's bytes per second, the number of concurrent devices, and the seconds of load.
With --control, the same link serves 24 concurrent devices.
With --drop, nftables drops packets above the rate in a private network namespace, and no proxy queues them. That needs root.
"""

import itertools
import os
import sys
import threading
import time

import numpy as np
import onesum
from harness import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    Deployment,
    Link,
    require,
    run_command,
    run_test,
    wait_until,
    write_npy,
)

numbers = [int(word) for word in sys.argv[1:] if word.isdigit()]
BYTES_PER_SECOND, THREAD_COUNT, LOAD_SECONDS = numbers or (20_000, 24 if IS_CONTROL else 1500, 45)
ETCD_PORTS = [BASE_PORT + offset for offset in (10, 12, 14)]
DROPS_PACKETS = "--drop" in sys.argv
if DROPS_PACKETS and "ONESUM_IN_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        os.environ | {"ONESUM_IN_NAMESPACE": "1"},
    )


def set_link_rate(link, bytes_per_second):
    if not DROPS_PACKETS:
        return link.set_conditions(bytes_per_second=bytes_per_second)
    rules = "".join(
        f"tcp {side} {set(ETCD_PORTS)} limit rate over {bytes_per_second} bytes/second drop;"
        for side in ("sport", "dport")
    )
    table = f"table inet link {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n"
    run_command("nft", "-f", "-", input=table if bytes_per_second else "delete table inet link\n")


def test(workspace):
    if DROPS_PACKETS:
        run_command("ip", "link", "set", "lo", "up", "mtu", 1500, "gso_max_segs", 1)
    deployment = Deployment(workspace, BINARY)
    deployment.initialize("--backend", "cluster")
    link = None if DROPS_PACKETS else Link(deployment, range(3), ETCD_PORTS, BASE_PORT + 20)
    deployment.enroll(4000 + LOAD_SECONDS * BYTES_PER_SECOND // 700)
    deployment.start(120)
    client = onesum.Client(deployment.trust, deployment.urls)
    paths, receipt_times, errors, is_done = iter(deployment.devices[1:]), [], [], threading.Event()

    def submit_updates():
        while not is_done.is_set() and (path := next(paths, None)):
            while not is_done.is_set():
                try:
                    client.submit(
                        onesum.Device(path), np.ones(8, np.int32), round_number=1, timeout=15
                    )
                    receipt_times.append(time.monotonic())
                    break
                except onesum.OnesumError as error:
                    errors.append(error)
                    time.sleep(0.5)

    threads = [threading.Thread(target=submit_updates, daemon=True) for _ in range(THREAD_COUNT)]
    threading.Thread(target=lambda: [thread.start() for thread in threads], daemon=True).start()
    require(wait_until(lambda: len(receipt_times) > 1000, 90), "no receipts on the fast link")
    set_link_rate(link, BYTES_PER_SECOND)
    start = time.monotonic()
    print_progress = lambda: print(
        f"{time.monotonic() - start:.0f} s: {len(receipt_times)} receipts; ready:",
        [deployment.is_ready(index) for index in range(3)],
    )
    while time.monotonic() < start + LOAD_SECONDS:
        time.sleep(9)
        print_progress()
    times = sorted([start, time.monotonic(), *[value for value in receipt_times if value > start]])
    gap = max(later - earlier for earlier, later in itertools.pairwise(times))
    is_done.set()
    require(
        wait_until(lambda: not any(thread.is_alive() for thread in threads), 60),
        "the load did not end",
    )
    print("the load has ended")
    write_npy(workspace.root / "update-0-0.npy", [1] * 8)
    has_recovered = deployment.submit(0, "--retry-seconds", 45, timeout=200).returncode == 0
    print_progress()
    set_link_rate(link, 0)
    start = time.monotonic()
    require(
        wait_until(lambda: all(map(deployment.is_ready, range(3))), 90),
        "not ready on the fast link",
    )
    print(
        f"longest time without a receipt: {gap:.1f} s; all were ready {time.monotonic() - start:.0f} s after the link recovered"
    )
    deployment.close_round(1)
    result = client.audit_round(1, timeout=90)
    if result.member_count < len(receipt_times) or result.sum[0] != result.member_count:
        return f"expected the sum of at least {len(receipt_times)} members; actual: {result.sum[0]} of {result.member_count}"
    return (
        (gap > 30 or not has_recovered)
        and f"expected receipts at the link's rate; actual: none for {gap:.0f} s under load; a single device afterwards got one: {has_recovered}"
    )


run_test(test)
