"""A Flower SuperLink and its SuperNodes, beside a deployment with a schema."""

import json
import os
import signal
import sysconfig
from contextlib import suppress

from deployment import BASE_PORT, PORT_COUNT, wait_for_listener, wait_until

HOST = "127.0.0.1"
LINK_PORT = BASE_PORT + PORT_COUNT

APP_PROLOGUE = """
import json, os, time
from pathlib import Path
import numpy as np
from flwr.app import ArrayRecord, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.serverapp import ServerApp
from flwr.serverapp.strategy import FedAvg
import onesum
from onesum.flower import OnesumMod, OnesumStrategy

ROOT = Path(os.environ["TEST_ROOT"])
client = onesum.Client(ROOT / "task/trust.toml", os.environ["TEST_URLS"].split())
schema = onesum.Schema.from_json((ROOT / "schema.json").read_text())
server_app = ServerApp()
client_app = ClientApp(mods=[OnesumMod(client)])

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
    def __init__(self, deployment):
        self.deployment, self.processes = deployment, {}
        self.result_path = deployment.root / "result.json"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        # Each program starts others.
        for process in self.processes.values():
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        print(self.deployment.read_log("run")[-2000:])

    def start_program(self, name, *command):
        home_directory = self.deployment.root / f"{name}-home"
        home_directory.mkdir()
        (home_directory / "config.toml").write_text(
            f'[superlink]\ndefault = "test"\n[superlink.test]\naddress = "{HOST}:{LINK_PORT}"\ninsecure = true\n'
        )
        environment = os.environ | {
            "PATH": f"{sysconfig.get_path('scripts')}{os.pathsep}{os.environ['PATH']}",
            "FLWR_HOME": str(home_directory),
            "FLWR_TELEMETRY_ENABLED": "0",
            "FLWR_DISABLE_UPDATE_CHECK": "1",
            "TEST_ROOT": str(self.deployment.root),
            "TEST_URLS": " ".join(self.deployment.urls),
        }
        self.processes[name] = self.deployment.start_process(
            name, command, env=environment, process_group=0
        )

    def start_run(self, devices, source):
        """Starts a SuperNode for each device, and runs the app whose text follows `APP_PROLOGUE`."""
        options = ["--insecure", f"--host={HOST}"]
        self.start_program(
            "superlink",
            "flower-superlink",
            *options,
            f"--port={LINK_PORT}",
            "--disable-runtime-dependency-installation",
        )
        wait_for_listener(f"tcp://{HOST}:{LINK_PORT}")
        for index, device in enumerate(devices):
            self.start_program(
                f"node-{index}",
                "flower-supernode",
                *options,
                f"--port={LINK_PORT + 1 + index}",
                f"--superlink={HOST}:{LINK_PORT}",
                f'--node-config=onesum-device="{device.path}"',
            )
        app_directory = self.deployment.root / "app"
        app_directory.mkdir()
        (app_directory / "pyproject.toml").write_text(APP_PROJECT)
        (app_directory / "flower_app.py").write_text(APP_PROLOGUE + source)
        self.start_program("run", "flwr", "run", app_directory, "test", "--stream")

    def wait_for_model(self, round_number, timeout_seconds=90):
        """Returns the digest that the run has assigned to the round."""
        client = self.deployment.create_client()
        return wait_until(
            lambda: client.fetch_schedule().model_digests.get(round_number),
            f"round {round_number} has a model",
            timeout_seconds,
        )

    def wait_for_result(self):
        wait_until(self.result_path.exists, "the run has ended")
        return json.loads(self.result_path.read_text())
