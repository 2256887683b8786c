"""The digest of everything that Flower's server tells a node to train on."""

import json
from collections.abc import Mapping
from typing import Any

import numpy as np
from flwr.app import ArrayRecord, ConfigRecord, Message, MetricRecord

from onesum import hash_model

RECORD_TYPES = (ArrayRecord, ConfigRecord, MetricRecord)


def hash_train_message(message: Message, run_config: Mapping[str, object]) -> str:
    """Returns the model digest of `message` as the app receives it, without the onesum record.

    It covers the order of records and values, since apps read them by position too.
    """
    buffers, description = describe_train_message(message, run_config)
    tensors = {str(index): np.frombuffer(data, np.uint8) for index, data in enumerate(buffers)}
    return hash_model(tensors, settings=description.encode())


def describe_train_message(
    message: Message, run_config: Mapping[str, object]
) -> tuple[list[bytes], str]:
    """Returns the arrays' data, and an unambiguous encoding of all else that the digest covers."""
    buffers, records = [], []
    for name, record in message.content.items():
        items: list[Any] = list(record.items())
        if isinstance(record, ArrayRecord):
            buffers += [array.data for array in record.values()]
            items = [(key, array.dtype, list(array.shape), array.stype) for key, array in items]
        records.append((name, [isinstance(record, kind) for kind in RECORD_TYPES], items))
    fields = (message.metadata.message_type, message.metadata.group_id)
    description = (fields, records, sorted(run_config.items()))
    return buffers, json.dumps(description, default=lambda data: {"bytes": data.hex()})
