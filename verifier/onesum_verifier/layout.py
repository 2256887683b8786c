"""The layout rule of spec/upload-format-3.md#layout. Each property's comment gives its symbol."""

import struct
from dataclasses import dataclass, replace
from functools import cache, cached_property
from itertools import accumulate, count, islice
from math import isqrt
from operator import mul

from .layout_v2 import ceil_divide, ceil_log2

_PRIME_LIMITS = {4096: 2, 8192: 5, 16384: 10, 32768: 21}
_ROW_LENGTHS = [1 << exponent for exponent in range(5, 12)]
_DEGREE_ALLOWANCE = 4096
_NOMINAL_SEED_COUNT = 4


@dataclass(frozen=True)
class Shape:
    """What determines a layout. A `level` of 0 means integers, and `dimension` counts no scalar."""

    dimension: int
    max_clients: int
    value_bits: int = 32
    norm_bound: int | None = None
    level: int = 0
    squared_radius: int | None = None
    scalar_count: int = 0
    scalar_bound: int = 0

    @property
    def joint_bound(self) -> int | None:
        """`norm_bound`, if the proof applies it to all runs together."""
        limit = min(ceil_root(self.dimension * 4 ** (self.value_bits - 1)), 2**39)
        return self.norm_bound if self.norm_bound and self.norm_bound < limit else None

    def compute_run_bound(self, length: int) -> int:
        """Returns `b` for runs of `length` values."""
        if not self.level:
            return self.joint_bound or ceil_root(length * 4 ** (self.value_bits - 1))
        squares = length * self.level**2 + ceil_divide(length, 4)
        if self.squared_radius is None:
            return ceil_divide(5 * ceil_root(squares), 4)
        return ceil_root(squares + ceil_divide(65 * self.squared_radius, 64)) + 12 * self.level + 6


