"""A task, with the verified epochs and links that led to it."""

import struct
from dataclasses import astuple, dataclass, replace
from enum import Enum
from functools import cached_property

from .blake3 import derive_key
from .errors import VerificationError
from .layout import Layout, Shape, select_layout
from .layout_v2 import Parameters

FIRST_TASK_NAME = "default"
MIN_MEMBER_COUNT = 1000
ROUNDS_PER_RECOVERY = 10**9

# The number of rounds that are described at any time.
LOOKAHEAD = 8


@dataclass(frozen=True)
class Floats:
    """A `ValueType` other than integers. Only noisy floats have a `squared_radius`."""

    level: int
    squared_radius: int | None
    scalar_count: int
    scalar_bound: int


@dataclass(frozen=True)
class Arm:
    """The part of the fleet from which a task selects."""

    experiment: bytes
    start_ppm: int
    end_ppm: int


@dataclass(frozen=True)
class Boundary:
    """Where a task stands at the start of a link or an epoch."""

    first_round: int
    gap_start: int
    last_outcome_digest: bytes


@dataclass(frozen=True)
class Epoch:
    """What begins a task that follows the trust file's."""

    recovery_count: int
    boundary: Boundary
    digest: bytes
    first_previous_digest: bytes  # The `previous_digest` of its first outcome.


@dataclass(frozen=True)
class Roster:
    deployment_id: bytes
    voting_keys: list[bytes]
    owner_keys: list[bytes]
    platform_keys: list[bytes]
    enrolment_keys: list[bytes]
    # Each key with the Unix time of its expiry.
    delegated_enrolment_keys: list[tuple[bytes, int]]
    measurements: list[bytes]

    def list_issuer_keys(self) -> list[bytes]:
        """Returns every key that signs credentials."""
        return [key for key, _ in self.delegated_enrolment_keys] + self.enrolment_keys


class LinkKind(Enum):
    GENESIS = 0
    ROSTER_CHANGE = 1
    RECOVERY = 2


