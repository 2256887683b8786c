"""The server's side of a round, for both of Flower's APIs."""

import logging
from collections import defaultdict
from collections.abc import Iterable, Mapping
from statistics import mode
from typing import Any

import numpy as np
from flwr.app import Message, RecordDict

from onesum import (
    Client,
    ModelConflictError,
    RoundClosedError,
    RoundInGapError,
    Schema,
    VerificationError,
    WeightedMean,
)
from onesum.flower._instruction import RECORD_KEY, Instruction
from onesum.flower._model import describe_train_message, hash_train_message

logger = logging.getLogger(__name__)


class Averager:
    """Assigns each Flower round to a onesum round, and fetches that round's verified mean."""

    def __init__(self, client: Client, schema: Schema, train_seconds: float | None) -> None:
        schema.check_task(client.trust)
        self._client = client
        self._schema = schema
        self._train_seconds = train_seconds
        self._round_number = 0
        self._model_digest: str | None = None

    def assign_round(self, messages: list[Message], run_config: Mapping[str, object]) -> None:
        """Assigns the model of `messages` to the first usable round, and directs the nodes to it."""
        expected = describe_train_message(messages[0], run_config)
        if any(describe_train_message(message, run_config) != expected for message in messages):
            raise ValueError(
                "the strategy sends different arrays or config values to different nodes, but a "
                "round admits one model; put per-node settings in each node's node_config"
            )
        self._model_digest = hash_train_message(messages[0], run_config)
        self._round_number = self._choose_round()
        while True:
            try:
                self._client.assign_model(self._round_number, self._model_digest)
                break
            except RoundInGapError as error:
                self._round_number = error.next_round_number
            except (ModelConflictError, RoundClosedError):
                # An earlier run may have used it. A round too far ahead raises another error.
                self._round_number += 1
        record = Instruction(self._round_number, self._schema).to_record()
        for message in messages:
            message.content = RecordDict({**message.content, RECORD_KEY: record})

    def _choose_round(self) -> int:
        """Returns the open round if it has time left, and otherwise the next."""
        open_round = self._client.fetch_open_round()
        required_seconds = self._train_seconds
        if required_seconds is None:
            required_seconds = open_round.duration_seconds / 2
        # A round that awaits its model has all of its time, and would never close if skipped.
        is_too_late = (
            not open_round.is_awaiting_model and open_round.remaining_seconds <= required_seconds
        )
        # An aggregator that lags can still offer the round that was just fetched.
        return max(open_round.round_number + is_too_late, self._round_number + 1)

    def fetch_mean(self, replies: Iterable[Message]) -> WeightedMean | None:
        """Waits for the assigned round, and returns its mean unless it has none."""
        errors = [reply.error for reply in replies if reply.has_error()]
        if errors:
            logger.warning("%d nodes failed, the first with: %r", len(errors), errors[0].reason)
        result = self._client.fetch_result(self._round_number)
        if result.abort_reason is None and result.model_digest != self._model_digest:
            raise VerificationError(
                f"{result!r} has the model {result.model_digest}; expected {self._model_digest}"
            )
        mean = self._schema.decode(result) if result.abort_reason is None else None
        if mean is None or mean.total_weight == 0:
            logger.warning("the model is unchanged after %r, which has no mean", result)
            return None
        return mean


def average_metrics(records: Iterable[Mapping[str, object]]) -> dict[str, Any]:
    """Averages each numeric metric with equal weights, since the nodes' own weights are secret.

    A value whose length differs from that of most nodes is ignored.
    """
    arrays_by_key = defaultdict(list)
    for record in records:
        for key, value in record.items():
            items = value if isinstance(value, list) else [value]
            if all(isinstance(item, int | float) for item in items):
                arrays_by_key[key].append(np.array(value, float))
    means = {}
    for key, arrays in arrays_by_key.items():
        shape = mode(array.shape for array in arrays)
        means[key] = np.mean([array for array in arrays if array.shape == shape], 0).tolist()
    return means
