"""The manual's trainer, and devices that arrive before it."""

import runpy
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from support import REPOSITORY_DIRECTORY, ROUND_SECONDS, submit_all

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
