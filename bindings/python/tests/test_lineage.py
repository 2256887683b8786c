"""`Trainer` and `verify-model` on a cluster, and `Simulation`, with the scripts of docs/training.md."""

import json
import logging
import os
import resource
import runpy
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from threading import Thread
from typing import Any

import numpy as np
import pytest
from support import POLL_SECONDS, REPOSITORY_DIRECTORY, ROUND_SECONDS, THREAD_COUNT, submit_all

import onesum

MANUAL = (REPOSITORY_DIRECTORY / "docs/training.md").read_text("utf-8")
MODEL = {"weight": np.zeros(4, np.float32)}
SCHEMA = onesum.Schema(MODEL, clip=1, max_weight=1, noise_multiplier=0, metrics={"loss": 10.0})
TARGET = np.array([0.5, -0.25, 0.125, 1], np.float32)
TIMEOUT_SECONDS = 300


def read_script(heading: str) -> str:
    return MANUAL.partition(heading)[2].partition("```python\n")[2].partition("```")[0]


def encode_step(model: onesum.ModelFile, device: onesum.Device) -> onesum.EncodedUpdate:
    """Goes half of the way to `TARGET`."""
    error = TARGET - model.load_tensors()["weight"]
    metrics = {"loss": float(error @ error)}
    return SCHEMA.encode(
        {"weight": error / 2}, weight=1, device=device, model=model, metrics=metrics
    )


def run_device(client: onesum.Client, device: onesum.Device) -> None:
    check_in = client.check_in(device)
    update = encode_step(client.fetch_model(check_in), device)
    client.submit(device, update, round_number=check_in.round_number)


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(POLL_SECONDS)


def wait_for_model(client: onesum.Client, number: int) -> onesum.ModelFile:
    wait_until(lambda: number in client.fetch_schedule().model_digests)
    return client.fetch_model(number, client.fetch_schedule().model_digests[number])


def verify_model(directory: Path, *options: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "onesum", "verify-model", "final.safetensors", *options]
    return subprocess.run(
        [*command, "--archive=lineage"], cwd=directory, capture_output=True, text=True, check=False
    )


def write_inputs(directory: Path, script: str) -> None:
    (directory / "train.py").write_text(script)
    (directory / "schema.json").write_text(SCHEMA.to_json())
    (directory / "initial.safetensors").write_bytes(onesum.ModelFile(MODEL).to_bytes())


def test_the_manual_s_script_outlasts_a_kill_an_abort_and_an_outage(tmp_path: Path) -> None:
    """Set ONESUM_OUTAGE_SECONDS for a longer outage than the client's `retry_timeout` needs."""
    script = read_script("## The trainer").replace("sum_count=100", "sum_count=2")
    assert len(script.splitlines()) < 30
    with onesum.LocalCluster(SCHEMA, round_seconds=ROUND_SECONDS) as cluster:
        client = onesum.Client(cluster.trust_path, cluster.client.urls, retry_timeout=120)
        devices = cluster.enroll_devices(onesum.MIN_MEMBER_COUNT)
        write_inputs(tmp_path, script.replace('"https://onesum.example"', repr(client.urls)))
        shutil.copy(cluster.trust_path, tmp_path)
        environment = {**os.environ, "ONESUM_TRAINER_KEY": str(cluster.trainer_key_path)}
        log_path = tmp_path / "trainer.log"

        def start_trainer() -> subprocess.Popen[bytes]:
            with log_path.open("ab") as log:
                command = [sys.executable, "train.py"]
                return subprocess.Popen(command, cwd=tmp_path, env=environment, stderr=log)

        def run_round(number: int, members: list[onesum.Device]) -> None:
            model = wait_for_model(client, number)
            submit_all(client, members, [encode_step(model, device) for device in members])
            assert cluster.close_round() == number

        trainer = start_trainer()
        try:
            run_round(1, devices)
            wait_for_model(client, 2)
            trainer.kill()
            trainer.wait()
            run_round(2, [])
            assert client.fetch_result(2).abort_reason == "too_few_members"

            for name in cluster.node_names:
                cluster.kill_node(name)
            trainer = start_trainer()
            wait_until(lambda: "will retry" in log_path.read_text())
            time.sleep(float(os.environ.get("ONESUM_OUTAGE_SECONDS", "0")))
            for name in cluster.node_names:
                cluster.start_node(name)
            run_round(3, devices)
            assert trainer.wait(TIMEOUT_SECONDS) == 0, log_path.read_text()
        finally:
            trainer.kill()
        assert client.fetch_schedule().model_digests == {}

    verification = verify_model(tmp_path, "--trust=trust.toml", "--json")
    assert verification.returncode == 0, verification.stderr
    report = json.loads(verification.stdout)
    assert (report["sum_count"], report["aborted_count"]) == (2, 1)
    assert "follows from 2 certified sums" in verify_model(tmp_path).stdout

    model_path = tmp_path / "final.safetensors"
    tensors = onesum.ModelFile(model_path.read_bytes()).load_tensors()
    np.testing.assert_allclose(tensors["weight"], 0.02 * np.sign(TARGET), rtol=0.03)
    tensors["weight"][2] = np.nextafter(tensors["weight"][2], np.float32(1))
    model_path.write_bytes(onesum.ModelFile(tensors).to_bytes())
    verification = verify_model(tmp_path)
    assert verification.returncode == 1
    assert 'in 1 of its values, first in tensor "weight" at flat index 2' in verification.stderr