@dataclass(frozen=True)
class Layout:
    """A candidate, and everything that follows from it."""

    shape: Shape
    degree: int  # N
    slot_count: int  # L
    slot_bits: int  # S
    row_length: int  # R

    @property
    def scalar_run_count(self) -> int:
        """1 for floats, or 0."""
        return 1 if self.shape.level else 0

    @cached_property
    def block_count(self) -> int:
        """`B`."""
        min_count = ceil_divide(self.shape.dimension, self.degree) + self.scalar_run_count
        return ceil_divide(min_count, self.slot_count)

    @property
    def run_count(self) -> int:
        """`L * B`."""
        return self.slot_count * self.block_count

    @cached_property
    def values_per_run(self) -> int:
        """`c`."""
        length = ceil_divide(self.shape.dimension, self.run_count - self.scalar_run_count)
        return max(self.shape.scalar_count, length)

    @property
    def run_length(self) -> int:
        """`W`."""
        return 256 * ceil_divide(self.values_per_run, 256)

    @cached_property
    def run_bound(self) -> int:
        """`b`."""
        return self.shape.compute_run_bound(min(self.values_per_run, self.shape.dimension))

    @property
    def max_bound(self) -> int:
        """`max(b, b_s)`."""
        return max(self.run_bound, self.shape.scalar_bound)

    @property
    def noise_bound(self) -> int:
        """`b_e`."""
        return isqrt(30 * self.run_length) + 48

    @cached_property
    def sum_bound(self) -> int:
        """`X`."""
        return 3 * self.shape.max_clients * self.max_bound

    @cached_property
    def syndrome_length(self) -> int:
        """`T`."""
        length: int = 4 * self.sum_bound**2 // 4**self.slot_bits
        return length and max(128, length)

    @cached_property
    def prime_count(self) -> int:
        """`P`, or 0 if the degree has too few primes."""
        radix = 1 << self.slot_bits
        top = radix**self.slot_count
        message = 3 * self.shape.max_clients * self.noise_bound * top
        message += self.sum_bound * (top - 1) // (radix - 1)
        moduli = enumerate(accumulate(list_primes(self.degree), mul), 1)
        counts = (
            n for n, modulus in moduli if n >= 2 and 2 * (message + (message >> 29)) < modulus
        )
        return next(counts, 0)

    @property
    def commitment_slot_bits(self) -> int:
        """`S_c`."""
        return ceil_log2(2 * self.sum_bound + 1)

    @property
    def runs_per_packed_run(self) -> int:
        """`f`."""
        return 250 // self.commitment_slot_bits

    @property
    def rows_per_run(self) -> int:
        """The rows of one packed run."""
        return ceil_divide(self.run_length, self.row_length)

    @property
    def row_count(self) -> int:
        """The committed rows."""
        return self.rows_per_run * ceil_divide(self.run_count, self.runs_per_packed_run)

    @property
    def is_admissible(self) -> bool:
        """Whether it meets every need of a candidate."""
        return (
            self.values_per_run <= self.degree
            and self.commitment_slot_bits <= 63
            and 8 * self.syndrome_length <= self.run_length
            and self.run_count * self.syndrome_length <= 4 * self.degree
            and self.prime_count > 0
        )

    @property
    def word_row_count(self) -> int:
        """The rows that hold the words of every run, including the noise."""
        groups = [266, 34] if self.syndrome_length else [266]
        run_count = self.run_count + self.block_count
        if runs_per_row := self.row_length // sum(groups):
            if self.shape.joint_bound:
                return ceil_divide(self.run_count, runs_per_row) + self.block_count
            return ceil_divide(run_count, runs_per_row)
        return run_count * sum(ceil_divide(length, self.row_length) for length in groups)

    def list_proof_sizes(self, seed_count: int) -> list[int]:
        """Returns the size of each field of a proof."""
        auxiliary_count = self.word_row_count + ceil_divide(128, self.row_length)
        coded_count = self.run_count if self.syndrome_length else 0
        return [
            32 * (seed_count + 1),
            32 * self.row_count,
            32 * (auxiliary_count + 1),
            16 * 128,
            24 * (4 * (self.run_count + self.block_count) + 8 * coded_count),
            16 * seed_count * self.prime_count * self.block_count,
            17 * seed_count * coded_count,
            32 * seed_count,
            96 * ceil_log2(self.rows_per_run + auxiliary_count),
            96,
            32 * (self.row_length + 2),
        ]

    @property
    def nominal_size(self) -> int:
        """The size of the body, and of a proof with four seeds."""
        tiles_size = 15 * self.prime_count * self.block_count * self.run_length // 4
        syndromes_size = self.run_count * ceil_divide(17 * self.syndrome_length, 8)
        return tiles_size + syndromes_size + sum(self.list_proof_sizes(_NOMINAL_SEED_COUNT))

    def list_parameters(self) -> list[int]:
        """Returns a round's `parameters`."""
        shape = self.shape
        value_bits = min(self.max_bound.bit_length() + 1, 32) if shape.level else shape.value_bits
        ring = [self.degree, self.prime_count, self.slot_count, self.slot_bits, self.block_count]
        runs = [self.values_per_run, self.run_bound, self.syndrome_length, self.row_length]
        task = [shape.dimension, value_bits, shape.max_clients, self.scalar_run_count]
        return [*task, *ring, *runs, shape.scalar_count, shape.scalar_bound]

    def encode_parameters(self) -> bytes:
        """Returns them, each as a `u64`."""
        return struct.pack("<15Q", *self.list_parameters())


@cache
def select_layout(shape: Shape) -> Layout | None:
    """Returns None if no candidate is admissible."""
    layouts = [layout for degree in _PRIME_LIMITS if (layout := _select_packing(shape, degree))]
    min_size = min((layout.nominal_size for layout in layouts), default=0)
    return next((x for x in layouts if x.nominal_size <= min_size + _DEGREE_ALLOWANCE), None)


@cache
def list_primes(degree: int) -> list[int]:
    """Returns the primes that a layout of `degree` may use."""
    step = 2 * max(degree, 16384)
    candidates = count(2**30 - step + 1, -step)
    primes = (n for n in candidates if all(n % divisor for divisor in range(3, 2**15, 2)))
    return list(islice(primes, _PRIME_LIMITS[degree]))


def ceil_root(value: int) -> int:
    """`ceilroot`, of a positive `value`."""
    return isqrt(value - 1) + 1


def _select_packing(shape: Shape, degree: int) -> Layout | None:
    """Steps 1 and 2."""
    packings = (
        Layout(shape, degree, slot_count, slot_bits, 0)
        for slot_bits in range(11, 64)
        for slot_count in range(1, 30 * _PRIME_LIMITS[degree] // slot_bits + 1)
    )
    candidates = [
        replace(packing, row_length=length)
        for packing in packings
        if packing.is_admissible
        for length in _ROW_LENGTHS
    ]
    if not candidates:
        return None
    smallest = min(candidates, key=lambda layout: layout.nominal_size)
    max_size = smallest.nominal_size + smallest.nominal_size // 100
    variants = [replace(smallest, row_length=length) for length in _ROW_LENGTHS]
    return [layout for layout in variants if layout.nominal_size <= max_size][-1]
