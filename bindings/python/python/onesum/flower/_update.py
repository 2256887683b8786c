"""Turns an app's train reply into a onesum update."""

import logging
from dataclasses import dataclass
from typing import Any

import numpy as np
from flwr.app import ArrayRecord, ConfigRecord, Message, RecordDict

from onesum import Device, EncodedUpdate, InvalidUpdateError, Schema
from onesum.flower._reply import FIT_STATUS_KEY, check_success
from onesum.flower._tensors import Tensors, name_tensors, select_schema_tensors, subtract_baseline

# The weight's name in the replies of a `Client` or a `NumPyClient`.
LEGACY_WEIGHT_KEY = "num_examples"
FIT_METRICS_RECORD_KEY = "fitres.metrics"

# `Schema.encode` computes this metric itself.
IS_CLIPPED_METRIC = "is_clipped"

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class UpdateEncoder:
    """Encodes one node's result for one train message."""

    schema: Schema
    device: Device
    model_digest: str
    baseline: Tensors
    weighted_by_key: str
    sent_names: frozenset[str] = frozenset()

    def encode_reply(self, reply: Message) -> EncodedUpdate:
        """Moves the arrays, the weight and the schema's metrics from `reply` into an update."""
        check_success(reply)
        content = reply.content
        weight_key = LEGACY_WEIGHT_KEY if FIT_STATUS_KEY in content else self.weighted_by_key
        # A legacy weight has its own record, and an app may repeat it as a metric.
        content.config_records.get(FIT_METRICS_RECORD_KEY, ConfigRecord()).pop(weight_key, None)
        metric_names = self._list_metric_names()
        numbers = {name: remove_number(content, name) for name in {weight_key, *metric_names}}
        if not numbers[weight_key].is_integer():
            raise InvalidUpdateError(f"the train reply's {weight_key!r} is not an integer")
        if numbers[weight_key] == 0 and self.schema.noise_multiplier == 0:
            # A zero update without noise would count towards `min_member_count` and hide nothing.
            raise InvalidUpdateError(
                f"the train reply's {weight_key!r} is 0, so the node stays out of the round"
            )
        tensors = name_tensors(remove_arrays(content))
        tensors = select_schema_tensors(tensors, self.schema, self.sent_names)
        update = self._encode_update(
            subtract_baseline(tensors, self.baseline),
            int(numbers[weight_key]),
            {name: numbers[name] for name in metric_names},
        )
        if update.invalid_reason is not None:
            logger.warning("the update is zero, since %s", update.invalid_reason)
        if update.clipped_counts:
            logger.warning("values beyond the schema's clip, by tensor: %s", update.clipped_counts)
        return update

    def encode_zero(self) -> EncodedUpdate:
        """Returns the update of weight 0, which has the schema's noise like any other."""
        zeros = self.schema.decode_sum(
            np.zeros(self.schema.dimension, np.int64), model=None
        ).tensors
        return self._encode_update(zeros, 0, dict.fromkeys(self._list_metric_names(), 0))

    def _encode_update(
        self, tensors: Tensors, weight: int, metrics: dict[str, float]
    ) -> EncodedUpdate:
        return self.schema.encode(
            tensors, weight=weight, device=self.device, model=self.model_digest, metrics=metrics
        )

    def _list_metric_names(self) -> list[str]:
        return [name for name in self.schema.metrics if name != IS_CLIPPED_METRIC]


def remove_arrays(content: RecordDict) -> ArrayRecord:
    """Removes and returns the only ArrayRecord."""
    keys = list(content.array_records)
    if len(keys) != 1:
        raise InvalidUpdateError(f"the train reply has the ArrayRecords {keys}; expected one")
    return content.array_records.pop(keys[0])


def remove_number(content: RecordDict, name: str) -> float:
    """Removes and returns the only value named `name`. A legacy client's are in a ConfigRecord."""
    records: list[Any] = [*content.metric_records.values(), *content.config_records.values()]
    match [record.pop(name) for record in records if name in record]:
        case [int() | float() as number]:
            return float(number)
    raise InvalidUpdateError(f"the train reply must have exactly one number named {name!r}")
