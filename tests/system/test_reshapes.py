"""Whatever depends on a round comes from that round's spec, in every state of a task."""

import json
import os
import shutil
import tomllib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onesum
import pytest

from deployment import DIMENSION, TIMEOUT_SECONDS, Deployment, wait_until

LOOKAHEAD = 8
MODEL = {"weight": np.zeros(500, np.float32)}
FIRST_SPEC = {
    "dimension": DIMENSION,
    "value_bits": 16,
    "min_member_count": 1000,
    "max_clients": 1000,
    "norm_bound": 100_000,
    "selection_rate": 1,
}
# Every field differs, and the first task may take it.
SECOND_SPEC = {
    "dimension": 2 * DIMENSION,
    "value_bits": 24,
    "min_member_count": 1050,
    "max_clients": 2000,
    "norm_bound": 50_000,
    "selection_rate": 0.999999,
}


def format_options(spec):
    return [f"--{name.replace('_', '-')}={value}" for name, value in spec.items()]


class TaskDeployment(Deployment):
    """Its commands and devices act on the task `task`."""

    task = "default"

    def run_task_command(self, verb, *arguments, **options):
        return self.run("task", verb, self.directory, *arguments, **options)

    def reshape_task(self, *options, exit_code=0):
        return self.run_task_command("reshape", self.task, *options, exit_code=exit_code)

    def write_schema(self, **options):
        schema = onesum.Schema(MODEL, **{"clip": 1.0, "clip_norm": 1.0, "max_weight": 1} | options)
        path = self.root / "next-schema.json"
        path.write_text(schema.to_json())
        return path

    def create_client(self):
        return super().create_client().for_task(self.task)

    def fetch_entry(self):
        def fetch_reply():
            status, body = self.fetch_path(f"catalogue/{self.task}")
            return status == 200 and json.loads(body)

        return wait_until(fetch_reply, f"the catalogue has {self.task}")

    def close_round(self, round_number):
        self.run_admin("close", round_number, "--task", self.task)
        return self.create_client().audit_round(round_number, timeout=TIMEOUT_SECONDS)

    def close_rounds(self, first_round, last_round):
        for round_number in range(first_round, last_round + 1):
            self.close_round(round_number)

    def submit_cohort(self, round_number, spec):
        """Submits the updates of the floor of `spec`, and returns their sum."""
        shape = spec["min_member_count"], spec["dimension"]
        self.devices = self.devices or self.enroll_devices(1060)
        client = self.create_client()
        wait_until(lambda: client.fetch_open_round().round_number == round_number, "it is open")
        open_round = client.fetch_open_round()
        assert open_round.dimension == spec["dimension"]
        devices = [device for device in self.devices if open_round.is_selected(device)]
        updates = np.random.default_rng(round_number).integers(-1000, 1000, shape, np.int32)
        self.submit_updates(devices[: shape[0]], updates, round_number)
        return updates.sum(0).tolist()

    def restart_aggregators(self, round_number):
        """Devices ask for the outcome of `round_number` while each aggregator starts."""
        client = self.create_client()
        with ThreadPoolExecutor() as pool:
            self.stop_nodes("aggregator")
            self.start_nodes("aggregator")
            check = pool.submit(client.check_round, round_number, timeout=3)
            self.wait_until_ready()
            assert isinstance(check.exception(), onesum.OnesumError | TimeoutError)

    def reboot_host(self):
        self.stop_nodes()
        for key in tomllib.loads(self.trust_path.read_text())["platform_keys"]:
            shutil.rmtree(f"/dev/shm/onesum-{os.geteuid()}/{key}")
        self.start_nodes()
        self.wait_until_ready()


@pytest.fixture(params=["default", "created", "name_reused"])
def deployment(request, create_deployment):
    """Its task has FIRST_SPEC, and is in round 1."""
    options = format_options(FIRST_SPEC)[1:]
    deployment = create_deployment(*options, deployment_type=TaskDeployment).start_service()
    if request.param == "default":
        return deployment
    deployment.task = "german"
    if request.param == "name_reused":
        deployment.run_task_command("create", "german", *format_options(SECOND_SPEC), "--models")
        deployment.run_task_command("retire", "german")
        wait_until(lambda: deployment.fetch_entry()["state"] == "ended", "the task has ended")
    # The name is free once the log has deleted the ended task.
    arguments = "create", "german", *format_options(FIRST_SPEC), "--no-models"
    wait_until(
        lambda: "has this name" not in deployment.run_task_command(*arguments, exit_code=None),
        "the name is free",
    )
    return deployment


