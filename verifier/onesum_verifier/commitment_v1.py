"""The version 1 commitment to a vector (spec/stored-format-1.md#commitment)."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass

from .commitment import SCALAR_BITS, commit_fields
from .keystream import Keystream

RING_DEGREE = 4096
_MULTIPLIER_BITS = 57
# Polynomials are evaluated at X = 2^160. A coefficient of the hash needs at most 133 bits.
_DIGIT_BYTES = 20
_DIGIT_BIAS = 1 << (8 * _DIGIT_BYTES - 1)
_PACKED_BIAS = int.from_bytes(_DIGIT_BIAS.to_bytes(_DIGIT_BYTES, "little") * RING_DEGREE, "little")


@dataclass(frozen=True)
class Layout:
    """The task parameters that the commitment depends on (spec/stored-format-1.md#layout)."""

    dimension: int
    value_bits: int
    max_clients: int

    @property
    def sum_bits(self) -> int:
        """The sum width, S."""
        return self.value_bits + (self.max_clients - 1).bit_length()

    @property
    def hash_bits(self) -> int:
        """The hash width, H."""
        return _MULTIPLIER_BITS + self.sum_bits + (self.dimension - 1).bit_length()

    @property
    def is_hashed(self) -> bool:
        """Whether the commitment is to the vector's hash, which then needs fewer scalars."""
        direct_count = _count_scalars(self.dimension, self.sum_bits)
        return direct_count > _count_scalars(RING_DEGREE, self.hash_bits)


def compute_commitment(layout: Layout, values: Sequence[int], blinding: int) -> bytes:
    """Returns the encoded commitment. It is binding only for `values` that are in range."""
    if layout.is_hashed:
        return commit_fields(hash_values(values), layout.hash_bits, blinding)
    return commit_fields(values, layout.sum_bits, blinding)


def derive_multipliers(block_index: int) -> list[int]:
    """Returns the coefficients of the polynomial g_`block_index`."""
    size = 8 * RING_DEGREE
    stream = Keystream("onesum v1 commitment polynomial", b"", 0, block_index * size // 16)
    return [z >> 6 for z in struct.unpack(f"<{RING_DEGREE}q", stream.read_bytes(size))]


def hash_values(values: Sequence[int]) -> list[int]:
    """Returns the coefficients of the linear hash h of `values`."""
    total = 0
    for block_index, start in enumerate(range(0, len(values), RING_DEGREE)):
        block = values[start : start + RING_DEGREE]
        total += _pack_digits(derive_multipliers(block_index)) * _pack_digits(block)
    # The bias makes every digit non-negative, so that none borrows from the next. It cancels in
    # the subtraction that reduces modulo X^M + 1.
    size = _DIGIT_BYTES * RING_DEGREE
    packed = (total + _PACKED_BIAS + (_PACKED_BIAS << 8 * size)).to_bytes(2 * size, "little")
    digits = [
        int.from_bytes(packed[offset : offset + _DIGIT_BYTES], "little")
        for offset in range(0, len(packed), _DIGIT_BYTES)
    ]
    return [digits[index] - digits[index + RING_DEGREE] for index in range(RING_DEGREE)]


def _pack_digits(coefficients: Sequence[int]) -> int:
    """Evaluates a polynomial of at most `RING_DEGREE` signed coefficients at X = 2^160."""
    biased = b"".join((c + _DIGIT_BIAS).to_bytes(_DIGIT_BYTES, "little") for c in coefficients)
    bias = _PACKED_BIAS >> (8 * _DIGIT_BYTES * (RING_DEGREE - len(coefficients)))
    return int.from_bytes(biased, "little") - bias


def _count_scalars(field_count: int, width: int) -> int:
    return -(-field_count // (SCALAR_BITS // width))
