"""What a node's replies reveal, and Flower's privacy and robustness features around onesum."""

import shutil
import traceback
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import MagicMock

import numpy as np
import pytest
from flwr.app import (
    Array,
    ArrayRecord,
    ConfigRecord,
    Context,
    Error,
    Message,
    MetricRecord,
    RecordDict,
)
from flwr.client import Client, NumPyClient
from flwr.clientapp import ClientApp
from flwr.clientapp.mod import LocalDpMod
from flwr.common import (
    Code,
    EvaluateIns,
    FitIns,
    FitRes,
    GetParametersIns,
    Status,
    ndarrays_to_parameters,
)
from flwr.common.config import get_project_dir
from flwr.common.serde import message_from_proto, message_to_proto
from flwr.compat.common import recorddict_compat
from flwr.server import LegacyContext
from flwr.server import strategy as legacy_strategies
from flwr.server.workflow.constant import MAIN_CONFIGS_RECORD, MAIN_PARAMS_RECORD, Key
from flwr.serverapp import Grid
from flwr.serverapp import strategy as strategies
from flwr.supercore.run import Run
from support import ROUND_SECONDS, is_member

import onesum
from onesum.flower import OnesumMod, OnesumStrategy, OnesumWorkflow, name_tensors
from onesum.flower._instruction import RECORD_KEY, Instruction
from onesum.flower._model import hash_train_message

MODEL = [np.zeros(4, np.float32)]
TRAINED_MODEL = [np.ones(4, np.float32)]
PARAMETERS = ndarrays_to_parameters(MODEL)
SCHEMA = onesum.Schema(name_tensors(MODEL), clip=8, max_weight=1_000, noise_multiplier=0)
SECRET = "a typed word"
PROJECT_FILE = """
[project]
name = "app"
version = "1.0.0"

[tool.flwr.app]
publisher = "test"
components = { serverapp = "app:server", clientapp = "app:client" }
config = { epochs = 2, lr = 0.1 }
"""

Handler = Callable[[Message, Context], Message]

pytestmark = pytest.mark.usefixtures("set_task_identity")

# The arguments that follow the wrapped strategy.
WRAPPER_ARGUMENTS = {
    "DifferentialPrivacyServerSideFixedClipping": (1.0, 0.1, 1_000),
    "DifferentialPrivacyClientSideFixedClipping": (1.0, 0.1, 1_000),
    "DifferentialPrivacyServerSideAdaptiveClipping": (1.0, 1_000),
    "DifferentialPrivacyClientSideAdaptiveClipping": (1.0, 1_000),
}
LEGACY_WRAPPER_ARGUMENTS = {
    **WRAPPER_ARGUMENTS,
    "DPFedAvgFixed": (1_000, 0.1),
    "DPFedAvgAdaptive": (1_000,),
}
COMPARING_STRATEGY_NAMES = ["Krum", "FedMedian", "FedTrimmedAvg", "Bulyan"]


@pytest.fixture(scope="module")
def cluster() -> Iterator[onesum.LocalCluster]:
    with onesum.LocalCluster(SCHEMA, round_seconds=ROUND_SECONDS) as cluster:
        yield cluster


@pytest.fixture
def context(device: onesum.Device) -> Context:
    return Context(1, 1, {"onesum-device": str(device.path)}, RecordDict(), {})


@pytest.fixture
def grid() -> Any:
    """A grid with two nodes, which fails the test if a message is sent."""
    grid = MagicMock(Grid)
    grid.run = Run.create_empty(1)
    grid.get_node_ids.return_value = [1, 2]

    def refuse_messages(messages: list[Message], **options: Any) -> list[Message]:
        assert not messages, "nodes were told to train"
        return []

    grid.push_messages.side_effect = grid.send_and_receive.side_effect = refuse_messages
    return grid


def build_message(message_type: str, content: RecordDict | None = None) -> Message:
    content = content or RecordDict({"arrays": ArrayRecord(MODEL), "config": ConfigRecord()})
    if message_type == "train":
        content[RECORD_KEY] = Instruction(1, SCHEMA).to_record()
    return Message(content, 1, message_type)


