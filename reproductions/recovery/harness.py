"""Runs a deployment as separate processes, and drives it through the CLI and the HTTP API.

Needs only the standard library; the onesum package makes bulk submissions faster.
The cluster backend needs etcd and etcdctl on PATH, and S3 needs minio.
The backend "hosts" places deploy/hosts.toml on loopback addresses.
"""

import array
import contextlib
import json
import os
import re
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
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

try:
    import numpy
    from onesum import Client, Device
except ImportError:
    Client = None

BINARY = Path(os.environ.get("ONESUM_BINARY", "target/release/onesum")).resolve()
BASE_PORT = int(os.environ.get("ONESUM_BASE_PORT", "22000"))
IS_CONTROL = "--control" in sys.argv
DIMENSION = 8


class HarnessError(Exception):
    """A step other than the tested one failed."""


def require(condition, message):
    if not condition:
        raise HarnessError(message)


def edit_file(path, pattern, replacement):
    text, match_count = re.subn(pattern, replacement, path.read_text())
    require(match_count, f"{path.name} has no match of {pattern}")
    path.write_text(text)


def run_cli(*arguments, check=False, timeout=90, stdin=None, quiet=False, binary=BINARY):
    command = [str(binary), *map(str, arguments)]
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


class Proxy:
    """Forwards TCP connections on 127.0.0.1. While it is blocked, it discards all bytes and refuses new connections."""

    def __init__(self, port, target_port):
        self.listener, self.target_port = socket.create_server(("127.0.0.1", port)), target_port
        self.sockets, self.is_blocked = [], False
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                if self.is_blocked:
                    raise ConnectionRefusedError
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for pair in ((client, server), (server, client)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if not self.is_blocked:
                    destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def block(self):
        self.is_blocked = True

    def close_connections(self):
        while self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)

    def unblock(self):
        self.close_connections()
        self.is_blocked = False


