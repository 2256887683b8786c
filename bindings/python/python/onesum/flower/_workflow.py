"""The server's side for apps on `DefaultWorkflow`, as every app that uses SecAgg+ is."""

import logging
import math
from typing import cast

import numpy as np
from flwr.app import Context, Message, MessageType
from flwr.common import Code, FitRes, Status, ndarrays_to_parameters, parameters_to_ndarrays
from flwr.compat.common import recorddict_compat
from flwr.server import LegacyContext
from flwr.server.strategy import FedAvgM, Strategy
from flwr.server.workflow.constant import MAIN_CONFIGS_RECORD, MAIN_PARAMS_RECORD, Key
from flwr.serverapp import Grid

from onesum import Client, Schema
from onesum.flower._aggregation import build_next_model, build_strategy_input, has_known_positions
from onesum.flower._averager import Average, Averager, average_metrics
from onesum.flower._guarantees import check_strategy, walk_referenced_objects
from onesum.flower._tensors import name_tensors
from onesum.flower._update import FIT_METRICS_RECORD_KEY

logger = logging.getLogger(__name__)


class OnesumWorkflow:
    """A `fit_workflow` in place of `SecAggPlusWorkflow`.

    The context's strategy receives each round's weighted mean as a single result. One that adds
    differential privacy on the server, or needs single updates, raises ValueError.

    Args:
        client: A client of the task, with its trainer key.
        schema: The schema that the task pins, from `name_tensors` of the parameter list.
        train_seconds: As for `OnesumStrategy`.
    """

    def __init__(
        self, client: Client, schema: Schema, *, train_seconds: float | None = None
    ) -> None:
        self._averager = Averager(client, schema, train_seconds)

    def __call__(self, grid: Grid, context: Context) -> None:
        if not isinstance(context, LegacyContext):
            raise TypeError(f"context is a {type(context).__name__}; expected a LegacyContext")
        check_strategy(context.strategy)
        records = context.state
        server_round = cast(int, records.config_records[MAIN_CONFIGS_RECORD][Key.CURRENT_ROUND])
        model = records.array_records[MAIN_PARAMS_RECORD]
        if not any(array.data for array in model.values()):
            raise ValueError(
                "the initial model is empty; give the strategy initial_parameters, since OnesumMod "
                "does not answer get_parameters"
            )
        parameters = recorddict_compat.arrayrecord_to_parameters(model, keep_input=True)
        tasks = context.strategy.configure_fit(server_round, parameters, context.client_manager)
        if not tasks:
            return

        messages = [
            Message(
                recorddict_compat.fitins_to_recorddict(fit_instruction, keep_input=True),
                proxy.node_id,
                MessageType.TRAIN,
                group_id=str(server_round),
            )
            for proxy, fit_instruction in tasks
        ]
        mean = self._averager.run_round(
            grid, messages, context.run_config, is_initial=server_round == 1
        )
        if mean is None:
            return

        previous = name_tensors(parameters_to_ndarrays(parameters))
        is_completed = has_known_positions(mean.tensors, previous, context.strategy)
        tensors = list(
            build_strategy_input(mean.tensors, previous, is_completed=is_completed).values()
        )
        metrics = average_metrics(
            reply.content.config_records.get(FIT_METRICS_RECORD_KEY, {})
            for reply in mean.replies
            if reply.has_content()
        )
        metrics |= mean.metrics
        result = FitRes(
            Status(Code.OK, ""), ndarrays_to_parameters(tensors), mean.total_weight, metrics
        )
        initialize_momentum(context.strategy)
        new_parameters, metrics = context.strategy.aggregate_fit(
            server_round, [(tasks[0][0], result)], [*merge_failures(mean, context.strategy)]
        )
        if new_parameters is None:
            logger.warning(
                "the model is unchanged: the strategy discarded the mean of %d members",
                mean.member_count,
            )
        else:
            new_tensors = name_tensors(parameters_to_ndarrays(new_parameters))
            tensors = list(
                build_next_model(
                    new_tensors, mean.tensors, previous, mean.baseline, is_completed=is_completed
                ).values()
            )
            records[MAIN_PARAMS_RECORD] = recorddict_compat.parameters_to_arrayrecord(
                ndarrays_to_parameters(tensors), keep_input=True
            )
            context.history.add_metrics_distributed_fit(server_round, metrics)


def initialize_momentum(strategy: Strategy) -> None:
    """Flower creates that of a `FedAvgM` only in round 1, which may have been aborted."""
    for value in list(walk_referenced_objects(strategy)):
        if (
            issubclass(type(value), FedAvgM)
            and value.momentum_vector is None
            and value.initial_parameters is not None
        ):
            tensors = parameters_to_ndarrays(value.initial_parameters)
            value.momentum_vector = [np.zeros_like(tensor) for tensor in tensors]


def merge_failures(mean: Average, strategy: Strategy) -> list[Exception]:
    """Returns the failures to pass beside the one result, which stands for all members.

    Each of them stands for as many nodes. Two short lists cannot express every completion rate, so
    a strategy's own threshold is applied to the true counts.
    """
    failures = [Exception(reply.error) for reply in mean.replies if reply.has_error()]
    min_rate = getattr(strategy, "completion_rate_fit", None)
    if min_rate is None:
        return failures[: math.ceil(len(failures) / mean.member_count)]
    failures += [TimeoutError("the node missed the deadline")] * mean.straggler_count
    return failures if mean.member_count / (mean.member_count + len(failures)) < min_rate else []
