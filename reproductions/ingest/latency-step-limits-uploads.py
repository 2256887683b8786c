"""A node whose link and CPU are idle admits uploads, whatever its round trip to the storage was earlier.

One aggregator reaches etcd and the stores through proxies. 1,100 devices arrive within 20 s, and each
sends its body in 5 s. Round 1 runs without a delay, and round 2 with a constant round trip of 120 ms.
With --control, that round trip applies from the start. Needs the `onesum` Python package and NumPy.
"""

import collections
import http.client
import json
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onesum
from harness import IS_CONTROL, Cluster, HarnessError, Proxy, run_main

DIMENSION = 100
DEVICE_COUNT = 1_100
ARRIVAL_SECONDS = 20
UPLOAD_SECONDS = 5
MAX_ROUND_SECONDS = 60
ONE_WAY_DELAY = 0.06


def run_round(cluster, client, devices):
    """Returns the audited result. Each device obeys `Retry-After`."""
    open_round, rng = client.fetch_open_round(), np.random.default_rng()
    with ThreadPoolExecutor(16) as pool:
        updates = rng.integers(-1000, 1000, (len(devices), DIMENSION), dtype=np.int32)
        uploads = list(
            pool.map(
                lambda device, update: client.prepare_upload(device, update, open_round),
                devices,
                updates,
            )
        )
    start_time, refusal_counts = time.monotonic(), collections.Counter()
    deadline = start_time + MAX_ROUND_SECONDS

    def send_upload(index):
        upload, due_time = uploads[index], start_time + index * ARRIVAL_SECONDS / len(uploads)
        headers = {name.lower(): value for name, value in upload.headers} | {
            "content-length": len(upload.body),
            "expect": "100-continue",
        }
        head = f"PUT {upload.path} HTTP/1.1\r\nHost: localhost\r\n" + "".join(
            f"{name}: {value}\r\n" for name, value in headers.items()
        )
        while due_time < deadline - UPLOAD_SECONDS:
            time.sleep(max(0, due_time - time.monotonic()))
            with cluster.open_socket(0, 30) as connection:
                connection.sendall(head.encode() + b"\r\n")
                if connection.recv(12, socket.MSG_PEEK).endswith(b"100"):
                    for piece in np.array_split(np.frombuffer(upload.body, np.uint8), 10):
                        time.sleep(UPLOAD_SECONDS / 10)
                        connection.sendall(piece.tobytes())
                response = http.client.HTTPResponse(connection)
                response.begin()
                if response.status == 200:
                    return
                refusal_counts[json.loads(response.read())["detail"]] += 1
                due_time = time.monotonic() + max(
                    0.5, float(response.headers.get("Retry-After", 1))
                )

    with ThreadPoolExecutor(len(uploads)) as pool:
        list(pool.map(send_upload, range(len(uploads))))
    duration = time.monotonic() - start_time
    cluster.close_round(open_round.round_number)
    result = client.audit_round(open_round.round_number, timeout=60)
    print(
        f"round {open_round.round_number}: {result.member_count} members in {duration:.0f} s, abort_reason {result.abort_reason}, refusals {dict(refusal_counts)}"
    )
    return result


def main():
    cluster = Cluster(
        "--backend",
        "cluster",
        "--aggregators",
        1,
        "--dimension",
        DIMENSION,
        "--round-seconds",
        600,
        "--memory-budget-mib",
        2048,
    )
    config = (cluster.directory / "aggregator-0/config.toml").read_text()
    proxies = []
    for port in map(int, re.findall(r"127\.0\.0\.1:(\d+)", config[config.index("[ledger]") :])):
        proxies.append(Proxy(port + 50, port))
        proxies[-1].delay = ONE_WAY_DELAY if IS_CONTROL else 0
        cluster.replace_setting(f"127.0.0.1:{port}/", f"127.0.0.1:{port + 50}/")
    with cluster:
        client = onesum.Client(cluster.trust_path, cluster.urls)
        devices = onesum.Enroller(cluster.directory).enroll_devices(
            DEVICE_COUNT, cluster.root / "devices"
        )
        if run_round(cluster, client, devices).abort_reason:
            raise HarnessError("round 1 was aborted")
        for proxy in proxies:
            proxy.delay = ONE_WAY_DELAY
        time.sleep(10)
        member_count = run_round(cluster, client, devices).member_count
    print(f"expected at least 1000 members in round 2; actual {member_count}")
    return int(member_count < 1000)


run_main(main)
