"""Each task that an aggregator has accepted reaches its floor, and serves its results."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onesum

from deployment import DIMENSION, TIMEOUT_SECONDS, edit_file, wait_until
from test_reshapes import TaskDeployment

SPEC = {"dimension": DIMENSION, "min_member_count": 1000}
SHORTAGE = "more bytes than the memory budget leaves"


def start_deployment(create_deployment, *options):
    return create_deployment(*options, deployment_type=TaskDeployment).start_service()


def create_task(deployment, name, dimension=DIMENSION):
    """Returns whether the memory budget holds the task."""
    output = deployment.run_task_command(
        "create", name, "--dimension", dimension, "--no-models", exit_code=None
    )
    assert "Created" in output or SHORTAGE in output
    return "Created" in output


def test_a_task_reaches_its_floor_beside_one_that_has_borrowed_all_memory(create_deployment):
    deployment = start_deployment(create_deployment, "--aggregators", 3)
    deployment.task, deployment.devices = "busy", deployment.enroll_devices(2600)
    assert create_task(deployment, "busy")
    client = deployment.create_client()

    def submit_update(device):
        with contextlib.suppress(onesum.OnesumError, TimeoutError):
            return client.submit(device, [1] * DIMENSION, round_number=1, timeout=10)

    with ThreadPoolExecutor(200) as pool:
        for index in range(0, len(deployment.devices), 200):
            if not all(list(pool.map(submit_update, deployment.devices[index:][:200]))):
                break

    deployment.task = "small"
    assert create_task(deployment, "small")
    expected_sum = deployment.submit_cohort(1, SPEC)
    assert deployment.close_round(1).sum.tolist() == expected_sum


def test_a_pending_reshape_keeps_its_memory_while_tasks_are_created(create_deployment):
    deployment = start_deployment(create_deployment, "--memory-budget-mib", 2048)
    deployment.reshape_task("--dimension=3000000")
    for dimension in [2_000_000, 500_000, 100_000]:
        assert not all(
            create_task(deployment, f"{dimension}-{one}", dimension) for one in range(20)
        )
    deployment.close_round(1)
    deployment.close_round(2)
    assert deployment.wait_for_round(3) == 3


def test_a_task_that_does_not_fit_serves_its_results_and_stops_no_other(create_deployment):
    deployment = start_deployment(create_deployment, "--memory-budget-mib", 2048)
    assert create_task(deployment, "small")
    expected_sum = deployment.submit_cohort(1, SPEC)
    deployment.reshape_task("--dimension=2000000")
    deployment.close_round(1)
    deployment.stop_nodes("aggregator")
    for config in deployment.list_configs():
        edit_file(config, r"memory_budget_bytes = \d+", f"memory_budget_bytes = {512 << 20}")
    deployment.start_nodes("aggregator")
    wait_until(lambda: SHORTAGE in deployment.fetch_path("rounds/current")[1], "default is refused")
    result = deployment.create_client().audit_round(1, timeout=TIMEOUT_SECONDS)
    assert result.sum.tolist() == expected_sum
    deployment.task = "small"
    assert deployment.create_client().fetch_open_round().round_number == 1


def test_an_ended_task_serves_its_result_beside_as_many_tasks_as_fit(create_deployment):
    deployment = start_deployment(create_deployment)
    deployment.task = "old"
    assert create_task(deployment, "old")
    expected_sum = deployment.submit_cohort(1, SPEC)
    deployment.run_task_command("retire", "old")
    deployment.close_round(1)
    wait_until(lambda: deployment.fetch_entry()["state"] == "ended", "the task has ended")
    # A restart stops the runtime of an ended task.
    deployment.stop_nodes("aggregator")
    deployment.start_service()
    assert not all(create_task(deployment, f"new-{index}") for index in range(60))
    assert deployment.create_client().audit_round(1, timeout=30).sum.tolist() == expected_sum


def test_a_creation_counts_the_memory_that_a_reshaped_task_still_holds(create_deployment):
    deployment = start_deployment(
        create_deployment, "--memory-budget-mib", 2048, "--aggregators", 1
    )
    deployment.task = "old"
    assert create_task(deployment, "old", 2_000_000)
    deployment.reshape_task("--dimension=8")
    deployment.close_rounds(1, 10)
    deployment.reshape_task("--dimension=9")
    # The runtime of `old` has the guarantee of 2,000,000 values until it restarts for the third spec.
    if not create_task(deployment, "new", 2_000_000):
        deployment.close_round(11)
        wait_until(lambda: create_task(deployment, "new", 2_000_000), "new is created")
    deployment.task = "new"
    assert deployment.create_client().fetch_open_round().round_number == 1


def test_readers_of_two_ended_tasks_do_not_interrupt_each_other(create_deployment):
    deployment = start_deployment(
        create_deployment, "--memory-budget-mib", 2048, "--aggregators", 1
    )
    [device], paths = deployment.enroll_devices(1), []
    for deployment.task in ["old-0", "old-1"]:
        assert create_task(deployment, deployment.task, 2_000_000)
        client = deployment.create_client()
        upload = client.prepare_upload(
            device, np.zeros(2_000_000, np.int32), client.fetch_open_round()
        )
        paths.append(upload.path.split("/rounds/")[0] + "/rounds/1/outcome")
        deployment.run_task_command("retire", deployment.task)
        deployment.close_round(1)
        wait_until(lambda: deployment.fetch_entry()["state"] == "ended", "the task has ended")
    wait_until(lambda: create_task(deployment, "live", 2_000_000), "live is created")
    assert all(create_task(deployment, f"small-{index}", 100_000) for index in range(4))
    deployment.stop_nodes("aggregator")
    deployment.start_service()

    with ThreadPoolExecutor(20) as pool:
        replies = list(pool.map(deployment.fetch_path, paths * 400))
    # On a stalled host, one eviction can time out with a request of each reader.
    interrupted_count = sum("restarting" in body for _, body in replies)
    assert interrupted_count <= 20
    for path in paths:
        assert deployment.fetch_final_code(path) == "ok"
