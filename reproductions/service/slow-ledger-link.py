"""Batches that were formed on a fast link to etcd get their receipts on a slow one. Needs the onesum package.

The stores are paused while each aggregator receives its uploads, so those form one batch. The link
then carries 20 kB/s in each direction, at which the batches need 5 s to etcd and 15 s back.
Many more devices then keep the slow link saturated. Last, the round is filled on a fast link, and audited.
With --control, the link stays fast.
"""

import http.client
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from itertools import pairwise

import numpy as np
import onesum
from harness import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    Deployment,
    Link,
    fetch_url,
    read_metric,
    require,
    run_test,
    wait_until,
    write_npy,
)

BYTES_PER_SECOND = 20_000
UPLOADS_PER_NODE = 120
TIMEOUT_SECONDS = 120
LOAD_DEVICE_COUNT = 720
LOAD_SECONDS = 25
MAX_GAP_SECONDS = 20


def run_sustained_load(client, link, device_paths):
    """Submits for each device. Returns the longest time without a receipt, until the link is made fast."""

    def submit_update(path):
        deadline = time.monotonic() + LOAD_SECONDS + TIMEOUT_SECONDS
        while True:
            try:
                client.submit(onesum.Device(path), np.ones(8, np.int32), round_number=1, timeout=15)
                return time.monotonic()
            except onesum.OnesumError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.5)

    start = time.monotonic()
    with ThreadPoolExecutor(len(device_paths)) as pool:
        submissions = [pool.submit(submit_update, path) for path in device_paths]
        wait(submissions, LOAD_SECONDS)
        end = time.monotonic()
        link.set_conditions(bytes_per_second=0)
        receipt_times = [min(submission.result(), end) for submission in submissions]
    return max(later - earlier for earlier, later in pairwise(sorted([start, *receipt_times])))


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    deployment.initialize("--backend", "cluster")
    link = Link(deployment, range(3), [BASE_PORT + port for port in (10, 12, 14)], BASE_PORT + 20)
    deployment.enroll(1 + 3 * UPLOADS_PER_NODE + LOAD_DEVICE_COUNT)
    deployment.start(120)
    client = onesum.Client(deployment.trust, deployment.urls)
    open_round = client.fetch_open_round()
    with ThreadPoolExecutor(8) as pool:
        uploads = list(
            pool.map(
                lambda path: client.prepare_upload(
                    onesum.Device(path), np.ones(8, np.int32), open_round
                ),
                deployment.devices[1:-LOAD_DEVICE_COUNT],
            )
        )

    # An admitted upload is never refused, so each first sends all but its last byte.
    def start_upload(index):
        upload = uploads[index]
        connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT + index % 3, timeout=30)
        connection.putrequest("PUT", upload.path)
        for name, value in [*upload.headers, ("Content-Length", len(upload.body))]:
            connection.putheader(name, value)
        connection.endheaders(upload.body[:-1])
        return connection

    def count_slots():
        return sum(read_metric(url, "onesum_staging_used_slots")[0] for url in deployment.urls)

    connections = []
    for index in range(len(uploads)):
        connections.append(start_upload(index))
        time.sleep(0.005)
    wait_until(lambda: count_slots() == len(uploads), 3)
    admitted_count = count_slots()
    require(admitted_count > 0.8 * len(uploads), f"only {admitted_count} uploads were admitted")

    store_pids = [deployment.get_pid(f"store-{index}") for index in range(3)]
    for pid in store_pids:
        os.kill(pid, signal.SIGSTOP)
    for connection, upload in zip(connections, uploads, strict=True):
        connection.send(upload.body[-1:])
    link.set_conditions(bytes_per_second=0 if IS_CONTROL else BYTES_PER_SECOND)
    time.sleep(3)
    for pid in store_pids:
        os.kill(pid, signal.SIGCONT)

    def count_commits():
        return sum(read_metric(url, "onesum_committed_updates_total")[0] for url in deployment.urls)

    start = time.monotonic()
    wait_until(
        lambda: count_commits() >= admitted_count and all(map(deployment.is_ready, range(3))),
        TIMEOUT_SECONDS,
    )
    print(f"{count_commits():.0f} updates were committed in {time.monotonic() - start:.0f} s")
    with ThreadPoolExecutor(100) as pool:
        statuses = pool.map(
            lambda upload: fetch_url(deployment.urls[0] + upload.path, 15)[0], uploads
        )
        receipt_count = list(statuses).count(200)
    if receipt_count < admitted_count:
        return f"expected {admitted_count:.0f} receipts; actual: {receipt_count}"
    write_npy(workspace.root / "update-0-0.npy", [1] * 8)
    if deployment.submit(0, "--retry-seconds", 20).returncode != 0:
        return "expected a receipt for a later device; actual: none"

    gap_seconds = run_sustained_load(client, link, deployment.devices[-LOAD_DEVICE_COUNT:])
    print(f"under load, the longest time without a receipt was {gap_seconds:.1f} s")
    if gap_seconds > MAX_GAP_SECONDS:
        return f"expected receipts at the link's rate; actual: none for {gap_seconds:.0f} s"
    receipt_count += 1 + LOAD_DEVICE_COUNT
    deployment.close_round(1)
    result = client.audit_round(1, timeout=TIMEOUT_SECONDS)
    if result.member_count < receipt_count or not np.all(result.sum == result.member_count):
        return f"expected the sum of at least {receipt_count} members; actual: {result.sum} of {result.member_count}"


run_test(test)