def test_a_round_of_another_trainer_is_skipped_and_named(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    other_model = onesum.ModelFile({"weight": TARGET / 2})
    with onesum.LocalCluster(SCHEMA, round_seconds=ROUND_SECONDS) as cluster:
        client, devices = cluster.client, cluster.enroll_devices(onesum.MIN_MEMBER_COUNT)
        trainer = onesum.Trainer(
            client, SCHEMA, state_directory=tmp_path, initial_model=MODEL, lead_round_count=1
        )
        steps = trainer.iterate_steps()
        with ThreadPoolExecutor(1) as executor:
            first_step = executor.submit(next, steps)
            wait_for_model(client, 1)
            client.publish_model(2, other_model)
            cluster.close_round()
        assert first_step.result().abort_reason == "too_few_members"
        submit_all(client, devices, [encode_step(other_model, device) for device in devices])
        cluster.close_round()
        with caplog.at_level(logging.WARNING):
            step = next(steps)
    assert other_model.digest in (step.skip_reason or "")
    assert "skips round 2" in caplog.text
    assert (trainer.sum_count, trainer.model.digest) == (0, onesum.ModelFile(MODEL).digest)


def test_the_manual_s_script_runs_on_a_simulation_with_one_changed_line(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    lines = read_script("## The trainer").splitlines(keepends=True)
    changed_line = read_script("## Simulation")
    write_inputs(tmp_path, "".join(changed_line if "Client(" in line else line for line in lines))
    (tmp_path / "device.py").write_text(read_script("## Devices"))
    monkeypatch.chdir(tmp_path)

    class SchemaWithMetrics:
        """The manual's device reports no metric."""

        encode = staticmethod(partial(SCHEMA.encode, metrics={"loss": 0.0}))

    def train(tensors: dict[str, Any], _settings: str) -> dict[str, Any]:
        return {"weight": TARGET - tensors["weight"]}

    join_round = runpy.run_path("device.py")["join_round"]
    run = lambda client, device: join_round(client, SchemaWithMetrics, device, train)
    trainer = runpy.run_path("train.py", {"run_device": run})["trainer"]
    assert trainer.sum_count == 100
    np.testing.assert_allclose(trainer.model.load_tensors()["weight"][1:3], TARGET[1:3], atol=0.02)
    assert "simulation" in verify_model(tmp_path).stderr


def create_trainer(directory: Path, **options: Any) -> onesum.Trainer:
    simulation = onesum.Simulation(SCHEMA, device_count=3, run_device=run_device, thread_count=2)
    return onesum.Trainer(simulation, SCHEMA, state_directory=directory, **options)


@pytest.mark.parametrize(("lead", "expected_shares"), [(1, [4, 6, 7]), (2, [4, 8, 10])])
def test_a_mean_reaches_the_model_of_the_round_after_the_lead(
    tmp_path: Path, lead: int, expected_shares: list[int]
) -> None:
    trainer = create_trainer(tmp_path, initial_model=MODEL, lead_round_count=lead)
    steps = []
    for step, share in zip(trainer.iterate_steps(3), expected_shares, strict=True):
        steps.append((step.round_number, step.member_count, step.total_weight))
        actual = trainer.model.load_tensors()["weight"]
        np.testing.assert_allclose(actual, TARGET * share / 8, atol=1e-4)
    assert steps == [(1, 3, 3), (2, 3, 3), (3, 3, 3)]


def test_a_restart_keeps_the_optimizer_its_moments_and_the_settings(tmp_path: Path) -> None:
    options = {"initial_model": MODEL, "optimizer": onesum.FedAvg(momentum=0.5), "settings": "fast"}
    expected = create_trainer(tmp_path / "whole", lead_round_count=1, **options).run(4)
    create_trainer(tmp_path / "split", lead_round_count=1, **options).run(2)
    actual = create_trainer(tmp_path / "split", lead_round_count=1).run(4)
    assert actual.settings == "fast"
    np.testing.assert_allclose(
        actual.load_tensors()["weight"], expected.load_tensors()["weight"], atol=1e-4
    )


def test_other_threads_can_run_the_devices_of_a_simulation(tmp_path: Path) -> None:
    simulation: Any = onesum.Simulation(SCHEMA, device_count=20)
    trainer = onesum.Trainer(simulation, SCHEMA, state_directory=tmp_path, initial_model=MODEL)
    first_device = simulation.devices[0]
    assert not simulation.check_in(first_device).is_selected
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        steps = executor.submit(list, trainer.iterate_steps(1))
        wait_until(lambda: simulation.check_in(first_device).is_selected)
        wrong_update = encode_step(onesum.ModelFile({"weight": TARGET}), first_device)
        refusal = executor.submit(simulation.submit, first_device, wrong_update).exception()
        list(executor.map(partial(run_device, simulation), simulation.devices))
    assert isinstance(refusal, onesum.WrongModelError)
    (step,) = steps.result()
    assert step.metrics["loss"] == pytest.approx(TARGET @ TARGET, abs=1e-3)
    with pytest.raises(onesum.RoundClosedError):
        simulation.submit(first_device, wrong_update, round_number=1)


def test_a_simulated_device_can_fetch_its_round_s_schema(tmp_path: Path) -> None:
    def run_device(client: onesum.Client, device: onesum.Device) -> None:
        check_in = client.check_in(device)
        schema, model = client.fetch_schema(check_in.round_number), client.fetch_model(check_in)
        options = {"weight": 1, "device": device, "model": model, "metrics": {"loss": 2}}
        client.submit(device, schema.encode({"weight": TARGET}, **options))

    simulation = onesum.Simulation(SCHEMA, device_count=2, run_device=run_device)
    trainer = onesum.Trainer(simulation, SCHEMA, state_directory=tmp_path, initial_model=MODEL)
    np.testing.assert_allclose(trainer.run(1).load_tensors()["weight"], TARGET, atol=1e-4)


def test_a_simulated_round_without_members_is_aborted(tmp_path: Path) -> None:
    simulation = onesum.Simulation(SCHEMA, run_device=lambda *_: None)
    trainer = onesum.Trainer(simulation, SCHEMA, state_directory=tmp_path, initial_model=MODEL)
    assert next(trainer.iterate_steps()).abort_reason == "too_few_members"
    assert trainer.sum_count == 0


def test_unusable_arguments_and_directories_are_refused(tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="needs an initial model"):
        create_trainer(tmp_path)
    with pytest.raises(ValueError, match="lead_round_count is 0"):
        create_trainer(tmp_path, lead_round_count=0)
    with pytest.raises(ValueError, match=r"FedAdam\(learning_rate=NaN"):
        onesum.FedAdam(float("nan"))
    other_schema = onesum.Schema(MODEL, clip=2, max_weight=1, noise_multiplier=0)
    with pytest.raises(onesum.SchemaMismatchError):
        onesum.Trainer(onesum.Simulation(SCHEMA, 1), other_schema, state_directory=tmp_path)

    first, second = create_trainer(tmp_path, initial_model=MODEL), create_trainer(tmp_path)
    first.run(1)
    with pytest.raises(onesum.LineageError, match="another trainer"):
        second.run(1)
    with pytest.raises(onesum.LineageError, match="another task, schema or simulation"):
        onesum.Trainer(onesum.Simulation(other_schema, 1), other_schema, state_directory=tmp_path)


def test_a_sum_whose_write_failed_is_not_counted(tmp_path: Path) -> None:
    """Earlier configurations make the manifest the only file of the step that exceeds the size limit."""
    max_file_size = 1 << 20
    for settings in ("x" * max_file_size, ""):
        onesum._native.Lineage(tmp_path, SCHEMA, None, onesum.ModelFile(MODEL), None, settings)
    trainer = create_trainer(tmp_path)
    model = trainer.run(1)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_size, limits[1]))
    try:
        with pytest.raises(onesum.FileError, match=r"lineage\.json"):
            trainer.run(2)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert (trainer.sum_count, trainer.run(1).digest) == (1, model.digest)


