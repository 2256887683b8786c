"""Runs a deployment with a schema, one process for each node, and optionally a Flower federation.

The scripts need a Python environment with the `onesum` package and NumPy, and some with Flower.
"""

import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import sysconfig
import tempfile
import time
import traceback
import urllib.request
from contextlib import suppress
from pathlib import Path

os.environ.update(
    FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1", RAY_USAGE_STATS_ENABLED="0"
)

try:
    import onesum
except ImportError as error:
    print(f"harness error: {error}")
    sys.exit(2)

BINARY = Path(os.environ.get("ONESUM_BINARY", "target/release/onesum")).resolve()
BASE_PORT = int(os.environ.get("ONESUM_BASE_PORT", "20000"))
IS_CONTROL = "--control" in sys.argv
HOST = "127.0.0.1"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def run_main(main):
    """`main` returns whether the promise holds, and the last line to print."""
    try:
        is_kept, line = main()
    except Exception as error:
        traceback.print_exc()
        print(f"harness error: {error!r}"[:400])
        sys.exit(2)
    print(line)
    sys.exit(0 if is_kept else 1)


def run_cli(*arguments, check=True):
    result = subprocess.run(
        [BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=120
    )
    if check and result.returncode:
        raise RuntimeError(
            f"onesum {arguments[0]} exited with {result.returncode}: {result.stderr[-400:]}"
        )
    return result


def wait_until(condition, timeout, description):
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout} s: {description}")
        time.sleep(0.1)
    return value


def is_ready(url):
    try:
        return OPENER.open(f"{url}/readyz", timeout=2).status == 200
    except OSError:
        return False


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex((HOST, port)) == 0


class Deployment:
    def __init__(self, schema, *init_options, round_seconds=3600, base_port=BASE_PORT):
        self.schema, self.base_port, self.processes = schema, base_port, {}
        self.init_options = (
            "--round-seconds",
            round_seconds,
            "--base-port",
            base_port,
            *init_options,
        )

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp())
        try:
            self.directory, self.schema_path = self.root / "deployment", self.root / "schema.json"
            self.schema_path.write_text(self.schema.to_json())
            run_cli(
                "init",
                self.directory,
                "--schema",
                self.schema_path,
                "--memory-budget-mib",
                1024,
                "--staging-spill-mib",
                0,
                *self.init_options,
            )
            self.trust_path = self.directory / "trust.toml"
            self.trainer_key_path = self.directory / "authority/trainer.key"
            self.node_names = sorted(path.name for path in self.directory.glob("*-[0-9]*"))
            aggregator_count = sum(name.startswith("aggregator") for name in self.node_names)
            self.urls = [
                f"http://{HOST}:{self.base_port + index}" for index in range(aggregator_count)
            ]
            self.client_options = [
                "--trust",
                self.trust_path,
                *(f"--url={url}" for url in self.urls),
            ]
            self.start_nodes(*self.node_names)
            self.wait_until_ready()
            self.client = onesum.Client(self.trust_path, self.urls)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill_processes(*self.processes)
        shutil.rmtree(self.root, ignore_errors=True)

    def start_process(self, name, command, **options):
        with (self.root / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, process_group=0, **options
            )

    def start_nodes(self, *names):
        for name in names:
            role = name.partition("-")[0]
            config_path = self.directory / name / ("etcd.yaml" if role == "etcd" else "config.toml")
            self.start_process(name, [BINARY, role, "--config", config_path])

    def kill_processes(self, *names):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        for process in processes:
            process.wait()

    def read_log(self, name):
        return re.sub(
            r"\x1b\[[0-9;]*m", "", (self.root / f"{name}.log").read_text(errors="replace")
        )

    def wait_until_ready(self):
        wait_until(lambda: all(map(is_ready, self.urls)), 90, "the aggregators are not ready")

    def enroll_devices(self, count):
        return onesum.Enroller(self.directory).enroll_devices(count, self.root / "devices")

    def close_round(self, round_number):
        run_cli("close", round_number, "--config", self.directory / "aggregator-0/config.toml")


APP_PROLOGUE = """
import json, os, time
from pathlib import Path
import numpy as np
from flwr.app import Array, ArrayRecord, ConfigRecord, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.serverapp import ServerApp
import onesum
from onesum.flower import OnesumMod, OnesumStrategy, OnesumWorkflow, name_tensors

ROOT = Path(os.environ["TEST_ROOT"])
client = onesum.Client(ROOT / "deployment/trust.toml", os.environ["TEST_URLS"].split())
schema = onesum.Schema.from_json((ROOT / "schema.json").read_text())
server_app = ServerApp()

def save_result(value):
    (ROOT / "result.new").write_text(json.dumps(value))
    (ROOT / "result.new").replace(ROOT / "result.json")
"""

APP_PROJECT = """
[project]
name = "test-app"
version = "1.0.0"
dependencies = []

[tool.flwr.app]
publisher = "onesum"
components = { serverapp = "flower_app:server_app", clientapp = "flower_app:client_app" }
"""


class Federation:
    """A SuperLink and `node_count` SuperNodes, which end with the deployment."""

    def __init__(self, deployment, node_count):
        self.deployment, self.link_port = deployment, deployment.base_port + 20
        self.start_program(
            "superlink",
            "flower-superlink",
            "--insecure",
            f"--host={HOST}",
            f"--port={self.link_port}",
            "--disable-runtime-dependency-installation",
        )
        wait_until(lambda: is_listening(self.link_port), 60, "the SuperLink does not listen")
        for index, device in enumerate(deployment.enroll_devices(node_count)):
            self.start_program(
                f"node-{index}",
                "flower-supernode",
                "--insecure",
                f"--host={HOST}",
                f"--port={self.link_port + 1 + index}",
                f"--superlink={HOST}:{self.link_port}",
                f'--node-config=index={index} onesum-device="{device.path}"',
            )

    def start_program(self, name, *command):
        home_directory = self.deployment.root / f"{name}-home"
        home_directory.mkdir(exist_ok=True)
        (home_directory / "config.toml").write_text(
            f'[superlink]\ndefault = "test"\n[superlink.test]\naddress = "{HOST}:{self.link_port}"\ninsecure = true\n'
        )
        self.deployment.start_process(
            name,
            command,
            env={
                **os.environ,
                "PATH": f"{sysconfig.get_path('scripts')}{os.pathsep}{os.environ['PATH']}",
                "FLWR_HOME": str(home_directory),
                "TEST_ROOT": str(self.deployment.root),
                "TEST_URLS": " ".join(self.deployment.urls),
            },
        )

    def start_run(self, source, *options, project_suffix=""):
        app_directory = self.deployment.root / "app"
        app_directory.mkdir(exist_ok=True)
        (self.deployment.root / "result.json").unlink(missing_ok=True)
        (app_directory / "pyproject.toml").write_text(APP_PROJECT + project_suffix)
        (app_directory / "flower_app.py").write_text(APP_PROLOGUE + source)
        self.start_program("run", "flwr", "run", app_directory, "test", "--stream", *options)

    def has_ended(self):
        return (self.deployment.root / "result.json").exists() or self.deployment.processes[
            "run"
        ].poll() is not None

    def wait_for_model(self, round_number):
        """Returns the digest that the run assigned to the round, or None if the run ended first."""

        def get_digest():
            return self.deployment.client.fetch_schedule().model_digests.get(round_number)

        wait_until(
            lambda: get_digest() or self.has_ended(), 90, f"round {round_number} has no model"
        )
        return get_digest()
