"""Finds, before any node trains, what would fail or be clipped on every node."""

import logging
from collections.abc import Iterator
from typing import Any

import numpy as np
from flwr.app import RecordDict
from numpy.typing import NDArray

from onesum import Schema
from onesum.flower._tensors import Tensors, is_tensor_list, list_tensor_specs, name_tensors

logger = logging.getLogger(__name__)


def check_model(content: RecordDict, schema: Schema, *, is_initial: bool) -> None:
    """Raises ValueError unless the model of a train message fits `schema`.

    A later model can pass a limit by an optimizer's step. That is logged, and does not end the run.
    """
    model: Tensors = {}
    for record in content.array_records.values():
        model |= name_tensors(record)
    specs = list_tensor_specs(schema)
    check_tensor_order(set(model), set(specs))
    if is_initial and specs.keys() < model.keys():
        logger.warning(
            "the model has %d tensors more than the schema, and no node's values for them are used",
            len(model) - len(specs),
        )
    for name, tensors in match_tensors(model, specs):
        problems = [describe_excess(tensor, specs[name], schema) for tensor in tensors]
        if problem := next(filter(None, problems), None):
            if is_initial and all(problems):
                raise ValueError(f"tensor {name!r} {problem}")
            logger.warning("tensor %r %s", name, problem)


def check_tensor_order(sent_names: set[str], names: set[str]) -> None:
    """Raises unless a mean with `names` can be put in the order of a model with `sent_names`."""
    if not (is_tensor_list(names) or names <= sent_names or sent_names <= names):
        raise ValueError(
            f"the train message has the tensors {sorted(sent_names - names)} where the schema has "
            f"{sorted(names - sent_names)}, so their order is unknown; use the same names in both"
        )


def match_tensors(
    model: Tensors, specs: dict[str, dict[str, Any]]
) -> Iterator[tuple[str, list[NDArray[Any]]]]:
    """Yields each name of the schema with the tensors of `model` that it may stand for."""
    is_positional = is_tensor_list(specs) and model.keys() != specs.keys()
    names = sorted(model, key=int) if is_tensor_list(model) else list(model)
    for name, spec in specs.items():
        shape = tuple(spec["shape"])
        if is_positional:
            # Nodes may omit frozen tensors at any index.
            window = names[int(name) : int(name) + max(0, len(model) - len(specs)) + 1]
            yield name, [model[key] for key in window if model[key].shape == shape]
        elif name in model:
            if model[name].shape != shape:
                raise ValueError(
                    f"tensor {name!r} has shape {model[name].shape}, but the schema has {shape}; "
                    "correct the model, or create a task with a new schema"
                )
            yield name, [model[name]]


def describe_excess(tensor: NDArray[Any], spec: dict[str, Any], schema: Schema) -> str | None:
    """Returns the problem and its remedy, if a node cannot return `tensor` unchanged."""
    if "float" not in spec["dtype"]:
        limit = spec.get("max_magnitude", np.inf)
        consequence = "max_magnitude {}, so nodes would fail; raise it in max_magnitudes"
    elif schema.clip_norm is None:
        limit = spec["clip"]
        consequence = (
            "clip {}, to which nodes would reduce them; give the schema a clip_norm, so that the "
            "clip limits only each round's change, or raise this tensor's clip in clips"
        )
    else:
        return None
    magnitudes = np.abs(tensor.astype(np.float64))
    # A mean at the clip can be rounded up to the next value of its type.
    limit_in_type = np.asarray(limit, tensor.dtype) if tensor.dtype.kind == "f" else limit
    if count := np.count_nonzero(magnitudes > max(limit, float(limit_in_type))):
        excess = f"has {count} values of a magnitude up to {np.nanmax(magnitudes):g}"
        return f"{excess}, beyond the schema's {consequence.format(limit)}"
    return None