@dataclass(frozen=True)
class Link:
    kind: LinkKind
    recovery_count: int
    roster: Roster
    task_ids: list[bytes]  # In the order of the encoding, with any repetition.
    boundaries: dict[bytes, Boundary]
    deleted_tasks: dict[bytes, int]  # Each with the round after its last.
    digest: bytes

    @property
    def rounds(self) -> range:
        """The rounds of its `recovery_count`."""
        start = self.recovery_count * ROUNDS_PER_RECOVERY + 1
        return range(start, start + ROUNDS_PER_RECOVERY)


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
    floats: Floats | None = None
    # Both are empty before the genesis.
    task_id: bytes = b""
    links: tuple[Link, ...] = ()
    # Both are None in epoch 0.
    epoch: Epoch | None = None
    predecessor: "Task | None" = None
    # The rest come from the task's versions.
    name: str = FIRST_TASK_NAME
    creation_index: int = 0
    arm: Arm | None = None
    listed_spec_digest: bytes = b""
    known_spec_digests: frozenset[bytes] = frozenset()
    end_round: int | None = None  # The round after the last, once a link shows the task's deletion.

    def encode(self) -> bytes:
        """Returns the encoding of the `Task` structure."""
        dimension, value_bits, max_clients, _ = astuple(self.parameters)
        encoding = struct.pack("<4I", dimension, value_bits, max_clients, self.selection_ppm)
        encoding += _encode_optional(self.schema_digest) + self.enrolment_key
        if self.version == 3:
            encoding += struct.pack("<I", len(self.voting_keys))
        encoding += b"".join(self.voting_keys)
        if self.version >= 2:
            encoding += struct.pack("<I", self.min_member_count) + self._encode_norm_bound()
            encoding += struct.pack("<Q", self.first_round)
        return encoding + self._encode_value_type() if self.version == 3 else encoding

    @cached_property
    def digest(self) -> bytes:
        """The digest that descriptors and receipts name."""
        if self.task_id:
            return self.task_id
        if self.epoch is not None:
            return self.epoch.digest
        return derive_key(f"onesum v{self.version} task", self.encode())

    @cached_property
    def layout(self) -> Layout:
        """That of its version 3 rounds."""
        dimension, value_bits, max_clients, norm_bound = astuple(self.parameters)
        shape = Shape(dimension, max_clients, value_bits, norm_bound)
        if self.floats:
            shape = replace(
                shape, dimension=dimension - self.floats.scalar_count, **vars(self.floats)
            )
        if (layout := select_layout(shape)) is None:
            raise VerificationError("trust file", "a sum of the task's values could exceed 63 bits")
        return layout

    @cached_property
    def spec_digest(self) -> bytes:
        """The digest of the `TaskSpec`, or of the listed version's spec."""
        if self.listed_spec_digest:
            return self.listed_spec_digest
        parameters = self.parameters
        spec = struct.pack("<2I", parameters.dimension, parameters.value_bits)
        spec += self._encode_norm_bound() + self._encode_value_type()
        spec += struct.pack(
            "<3I", self.min_member_count, parameters.max_clients, self.selection_ppm
        )
        spec += _encode_optional(self.schema_digest) + self.layout.encode_parameters()
        return derive_key("onesum v3 task spec", spec)

    @property
    def recovery_count(self) -> int:
        """That of the epoch, or 0 in epoch 0."""
        return 0 if self.epoch is None else self.epoch.recovery_count

    def verify_name(self, name_or_id: str) -> None:
        """Runs the check `task_name`."""
        if name_or_id not in (self.name, self.digest.hex()):
            detail = f"it is of the task `{self.name}`; expected `{name_or_id}`, which --task sets"
            raise VerificationError("task_name", detail)

    def find_started_epoch(self, round_number: int) -> Epoch | None:
        """Returns the epoch whose first round is `round_number`, if there is one."""
        task = self.get_round_task(round_number)
        return task.epoch if task.first_round == round_number else None

    def is_in_gap(self, round_number: int) -> bool:
        """Whether this epoch or an earlier one skips `round_number`."""
        if self.epoch is None or self.predecessor is None:
            return False
        is_skipped = self.epoch.boundary.gap_start <= round_number < self.first_round
        return is_skipped or self.predecessor.is_in_gap(round_number)

    def list_enrolment_keys(self, round_number: int) -> list[bytes]:
        """Returns the enrolment keys of every link under which `round_number` could take uploads."""
        if not self.links:
            return [self.enrolment_key]
        keys: list[bytes] = []
        for link, successor in zip(self.links, [*self.links[1:], None], strict=True):
            has_ended = (
                successor is not None
                and successor.kind is LinkKind.ROSTER_CHANGE
                and successor.boundaries[self.digest].first_round + LOOKAHEAD <= round_number
            )
            first_round = link.boundaries[self.digest].first_round
            if first_round <= round_number in link.rounds and not has_ended:
                keys += [key for key in link.roster.list_issuer_keys() if key not in keys]
        return keys

    def get_round_task(self, round_number: int) -> "Task":
        """Returns the task of a round (spec/stored-protocol.md#the-task-of-a-round)."""
        if self.first_round == 1 or round_number >= self.first_round:
            return self
        if self.predecessor is not None:
            return self.predecessor.get_round_task(round_number)
        parameters = replace(self.parameters, norm_bound=None)
        return replace(
            self, version=1, parameters=parameters, min_member_count=MIN_MEMBER_COUNT, first_round=1
        )

    def _encode_norm_bound(self) -> bytes:
        bound = self.parameters.norm_bound
        return _encode_optional(None if bound is None else struct.pack("<Q", bound))

    def _encode_value_type(self) -> bytes:
        if self.floats is None:
            return b"\0"
        level, squared_radius, *scalars = astuple(self.floats)
        if squared_radius is None:
            return struct.pack("<BIIQ", 1, level, *scalars)
        return struct.pack("<BIQIQ", 2, level, squared_radius, *scalars)


def _encode_optional(encoding: bytes | None) -> bytes:
    return b"\0" if encoding is None else b"\1" + encoding
