"""A one-host cluster and an HTTP proxy. Uses only the standard library.

Environment: ONESUM_BINARY, ONESUM_BASE_PORT (50 ports from it).
"""

import array
import http.client
import itertools
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Self

BINARY = Path(os.environ.get("ONESUM_BINARY", "target/release/onesum")).resolve()
BASE_PORT = int(os.environ.get("ONESUM_BASE_PORT", "18000"))
IS_CONTROL = "--control" in sys.argv

_spare_ports = itertools.count(BASE_PORT + 30)


class HarnessError(Exception):
    pass


def require(condition: object, message: str) -> None:
    if not condition:
        raise HarnessError(message)


def allocate_port() -> int:
    return next(_spare_ports)


def run_check(check: Callable[[], str | None]) -> None:
    """`check` returns None if the promise holds, and otherwise the expected and actual values."""
    try:
        violation = check()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(violation or "the promise holds")
    sys.exit(1 if violation else 0)


def run_cli(
    *arguments: object, timeout: float = 100, prefix: tuple = (), **options
) -> subprocess.CompletedProcess:
    command = [*map(str, prefix), str(BINARY), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)


def require_cli(*arguments: object, **options) -> str:
    result = run_cli(*arguments, **options)
    require(result.returncode == 0, f"{arguments[0]}: {describe_result(result)}")
    return result.stdout


def describe_result(result: subprocess.CompletedProcess) -> str:
    text = (
        result.stderr[result.stderr.rfind("error: ") :]
        if "error: " in result.stderr
        else result.stdout
    )
    return f"exit {result.returncode}: {' '.join(text.split())[:300]}"


def wait_until(predicate: Callable[[], object], description: str, timeout: float = 30) -> None:
    deadline = time.monotonic() + timeout
    while not predicate():
        require(time.monotonic() < deadline, f"timeout after {timeout} s: {description}")
        time.sleep(0.05)


def write_npy(path: Path, values: list[int]) -> Path:
    header = (
        f"{{'descr': '<i4', 'fortran_order': False, 'shape': ({len(values)},), }}".ljust(117) + "\n"
    )
    path.write_bytes(
        b"\x93NUMPY\x01\x00"
        + struct.pack("<H", 118)
        + header.encode()
        + array.array("i", values).tobytes()
    )
    return path


class Cluster:
    def __init__(
        self,
        *init_options: object,
        device_count: int = 1,
        round_seconds: int = 3600,
        port_offset: int = 0,
    ) -> None:
        self.root = Path(tempfile.mkdtemp())
        self.directory = self.root / "cluster"
        self.ports = [BASE_PORT + port_offset + index for index in range(3)]
        self.supervisor = None
        require_cli(
            "init",
            self.directory,
            "--base-port",
            self.ports[0],
            "--round-seconds",
            round_seconds,
            "--memory-budget-mib",
            1024,
            "--staging-spill-mib",
            64,
            *init_options,
        )
        require_cli(
            "enroll", self.directory, "--count", device_count, "--output", self.root / "devices"
        )
        self.devices = sorted((self.root / "devices").iterdir())
        self.trust_path = self.directory / "trust.toml"
        self.urls = [f"http://127.0.0.1:{port}" for port in self.ports]
        self.config = ("--config", self.directory / "aggregator-0/config.toml")

    def __enter__(self) -> Self:
        try:
            self.start_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_nodes()
        shutil.rmtree(self.root, ignore_errors=True)

    def start_nodes(self, waits: bool = True) -> None:
        command = [BINARY, "up", self.directory, "--drain-seconds", "0"]
        self.supervisor = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        if waits:
            wait_until((self.directory / "processes.json").exists, "cluster start")

    def stop_nodes(self) -> None:
        if self.supervisor:
            self.supervisor.terminate()
            try:
                self.supervisor.wait(15)
            except subprocess.TimeoutExpired:
                self.supervisor.kill()
            self.supervisor = None

    def build_options(self, urls: list[str] | None = None) -> list:
        return [
            "--trust",
            self.trust_path,
            *(word for url in urls or self.urls for word in ("--url", url)),
        ]

    def submit_update(
        self,
        update: Path,
        device: Path,
        *options: object,
        urls: list[str] | None = None,
        **run_options,
    ) -> subprocess.CompletedProcess:
        receipt = self.get_receipt_path(device)
        return run_cli(
            "submit",
            update,
            *self.build_options(urls),
            "--device",
            device,
            "--receipt",
            receipt,
            "--json",
            *options,
            **run_options,
        )

    def get_receipt_path(self, device: Path) -> Path:
        return self.root / "receipts" / device.stem

    def fill_round(
        self, update: Path, devices: list[Path], *options: object, thread_count: int = 128
    ) -> None:
        with ThreadPoolExecutor(thread_count) as pool:
            for result in pool.map(
                lambda device: self.submit_update(update, device, *options), devices
            ):
                require(result.returncode == 0, describe_result(result))

    def close_round(self, round_number: int) -> None:
        require_cli("close", round_number, *self.config)

    def fetch_result(
        self,
        round_number: int,
        *options: object,
        output: Path | str | None = None,
        urls: list[str] | None = None,
        **run_options,
    ) -> subprocess.CompletedProcess:
        output = output or self.root / f"bundle-{round_number}"
        return run_cli(
            "result",
            round_number,
            *self.build_options(urls),
            "--output",
            output,
            "--json",
            *options,
            **run_options,
        )

    def finish_round(self, round_number: int) -> dict:
        self.close_round(round_number)
        result = self.fetch_result(round_number, "--wait")
        require(result.returncode in (0, 3), describe_result(result))
        return json.loads(result.stdout)


class ProxyRequest(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_: object) -> None:
        pass

    def do_GET(self) -> None:
        self.server.handle_exchange(self)

    do_PUT = do_POST = do_GET

    def read_body(self) -> bytes:
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def fetch_upstream(
        self, body: bytes | None = None, path: str | None = None
    ) -> tuple[int, dict, bytes]:
        connection = http.client.HTTPConnection("127.0.0.1", self.server.upstream_port, timeout=40)
        try:
            headers = {
                name: value for name, value in self.headers.items() if name.lower() != "expect"
            }
            connection.request(
                self.command,
                path or self.path,
                (self.read_body() if body is None else body) or None,
                headers,
            )
            reply = connection.getresponse()
            kept = ("content-type", "retry-after", "content-range")
            return (
                reply.status,
                {name: value for name, value in reply.getheaders() if name.lower() in kept},
                reply.read(),
            )
        finally:
            connection.close()

    def send_reply(self, status: int, headers: dict, body: bytes) -> None:
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)

    def send_problem(self, status: int, code: str, retry: bool = False) -> None:
        body = json.dumps({"status": status, "code": code, "detail": code, "retry": retry}).encode()
        self.send_reply(
            status,
            {"Content-Type": "application/problem+json", **({"Retry-After": 0} if retry else {})},
            body,
        )

    def forward_request(self) -> None:
        self.send_reply(*self.fetch_upstream())


class Proxy(ThreadingHTTPServer):
    """Passes each request to `handle_exchange`, which by default forwards it to `upstream_port`."""

    request_queue_size = 512
    block_on_close = False

    def __init__(
        self,
        upstream_port: int,
        handle_exchange: Callable[[ProxyRequest], None] = ProxyRequest.forward_request,
    ) -> None:
        super().__init__(("127.0.0.1", allocate_port()), ProxyRequest)
        self.upstream_port, self.handle_exchange = upstream_port, handle_exchange
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        if not isinstance(sys.exception(), (OSError, http.client.HTTPException)):
            traceback.print_exc()
