"""Counts what the shipped HAProxy starts: TLS handshakes, whose queue sustains an overload, and requests."""

import csv
import http.client
import os
import signal
import socket
import ssl
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress

import onesum
import pytest

from deployment import DIMENSION, TIMEOUT_SECONDS, Deployment, PromiseViolation, wait_until
from proxies import start_haproxy

# The limits of deploy/haproxy.cfg, for one thread that has finished few handshakes, as one that is short of CPU.
MAX_DEVICE_HANDSHAKE_COUNT = 32
MIN_CONNECTIONS_PER_SECOND = 20
MAX_CONNECTING_COUNT = 32
# HAProxy's rates cover the current second and the previous one.
RATE_MEMORY_SECONDS = 2.5
MAX_CONNECTION_COUNT = 400
# These take over a quarter of HAProxy's descriptors.
DEVICE_COUNT = 300


class Balancer:
    """HAProxy with one thread, whose counters can be read."""

    def __init__(self, deployment: Deployment, stack: ExitStack) -> None:
        self.deployment, self.stack = deployment, stack
        certificate, config = deployment.root / "public.pem", deployment.root / "global.cfg"
        deployment.run(
            "issue-certificate", deployment.directory, "--name=127.0.0.1", "--output", certificate
        )
        self.socket_path = str(deployment.root / "stats")
        config.write_text(f"global\n    nbthread 1\n    stats socket {self.socket_path}\n")
        options = ["-n", str(MAX_CONNECTION_COUNT), "-f", config]
        self.address = ("127.0.0.1", start_haproxy(deployment, certificate, *options))
        self.process = deployment.other_processes[-1]
        authority = deployment.directory / "authority/tls-authority.pem"
        self.context = ssl.create_default_context(cafile=authority)
        self.context.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def open_connections(self) -> list[http.client.HTTPConnection]:
        connections: list[http.client.HTTPConnection] = []
        for _ in range(DEVICE_COUNT):
            connection = http.client.HTTPSConnection(
                *self.address, timeout=TIMEOUT_SECONDS, context=self.context
            )
            self.stack.callback(connection.close)
            connection.connect()
            connections.append(connection)
        return connections

    def fetch_counter(self, row_name: str, column_name: str) -> int:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(self.socket_path)
            connection.sendall(b"show stat\n")
            with connection.makefile() as lines:
                rows = [row for row in csv.DictReader(lines) if row["svname"] == row_name]
        return sum(int(row[column_name] or 0) for row in rows)

    @contextmanager
    def pause_process(self) -> Iterator[None]:
        """Makes everything that is sent meanwhile arrive at once."""
        self.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    def submit_update(self) -> None:
        url = f"https://127.0.0.1:{self.address[1]}"
        [device] = self.deployment.enroll_devices(1)
        onesum.Client(self.deployment.trust_path, url).submit(device, [1] * DIMENSION)


@pytest.fixture
def balancer(create_deployment: Callable[..., Deployment]) -> Iterator[Balancer]:
    with ExitStack() as stack:
        yield Balancer(create_deployment("--aggregators", 3, "--tls").start_service(), stack)


def count_started_handshakes(balancer: Balancer, connection_count: int) -> tuple[int, float]:
    """Opens the connections at once, and finishes no handshake. Also returns the seconds until the last reply."""
    client_hello = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        session = balancer.context.wrap_bio(ssl.MemoryBIO(), client_hello, False, "127.0.0.1")
        session.do_handshake()
    message, sockets = client_hello.read(), []
    with balancer.pause_process():
        for _ in range(connection_count):
            connection = socket.create_connection(balancer.address, TIMEOUT_SECONDS)
            sockets.append(balancer.stack.enter_context(connection))
            connection.sendall(message)
        started_at = time.monotonic()
    handshake_count = 0
    for connection in sockets:
        with suppress(ConnectionResetError):
            handshake_count += len(connection.recv(1))
    return handshake_count, time.monotonic() - started_at


def test_a_burst_of_connections_starts_a_bounded_number_of_handshakes(balancer: Balancer) -> None:
    handshake_count, seconds = count_started_handshakes(balancer, DEVICE_COUNT)
    second_count = seconds + 2
    limit = MAX_DEVICE_HANDSHAKE_COUNT + MIN_CONNECTIONS_PER_SECOND * second_count
    assert 0 < handshake_count <= limit
    # None of those handshakes ever finishes.
    balancer.submit_update()