def test_each_round_has_its_own_spec_while_the_task_is_reshaped_and_retired(deployment):
    def configure_target(member_count, exit_code):
        options = "--task", deployment.task, "--target-members", member_count
        deployment.run_admin("configure", *options, exit_code=exit_code)

    def fetch_dimension():
        options = "--task", deployment.task, "--json"
        return json.loads(deployment.run_client("status", *options))["dimension"]

    # The reshape is pending. The floor of round 1 confirms a reboot.
    deployment.reshape_task(*format_options(SECOND_SPEC))
    deployment.reboot_host()
    configure_target(1500, exit_code=1)
    sums = {1: deployment.submit_cohort(1, FIRST_SPEC)}
    assert deployment.close_round(1).sum.tolist() == sums[1]
    assert fetch_dimension() == FIRST_SPEC["dimension"]
    deployment.close_rounds(2, LOOKAHEAD)

    # The round has more members than the first spec admits, and the first spec is pending again.
    round_number = 1 + LOOKAHEAD
    deployment.reshape_task(*format_options(FIRST_SPEC))
    sums[round_number] = deployment.submit_cohort(round_number, SECOND_SPEC)
    deployment.restart_aggregators(round_number)
    configure_target(1500, exit_code=0)
    assert deployment.close_round(round_number).sum.tolist() == sums[round_number]
    assert fetch_dimension() == SECOND_SPEC["dimension"]
    deployment.close_rounds(round_number + 1, 2 * LOOKAHEAD)

    round_number += LOOKAHEAD
    sums[round_number] = deployment.submit_cohort(round_number, FIRST_SPEC)
    deployment.run_task_command("retire", deployment.task)
    deployment.close_round(round_number)
    wait_until(lambda: deployment.fetch_entry()["state"] == "ended", "the task has ended")
    for round_number, expected_sum in sums.items():
        result = deployment.create_client().audit_round(round_number, timeout=TIMEOUT_SECONDS)
        assert result.sum.tolist() == expected_sum


def test_no_reshape_changes_the_trainers_or_weakens_the_first_task(deployment):
    other_key = tomllib.loads(deployment.trust_path.read_text())["receipt_keys"][0]
    for option in ["--models", f"--trainer={other_key}"]:
        assert "trainer_keys" in deployment.reshape_task(option, exit_code=1)
    if deployment.task == "default":
        assert "norm bound" in deployment.reshape_task("--norm-bound=100001", exit_code=1)
        schema_option = f"--schema={deployment.write_schema(noise_multiplier=0)}"
        assert "norm bound" in deployment.reshape_task(schema_option, exit_code=1)
    else:
        deployment.reshape_task("--norm-bound=100001")


def test_no_schema_raises_what_one_device_can_add_to_the_first_task(create_deployment):
    options = {"clip_norm": None, "noise_multiplier": 0}
    schema = onesum.Schema(MODEL, clip=1.0, max_weight=1, **options)
    deployment = create_deployment(
        "--memory-budget-mib", 2048, schema=schema, deployment_type=TaskDeployment
    ).start_service()
    for setting in ["clip", "clip_norm", "max_weight"]:
        path = deployment.write_schema(**options | {setting: 10_000})
        assert f"weaken the {setting} " in deployment.reshape_task("--schema", path, exit_code=1)
    deployment.reshape_task("--schema", deployment.write_schema(**options | {"clip": 0.5}))


def test_no_reshape_lowers_the_noise_of_a_sum(create_deployment):
    options = {"noise_multiplier": 1.0, "min_member_count": 2000}
    schema = onesum.Schema(MODEL, clip=1.0, clip_norm=1.0, max_weight=1, **options)
    deployment = create_deployment(
        "--max-clients=4000",
        "--memory-budget-mib",
        2048,
        schema=schema,
        deployment_type=TaskDeployment,
    ).start_service()
    for change, setting in [({"noise_multiplier": 0.9}, "noise"), ({"clip_norm": 2}, "clip_norm")]:
        path = deployment.write_schema(**options | change)
        assert f"weaken the {setting}" in deployment.reshape_task("--schema", path, exit_code=1)
    deployment.reshape_task("--schema", deployment.write_schema(**options | {"clip_norm": 0.5}))

    deployment.task, path = "german", deployment.write_schema(**options)
    deployment.run_task_command("create", "german", "--schema", path, "--max-clients=4000")
    assert "min_member_count" in deployment.reshape_task("--min-member-count=1999", exit_code=1)
    deployment.reshape_task("--min-member-count=2001")


@pytest.mark.parametrize("dimensions", [(100_000, 1000), (1000, 100_000)])
def test_a_check_in_plans_with_the_upload_size_of_its_round(create_deployment, dimensions):
    options = "--memory-budget-mib", 2048
    deployment = create_deployment(*options, deployment_type=TaskDeployment).start_service()
    deployment.task, options = "german", ["--max-clients=2000", "--round-seconds=600"]
    deployment.run_task_command(
        "create", "german", "--no-models", "--dimension", dimensions[0], *options
    )
    devices = deployment.enroll_devices(2)
    client = deployment.create_client()
    upload = client.prepare_upload(devices[0], [0] * dimensions[0], client.fetch_open_round())
    deployment.reshape_task("--dimension", dimensions[1])
    # Two uploads leave the first third of the round, which the training misses.
    rate = len(upload.body) // 200
    check_in = deployment.create_client().check_in(
        devices[1], training_seconds=300, uplink_bytes_per_second=rate
    )
    assert check_in.round_number == 2
    assert check_in.deadline_in_seconds - check_in.upload_in_seconds >= 400


def test_init_from_takes_the_latest_spec(create_deployment):
    options = format_options(FIRST_SPEC)[1:]
    deployment = create_deployment(*options, deployment_type=TaskDeployment).start_service()
    deployment.reshape_task(*format_options(SECOND_SPEC))
    deployment.run("init", deployment.root / "next", "--from", deployment.directory)
    task = tomllib.loads((deployment.root / "next/trust.toml").read_text())["task"]
    task["selection_rate"] = task["selection_ppm"] / 1e6
    assert {name: task[name] for name in SECOND_SPEC} == SECOND_SPEC

    deployment.lose_ledger()
    command = "init", deployment.root / "last", "--from", deployment.directory
    assert "latest spec" in deployment.run(*command, exit_code=1)
    deployment.run(*command, *format_options(SECOND_SPEC))
