"""Runs a one-host deployment as separate processes, and drives it through the CLI and the HTTP API.

Needs only the standard library. The cluster backend needs etcd and etcdctl on PATH.
"""

import array
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BINARY = Path(os.environ.get("ONESUM_BINARY", "target/release/onesum")).resolve()
BASE_PORT = int(os.environ.get("ONESUM_BASE_PORT", "22000"))
IS_CONTROL = "--control" in sys.argv
DIMENSION = 8
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class HarnessError(Exception):
    """A step other than the tested one failed."""


def run_cli(*arguments, check=False, timeout=90, stdin=None, quiet=False):
    command = [str(BINARY), *map(str, arguments)]
    try:
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=timeout, input=stdin
        )
    except subprocess.TimeoutExpired:
        result = subprocess.CompletedProcess(command, 124, "", f"no exit within {timeout} s")
    if not quiet:
        output = " | ".join((result.stdout + result.stderr).strip().splitlines())
        print(f"  onesum {arguments[0]}: exit {result.returncode}: {output[-700:]}", flush=True)
    if check and result.returncode:
        raise HarnessError(
            f"{arguments[0]} exited with {result.returncode}: {result.stderr[-300:]}"
        )
    return result


def wait_until(predicate, timeout, description=None):
    """Returns the first true value of predicate. On timeout, raises if description is given."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(0.05)
    if description:
        raise HarnessError(f"timeout of {timeout} s: {description}")
    return None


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


def empty_directory(path):
    for child in list(path.iterdir()) if path.exists() else []:
        shutil.rmtree(child) if child.is_dir() else child.unlink()


class Deployment:
    """Restarts each started node when it exits, as `onesum up` and systemd do."""

    def __init__(self, *init_options, backend="local", base_port=BASE_PORT):
        self.root = Path(tempfile.mkdtemp(prefix="onesum-"))
        self.directory, self.backend = self.root / "deployment", backend
        self.backup = self.root / "backup"
        self.processes, self.lock, self.is_closed = {}, threading.Lock(), False
        self.devices, self.update_count = [], 0
        run_cli(
            "init",
            self.directory,
            *([] if "--schema" in init_options else ["--dimension", DIMENSION]),
            *([] if "--round-seconds" in init_options else ["--round-seconds", 3600]),
            "--base-port",
            base_port,
            "--backend",
            backend,
            "--aggregators",
            2,
            "--memory-budget-mib",
            512,
            "--staging-spill-mib",
            0,
            *init_options,
            check=True,
            quiet=True,
        )
        self.base_path = (
            "/v2/tasks/" + tomllib.loads((self.directory / "trust.toml").read_text())["url_key"]
        )
        self.urls = [node["url"].rstrip("/") for node in self.list_nodes("aggregator")]
        self.config = ("--config", self.directory / "aggregator-0/config.toml")
        self.client = (
            "--trust",
            self.directory / "trust.toml",
            *(word for url in self.urls for word in ("--url", url)),
        )
        # One thread starts all nodes, because a parent-death signal follows the parent thread.
        self.supervisor = threading.Thread(target=self.supervise_nodes, daemon=True)
        self.supervisor.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop_nodes()
        self.is_closed = True
        if os.environ.get("ONESUM_KEEP_DIRECTORY"):
            print("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)

    def list_nodes(self, *selectors):
        """Each selector is a role or a node name. No selector means every node."""
        nodes = tomllib.loads((self.directory / "nodes.toml").read_text())["node"]
        return [
            node
            for node in nodes
            if not selectors or node["role"] in selectors or node["name"] in selectors
        ]

    def supervise_nodes(self):
        while not self.is_closed:
            with self.lock:
                for name, process in self.processes.items():
                    if process is None or process.poll() is not None:
                        role = name.rsplit("-", 1)[0]
                        config = (
                            self.directory
                            / name
                            / ("etcd.yaml" if role == "etcd" else "config.toml")
                        )
                        with open(self.root / f"{name}.log", "ab") as log:
                            self.processes[name] = subprocess.Popen(
                                [BINARY, role, "--config", config], stdout=log, stderr=log
                            )
            time.sleep(0.2)

    def start_nodes(self, *selectors):
        with self.lock:
            for node in self.list_nodes(*selectors):
                self.processes.setdefault(node["name"], None)

    def stop_nodes(self, *selectors):
        with self.lock:
            names = (
                [node["name"] for node in self.list_nodes(*selectors)]
                if selectors
                else list(self.processes)
            )
            processes = [process for name in names if (process := self.processes.pop(name, None))]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def signal_node(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def read_log(self, name):
        return (self.root / f"{name}.log").read_text(errors="replace")

    def fetch(self, path, index=0, timeout=15):
        """Returns the HTTP status and body. A path without a leading slash is relative to the task."""
        url = self.urls[index] + (path if path.startswith("/") else f"{self.base_path}/{path}")
        try:
            with OPENER.open(url, timeout=timeout) as reply:
                return reply.status, reply.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except OSError as error:
            return 0, str(error).encode()

    def fetch_code(self, path, index=0):
        """Returns "200", or the status and error code, such as "410 outcome_lost"."""
        status, body = self.fetch(path, index)
        return str(status) if status in (0, 200) else f"{status} {json.loads(body)['code']}"

    def is_ready(self):
        return all(
            self.fetch(path, index)[0] == 200
            for index in range(len(self.urls))
            for path in ("/readyz", "rounds/current")
        )

    def wait_until_ready(self, timeout=60):
        wait_until(self.is_ready, timeout, "aggregators are not ready")

    def fetch_open_round(self):
        def fetch_round():
            status, body = self.fetch("rounds/current")
            return status == 200 and json.loads(body)["round"]

        return wait_until(fetch_round, 30, "no open round")

    def run_admin(self, *arguments, **options):
        return run_cli(*arguments, *self.config, **options)

    def run_client(self, *arguments, **options):
        return run_cli(*arguments, *self.client, **options)

    def enroll_devices(self, count):
        if len(self.devices) < count:
            run_cli(
                "enroll",
                self.directory,
                "--count",
                count - len(self.devices),
                "--output",
                self.root / "devices",
                check=True,
                quiet=True,
            )
            self.devices += sorted(set((self.root / "devices").glob("*.json")) - set(self.devices))
        return self.devices[:count]

    def write_update(self):
        self.update_count += 1
        path = self.root / f"update-{self.update_count}.npy"
        write_npy(path, [self.update_count + index for index in range(DIMENSION)])
        return path

    def submit_update(self, device, update=None, *arguments, **options):
        update = update or self.write_update()
        return self.run_client(
            "submit",
            update,
            "--device",
            device,
            "--receipt",
            device.with_suffix(".receipt"),
            *arguments,
            **options,
        )

    def submit_updates(self, count=1000, *arguments):
        update = self.write_update()
        with ThreadPoolExecutor(200) as pool:
            list(
                pool.map(
                    lambda device: self.submit_update(
                        device, update, *arguments, check=True, quiet=True
                    ),
                    self.enroll_devices(count),
                )
            )

    def finish_round(self, member_count=0):
        """Submits member_count updates, closes the open round, and returns its number once it has an outcome."""
        round_number = self.fetch_open_round()
        if member_count:
            self.submit_updates(member_count)
        self.run_admin("close", round_number, check=True, quiet=True)
        wait_until(
            lambda: self.fetch(f"rounds/{round_number}/outcome?wait_ms=5000")[0] == 200,
            60,
            f"round {round_number} has no outcome",
        )
        return round_number

    def recover_task(self, *arguments):
        """Runs `onesum recover`, and waits until the new epoch takes uploads."""
        output = run_cli("recover", self.directory, *arguments, check=True, quiet=True).stdout
        first_round = int(output.split("begins with round ")[1].split(",")[0])
        print(f"  onesum recover: exit 0: first round {first_round}", flush=True)
        wait_until(
            lambda: self.is_ready() and self.fetch_open_round() >= first_round and self.is_ready(),
            60,
            "the new epoch takes no uploads",
        )
        return first_round

    def list_store_directories(self):
        if self.backend == "local":
            return sorted((self.directory / "storage").glob("blobs-*"))
        return [self.directory / node["name"] / "data" for node in self.list_nodes("store")]

    def erase_stores(self):
        for path in self.list_store_directories():
            empty_directory(path)

    def erase_data(self, *selectors):
        for node in self.list_nodes(*selectors):
            empty_directory(self.directory / node["name"] / "data")

    def erase_ledger(self):
        empty_directory(self.directory / "storage/ledger")
        self.erase_data("etcd")

    def run_etcdctl(self, *arguments, member_index=0):
        node = self.list_nodes("etcd")[member_index]
        command = [
            "etcdctl",
            "--cacert",
            "tls-authority.pem",
            "--cert",
            "peer.pem",
            "--key",
            "peer.key",
            "--endpoints",
            node["url"].rstrip("/"),
        ]
        return subprocess.run(
            [*command, *map(str, arguments)],
            cwd=self.directory / node["name"],
            capture_output=True,
            text=True,
            timeout=30,
            check=True,
        )

    def save_ledger(self, name="saved"):
        """Takes a snapshot with the ledger's own tool, as docs/operations.md describes."""
        path = self.root / name
        if self.backend == "local":
            subprocess.run(
                [
                    "sqlite3",
                    self.directory / "storage/ledger/ledger.sqlite",
                    f"VACUUM INTO '{path}'",
                ],
                check=True,
                timeout=30,
            )
        else:
            self.run_etcdctl("snapshot", "save", path)
        return path

    def load_ledger(self, path):
        """Replaces the ledger with the snapshot at path. The etcd members must be stopped."""
        self.erase_ledger()
        if self.backend == "local":
            shutil.copy(path, self.directory / "storage/ledger/ledger.sqlite")
        for index, node in enumerate(self.list_nodes("etcd")):
            lines = (self.directory / node["name"] / "etcd.yaml").read_text().splitlines()
            settings = {
                key: value.strip('"') for key, _, value in (line.partition(": ") for line in lines)
            }
            shutil.rmtree(self.directory / node["name"] / "data")
            keys = (
                "name",
                "data-dir",
                "initial-cluster",
                "initial-cluster-token",
                "initial-advertise-peer-urls",
            )
            self.run_etcdctl(
                "snapshot",
                "restore",
                path,
                *(word for key in keys for word in (f"--{key}", settings[key])),
                member_index=index,
            )


def run_test(test):
    """test returns (expected, actual). Exits with 0 if they are equal, 1 if not, and 2 after an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        expected, actual = test()
    except Exception:
        traceback.print_exc()
        print("harness error")
        sys.exit(2)
    print(f"{'PASS' if expected == actual else 'FAIL'}: expected {expected}; actual {actual}")
    sys.exit(0 if expected == actual else 1)