def count_forwarded_requests(
    balancer: Balancer, request_count: int, paused_names: list[str]
) -> tuple[int, int]:
    """Sends the requests at once. Also returns the number of HAProxy's seconds that they may fall into."""
    connections = balancer.open_connections()
    aggregators = [balancer.deployment.processes[name] for name in paused_names]
    time.sleep(RATE_MEMORY_SECONDS)
    first_second = int(time.time())
    try:
        with balancer.pause_process():
            for connection in connections[:request_count]:
                connection.request("GET", "/v2/tasks/unknown/rounds/current")
            for aggregator in aggregators:
                aggregator.send_signal(signal.SIGSTOP)
                os.waitpid(aggregator.pid, os.WUNTRACED)
        wait_until(
            lambda: balancer.fetch_counter("FRONTEND", "req_tot") >= request_count,
            "HAProxy has read every request",
        )
        forwarded_count = balancer.fetch_counter("BACKEND", "stot")
        second_count = int(time.time()) - first_second + 1
    finally:
        for aggregator in aggregators:
            aggregator.send_signal(signal.SIGCONT)
    return forwarded_count, second_count


def test_a_burst_of_requests_starts_a_bounded_number_of_handshakes(balancer: Balancer) -> None:
    names = balancer.deployment.list_names("aggregator")
    forwarded_count, second_count = count_forwarded_requests(balancer, DEVICE_COUNT, names)
    assert forwarded_count <= MAX_CONNECTING_COUNT * second_count
    balancer.submit_update()


def test_requests_share_connections_to_the_aggregators_while_many_devices_wait(
    balancer: Balancer,
) -> None:
    for connection in balancer.open_connections():
        connection.request("GET", "/v2/tasks/unknown/rounds/current")
        connection.getresponse().read()
    assert balancer.fetch_counter("BACKEND", "reuse") > DEVICE_COUNT / 2


@pytest.mark.known_issue(
    "Behind a load balancer, a retry can return to an aggregator that passes its checks but cannot store the "
    "task's uploads. With three aggregators, up to one device in 60 then needs over 45 s for its receipt.",
    "Stop the aggregator whose status gives a task an `unready_reason`.",
)
def test_the_next_route_of_an_upload_reaches_another_aggregator(
    balancer: Balancer, has_trigger: bool
) -> None:
    connection = http.client.HTTPSConnection(
        *balancer.address, timeout=TIMEOUT_SECONDS, context=balancer.context
    )
    balancer.stack.callback(connection.close)
    names = balancer.deployment.list_names("aggregator")

    def find_aggregator(device_index: int, route: int) -> str:
        earlier_counts = {name: balancer.fetch_counter(name, "stot") for name in names}
        path = f"/v2/tasks/unknown/rounds/1/updates/{device_index}"
        connection.request("GET", path, headers={"Onesum-Route": str(route)})
        connection.getresponse().read()
        return max(
            names, key=lambda name: balancer.fetch_counter(name, "stot") - earlier_counts[name]
        )

    for device_index in range(40):
        first_name = find_aggregator(device_index, 1)
        assert find_aggregator(device_index, 1) == first_name
        if has_trigger and find_aggregator(device_index, 2) == first_name:
            raise PromiseViolation(f"both routes of device {device_index} reach one aggregator")


@pytest.mark.known_issue(
    "An idle thread of the shipped HAProxy starts only 32 handshakes of a burst. If 1,000 devices connect at once, "
    "and all have a round trip of 0.6 s, up to half of their calls fail after `retry_timeout`.",
    "Spread the devices' starts, raise `retry_timeout`, or give HAProxy more threads, each with a core.",
)
def test_an_idle_balancer_takes_a_burst_of_slow_handshakes(
    balancer: Balancer, has_trigger: bool
) -> None:
    connection_count = DEVICE_COUNT if has_trigger else MAX_DEVICE_HANDSHAKE_COUNT // 2
    handshake_count, _ = count_started_handshakes(balancer, connection_count)
    if handshake_count < connection_count:
        raise PromiseViolation(
            f"HAProxy started {handshake_count} of {connection_count} handshakes"
        )


@pytest.mark.known_issue(
    "Until a hung aggregator fails its checks, the requests that wait for it can make the shipped HAProxy refuse "
    "others. With one aggregator in each zone, up to 3% of the calls in those 10 s fail after `retry_timeout`.",
    "Give devices the URL of each zone's balancer, or raise `retry_timeout`.",
)
def test_a_hung_aggregator_causes_no_refusals(balancer: Balancer, has_trigger: bool) -> None:
    request_count = DEVICE_COUNT if has_trigger else MAX_CONNECTING_COUNT // 2
    forwarded_count, _ = count_forwarded_requests(balancer, request_count, ["aggregator-1"])
    if forwarded_count < request_count:
        raise PromiseViolation(f"HAProxy forwarded {forwarded_count} of {request_count} requests")
