"""The trainer's loop. The arithmetic and the archive are in the crate `onesum-training`."""

import logging
import os
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from numpy.typing import ArrayLike

from onesum._curves import CurveWriter
from onesum._native import (
    AdaptiveClipping,
    Client,
    Lineage,
    ModelFile,
    Optimizer,
    Schedule,
    Schema,
    TrainingStep,
    draw_outage_pause,
)
from onesum._published_files import PublishedFiles
from onesum.errors import (
    LineageError,
    ModelConflictError,
    RoundClosedError,
    SchemaMismatchError,
    TaskRetiredError,
    UnavailableError,
    WaitTimeoutError,
)
from onesum.simulation import SimulatedSchedule, Simulation

_LOGGER = logging.getLogger(__name__)

# The replicas describe this many rounds. A reshape can still change the schema of any later one.
_MAX_LEAD_ROUND_COUNT = 8

# A restore can drop an assignment, so the trainer reads the schedule again at this interval.
_SCHEDULE_INTERVAL_SECONDS = 30.0

# An outcome that exists needs no wait, but its download may first retry a failed cache for `retry_timeout`.
# That may be longer, so this doubles after each expiry.
_FINAL_OUTCOME_TIMEOUT_SECONDS = 900.0

# A new lineage waits this long for another trainer to give a model to a round before its first.
_IDLE_TIMEOUT_SECONDS = 25.0

_Model = Mapping[str, ArrayLike] | ModelFile
_Result = TypeVar("_Result")


def _retry_during_outage(operation: Callable[[], _Result]) -> _Result:
    while True:
        try:
            return operation()
        except UnavailableError as error:
            _LOGGER.warning("onesum.Trainer will retry: %s", error)
            time.sleep(draw_outage_pause())


