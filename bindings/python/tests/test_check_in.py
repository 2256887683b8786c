"""A trainer publishes models, and devices find, verify and train on them."""

import json
import pickle
import re
import runpy
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest.mock import MagicMock

import numpy as np
import pytest
from support import LAYOUTS, REPOSITORY_DIRECTORY, ROUND_SECONDS

import onesum

TENSORS = {"weight": np.arange(6, dtype=np.float32).reshape(2, 3), "frozen": np.array([True])}
SETTINGS = '{"learning_rate": 0.1}'
SCHEMA = onesum.Schema({"weight": TENSORS["weight"]}, clip=8, max_weight=1, noise_multiplier=0)
MODEL = onesum.ModelFile(TENSORS, settings=SETTINGS)


@pytest.fixture
def cluster() -> Iterator[onesum.LocalCluster]:
    with onesum.LocalCluster(SCHEMA, round_seconds=ROUND_SECONDS) as cluster:
        yield cluster


def test_a_file_its_bytes_and_its_tensors_have_one_digest() -> None:
    tensors = MODEL.load_tensors()
    np.testing.assert_equal(tensors, TENSORS)
    assert tensors["weight"].flags.writeable
    assert MODEL.digest == onesum.hash_model(tensors, settings=SETTINGS.encode())
    assert MODEL.digest == onesum.hash_model(MODEL.to_bytes()) == onesum.hash_model(MODEL)
    assert MODEL.digest == pickle.loads(pickle.dumps(MODEL)).digest
    for convert in LAYOUTS.values():
        converted = {name: convert(array) for name, array in reversed(TENSORS.items())}
        assert onesum.ModelFile(converted, settings=SETTINGS).to_bytes() == MODEL.to_bytes()
    with pytest.raises(ValueError, match="must contain its own"):
        onesum.ModelFile(b"another format", settings=SETTINGS)


def test_a_device_trains_on_the_model_of_its_check_in(
    cluster: onesum.LocalCluster, device: onesum.Device
) -> None:
    trainer = cluster.client
    # The cache is down, so the aggregators answer.
    client = onesum.Client(
        trainer.trust, trainer.urls, download_urls=trainer.urls[0] + "/absent", retry_timeout=0
    )
    client = pickle.loads(pickle.dumps(client))
    check_in = client.check_in(device)
    assert (check_in.is_selected, check_in.round_number) == (False, None)
    assert 0 < check_in.return_in_seconds <= 60
    with pytest.raises(ValueError, match="check in again"):
        client.fetch_model(check_in)

    for number in (1, 2):
        trainer.publish_model(number, MODEL)
    with pytest.raises(onesum.ModelConflictError):
        trainer.publish_model(2, onesum.ModelFile(TENSORS))
    while not (check_in := client.check_in(device)).is_selected:
        pass
    assert (check_in.round_number, check_in.opens_in_seconds) == (1, 0)
    assert check_in.upload_in_seconds is not None
    assert 300 <= check_in.upload_in_seconds < ROUND_SECONDS
    model = client.fetch_model(check_in)
    assert model.settings == SETTINGS
    change = {"weight": model.load_tensors()["weight"]}
    update = SCHEMA.encode(change, weight=1, device=device, model=model)
    assert client.submit(device, update, round_number=check_in.round_number).round_number == 1

    # What a restarted trainer can learn.
    assert cluster.close_round() == 1
    assert trainer.fetch_result(1).model_digest == MODEL.digest
    assert trainer.fetch_model(1, MODEL.digest).to_bytes() == MODEL.to_bytes()
    while (schedule := trainer.fetch_schedule()).pending_round_number < 2:
        pass
    assert (schedule.open_round_number, schedule.model_digests) == (2, {2: MODEL.digest})
    assert (schedule.is_selected(1, device), schedule.is_selected(2, device)) == (None, True)
    client.wait_for_upload_time(check_in, timeout=120)
    with pytest.raises(ValueError, match="announced at most"):
        client.check_in(device, training_seconds=8 * ROUND_SECONDS)


@pytest.fixture
def sample(cluster: onesum.LocalCluster, device: onesum.Device, tmp_path: Path) -> dict[str, Any]:
    """Returns the manual's functions, once round 1 has its model and selects `device`."""
    page, script = REPOSITORY_DIRECTORY / "docs/training.md", tmp_path / "sample.py"
    section = page.read_text("utf-8").partition("## Devices")[2]
    script.write_text(section.partition("```python\n")[2].partition("```")[0])
    sample = runpy.run_path(str(script))
    cluster.client.publish_model(1, onesum.ModelFile(TENSORS, settings='{"learning_rate": 0.1}'))
    while not cluster.client.check_in(device).is_selected:
        pass
    return sample


def test_the_manual_s_device_discards_a_late_update(
    cluster: onesum.LocalCluster, device: onesum.Device, sample: dict[str, Any]
) -> None:
    def train_too_slowly(*_: object) -> object:
        cluster.close_round()
        return {"weight": TENSORS["weight"]}

    assert sample["join_round"](cluster.client, SCHEMA, device, train_too_slowly) > 0
    assert cluster.client.fetch_result(1, timeout=120).member_count == 0


