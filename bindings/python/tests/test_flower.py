"""Flower apps on Flower's own simulation runtime, with threads in place of Ray's processes."""

import pickle
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
from flwr.app import Array, ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp
from flwr.common import ndarrays_to_parameters
from flwr.server import LegacyContext, ServerConfig
from flwr.server import strategy as legacy_strategy
from flwr.server.superlink.fleet.vce import backend
from flwr.server.workflow import DefaultWorkflow
from flwr.serverapp import Grid, ServerApp
from flwr.serverapp.strategy import FedAvg, Result
from flwr.simulation import run_simulation
from support import POLL_SECONDS, ROUND_SECONDS, THREAD_COUNT

import onesum
from onesum.flower import OnesumMod, OnesumStrategy, OnesumWorkflow, name_tensors
from onesum.flower._model import hash_train_message

NODE_COUNT = 1_100
MODEL: list[Any] = [np.zeros((2, 3), np.float32), np.array(0, np.int64)]
SCHEMA = onesum.Schema(name_tensors(MODEL), clip=8, max_weight=1_000, noise_multiplier=0)
SURVIVOR_INDEXES = [index for index in range(NODE_COUNT) if index % 11]


class ThreadBackend(backend.Backend):
    """Runs each ClientApp call on one of the runtime's worker threads."""

    def __init__(self, backend_config: backend.BackendConfig) -> None:
        pass

    def build(self, app_fn: Callable[[], ClientApp]) -> None:
        self._load_app = app_fn

    @property
    def num_workers(self) -> int:
        return THREAD_COUNT

    def is_worker_idle(self) -> bool:
        return True

    def terminate(self) -> None:
        pass

    def process_message(self, message: Message, context: Context) -> tuple[Message, Context]:
        return self._load_app()(message, context), context


@dataclass
class Simulation:
    cluster: onesum.LocalCluster
    device_paths: list[Path]
    replies: list[Message] = field(default_factory=list)

    def create_mod(self) -> OnesumMod:
        return OnesumMod(
            self.cluster.client,
            lambda context: self.device_paths[get_index(context)],
            public_metrics=["loss"],
        )

    def run(
        self, client_app: ClientApp, main: Callable[[Grid, Context], None], node_count: int
    ) -> None:
        """Records every train reply, and closes the onesum round once all nodes have replied."""
        server_app = ServerApp()

        @server_app.main()
        def run_server(grid: Grid, context: Context) -> None:
            push_messages, pull_messages = grid.push_messages, grid.pull_messages
            train_replies: list[Message] = []

            def complete_round(messages: Iterable[Message]) -> list[str]:
                messages = list(messages)
                message_ids = list(push_messages(messages))
                if messages and messages[0].metadata.message_type == "train":
                    pending_ids = set(message_ids)
                    while pending_ids:
                        time.sleep(POLL_SECONDS)
                        batch = list(pull_messages(pending_ids))
                        train_replies.extend(batch)
                        pending_ids -= {reply.metadata.reply_to_message_id for reply in batch}
                    self.replies += train_replies
                    self.cluster.close_round()
                return message_ids

            def take_replies(message_ids: Iterable[str]) -> list[Message]:
                replies = train_replies.copy() or list(pull_messages(message_ids))
                train_replies.clear()
                return replies

            grid.push_messages = complete_round  # type: ignore[method-assign]
            grid.pull_messages = take_replies  # type: ignore[method-assign, assignment]
            main(grid, context)

        run_simulation(server_app, client_app, node_count, backend_name="threads")

    def check_replies_hide_updates(self, round_count: int) -> None:
        contents = [reply.content for reply in self.replies if reply.has_content()]
        assert len(self.replies) == round_count * NODE_COUNT
        assert len(contents) == round_count * len(SURVIVOR_INDEXES)
        assert not any(content.array_records for content in contents)
        records = [record for content in contents for record in content.metric_records.values()]
        assert {key for record in records for key in record} <= {"loss"}


@pytest.fixture
def simulation(monkeypatch: pytest.MonkeyPatch) -> Iterator[Simulation]:
    replacement = SimpleNamespace(RayBackend=ThreadBackend)
    monkeypatch.setitem(sys.modules, f"{backend.__name__}.raybackend", replacement)
    with onesum.LocalCluster(SCHEMA, round_seconds=ROUND_SECONDS) as cluster:
        yield Simulation(cluster, [device.path for device in cluster.enroll_devices(NODE_COUNT)])


def get_index(context: Context) -> int:
    return int(context.node_config["partition-id"])


def train_model(model: list[Any], index: int) -> tuple[list[Any], int]:
    """Returns the new model and its weight. Every eleventh node fails instead."""
    if index % 11 == 0:
        raise ConnectionError("the node went offline")
    change = np.random.default_rng(index).uniform(0, 2, model[0].shape).astype(np.float32)
    return [model[0] + change, np.asarray(model[1] + 5)], 1 + index % 1_000


