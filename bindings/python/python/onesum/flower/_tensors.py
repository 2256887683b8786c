"""Converts between Flower's two representations of a model and the tensors of an update."""

from collections.abc import Sequence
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
    return {name: array for name, array in name_tensors(model).items() if array.dtype.kind == "f"}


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


def restore_types(model: Tensors, mean: Tensors) -> Tensors:
    """Undoes a strategy's conversions to float64, which the schema would refuse in the next round.

    An integer tensor is a counter, not a parameter to optimize, so it takes the exact mean.
    """
    return {
        name: mean[name] if mean[name].dtype.kind == "i" else tensor.astype(mean[name].dtype)
        for name, tensor in model.items()
    }
