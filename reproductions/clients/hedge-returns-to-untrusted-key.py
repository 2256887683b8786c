"""One aggregator with an untrusted receipt key must not fail a submission that two others accept. Needs the onesum package.

Trigger: the receipt key is rotated, aggregator-0 is not yet restarted, and the device's trust file has retired the old key.
Each new connection to the other two takes 1.5 s, as to a distant or busy host.
Control: connections have no delay.
"""

import contextlib
import json
import os
import re
import signal
import socket
import threading
import time
import tomllib
import urllib.request

import numpy as np
import onesum
from harness import IS_CONTROL, Cluster, require_cli, run_check, wait_until

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
DEVICE_COUNT, ATTEMPT_COUNT = 20, 1
CONNECTION_DELAY_SECONDS = 0 if IS_CONTROL else 1.5


def restart_aggregator(cluster: Cluster, index: int) -> None:
    pid = cluster.get_pid(f"aggregator-{index}")
    os.kill(pid, signal.SIGTERM)

    def is_restarted() -> bool:
        try:
            return (
                cluster.get_pid(f"aggregator-{index}") != pid
                and OPENER.open(f"{cluster.urls[index]}/readyz", timeout=2).status == 200
            )
        except (OSError, StopIteration):
            return False

    wait_until(is_restarted, f"restart of aggregator-{index}", 60)


def start_proxy(url: str) -> str:
    """Returns the URL of a proxy that delays each new connection to url by CONNECTION_DELAY_SECONDS."""
    port = int(url.rstrip("/").rsplit(":", 1)[1])
    listener = socket.create_server(("127.0.0.1", port + 100))

    def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
        time.sleep(CONNECTION_DELAY_SECONDS)
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections() -> None:
        while True:
            pair = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for direction in (pair, pair[::-1]):
                threading.Thread(target=forward_bytes, args=direction, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{port + 100}"


def check_failover() -> str | None:
    with Cluster("--dimension", 4, device_count=DEVICE_COUNT) as cluster:
        (old_key,) = tomllib.loads(cluster.trust_path.read_text())["receipt_keys"]
        require_cli("rotate-receipt-key", cluster.directory)
        for index in range(3):
            restart_aggregator(cluster, index)
        require_cli("rotate-receipt-key", cluster.directory, "--activate")
        for index in (1, 2):
            restart_aggregator(cluster, index)
        text = cluster.trust_path.read_text()
        new_keys = [key for key in tomllib.loads(text)["receipt_keys"] if key != old_key]
        trust = onesum.Trust.from_toml(
            re.sub(r"receipt_keys = \[[^]]*\]", f"receipt_keys = {json.dumps(new_keys)}", text)
        )
        errors, urls = [], [cluster.urls[0], *map(start_proxy, cluster.urls[1:])]
        for path in cluster.devices:
            client = onesum.Client(trust, urls)
            for attempt_index in range(ATTEMPT_COUNT):
                try:
                    client.submit(onesum.Device(path), np.ones(4, np.int32))
                    break
                except onesum.VerificationError as error:
                    if attempt_index == ATTEMPT_COUNT - 1:
                        errors.append(error)
    if not errors:
        return None
    return f"expected {DEVICE_COUNT} receipts; actual: {len(errors)} devices failed all {ATTEMPT_COUNT} attempts with {errors[0]!r}"


run_check(check_failover)
