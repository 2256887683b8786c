"""Passes a round's mean to a strategy, and turns the strategy's result into the next model.

The model may have tensors that the schema lacks, such as frozen ones. They keep their values.
"""

from typing import Any

import numpy as np
from flwr.server import strategy as legacy_strategies
from flwr.serverapp.strategy import FedAvgM
from flwr.serverapp.strategy.fedopt import FedOpt
from numpy.typing import NDArray

from onesum.flower._guarantees import walk_referenced_objects
from onesum.flower._tensors import Tensors, get_layout, is_tensor_list

# These overflow when a strategy multiplies them by the total weight.
WIDE_TYPES = {"float16": "float32"} | dict.fromkeys(
    ["int8", "int16", "int32", "uint8", "uint16", "uint32"], "int64"
)


def build_strategy_input(mean: Tensors, model: Tensors, *, is_completed: bool) -> Tensors:
    """Returns `mean` in the order of `model`, since strategies pair two models by position.

    With `is_completed`, it also has the tensors that only `model` has.
    """
    tensors = model | mean if is_completed else mean
    order = [*model, *map(str, range(len(tensors)))]
    ordered = {name: tensors[name] for name in order if name in tensors} | tensors
    return {
        name: tensor.astype(WIDE_TYPES.get(tensor.dtype.name, tensor.dtype), copy=False)
        for name, tensor in ordered.items()
    }


def build_next_model(
    result: Tensors, mean: Tensors, model: Tensors, baseline: Tensors, *, is_completed: bool
) -> Tensors:
    """Undoes all conversions to wider types, which the schema would refuse in the next round.

    An integer tensor is a counter, not a parameter to optimize, so it takes the exact mean.
    `baseline` holds the floats of the train message, if nodes sent their change.
    """
    if not is_completed and len(result) != len(mean) and all(map(str.isdecimal, result)):
        check_list_indexes(result, mean, baseline)
        return restore_list_types(result, mean, list(model.values()))
    restored = dict(result)
    for name, tensor in result.items():
        if name in mean and mean[name].dtype.kind == "i":
            restored[name] = mean[name]
        elif name in mean:
            restored[name] = convert_type(tensor, mean[name].dtype)
        elif is_completed and name in model:
            restored[name] = model[name]
    return model | restored if is_prefix(mean, model) else restored


def has_known_positions(mean: Tensors, model: Tensors, strategy: object) -> bool:
    """Whether the strategy gets the tensors of `model` that `mean` lacks.

    A strategy adds the frozen floats of a longer list by itself, at indexes that only it knows,
    unless it has a server optimizer that holds the whole list.
    """
    if not mean.keys() < model.keys():
        return False
    return not is_tensor_list(mean) or (
        is_prefix(mean, model)
        and (
            all((name in mean) == (tensor.dtype.kind == "f") for name, tensor in model.items())
            or len(model) in map(count_optimizer_tensors, walk_referenced_objects(strategy))
        )
    )


def count_optimizer_tensors(value: Any) -> int:
    """Returns the length of the model with which `value` pairs a mean, or 0 unless it is an optimizer."""
    if issubclass(type(value), FedOpt | FedAvgM):
        return len(value.current_arrays or ())
    if issubclass(type(value), legacy_strategies.FedOpt):
        return len(value.current_weights)
    if issubclass(type(value), legacy_strategies.FedAvgM) and value.initial_parameters:
        return len(value.initial_parameters.tensors)
    return 0


def is_prefix(mean: Tensors, model: Tensors) -> bool:
    """Whether `mean` is a list with the types and shapes of the first tensors of a longer one."""
    return (
        is_tensor_list(mean)
        and mean.keys() < model.keys()
        and all(get_layout(tensor) == get_layout(model[name]) for name, tensor in mean.items())
    )


def check_list_indexes(result: Tensors, mean: Tensors, baseline: Tensors) -> None:
    """Raises if the strategy has put a tensor of `mean` at another index than its baseline's."""
    is_changed = {
        name: not np.array_equal(result[name], baseline[name])
        for name in baseline.keys() & result.keys()
    }
    for name in sorted(is_changed.keys() & mean.keys()):
        if is_changed[name] or np.array_equal(mean[name], baseline[name]):
            continue
        for other in sorted(is_changed.keys() - mean.keys()):
            if is_changed[other] and get_layout(baseline[other]) == get_layout(baseline[name]):
                raise ValueError(
                    f"the strategy has put the schema's tensor {name!r} at index {other}, but nodes "
                    f"sent its change from the train message's index {name}; name it {other!r} in "
                    "the schema, and the strategy then receives the whole list"
                )


def restore_list_types(result: Tensors, mean: Tensors, model: list[NDArray[Any]]) -> Tensors:
    """Gives each tensor its type in `model`, if `mean` has a tensor of that type and shape."""
    if len(result) != len(model):
        return result
    previous = dict(zip(result, model, strict=True))
    layouts = {get_layout(tensor) for tensor in mean.values()}
    restored = dict(result)
    for layout in layouts:
        names = [
            name for name in result if (previous[name].dtype.name, result[name].shape) == layout
        ]
        restored |= {name: convert_type(result[name], previous[name].dtype) for name in names}
        if np.dtype(layout[0]).kind == "i" and is_tensor_list(mean):
            means = [
                mean[name] for name in sorted(mean, key=int) if get_layout(mean[name]) == layout
            ]
            restored |= pair_counters(names, means, result, previous)
    return restored


def pair_counters(
    names: list[str], means: list[NDArray[Any]], result: Tensors, previous: Tensors
) -> Tensors:
    """Assigns `means` to `names` in order. A frozen counter is one that the strategy left as it was."""
    if len(names) == len(means):
        return dict(zip(names, means, strict=True))
    changed_names = [name for name in names if not np.array_equal(result[name], previous[name])]
    pairs: Tensors = {}
    for name in names:
        if len(pairs) == len(means):
            break
        mean = means[len(pairs)]
        has_spare_mean = len(means) - len(pairs) > len(set(changed_names) - pairs.keys())
        if name in changed_names or (has_spare_mean and np.array_equal(mean, previous[name])):
            pairs[name] = mean
    return pairs if len(pairs) == len(means) and pairs.keys() >= set(changed_names) else {}


def convert_type(tensor: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    must_round = tensor.dtype.kind == "f" and dtype.kind != "f"
    return np.asarray(np.rint(tensor) if must_round else tensor, dtype)
