"""Starts a one-host deployment with the command line, and sends raw HTTP requests to it.

Run the scripts from the project's root. Only the standard library is required.
"""

import array
import http.client
import json
import os
import queue
import resource
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BINARY = Path(os.environ.get("ONESUM_BINARY", "target/release/onesum")).resolve()
BASE_PORT = int(os.environ.get("ONESUM_BASE_PORT", "12000"))
IS_CONTROL = "--control" in sys.argv


class HarnessError(Exception):
    """The set-up failed, so the run says nothing about the promise."""


def run_main(main):
    """Exits with the result of `main`, or with 2 if it raises."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        exit_code = main()
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)


def run_cli(*arguments, check=True, timeout=120):
    result = subprocess.run(
        [BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=timeout
    )
    if check and result.returncode:
        raise HarnessError(
            f"onesum {arguments[0]} exited with {result.returncode}: {result.stderr[-400:]}"
        )
    return result


def wait_until(predicate, timeout, description):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        try:
            if value := predicate():
                return value
        except (OSError, ValueError, http.client.HTTPException):
            pass
        time.sleep(0.1)
    raise HarnessError(f"timeout after {timeout} s: {description}")


def write_npy(path, values):
    header = (
        f"{{'descr': '<i4', 'fortran_order': False, 'shape': ({len(values)},), }}".ljust(117) + "\n"
    )
    path.write_bytes(
        b"\x93NUMPY\x01\x00"
        + struct.pack("<H", 118)
        + header.encode()
        + array.array("i", values).tobytes()
    )


class Cluster:
    def __init__(self, *init_arguments):
        self.root = Path(tempfile.mkdtemp())
        self.directory = self.root / "cluster"
        self.supervisor = None
        self.paused_pids = set()
        run_cli("init", self.directory, "--base-port", BASE_PORT, *init_arguments)
        self.trust_path = self.directory / "trust.toml"
        trust = tomllib.loads(self.trust_path.read_text())
        self.task_path = f"/v2/tasks/{trust['url_key']}"
        nodes = tomllib.loads((self.directory / "nodes.toml").read_text())["node"]
        self.urls = [node["url"] for node in nodes if node["role"] == "aggregator"]
        self.ports = [int(url.rstrip("/").rsplit(":", 1)[1]) for url in self.urls]
        self.tls_context = None
        if self.urls[0].startswith("https"):
            self.tls_context = ssl.create_default_context(cadata=trust["tls_authority"])
        self.client_arguments = [
            "--trust",
            self.trust_path,
            *(word for url in self.urls for word in ("--url", url)),
        ]

    def replace_setting(self, old_text, new_text):
        """Edits every aggregator's config file. Call it before the start."""
        for path in self.directory.glob("aggregator-*/config.toml"):
            text = path.read_text()
            if old_text not in text:
                raise HarnessError(f"{path.name} lacks {old_text!r}")
            path.write_text(text.replace(old_text, new_text))

    def __enter__(self):
        with open(self.root / "up.log", "w") as log:
            self.supervisor = subprocess.Popen(
                [BINARY, "up", self.directory, "--drain-seconds", "1"], stdout=log, stderr=log
            )
        try:
            wait_until((self.directory / "processes.json").exists, 60, "processes.json")
            for index in range(len(self.ports)):
                wait_until(
                    lambda: self.send_request(index, "GET", "/readyz")[0] == 200,
                    30,
                    f"readiness of aggregator-{index}",
                )
        except BaseException:
            print((self.root / "up.log").read_text()[-1000:], file=sys.stderr)
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for pid in list(self.paused_pids):
            self.resume_process(pid)
        self.supervisor.terminate()
        try:
            self.supervisor.wait(30)
        except subprocess.TimeoutExpired:
            self.supervisor.kill()
        if log_directory := os.environ.get("ONESUM_KEEP_LOGS"):
            shutil.copytree(self.directory / "logs", log_directory, dirs_exist_ok=True)
        shutil.rmtree(self.root, ignore_errors=True)

    def get_pid(self, name):
        processes = json.loads((self.directory / "processes.json").read_text())
        return next(process["pid"] for process in processes if process["name"] == name)

    def pause_node(self, name):
        pid = self.get_pid(name)
        self.paused_pids.add(pid)
        os.kill(pid, signal.SIGSTOP)
        return pid

    def resume_process(self, pid):
        self.paused_pids.discard(pid)
        try:
            os.kill(pid, signal.SIGCONT)
        except ProcessLookupError:
            pass

    def open_socket(self, node_index, timeout=20):
        connection = socket.create_connection(("127.0.0.1", self.ports[node_index]), timeout)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return (
            self.tls_context.wrap_socket(connection, server_hostname="127.0.0.1")
            if self.tls_context
            else connection
        )

    def send_request(self, node_index, method, path, body=None, headers=None, timeout=20):
        """Returns the status and the body."""
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[node_index])
        connection.sock = self.open_socket(node_index, timeout)
        try:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def get_metrics(self, node_index):
        lines = self.send_request(node_index, "GET", "/metrics")[1].decode().splitlines()
        return {
            name: float(value)
            for name, value in (line.rsplit(" ", 1) for line in lines if line and line[0] != "#")
        }

    def close_round(self, round_number):
        run_cli("close", round_number, "--config", self.directory / "aggregator-0/config.toml")

    def enroll_devices(self, count):
        run_cli("enroll", self.directory, "--count", count, "--output", self.root / "devices")
        return sorted((self.root / "devices").iterdir())

    def submit_updates(self, devices, dimension, *arguments, thread_count=32):
        """Runs `onesum submit` with a distinct update for each device, and returns the completed processes."""

        def submit_update(device):
            path = self.root / f"{device.stem}.npy"
            write_npy(path, [int.from_bytes(os.urandom(3), "little")] * dimension)
            receipt = self.root / f"{device.stem}.receipt"
            return run_cli(
                "submit",
                path,
                *self.client_arguments,
                "--device",
                device,
                "--receipt",
                receipt,
                "--json",
                *arguments,
                check=False,
            )

        with ThreadPoolExecutor(thread_count) as pool:
            return list(pool.map(submit_update, devices))


class Proxy:
    """Forwards TCP connections to a port. Set `delay` (seconds, in each direction) or `uplink_rate` (bytes a second) at any time."""

    def __init__(self, listen_port, target_port, uplink_rate=None):
        self.target_port, self.uplink_rate, self.delay = target_port, uplink_rate, 0
        self.uplink_bytes = 0
        self.listener = socket.create_server(("127.0.0.1", listen_port), backlog=1024)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, server), (server, client)):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.Queue()
                threading.Thread(
                    target=self.receive_chunks, args=(source, chunks, source is client), daemon=True
                ).start()
                threading.Thread(
                    target=self.send_chunks, args=(destination, chunks), daemon=True
                ).start()

    def receive_chunks(self, source, chunks, is_uplink):
        chunk = b"0"
        while chunk:
            rate = self.uplink_rate if is_uplink else None
            try:
                chunk = source.recv(16384 if rate else 1 << 20)
            except OSError:
                chunk = b""
            self.uplink_bytes += len(chunk) * is_uplink
            chunks.put((time.monotonic() + self.delay, chunk))
            if rate:
                time.sleep(len(chunk) / rate)

    @staticmethod
    def send_chunks(destination, chunks):
        try:
            while True:
                due_time, chunk = chunks.get()
                time.sleep(max(0, due_time - time.monotonic()))
                if not chunk:
                    return destination.shutdown(socket.SHUT_WR)
                destination.sendall(chunk)
        except OSError:
            pass
