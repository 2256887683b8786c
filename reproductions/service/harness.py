"""Drives onesum deployments through the command line. Run from the project's root."""

import array
import json
import os
import random
import re
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BINARY = Path(os.environ.get("ONESUM_BINARY", "target/release/onesum")).resolve()
BASE_PORT = int(os.environ.get("ONESUM_BASE_PORT", "16000"))
IS_CONTROL = "--control" in sys.argv


class HarnessError(Exception):
    """A step failed that is not the subject of the test."""


def require(condition, message):
    if not condition:
        raise HarnessError(message)


def run_command(*arguments, check=True, timeout=120, **options):
    result = subprocess.run(
        list(map(str, arguments)), capture_output=True, text=True, timeout=timeout, **options
    )
    require(
        not check or result.returncode == 0,
        f"{arguments[1:3]} exited with {result.returncode}: {result.stderr[-600:]}",
    )
    return result


def wait_until(predicate, timeout):
    """Returns the first true value of predicate, or None after timeout seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(0.1)
    return None


def fetch_url(url, timeout=3, headers=None, method=None):
    """Returns the status and the body. The status is 0 without a reply."""
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    try:
        with opener.open(
            urllib.request.Request(url, headers=headers or {}, method=method), timeout=timeout
        ) as response:
            return response.status, response.read().decode(errors="replace")
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode(errors="replace")
    except OSError as error:
        return 0, str(error)


def generate_update(seed, dimension):
    generator = random.Random(seed)
    return [generator.randrange(-1000, 1000) for _ in range(dimension)]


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


def get_last_line(text):
    return (text.strip().splitlines() or [""])[-1]


class Workspace:
    """A temporary directory, and the processes that were started in it."""

    def __init__(self):
        self.root = Path(tempfile.mkdtemp())
        self.processes = []

    def spawn(self, log_name, *arguments, **options):
        with open(self.root / f"{log_name}.log", "ab") as log:
            process = subprocess.Popen(
                list(map(str, arguments)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                **options,
            )
        self.processes.append(process)
        return process

    def close(self):
        for process in self.processes:
            if process.poll() is None:
                process.terminate()
        for process in self.processes:
            stop_process(process, send_signal=False)
        if os.environ.get("ONESUM_KEEP_FILES"):
            print(f"files kept in {self.root}")
        else:
            shutil.rmtree(self.root, ignore_errors=True)


def stop_process(process, send_signal=True):
    if send_signal and process.poll() is None:
        process.terminate()
    try:
        process.wait(15)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


class Deployment:
    def __init__(self, workspace, binary, name="task", dimension=8, base_port=BASE_PORT):
        self.workspace, self.binary, self.dimension, self.base_port = (
            workspace,
            binary,
            dimension,
            base_port,
        )
        self.root = workspace.root
        self.directory = self.root / name
        self.trust = self.directory / "trust.toml"
        self.config = self.directory / "aggregator-0/config.toml"
        self.urls = [f"http://127.0.0.1:{base_port + index}" for index in range(3)]
        self.host_directories = [self.directory]
        self.supervisors = {}
        self.devices = []

    def run(self, *arguments, **options):
        return run_command(self.binary, *arguments, **options)

    def initialize(self, *options, round_seconds=3600):
        if "--tls" in options:
            self.urls = [url.replace("http:", "https:") for url in self.urls]
        dimension = () if "--schema" in options else ("--dimension", self.dimension)
        return self.run(
            "init",
            self.directory,
            *dimension,
            "--round-seconds",
            round_seconds,
            "--base-port",
            self.base_port,
            *options,
        )

    def initialize_hosts(self, *options, round_seconds=3600):
        """Follows docs/deployment.md, Separate hosts, with deploy/hosts.toml on loopback addresses."""
        hosts = self.root / "hosts.toml"
        hosts.write_text(Path("deploy/hosts.toml").read_text().replace("192.0.2.", "127.0.16."))
        self.initialize("--hosts", hosts, *options, round_seconds=round_seconds)
        (self.directory / "hosts").rename(self.root / "machines")
        (self.directory / "hosts").mkdir()
        self.host_directories = sorted((self.root / "machines").iterdir())
        self.urls = [f"https://127.0.16.{index}:{self.base_port}" for index in (1, 2, 3)]
        self.config = self.host_directories[0] / "aggregator-0/config.toml"

    def enroll(self, count):
        self.run("enroll", self.directory, "--count", count, "--output", self.root / "devices")
        self.devices = sorted((self.root / "devices").glob("*.json"))

    def start_host(self, directory):
        (directory / "processes.json").unlink(missing_ok=True)
        self.supervisors[directory] = self.workspace.spawn(
            f"up-{directory.name}", self.binary, "up", directory
        )

    def start(self, timeout=40, check=True):
        for directory in self.host_directories:
            self.start_host(directory)
        is_ready = wait_until(
            lambda: all((path / "processes.json").exists() for path in self.host_directories),
            timeout,
        )
        require(
            is_ready or not check, f"not ready in {timeout} s: {self.read_supervisor_log()[-600:]}"
        )
        return bool(is_ready)

    def read_supervisor_log(self):
        return (self.root / f"up-{self.host_directories[0].name}.log").read_text()

    def stop(self):
        for process in self.supervisors.values():
            process.terminate()
        for process in self.supervisors.values():
            stop_process(process, send_signal=False)

    def get_pid(self, name):
        for directory in self.host_directories:
            for entry in json.loads((directory / "processes.json").read_text()):
                if entry["name"] == name:
                    return entry["pid"]
        return None

    def is_ready(self, index):
        return fetch_url(self.urls[index] + "/readyz")[0] == 200

    def get_task_path(self):
        return "/v2/tasks/" + re.search(r'url_key = "([^"]+)"', self.trust.read_text())[1]

    def list_client_options(self, urls=None, trust=None):
        return [
            "--trust",
            trust or self.trust,
            *[word for url in urls or self.urls for word in ("--url", url)],
        ]

    def submit(self, index, *options, seed=0, binary=None, urls=None, trust=None, timeout=120):
        path = self.root / f"update-{seed}-{index}.npy"
        if not path.exists():
            write_npy(path, generate_update(f"{seed}-{index}", self.dimension))
        return run_command(
            binary or self.binary,
            "submit",
            path,
            *self.list_client_options(urls, trust),
            "--device",
            self.devices[index],
            "--receipt",
            self.root / f"receipt-{seed}-{index}",
            "--json",
            *options,
            check=False,
            timeout=timeout,
        )

    def submit_many(self, indices, *arguments, check=True, thread_count=128, **options):
        with ThreadPoolExecutor(thread_count) as pool:
            results = list(
                pool.map(lambda index: self.submit(index, *arguments, **options), indices)
            )
        errors = [result.stderr for result in results if result.returncode]
        require(
            not (check and errors),
            f"{len(errors)} submissions failed: {''.join(errors[:1])[-600:]}",
        )
        return results

    def close_round(self, round_number):
        self.run("close", round_number, "--config", self.config)

    def fetch_result(self, round_number, *options, binary=None, urls=None, trust=None, timeout=60):
        return run_command(
            binary or self.binary,
            "result",
            round_number,
            *self.list_client_options(urls, trust),
            "--output",
            self.root / f"bundle-{round_number}",
            "--wait",
            "--json",
            *options,
            check=False,
            timeout=timeout,
        )


class Link:
    """Routes the given aggregators' connections to target_ports through link_proxy.py. Create it before they start."""

    def __init__(self, deployment, aggregator_indices, target_ports, first_port):
        self.path = deployment.root / f"link-{first_port}.json"
        self.set_conditions()
        routes = dict(enumerate(target_ports, first_port))
        for index in aggregator_indices:
            with open(deployment.directory / f"aggregator-{index}/config.toml", "a") as config:
                config.write("\n[routes]\n")
                config.writelines(
                    f'"https://127.0.0.1:{target_port}" = "https://127.0.0.1:{port}"\n'
                    for port, target_port in routes.items()
                )
        deployment.workspace.spawn(
            self.path.stem,
            sys.executable,
            Path(__file__).with_name("link_proxy.py"),
            self.path,
            *[f"{port}:{target}" for port, target in routes.items()],
        )

    def set_conditions(self, **settings):
        self.path.with_suffix(".new").write_text(json.dumps(settings))
        self.path.with_suffix(".new").rename(self.path)


