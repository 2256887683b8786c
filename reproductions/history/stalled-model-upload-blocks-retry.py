"""A model assignment can be repeated. The trigger leaves the trainer's first attempt silent in mid-body, as a lost link does."""

import socket
import threading
import time

import onesum
from harness import BASE_PORT, Cluster, run_script

MAX_SECONDS = 13
FORWARDED_BYTES = 20_000


def forward_prefix(listener, target_port, sockets):
    """Relays connections until one has carried `FORWARDED_BYTES` of requests, and then keeps that one open."""

    def relay_bytes(source, target, limit):
        try:
            while limit > 0 and (data := source.recv(min(limit, 4096))):
                target.sendall(data)
                limit -= len(data)
        except OSError:
            pass

    for _ in range(20):
        source, target = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
        sockets += [source, target]
        for arguments in [(source, target, FORWARDED_BYTES), (target, source, 1 << 30)]:
            threading.Thread(target=relay_bytes, args=arguments, daemon=True).start()


def check_promise(is_control):
    with Cluster("--dimension", 16, "--round-seconds", 3600, "--models") as cluster:
        model, sockets, relay_port = onesum.ModelFile(bytes(500_000)), [], BASE_PORT + 49
        if not is_control:
            arguments = (
                socket.create_server(("127.0.0.1", relay_port)),
                cluster.ports["aggregator-0"],
                sockets,
            )
            threading.Thread(target=forward_prefix, args=arguments, daemon=True).start()
            try:
                cluster.create_client(f"http://127.0.0.1:{relay_port}").publish_model(
                    1, model, timeout=2
                )
            except (onesum.OnesumError, TimeoutError):
                pass
        # A load balancer that hashes the path sends the retry to the same aggregator.
        start, result = time.monotonic(), "204"
        try:
            cluster.create_client(cluster.list_urls()[0]).publish_model(1, model, timeout=90)
        except (onesum.OnesumError, TimeoutError) as error:
            result = repr(error)[:200]
        seconds = time.monotonic() - start
        if seconds > MAX_SECONDS or result != "204":
            return f"expected 204 for the repeated assignment within 10 s; actual: {result} after {seconds:.1f} s"


run_script(check_promise)
