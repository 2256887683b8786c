"""Runs each node of a one-host deployment as a separate process, and drives it through the CLI and HTTP."""

import array
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BINARY = Path(os.environ.get("ONESUM_BINARY", "target/release/onesum")).resolve()
BASE_PORT = int(os.environ.get("ONESUM_BASE_PORT", "16000"))
IS_CONTROL = "--control" in sys.argv
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
S3_ACCESS_KEY, S3_SECRET_KEY = "onesum-test", "onesum-test-secret"


class HarnessError(Exception):
    pass


def run_main(check_promise):
    """`check_promise` returns (whether the promise holds, the last line)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        holds, message = check_promise()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("PASS: " if holds else "FAIL: ") + message)
    sys.exit(0 if holds else 1)


def wait_until(predicate, timeout, interval=0.1):
    """Returns the first true value of `predicate`, or its last value after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return value


def require(value, message):
    if not value:
        raise HarnessError(message)
    return value


def run_cli(*arguments, timeout=60, check=False):
    """A timeout gives the return code 124."""
    command = [BINARY, *map(str, arguments)]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        result = subprocess.CompletedProcess(command, 124, "", f"no exit within {timeout} s")
    require(
        not check or result.returncode == 0,
        f"{arguments[0]} exited with {result.returncode}: {result.stdout[-300:]} {result.stderr[-500:]}",
    )
    return result


def fetch_url(url, timeout=15):
    """Returns (status, body). The status is 0 if no reply arrives."""
    try:
        with HTTP.open(url, timeout=timeout) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except Exception as error:
        return 0, str(error).encode()


class Cluster:
    def __init__(self, *init_options, dimension=64, round_seconds=3600, parent_directory=None):
        self.root = Path(tempfile.mkdtemp(prefix="onesum-storage-"))
        self.directory = Path(parent_directory or self.root) / "cluster"
        self.dimension, self.processes, self.enrolment_count = dimension, {}, 0
        run_cli(
            "init",
            self.directory,
            "--dimension",
            dimension,
            "--round-seconds",
            round_seconds,
            "--base-port",
            BASE_PORT,
            "--memory-budget-mib",
            1024,
            "--staging-spill-mib",
            0,
            *init_options,
            check=True,
        )
        self.trust_path = self.directory / "trust.toml"
        self.url_key = re.search(r'url_key = "(.*)"', self.trust_path.read_text()).group(1)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop_nodes(*list(self.processes))
        if os.environ.get("ONESUM_KEEP"):
            print("kept", self.root, file=sys.stderr)
        else:
            shutil.rmtree(self.root, ignore_errors=True)

    def list_nodes(self, role=None):
        nodes = tomllib.loads((self.directory / "nodes.toml").read_text())["node"]
        return {
            node["name"]: node["url"].rstrip("/") for node in nodes if role in (None, node["role"])
        }

    def get_config_path(self, name="aggregator-0"):
        return self.directory / name / ("etcd.yaml" if name.startswith("etcd") else "config.toml")

    def edit_configs(self, role, pattern, replacement):
        for name in self.list_nodes(role):
            path = self.get_config_path(name)
            text, count = re.subn(pattern, replacement, path.read_text(), flags=re.DOTALL)
            require(count, f"{pattern!r} does not match {path}")
            path.write_text(text)

    def start_process(self, name, command, **options):
        with open(self.root / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, **options
            )

    def start_nodes(self, *names):
        for name in names or self.list_nodes():
            self.start_process(
                name, [BINARY, name.split("-")[0], "--config", self.get_config_path(name)]
            )

    def start_supervisor(self):
        self.start_process("up", [BINARY, "up", self.directory])

    def signal_nodes(self, signal_number, *names):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def stop_nodes(self, *names):
        self.signal_nodes(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).wait()

    def wait_until_ready(self, timeout=60):
        for name, url in self.list_nodes("aggregator").items():
            is_ready = wait_until(lambda: fetch_url(url + "/readyz")[0] == 200, timeout)
            require(is_ready, f"{name} is not ready: {fetch_url(url + '/readyz')}")

    def fetch_path(self, path, name="aggregator-0", timeout=25):
        return fetch_url(f"{self.list_nodes()[name]}/v2/tasks/{self.url_key}/{path}", timeout)

    def run_admin(self, *arguments, **options):
        return run_cli(*arguments, "--config", self.get_config_path(), **options)

    def close_round(self, round_number, timeout=30):
        """Returns whether the round has an outcome within `timeout` seconds."""
        self.run_admin("close", round_number, check=True)
        return wait_until(
            lambda: self.fetch_path(f"rounds/{round_number}/outcome?wait_ms=1000")[0] == 200,
            timeout,
        )

    def list_client_options(self, names=None):
        urls = self.list_nodes("aggregator")
        return [
            "--trust",
            self.trust_path,
            *(word for name in names or urls for word in ("--url", urls[name])),
        ]

    def submit_updates(self, count, names=None, timeout=60):
        """Submits an update of ones from each of `count` new devices, and returns the number of receipts."""
        self.enrolment_count += 1
        device_directory = self.root / f"devices-{self.enrolment_count}"
        run_cli(
            "enroll", self.directory, "--count", count, "--output", device_directory, check=True
        )
        header = (
            f"{{'descr': '<i4', 'fortran_order': False, 'shape': ({self.dimension},), }}".ljust(117)
            + "\n"
        )
        update_path = self.root / "update.npy"
        update_path.write_bytes(
            b"\x93NUMPY\x01\x00"
            + struct.pack("<H", 118)
            + header.encode()
            + array.array("i", [1] * self.dimension).tobytes()
        )
        options = self.list_client_options(names)

        def submit_update(device):
            return run_cli(
                "submit",
                update_path,
                *options,
                "--device",
                device,
                "--receipt",
                f"{device}.receipt",
                timeout=timeout,
            )

        with ThreadPoolExecutor(64) as pool:
            results = list(pool.map(submit_update, sorted(device_directory.iterdir())))
        self.last_submit_error = next(
            (result.stderr.strip()[-250:] for result in results if result.returncode), ""
        )
        return sum(result.returncode == 0 for result in results)
