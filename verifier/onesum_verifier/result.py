"""The rows of a result and their checks (spec/upload-format-3.md#result)."""

import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate

from . import rice
from .blake3 import derive_key
from .commitment import derive_generator
from .curve import GROUP_ORDER, IDENTITY, sum_multiples
from .errors import VerificationError, require
from .layout import Layout, ceil_root
from .layout_v2 import ceil_divide
from .ristretto import decode_element, encode_element

_POINT_BYTES = 32
_ENTRY_BYTES = 36
_BLINDING_GENERATOR_INDEX = 2048


@dataclass(frozen=True)
class Certified:
    """What an outcome certifies about its result."""

    member_count: int
    row_sums_digest: bytes
    rows_digest: bytes


class FraudError(VerificationError):
    """The outcome certifies a wrong row."""

    def __init__(self, row_index: int, defect: str) -> None:
        super().__init__("row", f"row {row_index} of the certified result {defect}")
        self.row_index = row_index


@dataclass(frozen=True)
class Row:
    index: int
    blinding: int
    parts: list[list[int]]  # The row's columns of each of its runs.


class ResultIndex:
    """A certified index."""

    def __init__(self, layout: Layout, certified: Certified, content: bytes) -> None:
        points_size = _POINT_BYTES * layout.row_count
        points, entries = content[:points_size], content[points_size:]
        require(
            len(content) == compute_index_size(layout)
            and derive_key("onesum v3 row sums", points) == certified.row_sums_digest
            and derive_key("onesum v3 rows", entries) == certified.rows_digest,
            "sum_digest",
            "the index is not the one that the outcome certifies",
        )
        self._layout = layout
        self._squared_bound = (3 * certified.member_count * layout.max_bound) ** 2
        self._points = _split_bytes(points, _POINT_BYTES)
        self._entries = _split_bytes(entries, _ENTRY_BYTES)
        self.row_sizes = [int.from_bytes(entry[:4], "little") for entry in self._entries]
        max_size = compute_max_row_size(layout)
        for row_index, size in enumerate(self.row_sizes):
            if size > max_size:
                raise FraudError(row_index, f"has {size} bytes; the limit is {max_size}")

    def decode_row(self, row_index: int, content: bytes) -> Row:
        """Requires a row to be certified, and runs its checks 1 and 2."""
        entry = len(content).to_bytes(4, "little") + derive_key("onesum v3 row", content)
        is_certified = self._entries[row_index : row_index + 1] == [entry]
        require(is_certified, "sum_digest", f"row {row_index} is not the certified one")
        layout = self._layout
        packed_index, part_index = divmod(row_index, layout.rows_per_run)
        run_count = min(
            layout.runs_per_packed_run, layout.run_count - packed_index * layout.runs_per_packed_run
        )
        column_count = min(layout.row_length, layout.run_length - part_index * layout.row_length)
        row, rest = Row(row_index, int.from_bytes(content[:32], "little"), []), content[32:]
        while len(row.parts) < run_count and (decoded := rice.decode_values(rest, column_count)):
            row.parts.append(decoded[0])
            rest = decoded[1]
        if rest or len(row.parts) < run_count or row.blinding >= GROUP_ORDER:
            raise FraudError(row_index, "has an invalid encoding")
        if not all(map(self.is_bounded, row.parts)):
            raise FraudError(row_index, "exceeds its range or its norm bound")
        return row

    def is_bounded(self, values: Sequence[int]) -> bool:
        """Whether `values` can be part of a run of the sum."""
        fits_slot = max(map(abs, values)).bit_length() < self._layout.commitment_slot_bits
        return fits_slot and sum(value * value for value in values) <= self._squared_bound

    def verify_openings(self, rows: Sequence[Row]) -> None:
        """Runs check 3 on a random combination of `rows`, and bisects if that fails."""
        if self._is_opening(rows):
            return
        if len(rows) == 1:
            raise FraudError(rows[0].index, "does not open its summed commitment")
        self.verify_openings(rows[: len(rows) // 2])
        self.verify_openings(rows[len(rows) // 2 :])

    def _is_opening(self, rows: Sequence[Row]) -> bool:
        scalars, blinding, terms = [0] * self._layout.row_length, 0, []
        for row in rows:
            weight, point = 1 + secrets.randbits(128), decode_element(self._points[row.index])
            if point is None:
                return False
            terms.append((-weight, point))
            blinding += weight * row.blinding
            for slot_index, part in enumerate(row.parts):
                factor = weight << slot_index * self._layout.commitment_slot_bits
                for column, value in enumerate(part):
                    scalars[column] += factor * value
        terms += [(scalar, derive_generator(column)) for column, scalar in enumerate(scalars)]
        terms.append((blinding, derive_generator(_BLINDING_GENERATOR_INDEX)))
        return encode_element(sum_multiples(terms)) == encode_element(IDENTITY)


def verify_rows(layout: Layout, certified: Certified, content: bytes) -> list[int]:
    """The full check of an index and its rows. Returns the sum's values, and then its scalars."""
    index_size = compute_index_size(layout)
    index = ResultIndex(layout, certified, content[:index_size])
    offsets = list(accumulate(index.row_sizes, initial=index_size))
    require(len(content) == offsets[-1], "sum_digest", "the rows do not have their certified size")
    rows = [
        index.decode_row(i, content[offsets[i] : offsets[i + 1]]) for i in range(layout.row_count)
    ]
    index.verify_openings(rows)
    runs: list[list[int]] = [[] for _ in range(layout.run_count)]
    for row in rows:
        first_index = row.index // layout.rows_per_run * layout.runs_per_packed_run
        for run_index, part in enumerate(row.parts, first_index):
            runs[run_index] += part
    require(all(map(index.is_bounded, runs)), "run_norm", "a whole run exceeds its norm bound")
    values = [value for run in runs for value in run[: layout.values_per_run]]
    return values[: layout.shape.dimension] + runs[-1][: layout.shape.scalar_count]


def find_fraud(layout: Layout, certified: Certified, proof: bytes) -> FraudError | None:
    """Returns the defect that a proof of fraud shows, if it shows any."""
    size = compute_index_size(layout)
    if len(proof) < size + 4:
        return None
    try:
        index = ResultIndex(layout, certified, proof[:size])
        row_index = int.from_bytes(proof[size : size + 4], "little")
        index.verify_openings([index.decode_row(row_index, proof[size + 4 :])])
    except VerificationError as error:
        return error if isinstance(error, FraudError) else None
    return None


def compute_index_size(layout: Layout) -> int:
    """Returns the size of a result's index."""
    return (_POINT_BYTES + _ENTRY_BYTES) * layout.row_count


def compute_max_row_size(layout: Layout) -> int:
    """Returns the limit of check 1."""
    length = layout.row_length
    max_sum = 2 * ceil_root(length) * layout.sum_bound
    bit_count = min(length * (k + 1) + (max_sum >> k) for k in range(rice.MAX_PARAMETER + 1))
    return 32 + layout.runs_per_packed_run * (1 + ceil_divide(bit_count, 8))


def _split_bytes(content: bytes, size: int) -> list[bytes]:
    return [content[offset : offset + size] for offset in range(0, len(content), size)]
