"""The server's side of a round, for both of Flower's APIs."""

import logging
import math
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from statistics import mode
from typing import Any

import numpy as np
from flwr.app import Message, RecordDict
from flwr.serverapp import Grid

from onesum import (
    Client,
    ModelConflictError,
    RoundClosedError,
    Schedule,
    Schema,
    SchemaMismatchError,
    VerificationError,
)
from onesum.flower._confirmation import wait_for_result
from onesum.flower._instruction import RECORD_KEY, Instruction
from onesum.flower._model import describe_train_message, hash_train_message
from onesum.flower._model_checks import check_model
from onesum.flower._outage import FIRST_REPLY_TIMEOUT_SECONDS, retry_during_outage
from onesum.flower._tensors import Tensors, add_baseline, read_baseline

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Average:
    """The mean model of a round, the mean of each metric of the schema, and the replies so far."""

    tensors: Tensors
    baseline: Tensors
    total_weight: int
    member_count: int
    metrics: dict[str, float]
    replies: list[Message]
    straggler_count: int


class Averager:
    """Runs each Flower round in a onesum round, which starts when it is assigned its model.

    The model exists only in the run's memory, so it waits through an outage of any length.
    """

    def __init__(self, client: Client, schema: Schema, train_seconds: float | None) -> None:
        retry_during_outage(partial(client._check_schema, schema), FIRST_REPLY_TIMEOUT_SECONDS)
        # A schema that decodes no sum must fail before the nodes train.
        schema.decode_sum(np.zeros(schema.dimension, np.int64), model=None)
        self._client = client
        self._schema = schema
        self._train_seconds = train_seconds or 0
        self._round_number = 0
        self._last_taken_round_number = 0
        self._schedule_timeout_seconds: float = FIRST_REPLY_TIMEOUT_SECONDS

    def compute_round_seconds(self) -> float:
        """Returns the time from the train messages to their deadline, without any outage."""
        return self._compute_start_delay() + self._fetch_schedule().round_seconds

    def run_round(
        self,
        grid: Grid,
        messages: Sequence[Message],
        run_config: Mapping[str, object],
        *,
        is_initial: bool = True,
    ) -> Average | None:
        """Sends `messages`, and returns the verified mean unless the round has none.

        It waits for the round's result, and never for a node.
        """
        model_digest = hash_common_model(messages, run_config)
        baseline = self._read_checked_baseline(messages[0], is_initial=is_initial)
        start_delay = self._compute_start_delay()
        while True:
            self._choose_round()
            if self._client._get_schema_digest(self._round_number) != self._schema.digest:
                self._adopt_round_schema()
                baseline = self._read_checked_baseline(messages[0], is_initial=is_initial)
            if start_delay or self._assign_model(model_digest):
                break

        record = Instruction(self._round_number, self._schema).to_record()
        for message in messages:
            message.content = RecordDict({**message.content, RECORD_KEY: record})
        message_ids = set(filter(None, grid.push_messages(messages)))
        if start_delay:
            time.sleep(start_delay)
            if not self._assign_model(model_digest):
                logger.warning(
                    "the model is unchanged: round %d was closed or assigned another model while "
                    "the nodes trained",
                    self._round_number,
                )
                return None

        message_type = messages[0].metadata.message_type
        result = wait_for_result(self._client, self._round_number, grid, message_type)
        replies = self._pull_replies(grid, message_ids)
        if result is None:
            return None
        if result.abort_reason is None and result.model_digest != model_digest:
            raise VerificationError(
                f"{result!r} has the model {result.model_digest}; expected {model_digest}"
            )
        mean = self._schema.decode(result) if result.abort_reason is None else None
        if mean is None or mean.total_weight == 0:
            logger.warning("the model is unchanged after %r, which has no mean", result)
            return None
        tensors = add_baseline(mean.tensors, baseline)
        straggler_count = count_stragglers(len(message_ids), replies, result.member_count)
        return Average(
            tensors,
            baseline,
            mean.total_weight,
            result.member_count,
            mean.metrics,
            replies,
            straggler_count,
        )

    def _read_checked_baseline(self, message: Message, *, is_initial: bool) -> Tensors:
        """Raises ValueError unless the model of `message` fits the schema."""
        baseline = read_baseline(message.content, self._schema)
        check_model(message.content, self._schema, is_initial=is_initial)
        return baseline

    def _fetch_schedule(self) -> Schedule:
        schedule = retry_during_outage(self._client.fetch_schedule, self._schedule_timeout_seconds)
        self._schedule_timeout_seconds = math.inf
        return schedule

    def _compute_start_delay(self) -> float:
        """Returns the delay after which training ends by the middle of the round."""
        return max(0, self._train_seconds - self._fetch_schedule().round_seconds / 2)

    def _choose_round(self) -> None:
        """Advances to the first round that has no model, and so has all of its time."""
        schedule = self._fetch_schedule()
        # An aggregator that lags can still list the previous round as open.
        self._round_number = max(schedule.open_round_number, self._last_taken_round_number + 1)
        while self._round_number in schedule.model_digests:
            self._round_number += 1

    def _adopt_round_schema(self) -> None:
        """Follows a reshape that keeps the tensors and the metrics, and does not lower the noise."""
        number, previous = self._round_number, self._schema
        schema = retry_during_outage(partial(self._client.fetch_schema, number))
        if (
            schema is None
            or (schema.shapes, schema.metrics.keys()) != (previous.shapes, previous.metrics.keys())
            or schema.noise_multiplier < previous.noise_multiplier
        ):
            raise SchemaMismatchError(
                f"after a reshape, the schema of round {number} has other tensors, other metrics "
                "or less noise than this run's; start a run with that round's schema, or run "
                "`onesum close` until a round has this run's"
            )
        self._schema = schema

    def _assign_model(self, model_digest: str) -> bool:
        """Returns whether the chosen round was still available."""
        try:
            retry_during_outage(
                partial(self._client.assign_model, self._round_number, model_digest)
            )
            is_assigned = True
        except (ModelConflictError, RoundClosedError):
            is_assigned = False
        self._last_taken_round_number = self._round_number
        return is_assigned

    def _pull_replies(self, grid: Grid, message_ids: set[str]) -> list[Message]:
        """Returns the replies that have arrived, and logs the failed and the missing ones."""
        pending_ids, replies = set(message_ids), list[Message]()
        while pending_ids and (batch := list(grid.pull_messages(pending_ids))):
            replies += batch
            pending_ids -= {reply.metadata.reply_to_message_id for reply in batch}
        if errors := [reply.error for reply in replies if reply.has_error()]:
            logger.warning("%d nodes failed, the first with: %r", len(errors), errors[0].reason)
        if pending_ids:
            logger.warning(
                "%d of %d nodes did not reply by the deadline of round %d; raise train_seconds if "
                "they were still training",
                len(pending_ids),
                len(message_ids),
                self._round_number,
            )
        return replies


def count_stragglers(message_count: int, replies: Sequence[Message], member_count: int) -> int:
    """Counts the nodes that neither replied nor became members."""
    late_member_count = member_count - sum(reply.has_content() for reply in replies)
    # The round selects only some nodes then, and a silent one may be among the others.
    if late_member_count < 0:
        return 0
    return max(0, message_count - len(replies) - late_member_count)


def hash_common_model(messages: Sequence[Message], run_config: Mapping[str, object]) -> str:
    """Returns the model digest of `messages`, which must differ only in their destination."""
    expected = describe_train_message(messages[0], run_config)
    if any(describe_train_message(message, run_config) != expected for message in messages):
        raise ValueError(
            "the strategy sends different arrays or config values to different nodes, but a "
            "round admits one model; put per-node settings in each node's node_config"
        )
    return hash_train_message(messages[0], run_config)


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
