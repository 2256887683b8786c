"""A node's part in a round: selection, the deadline, and a schema with noise and metrics."""

import copy
import itertools
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any
from unittest.mock import MagicMock

import numpy as np
import pytest
from flwr.app import ArrayRecord, ConfigRecord, Context, Error, Message, MetricRecord, RecordDict
from flwr.serverapp import Grid
from flwr.serverapp.strategy import FedAvg
from flwr.supercore.run import Run
from support import POLL_SECONDS, ROUND_SECONDS, is_member, submit_all

import onesum
from onesum.flower import OnesumMod, OnesumStrategy, _averager, _confirmation, _outage, name_tensors
from onesum.flower._instruction import RECORD_KEY, Instruction
from onesum.flower._model import hash_train_message

MODEL = [np.full(4, 100, np.float32)]
SCHEMA = onesum.Schema(
    name_tensors(MODEL),
    clip=1,
    clip_norm=1,
    max_weight=1,
    noise_multiplier=0.001,
    metrics={"loss": 4, "is_clipped": 1},
)
METRICS: dict[str, Any] = {"num-examples": 7, "loss": 2.5, "accuracy": 0.5}

Handler = Callable[[Message, Context], Message]

pytestmark = pytest.mark.usefixtures("set_task_identity")


@pytest.fixture(scope="module")
def cluster() -> Iterator[onesum.LocalCluster]:
    with onesum.LocalCluster(SCHEMA, round_seconds=ROUND_SECONDS) as cluster:
        yield cluster


class RecordingClient:
    """Keeps the last update, whose mean no round of one member would publish."""

    def __init__(self, client: onesum.Client) -> None:
        self._client = client
        self._check_schema, self.fetch_schedule = client._check_schema, client.fetch_schedule

    def submit(self, device: onesum.Device, update: onesum.EncodedUpdate, **options: Any) -> Any:
        self.mean = SCHEMA.decode_sum(update.values.astype(np.int64), model=None)
        return self._client.submit(device, update, **options)


def open_next_round(cluster: onesum.LocalCluster) -> int:
    """Returns once the schedule, which can lag, lists the new round as open."""
    round_number = cluster.close_round() + 1
    while cluster.client.fetch_schedule().open_round_number < round_number:
        time.sleep(POLL_SECONDS)
    return round_number


def assign_round(cluster: onesum.LocalCluster) -> Message:
    """Opens a round that admits the returned train message."""
    round_number = open_next_round(cluster)
    message = Message(RecordDict({"arrays": ArrayRecord(MODEL)}), 1, "train")
    cluster.client.assign_model(round_number, hash_train_message(message, {}))
    message.content[RECORD_KEY] = Instruction(round_number, SCHEMA).to_record()
    return message


def run_node(client: Any, device: onesum.Device, message: Message, handler: Handler) -> Message:
    context = Context(1, 1, {"onesum-device": str(device.path)}, RecordDict(), {})
    return OnesumMod(client, public_metrics=METRICS)(message, context, handler)


def build_handler(tensor: Any = MODEL[0] + 0.25, metrics: dict[str, Any] = METRICS) -> Handler:
    def train(message: Message, context: Context) -> Message:
        content = RecordDict({"arrays": ArrayRecord([tensor]), "metrics": MetricRecord(metrics)})
        return Message(content, reply_to=message)

    return train


def test_the_update_holds_the_change_and_the_metrics_and_the_reply_holds_nothing(
    cluster: onesum.LocalCluster, device: onesum.Device, caplog: pytest.LogCaptureFixture
) -> None:
    client = RecordingClient(cluster.client)
    assert not run_node(client, device, assign_round(cluster), build_handler()).content
    assert client.mean.total_weight == 1
    np.testing.assert_allclose(client.mean.tensors["0"], 0.25, atol=0.01)
    assert client.mean.metrics == pytest.approx({"loss": 2.5, "is_clipped": 0}, abs=0.05)
    assert device.compute_spent_privacy().zcdp > 0

    # The same result cannot join a second round, but the node still does.
    assert not run_node(client, device, assign_round(cluster), build_handler()).content
    assert "the update is zero" in caplog.text
    schedule = cluster.client.fetch_schedule()
    model = schedule.model_digests[schedule.open_round_number]
    others = cluster.enroll_devices(onesum.MIN_MEMBER_COUNT - 1)
    tensors, metrics = name_tensors([MODEL[0] * 0]), {"loss": 0.0}
    updates = [
        SCHEMA.encode(tensors, weight=int(index == 0), device=other, model=model, metrics=metrics)
        for index, other in enumerate(others)
    ]
    submit_all(cluster.client, others, updates)
    mean = SCHEMA.decode(cluster.client.fetch_result(cluster.close_round()))
    assert mean.total_weight == 1
    np.testing.assert_allclose(mean.tensors["0"], 0, atol=0.01)
    assert mean.metrics["loss"] == pytest.approx(0, abs=0.3)


