"""The server's side for apps on Flower's Message API."""

import logging
from collections.abc import Iterable
from typing import Any

from flwr.app import ArrayRecord, ConfigRecord, Message, MetricRecord, RecordDict
from flwr.common.config import get_fused_config
from flwr.serverapp import Grid
from flwr.serverapp.exception import InconsistentMessageReplies
from flwr.serverapp.strategy import Result, Strategy

from onesum import Client, Schema
from onesum.flower._averager import Averager, average_metrics
from onesum.flower._guarantees import check_strategy
from onesum.flower._tensors import build_array_record, name_tensors, restore_types

logger = logging.getLogger(__name__)


class OnesumStrategy(Strategy):
    """Wraps a strategy, which then receives each round's weighted mean as a single reply.

    It runs only through its own `start`. A wrapper around it would see replies without arrays, and
    would add its noise after the mean is public.

    Args:
        strategy: A strategy that needs only the weighted mean, such as FedAvg or FedAdam.
        client: A client of the task, with its trainer key.
        schema: The schema that the task pins.
        train_seconds: The time that nodes need to train and upload. A onesum round with less time
            left is skipped. The default is half a round.
        weighted_by_key: The metric in which `strategy` expects the weight.

    Raises:
        ValueError: `strategy` adds differential privacy on the server, or needs single updates.
    """

    def __init__(
        self,
        strategy: Strategy,
        client: Client,
        schema: Schema,
        *,
        train_seconds: float | None = None,
        weighted_by_key: str = "num-examples",
    ) -> None:
        check_strategy(strategy)
        self._strategy = strategy
        self._averager = Averager(client, schema, train_seconds)
        self._weighted_by_key = weighted_by_key
        self._first_message: Message | None = None
        self._is_started = False

    def start(self, *args: Any, **kwargs: Any) -> Result:
        """Runs `Strategy.start`, with the same arguments."""
        check_strategy(self)
        self._is_started = True
        try:
            return super().start(*args, **kwargs)
        finally:
            self._is_started = False

    def configure_train(
        self, server_round: int, arrays: ArrayRecord, config: ConfigRecord, grid: Grid
    ) -> Iterable[Message]:
        if not self._is_started:
            raise ValueError(
                "OnesumStrategy must be the outermost strategy, and be run by its own start(): a "
                "wrapper can neither clip single updates nor add noise before the mean is published"
            )
        messages = list(self._strategy.configure_train(server_round, arrays, config, grid))
        self._first_message = next(iter(messages), None)
        if messages:
            # A strategy has no Context. This is how Flower computes `context.run_config`.
            self._averager.assign_round(messages, get_fused_config(grid.run))
        return messages

    def aggregate_train(
        self, server_round: int, replies: Iterable[Message]
    ) -> tuple[ArrayRecord | None, MetricRecord | None]:
        replies = list(replies)
        if self._first_message is None or (mean := self._averager.fetch_mean(replies)) is None:
            return None, None
        metrics = average_metrics(
            record
            for reply in replies
            if reply.has_content()
            for record in reply.content.metric_records.values()
        )
        content = RecordDict(
            {
                "arrays": build_array_record(mean.tensors),
                "metrics": MetricRecord({**metrics, self._weighted_by_key: mean.total_weight}),
            }
        )
        reply = Message(content, reply_to=self._first_message)
        arrays, aggregated_metrics = self._strategy.aggregate_train(server_round, [reply])
        if arrays is not None:
            arrays = build_array_record(restore_types(name_tensors(arrays), mean.tensors))
        return arrays, aggregated_metrics

    def configure_evaluate(
        self, server_round: int, arrays: ArrayRecord, config: ConfigRecord, grid: Grid
    ) -> Iterable[Message]:
        return self._strategy.configure_evaluate(server_round, arrays, config, grid)

    def aggregate_evaluate(
        self, server_round: int, replies: Iterable[Message]
    ) -> MetricRecord | None:
        try:
            return self._strategy.aggregate_evaluate(server_round, replies)
        except (InconsistentMessageReplies, ArithmeticError, TypeError, ValueError):
            # Flower raises these if one node's metrics have other keys or types, or a bad weight.
            logger.exception("the evaluation of round %d has no metrics", server_round)
            return None

    def summary(self) -> None:
        self._strategy.summary()
