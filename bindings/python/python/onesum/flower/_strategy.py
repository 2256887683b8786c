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
from onesum.flower._aggregation import build_next_model, build_strategy_input, has_known_positions
from onesum.flower._averager import Averager, average_metrics
from onesum.flower._guarantees import check_strategy
from onesum.flower._tensors import build_array_record, name_tensors

logger = logging.getLogger(__name__)


class OnesumStrategy(Strategy):
    """Wraps a strategy, which then receives each round's weighted mean as a single reply.

    It runs only through its own `start`. A wrapper around it would see replies without arrays, and
    would add its noise after the mean is public.

    Args:
        strategy: A strategy that needs only the weighted mean, such as FedAvg or FedAdam.
        client: A client of the task, with its trainer key.
        schema: The schema that the task pins.
        train_seconds: The time that nodes need to receive the model and train. If it exceeds half
            a onesum round, which is the default, the round starts that much after the messages.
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
        self._train_messages: list[Message] = []
        self._model = ArrayRecord()
        self._grid: Grid | None = None

    def start(
        self,
        grid: Grid,
        initial_arrays: ArrayRecord,
        num_rounds: int = 3,
        timeout: float | None = None,
        *args: Any,
        **kwargs: Any,
    ) -> Result:
        """Runs `Strategy.start`, with the same arguments.

        Training ends at the onesum round's deadline, so `timeout` limits only evaluation. By default
        that gets as much time as training.
        """
        check_strategy(self)
        if timeout is None:
            timeout = self._averager.compute_round_seconds()
        self._grid = grid
        try:
            return super().start(grid, initial_arrays, num_rounds, timeout, *args, **kwargs)
        finally:
            self._grid = None

    def configure_train(
        self, server_round: int, arrays: ArrayRecord, config: ConfigRecord, grid: Grid
    ) -> Iterable[Message]:
        """Returns no message, since Flower would wait for every reply. `aggregate_train` sends them."""
        if self._grid is None:
            raise ValueError(
                "OnesumStrategy must be the outermost strategy, and be run by its own start(): a "
                "wrapper can neither clip single updates nor add noise before the mean is published"
            )
        self._model = ArrayRecord(dict(arrays))
        messages = self._strategy.configure_train(server_round, arrays, config, grid)
        self._train_messages = list(messages)
        return []

    def aggregate_train(
        self, server_round: int, replies: Iterable[Message]
    ) -> tuple[ArrayRecord | None, MetricRecord | None]:
        messages, self._train_messages = self._train_messages, []
        if self._grid is None or not messages:
            return None, None
        # A strategy has no Context. This is how Flower computes `context.run_config`.
        run_config = get_fused_config(self._grid.run)
        mean = self._averager.run_round(
            self._grid, messages, run_config, is_initial=server_round == 1
        )
        if mean is None:
            return None, None
        model = name_tensors(self._model)
        is_completed = has_known_positions(mean.tensors, model, self._strategy)
        metrics = average_metrics(
            record
            for reply in mean.replies
            if reply.has_content()
            for record in reply.content.metric_records.values()
        )
        content = RecordDict(
            {
                "arrays": build_array_record(
                    build_strategy_input(mean.tensors, model, is_completed=is_completed)
                ),
                "metrics": MetricRecord(
                    {**metrics, **mean.metrics, self._weighted_by_key: mean.total_weight}
                ),
            }
        )
        reply = Message(content, reply_to=messages[0])
        arrays, aggregated_metrics = self._strategy.aggregate_train(server_round, [reply])
        if arrays is not None:
            tensors = build_next_model(
                name_tensors(arrays), mean.tensors, model, mean.baseline, is_completed=is_completed
            )
            arrays = build_array_record(tensors)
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