def assign_round(cluster: onesum.LocalCluster, content: RecordDict | None = None) -> Message:
    """Opens a round that admits the returned train message."""
    round_number, message = cluster.close_round() + 1, build_message("train", content)
    del message.content[RECORD_KEY]
    cluster.client.assign_model(round_number, hash_train_message(message, {}))
    message.content[RECORD_KEY] = Instruction(round_number, SCHEMA).to_record()
    return message


def build_app(handler: Handler, *mods: Any) -> ClientApp:
    app = ClientApp(mods=list(mods))
    for register in (app.train, app.evaluate, app.query):
        register()(handler)
    return app


def reply_with_metrics(message: Message, context: Context) -> Message:
    metrics = MetricRecord({"num-examples": 7, "loss": 0.25, "gradient": [0.5, 1.5]})
    content = RecordDict({"metrics": metrics, "notes": ConfigRecord({"word": SECRET})})
    return Message(content, reply_to=message)


def reply_with_model(message: Message, context: Context) -> Message:
    reply = reply_with_metrics(message, context)
    reply.content["arrays"] = ArrayRecord(TRAINED_MODEL)
    return reply


def reply_with_error(message: Message, context: Context) -> Message:
    return Message(Error(2, SECRET), reply_to=message)


def raise_error(message: Message, context: Context) -> Message:
    raise KeyError(SECRET)


def collect_values(reply: Message) -> dict[str, object]:
    return {key: value for record in reply.content.values() for key, value in record.items()}


def check_fixed_error(app: ClientApp, message: Message, context: Context) -> None:
    with pytest.raises(onesum.OnesumError, match="the node's log has the reason") as raised:
        app(message, context)
    assert raised.value.__context__ is None
    assert SECRET not in "".join(traceback.format_exception(raised.value))


def test_a_train_reply_is_empty_by_default(
    cluster: onesum.LocalCluster, client: onesum.Client, context: Context, device: onesum.Device
) -> None:
    reply = build_app(reply_with_model, OnesumMod(client))(assign_round(cluster), context)
    assert collect_values(reply) == {}
    assert is_member(client, device)


def test_other_replies_have_no_metrics_by_default(client: onesum.Client, context: Context) -> None:
    app = build_app(reply_with_metrics, OnesumMod(client))
    assert collect_values(app(build_message("query"), context)) == {}
    with pytest.raises(onesum.OnesumError, match=r"num-examples.*public_metrics"):
        app(build_message("evaluate"), context)


def test_a_record_without_public_values_is_not_named(
    client: onesum.Client, context: Context
) -> None:
    app = build_app(reply_with_metrics, OnesumMod(client))
    assert list(app(build_message("query"), context).content) == []


def test_only_listed_metrics_are_sent_and_never_the_training_weight(
    cluster: onesum.LocalCluster, client: onesum.Client, context: Context
) -> None:
    mod = OnesumMod(client, public_metrics=["loss", "num-examples"])
    reply = build_app(reply_with_model, mod)(assign_round(cluster), context)
    assert collect_values(reply) == {"loss": 0.25}
    reply = build_app(reply_with_metrics, mod)(build_message("evaluate"), context)
    assert collect_values(reply) == {"loss": 0.25, "num-examples": 7}
    assert strategies.FedAvg().aggregate_evaluate(1, [reply]) == {"loss": 0.25}


@pytest.mark.parametrize("message_type", ["train", "evaluate", "query"])
@pytest.mark.parametrize("handler", [reply_with_error, raise_error])
def test_error_text_stays_on_the_node(
    cluster: onesum.LocalCluster,
    context: Context,
    caplog: pytest.LogCaptureFixture,
    handler: Handler,
    message_type: str,
) -> None:
    app = build_app(handler, OnesumMod(cluster.client, public_metrics=["num-examples"]))
    message = assign_round(cluster) if message_type == "train" else build_message(message_type)
    check_fixed_error(app, message, context)
    assert SECRET in caplog.text


def test_a_query_reply_with_arrays_is_refused(client: onesum.Client, context: Context) -> None:
    app = build_app(reply_with_model, OnesumMod(client))
    check_fixed_error(app, build_message("query"), context)