def edit_file(path, pattern, replacement):
    text, count = re.subn(pattern, replacement, path.read_text())
    require(count, f"{path.name} has no {pattern}")
    path.write_text(text)


def publish_round(deployment, round_number, value, device_paths=None):
    """Submits 1,000 updates that hold value in each coordinate, and returns the result. Needs the onesum package."""
    import numpy as np
    import onesum

    client = onesum.Client(deployment.trust, deployment.urls)
    update = np.full(deployment.dimension, value, np.int32)
    with ThreadPoolExecutor(200) as pool:
        list(
            pool.map(
                lambda path: client.submit(onesum.Device(path), update, round_number=round_number),
                device_paths or deployment.devices[:1000],
            )
        )
    deployment.close_round(round_number)
    return client.fetch_result(round_number, timeout=90)


class Prometheus:
    """Scrapes a deployment's aggregators as docs/operations.md says, with deploy/alerts.yml."""

    def __init__(self, deployment, port, interval_seconds=15):
        directory = deployment.root / f"prometheus-{port}"
        directory.mkdir()
        job = {
            "job_name": "onesum",
            "scrape_interval": f"{interval_seconds}s",
            "static_configs": [{"targets": [url.split("//")[1] for url in deployment.urls]}],
        }
        if deployment.urls[0].startswith("https"):
            job |= {
                "scheme": "https",
                "tls_config": {
                    "ca_file": str(deployment.directory / "authority/tls-authority.pem")
                },
            }
        config = {
            "global": {"evaluation_interval": f"{interval_seconds}s"},
            "rule_files": [str(Path("deploy/alerts.yml").resolve())],
            "scrape_configs": [job],
        }
        (directory / "config.yml").write_text(json.dumps(config))
        self.url = f"http://127.0.0.1:{port}"
        self.process = deployment.workspace.spawn(
            directory.name,
            "prometheus",
            f"--config.file={directory}/config.yml",
            f"--storage.tsdb.path={directory}/data",
            f"--web.listen-address=127.0.0.1:{port}",
        )
        require(
            wait_until(lambda: fetch_url(self.url + "/-/ready")[0] == 200, 60),
            "Prometheus did not start",
        )


