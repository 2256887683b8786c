"""A slow link to etcd delays receipts, and stops none."""

import http.client
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from itertools import pairwise
from urllib.parse import urlsplit

import numpy as np
import onesum

from deployment import DIMENSION, STORE_NAMES, wait_until
from proxies import LedgerLink

UPDATE = np.ones(DIMENSION, np.int32)
TIMEOUT_SECONDS = 120
LOAD_SECONDS = 25


def prepare_uploads(deployment, count):
    client = deployment.create_client()
    open_round = client.fetch_open_round()
    with ThreadPoolExecutor(8) as pool:
        devices = deployment.enroll_devices(count)
        return list(pool.map(lambda each: client.prepare_upload(each, UPDATE, open_round), devices))


def test_latency_does_not_limit_a_batch(create_deployment, has_trigger):
    """The round trip to etcd is 1.6 s, or 0.8 s in the control. 1,200 devices arrive in 20 s, and retry for 80 s."""
    deployment = create_deployment("--aggregators", 1, "--round-seconds", 300, backend="cluster")
    link = LedgerLink(deployment)
    uploads = prepare_uploads(deployment.start_service(), 1200)
    link.set_conditions(delay_seconds=0.8 if has_trigger else 0.4)
    time.sleep(6)
    start_time = time.monotonic()

    def send_until_receipt(index):
        time.sleep(max(0, start_time + index * 20 / len(uploads) - time.monotonic()))
        while (remaining_seconds := start_time + 80 - time.monotonic()) > 0:
            if deployment.send_upload(uploads[index], timeout_seconds=remaining_seconds) == 200:
                return True
            time.sleep(2)
        return False

    with ThreadPoolExecutor(800) as pool:
        assert sum(pool.map(send_until_receipt, range(len(uploads)))) >= 1000


def start_upload(url, upload):
    """Sends all but the last byte. An admitted upload is never refused."""
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=30)
    connection.putrequest("PUT", upload.path)
    for name, value in [*upload.headers, ("Content-Length", len(upload.body))]:
        connection.putheader(name, value)
    connection.endheaders(upload.body[:-1])
    time.sleep(0.005)
    return connection


def measure_longest_gap(client, link, devices):
    """Submits for each device. Returns the longest time without a receipt, until the link is made fast."""

    def submit_update(device):
        deadline = time.monotonic() + LOAD_SECONDS + TIMEOUT_SECONDS
        while True:
            try:
                client.submit(device, UPDATE, round_number=1, timeout=15)
                return time.monotonic()
            except onesum.OnesumError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.5)

    start_time = time.monotonic()
    with ThreadPoolExecutor(len(devices)) as pool:
        submissions = [pool.submit(submit_update, device) for device in devices]
        wait(submissions, LOAD_SECONDS)
        end_time = time.monotonic()
        link.set_conditions()
        times = [min(submission.result(), end_time) for submission in submissions]
    return max(later - earlier for earlier, later in pairwise(sorted([start_time, *times])))


def test_batches_from_a_fast_link_commit_on_a_slow_one(create_deployment, has_trigger):
    """The stores are paused while each aggregator receives 120 uploads, so those form one batch. The link
    then carries 20 kB/s in each direction, at which the batches need 5 s to etcd and 15 s back."""
    deployment = create_deployment("--aggregators", 3, backend="cluster")
    link = LedgerLink(deployment)
    later_device, *load_devices = deployment.enroll_devices(721)
    uploads = prepare_uploads(deployment.start_service(), 360)

    def sum_metric(name):
        return sum(deployment.fetch_metric(name, index) for index in range(3))

    connections = [start_upload(deployment.urls[i % 3], each) for i, each in enumerate(uploads)]
    with suppress(TimeoutError):
        wait_until(lambda: sum_metric("onesum_staging_used_slots") == len(uploads), "slots", 3)
    admitted_count = sum_metric("onesum_staging_used_slots")
    assert admitted_count > 0.8 * len(uploads)

    for name in STORE_NAMES:
        deployment.processes[name].send_signal(signal.SIGSTOP)
    for connection, upload in zip(connections, uploads, strict=True):
        connection.send(upload.body[-1:])
    link.set_conditions(bytes_per_second=20_000 if has_trigger else 0)
    time.sleep(3)
    for name in STORE_NAMES:
        deployment.processes[name].send_signal(signal.SIGCONT)

    wait_until(
        lambda: (
            sum_metric("onesum_committed_updates_total") >= admitted_count
            and all(map(deployment.is_ready, range(3)))
        ),
        f"{admitted_count} updates are committed",
        TIMEOUT_SECONDS,
    )
    with ThreadPoolExecutor(100) as pool:
        statuses = pool.map(lambda upload: deployment.fetch_path(upload.path)[0], uploads)
        receipt_count = list(statuses).count(200)
    assert receipt_count >= admitted_count
    onesum.Client(deployment.trust_path, deployment.urls, retry_timeout=20).submit(
        later_device, UPDATE
    )

    client = onesum.Client(deployment.trust_path, deployment.urls)
    assert measure_longest_gap(client, link, load_devices) <= 20
    deployment.run_admin("close", 1)
    result = client.audit_round(1, timeout=TIMEOUT_SECONDS)
    assert result.member_count >= receipt_count + 1 + len(load_devices)
    assert np.all(result.sum == result.member_count)