def check_model(model: list[Any], round_count: int) -> None:
    models, weights = zip(*(train_model(MODEL, index) for index in SURVIVOR_INDEXES), strict=True)
    mean = np.average([model[0] for model in models], 0, weights).astype(np.float32)
    np.testing.assert_allclose(model[0], round_count * mean, rtol=1e-6, strict=True)
    np.testing.assert_array_equal(model[1], np.array(5 * round_count), strict=True)


def check_unchanged(result: Result) -> None:
    """Depending on Flower's version, a run without a mean returns no arrays or the initial ones."""
    assert not result.train_metrics_clientapp
    assert not any(array.any() for array in result.arrays.to_numpy_ndarrays())


def create_message_api_app(mod: OnesumMod) -> ClientApp:
    app = ClientApp(mods=[mod])

    @app.train()
    def train(message: Message, context: Context) -> Message:
        assert list(message.content) == ["arrays", "config"]
        model = message.content.array_records["arrays"].to_numpy_ndarrays()
        model, weight = train_model(model, get_index(context))
        metrics = MetricRecord({"num-examples": weight, "loss": 0.25})
        return Message(
            RecordDict({"arrays": ArrayRecord(model), "metrics": metrics}), reply_to=message
        )

    return app


def test_the_strategy_averages_over_two_rounds(simulation: Simulation) -> None:
    def main(grid: Grid, context: Context) -> None:
        averaging = FedAvg(fraction_evaluate=0, min_train_nodes=NODE_COUNT)
        strategy = OnesumStrategy(averaging, simulation.cluster.client, SCHEMA)
        result = strategy.start(grid, ArrayRecord(MODEL), num_rounds=2)
        check_model(result.arrays.to_numpy_ndarrays(), round_count=2)
        assert dict(result.train_metrics_clientapp[2]) == {"loss": 0.25}

    simulation.run(create_message_api_app(simulation.create_mod()), main, NODE_COUNT)
    simulation.check_replies_hide_updates(round_count=2)


def test_the_workflow_replaces_secaggplus(simulation: Simulation) -> None:
    class Trainer(NumPyClient):
        def __init__(self, index: int) -> None:
            self.index = index

        def fit(self, parameters: list[Any], config: Any) -> tuple[list[Any], int, dict[str, Any]]:
            return *train_model(parameters, self.index), {"loss": 0.25, "name": "trainer"}

    def create_client(context: Context) -> Any:
        return Trainer(get_index(context)).to_client()

    def main(grid: Grid, context: Context) -> None:
        models = []
        strategy = legacy_strategy.FedAvg(
            fraction_evaluate=0,
            min_fit_clients=NODE_COUNT,
            min_available_clients=NODE_COUNT,
            initial_parameters=ndarrays_to_parameters(MODEL),
            evaluate_fn=lambda _round, model, _config: models.append(model),
            fit_metrics_aggregation_fn=lambda metrics: metrics[0][1],
        )
        context = LegacyContext(context, ServerConfig(num_rounds=1), strategy)
        DefaultWorkflow(OnesumWorkflow(simulation.cluster.client, SCHEMA))(grid, context)
        check_model(models[-1], round_count=1)
        assert context.history.metrics_distributed_fit == {"loss": [(1, 0.25)]}

    simulation.run(ClientApp(create_client, mods=[simulation.create_mod()]), main, NODE_COUNT)
    simulation.check_replies_hide_updates(round_count=1)


@pytest.mark.parametrize("honest_weight", [1, 1_000])
def test_a_negative_weight_does_not_end_the_run(simulation: Simulation, honest_weight: int) -> None:
    client, devices = simulation.cluster.client, simulation.cluster.enroll_devices(2)
    app = ClientApp(mods=[simulation.create_mod()])

    @app.train()
    def train(message: Message, context: Context) -> Message:
        for device in devices if get_index(context) == 0 else []:
            # The encoding of zeros has only its weight.
            zeros = SCHEMA.encode(name_tensors(MODEL), weight=1_000, device=device, model=None)
            values = -zeros.values
            client.submit(device, values, model=hash_train_message(message, context.run_config))
        # One node's metric has another shape.
        loss = [0.25, 0.5] if get_index(context) == 0 else 0.25
        metrics = MetricRecord({"num-examples": honest_weight, "loss": loss})
        arrays = ArrayRecord([MODEL[0] + np.float32(0.01), MODEL[1]])
        return Message(RecordDict({"arrays": arrays, "metrics": metrics}), reply_to=message)

    def main(grid: Grid, context: Context) -> None:
        averaging = FedAvg(fraction_evaluate=0, min_train_nodes=NODE_COUNT)
        strategy = OnesumStrategy(averaging, client, SCHEMA)
        result = strategy.start(grid, ArrayRecord(MODEL), num_rounds=1)
        if honest_weight == 1:
            check_unchanged(result)
        else:
            np.testing.assert_allclose(result.arrays["0"].numpy(), 0.01, rtol=0.004)
            assert dict(result.train_metrics_clientapp[1]) == {"loss": 0.25}

    simulation.run(app, main, NODE_COUNT)
    assert client.fetch_result(1).member_count == NODE_COUNT + len(devices)


