"""The app that test_flower_deployment.py runs. It reports through files in `DIRECTORY`."""

import json
import os
import time
from pathlib import Path
from typing import Any

import numpy as np
from flwr.app import ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp
from flwr.clientapp.typing import ClientAppCallable
from flwr.common import ndarrays_to_parameters
from flwr.server import LegacyContext, ServerConfig
from flwr.server import strategy as legacy_strategy
from flwr.server.workflow import DefaultWorkflow
from flwr.serverapp import Grid, ServerApp
from flwr.serverapp.strategy import FedAvg

import onesum
from onesum.flower import OnesumMod, OnesumStrategy, OnesumWorkflow

DIRECTORY = Path(os.environ["FLOWER_TEST_DIRECTORY"])
MODEL = [np.full(4, 100, np.float32)]
NODE_COUNT = 3

client = onesum.Client(DIRECTORY / "trust.toml", (DIRECTORY / "urls").read_text().split())
onesum_mod = OnesumMod(client, public_metrics=["loss"])


def get_event_path(context: Context, event: str) -> Path:
    return DIRECTORY / f"{context.run_config['api']}-{context.node_config['role']}-{event}"


def record_reply(message: Message, context: Context, call_next: ClientAppCallable) -> Message:
    reply = onesum_mod(message, context, call_next)
    assert not reply.content
    get_event_path(context, "replied").touch()
    return reply


def train_model(model: list[Any], context: Context) -> tuple[list[Any], int, dict[str, Any]]:
    get_event_path(context, "trained").touch()
    while context.node_config["role"] == "straggler":
        if get_event_path(context, "released").exists():
            break
        time.sleep(0.1)
    return [model[0] + np.float32(context.run_config["step"])], 50, {"loss": 2.5}


class Trainer(NumPyClient):
    def __init__(self, context: Context) -> None:
        self.app_context = context

    def fit(self, parameters: list[Any], config: Any) -> tuple[list[Any], int, dict[str, Any]]:
        return train_model(parameters, self.app_context)


def create_client(context: Context) -> Any:
    return Trainer(context).to_client()


legacy_app = ClientApp(create_client)
client_app = ClientApp(mods=[record_reply])
server_app = ServerApp()


@client_app.train()
def train(message: Message, context: Context) -> Message:
    if context.run_config["api"] == "legacy":
        return legacy_app(message, context)
    model = message.content.array_records["arrays"].to_numpy_ndarrays()
    model, weight, metrics = train_model(model, context)
    metric_record = MetricRecord({"num-examples": weight, **metrics})
    content = RecordDict({"arrays": ArrayRecord(model), "metrics": metric_record})
    return Message(content, reply_to=message)


def run_strategy(grid: Grid, context: Context, schema: onesum.Schema) -> tuple[Any, Any]:
    averaging = FedAvg(fraction_evaluate=0, min_train_nodes=NODE_COUNT)
    result = OnesumStrategy(averaging, client, schema).start(grid, ArrayRecord(MODEL), num_rounds=1)
    return result.arrays["0"].numpy(), result.train_metrics_clientapp[1]["loss"]


def run_workflow(grid: Grid, context: Context, schema: onesum.Schema) -> tuple[Any, Any]:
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
    DefaultWorkflow(OnesumWorkflow(client, schema))(grid, context)
    return models[-1][0], context.history.metrics_distributed_fit["loss"][0][1]


@server_app.main()
def run_server(grid: Grid, context: Context) -> None:
    api = context.run_config["api"]
    schema = onesum.Schema.from_json((DIRECTORY / "schema.json").read_text())
    tensor, loss = (run_workflow if api == "legacy" else run_strategy)(grid, context, schema)
    (DIRECTORY / f"{api}-result.json").write_text(json.dumps([tensor.tolist(), loss]))
