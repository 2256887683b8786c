"""While no upload can get a receipt, the round's clock stops, also at an aggregator without uploads."""

import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onesum
import pytest

from deployment import BINARY, STORE_NAMES, TIMEOUT_SECONDS, wait_until
from mounts import mount_memory
from test_created_tasks import TASK, CreatedTaskDeployment
from test_full_disk import fill_disk

# It outlasts the takeover of the clock by another aggregator.
OBSERVATION_SECONDS = 6
# An unavailable aggregator may still record the time that it had counted.
MAX_COUNTED_MS = 2000
# A test write fits in this space, and a checkpoint of this dimension does not.
FREE_BYTES, LARGE_DIMENSION = 128 << 10, 100_000


def fetch_task_status(deployment, index):
    status = json.loads(deployment.fetch_path("/v1/status", index)[1])
    return next(task for task in status["tasks"] if task["name"] == TASK)


def assert_clock_stops(deployment, reason):
    for index in range(len(deployment.urls)):
        wait_until(
            lambda: reason in (fetch_task_status(deployment, index)["unready_reason"] or ""),
            lambda: f"{reason!r} in {fetch_task_status(deployment, index)}",
        )
    time.sleep(MAX_COUNTED_MS / 1000)
    before = fetch_task_status(deployment, 0)["open_round"]["remaining_ms"]
    time.sleep(OBSERVATION_SECONDS)
    assert before - fetch_task_status(deployment, 0)["open_round"]["remaining_ms"] <= MAX_COUNTED_MS


def test_a_round_from_before_a_growth_pauses_without_two_of_its_replicas(create_deployment):
    deployment = create_deployment(deployment_type=CreatedTaskDeployment).start_service()
    cohort = deployment.fill_round(990)
    growth = deployment.start_process("growth", [BINARY, "add-replicas", deployment.directory])
    wait_until(lambda: len(deployment.list_names("enclave")) == 6, "nodes.toml has six replicas")
    deployment.start_nodes("enclave")
    assert growth.wait(TIMEOUT_SECONDS) == 0, deployment.read_log("growth")
    deployment.wait_until_healthy()

    # On one host, a roster change would start a stopped replica.
    processes = [deployment.processes[name] for name in ("enclave-0", "enclave-1")]
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    try:
        assert_clock_stops(deployment, "no quorum of working enclave replicas")
        client = onesum.Client(deployment.trust_path, deployment.urls, retry_timeout=5)
        deployment.run("rotate-owner-keys", deployment.directory)
        with pytest.raises(onesum.OnesumError) as failure:
            client.for_task(TASK).fetch_open_round()
        assert not isinstance(failure.value, onesum.RollbackError)
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)
    deployment.add_members(cohort, 10)
    deployment.close_round(cohort)
    deployment.assert_published(cohort)


@pytest.mark.unshare("--mount")
@pytest.mark.parametrize("backend", ["local", "cluster"])
def test_a_round_pauses_while_two_stores_have_no_room_for_a_commit(create_deployment, backend):
    deployment = create_deployment(backend=backend)
    names, disks = STORE_NAMES[:2], deployment.list_disks()[:2]
    for disk in disks:
        disk.mkdir(parents=True, exist_ok=True)
        original = disk.rename(disk.with_name("original"))
        disk.mkdir()
        mount_memory(disk, "-o", "size=64m")
        shutil.copytree(original, disk, dirs_exist_ok=True)
        shutil.rmtree(original)
    deployment.start_service()
    deployment.run(
        "task", "create", deployment.directory, TASK, "--dimension", LARGE_DIMENSION, "--no-models"
    )
    # Only aggregator-0 gets uploads.
    client = onesum.Client(
        deployment.trust_path, deployment.urls[:1], retry_timeout=TIMEOUT_SECONDS
    )
    client, update = client.for_task(TASK), np.zeros(LARGE_DIMENSION, np.int32)
    first_device, second_device = deployment.enroll_devices(2)
    round_number = client.submit(first_device, update).round_number

    for disk in disks:
        (disk / ".spare").write_bytes(bytes(FREE_BYTES))
        fill_disk(disk / ".filler")
        (disk / ".spare").unlink()
    with ThreadPoolExecutor() as pool:
        submission = pool.submit(client.submit, second_device, update)
        try:
            assert_clock_stops(deployment, "cannot write to its storage")
            assert all(deployment.fetch_store_errors(1)[name] for name in names)
        finally:
            for disk in disks:
                (disk / ".filler").unlink()
        assert submission.result().round_number == round_number
    deployment.wait_until_healthy()
