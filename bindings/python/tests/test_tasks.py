"""Named tasks, for devices that hold only the first trust file."""

import json
import pickle
import socket
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
import pytest
from support import POLL_SECONDS, REPOSITORY_DIRECTORY, ROUND_SECONDS, submit_all

import onesum
from onesum._command import find_command

SMALL, LARGE = ({"weight": np.zeros(size, np.float32)} for size in (4, 6))
SMALL_SCHEMA, LARGE_SCHEMA = (
    onesum.Schema(model, clip=1, max_weight=1, noise_multiplier=0) for model in (SMALL, LARGE)
)
TIMEOUT_SECONDS = 120


@pytest.fixture(scope="module")
def cluster() -> Iterator[onesum.LocalCluster]:
    with onesum.LocalCluster(2, round_seconds=ROUND_SECONDS, has_models=False) as cluster:
        yield cluster


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(POLL_SECONDS)


def run_command(*arguments: object, cwd: Path | None = None) -> str:
    process = subprocess.run(
        [*map(str, arguments)], check=False, capture_output=True, text=True, cwd=cwd
    )
    assert process.returncode == 0, process.stderr
    return process.stdout


def connect_phone(cluster: onesum.LocalCluster, task: str) -> onesum.Client:
    """Returns a client without the deployment's keys."""
    return onesum.Client(onesum.Trust(cluster.trust_path), cluster.client.urls, task=task)


def test_the_command_lists_whether_each_task_has_models(cluster: onesum.LocalCluster) -> None:
    cluster.create_task("modelled", SMALL_SCHEMA)
    tasks = json.loads(run_command(find_command(), "task", "list", cluster.directory, "--json"))
    has_models = {task["name"]: task["has_models"] for task in tasks}
    assert (has_models["default"], has_models["modelled"]) == (False, True)


def test_a_delegate_creates_lists_and_retires_a_task(cluster: onesum.LocalCluster) -> None:
    with pytest.raises(onesum.UnknownTaskError):
        connect_phone(cluster, "it")
    with pytest.raises(onesum.CredentialError, match="ONESUM_DELEGATE_KEY"):
        connect_phone(cluster, "default").create_task("it", 3)
    with pytest.raises(TypeError, match="width is not an option"):
        cluster.create_task("it", 3, width=8)
    created = cluster.create_task("it", 3, value_bits=8, has_models=False)
    client, (device,) = connect_phone(cluster, "it"), cluster.enroll_devices(1)
    assert pickle.loads(pickle.dumps(client)).trust == client.trust == created.trust
    trust = pickle.loads(pickle.dumps(client.trust))
    assert (trust.task_name, trust.dimension, trust.value_bits) == ("it", 3, 8)

    device.set_min_separation(2)
    receipt = client.submit(device, [1, 2, 3])
    cluster.close_round("it")
    wait_until(lambda: client.fetch_schedule().open_round_number == 2)
    assert client.fetch_result(1, receipt=receipt).is_receipt_included
    client.submit(device, [4, 5, 6])
    assert cluster.client.retire_task("it").state == "retiring"
    cluster.close_round("it")
    wait_until(lambda: {t.name: t.state for t in client.list_tasks()}["it"] == "ended")
    with pytest.raises(onesum.TaskRetiredError):
        client.submit(device, [7, 8, 9])