class Deployment:
    """Restarts each started node when it exits, as `onesum up` and systemd do."""

    def __init__(
        self, *init_options, backend="local", base_port=BASE_PORT, binary=BINARY, source=None
    ):
        """With source, copies that deployment's keys and configs, without any data, and moves its ports to base_port."""
        self.root = Path(tempfile.mkdtemp(prefix="onesum-"))
        self.directory, self.backend, self.binary, self.base_port = (
            self.root / "deployment",
            backend,
            binary,
            base_port,
        )
        self.backup = self.root / "backup"
        self.processes, self.lock, self.is_closed = {}, threading.Lock(), False
        self.devices, self.update_count, self.minio = [], 0, None
        if source:
            self.copy_configuration(source)
        else:
            shape = ["--backend", backend, "--aggregators", 2]
            if backend == "hosts":
                (self.root / "hosts.toml").write_text(
                    Path("deploy/hosts.toml").read_text().replace("192.0.2.", "127.0.22.")
                )
                shape = ["--hosts", self.root / "hosts.toml"]
            memory = (
                ["--memory-budget-mib", 512] if binary == BINARY else ["--staging-memory-mib", 64]
            )
            self.run(
                "init",
                self.directory,
                *([] if "--schema" in init_options else ["--dimension", DIMENSION]),
                "--round-seconds",
                3600,
                "--base-port",
                base_port,
                *shape,
                *memory,
                "--staging-spill-mib",
                0,
                *init_options,
                check=True,
                quiet=True,
            )
        self.host_directories = [self.directory]
        if backend == "hosts":
            (self.directory / "hosts").rename(self.root / "machines")
            (self.directory / "hosts").mkdir()
            self.host_directories = sorted((self.root / "machines").iterdir())
        context = ssl.create_default_context(cafile=self.directory / "authority/tls-authority.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        self.urls = [node["url"].rstrip("/") for node in self.list_nodes("aggregator")]
        self.config = ("--config", self.list_configs()[0])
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
        self.stop_minio()
        if os.environ.get("ONESUM_KEEP_DIRECTORY"):
            print("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)

    def list_nodes(self, *selectors):
        """Each selector is a role or a node name. No selector means every node."""
        nodes = [
            {**node, "directory": host / node["name"]}
            for host in self.host_directories
            for node in tomllib.loads((host / "nodes.toml").read_text())["node"]
        ]
        return [
            node
            for node in nodes
            if not selectors or node["role"] in selectors or node["name"] in selectors
        ]

    def list_configs(self):
        return [node["directory"] / "config.toml" for node in self.list_nodes("aggregator")]

    def copy_configuration(self, source):
        shutil.copytree(
            source.directory,
            self.directory,
            ignore=lambda path, names: (
                names if re.fullmatch(r"data|ledger|blobs-\d+", Path(path).name) else []
            ),
        )
        move_port = lambda match: (
            f":{int(match[1]) - source.base_port + self.base_port}"
            if 0 <= int(match[1]) - source.base_port < 20
            else match[0]
        )
        for path in self.directory.rglob("*.toml"):
            text = re.sub(r":(\d{4,5})\b", move_port, path.read_text())
            path.write_text(
                re.sub(
                    r"(?m)^port = (\d+)",
                    lambda match: f"port = {int(match[1]) - source.base_port + self.base_port}",
                    text,
                )
            )

    def distribute_files(self):
        """Moves each file under DIR/hosts/NAME to that host."""
        for path in sorted((self.directory / "hosts").rglob("*")):
            target = self.root / "machines" / path.relative_to(self.directory / "hosts")
            target.mkdir(mode=0o700, exist_ok=True) if path.is_dir() else path.rename(target)
        empty_directory(self.directory / "hosts")

    def start_minio(self):
        (self.root / "minio/onesum").mkdir(parents=True, exist_ok=True)
        variables = {
            "MINIO_ROOT_USER": "testuser",
            "MINIO_ROOT_PASSWORD": "testpassword",
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            "HOME": str(self.root),
        }
        command = [
            "minio",
            "server",
            "--quiet",
            "--address",
            f"127.0.0.1:{BASE_PORT + 20}",
            self.root / "minio",
        ]
        self.minio = subprocess.Popen(
            command,
            env={**os.environ, **variables},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        wait_until(
            lambda: (
                self.fetch_url(f"http://127.0.0.1:{BASE_PORT + 20}/minio/health/cluster")[0] == 200
            ),
            30,
            "MinIO did not start",
        )

    def stop_minio(self):
        if self.minio:
            self.minio.kill()
            self.minio.wait()

    def configure_s3(self, key_prefix=None):
        table = f'\n[[stores]]\ntype = "s3"\nendpoint = "http://127.0.0.1:{BASE_PORT + 20}"\nregion = "us-east-1"\nbucket = "onesum"\n'
        table += 'access_key_id = "testuser"\nsecret_access_key_file = "s3-secret"\n' + (
            f'key_prefix = "{key_prefix}"\n' if key_prefix else ""
        )
        for path in self.list_configs():
            path.write_text(re.sub(r"\[\[stores\]\]\n(?:\w.*\n)+", "", path.read_text()) + table)
            path.with_name("s3-secret").write_text("testpassword")

    def supervise_nodes(self):
        while not self.is_closed:
            with self.lock:
                for name, process in self.processes.items():
                    if process is None or process.poll() is not None:
                        role = name.rsplit("-", 1)[0]
                        config = self.list_nodes(name)[0]["directory"] / (
                            "etcd.yaml" if role == "etcd" else "config.toml"
                        )
                        with open(self.root / f"{name}.log", "ab") as log:
                            self.processes[name] = subprocess.Popen(
                                [
                                    BINARY if role == "etcd" else self.binary,
                                    role,
                                    "--config",
                                    config,
                                ],
                                stdout=log,
                                stderr=log,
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
        # An enclave process exits shortly after its launcher.
        time.sleep(0.3)

    def signal_node(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def read_log(self, name):
        return (self.root / f"{name}.log").read_text(errors="replace")

    def fetch(self, path, index=0, timeout=15):
        """Returns the HTTP status and body. A path without a leading slash is relative to the task."""
        url_key = tomllib.loads((self.directory / "trust.toml").read_text()).get("url_key")
        base_path = f"/v2/tasks/{url_key}" if url_key else "/v1"
        return self.fetch_url(
            self.urls[index] + (path if path.startswith("/") else f"{base_path}/{path}"), timeout
        )

    def fetch_url(self, url, timeout=15):
        try:
            with self.opener.open(url, timeout=timeout) as reply:
                return reply.status, reply.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except OSError as error:
            return 0, str(error).encode()

    def fetch_code(self, path, index=0):
        """Returns "200", or the status and error code, such as "410 outcome_lost"."""
        status, body = self.fetch(path, index)
        return str(status) if status in (0, 200) else f"{status} {json.loads(body)['code']}"

    def is_ready(self, *indexes):
        return all(
            self.fetch(path, index)[0] == 200
            for index in indexes or range(len(self.urls))
            for path in ("/readyz", "rounds/current")
        )

    def wait_until_ready(self, timeout=60):
        wait_until(self.is_ready, timeout, "aggregators are not ready")

    def fetch_open_round(self):
        def fetch_round():
            status, body = self.fetch("rounds/current")
            return status == 200 and json.loads(body)["round"]

        return wait_until(fetch_round, 30, "no open round")

    def run(self, *arguments, **options):
        return run_cli(*arguments, binary=self.binary, **options)

    def run_admin(self, *arguments, **options):
        return self.run(*arguments, *self.config, **options)

    def run_client(self, *arguments, **options):
        return self.run(*arguments, *self.client, **options)

    def enroll_devices(self, count):
        if len(self.devices) < count:
            self.run(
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

    def submit_updates(self, count=1000, first_index=0):
        update = self.write_update()
        submit = lambda device: self.submit_update(device, update, check=True, quiet=True)
        if Client and self.binary == BINARY:
            client, values = Client(self.client[1], list(self.client[3::2])), numpy.load(update)
            submit = lambda device: device.with_suffix(".receipt").write_bytes(
                bytes(client.submit(Device(device), values))
            )
        with ThreadPoolExecutor(200) as pool:
            list(pool.map(submit, self.enroll_devices(first_index + count)[first_index:]))

    def get_device_id(self, device):
        return re.search(r"[0-9a-f]{32}", device.name)[0]

    def fetch_sum(self, round_number, *arguments):
        """Returns the last value of the verified sum, or None if `onesum result` gives none."""
        bundle = Path(tempfile.mkdtemp(dir=self.root))
        result = self.run_client(
            "result", round_number, "--output", bundle, "--retry-seconds", 5, *arguments
        )
        return (
            None
            if result.returncode
            else int.from_bytes((bundle / "sum.npy").read_bytes()[-8:], "little")
        )

    def is_receipt_omitted(self, round_number, device):
        arguments = (
            "--output",
            tempfile.mkdtemp(dir=self.root),
            "--retry-seconds",
            5,
            "--receipt",
            device.with_suffix(".receipt"),
        )
        return (
            "omits the receipted update"
            in self.run_client("result", round_number, *arguments).stderr
        )

    def wait_for_outcome(self, round_number, timeout=60, index=0):
        return wait_until(
            lambda: self.fetch(f"rounds/{round_number}/outcome?wait_ms=2000", index)[0] == 200,
            timeout,
        )

    def finish_round(self, member_count=0, first_index=0):
        """Submits member_count updates, closes the open round, and returns its number once it has an outcome."""
        round_number = self.fetch_open_round()
        if member_count:
            self.submit_updates(member_count, first_index=first_index)
        self.run_admin("close", round_number, check=True, quiet=True)
        wait_until(
            lambda: self.fetch(f"rounds/{round_number}/outcome?wait_ms=5000")[0] == 200,
            60,
            f"round {round_number} has no outcome",
        )
        return round_number

    def recover_task(self, *arguments):
        """Runs `onesum recover`, and waits until the new epoch takes uploads."""
        output = self.run("recover", self.directory, *arguments, check=True, quiet=True).stdout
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
        return [node["directory"] / "data" for node in self.list_nodes("store")]

    def erase_stores(self):
        for path in self.list_store_directories():
            empty_directory(path)

    def erase_data(self, *selectors):
        for node in self.list_nodes(*selectors):
            empty_directory(node["directory"] / "data")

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
            cwd=node["directory"],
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
            lines = (node["directory"] / "etcd.yaml").read_text().splitlines()
            settings = {
                key: value.strip('"') for key, _, value in (line.partition(": ") for line in lines)
            }
            shutil.rmtree(node["directory"] / "data")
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