def test_a_step_whose_write_failed_gives_no_model_to_publish(tmp_path: Path) -> None:
    """The settings make the manifest the only file of the step that exceeds the size limit."""
    model, max_file_size = onesum.ModelFile(MODEL), 1 << 20
    lineage = onesum._native.Lineage(tmp_path, SCHEMA, None, model, None, "x" * max_file_size)
    schema = onesum.Schema(MODEL, clip=3, max_weight=3, noise_multiplier=0)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_size, limits[1]))
    try:
        with pytest.raises(onesum.FileError, match=r"lineage\.json"):
            lineage.record_reshape(schema, model)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert lineage.find_published_model(schema.digest) is None
    with pytest.raises(onesum.LineageError, match="a failed write"):
        lineage.record_reshape(schema, model)
    onesum._native.Lineage(tmp_path, SCHEMA, None, None, None, None).record_reshape(schema, model)


ADAPTIVE_SCHEMA = onesum.Schema(
    MODEL, clip=1, clip_norm=1, max_weight=1, noise_multiplier=0, metrics={"is_clipped": 1}
)


def encode_change(model: onesum.ModelFile, device: onesum.Device, norm: float):
    change = {"weight": np.full(4, norm / 2, np.float32)}
    return ADAPTIVE_SCHEMA.encode(change, weight=1, device=device, model=model.digest)