def test_a_vocabulary_grows_during_training(cluster: onesum.LocalCluster, tmp_path: Path) -> None:
    client = cluster.create_task("de", SMALL_SCHEMA)
    phone, devices = connect_phone(cluster, "de"), cluster.enroll_devices(onesum.MIN_MEMBER_COUNT)
    assert cluster.client.reshape_task("de", LARGE_SCHEMA).first_round_number == 9

    def join_round(number: int, value: float) -> onesum.Receipt:
        wait_until(lambda: number in phone.fetch_schedule().model_digests)
        model = phone.fetch_model(number, phone.fetch_schedule().model_digests[number])
        schema, change = (
            phone.fetch_schema(),
            {"weight": model.load_tensors()["weight"] * 0 + value},
        )
        updates = [schema.encode(change, weight=1, device=one, model=model) for one in devices]
        receipt = submit_all(phone, devices, updates)[0]
        cluster.close_round("de")
        return receipt

    def create_trainer() -> onesum.Trainer:
        return onesum.Trainer(
            client,
            SMALL_SCHEMA,
            state_directory=tmp_path / "lineage",
            initial_model=SMALL,
            initialize_model=lambda schema: {
                name: np.full(shape, -1, np.float32) for name, shape in schema.shapes.items()
            },
        )

    with ThreadPoolExecutor(1) as executor:
        steps = create_trainer().iterate_steps()
        training = executor.submit(lambda: [next(steps) for _ in range(7)])
        for number in range(1, 8):
            wait_until(lambda number=number: number in phone.fetch_schedule().model_digests)
            cluster.close_round("de")
        assert [step.round_number for step in training.result()] == [*range(1, 8)]
        # Round 9 has its larger model before round 8 adds a sum of the smaller one.
        assert 9 in phone.fetch_schedule().model_digests
        training = executor.submit(create_trainer().run, 2)
        join_round(8, 0.25)
        receipt = join_round(9, 0.5)
        model = training.result()
    np.testing.assert_allclose(model.load_tensors()["weight"], [0.75] * 4 + [-0.5] * 2, atol=0.01)

    trust = ["--trust", cluster.trust_path]
    model_path, bundle, mean_path = (
        tmp_path / "model",
        tmp_path / "bundle",
        tmp_path / "mean.safetensors",
    )
    model_path.write_bytes(model.to_bytes())
    arguments = ["--archive", tmp_path / "lineage", "--task", "de", *trust]
    output = run_command(find_command(), "verify-model", model_path, *arguments)
    assert "2 certified sums" in output
    assert f"from round 9: the schema {LARGE_SCHEMA.digest}, with 2 new values" in output
    service = ["--task", "de", "--url", client.urls[0], *trust]
    run_command(find_command(), "result", 9, "--output", bundle, "--mean", mean_path, *service)
    result = onesum.verify_bundle(bundle, cluster.trust_path, task="de", receipt=receipt)
    assert result.is_receipt_included
    with pytest.raises(onesum.SchemaMismatchError):
        SMALL_SCHEMA.decode(result)
    with pytest.raises(onesum.VerificationError, match="it is of the task `de`"):
        onesum.verify_bundle(bundle, cluster.trust_path)
    verifier = [sys.executable, "-m", "onesum_verifier", bundle, "--task", "de", *trust]
    output = run_command(*verifier, cwd=REPOSITORY_DIRECTORY / "verifier")
    assert f"published a sum of {LARGE_SCHEMA.dimension} values" in output

    client.publish_model(10, model)
    files = [
        "--model",
        model_path,
        "--device",
        cluster.enroll_devices(1)[0].path,
        "--receipt",
        tmp_path / "receipt",
    ]
    assert "saved in round 10" in run_command(find_command(), "submit", mean_path, *files, *service)


def test_a_client_follows_new_keys_and_a_new_replica(
    cluster: onesum.LocalCluster, tmp_path: Path
) -> None:
    cluster.create_task("fr", 2, has_models=False)
    client, (device,) = connect_phone(cluster, "fr"), cluster.enroll_devices(1)
    first_trust = cluster.trust_path.read_text()
    earlier_receipt = client.submit(device, [1, 2])
    cluster.close_round("fr")

    for command, *options in (
        ["rotate-receipt-key"],
        ["rotate-receipt-key", "--activate"],
        ["rotate-enrolment-key"],
        ["rotate-enrolment-key", "--retire"],
    ):
        run_command(find_command(), command, cluster.directory, *options)
    for name in [name for name in cluster.node_names if name.startswith("aggregator")]:
        cluster.kill_node(name)
        cluster.start_node(name)

    def start_new_replica() -> bool:
        with suppress(onesum.ClusterError):
            cluster.start_node("enclave-0-1")
            return True
        return False

    with ThreadPoolExecutor(1) as executor:
        replacement = executor.submit(
            run_command, find_command(), "replace-replica", cluster.directory, 0
        )
        wait_until(start_new_replica)
        replacement.result()

    with pytest.raises(onesum.CredentialError):
        client.submit(device, [3, 4])
    (new_device,) = cluster.enroll_devices(1)
    new_client = onesum.Client(onesum.Trust.from_toml(first_trust), client.urls, task="fr")
    receipt = new_client.submit(new_device, [3, 4])
    (first_key,) = {*tomllib.loads(first_trust)["receipt_keys"]}
    assert bytes.fromhex(first_key) not in bytes(receipt)
    cluster.close_round("fr")
    for one in (earlier_receipt, receipt):
        assert client.fetch_result(one.round_number, receipt=one).is_receipt_included


def test_a_device_enrols_with_the_enrolment_server(tmp_path: Path) -> None:
    directory, path = tmp_path / "task", tmp_path / "device.json"
    run_command(find_command(), "init", directory)
    config_path = directory / "enrolment-0" / "config.toml"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    config = config_path.read_text()
    config_path.write_text(config.replace(tomllib.loads(config)["server"]["listen"], address))
    enroll = partial(onesum.Device.enroll, path, directory / "trust.toml", f"http://{address}")
    token = (directory / "authority" / "enrolment.token").read_text().strip()
    with subprocess.Popen([find_command(), "enrolment-server", "--config", config_path]) as server:
        try:
            with pytest.raises(onesum.RefusedError, match="token"):
                enroll(token="wrong")
            assert enroll(token=token).id == enroll().id == onesum.Device(path).id
        finally:
            server.kill()


def test_a_created_task_s_client_is_unpickled_without_a_request(
    cluster: onesum.LocalCluster,
) -> None:
    cluster.create_task("pickled", 3, has_models=False)
    client = connect_phone(cluster, "pickled")
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        dead_url = f"http://127.0.0.1:{unused.getsockname()[1]}"
        offline = onesum.Client(client.trust, dead_url, retry_timeout=0)
        assert pickle.loads(pickle.dumps(offline)).trust == client.trust
    assert pickle.loads(pickle.dumps(client)).__getstate__() == {
        "is_found_by_name": True,
        "deferred_name": None,
    }
