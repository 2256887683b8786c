"""The manual's trainer, and devices that arrive before it."""

import os
import runpy
import shutil
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue
from threading import Thread
from unittest.mock import MagicMock

import numpy as np
import pytest
from support import POLL_SECONDS, REPOSITORY_DIRECTORY, ROUND_SECONDS, is_member, submit_all

import onesum

MODEL = {"weight": np.zeros(4, np.float32)}
CHANGE = {"weight": np.full(4, 0.25, np.float32)}
SCHEMA = onesum.Schema(MODEL, clip=1, max_weight=1, noise_multiplier=0)

Trainer = Callable[[onesum.Client, onesum.Schema, Path, int], None]


@pytest.fixture
def run_trainer(tmp_path: Path) -> Trainer:
    """Returns the manual's function, after saving the first model in `tmp_path`."""
    np.savez(tmp_path / "model-1.npz", weight=MODEL["weight"])
    section = (REPOSITORY_DIRECTORY / "docs/python.md").read_text("utf-8").split("## A trainer")[1]
    script = tmp_path / "trainer.py"
    script.write_text(section.partition("```python\n")[2].partition("```")[0])
    trainer: Trainer = runpy.run_path(str(script))["run_trainer"]
    return trainer


def test_the_trainer_starts_timed_rounds_and_then_leaves_the_task_idle(
    run_trainer: Trainer, tmp_path: Path
) -> None:
    with onesum.LocalCluster(SCHEMA, round_seconds=1) as cluster:
        run_trainer(cluster.client, SCHEMA, tmp_path, 2)
        # As after a crash before the last save.
        (tmp_path / "model-3.npz").unlink()
        run_trainer(cluster.client, SCHEMA, tmp_path, 2)
        assert cluster.client.fetch_result(2).model_digest == onesum.hash_model(MODEL)
        assert (tmp_path / "model-3.npz").exists()
        assert cluster.client.fetch_open_round().is_awaiting_model


def test_the_trainer_applies_each_mean_although_a_device_arrives_first(
    run_trainer: Trainer, tmp_path: Path
) -> None:
    with (
        ThreadPoolExecutor(1) as executor,
        onesum.LocalCluster(SCHEMA, round_seconds=ROUND_SECONDS) as cluster,
    ):
        client, devices = cluster.client, cluster.enroll_devices(1_000)
        nonblocking_client = onesum.Client(client.trust, client.urls, retry_timeout=0)
        for number in (1, 2):
            model = dict(np.load(tmp_path / f"model-{number}.npz"))
            change = {"weight": CHANGE["weight"] * number}
            updates = [
                SCHEMA.encode(change, weight=1, device=device, model=model) for device in devices
            ]
            with pytest.raises(onesum.InvalidUpdateError, match="the task has models"):
                client.submit(devices[0], np.zeros(SCHEMA.dimension, np.int32))
            with pytest.raises(onesum.ModelPendingError):
                nonblocking_client.submit(devices[0], updates[0])

            training = executor.submit(run_trainer, client, SCHEMA, tmp_path, number)
            submit_all(client, devices, updates)
            cluster.close_round()
            training.result()
    np.testing.assert_allclose(np.load(tmp_path / "model-3.npz")["weight"], 0.75, rtol=1e-5)


@pytest.mark.usefixtures("run_trainer")
def test_the_manual_s_device_counts_toward_the_end_of_the_wait_after_a_power_loss(
    tmp_path: Path,
) -> None:
    join_round = runpy.run_path(str(tmp_path / "trainer.py"))["join_round"]
    with onesum.LocalCluster(SCHEMA, round_seconds=ROUND_SECONDS) as cluster:
        client, devices = cluster.client, cluster.enroll_devices(onesum.MIN_MEMBER_COUNT)
        client.assign_model(1, MODEL)
        token = devices[0].begin_training()
        updates = [
            SCHEMA.encode(CHANGE, weight=1, device=device, model=MODEL) for device in devices
        ]
        results = SimpleQueue[onesum.RoundResult]()
        Thread(
            target=lambda: results.put(join_round(client, devices[0], 1, updates[0], token)),
            daemon=True,
        ).start()
        while not is_member(client, devices[0]):
            time.sleep(POLL_SECONDS)

        for name in cluster.node_names:
            cluster.kill_node(name)
        for platform_key in tomllib.loads(cluster.trust_path.read_text())["platform_keys"]:
            shutil.rmtree(f"/dev/shm/onesum-{os.geteuid()}/{platform_key}")
        for name in cluster.node_names:
            cluster.start_node(name)
        retrying_client = onesum.Client(client.trust, client.urls, retry_timeout=120)
        submit_all(retrying_client, devices[1:], updates[1:])
        cluster.close_round()
        assert results.get(timeout=120).member_count == len(devices)


