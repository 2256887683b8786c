"""What a team learns about its run: standard errors, learning curves and the privacy that it cost."""

import json
import subprocess
import sys
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pytest
from support import ROUND_SECONDS, submit_all
from tensorboard.backend.event_processing.plugin_event_accumulator import EventAccumulator
from tensorboard.util.tensor_util import make_ndarray
from test_lineage import MODEL, SCHEMA, run_device, wait_for_model

import onesum


def run_command(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "onesum", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_tensorboard_gets_each_sum_also_after_a_restart(tmp_path: Path) -> None:
    steps = []
    for sum_count in (2, 4):
        trainer = onesum.Trainer(
            onesum.Simulation(SCHEMA, device_count=5, run_device=run_device),
            SCHEMA,
            state_directory=tmp_path / "lineage",
            initial_model=MODEL,
            lead_round_count=1,
            tensorboard_directory=tmp_path / "curves",
        )
        steps += trainer.iterate_steps(sum_count)
    events = EventAccumulator(str(tmp_path / "curves"))
    events.Reload()
    expected_curves = {
        "metrics/loss": [step.metrics["loss"] for step in steps],
        "standard_errors/loss": [step.metric_standard_errors["loss"] for step in steps],
        "round/member_count": [5] * 4,
    }
    for tag, expected in expected_curves.items():
        points = {event.step: make_ndarray(event.tensor_proto) for event in events.Tensors(tag)}
        assert list(points) == [1, 2, 3, 4]
        np.testing.assert_allclose(list(points.values()), expected, rtol=1e-6)


def test_a_run_s_privacy_and_metrics_follow_from_its_certified_rounds(tmp_path: Path) -> None:
    """Three rounds have sums, and each device joins two of them. Round 2 is aborted."""
    metrics = {"loss": 4.0, "loss_squared": 16.0}
    schema = onesum.Schema(
        MODEL, clip=1, clip_norm=1, max_weight=1, noise_multiplier=1, metrics=metrics
    )
    archive, generator = tmp_path / "lineage", np.random.default_rng(0)
    with (
        ThreadPoolExecutor(1) as executor,
        onesum.LocalCluster(schema, round_seconds=ROUND_SECONDS) as cluster,
    ):
        client, devices = cluster.client, cluster.enroll_devices(1500)
        trainer = onesum.Trainer(client, schema, state_directory=archive, initial_model=MODEL)
        training = executor.submit(list, trainer.iterate_steps(3))
        cohorts = [devices[:1000], [], devices[500:], devices[:500] + devices[1000:]]
        for number, members in enumerate(cohorts, 1):
            model = wait_for_model(client, number)
            updates = [
                schema.encode(MODEL, weight=1, device=device, model=model, metrics={"loss": loss})
                for device, loss in zip(members, generator.uniform(1, 3, 1000), strict=False)
            ]
            submit_all(client, members, updates)
            cluster.close_round()
        step = training.result()[-1]
        assert abs(step.metrics["loss"] - 2) < 6 * step.metric_standard_errors["loss"] < 1.5

        options = ["--trust", cluster.trust_path, "--url", client.urls[1]]
        page = urlsplit(run_command("status", "--page-url", *options).stdout.strip())
        [key] = parse_qs(page.fragment)["key"]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{page.netloc}/v2/tasks/{key}/rounds/4/metrics") as reply:
            expected = {"metrics": step.metrics, "standard_errors": step.metric_standard_errors}
            assert json.load(reply) == expected

    def read_report() -> dict[str, object]:
        return json.loads(run_command("privacy", "--archive", archive, "--json").stdout)

    assert read_report() == {
        "zcdp": pytest.approx(schema.compute_guarantee(2).zcdp),
        "epsilon": pytest.approx(schema.compute_guarantee(2).compute_epsilon(1e-10)),
        "delta": 1e-10,
        "round_count": 3,
        "device_count": 1500,
        "max_rounds_per_device": 2,
        "min_separation": 1,
        "unlisted_rounds": [],
        "gap_rounds": [],
    }

    (archive / "rounds/4.members").replace(archive / "rounds/3.members")
    refusal = run_command("privacy", "--archive", archive)
    assert (refusal.returncode, "round 3" in refusal.stderr) == (1, True)
    (archive / "rounds/3.members").unlink()
    report = read_report()
    assert report["unlisted_rounds"] == [3, 4]
    assert report["zcdp"] == pytest.approx(schema.compute_guarantee(3).zcdp)