def read_metric(url, name):
    """Returns the values of all series of the metric."""
    return [
        float(value)
        for value in re.findall(
            rf"^{name}(?:{{.*}})? (\S+)$", fetch_url(url + "/metrics")[1], re.MULTILINE
        )
    ]


class SystemdHost:
    """Applies deploy/systemd below the workspace, and runs each unit's ExecStart as its User. Needs root."""

    def __init__(self, deployment):
        require(os.getuid() == 0, "changing the user needs root")
        self.deployment, self.root, self.processes = deployment, deployment.root, {}
        for path in (self.root, self.root / "var", self.root / "var/lib"):
            path.chmod(0o755)

    def install_users(self, sysusers_text, tmpfiles_text):
        for name, text in (
            ("sysusers", "r - 16000-16099\n" + sysusers_text),
            ("tmpfiles", tmpfiles_text),
        ):
            (self.root / f"etc/{name}.d").mkdir(parents=True, exist_ok=True)
            (self.root / f"etc/{name}.d/onesum.conf").write_text(text)
        run_command("systemd-sysusers", f"--root={self.root}", "onesum.conf")
        self.apply_tmpfiles()

    def apply_tmpfiles(self):
        run_command("systemd-tmpfiles", f"--root={self.root}", "--create", "onesum.conf")

    def get_user_options(self, role):
        """Returns the options of `subprocess.Popen` that the role's unit implies."""
        read_table = lambda table: [
            line.split(":") for line in (self.root / "etc" / table).read_text().splitlines()
        ]
        user = next(row for row in read_table("passwd") if row[0] == f"onesum-{role}")
        groups = [int(row[2]) for row in read_table("group") if user[0] in row[3].split(",")]
        return {
            "user": int(user[2]),
            "group": int(user[3]),
            "extra_groups": groups,
            "umask": 0o077,
            "cwd": "/",
        }

    def start_node(self, name):
        role = name.split("-")[0]
        self.processes[name] = self.deployment.workspace.spawn(
            name,
            self.deployment.binary,
            role,
            "--config",
            self.deployment.directory / name / ("etcd.yaml" if role == "etcd" else "config.toml"),
            **self.get_user_options(role),
        )

    def start_nodes(self):
        for path in sorted(self.deployment.directory.glob("*-[0-9]")):
            self.start_node(path.name)
        # `init` has formatted the local backend. With etcd, the command fails until the servers answer.
        config, deadline = self.deployment.config, time.monotonic() + 60
        options = self.get_user_options("aggregator")
        while config.with_name("format.pending").exists():
            is_late = time.monotonic() > deadline
            self.deployment.run("format", "--config", config, check=is_late, **options)

    def restart_and_check(self):
        """Restarts the nodes that have exited, as their units do. Returns whether an aggregator is ready."""
        for name, process in list(self.processes.items()):
            if process.poll() is not None:
                self.start_node(name)
        time.sleep(1)
        return self.deployment.is_ready(0)

    def read_last_log_line(self, name):
        return get_last_line((self.root / f"{name}.log").read_text())


def run_test(test):
    """test takes a Workspace, and returns None if the promise holds, or else the last line to print."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    workspace = Workspace()
    try:
        failure = test(workspace)
        code = 1 if failure else 0
    except Exception as error:
        traceback.print_exc()
        failure, code = f"harness error: {error}", 2
    finally:
        workspace.close()
    print(failure or "the promise holds")
    sys.exit(code)