@pytest.mark.usefixtures("run_trainer")
def test_the_manual_s_device_awaits_its_earlier_update_after_a_restart(
    cluster: onesum.LocalCluster, device: onesum.Device, tmp_path: Path
) -> None:
    join_round = runpy.run_path(str(tmp_path / "trainer.py"))["join_round"]
    update = np.arange(cluster.client.trust.dimension)
    receipt = cluster.client.submit(device, update)
    client = MagicMock(submit=cluster.client.submit)
    join_round(client, device, receipt.round_number, update + 1, device.begin_training())
    client.fetch_result.assert_called_with(receipt.round_number, receipt=receipt, device=device)


@pytest.mark.usefixtures("run_trainer")
def test_the_manual_s_device_joins_a_round_after_a_restore(
    cluster: onesum.LocalCluster, device: onesum.Device, tmp_path: Path
) -> None:
    join_round = runpy.run_path(str(tmp_path / "trainer.py"))["join_round"]
    client, restored = cluster.client, onesum.Device(shutil.copy(device.path, tmp_path))
    token, update = restored.begin_training(), np.arange(client.trust.dimension)
    number = client.fetch_open_round().round_number
    join_round(MagicMock(submit=client.submit), restored, number, update, token)
    assert is_member(client, restored)


@pytest.mark.usefixtures("run_trainer")
def test_the_manual_s_device_pauses_between_failed_requests(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    join_round = runpy.run_path(str(tmp_path / "trainer.py"))["join_round"]
    client, sleep = MagicMock(), MagicMock()
    client.fetch_result.side_effect = [onesum.UnavailableError("HTTP status 403"), "result"]
    monkeypatch.setitem(join_round.__globals__, "time", MagicMock(sleep=sleep))
    assert join_round(client, None, 1, None) == "result"
    sleep.assert_called_once()


def test_the_trainer_passes_a_round_whose_files_are_lost(
    run_trainer: Trainer, tmp_path: Path
) -> None:
    with onesum.LocalCluster(SCHEMA, round_seconds=ROUND_SECONDS, aggregator_count=1) as cluster:
        for _ in range(2):
            cluster.client.fetch_result(cluster.close_round())
        cluster.kill_node("aggregator-0")
        for path in cluster.directory.glob("storage/blobs-*/outcomes/0/1"):
            shutil.rmtree(path)
        cluster.start_node("aggregator-0")
        run_trainer(cluster.client, SCHEMA, tmp_path, 1)
        with pytest.raises(onesum.ResultExpiredError) as error:
            cluster.client.fetch_result(1)
    assert error.value.code == "outcome_lost"
    assert (tmp_path / "model-2.npz").exists()


def test_the_trainer_passes_an_unavailable_result_only_in_a_gap(
    run_trainer: Trainer, tmp_path: Path
) -> None:
    client = MagicMock()
    client.assign_model.side_effect = [None, onesum.RoundInGapError("a gap", 1_000_001)]
    client.fetch_result.side_effect = onesum.UnavailableError("a store is down")
    run_trainer(client, SCHEMA, tmp_path, 1)
    assert {path.stem for path in tmp_path.glob("*.npz")} == {"model-1", "model-1000001"}


def test_a_restarted_trainer_publishes_the_files_that_every_store_has_lost(tmp_path: Path) -> None:
    def create_trainer(settings: str) -> onesum.Trainer:
        return onesum.Trainer(
            cluster.client, SCHEMA, state_directory=tmp_path, initial_model=MODEL, settings=settings
        )

    def record_round(trainer: onesum.Trainer, round_number: int) -> None:
        """Closes the round once the trainer has given it and the next two a stored file."""
        with ThreadPoolExecutor(1) as executor:
            step = executor.submit(next, trainer.iterate_steps())
            try:
                deadline = time.monotonic() + 20
                while list_stored_rounds() != [*range(round_number, round_number + 3)]:
                    assert time.monotonic() < deadline, list_stored_rounds()
                    time.sleep(POLL_SECONDS)
            finally:
                cluster.close_round()
            assert step.result().round_number == round_number

    def list_stored_rounds() -> list[int]:
        digests = cluster.client.fetch_schedule().model_digests
        return [n for n in sorted(digests) if cluster.client.is_model_stored(n, digests[n])]

    with onesum.LocalCluster(SCHEMA, round_seconds=ROUND_SECONDS, aggregator_count=1) as cluster:
        first_trainer = create_trainer("first")
        record_round(first_trainer, 1)
        # The aggregator now has the file of round 2 in its memory.
        cluster.client.fetch_model(2, first_trainer.model.digest)
        for path in cluster.directory.glob("storage/blobs-*/results"):
            shutil.rmtree(path)
        assert list_stored_rounds() == []

        # Its latest model is not the lost one.
        record_round(create_trainer("second"), 2)
        assert cluster.client.fetch_model(3, first_trainer.model.digest).settings == "first"
