"""The trust file (docs/protocol.md#trust-file). A parsed one meets every rule of that section."""

import re
import struct
import tomllib
from dataclasses import astuple, dataclass, replace
from functools import cached_property

from .blake3 import derive_key
from .ed25519 import is_strong_key
from .errors import VerificationError, require
from .layout import MAX_SLOT_BITS, Parameters, compute_max_norm

MIN_MEMBER_COUNT = 1000
MAX_MEMBER_COUNT = 500_000
MAX_DIMENSION = 2**25
REPLICA_COUNT = 4
OWNER_COUNT = 3
PARTS_PER_MILLION = 1_000_000

_CHECK = "trust file"


@dataclass(frozen=True)
class Epoch:
    """What begins a task that follows the trust file's."""

    previous_digest: bytes
    recovery_count: int
    first_round: int
    gap_start: int
    last_outcome_digest: bytes
    absent_replica: int | None
    digest: bytes


@dataclass(frozen=True)
class Task:
    """The part of the trust file that signatures cover, or the task of a later epoch."""

    version: int
    parameters: Parameters
    selection_ppm: int
    schema_digest: bytes | None
    enrolment_key: bytes
    voting_keys: list[bytes]
    min_member_count: int = MIN_MEMBER_COUNT
    first_round: int = 1
    # Both are None in epoch 0.
    epoch: Epoch | None = None
    predecessor: "Task | None" = None

    def encode(self) -> bytes:
        """Returns the encoding of the `Task` structure."""
        dimension, value_bits, max_clients, norm_bound = astuple(self.parameters)
        encoding = struct.pack("<4I", dimension, value_bits, max_clients, self.selection_ppm)
        encoding += b"\0" if self.schema_digest is None else b"\1" + self.schema_digest
        encoding += b"".join([self.enrolment_key, *self.voting_keys])
        if self.version == 2:
            encoding += struct.pack("<I", self.min_member_count)
            encoding += b"\0" if norm_bound is None else struct.pack("<BQ", 1, norm_bound)
            encoding += struct.pack("<Q", self.first_round)
        return encoding

    @cached_property
    def digest(self) -> bytes:
        """The task digest."""
        if self.epoch is not None:
            return self.epoch.digest
        return derive_key(f"onesum v{self.version} task", self.encode())

    @property
    def recovery_count(self) -> int:
        """That of the epoch, or 0 in epoch 0."""
        return 0 if self.epoch is None else self.epoch.recovery_count

    def find_started_epoch(self, round_number: int) -> Epoch | None:
        """Returns the epoch whose first round is `round_number`, if there is one."""
        task = self.get_round_task(round_number)
        return task.epoch if task.first_round == round_number else None

    def get_round_task(self, round_number: int) -> "Task":
        """Returns the task of a round (docs/protocol.md#the-task-of-a-round)."""
        if self.first_round == 1 or round_number >= self.first_round:
            return self
        if self.predecessor is not None:
            return self.predecessor.get_round_task(round_number)
        parameters = replace(self.parameters, norm_bound=None)
        return replace(
            self, version=1, parameters=parameters, min_member_count=MIN_MEMBER_COUNT, first_round=1
        )


@dataclass(frozen=True)
class Trust:
    """Everything that a verifier accepts without proof."""

    task: Task
    platform_keys: list[bytes]
    measurements: list[bytes]
    receipt_keys: list[bytes]
    # The rest are empty in version 1.
    url_key: bytes
    owner_keys: list[bytes]
    trainer_keys: list[bytes]