def test_a_repeated_message_succeeds_whatever_the_second_result(
    cluster: onesum.LocalCluster, device: onesum.Device
) -> None:
    message = assign_round(cluster)
    for change in (0.25, 0.25, -0.25):
        handler = build_handler(MODEL[0] + change)
        assert not run_node(cluster.client, device, copy.deepcopy(message), handler).content


INVALID_HANDLERS: dict[str, Handler] = {
    "NaN": build_handler(np.full(4, np.nan, np.float32)),
    "shape": build_handler(np.ones(1, np.float32)),
    "type": build_handler(np.ones(4, np.float16)),
    "negative weight": build_handler(metrics={**METRICS, "num-examples": -1}),
    "missing metric": build_handler(metrics={"num-examples": 7}),
    "infinite metric": build_handler(metrics={**METRICS, "loss": np.inf}),
    "error reply": lambda message, _: Message(Error(2, "no data"), reply_to=message),
    "exception": MagicMock(side_effect=KeyError("no data")),
    "panic": MagicMock(side_effect=BaseException("no data")),
    "exit": MagicMock(side_effect=SystemExit("no data")),
}


@pytest.mark.parametrize("name", INVALID_HANDLERS)
def test_an_invalid_result_becomes_the_zero_update(
    cluster: onesum.LocalCluster, device: onesum.Device, caplog: pytest.LogCaptureFixture, name: str
) -> None:
    client = RecordingClient(cluster.client)
    assert not run_node(client, device, assign_round(cluster), INVALID_HANDLERS[name]).content
    assert client.mean.total_weight == 0
    assert is_member(cluster.client, device)
    assert "the update is zero" in caplog.text


def test_a_node_stops_at_its_privacy_budget_which_an_abort_refunds(
    cluster: onesum.LocalCluster, device: onesum.Device, caplog: pytest.LogCaptureFixture
) -> None:
    device.set_privacy_budget(1.5 * SCHEMA.compute_guarantee(1).zcdp)
    for change in (0.125, 0.25):
        run_node(cluster.client, device, assign_round(cluster), build_handler(MODEL[0] + change))
        assert device.compute_spent_privacy().zcdp == pytest.approx(
            SCHEMA.compute_guarantee(1).zcdp
        )
    device.set_privacy_budget(0.5 * SCHEMA.compute_guarantee(1).zcdp)
    with pytest.raises(onesum.OnesumError, match="the node's log has the reason"):
        run_node(cluster.client, device, assign_round(cluster), build_handler(MODEL[0] - 0.25))
    assert "PrivacyBudgetError" in caplog.text
    assert not is_member(cluster.client, device)


def test_a_node_does_not_train_for_a_closed_round(
    cluster: onesum.LocalCluster, device: onesum.Device
) -> None:
    message, handler = assign_round(cluster), MagicMock()
    assign_round(cluster)
    with pytest.raises(onesum.OnesumError, match="closed before this node began"):
        run_node(cluster.client, device, message, handler)
    handler.assert_not_called()


def test_a_round_starts_late_enough_for_training_longer_than_a_round(
    cluster: onesum.LocalCluster,
    device: onesum.Device,
    monkeypatch: pytest.MonkeyPatch,
    caplog: pytest.LogCaptureFixture,
) -> None:
    round_number = open_next_round(cluster)
    node_client = onesum.Client(cluster.client.trust, cluster.client.urls, retry_timeout=0)
    is_trained, executor, nodes = threading.Event(), ThreadPoolExecutor(), list[Future[int]]()

    def train(message: Message, context: Context) -> Message:
        is_trained.set()
        return build_handler()(message, context)

    def run_node_and_close_round(message: Message) -> int:
        try:
            run_node(node_client, device, message, train)
        finally:
            is_trained.set()
            closed_round_number = cluster.close_round()
        return closed_round_number

    def deliver_one_message(messages: list[Message]) -> list[str]:
        nodes.extend(executor.submit(run_node_and_close_round, message) for message in messages[:1])
        return [message.object_id for message in messages]

    def wait_for_training(seconds: float) -> None:
        assert seconds == 2 * ROUND_SECONDS
        is_trained.wait()
        assert cluster.client.fetch_open_round().is_awaiting_model

    grid = MagicMock(Grid, run=Run.create_empty(1))
    grid.get_node_ids.return_value = [1, 2]
    grid.push_messages.side_effect = deliver_one_message
    monkeypatch.setattr(_averager, "time", MagicMock(sleep=wait_for_training))
    strategy = OnesumStrategy(
        FedAvg(fraction_evaluate=0), cluster.client, SCHEMA, train_seconds=2.5 * ROUND_SECONDS
    )
    strategy.start(grid, ArrayRecord(MODEL), num_rounds=1)
    assert [node.result() for node in nodes] == [round_number]
    assert cluster.client.fetch_result(round_number).member_count == 1
    assert "2 of 2 nodes did not reply by the deadline" in caplog.text


