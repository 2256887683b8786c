"""Runs a one-host deployment as separate processes, with an optional TCP proxy on each aggregator-to-replica link."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

BINARY = Path(os.environ.get("ONESUM_BINARY", "target/release/onesum")).resolve()
BASE_PORT = int(os.environ.get("ONESUM_BASE_PORT", "14000"))
IS_CONTROL = "--control" in sys.argv
REPLICA_COUNT = 4
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class HarnessError(Exception):
    pass


class PromiseViolation(Exception):
    pass


def run_main(test):
    """Exits with 0 if `test` returns, 1 on a PromiseViolation, and 2 on any other exception."""

    def handle_termination(*_):
        # A second signal must not interrupt the cleanup.
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        sys.exit(2)

    signal.signal(signal.SIGTERM, handle_termination)
    try:
        print(test() or "the promise holds")
    except PromiseViolation as violation:
        print(violation)
        sys.exit(1)
    except Exception:
        traceback.print_exc()
        sys.exit(2)


def wait_until(predicate, timeout_seconds, interval_seconds=0.1):
    """Returns the first truthy result of `predicate`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_seconds)
    return None


def require(condition, message):
    if not condition:
        raise HarnessError(message)
    return condition


def send_request(url, body=None, timeout_seconds=5):
    """Returns the status code and the body. The status code is 0 if there is no response."""
    try:
        with OPENER.open(url, body, timeout_seconds) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except Exception as error:
        return 0, str(error).encode()


