"""Runs a deployment as separate processes, and drives it as an operator and as devices do."""

import json
import os
import re
import shlex
import shutil
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import onesum

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("ONESUM_BINARY", REPOSITORY / "target/debug/onesum")).resolve()
PORTS_PER_WORKER = 100
WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
BASE_PORT = int(os.environ.get("ONESUM_BASE_PORT", "16400")) + PORTS_PER_WORKER * WORKER_INDEX
# A deployment's nodes use the ports below this offset.
PORT_COUNT = 30
DIMENSION = 8
MEMBER_COUNT = 1000
FIRST_RECOVERED_ROUND = 1_000_000_001
TIMEOUT_SECONDS = 90
STORE_NAMES = ["store-0", "store-1", "store-2"]
DEFAULT_INIT_OPTIONS = {
    "--dimension": DIMENSION,
    "--round-seconds": 3600,
    "--memory-budget-mib": 512,
    "--staging-spill-mib": 0,
}


class PromiseViolation(AssertionError):
    """The one failure that the test of a known issue expects."""


def wait_until(predicate, description, timeout_seconds=TIMEOUT_SECONDS):
    """Returns the first true value of `predicate`. `description` may be a function."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        if time.monotonic() > deadline:
            text = description() if callable(description) else description
            raise TimeoutError(f"expected within {timeout_seconds} s: {text}")
        time.sleep(0.1)
    return value


def wait_for_listener(url):
    address = urlsplit(url)

    def is_listening():
        with socket.socket() as connection:
            return connection.connect_ex((address.hostname, address.port)) == 0

    wait_until(is_listening, f"{url} accepts connections")


def edit_file(path, pattern, replacement):
    text, match_count = re.subn(pattern, replacement, path.read_text())
    assert match_count, f"{path} has no match of {pattern}"
    path.write_text(text)


def empty_directory(path):
    for child in list(path.iterdir()) if path.exists() else []:
        shutil.rmtree(child) if child.is_dir() else child.unlink()


def read_files(*directories):
    paths = (path for directory in directories for path in directory.rglob("*"))
    return {path: path.read_bytes() for path in paths if path.is_file()}


def find_commands(text, name):
    """Returns the arguments of each `onesum NAME` command that `text` quotes or has on a line of its own."""
    matches = re.findall(
        rf"`onesum ({name}[^`]*)`|^ +onesum ({name}.*) --config CONFIG$", text, re.MULTILINE
    )
    return [shlex.split(quoted or listed) for quoted, listed in matches]


@dataclass
class Cohort:
    """The devices that have a receipt for a round, and the sum of their updates."""

    round_number: int
    device_ids: list
    expected_sum: np.ndarray


class Deployment:
    """Restarts each started node when it exits, as `onesum up` and systemd do.

    Commands run with the config of aggregator-0. Set ONESUM_KEEP_DIRECTORY to keep the files and logs.
    """

    directory_name = "task"

    def __init__(
        self,
        *init_options,
        backend="local",
        hosts=None,
        source=None,
        port_offset=0,
        schema=None,
        default_model_options=("--no-models",),
    ):
        """`hosts` is the text of a hosts.toml. With `source`, the deployment gets that one's keys and
        configs without its data, and its ports move by `port_offset`. `default_model_options` apply
        unless there is a schema or `init_options` choose, since most tests run no trainer."""
        self.root = Path(tempfile.mkdtemp(prefix="onesum-"))
        self.directory, self.backup = self.root / self.directory_name, self.root / "backup"
        self.backend = "cluster" if hosts else backend
        self.processes, self.other_processes, self.devices = {}, [], []
        self.lock, self.is_closed = threading.Lock(), False
        if source:
            self.copy_configuration(source, port_offset)
        else:
            shape = ["--backend", backend]
            if hosts:
                (self.root / "hosts.toml").write_text(hosts)
                shape = ["--hosts", self.root / "hosts.toml"]
            elif "--aggregators" not in init_options:
                shape += ["--aggregators", 2]
            defaults = DEFAULT_INIT_OPTIONS | {"--base-port": BASE_PORT + port_offset}
            if schema:
                del defaults["--dimension"]
                defaults["--schema"] = self.root / "schema.json"
                defaults["--schema"].write_text(schema.to_json())
            elif not {"--models", "--no-models"} & set(init_options):
                shape += default_model_options
            shape += [
                f"{key}={value}" for key, value in defaults.items() if key not in init_options
            ]
            self.run("init", self.directory, *shape, *init_options)
        self.host_directories = [self.directory]
        if hosts:
            self.host_directories = list(
                map(self.install_host, sorted(self.directory.glob("hosts/*")))
            )
        context = ssl.create_default_context(cafile=self.directory / "authority/tls-authority.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        self.trust_path = self.directory / "trust.toml"
        self.urls = [self.get_url(name) for name in self.list_names("aggregator")]
        # One thread starts all nodes, because a parent-death signal follows the parent thread.
        threading.Thread(target=self.supervise_nodes, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.other_processes:
            process.terminate()
        self.stop_nodes()
        self.is_closed = True
        for process in self.other_processes:
            process.wait()
        # pytest shows this output only if the test has failed.
        for path in sorted(self.root.glob("aggregator-*.log")):
            print(path, *path.read_text(errors="replace").splitlines()[-5:], sep="\n  ")
        if "ONESUM_KEEP_DIRECTORY" not in os.environ:
            shutil.rmtree(self.root, ignore_errors=True)

    def install_host(self, directory):
        return directory.rename(self.root / directory.name)

    def copy_configuration(self, source, port_offset):
        def list_data(path, names):
            return names if re.fullmatch(r"data|ledger|blobs-\d+", Path(path).name) else []

        def move_port(match):
            is_own = 0 <= int(match[0]) - BASE_PORT < PORT_COUNT
            return str(int(match[0]) + port_offset * is_own)

        shutil.copytree(source.directory, self.directory, ignore=list_data)
        for path in [*self.directory.rglob("*.toml"), *self.directory.rglob("*.yaml")]:
            path.write_text(
                re.sub(r"(?:(?<=:)|(?<=port = ))\d{4,5}\b", move_port, path.read_text())
            )

    # Node files

    def list_nodes(self, *selectors):
        """Each selector is a role or a node's name. No selector means every node."""
        nodes = [
            {**node, "directory": host / node["name"]}
            for host in self.host_directories
            for node in tomllib.loads((host / "nodes.toml").read_text())["node"]
        ]
        return [
            node for node in nodes if not selectors or {node["role"], node["name"]} & {*selectors}
        ]

    def list_names(self, *selectors):
        return [node["name"] for node in self.list_nodes(*selectors)]

    def get_url(self, name):
        return self.list_nodes(name)[0]["url"].rstrip("/")

    def get_config(self, name="aggregator-0"):
        [node] = self.list_nodes(name)
        return node["directory"] / ("etcd.yaml" if node["role"] == "etcd" else "config.toml")

    def list_configs(self):
        return [self.get_config(name) for name in self.list_names("aggregator")]

    def get_disk(self, name):
        if self.backend == "local" and name.startswith("store"):
            return self.directory / "storage" / name.replace("store", "blobs")
        return self.get_config(name).with_name("data")

    def list_disks(self):
        names = STORE_NAMES if self.backend == "local" else self.list_names("store")
        return list(map(self.get_disk, names))

    def plan_stores(self, addresses):
        """Replaces the stores of the storage plan. `addresses` maps each name to an address."""
        tables = "".join(
            f'\n[[stores]]\nname = "{name}"\naddress = "{address}"\nzone = "{name}"\nis_archive = true\n'
            for name, address in addresses.items()
        )
        for config in self.list_configs():
            edit_file(config.with_name("storage-plan.toml"), r"(?s)\[\[stores\]\].*", tables)

    def permit_directories(self, directories):
        """Creates `directories`, and lets the aggregators use them as stores after their next start."""
        for directory in directories:
            directory.mkdir(parents=True, exist_ok=True)
        for config in self.list_configs():
            setting = f"store_directories = {json.dumps(list(map(str, directories)))}\n"
            config.write_text(setting + config.read_text())

    def plan_directories(self, directories):
        self.permit_directories(directories)
        self.plan_stores({f"store-{index}": path for index, path in enumerate(directories)})

    # Processes

    def spawn_process(self, name, command, **options):
        with open(self.root / f"{name}.log", "ab") as log:
            return subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options
            )

    def start_process(self, name, command, **options):
        """Starts a process that is not restarted, and that ends with the deployment."""
        self.other_processes.append(self.spawn_process(name, command, **options))
        return self.other_processes[-1]

    def build_node_command(self, name):
        return [BINARY, name.rsplit("-", 1)[0], "--config", self.get_config(name)]

    def supervise_nodes(self):
        while not self.is_closed:
            with self.lock:
                for name, process in self.processes.items():
                    if process is None or process.poll() is not None:
                        self.processes[name] = self.spawn_process(
                            name, self.build_node_command(name)
                        )
            time.sleep(0.2)

    def start_nodes(self, *selectors):
        """Returns once the started stores and replicas listen, and etcd has a quorum."""
        nodes = self.list_nodes(*selectors)
        with self.lock:
            for node in nodes:
                self.processes.setdefault(node["name"], None)
        for node in nodes:
            if node["role"] in ("store", "enclave"):
                wait_for_listener(node["url"])
        if any(node["role"] == "etcd" for node in nodes):
            self.run_etcdctl("get", "any-key")

    def stop_nodes(self, *selectors):
        with self.lock:
            names = self.list_names(*selectors) if selectors else list(self.processes)
            processes = [process for name in names if (process := self.processes.pop(name, None))]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def start_service(self):
        """Starts every node, formats the storage of a new deployment, and waits for readiness."""
        self.start_nodes()
        if self.get_config().with_name("format.pending").exists():
            self.run_admin("format")
        self.wait_until_ready()
        return self

    def read_log(self, name):
        path = self.root / f"{name}.log"
        return path.read_text(errors="replace") if path.exists() else ""

    # HTTP

    def fetch_url(self, url, timeout_seconds=15):
        """Returns the status and the body. The status is 0 without a reply. `url` may be a request."""
        try:
            with self.opener.open(url, timeout=timeout_seconds) as reply:
                return reply.status, reply.read().decode(errors="replace")
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return 0, str(error)

    def fetch_path(self, path, index=0):
        """A `path` without a leading slash is relative to the task."""
        if not path.startswith("/"):
            path = f"/v2/tasks/{tomllib.loads(self.trust_path.read_text())['url_key']}/{path}"
        return self.fetch_url(self.urls[index] + path)

    def send_upload(self, upload, index=0, timeout_seconds=30):
        """Sends a prepared upload once, and returns the status."""
        url, headers = self.urls[index] + upload.path, dict(upload.headers)
        request = urllib.request.Request(url, upload.body, headers, method="PUT")
        return self.fetch_url(request, timeout_seconds)[0]

    def fetch_metric(self, name, index=0):
        """Returns the sum of the metric's series."""
        text = self.fetch_path("/metrics", index)[1]
        return sum(map(float, re.findall(rf"(?m)^{name}(?:{{.*}})? (\S+)$", text)))

    def fetch_final_code(self, path, index=0):
        """Returns "ok" or the error code of the first reply that is not a server error."""

        def fetch_code():
            status, body = self.fetch_path(path, index)
            return "ok" if status == 200 else 400 <= status < 500 and json.loads(body)["code"]

        return wait_until(fetch_code, lambda: f"a final reply, not {self.fetch_path(path, index)}")

    def fetch_open_round(self, index=0):
        status, body = self.fetch_path("rounds/current", index)
        return json.loads(body)["round"] if status == 200 else 0

    def wait_for_round(self, first_round=1):
        """Returns the open round, once that is at least `first_round`."""
        return wait_until(
            lambda: (number := self.fetch_open_round()) >= first_round and number,
            lambda: f"round {first_round} is open; readiness: {self.fetch_path('/readyz')}",
        )

    def is_ready(self, index=0):
        return self.fetch_path("/readyz", index)[0] == 200

    def wait_until_ready(self, *indexes, timeout_seconds=TIMEOUT_SECONDS):
        for index in indexes or range(len(self.urls)):
            wait_until(
                lambda: self.is_ready(index),
                lambda: f"aggregator-{index} is ready, not {self.fetch_path('/readyz', index)}",
                timeout_seconds,
            )

    def wait_until_healthy(self):
        """Waits until every aggregator sees every replica, store and etcd member as healthy."""

        def list_errors(index):
            code, body = self.fetch_path("/v1/status", index)
            status = json.loads(body) if code == 200 else {}
            lists = [status.get("replicas"), status.get("stores")]
            if self.backend == "cluster":
                lists.append(status.get("ledger_members"))
            nodes = [node for nodes in lists for node in nodes or [{"error": body}]]
            return [node for node in nodes if node["error"]]

        self.wait_until_ready()
        for index in range(len(self.urls)):
            wait_until(lambda: not list_errors(index), lambda: f"no {list_errors(index)}")

    def wait_until_unready(self, *fragments, index=0):
        """Returns the reason, once it has all `fragments`."""

        def fetch_reason():
            status, body = self.fetch_path("/readyz", index)
            return status == 503 and all(fragment in body for fragment in fragments) and body

        return wait_until(
            fetch_reason, lambda: f"{fragments} in {self.fetch_path('/readyz', index)}"
        )

    def fetch_store_errors(self, index=0):
        status, body = self.fetch_path("/v1/status", index)
        stores = json.loads(body)["stores"] if status == 200 else []
        return {store["name"]: store["error"] for store in stores}

    def wait_for_stores(self, working_names, refused_names=(), index=0):
        """Waits until the status lists exactly these stores, and the remedy for each refused one."""

        def has_expected_stores():
            errors = self.fetch_store_errors(index)
            return (
                set(errors) == {*working_names, *refused_names}
                and all(errors[name] is None for name in working_names)
                and all(
                    f"onesum set-store {name}" in (errors[name] or "") for name in refused_names
                )
            )

        wait_until(
            has_expected_stores,
            lambda: (
                f"{working_names} work and {refused_names} are refused: {self.fetch_store_errors(index)}"
            ),
        )

    # Commands

    def run(self, *arguments, exit_code=0, timeout_seconds=2 * TIMEOUT_SECONDS):
        """Returns the standard output and the standard error. An `exit_code` of None accepts any."""
        result = subprocess.run(
            [BINARY, *map(str, arguments)],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout_seconds,
        )
        print(time.strftime("%T"), "onesum", *arguments, f"-> {result.returncode}\n{result.stdout}")
        assert exit_code in (None, result.returncode), result.stdout
        return result.stdout

    def run_admin(self, *arguments, index=0, **options):
        return self.run(*arguments, "--config", self.list_configs()[index], **options)

    def expect_refusal(self, command, *fragments, index=0):
        """Runs `command`, which is a list or a line, and requires a failure that has all `fragments`."""
        arguments = command.split() if isinstance(command, str) else command
        output = self.run_admin(*arguments, index=index, exit_code=1)
        assert [fragment for fragment in fragments if fragment not in output] == [], output
        return output

    def run_client(self, *arguments, **options):
        urls = [f"--url={url}" for url in self.urls]
        return self.run(*arguments, "--trust", self.trust_path, *urls, **options)

    def restore_ledger(self, *arguments):
        """Runs `restore`, and the `activate` command that it prints."""
        output = self.run_admin("restore", *arguments)
        for command in find_commands(output, "activate"):
            self.run_admin(*command)
        return output

    def add_store(self):
        """Adds and starts a store server, and returns its name."""
        self.run("add-store", self.directory)
        name = self.list_names("store")[-1]
        self.start_nodes(name)
        return name

    def retire_store(self, name):
        self.stop_nodes(name)
        with self.lock:
            edit_file(
                self.directory / "nodes.toml", rf'\[\[node\]\]\nname = "{name}"\n(?:\w.*\n)+', ""
            )

    def replace_store(self, name):
        """Adds a store server, and removes the store `name`."""
        self.add_store()
        self.run_admin("remove-store", name)
        if self.list_nodes(name):
            self.retire_store(name)

    # Rounds

    def pin_genesis(self):
        """Separate hosts need this once, before any client runs."""
        if tomllib.loads(self.trust_path.read_text()).get("genesis_digest") == 64 * "0":
            self.run("pin-genesis", self.directory, *(f"--url={url}" for url in self.urls))

    def create_client(self):
        self.pin_genesis()
        return onesum.Client(self.trust_path, self.urls, retry_timeout=TIMEOUT_SECONDS)

    def enroll_devices(self, count):
        self.pin_genesis()
        return onesum.Enroller(self.directory).enroll_devices(count, self.root / "devices")

    def submit_updates(self, devices, updates, round_number, model=None):
        client = self.create_client()

        def submit_update(device, update):
            return client.submit(device, update, model=model, round_number=round_number)

        with ThreadPoolExecutor(250) as pool:
            list(pool.map(submit_update, devices, updates))

    def fetch_sum(self, round_number):
        """Closes the round, and returns its audited sum."""
        self.run_admin("close", round_number)
        return self.create_client().audit_round(round_number, timeout=TIMEOUT_SECONDS).sum

    def fill_round(self, member_count=MEMBER_COUNT, model=None):
        """Submits a different update from each of `member_count` devices to the open round."""
        round_number = self.create_client().fetch_open_round().round_number
        cohort = Cohort(round_number, [], np.zeros(DIMENSION, np.int64))
        self.add_members(cohort, member_count, model)
        return cohort

    def add_members(self, cohort, member_count, model=None):
        first_index = len(cohort.device_ids)
        if missing_count := max(0, first_index + member_count - len(self.devices)):
            self.devices += self.enroll_devices(missing_count)
        devices = self.devices[first_index:][:member_count]
        generator = np.random.default_rng([cohort.round_number, first_index])
        updates = generator.integers(-1000, 1000, (member_count, DIMENSION), np.int32)
        self.submit_updates(devices, updates, cohort.round_number, model)
        cohort.device_ids += [device.id for device in devices]
        cohort.expected_sum += updates.sum(0)

    def assert_published(self, cohort):
        result = self.create_client().audit_round(cohort.round_number, timeout=TIMEOUT_SECONDS)
        assert result.sum.tolist() == cohort.expected_sum.tolist()
        assert sorted(result.member_ids) == sorted(cohort.device_ids)

    def publish_round(self, cohort=None):
        """Closes the round of `cohort`, or fills and closes the open one, and requires its exact sum."""
        cohort = cohort or self.fill_round()
        self.run_admin("close", cohort.round_number)
        self.assert_published(cohort)
        return cohort

    def abort_round(self):
        """Closes the open round with too few members, and returns its number once it has an outcome."""
        round_number = self.wait_for_round()
        self.run_admin("close", round_number)
        wait_until(
            lambda: self.fetch_path(f"rounds/{round_number}/outcome?wait_ms=5000")[0] == 200,
            f"round {round_number} has an outcome",
        )
        self.wait_for_round(round_number + 1)
        return round_number

    # The ledger

    def erase_data(self, *selectors):
        for name in self.list_names(*selectors):
            empty_directory(self.get_disk(name))

    def lose_ledger(self, snapshot=None):
        """Stops the aggregators, and leaves the ledger empty or with the content of `snapshot`."""
        self.stop_nodes("aggregator", "etcd")
        empty_directory(self.directory / "storage/ledger")
        self.erase_data("etcd")
        if snapshot and self.backend == "local":
            shutil.copy(snapshot, self.directory / "storage/ledger/ledger.sqlite")
        for name in self.list_names("etcd") if snapshot else []:
            keys = "name|data-dir|initial-cluster|initial-cluster-token|initial-advertise-peer-urls"
            settings = re.findall(rf'(?m)^({keys}): "?([^"\n]*)', self.get_config(name).read_text())
            self.get_disk(name).rmdir()
            options = [f"--{key}={value}" for key, value in settings]
            self.run_etcdctl("snapshot", "restore", snapshot, *options, name=name)
        self.start_nodes("etcd")

    def save_ledger(self):
        """Takes a snapshot with the ledger's own tool, as spec/storage.md describes."""
        path = self.root / "snapshot"
        if self.backend == "local":
            ledger = self.directory / "storage/ledger/ledger.sqlite"
            subprocess.run(["sqlite3", ledger, f"VACUUM INTO '{path}'"], check=True)
        else:
            self.run_etcdctl("snapshot", "save", path)
        return path

    def run_etcdctl(self, *arguments, name="etcd-0", input=None):
        """Repeats the command until it succeeds, since etcd may be electing a leader. Returns its output."""
        options = [
            "--cacert",
            "tls-authority.pem",
            "--cert",
            "peer.pem",
            "--key",
            "peer.key",
            "--endpoints",
        ]
        command = ["etcdctl", *options, self.get_url(name), *arguments]
        directory = self.get_config(name).parent

        def run_command():
            result = subprocess.run(
                command, cwd=directory, input=input, capture_output=True, text=True
            )
            return result.returncode == 0 and result

        return wait_until(run_command, f"etcdctl {arguments} succeeds").stdout
