"""An old or false reply, a reshape or an outage may delay the clients' commands, and changes no result."""

import json
import pickle
import threading

import numpy as np
import onesum
import pytest

from deployment import DIMENSION, wait_until
from proxies import HttpProxy, LedgerLink

OUTAGE_SECONDS = 25


def build_submit_arguments(deployment, update_path):
    [device] = deployment.enroll_devices(1)
    return [
        "submit",
        update_path,
        "--device",
        device.path,
        "--receipt",
        deployment.root / "receipt",
    ]


def save_tensors(path, length):
    """Writes a safetensors file with the float32 tensor `weights`."""
    entry = {"dtype": "F32", "shape": [length], "data_offsets": [0, 4 * length]}
    header = json.dumps({"weights": entry}).encode()
    values = np.full(length, 0.01, np.float32)
    path.write_bytes(len(header).to_bytes(8, "little") + header + values.tobytes())


def build_schema(length, clip_norm):
    tensors = {"weights": np.zeros(length, np.float32)}
    return onesum.Schema(tensors, clip=1, clip_norm=clip_norm, max_weight=1, noise_multiplier=0)


def test_an_aggregator_without_its_ledger_serves_no_catalogue_entry(create_deployment):
    deployment = create_deployment("--aggregators", 1, backend="cluster")
    link = LedgerLink(deployment)
    deployment.start_service()
    assert deployment.fetch_path("catalogue/default")[0] == 200
    link.set_conditions(delay_seconds=600)
    deployment.wait_until_unready()
    assert deployment.fetch_path("catalogue/default")[0] == 503


def test_one_task_retired_ends_no_audit(create_deployment):
    def claim_retirement(path):
        problem = {"status": 410, "code": "task_retired", "detail": "retired", "retry": False}
        is_later = "/outcome" in path and "/rounds/1/" not in path
        return is_later and (410, "application/problem+json", json.dumps(problem).encode())

    deployment = create_deployment().start_service()
    rounds = [deployment.abort_round() for _ in range(3)]
    with HttpProxy(deployment, claim_retirement) as proxy:
        urls = [f"--url={url}" for url in (proxy.url, deployment.urls[0])]
        # Each run starts at a random URL.
        for _ in range(12):
            output = deployment.run("audit", "--json", "--trust", deployment.trust_path, *urls)
            lines = [line for line in output.splitlines() if line.startswith("{")]
            assert [json.loads(line)["round"] for line in lines] == rounds


@pytest.mark.parametrize(("length", "clip_norm"), [(7, 1), (5, 0.5)], ids=["shape", "clip_norm"])
def test_a_repeated_submit_gets_its_receipt_after_a_reshape_and_a_retirement(
    create_deployment, length, clip_norm
):
    deployment = create_deployment(
        "--no-models", "--memory-budget-mib", 1024, schema=build_schema(5, 1)
    ).start_service()
    update_path, schema_path = deployment.root / "update.safetensors", deployment.root / "new.json"
    receipt_path = deployment.root / "receipt"
    save_tensors(update_path, 5)
    schema_path.write_text(build_schema(length, clip_norm).to_json())
    submit = build_submit_arguments(deployment, update_path)
    deployment.run("task", "reshape", deployment.directory, "default", "--schema", schema_path)
    deployment.run_client(*submit)
    receipt = receipt_path.read_bytes()

    def assert_receipt_is_recovered():
        receipt_path.unlink()
        assert "already saved in round 1" in deployment.run_client(*submit, exit_code=1)
        assert receipt_path.read_bytes() == receipt
        receipt_path.unlink()
        deployment.run_client(*submit, "--round", 1)
        assert receipt_path.read_bytes() == receipt

    for _ in range(8):
        deployment.abort_round()
    assert_receipt_is_recovered()
    deployment.run("task", "retire", deployment.directory, "default")
    deployment.run_admin("close", 9)
    wait_until(lambda: deployment.fetch_path("rounds/current")[0] == 410, "the task is retired")
    assert_receipt_is_recovered()


def test_a_submit_to_a_named_round_outlasts_an_outage_of_its_task_s_lookup(create_deployment):
    deployment = create_deployment("--memory-budget-mib", 1024).start_service()
    deployment.run(
        "task", "create", deployment.directory, "german", "--dimension", DIMENSION, "--no-models"
    )
    update_path = deployment.root / "update.npy"
    np.save(update_path, np.arange(DIMENSION, dtype=np.int32))
    submit = build_submit_arguments(deployment, update_path)
    deployment.stop_nodes("aggregator")
    restart = threading.Timer(OUTAGE_SECONDS, deployment.start_nodes, ["aggregator"])
    restart.start()
    try:
        deployment.run_client(*submit, "--task", "german", "--round", 1)
    finally:
        restart.join()


def test_a_python_client_from_an_outage_is_pickled_and_submits_to_a_named_round(create_deployment):
    deployment = create_deployment("--memory-budget-mib", 1024).start_service()
    deployment.run(
        "task", "create", deployment.directory, "german", "--dimension", DIMENSION, "--no-models"
    )
    [device] = deployment.enroll_devices(1)
    task_id = deployment.create_client().for_task("german").trust.task_id
    deployment.stop_nodes("aggregator")
    client = onesum.Client(deployment.trust_path, deployment.urls, task="german", retry_timeout=0)
    client = pickle.loads(pickle.dumps(client))
    deployment.start_nodes("aggregator")
    assert client.submit(device, [1] * DIMENSION, round_number=1).round_number == 1
    assert client.trust.task_id == task_id


@pytest.mark.parametrize("call", ["fetch_schema", "submit"])
def test_a_new_client_finds_a_reshape_after_an_outage(create_deployment, call):
    """The outage lasts for the client's first three requests."""
    deployment = create_deployment(
        "--no-models", "--memory-budget-mib", 1024, schema=build_schema(5, 1)
    ).start_service()
    schema, schema_path = build_schema(7, 1), deployment.root / "new.json"
    schema_path.write_text(schema.to_json())
    deployment.run("task", "reshape", deployment.directory, "default", "--schema", schema_path)
    for _ in range(8):
        deployment.abort_round()
    [device] = deployment.enroll_devices(1)
    failures = [(503, "text/plain", b"")] * 3

    with HttpProxy(deployment, lambda _: failures and failures.pop()) as proxy:
        client = onesum.Client(deployment.trust_path, proxy.url)
        if call == "fetch_schema":
            assert client.fetch_schema(9).to_json() == schema.to_json()
        else:
            update = schema.encode(
                {"weights": np.full(7, 0.01, np.float32)}, weight=1, device=device, model=None
            )
            assert client.submit(device, update, round_number=9).round_number == 9
    assert not failures


def test_a_submit_to_a_named_round_asks_a_failed_cache_once_for_each_file(create_deployment):
    deployment = create_deployment("--memory-budget-mib", 1024).start_service()
    update_path, schema_path = deployment.root / "update.safetensors", deployment.root / "new.json"
    save_tensors(update_path, 5)
    schema_path.write_text(build_schema(5, 1).to_json())
    options = "--schema", schema_path, "--no-models"
    deployment.run("task", "create", deployment.directory, "german", *options)
    submit = *build_submit_arguments(deployment, update_path), "--task", "german", "--round", 1
    paths = []

    def intercept(path):
        paths.append(path)
        return 502, "text/plain", b""

    with HttpProxy(deployment, intercept) as cache:
        deployment.run_client(*submit, "--download-url", cache.url)
    assert paths
    assert len(paths) == len(set(paths))
