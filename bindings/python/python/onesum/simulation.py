"""Rounds in one process, with the schema's real clipping, quantization and noise, and no service."""

import tempfile
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from onesum._native import Device, EncodedUpdate, ModelFile, Schema, enroll_simulated_devices
from onesum.errors import (
    ModelConflictError,
    RoundClosedError,
    SchemaMismatchError,
    WrongModelError,
)

_CHECK_IN_INTERVAL_SECONDS = 0.05


@dataclass(frozen=True)
class SimulatedCheckIn:
    """Like `CheckIn`. It selects each device once for the open round, if that has a model."""

    round_number: int | None
    return_in_seconds: float = 0.0

    @property
    def is_selected(self) -> bool:
        return self.round_number is not None


@dataclass(frozen=True)
class SimulatedSchedule:
    """Like `Schedule`."""

    open_round_number: int
    model_digests: dict[int, str]


class Simulation:
    """Replaces the `Client` of a `Trainer` and of its devices. Nothing is masked, sent or certified.

    In each round it calls `run_device(simulation, device)` for each of `devices`, on
    `thread_count` threads. Without `run_device`, the caller's threads run the devices, and a round
    ends once all have submitted.
    """

    def __init__(
        self,
        schema: Schema,
        device_count: int = 20,
        *,
        run_device: Callable[[Any, Device], object] | None = None,
        thread_count: int = 1,
    ) -> None:
        for name, count in {"device_count": device_count, "thread_count": thread_count}.items():
            if count < 1:
                raise ValueError(f"{name} is {count}; expected at least 1")
        self._directory = tempfile.TemporaryDirectory(prefix="onesum-")
        self.devices: list[Device] = enroll_simulated_devices(device_count, self._directory.name)
        self._schema, self._run_device, self._thread_count = schema, run_device, thread_count
        self._condition = threading.Condition()
        self._models: dict[int, ModelFile] = {}
        self._open_round(1)

    def fetch_schedule(self) -> SimulatedSchedule:
        with self._condition:
            digests = {number: model.digest for number, model in self._models.items()}
            return SimulatedSchedule(self._round_number, digests)

    def fetch_schema(self, round_number: int | None = None) -> Schema:
        """Returns the simulation's schema, which every round has."""
        return self._schema

    def publish_model(self, round_number: int, model: ModelFile, **_options: object) -> None:
        with self._condition:
            self._check_not_closed(round_number)
            if self._models.setdefault(round_number, model).digest != model.digest:
                message = f"round {round_number} already has another model"
                raise ModelConflictError(message, "model_conflict")

    def check_in(self, device: Device, **_options: object) -> SimulatedCheckIn:
        with self._condition:
            if self._round_number in self._models and device.id not in self._member_ids:
                return SimulatedCheckIn(self._round_number)
        return SimulatedCheckIn(None, _CHECK_IN_INTERVAL_SECONDS)

    def fetch_model(self, check_in: SimulatedCheckIn, **_options: object) -> ModelFile:
        if check_in.round_number is None:
            raise ValueError("check_in has no round; check in again after return_in_seconds")
        with self._condition:
            self._check_not_closed(check_in.round_number)
            return self._models[check_in.round_number]

    def wait_for_upload_time(self, check_in: SimulatedCheckIn, **_options: object) -> None:
        """Returns at once."""

    def submit(
        self,
        device: Device,
        update: EncodedUpdate,
        *,
        round_number: int | None = None,
        **_options: object,
    ) -> None:
        """Adds `update` to the open round, unless that has one of `device`. There is no receipt."""
        self._check_schema(update.schema_digest)
        with self._condition:
            number = round_number or self._round_number
            self._check_not_closed(number)
            model = self._models.get(number) if number == self._round_number else None
            if model is None or model.digest != update.model_digest:
                message = f"round {number} is not open for model {update.model_digest}"
                raise WrongModelError(message, "wrong_model")
            if device.id not in self._member_ids:
                self._member_ids.add(device.id)
                self._sum += update.values
                self._condition.notify_all()

    def __del__(self) -> None:
        if hasattr(self, "_directory"):
            self._directory.cleanup()

    def _check_schema(self, digest: str) -> None:
        if digest != self._schema.digest:
            message = f"the schema is {digest}, but the simulation has {self._schema.digest}"
            raise SchemaMismatchError(message)

    def _check_not_closed(self, round_number: int) -> None:
        if round_number < self._round_number:
            raise RoundClosedError(f"round {round_number} has closed", "round_closed")

    def _open_round(self, number: int) -> None:
        self._models = {key: model for key, model in self._models.items() if key >= number}
        self._round_number, self._member_ids = number, set[str]()
        self._sum: NDArray[np.int64] = np.zeros(self._schema.dimension, np.int64)

    def _skip_to_round(self, number: int) -> None:
        """Lets a new simulation continue an earlier one's lineage."""
        with self._condition:
            if number > self._round_number:
                self._open_round(number)

    def _finish_round(self) -> tuple[NDArray[np.int64], int, ModelFile | None]:
        """Returns the open round's sum, member count and model, and opens the next round."""
        if self._run_device is not None:
            with ThreadPoolExecutor(self._thread_count) as executor:
                map_devices = executor.map if self._thread_count > 1 else map
                list(map_devices(partial(self._run_device, self), self.devices))
        with self._condition:
            if self._run_device is None:
                self._condition.wait_for(lambda: len(self._member_ids) >= len(self.devices))
            result = self._sum, len(self._member_ids), self._models.get(self._round_number)
            self._open_round(self._round_number + 1)
        return result