class LinkProxy:
    """Forwards TCP. `mode` is "open", "reset" (closes connections) or "stall" (forwards nothing)."""

    loop = None

    def __init__(self, listen_port, target_port):
        self.target_port, self.mode, self.delay_seconds = target_port, "open", 0.0
        if LinkProxy.loop is None:
            LinkProxy.loop = asyncio.new_event_loop()
            threading.Thread(target=LinkProxy.loop.run_forever, daemon=True).start()
        start = asyncio.start_server(
            self.handle_connection, "127.0.0.1", listen_port, reuse_address=True
        )
        self.server = asyncio.run_coroutine_threadsafe(start, LinkProxy.loop).result()

    async def handle_connection(self, client_reader, client_writer):
        server_writer, tasks = None, []
        with contextlib.suppress(OSError):
            if self.mode != "reset":
                server_reader, server_writer = await asyncio.open_connection(
                    "127.0.0.1", self.target_port
                )
                for reader, writer in [
                    (client_reader, server_writer),
                    (server_reader, client_writer),
                ]:
                    queue = asyncio.Queue(64)
                    tasks += [
                        asyncio.create_task(self.read_chunks(reader, queue)),
                        asyncio.create_task(self.write_chunks(queue, writer)),
                    ]
                await asyncio.wait(tasks[1::2], return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()
        for writer in filter(None, (client_writer, server_writer)):
            writer.close()

    async def read_chunks(self, reader, queue):
        with contextlib.suppress(OSError):
            while chunk := await reader.read(65536):
                await queue.put((time.monotonic() + self.delay_seconds, chunk))
        await queue.put((0, b""))

    async def write_chunks(self, queue, writer):
        with contextlib.suppress(OSError):
            while True:
                due_at, chunk = await queue.get()
                if due_at > time.monotonic():
                    await asyncio.sleep(due_at - time.monotonic())
                while self.mode == "stall":
                    await asyncio.sleep(0.05)
                if not chunk or self.mode == "reset":
                    return
                writer.write(chunk)
                await writer.drain()


class Cluster:
    def __init__(
        self,
        *init_options,
        dimension=16,
        round_seconds=3600,
        aggregator_count=3,
        has_proxies=False,
        binary=BINARY,
    ):
        self.root = Path(tempfile.mkdtemp(prefix="onesum-"))
        self.directory, self.binary = self.root / "cluster", binary
        self.dimension, self.aggregator_count = dimension, aggregator_count
        self.processes, self.proxies, self.command_prefixes = {}, {}, {}
        self.aggregators = [f"aggregator-{index}" for index in range(aggregator_count)]
        self.replicas = [f"enclave-{index}" for index in range(REPLICA_COUNT)]
        self.urls = [f"http://127.0.0.1:{BASE_PORT + index}" for index in range(aggregator_count)]
        self.run_cli(
            "init",
            self.directory,
            "--dimension",
            dimension,
            "--round-seconds",
            round_seconds,
            "--base-port",
            BASE_PORT,
            "--aggregators",
            aggregator_count,
            *init_options,
        )
        self.trust_path = self.directory / "trust.toml"
        self.config_path = self.directory / "aggregator-0/config.toml"
        for aggregator_index in range(aggregator_count if has_proxies else 0):
            path = self.directory / f"aggregator-{aggregator_index}/config.toml"
            for replica_index in range(REPLICA_COUNT):
                target_port = BASE_PORT + aggregator_count + replica_index
                listen_port = (
                    BASE_PORT
                    + aggregator_count
                    + 20
                    + REPLICA_COUNT * aggregator_index
                    + replica_index
                )
                self.proxies[aggregator_index, replica_index] = LinkProxy(listen_port, target_port)
                path.write_text(path.read_text().replace(f":{target_port}/", f":{listen_port}/"))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_nodes(*list(self.processes))
        if os.environ.get("ONESUM_KEEP_DIRECTORY"):
            print("kept", self.root, file=sys.stderr)
        else:
            shutil.rmtree(self.root, ignore_errors=True)

    def run_cli(self, *arguments, check=True, timeout_seconds=120):
        result = subprocess.run(
            [self.binary, *map(str, arguments)],
            capture_output=True,
            text=True,
            timeout=timeout_seconds,
        )
        require(
            not check or result.returncode == 0,
            f"onesum {arguments[0]} exited with {result.returncode}: {result.stderr[-400:]}",
        )
        return result

    def start_nodes(self, *names):
        (self.root / "logs").mkdir(exist_ok=True)
        for name in names or self.replicas + self.aggregators:
            if not self.is_running(name):
                with open(self.root / f"logs/{name}.log", "ab") as log:
                    command = [
                        *self.command_prefixes.get(name, []),
                        self.binary,
                        name.split("-")[0],
                        "--config",
                        self.directory / name / "config.toml",
                    ]
                    self.processes[name] = subprocess.Popen(
                        command,
                        stdin=subprocess.DEVNULL,
                        stdout=log,
                        stderr=log,
                        start_new_session=True,
                    )

    def is_running(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def signal_node(self, name, signal_number):
        if self.is_running(name):
            os.killpg(self.processes[name].pid, signal_number)

    def kill_nodes(self, *names):
        for name in names:
            self.signal_node(name, signal.SIGKILL)
        for name in names:
            if process := self.processes.pop(name, None):
                process.wait(30)

    def fetch_status(self, aggregator_index=0):
        status_code, body = send_request(f"{self.urls[aggregator_index]}/v1/status")
        return json.loads(body) if status_code == 200 else None

    def fetch_readiness(self, aggregator_index=0):
        status_code, body = send_request(f"{self.urls[aggregator_index]}/readyz")
        return status_code, body.decode().strip()

    def list_voting_replicas(self, aggregator_index=0):
        replicas = (self.fetch_status(aggregator_index) or {}).get("replicas", [])
        return [index for index, replica in enumerate(replicas) if not replica.get("error")]

    def wait_until_ready(self, timeout_seconds=30, replica_count=REPLICA_COUNT):
        def is_ready():
            indexes = range(self.aggregator_count)
            return all(
                self.fetch_readiness(index)[0] == 200
                and len(self.list_voting_replicas(index)) >= replica_count
                for index in indexes
            )

        return wait_until(is_ready, timeout_seconds)

    def enroll_devices(self, device_count):
        import onesum

        return onesum.Enroller(self.directory).enroll_devices(
            device_count, tempfile.mkdtemp(dir=self.root)
        )