class InterruptedClient:
    """Fails every second call of each method, from the first on."""

    def __init__(self, client: onesum.Client, error: BaseException, *method_names: str) -> None:
        self._client, self._error = client, error
        self._must_fail = {name: itertools.cycle([True, False]) for name in method_names}

    def __getattr__(self, name: str) -> Any:
        def call_method(*arguments: Any, **options: Any) -> Any:
            if next(self._must_fail[name]):
                raise self._error
            return getattr(self._client, name)(*arguments, **options)

        return call_method if name in self._must_fail else getattr(self._client, name)


class OutageClient:
    """Makes the first call of each method while every aggregator is down."""

    def __init__(self, cluster: onesum.LocalCluster, *method_names: str) -> None:
        self._cluster, self.remaining_names = cluster, set(method_names)
        self._node_names = [name for name in cluster.node_names if name.startswith("aggregator")]

    def __getattr__(self, name: str) -> Any:
        client = self._cluster.client

        def call_method(*arguments: Any, **options: Any) -> Any:
            if name not in self.remaining_names:
                return getattr(client, name)(*arguments, **options)
            self.remaining_names.remove(name)
            nonblocking_client = onesum.Client(
                client.trust,
                client.urls,
                trainer_key=self._cluster.directory / "authority/trainer.key",
                retry_timeout=0,
                outage_timeout=0,
            )
            for node_name in self._node_names:
                self._cluster.kill_node(node_name)
            try:
                getattr(nonblocking_client, name)(*arguments, **options)
            finally:
                for node_name in self._node_names:
                    self._cluster.start_node(node_name)
            pytest.fail(f"{name} succeeded without an aggregator")

        return call_method if name in self.remaining_names else getattr(client, name)


def build_grid(run_nodes: Callable[[Message], object]) -> Any:
    """Returns a grid that passes the first train message of each round to `run_nodes`."""

    def push_messages(messages: list[Message]) -> list[str]:
        if messages:
            run_nodes(messages[0])
        return []

    grid = MagicMock(Grid, run=Run.create_empty(1))
    grid.get_node_ids.return_value = [1, 2]
    grid.push_messages.side_effect = push_messages
    return grid


def test_the_server_and_a_node_repeat_each_call_after_an_outage(
    cluster: onesum.LocalCluster, device: onesum.Device
) -> None:
    round_number = open_next_round(cluster)
    client: Any = OutageClient(cluster, "fetch_schedule", "assign_model", "fetch_result")
    node_client = OutageClient(cluster, "fetch_schedule", "submit")

    def run_node_and_close_round(message: Message) -> None:
        run_node(node_client, device, message, build_handler())
        cluster.close_round()

    strategy = OnesumStrategy(FedAvg(fraction_evaluate=0), client, SCHEMA)
    strategy.start(build_grid(run_node_and_close_round), ArrayRecord(MODEL), num_rounds=1)
    assert cluster.client.fetch_result(round_number).member_count == 1
    assert client.remaining_names == node_client.remaining_names == set()


@pytest.mark.parametrize(("noise_multiplier", "is_followed"), [(0.004, True), (0.001, False)])
def test_the_server_follows_a_reshape_unless_it_lowers_the_noise(
    cluster: onesum.LocalCluster, device: onesum.Device, noise_multiplier: float, is_followed: bool
) -> None:
    def build_schema(noise_multiplier: float) -> onesum.Schema:
        return onesum.Schema(
            name_tensors(MODEL),
            clip=1,
            clip_norm=1,
            max_weight=1,
            noise_multiplier=noise_multiplier,
        )

    name = f"noise-{noise_multiplier}"
    client = cluster.create_task(name, build_schema(0.002))
    strategy = OnesumStrategy(FedAvg(fraction_evaluate=0), client, build_schema(0.002))
    number = cluster.client.reshape_task(name, build_schema(noise_multiplier)).first_round_number
    for _ in range(1, number):
        cluster.close_round(name)
    while client.fetch_schedule().open_round_number < number:
        time.sleep(POLL_SECONDS)

    def run_node_and_close_round(message: Message) -> None:
        run_node(client, device, message, build_handler())
        cluster.close_round(name)

    grid = build_grid(run_node_and_close_round)
    if is_followed:
        strategy.start(grid, ArrayRecord(MODEL), num_rounds=1)
        assert client.fetch_result(number).member_count == 1
    else:
        with pytest.raises(onesum.SchemaMismatchError, match="less noise"):
            strategy.start(grid, ArrayRecord(MODEL), num_rounds=1)
        assert number not in client.fetch_schedule().model_digests