def parse_trust(content: bytes) -> Trust:
    """Parses and validates the content of a trust file."""
    try:
        table = _Table(tomllib.loads(content.decode("utf-8-sig")))
    except (ValueError, RecursionError) as error:
        raise VerificationError(_CHECK, f"it is not TOML in UTF-8: {error}") from error
    version = table.take_integer("version", 1, 2)
    trust = Trust(
        task=parse_task(table.take_value("task"), version),
        platform_keys=table.take_list("platform_keys", REPLICA_COUNT),
        measurements=table.take_list("measurements"),
        receipt_keys=table.take_list("receipt_keys"),
        url_key=table.take_bytes("url_key", 16) if version == 2 else b"",
        owner_keys=table.take_list("owner_keys", OWNER_COUNT) if version == 2 else [],
        trainer_keys=table.take_list("trainer_keys") if version == 2 else [],
    )
    for name in ("tls_authority", "schema"):
        if name in table:
            require(isinstance(table.take_value(name), str), _CHECK, f"{name} must be a string")
    if "has_models" in table:
        is_boolean = isinstance(table.take_value("has_models"), bool)
        require(is_boolean, _CHECK, "has_models must be a boolean")
    table.require_empty()
    are_distinct = len(set(trust.owner_keys)) == len(trust.owner_keys)
    require(are_distinct, _CHECK, "owner_keys must be distinct")
    keys = [trust.task.enrolment_key, *trust.task.voting_keys, *trust.platform_keys]
    for key in keys + trust.receipt_keys + trust.owner_keys + trust.trainer_keys:
        require(is_strong_key(key), _CHECK, f"{key.hex()} is not a strong Ed25519 key")
    return trust


def parse_task(fields: object, version: int) -> Task:
    """Converts the `[task]` table."""
    if not isinstance(fields, dict):
        raise VerificationError(_CHECK, "task must be a table")
    table = _Table(fields)
    task = Task(
        version=version,
        parameters=Parameters(
            dimension=table.take_integer("dimension", 1, MAX_DIMENSION),
            value_bits=table.take_integer("value_bits", 2, 32),
            max_clients=table.take_integer("max_clients", MIN_MEMBER_COUNT, MAX_MEMBER_COUNT),
        ),
        selection_ppm=table.take_integer("selection_ppm", 1, PARTS_PER_MILLION),
        schema_digest=table.take_bytes("schema_digest") if "schema_digest" in table else None,
        enrolment_key=table.take_bytes("enrolment_key"),
        voting_keys=table.take_list("voting_keys", REPLICA_COUNT),
    )
    if version == 2:
        task = _add_version_2_fields(task, table)
    table.require_empty()
    are_distinct = len({task.enrolment_key, *task.voting_keys}) == 1 + REPLICA_COUNT
    require(are_distinct, _CHECK, "enrolment_key and voting_keys must be five distinct keys")
    return task


class _Table(dict[str, object]):
    """A TOML table whose keys are removed as they are read, which leaves the unknown ones."""

    def take_value(self, key: str) -> object:
        require(key in self, _CHECK, f"{key} is missing")
        return self.pop(key)

    def take_integer(self, key: str, minimum: int, maximum: int) -> int:
        value = self.take_value(key)
        if type(value) is not int or not minimum <= value <= maximum:
            expected = minimum if minimum == maximum else f"an integer from {minimum} to {maximum}"
            raise VerificationError(_CHECK, f"{key} must be {expected}")
        return value

    def take_bytes(self, key: str, size: int = 32) -> bytes:
        return _parse_hexadecimal(key, self.take_value(key), size)

    def take_list(self, key: str, length: int | None = None) -> list[bytes]:
        items = self.take_value(key)
        if not isinstance(items, list) or not items or length not in (None, len(items)):
            raise VerificationError(_CHECK, f"{key} must list {length or 'one or more'} values")
        return [_parse_hexadecimal(f"each of {key}", item, 32) for item in items]

    def require_empty(self) -> None:
        require(not self, _CHECK, f"unknown keys {sorted(self)}")


def _add_version_2_fields(task: Task, table: _Table) -> Task:
    parameters = task.parameters
    if "norm_bound" in table:
        max_norm = compute_max_norm(parameters.dimension, parameters.value_bits)
        parameters = replace(parameters, norm_bound=table.take_integer("norm_bound", 1, max_norm))
    require(
        parameters.slot_bits <= MAX_SLOT_BITS,
        _CHECK,
        f"the task needs slots of {parameters.slot_bits} bits; the limit is {MAX_SLOT_BITS}",
    )
    floor = table.take_integer("min_member_count", MIN_MEMBER_COUNT, parameters.max_clients)
    first_round = table.take_integer("first_round", 1, 2**64 - 1)
    return replace(task, parameters=parameters, min_member_count=floor, first_round=first_round)


def _parse_hexadecimal(name: str, value: object, size: int) -> bytes:
    if not isinstance(value, str) or not re.fullmatch("[0-9a-fA-F]{2}" * size, value):
        raise VerificationError(_CHECK, f"{name} must be a string of {2 * size} hexadecimal digits")
    return bytes.fromhex(value)