def test_the_manual_s_device_continues_if_another_process_has_joined_its_round(
    cluster: onesum.LocalCluster, device: onesum.Device, sample: dict[str, Any]
) -> None:
    def train_beside_another_process(*_: object) -> object:
        model = cluster.client.fetch_model(cluster.client.check_in(device))
        change = {"weight": TENSORS["weight"]}
        cluster.client.submit(device, SCHEMA.encode(change, weight=1, device=device, model=model))
        return {"weight": TENSORS["weight"] / 2}

    client = MagicMock(wraps=cluster.client, wait_for_upload_time=MagicMock())
    sample["join_round"](client, SCHEMA, device, train_beside_another_process)
    client.submit.assert_called_once()


def test_the_manual_s_device_sends_no_zero_update_in_place_of_a_repeated_one(
    cluster: onesum.LocalCluster, device: onesum.Device, sample: dict[str, Any]
) -> None:
    client = MagicMock(wraps=cluster.client, wait_for_upload_time=MagicMock())
    cluster.client.publish_model(2, MODEL)
    change = {"weight": TENSORS["weight"]}

    def submit_change(member: onesum.Device) -> None:
        update = SCHEMA.encode(change, weight=1, device=member, model=MODEL)
        cluster.client.submit(member, update, round_number=1)

    # An abort of round 1 would free the change.
    with ThreadPoolExecutor(50) as pool:
        list(pool.map(submit_change, cluster.enroll_devices(onesum.MIN_MEMBER_COUNT)))
    for round_number, member_count in [(1, onesum.MIN_MEMBER_COUNT + 1), (2, 0)]:
        while client.submit.call_count < round_number:
            sample["join_round"](client, SCHEMA, device, lambda *_: change)
        cluster.close_round()
        assert cluster.client.fetch_result(round_number, timeout=120).member_count == member_count


def run_command(cluster, *arguments):
    options = ["--trust", cluster.directory / "trust.toml", f"--url={cluster.client.urls[0]}"]
    command = [sys.executable, "-m", "onesum", *arguments, *options]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_a_pytorch_file_names_its_published_model_and_is_exported_again(cluster, device, tmp_path):
    tensor = {"dtype": "F32", "shape": [2, 3], "data_offsets": [0, 24]}
    header = {"__metadata__": {"format": "pt"}, "weight": tensor}
    text = json.dumps(header, separators=(",", ":")).encode()
    text += b" " * (-len(text) % 8)
    original, exported = tmp_path / "original", tmp_path / "exported"
    original.write_bytes(len(text).to_bytes(8, "little") + text + TENSORS["weight"].tobytes())
    (tmp_path / "schema.json").write_text(SCHEMA.to_json())
    downloads = ["--model", tmp_path / "download", "--export-pytorch", exported]
    submission = ["submit", original, "--model", original, "--schema", tmp_path / "schema.json"]
    submission += ["--device", device.path, "--receipt", tmp_path / "receipt"]
    for arguments in (
        ["publish-model", original, "--trainer-key", cluster.directory / "authority/trainer.key"],
        ["check-in", "--device", device.path, "--training-seconds=0", "--wait", *downloads],
        submission,
        submission,
    ):
        process = run_command(cluster, *arguments)
        assert process.returncode == 0, process.stderr
    assert exported.read_bytes() == original.read_bytes()


def test_a_misshapen_model_is_refused_and_leaves_its_round_free(cluster, tmp_path):
    tensors = TENSORS | {"weight": np.ones((3, 2), np.float32)}
    model, client = onesum.ModelFile(tensors), cluster.client
    message = r'"weight" has shape \[3, 2\], but the task.s schema has \[2, 3\]'
    with pytest.raises(ValueError, match=message):
        client.publish_model(60, model)
    for form in (tensors, model, model.to_bytes()):
        with pytest.raises(ValueError, match=message):
            client.assign_model(60, form)

    (tmp_path / "model").write_bytes(model.to_bytes())
    key_path = cluster.directory / "authority/trainer.key"
    for command in ("publish-model", "set-model"):
        process = run_command(
            cluster, command, tmp_path / "model", "--round=60", "--trainer-key", key_path
        )
        assert process.returncode == 1
        assert re.search(message, process.stderr), process.stderr

    # The aggregators check the file of a trainer whose trust file lacks the schema.
    text = (cluster.directory / "trust.toml").read_text()
    (tmp_path / "trust.toml").write_text(re.sub(r"(?m)^schema = .*$", "", text))
    trainer = onesum.Client(tmp_path / "trust.toml", client.urls, trainer_key=key_path)
    with pytest.raises(onesum.RefusedError, match=message):
        trainer.publish_model(60, model)

    assert client.fetch_schedule().model_digests == {}
    client.publish_model(60, onesum.ModelFile(TENSORS | {"weight": np.ones((2, 3), np.float16)}))
