"""`flwr run` on a real SuperLink with three SuperNodes. Plain devices complete each round."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sysconfig
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest
from support import POLL_SECONDS, ROUND_SECONDS, submit_all

import onesum

APP_DIRECTORY = Path(__file__).parent / "flower_app"
HOST = "127.0.0.1"
RESERVED_PORT_COUNT = 64
ZEROS = {"0": np.zeros(4, np.float32)}

# The noise is so small that one node's change shows in the mean. The app's model has a norm of 200.
SCHEMA = onesum.Schema(
    ZEROS, clip=1, clip_norm=1, max_weight=1, noise_multiplier=0.001, metrics={"loss": 4}
)

# A round selects 1,094 devices on average, with a standard deviation of 12.
DEVICE_COUNT = 1_250
SELECTION_RATE = 0.875
ROUND_NUMBERS = (1, 2)


@dataclass
class Federation:
    cluster: onesum.LocalCluster
    directory: Path
    devices: list[onesum.Device]
    exit_stack: ExitStack
    processes: dict[str, subprocess.Popen[bytes]] = field(default_factory=dict)

    def start_process(self, name: str, *command: str) -> None:
        """Starts one of Flower's programs in its own process group, with its own home."""
        home_directory = self.directory / f"{name}-home"
        home_directory.mkdir()
        shutil.copy(self.directory / "config.toml", home_directory)
        environment = {
            **os.environ,
            "PATH": f"{sysconfig.get_path('scripts')}{os.pathsep}{os.environ['PATH']}",
            "FLWR_HOME": str(home_directory),
            "FLOWER_TEST_DIRECTORY": str(self.directory),
        }
        if name == "superlink":
            environment["ONESUM_TRAINER_KEY"] = str(self.cluster.trainer_key_path)
        with (self.directory / f"{name}.log").open("wb") as log_file:
            self.processes[name] = subprocess.Popen(
                command, env=environment, stdout=log_file, stderr=log_file, process_group=0
            )
        self.exit_stack.callback(self.kill_process, name)

    def kill_process(self, name: str) -> None:
        if (process := self.processes.pop(name, None)) is not None:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def wait_until(self, condition: Callable[[], object]) -> None:
        """Fails with every log if a process exits first."""
        while True:
            exited = [
                name for name, process in self.processes.items() if process.poll() is not None
            ]
            if condition():
                return
            if exited:
                logs = [
                    f"{path.name}:\n{path.read_text()}" for path in self.directory.glob("*.log")
                ]
                pytest.fail("\n".join([f"{exited} exited", *logs]))
            time.sleep(POLL_SECONDS)


def list_spare_ports(cluster: onesum.LocalCluster, count: int) -> range:
    """Returns the last ports of the cluster's reserved block, which no other test can take."""
    end_port = (urlsplit(cluster.client.urls[0]).port or 0) + RESERVED_PORT_COUNT
    return range(end_port - count, end_port)


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex((HOST, port)) == 0


def take_device(federation: Federation, is_selected: bool) -> onesum.Device:
    """Removes and returns a device that every round selects, or that none does."""
    while max(ROUND_NUMBERS) not in (
        (schedule := federation.cluster.client.fetch_schedule()).deadlines_in_seconds
    ):
        time.sleep(POLL_SECONDS)
    device = next(
        device
        for device in federation.devices
        if all(schedule.is_selected(number, device) == is_selected for number in ROUND_NUMBERS)
    )
    federation.devices.remove(device)
    return device


@pytest.fixture(scope="module")
def federation(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Federation]:
    directory = tmp_path_factory.mktemp("federation")
    with (
        onesum.LocalCluster(
            SCHEMA, round_seconds=ROUND_SECONDS, selection_rate=SELECTION_RATE
        ) as cluster,
        ExitStack() as exit_stack,
    ):
        federation = Federation(
            cluster, directory, cluster.enroll_devices(DEVICE_COUNT), exit_stack
        )
        link_port, *node_ports = list_spare_ports(cluster, 4)
        link_address = f"{HOST}:{link_port}"
        shutil.copy(cluster.trust_path, directory / "trust.toml")
        (directory / "urls").write_text("\n".join(cluster.client.urls))
        (directory / "schema.json").write_text(SCHEMA.to_json())
        (directory / "config.toml").write_text(
            f'[superlink]\ndefault = "test"\n'
            f'[superlink.test]\naddress = "{link_address}"\ninsecure = true\n'
        )
        federation.start_process(
            "superlink",
            *("flower-superlink", "--insecure", f"--host={HOST}", f"--port={link_port}"),
            "--disable-runtime-dependency-installation",
        )
        federation.wait_until(lambda: is_listening(link_port))
        for role, port in zip(("member", "straggler", "unselected"), node_ports, strict=True):
            device = take_device(federation, is_selected=role != "unselected")
            federation.start_process(
                role,
                *("flower-supernode", "--insecure", f"--host={HOST}", f"--port={port}"),
                f"--superlink={link_address}",
                f'--node-config=role="{role}" onesum-device="{device.path}"',
            )
        yield federation


# The first run's step is within the clip_norm, and the second's is scaled down to it.
@pytest.mark.parametrize(
    ("api", "step", "expected_change"), [("message", 0.25, 0.25), ("legacy", 0.75, 0.5)]
)
def test_a_private_round_ends_without_its_straggler(
    federation: Federation, api: str, step: float, expected_change: float
) -> None:
    client, directory = federation.cluster.client, federation.directory
    round_number = client.fetch_open_round().round_number
    run_config = f'--run-config=api="{api}" step={step}'
    federation.start_process(api, "flwr", "run", str(APP_DIRECTORY), "test", run_config, "--stream")
    federation.wait_until(lambda: round_number in client.fetch_schedule().model_digests)

    schedule = client.fetch_schedule()
    devices = [
        device for device in federation.devices if schedule.is_selected(round_number, device)
    ]
    devices, model = devices[: onesum.MIN_MEMBER_COUNT - 1], schedule.model_digests[round_number]
    updates = [
        SCHEMA.encode(ZEROS, weight=0, device=device, model=model, metrics={"loss": 0})
        for device in devices
    ]
    submit_all(client, devices, updates)
    for event in ("member-replied", "unselected-replied", "straggler-trained"):
        federation.wait_until((directory / f"{api}-{event}").exists)
    # The straggler trains past the end of the first run, and is dead in the second.
    if api == "legacy":
        federation.kill_process("straggler")
    federation.cluster.close_round()

    federation.wait_until(lambda: federation.processes[api].poll() is not None)
    federation.kill_process(api)
    log = (directory / f"{api}.log").read_text()
    assert (directory / f"{api}-result.json").exists(), log
    tensor, loss = json.loads((directory / f"{api}-result.json").read_text())
    # Each tolerance is at least ten standard deviations.
    np.testing.assert_allclose(tensor, 100 + expected_change, atol=0.05)
    assert loss == pytest.approx(2.5, abs=0.4)
    assert client.fetch_result(round_number).member_count == onesum.MIN_MEMBER_COUNT
    assert not (directory / f"{api}-unselected-trained").exists()
    (directory / f"{api}-straggler-released").touch()