def test_a_legacy_client_sends_no_model_and_only_listed_metrics(
    client: onesum.Client, context: Context
) -> None:
    class Trainer(NumPyClient):
        def get_parameters(self, config: Any) -> list[Any]:
            return TRAINED_MODEL

        def evaluate(self, parameters: Any, config: Any) -> tuple[float, int, dict[str, Any]]:
            return 0.25, 7, {"word": SECRET}

    def create_client(context: Context) -> Client:
        return Trainer().to_client()

    app = ClientApp(create_client, mods=[OnesumMod(client)])
    content = recorddict_compat.getparametersins_to_recorddict(GetParametersIns({}))
    check_fixed_error(app, build_message("get_parameters", content), context)
    content = recorddict_compat.evaluateins_to_recorddict(EvaluateIns(PARAMETERS, {}), True)
    with pytest.raises(onesum.OnesumError, match=r"loss.*num_examples.*public_metrics"):
        app(build_message("evaluate", content), context)

    mod = OnesumMod(client, public_metrics=["loss", "num_examples"])
    reply = ClientApp(create_client, mods=[mod])(build_message("evaluate", content), context)
    result = recorddict_compat.recorddict_to_evaluateres(reply.content)
    assert (result.loss, result.num_examples, result.metrics) == (0.25, 7, {})


def test_a_legacy_status_message_stays_on_the_node(
    cluster: onesum.LocalCluster, client: onesum.Client, context: Context
) -> None:
    class Trainer(Client):
        def fit(self, ins: FitIns) -> FitRes:
            status = Status(Code(ins.config["code"]), SECRET)
            return FitRes(status, ndarrays_to_parameters(TRAINED_MODEL), 7, {})

    def create_client(context: Context) -> Client:
        return Trainer()

    def build_fit_message(code: Code) -> Message:
        instruction = FitIns(PARAMETERS, {"code": code.value})
        return assign_round(cluster, recorddict_compat.fitins_to_recorddict(instruction, True))

    app = ClientApp(create_client, mods=[OnesumMod(client)])
    check_fixed_error(app, build_fit_message(Code.FIT_NOT_IMPLEMENTED), context)
    assert collect_values(app(build_fit_message(Code.OK), context)) == {"code": 0, "message": ""}


def test_an_earlier_mod_is_detected_in_another_thread(
    cluster: onesum.LocalCluster, client: onesum.Client, context: Context, device: onesum.Device
) -> None:
    def call_in_thread(message: Message, context: Context, call_next: Any) -> Any:
        with ThreadPoolExecutor(1) as executor:
            return executor.submit(call_next, message, context).result()

    app = build_app(reply_with_model, call_in_thread, OnesumMod(client))
    with pytest.raises(onesum.OnesumError, match="first"):
        app(assign_round(cluster), context)
    assert not is_member(client, device)


def test_local_noise_is_added_before_the_upload_or_nothing_is_uploaded(
    cluster: onesum.LocalCluster, client: onesum.Client, context: Context, device: onesum.Device
) -> None:
    message = assign_round(cluster)
    mods = [LocalDpMod(1.0, 1.0, 10.0, 0.01), OnesumMod(client)]
    with pytest.raises(onesum.OnesumError, match="first"):
        build_app(reply_with_model, *mods)(message, context)
    assert not is_member(client, device)

    build_app(reply_with_model, *reversed(mods))(message, context)
    with pytest.raises(onesum.ConflictingUpdateError):
        client.submit(
            device,
            SCHEMA.encode(
                name_tensors(TRAINED_MODEL),
                weight=7,
                device=device,
                model=hash_train_message(message, {}),
            ),
        )


def test_a_node_with_a_restored_device_file_takes_part(
    cluster: onesum.LocalCluster,
    client: onesum.Client,
    context: Context,
    device: onesum.Device,
    tmp_path: Path,
) -> None:
    model = client.assign_model(cluster.close_round() + 1, b"earlier model")
    update = SCHEMA.encode(name_tensors(MODEL), weight=1, device=device, model=model)
    client.prepare_upload(device, update, client.fetch_open_round())
    context.node_config["onesum-device"] = str(shutil.copy(device.path, tmp_path))
    build_app(reply_with_model, OnesumMod(client))(assign_round(cluster), context)
    assert is_member(client, device)


def build_instruction() -> RecordDict:
    arrays = ArrayRecord([*MODEL, *TRAINED_MODEL])
    config = ConfigRecord({"lr": 1.0, "seed": b"\x01"})
    return RecordDict({"arrays": arrays, "config": config, "limits": MetricRecord({"steps": 5})})