def test_adaptive_clipping_finds_the_quantile_and_continues_after_a_restart(tmp_path: Path) -> None:
    def run_device(simulation: onesum.Simulation, device: onesum.Device) -> None:
        model = simulation.fetch_model(simulation.check_in(device))
        norm = 0.01 * (1 + simulation.devices.index(device))
        simulation.submit(device, encode_change(model, device, norm))

    def open_trainer(**options: Any) -> onesum.Trainer:
        simulation = onesum.Simulation(ADAPTIVE_SCHEMA, run_device=run_device)
        return onesum.Trainer(simulation, ADAPTIVE_SCHEMA, state_directory=tmp_path, **options)

    clipping = onesum.AdaptiveClipping(0.75, learning_rate=0.3)
    open_trainer(initial_model=MODEL, clipping=clipping).run(30)
    trainer = open_trainer()
    before = trainer.run(69).load_tensors()["weight"]
    change = trainer.run(70).load_tensors()["weight"] - before
    clip_norm = trainer.published_model.clip_norm
    assert 0.145 < clip_norm < 0.165
    expected = np.minimum(0.01 * np.arange(1, 21), clip_norm).mean() / 2
    np.testing.assert_allclose(change, expected, rtol=0.01)

    with pytest.raises(ValueError, match="is_clipped"):
        onesum.Trainer(
            onesum.Simulation(SCHEMA),
            SCHEMA,
            state_directory=tmp_path / "other",
            initial_model=MODEL,
            clipping=clipping,
        )


