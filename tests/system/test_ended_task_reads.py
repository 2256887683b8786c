"""Reads of an ended task cost the running tasks no intake, and its audits pass after a restore."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor

import onesum
import pytest

from deployment import DIMENSION, MEMBER_COUNT, PromiseViolation, edit_file, wait_until
from task_history import HistoryDeployment

MEMORY_BUDGET_BYTES = 2000 << 20
MAX_TASK_COUNT = 30
EVICTION_TIMEOUT_SECONDS = 10
EXPIRY_TIMEOUT_SECONDS = 10


class RetryingDeployment(HistoryDeployment):
    """Repeats an admin command whose connections to the replicas time out on an overloaded host."""

    def run_admin(self, *arguments, exit_code=0, **options):
        def run_command():
            try:
                return [
                    HistoryDeployment.run_admin(self, *arguments, exit_code=exit_code, **options)
                ]
            except AssertionError as error:
                if "(Connect): operation timed out" not in str(error):
                    raise

        return wait_until(run_command, f"{arguments} connects to the replicas")[0]


def fetch_slot_count(deployment, task):
    """Returns `onesum_staging_slots` of `task`, once the aggregator reports it."""
    labels = "" if task == "default" else f'{{task="{task}"}}'
    pattern = rf"(?m)^onesum_staging_slots{labels} (\S+)$"
    match = wait_until(
        lambda: re.search(pattern, deployment.fetch_path("/metrics")[1]), f"a match of {pattern}"
    )
    return float(match[1])


def close_first_round(deployment, task):
    """Returns the state of the retired `task`. `close` fails if the task has no round left."""
    deployment.run_admin("close", 1, "--task", task, exit_code=None)
    return deployment.fetch_json(f"catalogue/{task}")["state"]


@pytest.mark.known_issue(
    "If `task create` fills the memory budget while clients read several ended tasks, "
    "each running task can be left with one staging slot, which slows intake while the reads last.",
    "Stop those reads for over 60 s, or raise `memory_budget_bytes`.",
)
def test_reads_of_ended_tasks_leave_staging_slots_after_creations(create_deployment, has_trigger):
    """The control starts the same reads after the creations."""
    deployment = create_deployment("--max-clients", 2000, deployment_type=RetryingDeployment)
    setting = f"memory_budget_bytes = {MEMORY_BUDGET_BYTES}"
    edit_file(deployment.get_config(), r"memory_budget_bytes = \d+", setting)
    deployment.start_service()
    schema = onesum.Schema({}, metrics={"loss": 4}, clip=1, max_weight=1, noise_multiplier=0)
    schema_path = deployment.root / "schema.json"
    schema_path.write_text(schema.to_json())
    ended_tasks = [f"evaluation-{index}" for index in range(3)]
    for task in ended_tasks:
        deployment.change_task(
            "create", task, "--max-clients", 2000, "--models", "--schema", schema_path
        )
        deployment.change_task("retire", task)
        wait_until(lambda: close_first_round(deployment, task) == "ended", f"{task} has ended")
    # A restart stops the runtimes of the ended tasks.
    deployment.stop_nodes("aggregator")
    deployment.start_service()

    def read_ended_tasks():
        for task in ended_tasks:
            deployment.fetch_codes(task, "outcome", [1])

    options = ["--max-clients", 2000, "--models", "--dimension", 1000]
    for index in range(MAX_TASK_COUNT):
        if has_trigger:
            read_ended_tasks()
        output = deployment.run(
            "task", "create", deployment.directory, f"running-{index}", *options, exit_code=None
        )
        if "more bytes than the memory budget leaves" in output:
            break
        assert "Created" in output
        # The metric appears once the runtime has reserved its memory.
        fetch_slot_count(deployment, f"running-{index}")
    else:
        pytest.fail(f"the memory budget holds {MAX_TASK_COUNT} tasks")

    def has_several_slots():
        read_ended_tasks()
        return fetch_slot_count(deployment, "default") > 1

    try:
        wait_until(has_several_slots, "onesum_staging_slots > 1", EVICTION_TIMEOUT_SECONDS)
    except TimeoutError as error:
        if "onesum_staging_slots > 1" not in str(error):
            raise
        raise PromiseViolation("the task `default` keeps one staging slot") from error


@pytest.mark.known_issue(
    "If a created task ends about 20 rounds or more after its last backup, and the ledger and the stores "
    "are then lost and restored, audits of its last rounds in the backup report missing commitments.",
    "Pass `--without-commitments`.",
)
def test_an_audit_of_an_ended_task_passes_after_a_restore(create_deployment, has_trigger):
    """The control ends the task before the commitments of round 1 expire."""
    deployment = create_deployment(deployment_type=RetryingDeployment).start_service()
    deployment.create_task("short")
    client = deployment.create_client().for_task("short")

    def submit_update(device):
        return client.submit(device, [1] * DIMENSION, round_number=1)

    with ThreadPoolExecutor(100) as pool:
        list(pool.map(submit_update, deployment.enroll_devices(MEMBER_COUNT)))
    deployment.finish_rounds("short", 1)
    options = ["--task", deployment.task_ids["short"], "--to", 1, "--json"]
    assert '"commitments_added":true' in deployment.run_client("audit", *options)
    deployment.run_admin("backup", deployment.backup)
    deployment.finish_rounds("short", 22 if has_trigger else 5)
    deployment.end_task("short")
    deployment.restore_storage(deployment.backup)
    deployment.wait_until_ended("short")
    deployment.wait_for_outcome("short", 1)
    if has_trigger:
        # The runtime may learn the task's last round after the catalogue does.
        with contextlib.suppress(TimeoutError):
            wait_until(
                lambda: deployment.fetch_codes("short", "commitments/0", [1]) != ["ok"],
                "the commitments of round 1 have expired",
                EXPIRY_TIMEOUT_SECONDS,
            )

    output = deployment.run_client("audit", *options, exit_code=None)
    if "does not provide the members' commitments" in output:
        assert '"audited":true' in deployment.run_client("audit", *options, "--without-commitments")
        raise PromiseViolation("the audit of round 1 fails although the backup has its commitments")
    assert '"audited":true' in output