ALTERED_RECORDS: dict[str, dict[str, Any]] = {
    "model": {"arrays": ArrayRecord([*MODEL, *MODEL])},
    "array order": {"arrays": ArrayRecord({"1": Array(TRAINED_MODEL[0]), "0": Array(MODEL[0])})},
    "learning rate": {"config": ConfigRecord({"lr": 0.0, "seed": b"\x01"})},
    "number type": {"config": ConfigRecord({"lr": 1, "seed": b"\x01"})},
    "bytes type": {"config": ConfigRecord({"lr": 1.0, "seed": "01"})},
    "metric": {"limits": MetricRecord({"steps": 0})},
    "record type": {"limits": ConfigRecord({"steps": 5})},
    "extra record": {"extra": ConfigRecord()},
}


@pytest.mark.parametrize("alteration", [*ALTERED_RECORDS, "run config", "group", "action"])
def test_a_node_with_another_instruction_is_no_member_and_keeps_its_update(
    cluster: onesum.LocalCluster,
    context: Context,
    device: onesum.Device,
    caplog: pytest.LogCaptureFixture,
    alteration: str,
) -> None:
    app = build_app(reply_with_model, OnesumMod(cluster.client))
    app.train("frozen")(reply_with_model)
    altered = Message(
        RecordDict(
            {
                **assign_round(cluster, build_instruction()).content,
                **ALTERED_RECORDS.get(alteration, {}),
            }
        ),
        1,
        "train.frozen" if alteration == "action" else "train",
        group_id="7" if alteration == "group" else None,
    )
    run_config: dict[str, Any] = {"lr": 0.0} if alteration == "run config" else {}
    check_fixed_error(app, altered, Context(1, 1, context.node_config, RecordDict(), run_config))
    assert "WrongModelError" in caplog.text
    assert not is_member(cluster.client, device)

    # The handler returns the same update, which a later round would refuse if it were used up.
    app(assign_round(cluster, build_instruction()), context)
    assert is_member(cluster.client, device)


def test_the_digest_survives_serialization() -> None:
    message = Message(build_instruction(), 1, "train")
    received = message_from_proto(message_to_proto(message))
    assert hash_train_message(received, {}) == hash_train_message(message, {})


def test_a_strategy_with_per_node_settings_sends_nothing(client: onesum.Client, grid: Grid) -> None:
    class Personalized(strategies.FedAvg):
        def configure_train(self, *args: Any, **kwargs: Any) -> list[Message]:
            contents = [RecordDict({"config": ConfigRecord({"lr": lr})}) for lr in (0.0, 1.0)]
            return [Message(content, 1, "train") for content in contents]

    with pytest.raises(ValueError, match="a round admits one model"):
        OnesumStrategy(Personalized(), client, SCHEMA).start(grid, ArrayRecord(MODEL))


def test_a_server_without_the_trainer_key_sends_nothing(client: onesum.Client, grid: Grid) -> None:
    strategy = OnesumStrategy(strategies.FedAvg(), onesum.Client(client.trust, client.urls), SCHEMA)
    with pytest.raises(onesum.CredentialError, match="ONESUM_TRAINER_KEY"):
        strategy.start(grid, ArrayRecord(MODEL))


