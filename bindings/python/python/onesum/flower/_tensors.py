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


def list_tensor_specs(schema: Schema) -> dict[str, dict[str, Any]]:
    """Returns each tensor's entry in the schema file, with the clip that applies to it."""
    fields = json.loads(schema.to_json())
    return {spec["name"]: {"clip": fields["clip"]} | spec for spec in fields["tensors"]}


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
    specs = list_tensor_specs(schema)
    float_names = {name for name, spec in specs.items() if "float" in spec["dtype"]}
    if missing_names := float_names - baseline.keys():
        raise ValueError(
            f"the train message lacks the float tensors {sorted(missing_names)}; a schema with a "
            "clip_norm needs them under its own names, since it limits their change"
        )
    for name in sorted(float_names):
        expected = specs[name]["dtype"], tuple(specs[name]["shape"])
        if (actual := get_layout(baseline[name])) != expected:
            raise ValueError(
                f"tensor {name!r} of the train message is {actual}, but the schema has {expected}; "
                "a schema with a clip_norm names a list's tensors by their indexes in that message"
            )
    return baseline


def is_tensor_list(names: Collection[str]) -> bool:
    return set(names) == set(map(str, range(len(names))))


def select_schema_tensors(reply: Tensors, schema: Schema, sent_names: Collection[str]) -> Tensors:
    """Gives a reply the schema's names. A tensor that only the train message has is omitted."""
    names = list_tensor_specs(schema).keys()
    if len(reply) == len(names) and is_tensor_list(reply) and all(map(str.isdecimal, names)):
        return {name: reply[str(index)] for index, name in enumerate(sorted(names, key=int))}
    # In a list of another length, an index does not name the message's tensor.
    if is_tensor_list(reply) and len(reply) != len(sent_names):
        return reply
    return {
        name: tensor for name, tensor in reply.items() if name in names or name not in sent_names
    }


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


def get_layout(tensor: NDArray[Any]) -> tuple[str, tuple[int, ...]]:
    return tensor.dtype.name, tensor.shape