@pytest.mark.parametrize(
    "metrics",
    [{"num-examples": -1, "loss": 1.0}, {"num-examples": 1}, {"num-examples": 1, "loss": [1.0]}],
)
def test_one_evaluation_reply_does_not_end_the_run(
    simulation: Simulation, metrics: dict[str, Any]
) -> None:
    app = ClientApp()

    @app.evaluate()
    def evaluate(message: Message, context: Context) -> Message:
        record = MetricRecord({"num-examples": 1, "loss": 0.25} if get_index(context) else metrics)
        return Message(RecordDict({"metrics": record}), reply_to=message)

    def main(grid: Grid, context: Context) -> None:
        strategy = OnesumStrategy(FedAvg(fraction_train=0), simulation.cluster.client, SCHEMA)
        assert not strategy.start(grid, ArrayRecord(MODEL), num_rounds=1).evaluate_metrics_clientapp

    simulation.run(app, main, node_count=2)


def test_a_round_under_the_floor_changes_no_model(simulation: Simulation) -> None:
    def main(grid: Grid, context: Context) -> None:
        averaging = FedAvg(fraction_evaluate=0, min_train_nodes=5)
        strategy = OnesumStrategy(averaging, simulation.cluster.client, SCHEMA)
        check_unchanged(strategy.start(grid, ArrayRecord(MODEL), num_rounds=1))

    simulation.run(create_message_api_app(simulation.create_mod()), main, node_count=5)
    assert simulation.cluster.client.fetch_result(1).member_count == 4


def test_without_noise_a_node_of_weight_zero_is_no_member(simulation: Simulation) -> None:
    client, app = simulation.cluster.client, ClientApp(mods=[simulation.create_mod()])

    @app.train()
    def train(message: Message, context: Context) -> Message:
        metrics = MetricRecord({"num-examples": get_index(context) % 2})
        arrays = ArrayRecord([MODEL[0] + np.float32(0.01), MODEL[1]])
        return Message(RecordDict({"arrays": arrays, "metrics": metrics}), reply_to=message)

    def main(grid: Grid, context: Context) -> None:
        averaging = FedAvg(fraction_evaluate=0, min_train_nodes=5)
        OnesumStrategy(averaging, client, SCHEMA).start(grid, ArrayRecord(MODEL), num_rounds=1)

    simulation.run(app, main, node_count=5)
    assert client.fetch_result(1).member_count == 2


def test_a_server_without_onesum_receives_no_update(simulation: Simulation) -> None:
    def main(grid: Grid, context: Context) -> None:
        FedAvg(fraction_evaluate=0, min_train_nodes=5).start(grid, ArrayRecord(MODEL), num_rounds=1)

    simulation.run(create_message_api_app(simulation.create_mod()), main, node_count=5)
    assert ["use OnesumStrategy" in str(reply.error) for reply in simulation.replies] == [True] * 5


def test_a_server_does_not_learn_why_an_update_is_invalid(
    simulation: Simulation, caplog: pytest.LogCaptureFixture
) -> None:
    def main(grid: Grid, context: Context) -> None:
        model = [MODEL[0].copy(), MODEL[1]]
        model[0][1, 1] = np.nan
        averaging = FedAvg(fraction_evaluate=0, min_train_nodes=5)
        strategy = OnesumStrategy(averaging, simulation.cluster.client, SCHEMA)
        strategy.start(grid, ArrayRecord(model), num_rounds=1)

    simulation.run(create_message_api_app(simulation.create_mod()), main, node_count=5)
    reasons = [str(reply.error) for reply in simulation.replies]
    assert sum("the node's log has the reason" in reason for reason in reasons) == 5
    assert not any("index" in reason for reason in reasons)
    assert "NaN or infinite at flat index 4" in caplog.text


def test_a_server_cannot_use_another_schema(client: onesum.Client) -> None:
    with pytest.raises(onesum.SchemaMismatchError):
        OnesumStrategy(FedAvg(), client, SCHEMA)


def test_the_mod_can_be_sent_to_a_worker_process(client: onesum.Client) -> None:
    assert isinstance(pickle.loads(pickle.dumps(OnesumMod(client))), OnesumMod)


def test_a_record_and_a_list_name_their_tensors_alike() -> None:
    assert list(name_tensors(ArrayRecord(MODEL))) == list(name_tensors(MODEL)) == ["0", "1"]
    assert list(name_tensors(ArrayRecord({"bias": Array(MODEL[0])}))) == ["bias"]
