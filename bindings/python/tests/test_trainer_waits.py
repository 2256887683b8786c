"""A `Trainer` that meets an outage, a failed cache, or rounds that never end."""

import socket
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import pytest
from support import ROUND_SECONDS
from test_lineage import MODEL, SCHEMA, TIMEOUT_SECONDS, wait_for_model, wait_until

import onesum
import onesum.trainer
from onesum._published_files import PublishedFiles


@pytest.fixture(scope="module")
def cluster() -> Iterator[onesum.LocalCluster]:
    with onesum.LocalCluster(2, round_seconds=ROUND_SECONDS, has_models=False) as cluster:
        yield cluster


def start_thread(function: Callable[[], Any]) -> Future[Any]:
    """The thread is a daemon, because a trainer waits for a stopped cluster forever."""
    future = Future[Any]()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:  # noqa: BLE001
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


def create_client(cluster: onesum.LocalCluster, **options: Any) -> onesum.Client:
    return onesum.Client(cluster.trust_path, cluster.client.urls, **options)


def start_step(
    client: onesum.Client, directory: Path, schema: onesum.Schema = SCHEMA
) -> Future[Any]:
    def record_step() -> onesum.TrainingStep:
        trainer = onesum.Trainer(client, schema, state_directory=directory, initial_model=MODEL)
        return next(trainer.iterate_steps())

    return start_thread(record_step)


def test_a_trainer_of_a_named_task_starts_during_an_outage(
    cluster: onesum.LocalCluster, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    task_id = cluster.create_task("outage", SCHEMA).trust.task_id
    names = [name for name in cluster.node_names if name.startswith("aggregator")]
    for name in names:
        cluster.kill_node(name)
    try:
        client = create_client(cluster, task="outage", retry_timeout=0)
        with pytest.raises(onesum.UnavailableError):
            client.fetch_open_round()
        step = start_step(client, tmp_path)
        wait_until(lambda: "will retry" in caplog.text or step.done())
    finally:
        for name in names:
            cluster.start_node(name)
    wait_for_model(create_client(cluster, task="outage", retry_timeout=120), 1)
    cluster.close_round("outage")
    assert step.result(TIMEOUT_SECONDS).round_number == 1
    assert client.trust.task_id == task_id


def test_every_aggregator_serves_a_reshape_once_it_has_returned(
    cluster: onesum.LocalCluster,
) -> None:
    cluster.create_task("reshaped", onesum.Schema(MODEL, clip=2, max_weight=1, noise_multiplier=0))
    clients = [
        onesum.Client(cluster.trust_path, [url], task="reshaped") for url in cluster.client.urls
    ]
    for client in clients:
        client.fetch_schedule()
    cluster.client.reshape_task("reshaped", SCHEMA)
    for client in clients:
        client._check_schema(SCHEMA)


def test_a_trainer_names_the_idle_rounds_before_its_schema(
    cluster: onesum.LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(onesum.trainer, "_SCHEDULE_INTERVAL_SECONDS", 0.5)
    monkeypatch.setattr(onesum.trainer, "_IDLE_TIMEOUT_SECONDS", 0.1, raising=False)
    client = cluster.create_task(
        "idle", onesum.Schema(MODEL, clip=2, max_weight=1, noise_multiplier=0)
    )
    client.fetch_open_round()
    assert cluster.client.reshape_task("idle", SCHEMA).first_round_number == 9
    with pytest.raises(onesum.LineageError, match="`onesum close` for rounds 1 to 8"):
        start_step(client, tmp_path).result(60)
    for _ in range(8):
        cluster.close_round("idle")
    wait_until(lambda: client.fetch_schedule().open_round_number == 9)
    step = start_step(client, tmp_path)
    wait_for_model(client, 9)
    cluster.close_round("idle")
    assert step.result(TIMEOUT_SECONDS).round_number == 9


@pytest.mark.parametrize("is_retired", [False, True])
def test_a_trainer_falls_back_from_a_cache_that_it_retries_for_long(
    is_retired: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The trust file has the schema, so the outcome is the first request to the cache."""
    monkeypatch.setattr(onesum.trainer, "_SCHEDULE_INTERVAL_SECONDS", 0.5)
    # The trainer's first wait for a final outcome is shorter than `retry_timeout` too.
    monkeypatch.setattr(onesum.trainer, "_FINAL_OUTCOME_TIMEOUT_SECONDS", 1.0)
    with (
        onesum.LocalCluster(SCHEMA, round_seconds=ROUND_SECONDS) as cluster,
        socket.socket() as closed_port,
    ):
        closed_port.bind(("127.0.0.1", 0))
        cache_url = f"http://127.0.0.1:{closed_port.getsockname()[1]}"
        step = start_step(
            create_client(cluster, download_urls=[cache_url], retry_timeout=5), tmp_path
        )
        wait_for_model(cluster.client, 1)
        if is_retired:
            cluster.client.retire_task("default")
        cluster.close_round()
        assert step.result(90).round_number == 1


def test_a_failure_to_publish_is_retried_and_blocks_no_final_round(
    cluster: onesum.LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, failure_count = cluster.create_task("refused", SCHEMA), 1

    def restore_files(*_: object) -> None:
        nonlocal failure_count
        if failure_count > 0:
            failure_count -= 1
            raise ValueError("the round has another schema")

    monkeypatch.setattr(PublishedFiles, "restore_files", restore_files)
    step = start_step(client, tmp_path)
    wait_until(lambda: step.done() or 3 in client.fetch_schedule().model_digests)
    cluster.close_round("refused")
    assert step.result(TIMEOUT_SECONDS).round_number == 1

    failure_count = 100
    cluster.close_round("refused")
    wait_until(lambda: client.fetch_schedule().pending_round_number == 3)
    assert start_step(client, tmp_path).result(TIMEOUT_SECONDS).round_number == 2
    with pytest.raises(ValueError, match="another schema"):
        start_step(client, tmp_path).result(TIMEOUT_SECONDS)