def test_the_strategy_binds_the_run_config_and_skips_a_round_with_another_model(
    cluster: onesum.LocalCluster,
    context: Context,
    device: onesum.Device,
    grid: Any,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setenv("FLWR_HOME", str(tmp_path))
    run = grid.run
    run.fab_id, run.fab_version, run.override_config = "test/app", "1.0.0", {"lr": 0.5}
    app_directory = get_project_dir(run.fab_id, run.fab_version, run.fab_hash)
    app_directory.mkdir(parents=True)
    (app_directory / "pyproject.toml").write_text(PROJECT_FILE)
    context = Context(1, 1, context.node_config, RecordDict(), {"lr": 0.5, "epochs": 2})

    def deliver_messages(messages: list[Message]) -> list[str]:
        if not messages:
            return []
        cluster.close_round()
        build_app(reply_with_model, OnesumMod(cluster.client))(messages[0], context)
        raise InterruptedError

    grid.push_messages.side_effect = deliver_messages
    assign_round(cluster, build_instruction())
    with pytest.raises(InterruptedError):
        OnesumStrategy(strategies.FedAvg(), cluster.client, SCHEMA).start(grid, ArrayRecord(MODEL))
    assert is_member(cluster.client, device)


def build_strategy(module: Any, name: str) -> Any:
    if name in LEGACY_WRAPPER_ARGUMENTS:
        return getattr(module, name)(module.FedAvg(), *LEGACY_WRAPPER_ARGUMENTS[name])
    return getattr(module, name)()


def nest_strategy(module: Any, strategy: Any) -> Any:
    """Returns an app's own wrapper, which holds `strategy` in an object in a list."""
    wrapper = module.FedAvg()
    wrapper.stages = [SimpleNamespace(aggregate=strategy.aggregate_evaluate, parent=wrapper)]
    return wrapper


@pytest.mark.parametrize("name", [*WRAPPER_ARGUMENTS, *COMPARING_STRATEGY_NAMES, "MultiKrum"])
def test_a_strategy_whose_guarantee_would_be_lost_is_refused(
    client: onesum.Client, name: str
) -> None:
    strategy = build_strategy(strategies, name)
    for inner in (strategy, nest_strategy(strategies, strategy)):
        with pytest.raises(ValueError, match=f"{name}.*(noise_multiplier|FedAvg)"):
            OnesumStrategy(inner, client, SCHEMA)


HOLDERS: dict[str, Callable[[Any], Any]] = {
    "object array": lambda strategy: np.array([[None, strategy]]),
    "array in a dict": lambda strategy: {"stages": np.array([strategy])},
    "structured array": lambda strategy: np.array([(1, strategy)], "i4,O"),
    "structured scalar": lambda strategy: np.array([(1, strategy)], "i4,O")[0],
    "weak reference": weakref.ref,
    "weak proxy": weakref.proxy,
    "weak method": lambda strategy: weakref.WeakMethod(strategy.aggregate_train),
    "weak set": lambda strategy: weakref.WeakSet([strategy]),
}


@pytest.mark.parametrize("name", HOLDERS)
def test_a_strategy_is_found_where_the_garbage_collector_does_not_look(
    client: onesum.Client, name: str
) -> None:
    holder: Any = strategies.FedAvg()
    holder.dead_references = weakref.ref(strategies.FedAvg()), weakref.proxy(strategies.FedAvg())
    suitable, unsuitable = strategies.FedAvg(), strategies.FedMedian()
    holder.candidates = HOLDERS[name](suitable)
    OnesumStrategy(holder, client, SCHEMA)
    holder.candidates = HOLDERS[name](unsuitable)
    with pytest.raises(ValueError, match="FedMedian"):
        OnesumStrategy(holder, client, SCHEMA)


@pytest.mark.parametrize("name", WRAPPER_ARGUMENTS)
def test_a_wrapper_around_the_strategy_sends_nothing(
    client: onesum.Client, grid: Grid, name: str
) -> None:
    strategy = OnesumStrategy(strategies.FedAvg(), client, SCHEMA)
    for _ in range(2):
        strategy = getattr(strategies, name)(strategy, *WRAPPER_ARGUMENTS[name])
        with pytest.raises(ValueError, match="outermost"):
            strategy.start(grid, ArrayRecord(MODEL))


@pytest.mark.parametrize("name", [*LEGACY_WRAPPER_ARGUMENTS, *COMPARING_STRATEGY_NAMES, "QFedAvg"])
def test_the_workflow_refuses_those_strategies(
    client: onesum.Client, context: Context, grid: Grid, name: str
) -> None:
    context.state[MAIN_CONFIGS_RECORD] = ConfigRecord({Key.CURRENT_ROUND: 1})
    context.state[MAIN_PARAMS_RECORD] = ArrayRecord(MODEL)
    manager = MagicMock(**{"num_available.return_value": 2})
    manager.sample.return_value = [SimpleNamespace(node_id=1)]
    strategy = build_strategy(legacy_strategies, name)
    for outer in (strategy, nest_strategy(legacy_strategies, strategy)):
        with pytest.raises(ValueError, match=name):
            OnesumWorkflow(client, SCHEMA)(grid, LegacyContext(context, None, outer, manager))
