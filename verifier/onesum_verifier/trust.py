"""The trust file (spec/protocol.md#trust-file). A parsed one meets every rule of that section."""

import re
import tomllib
from dataclasses import dataclass, replace

from .ed25519 import is_strong_key
from .errors import VerificationError, require
from .layout_v2 import MAX_SLOT_BITS, Parameters, compute_max_norm
from .policy import SignedPolicy
from .task import MIN_MEMBER_COUNT, Floats, Task

MAX_MEMBER_COUNT = 500_000
MAX_DIMENSION = 2**25
REPLICA_COUNTS = (4, 6)
OWNER_COUNT = 3
PARTS_PER_MILLION = 1_000_000

_CHECK = "trust file"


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
    genesis_digest: bytes | None = None
    # That of the verified chain.
    policy: SignedPolicy | None = None

    def list_receipt_keys(self, round_number: int) -> list[bytes]:
        """Lists the keys whose receipts count in a round."""
        if self.policy is None:
            return self.receipt_keys
        return self.policy.list_receipt_keys(self.task, round_number)


def parse_trust(content: bytes) -> Trust:
    """Parses and validates the content of a trust file."""
    try:
        table = _Table(tomllib.loads(content.decode("utf-8-sig")))
    except (ValueError, RecursionError) as error:
        raise VerificationError(_CHECK, f"it is not TOML in UTF-8: {error}") from error
    version = table.take_integer("version", 1, 3)
    task = parse_task(table.take_value("task"), version)
    trust = Trust(
        task=task,
        platform_keys=table.take_list("platform_keys", len(task.voting_keys)),
        measurements=table.take_list("measurements"),
        receipt_keys=table.take_list("receipt_keys"),
        url_key=table.take_bytes("url_key", 16) if version >= 2 else b"",
        owner_keys=table.take_list("owner_keys", OWNER_COUNT) if version >= 2 else [],
        trainer_keys=table.take_list("trainer_keys") if version >= 2 else [],
        genesis_digest=table.take_bytes("genesis_digest") if "genesis_digest" in table else None,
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
        voting_keys=table.take_list("voting_keys", *(REPLICA_COUNTS if version == 3 else [4])),
    )
    if version >= 2:
        task = _add_limits(task, table)
    if version == 3:
        task = replace(task, floats=_parse_floats(task, table.take_value("value_type")))
    table.require_empty()
    are_distinct = len({task.enrolment_key, *task.voting_keys}) == 1 + len(task.voting_keys)
    require(are_distinct, _CHECK, "enrolment_key and voting_keys must be distinct")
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

    def take_list(self, key: str, *lengths: int) -> list[bytes]:
        items = self.take_value(key)
        if not isinstance(items, list) or not items or (lengths and len(items) not in lengths):
            expected = " or ".join(map(str, lengths)) or "one or more"
            raise VerificationError(_CHECK, f"{key} must list {expected} values")
        return [_parse_hexadecimal(f"each of {key}", item, 32) for item in items]

    def require_empty(self) -> None:
        require(not self, _CHECK, f"unknown keys {sorted(self)}")


def _add_limits(task: Task, table: _Table) -> Task:
    parameters = task.parameters
    if "norm_bound" in table:
        max_norm = (
            compute_max_norm(parameters.dimension, parameters.value_bits)
            if task.version == 2
            else 2**64 - 1
        )
        parameters = replace(parameters, norm_bound=table.take_integer("norm_bound", 1, max_norm))
    require(
        task.version == 3 or parameters.slot_bits <= MAX_SLOT_BITS,
        _CHECK,
        f"the task needs slots of {parameters.slot_bits} bits; the limit is {MAX_SLOT_BITS}",
    )
    floor = table.take_integer("min_member_count", MIN_MEMBER_COUNT, parameters.max_clients)
    first_round = table.take_integer("first_round", 1, 2**64 - 1 if task.version == 2 else 1)
    return replace(task, parameters=parameters, min_member_count=floor, first_round=first_round)


def _parse_floats(task: Task, value_type: object) -> Floats | None:
    if value_type in ("integers", {"integers": {}}):
        return None
    items = list(value_type.items()) if isinstance(value_type, dict) else []
    if (
        len(items) != 1
        or items[0][0] not in ("floats", "noisy_floats")
        or not isinstance(items[0][1], dict)
    ):
        raise VerificationError(
            _CHECK, 'value_type must be "integers", or one table of floats or noisy_floats'
        )
    parameters, is_noisy, table = task.parameters, items[0][0] != "floats", _Table(items[0][1])
    has_no_range = (parameters.value_bits, parameters.norm_bound) == (32, None)
    require(has_no_range, _CHECK, "floats need value_bits of 32 and no norm_bound")
    floats = Floats(
        level=table.take_integer("level", 1, 2**28),
        squared_radius=table.take_integer("squared_radius", 0, 2**64 - 1) if is_noisy else None,
        scalar_count=table.take_integer("scalar_count", 0, min(2**15, parameters.dimension - 1)),
        scalar_bound=table.take_integer("scalar_bound", 0, 2**38),
    )
    table.require_empty()
    return floats


def _parse_hexadecimal(name: str, value: object, size: int) -> bytes:
    if not isinstance(value, str) or not re.fullmatch("[0-9a-fA-F]{2}" * size, value):
        raise VerificationError(_CHECK, f"{name} must be a string of {2 * size} hexadecimal digits")
    return bytes.fromhex(value)