def test_the_check_of_the_schema_and_a_confirmation_wait_for_an_outage(
    cluster: onesum.LocalCluster, device: onesum.Device, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A client of a named or reshaped task needs the service to check a schema."""
    monkeypatch.setattr(_outage, "draw_outage_pause", lambda: 0)
    error, message = onesum.UnavailableError("an outage"), assign_round(cluster)
    client: Any = InterruptedClient(cluster.client, error, "_check_schema", "fetch_open_round")
    OnesumStrategy(FedAvg(), client, SCHEMA)
    run_node(client, device, message, build_handler())
    assert cluster.client.fetch_receipt(cluster.close_round(), device) is not None
    content = RecordDict({_confirmation.CONFIRMATION_RECORD_KEY: ConfigRecord()})
    assert not run_node(client, device, Message(content, 1, "train"), MagicMock()).content


def test_a_second_start_takes_the_round_that_the_first_failed_to_assign(
    cluster: onesum.LocalCluster,
) -> None:
    round_number = open_next_round(cluster)
    client: Any = InterruptedClient(cluster.client, InterruptedError(), "assign_model")
    strategy = OnesumStrategy(FedAvg(fraction_evaluate=0), client, SCHEMA)
    grid = build_grid(MagicMock(side_effect=InterruptedError))
    for _ in range(2):
        with pytest.raises(InterruptedError):
            strategy.start(grid, ArrayRecord(MODEL), num_rounds=1)
    assert max(cluster.client.fetch_schedule().model_digests) == round_number


def test_the_server_has_idle_nodes_confirm_a_rebooted_service(
    cluster: onesum.LocalCluster, device: onesum.Device, monkeypatch: pytest.MonkeyPatch
) -> None:
    round_number = open_next_round(cluster)
    client, handler = MagicMock(wraps=cluster.client, trust=cluster.client.trust), MagicMock()
    schedule = MagicMock(pending_round_number=round_number, needs_confirmation=True)
    node_client = MagicMock(wraps=cluster.client)
    node_ids = list[int]()

    def push_messages(messages: list[Message]) -> list[str]:
        if messages and RECORD_KEY in messages[0].content:
            client.fetch_schedule.return_value = schedule
        elif messages:
            node_ids.extend(message.metadata.dst_node_id for message in messages)
            assert not run_node(node_client, device, messages[0], handler).content
            cluster.close_round()
        return [message.object_id for message in messages]

    grid = build_grid(MagicMock())
    grid.push_messages.side_effect = push_messages
    monkeypatch.setattr(_confirmation, "CHECK_INTERVAL_SECONDS", POLL_SECONDS)
    client.fetch_result.side_effect = lambda number, timeout: cluster.client.fetch_result(
        number, timeout=None if node_ids else timeout
    )
    OnesumStrategy(FedAvg(fraction_evaluate=0), client, SCHEMA).start(grid, ArrayRecord(MODEL), 1)
    assert node_ids == [1, 2]
    assert node_client.fetch_open_round.call_args.args[0].id == device.id
    handler.assert_not_called()


@pytest.mark.parametrize(
    ("error", "pending_round_number", "expected"),
    [
        (onesum.ResultExpiredError("lost", "outcome_lost"), 2, None),
        (onesum.UnavailableError("a store is down"), 1_000_001, None),
        (onesum.UnavailableError("an outage"), 2, "the result"),
    ],
)
def test_the_server_goes_on_without_a_result_that_is_lost_or_in_a_gap(
    error: Exception, pending_round_number: int, expected: object
) -> None:
    client = MagicMock()
    client.fetch_schedule().pending_round_number = pending_round_number
    client.fetch_result.side_effect = [onesum.WaitTimeoutError(), error, "the result"]
    assert _confirmation.wait_for_result(client, 1, MagicMock(Grid), "train") == expected
