"""What a Flower strategy makes of a round's published mean."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import numpy as np
import pytest
from flwr.app import ConfigRecord, Context, Message, MetricRecord, RecordDict
from flwr.common import Code, FitIns, FitRes, Status, ndarrays_to_parameters, parameters_to_ndarrays
from flwr.compat.common import recorddict_compat
from flwr.server import LegacyContext
from flwr.server import strategy as legacy_strategy
from flwr.server.workflow.constant import MAIN_CONFIGS_RECORD, MAIN_PARAMS_RECORD, Key
from flwr.serverapp import Grid
from flwr.serverapp.strategy import FedAdam, FedAvg, FedAvgM
from flwr.supercore.run import Run

import onesum
from onesum.flower import (
    OnesumStrategy,
    OnesumWorkflow,
    _averager,
    _strategy,
    _workflow,
    name_tensors,
)
from onesum.flower._tensors import build_array_record, read_baseline, select_schema_tensors
from onesum.flower._update import UpdateEncoder

MODEL = {name: np.float32([value]) for name, value in {"query": 1, "key": 2, "value": 3}.items()}

pytestmark = pytest.mark.usefixtures("set_task_identity")


def mock_averager(monkeypatch, module, tensors, failure_count=0, straggler_count=0, baseline=None):
    failure = MagicMock(has_error=lambda: True, has_content=lambda: False)
    averager = MagicMock()
    averager().run_round.return_value = SimpleNamespace(
        tensors=tensors,
        baseline=baseline or {},
        total_weight=2**32,
        member_count=1_000,
        straggler_count=straggler_count,
        metrics={},
        replies=[failure] * failure_count,
    )
    monkeypatch.setattr(module, "Averager", averager)


def run_strategy(strategy, model):
    grid = MagicMock(Grid, run=Run.create_empty(1))
    grid.get_node_ids.return_value = [1, 2]
    strategy = OnesumStrategy(strategy, None, None)
    return strategy.start(grid, build_array_record(model), num_rounds=1, timeout=1).arrays


def run_workflow(strategy, tensors, server_round=1):
    parameters = ndarrays_to_parameters(tensors)
    strategy.configure_fit = lambda *_: [(MagicMock(node_id=1), FitIns(parameters, {}))]
    state = RecordDict(
        {
            MAIN_CONFIGS_RECORD: ConfigRecord({Key.CURRENT_ROUND: server_round}),
            MAIN_PARAMS_RECORD: recorddict_compat.parameters_to_arrayrecord(parameters, True),
        }
    )
    context = LegacyContext(Context(1, 1, {}, state, {}), strategy=strategy)
    OnesumWorkflow(None, None)(MagicMock(Grid), context)
    model = recorddict_compat.arrayrecord_to_parameters(state[MAIN_PARAMS_RECORD], True)
    return parameters_to_ndarrays(model)


def test_the_strategy_gets_the_mean_in_the_order_of_its_model(monkeypatch):
    mock_averager(monkeypatch, _strategy, {name: MODEL[name] + 0.25 for name in sorted(MODEL)})
    arrays = run_strategy(FedAvgM(fraction_evaluate=0, server_learning_rate=0.5), MODEL)
    assert np.concatenate(arrays.to_numpy_ndarrays()).tolist() == [1.125, 2.125, 3.125]
    assert list(arrays) == list(MODEL)


def test_a_mean_of_lists_is_in_the_order_of_its_indexes(monkeypatch):
    mean = name_tensors([np.float32([index]) for index in range(12)])
    mock_averager(monkeypatch, _strategy, dict(sorted(mean.items())))
    model = {f"layer {name}": tensor for name, tensor in mean.items()}
    assert list(run_strategy(FedAvgM(fraction_evaluate=0), model)) == list(mean)


@pytest.mark.parametrize(
    ("strategy", "failure_count", "is_applied"),
    [
        (legacy_strategy.FaultTolerantFedAvg(), 2, True),
        (legacy_strategy.FaultTolerantFedAvg(), 1_000, True),
        (legacy_strategy.FaultTolerantFedAvg(), 1_001, False),
        (legacy_strategy.FaultTolerantFedAvg(min_completion_rate_fit=0.9), 111, True),
        (legacy_strategy.FaultTolerantFedAvg(min_completion_rate_fit=0.9), 112, False),
        (legacy_strategy.FaultTolerantFedAvg(min_completion_rate_fit=0.3), 2_500, False),
        (legacy_strategy.FedAvg(), 5_000, True),
        (legacy_strategy.FedAvg(accept_failures=False), 0, True),
        (legacy_strategy.FedAvg(accept_failures=False), 1, False),
    ],
)
def test_failures_count_against_all_members(
    monkeypatch, caplog, strategy, failure_count, is_applied
):
    mock_averager(monkeypatch, _workflow, {"0": np.float32([0.25])}, failure_count)
    assert run_workflow(strategy, [np.float32([0])]) == [0.25 * is_applied]
    assert ("the strategy discarded" in caplog.text) != is_applied


@pytest.mark.parametrize(("straggler_count", "is_applied"), [(110, True), (111, False)])
def test_stragglers_count_against_the_completion_rate(monkeypatch, straggler_count, is_applied):
    mock_averager(monkeypatch, _workflow, {"0": np.float32([0.25])}, 1, straggler_count)
    strategy = legacy_strategy.FaultTolerantFedAvg(min_completion_rate_fit=0.9)
    assert run_workflow(strategy, [np.float32([0])]) == [0.25 * is_applied]


@pytest.mark.parametrize(("member_count", "expected"), [(4, 0), (5, 4), (7, 2), (20, 0)])
def test_no_late_member_or_unselected_node_is_a_straggler(member_count, expected):
    replies = [MagicMock(has_content=lambda: True)] * 5 + [MagicMock(has_content=lambda: False)]
    assert _averager.count_stragglers(10, replies, member_count) == expected


def test_a_model_whose_names_differ_from_the_schema_has_no_baseline():
    schema = onesum.Schema(MODEL, clip=4, clip_norm=1, max_weight=1, noise_multiplier=0)
    renamed = {str(index): tensor for index, tensor in enumerate(MODEL.values())}
    with pytest.raises(ValueError, match="lacks the float tensors"):
        read_baseline(RecordDict({"arrays": build_array_record(renamed)}), schema)


def test_the_total_weight_does_not_overflow_a_narrow_type(monkeypatch):
    tensors = [np.float16([0.75]), np.int32([2**30])]
    mock_averager(monkeypatch, _workflow, name_tensors(tensors))
    model = run_workflow(legacy_strategy.FedAvgM(), tensors)
    for actual, expected in zip(model, tensors, strict=True):
        np.testing.assert_array_equal(actual, expected, strict=True)


def test_a_server_optimizer_does_not_compute_in_float16(monkeypatch):
    model = {"weight": np.float16([0.5, 0.5])}
    mock_averager(monkeypatch, _strategy, {"weight": np.float16([0.5, 0.75])})
    tensor = run_strategy(FedAdam(fraction_evaluate=0, tau=1e-9), model)["weight"].numpy()
    assert tensor.dtype == np.float16
    assert tensor[0] == 0.5 < tensor[1] < 1


def test_a_legacy_metric_may_have_the_name_of_the_weight(device):
    tensors = [np.float32([0.5])]
    schema = onesum.Schema(name_tensors(tensors), clip=1, max_weight=10, noise_multiplier=0)
    result = FitRes(Status(Code.OK, ""), ndarrays_to_parameters(tensors), 7, {"num_examples": 9})
    reply = Message(recorddict_compat.fitres_to_recorddict(result, True), 1, "train")
    encoder = UpdateEncoder(schema, device, "11" * 32, {}, "num-examples")
    assert (
        schema.decode_sum(
            encoder.encode_reply(reply).values.astype(np.int64), model=None
        ).total_weight
        == 7
    )
    assert not any("num_examples" in record for record in reply.content.values())


def test_a_model_whose_order_cannot_be_known_is_refused_before_training():
    schema = onesum.Schema(MODEL, clip=4, max_weight=1, noise_multiplier=0)
    renamed = {name.replace("query", "first"): tensor for name, tensor in MODEL.items()}
    with pytest.raises(ValueError, match=r"\['first'\].*\['query'\]"):
        start_round(schema, renamed)


def test_a_strategy_can_add_a_frozen_tensor_to_the_mean(monkeypatch):
    model = {"backbone": np.float64([0.1]), "head": np.float16([0.5])}
    mock_averager(monkeypatch, _strategy, {"head": model["head"]})
    strategy = FedAvgM(fraction_evaluate=0)
    strategy.aggregate_train = lambda *_: (
        build_array_record(model | {"head": np.float32([1])}),
        None,
    )
    arrays = name_tensors(run_strategy(strategy, model))
    np.testing.assert_array_equal(arrays["backbone"], model["backbone"], strict=True)
    np.testing.assert_array_equal(arrays["head"], np.float16([1]), strict=True)


def test_a_frozen_tensor_in_a_list_is_not_taken_for_the_mean_s_first(monkeypatch):
    tensors = [np.float64([0.1]), np.int64([3])]
    mock_averager(monkeypatch, _workflow, name_tensors(tensors[1:]))
    strategy = legacy_strategy.FedAvg()
    strategy.aggregate_fit = lambda *_: (ndarrays_to_parameters(tensors), {})
    assert run_workflow(strategy, tensors) == tensors


@pytest.mark.parametrize("frozen_index", [0, 2])
@pytest.mark.parametrize("module", [_strategy, _workflow])
def test_a_list_with_a_frozen_tensor_keeps_its_types(monkeypatch, module, frozen_index):
    model = [np.float16([0.5]), np.int32([3])]
    mock_averager(monkeypatch, module, name_tensors(model))
    aggregate = [np.float32([0.5]), np.float64([3 - 1e-12])]
    for tensors in (model, aggregate):
        tensors.insert(frozen_index, np.float32([0.1]))
    if module is _workflow:
        strategy = legacy_strategy.FedAvg()
        strategy.aggregate_fit = lambda *_: (ndarrays_to_parameters(aggregate), {})
        result = run_workflow(strategy, model)
    else:
        strategy = FedAvgM(fraction_evaluate=0)
        strategy.aggregate_train = lambda *_: (build_array_record(name_tensors(aggregate)), None)
        result = run_strategy(strategy, name_tensors(model)).to_numpy_ndarrays()
    for actual, expected in zip(result, model, strict=True):
        np.testing.assert_array_equal(actual, expected, strict=True)


@pytest.mark.parametrize("trained_index", [0, 1])
def test_a_frozen_tensor_in_a_list_is_not_taken_for_the_baseline(monkeypatch, trained_index):
    model, mean = [np.float32([1]), np.float32([5])], {"0": np.float32([2])}
    schema = onesum.Schema(mean, clip=4, clip_norm=1, max_weight=1, noise_multiplier=0)
    baseline = read_baseline(
        RecordDict({"arrays": build_array_record(name_tensors(model))}), schema
    )
    mock_averager(monkeypatch, _workflow, mean, baseline=baseline)
    aggregate, strategy = model.copy(), legacy_strategy.FedAvg()
    aggregate[trained_index] = mean["0"]
    strategy.aggregate_fit = lambda *_: (ndarrays_to_parameters(aggregate), {})
    if trained_index == 0:
        assert run_workflow(strategy, model) == [2, 5]
    else:
        with pytest.raises(ValueError, match=r"at index 1.*name it '1'"):
            run_workflow(strategy, model)


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_server_momentum_starts_with_the_first_mean_after_an_abort(monkeypatch, is_wrapped):
    model = [np.float32([0])]
    strategy = legacy_strategy.FedAvgM(
        initial_parameters=ndarrays_to_parameters(model), server_momentum=0.5
    )
    if is_wrapped:
        strategy = SimpleNamespace(aggregate_fit=strategy.aggregate_fit)
    mock_averager(monkeypatch, _workflow, {"0": np.float32([1])})
    assert run_workflow(strategy, model, server_round=2) == [1]
    assert run_workflow(strategy, model, server_round=3) == [1.5]


def test_counters_in_a_list_with_a_frozen_tensor_take_their_means(monkeypatch):
    mock_averager(monkeypatch, _workflow, {"1": np.int64([50]), "0": np.int64([40])})
    model, strategy = [np.float32([1]), np.int64([0]), np.int64([0])], legacy_strategy.FedAvg()
    optimized = ndarrays_to_parameters([model[0], np.float64([0.1]), np.float64([0.1])])
    strategy.aggregate_fit = lambda *_: (optimized, {})
    assert run_workflow(strategy, model) == [1, 40, 50]


def test_a_counter_takes_its_mean_beside_a_frozen_one_of_its_shape(monkeypatch):
    mock_averager(monkeypatch, _workflow, {"0": np.int64([40])})
    model, strategy = [np.int64([7]), np.int64([0])], legacy_strategy.FedAvg()
    optimized = ndarrays_to_parameters([model[0], np.float64([0.1])])
    strategy.aggregate_fit = lambda *_: (optimized, {})
    assert run_workflow(strategy, model) == [7, 40]


def test_an_unchanged_counter_keeps_its_index_beside_a_frozen_one(monkeypatch):
    mock_averager(monkeypatch, _workflow, {"0": np.int64([3]), "1": np.int64([40])})
    model, strategy = [np.int64([value]) for value in (7, 3, 0)], legacy_strategy.FedAvg()
    optimized = ndarrays_to_parameters([np.float64([value]) for value in (7, 3, 0.1)])
    strategy.aggregate_fit = lambda *_: (optimized, {})
    assert run_workflow(strategy, model) == [7, 3, 40]


@pytest.mark.parametrize("names", [["weight", "count", "bias"], ["0", "1", "2"], ["0", "2", "1"]])
@pytest.mark.parametrize("create_strategy", [FedAvg, FedAdam])
def test_a_counter_that_the_schema_lacks_is_not_sent_and_keeps_its_value(
    monkeypatch, device, names, create_strategy
):
    model = dict(zip(names, [np.float32([1]), np.array(3), np.float32([2])], strict=True))
    model = dict(sorted(model.items()))
    floats = {name: tensor for name, tensor in model.items() if tensor.dtype.kind == "f"}
    schema = onesum.Schema(floats, clip=1, clip_norm=1, max_weight=1, noise_multiplier=0)
    trained = build_array_record(
        {name: np.asarray(tensor * 1.25, tensor.dtype) for name, tensor in model.items()}
    )
    content = RecordDict({"arrays": trained, "metrics": MetricRecord({"num-examples": 1})})
    encoder = UpdateEncoder(schema, device, "11" * 32, floats, "num-examples", frozenset(model))
    update = encoder.encode_reply(Message(content, 1, "train"))
    change = schema.decode_sum(update.values.astype(np.int64), model=None).tensors
    np.testing.assert_allclose([change[names[0]], change[names[2]]], [[0.25], [0.5]], atol=1e-6)

    mock_averager(monkeypatch, _strategy, {name: floats[name] + change[name] for name in floats})
    result = name_tensors(run_strategy(create_strategy(fraction_evaluate=0), model))
    assert list(result) == list(model)
    np.testing.assert_array_equal(result[names[1]], np.array(3), strict=True)
    assert all(result[name] > floats[name] for name in floats)


def test_a_list_keeps_its_frozen_tensors_under_a_plain_strategy(monkeypatch, device):
    model = [np.float32([1]), np.float32([5])]
    for name, expected in [("0", [2, 5]), ("1", [1, 2])]:
        mean = {name: np.float32([2])}
        schema = onesum.Schema(mean, clip=4, max_weight=1, noise_multiplier=0)
        for reply in (expected, [2]):
            tensors = name_tensors([np.float32([value]) for value in reply])
            assert select_schema_tensors(tensors, schema, ["0", "1"]) == mean
        mock_averager(monkeypatch, _workflow, mean)
        assert run_workflow(legacy_strategy.FedAvg(inplace=False), model) == expected


@pytest.mark.parametrize("name", ["FedAdam", "FedAvgM"])
@pytest.mark.parametrize("module", [_strategy, _workflow])
def test_a_server_optimizer_trains_a_list_that_ends_with_a_frozen_float(monkeypatch, module, name):
    model = [np.float32([1]), np.float32([5])]
    mock_averager(monkeypatch, module, {"0": np.float32([2])})
    if module is _workflow:
        parameters = ndarrays_to_parameters(model)
        strategy = getattr(legacy_strategy, name)(initial_parameters=parameters)
        trained, frozen = run_workflow(strategy, model)
    else:
        strategy = {"FedAdam": FedAdam, "FedAvgM": FedAvgM}[name](fraction_evaluate=0)
        trained, frozen = run_strategy(strategy, name_tensors(model)).to_numpy_ndarrays()
    assert 1 < trained <= 2
    np.testing.assert_array_equal(frozen, model[1], strict=True)


def start_round(schema, model, **options):
    """Raises AssertionError once the checks have passed."""
    schema = MagicMock(
        to_json=schema.to_json, dimension=schema.dimension, clip_norm=schema.clip_norm
    )
    message = Message(RecordDict({"arrays": build_array_record(model)}), 1, "train")
    client = MagicMock(**{"fetch_schedule.side_effect": AssertionError("a round began")})
    _strategy.Averager(client, schema, None).run_round(MagicMock(Grid), [message], {}, **options)


@pytest.mark.parametrize(("schema_name", "sent_name"), [("var", "var"), ("0", "0"), ("0", "var")])
def test_a_model_beyond_the_clip_is_refused_before_training(caplog, schema_name, sent_name):
    variances = np.float32([0.5, 8, -99, 5700])
    model, options = {sent_name: variances}, {"clip": 8, "max_weight": 1, "noise_multiplier": 0}
    schema = onesum.Schema({schema_name: variances}, **options)
    with pytest.raises(ValueError, match=f"'{schema_name}' has 2 values.*5700.*clip_norm"):
        start_round(schema, model)
    with pytest.raises(AssertionError, match="a round began"):
        start_round(schema, model, is_initial=False)
    assert "has 2 values" in caplog.text
    for remedy in ({"clip_norm": 100}, {"clips": {sent_name: 6000}}):
        with pytest.raises(AssertionError, match="a round began"):
            start_round(onesum.Schema(model, **options, **remedy), model)


@pytest.mark.parametrize(
    ("tensors", "clip_norm", "message"),
    [
        ({"weight": np.float32([1, 2])}, None, r"'weight' has shape \(2,\)"),
        ({"weight": np.float32([1, 2])}, 1, r"'weight' of the train message is .*\(2,\)"),
        ({"weight": np.float64([1])}, 1, "'weight' of the train message is .*float64"),
        ({"count": np.int64([-11])}, 1, "'count' has 1 values.*max_magnitude 10"),
    ],
)
def test_a_model_that_no_node_could_return_is_refused_before_training(tensors, clip_norm, message):
    model = {"weight": np.float32([1]), "count": np.int64([1])}
    options = {"clip_norm": clip_norm, "max_magnitudes": {"count": 10}}
    schema = onesum.Schema(model, clip=4, max_weight=1, noise_multiplier=0, **options)
    with pytest.raises(ValueError, match=message):
        start_round(schema, model | tensors)


def test_frozen_tensors_keep_their_bits_under_a_server_optimizer(monkeypatch):
    frozen = {
        "mask": np.float32([0.1, -np.inf]),
        "multipliers": np.int64([0x2545F4914F6CDD1D]),
        "quantized": np.int8([100]),
    }
    mock_averager(monkeypatch, _strategy, {"query": MODEL["query"] + 0.25})
    with np.errstate(invalid="ignore"):
        arrays = run_strategy(FedAdam(fraction_evaluate=0), {"query": MODEL["query"]} | frozen)
    for name, tensor in frozen.items():
        np.testing.assert_array_equal(arrays[name].numpy(), tensor, strict=True)

    mock_averager(monkeypatch, _workflow, {"0": MODEL["query"] + 0.25})
    model = [MODEL["query"], frozen["multipliers"], frozen["quantized"]]
    strategy = legacy_strategy.FedAvgM(initial_parameters=ndarrays_to_parameters(model))
    for actual, tensor in zip(run_workflow(strategy, model)[1:], model[1:], strict=True):
        np.testing.assert_array_equal(actual, tensor, strict=True)