def test_a_clip_norm_that_the_schema_would_reduce_is_not_assigned(tmp_path: Path) -> None:
    schema = onesum.Schema(
        MODEL, clip=1, clip_norm=200, max_weight=1, noise_multiplier=0, metrics={"is_clipped": 1}
    )
    assert schema.clip_norm == 2
    stored = onesum.Schema.from_json(json.dumps(json.loads(schema.to_json()) | {"clip_norm": 200}))
    model, message = onesum.ModelFile(MODEL, clip_norm=0.5), "a schema whose clip_norm is 2$"
    with onesum.LocalCluster(stored, round_seconds=ROUND_SECONDS) as cluster:
        client = cluster.client
        with pytest.raises(ValueError, match=message):
            client.publish_model(1, model)
        with pytest.raises(ValueError, match=message):
            client.assign_model(1, model.digest)
        clipping = onesum.AdaptiveClipping()
        with pytest.raises(ValueError, match=message):
            onesum.Trainer(
                client, stored, state_directory=tmp_path, initial_model=MODEL, clipping=clipping
            )
        client.publish_model(1, onesum.ModelFile(MODEL))
        number = client.reshape_task("default", schema).first_round_number
        client.publish_model(number, model)
        assert client.is_model_stored(number, model.digest)


def test_rounds_close_at_the_trainers_target_and_their_16_bit_models_verify(tmp_path: Path) -> None:
    with onesum.LocalCluster(ADAPTIVE_SCHEMA) as cluster:
        client, devices = cluster.client, cluster.enroll_devices(1_000)
        trainer = onesum.Trainer(
            client,
            ADAPTIVE_SCHEMA,
            state_directory=tmp_path / "lineage",
            initial_model={"weight": np.full(4, 0.1, np.float32)},
            clipping=onesum.AdaptiveClipping(learning_rate=1),
            published_dtype="float16",
            lead_round_count=1,
            target_member_count=1_000,
            duration_seconds=ROUND_SECONDS,
        )
        # After a failure, the trainer would wait for the stopped cluster forever.
        training = Thread(target=trainer.run, args=[2], daemon=True)
        training.start()
        clip_norms = []
        for number in (1, 2):
            model = wait_for_model(client, number)
            assert model.load_tensors()["weight"].dtype == np.float16
            assert model.load_tensors(dtype="float32")["weight"].dtype == np.float32
            clip_norms.append(model.clip_norm)

            def join_round(device: onesum.Device, model=model, number=number) -> None:
                update = encode_change(model, device, 2 if number == 1 else -2)
                client.submit(device, update, round_number=number)

            with ThreadPoolExecutor(THREAD_COUNT) as pool:
                list(pool.map(join_round, devices))
        training.join(TIMEOUT_SECONDS)
        final_model = trainer.model
        mean = ADAPTIVE_SCHEMA.decode(client.fetch_result(2)).tensors["weight"]

    assert clip_norms == [1, pytest.approx(5 / 3, rel=0.005)]
    np.testing.assert_allclose(mean, -clip_norms[1] / 2, rtol=1e-3)
    expected = 0.1 + (clip_norms[0] - clip_norms[1]) / 2
    np.testing.assert_allclose(final_model.load_tensors()["weight"], expected, rtol=1e-3)
    for model in (final_model, trainer.published_model):
        (tmp_path / "final.safetensors").write_bytes(model.to_bytes())
        assert verify_model(tmp_path).returncode == 0