class Trainer:
    """Publishes models, applies each round's verified mean, and records the model's lineage.

    It may be killed at any time. A trainer on the same `state_directory` continues the lineage,
    ignores `initial_model`, and keeps the recorded `optimizer`, `settings`, `clipping` and
    `published_dtype` unless it gets others.
    The mean of round N is first in the model of round N + `lead_round_count`. Each round's
    target and durations default to the task's.

    When a reshape gives the task another schema, `initialize_model(schema)` returns an untrained
    model for it. Each element whose tensor name and index already exist keeps its trained value.
    Without that function, the new elements are zero.

    With `tensorboard_directory`, each sum's metrics are written there for TensorBoard.
    """

    def __init__(
        self,
        client: Client | Simulation,
        schema: Schema,
        *,
        state_directory: str | os.PathLike[str],
        initial_model: _Model | None = None,
        initialize_model: Callable[[Schema], _Model] | None = None,
        optimizer: Optimizer | None = None,
        settings: str | None = None,
        clipping: AdaptiveClipping | None = None,
        published_dtype: str | None = None,
        lead_round_count: int = 3,
        target_member_count: int | None = None,
        duration_seconds: int | None = None,
        max_duration_seconds: int | None = None,
        tensorboard_directory: str | os.PathLike[str] | None = None,
    ) -> None:
        if not 1 <= lead_round_count <= _MAX_LEAD_ROUND_COUNT:
            raise ValueError(
                f"lead_round_count is {lead_round_count}; expected 1 to {_MAX_LEAD_ROUND_COUNT}"
            )
        if isinstance(initial_model, Mapping):
            initial_model = ModelFile(initial_model)
        trust = None
        if isinstance(client, Simulation):
            client._check_schema(schema.digest)
        else:
            _retry_during_outage(partial(client._check_schema, schema))
            trust = client.trust
        self._client, self._lead_round_count = client, lead_round_count
        self._schema_digest, self._initialize_model = schema.digest, initialize_model
        self._round_plan = {
            "target_member_count": target_member_count,
            "duration_seconds": duration_seconds,
            "max_duration_seconds": max_duration_seconds,
        }
        # The open round, and since when it has had no model.
        self._idle_round: tuple[int, float] | None = None
        self._final_outcome_timeout = _FINAL_OUTCOME_TIMEOUT_SECONDS
        self._curves = None if tensorboard_directory is None else CurveWriter(tensorboard_directory)
        self._published_files = PublishedFiles(Path(state_directory).absolute() / "published")
        self._lineage = Lineage(state_directory, schema, trust, initial_model, optimizer, settings)
        self._lineage.record_publication(published_dtype, clipping)

    @property
    def model(self) -> ModelFile:
        """The latest model. `onesum verify-model` takes its `to_bytes()`."""
        return self._lineage.model

    @property
    def published_model(self) -> ModelFile:
        """The latest model as devices get it, with its `published_dtype` and its clip norm."""
        return self._lineage.published_model

    @property
    def sum_count(self) -> int:
        """The number of sums in the model, including those from before a restart."""
        return self._lineage.sum_count

    def run(self, sum_count: int) -> ModelFile:
        """Trains until the model has `sum_count` sums, and returns it.

        It raises `TaskRetiredError` if the task ends first.
        """
        for step in self.iterate_steps(sum_count):
            _LOGGER.info("%r", step)
        if self.sum_count < sum_count:
            # This raises the service's TaskRetiredError.
            self._client.fetch_schedule()
        return self.model

    def iterate_steps(self, sum_count: int | None = None) -> Iterator[TrainingStep]:
        """Yields each round once it is recorded, until the model has `sum_count` sums.

        It waits through an outage of any length, and logs each failure. It also ends after the
        last round of a retired task.
        """
        while sum_count is None or self.sum_count < sum_count:
            round_count = self._lead_round_count
            if sum_count is not None:
                round_count = min(round_count, sum_count - self.sum_count)
            try:
                step = _retry_during_outage(partial(self._record_round, round_count))
            except WaitTimeoutError:
                continue
            if step is None:
                _LOGGER.warning(
                    "onesum.Trainer ends after %d sums: its task is retired", self.sum_count
                )
                return
            if step.skip_reason is not None:
                message = "onesum.Trainer skips round %d: %s"
                _LOGGER.warning(message, step.round_number, step.skip_reason)
            elif step.abort_reason is None and self._curves:
                self._curves.write_step(step, self.sum_count, self.published_model.clip_norm)
            yield step

    def _select_first_round(self, free_number: int) -> int:
        """Returns the first round from `free_number` on that has the initial model's schema."""
        client = self._client
        if isinstance(client, Simulation):
            return free_number
        for number in range(free_number, free_number + _MAX_LEAD_ROUND_COUNT + 1):
            if client._get_schema_digest(number) == self._schema_digest:
                if number > free_number:
                    message = "onesum.Trainer waits for round %d, the first with its schema"
                    _LOGGER.warning(message, number)
                return number
        return free_number

    def _prepare_model(self, round_number: int) -> ModelFile:
        """Returns the model to publish for a round, and records a reshape if that needs one."""
        client = self._client
        if isinstance(client, Simulation):
            return self.published_model
        schema = client.fetch_schema(round_number)
        digest = client._get_schema_digest(round_number) if schema is None else schema.digest
        model = None if digest is None else self._lineage.find_published_model(digest)
        if model is not None:
            return model
        if schema is None:
            raise SchemaMismatchError(f"the service has no schema for round {round_number}")
        _LOGGER.info("onesum.Trainer reshapes its model for round %d", round_number)
        return self._reshape_model(schema)

    def _reshape_model(self, schema: Schema) -> ModelFile:
        template = self._initialize_model(schema) if self._initialize_model else None
        if isinstance(template, Mapping):
            template = ModelFile(template)
        return self._lineage.record_reshape(schema, template)

    def _check_earlier_rounds(self, client: Client, schedule: Schedule, first_number: int) -> None:
        """Raises if a round of another schema precedes the lineage's first, and nobody gives it a model."""
        number = schedule.open_round_number
        if (
            self.sum_count > 0
            or number >= first_number
            or number in schedule.model_digests
            or client._get_schema_digest(number) == self._schema_digest
        ):
            return
        if self._idle_round is None or self._idle_round[0] != number:
            self._idle_round = (number, time.monotonic())
        if time.monotonic() - self._idle_round[1] > _IDLE_TIMEOUT_SECONDS:
            raise LineageError(
                f"round {first_number} is the first with this trainer's schema, but round {number} "
                f"has no model and so never ends; run `onesum close` for rounds {number} to "
                f"{first_number - 1}, and start the trainer again"
            )

    def _publish_models(self, schedule: Schedule | SimulatedSchedule, numbers: range) -> None:
        """Gives the model to each coming round of `numbers` that has none."""
        client, end_number = self._client, numbers.stop
        if not isinstance(client, Simulation):
            self._published_files.restore_files(client, numbers.start, schedule.model_digests)
        if not isinstance(schedule, SimulatedSchedule):
            end_number = min(end_number, schedule.pending_round_number + _MAX_LEAD_ROUND_COUNT)
        for number in range(max(numbers.start, schedule.open_round_number), end_number):
            if number not in schedule.model_digests:
                model = self._prepare_model(number)
                if not isinstance(client, Simulation):
                    self._published_files.save_file(number, model)
                # The schedule may be out of date. The round's outcome names its model.
                with suppress(ModelConflictError, RoundClosedError):
                    client.publish_model(number, model, **self._round_plan)

    def _record_round(self, round_count: int, *, is_retry: bool = False) -> TrainingStep | None:
        """Publishes models for the next `round_count` rounds, and awaits the first.

        Returns `None` once the last round of a retired task is recorded.
        """
        client, number = self._client, self._lineage.next_round_number
        if isinstance(client, Simulation):
            client._skip_to_round(number or 1)
            simulated_schedule = client.fetch_schedule()
            number = number or self._start_lineage(simulated_schedule)
            self._publish_models(simulated_schedule, range(number, number + round_count))
            return self._lineage.record_simulated_round(number, *client._finish_round())
        is_final = False
        try:
            schedule = client.fetch_schedule()
            number = number or self._start_lineage(schedule)
            is_final = number < schedule.pending_round_number
            self._check_earlier_rounds(client, schedule, number)
            self._publish_models(schedule, range(number, number + round_count))
        except TaskRetiredError:
            last_number = _fetch_last_round_number(client)
            if number is None or last_number is None:
                raise
            if number > last_number:
                return None
            # A retired task gets no more models, so nothing needs the schedule's short interval.
            is_final = True
        except UnavailableError:
            raise
        except Exception as error:
            if not is_retry:
                # A recovery since the schedule was read can have changed a round's schema.
                return self._record_round(round_count, is_retry=True)
            # The error recurs once every final round is recorded.
            if number is None or not is_final:
                raise
            _LOGGER.warning(
                "onesum.Trainer cannot publish, and records round %d: %r", number, error
            )
        timeout = self._final_outcome_timeout if is_final else _SCHEDULE_INTERVAL_SECONDS
        try:
            return self._lineage.record_round(client, number, timeout, self._reshape_model)
        except WaitTimeoutError:
            if is_final:
                self._final_outcome_timeout *= 2
            raise

    def _start_lineage(self, schedule: Schedule | SimulatedSchedule) -> int:
        """Records and returns the first round."""
        free_number = max(schedule.open_round_number, max(schedule.model_digests, default=0) + 1)
        number = self._select_first_round(free_number)
        self._lineage.record_start(number)
        return number


def _fetch_last_round_number(client: Client) -> int | None:
    """Returns the last round of the client's task, if that is retired."""
    task_id = client.trust.task_id
    return next(
        (task.last_round_number for task in client.list_tasks() if task.id == task_id), None
    )
