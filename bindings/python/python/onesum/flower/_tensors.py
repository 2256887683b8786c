"""Converts between Flower's two representations of a model and the tensors of an update."""

import json
from collections.abc import Collection, Sequence
from typing import Any

import numpy as np
from flwr.app import Array, ArrayRecord, RecordDict
from numpy.typing import NDArray

from onesum import Schema, TensorError

Tensors = dict[str, NDArray[Any]]


def name_tensors(model: ArrayRecord | Sequence[NDArray[Any]]) -> Tensors:
    """Returns the tensors for `onesum.Schema`. A list's names are its indexes, as in Flower."""
    if isinstance(model, ArrayRecord):
        return {name: array.numpy() for name, array in model.items()}
    return {str(index): array for index, array in enumerate(model)}


def build_array_record(tensors: Tensors) -> ArrayRecord:
    return ArrayRecord({name: Array(tensor) for name, tensor in tensors.items()})


def order_tensors(tensors: Tensors, names: Sequence[str]) -> Tensors:
    """Orders by `names`, and a list by index. Strategies pair two models by position."""
    order = [*names, *map(str, range(len(tensors)))]
    return {name: tensors[name] for name in order if name in tensors} | tensors


def check_tensor_order(content: RecordDict, schema: Schema) -> None:
    """Raises unless `order_tensors` can give a mean the order of a train message's model."""
    sent_names = {name for record in content.array_records.values() for name in record}
    names = {spec["name"] for spec in json.loads(schema.to_json())["tensors"]}
    is_list = is_tensor_list(names)
    if not (is_list or names <= sent_names or sent_names <= names):
        raise ValueError(
            f"the train message has the tensors {sorted(sent_names - names)} where the schema has "
            f"{sorted(names - sent_names)}, so their order is unknown; use the same names in both"
        )


def read_baseline(content: RecordDict, schema: Schema) -> Tensors:
    """Returns the tensors of a train message from which an update holds only the change.

    A `clip_norm`, which every schema with noise has, limits the change of the floats. Scaling the
    whole model down to it would destroy the model.
    """
    if schema.clip_norm is None:
        return {}
    if len(content.array_records) != 1:
        raise ValueError(
            f"the train message has the ArrayRecords {list(content.array_records)}; a schema with "
            "a clip_norm needs exactly one, since it limits the change of that model"
        )
    (model,) = content.array_records.values()
    baseline = {
        name: array for name, array in name_tensors(model).items() if array.dtype.kind == "f"
    }
    specs = json.loads(schema.to_json())["tensors"]
    float_names = {spec["name"] for spec in specs if "float" in spec["dtype"]}
    if missing_names := float_names - baseline.keys():
        raise ValueError(
            f"the train message lacks the float tensors {sorted(missing_names)}; a schema with a "
            "clip_norm needs them under its own names, since it limits their change"
        )
    if is_tensor_list(model) and is_tensor_list(names := [spec["name"] for spec in specs]):
        check_list_indexes(name_tensors(model), len(names))
    return baseline


def is_tensor_list(names: Collection[str]) -> bool:
    return set(names) == set(map(str, range(len(names))))


def check_list_indexes(model: Tensors, reply_length: int) -> None:
    """Raises if a reply of `reply_length` tensors could be of others than the first in `model`."""
    layouts = [get_layout(model[name]) for name in sorted(model, key=int)]
    for index in range(reply_length, len(layouts)):
        if layouts[index] == layouts[reply_length - 1]:
            raise ValueError(
                f"the train message is a longer list than the schema, whose last tensor could have "
                f"index {reply_length - 1} or {index} in it; a clip_norm limits that tensor's "
                "change, so name the tensors, omit the others, or send them last in another shape"
            )


def subtract_baseline(model: Tensors, baseline: Tensors) -> Tensors:
    change = dict(model)
    for name in model.keys() & baseline.keys():
        tensor, initial = model[name], baseline[name]
        # NumPy would broadcast or promote, and so hide the mismatch from the schema.
        if (tensor.shape, tensor.dtype.name) != (initial.shape, initial.dtype.name):
            raise TensorError(
                f"tensor {name!r} is {tensor.dtype} {tensor.shape}; expected {initial.dtype} "
                f"{initial.shape}, as in the train message",
                name,
            )
        change[name] = np.asarray(tensor - initial)
    return change


def add_baseline(change: Tensors, baseline: Tensors) -> Tensors:
    return {
        name: np.asarray(tensor + baseline[name]) if name in baseline else tensor
        for name, tensor in change.items()
    }


def widen_types(mean: Tensors) -> Tensors:
    """Converts the types that overflow when a strategy multiplies them by the total weight."""
    wide_types = {"float16": "float32", "int32": "int64"}
    return {
        name: tensor.astype(wide_types.get(tensor.dtype.name, tensor.dtype), copy=False)
        for name, tensor in mean.items()
    }


def restore_types(model: Tensors, mean: Tensors, previous_types: Sequence[str]) -> Tensors:
    """Undoes all conversions to wider types, which the schema would refuse in the next round.

    An integer tensor is a counter, not a parameter to optimize, so it takes the exact mean. A tensor
    that the mean lacks, such as a frozen one, is unchanged. `previous_types` are those of the last
    round's model.
    """
    # In a list of another length, the indexes of the mean name other tensors.
    if len(model) != len(mean) and all(map(str.isdecimal, model)):
        return restore_list_types(model, mean, previous_types)
    return model | {
        name: mean[name] if mean[name].dtype.kind == "i" else tensor.astype(mean[name].dtype)
        for name, tensor in model.items()
        if name in mean
    }


def restore_list_types(model: Tensors, mean: Tensors, previous_types: Sequence[str]) -> Tensors:
    """Gives each tensor its previous type, if `mean` has a tensor of that type and shape."""
    if len(model) != len(previous_types):
        return model
    layouts = {get_layout(tensor) for tensor in mean.values()}
    restored = dict(model)
    for (name, tensor), type_name in zip(model.items(), previous_types, strict=True):
        if (type_name, tensor.shape) in layouts:
            must_round = (tensor.dtype.kind, np.dtype(type_name).kind) == ("f", "i")
            restored[name] = np.asarray(np.rint(tensor) if must_round else tensor, type_name)
    if is_tensor_list(mean):
        means = [mean[name] for name in sorted(mean, key=int)]
        for layout in layouts:
            names = [name for name, tensor in restored.items() if get_layout(tensor) == layout]
            tensors = [tensor for tensor in means if get_layout(tensor) == layout]
            # Counters can be paired in order unless a frozen one has their layout.
            if tensors[0].dtype.kind == "i" and len(names) == len(tensors):
                restored.update(zip(names, tensors, strict=True))
    return restored


def get_layout(tensor: NDArray[Any]) -> tuple[str, tuple[int, ...]]:
    return tensor.dtype.name, tensor.shape
