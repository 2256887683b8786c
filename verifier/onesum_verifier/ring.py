"""Polynomial arithmetic modulo one prime of spec/upload-format-3.md#ring.

Evaluations are in the bit-reversed order in which public polynomials are sampled.
"""

import struct
from collections.abc import Sequence
from functools import cache

from .keystream import Keystream

N = 16_384
PRIMES = (
    1073643521, 1073479681, 1073184769, 1073053697, 1072857089,
    1072496641, 1071513601, 1071415297, 1071087617, 1070727169,
)  # fmt: skip
_ROOTS = (238846, 65226, 10381, 10850, 157353, 16454, 23777, 62083, 96713, 2651)
_LEVEL_SIZES = [1 << level for level in range(14)]


def sample_evaluations(stream: Keystream, prime_index: int) -> list[int]:
    """Returns the evaluations of a public polynomial."""
    prime, evaluations = PRIMES[prime_index], []
    for sample in struct.unpack(f"<{N}I", stream.read_bytes(4 * N)):
        while sample >= 4 * prime:
            sample = stream.read_integer(4)
        evaluations.append(sample % prime)
    return evaluations


def evaluate_polynomial(coefficients: Sequence[int], prime_index: int) -> list[int]:
    """The negacyclic NTT, in Pease's constant-geometry form. The results are not reduced."""
    prime, twiddles = PRIMES[prime_index], _list_twiddles(prime_index, 1)
    values = [*coefficients, *[0] * (N - len(coefficients))]
    for size in _LEVEL_SIZES:
        factors = twiddles[size : 2 * size] * (N // 2 // size)
        low = values[: N // 2]
        high = [value * w % prime for value, w in zip(values[N // 2 :], factors, strict=True)]
        values[0::2] = map(int.__add__, low, high)
        values[1::2] = map(int.__sub__, low, high)
    return values


def interpolate_polynomial(values: Sequence[int], prime_index: int) -> list[int]:
    """Returns the reduced coefficients that `evaluate_polynomial` maps to `values`."""
    prime, twiddles = PRIMES[prime_index], _list_twiddles(prime_index, -1)
    for size in reversed(_LEVEL_SIZES):
        factors = twiddles[size : 2 * size] * (N // 2 // size)
        even, odd = values[0::2], values[1::2]
        high = [(a - b) * w % prime for a, b, w in zip(even, odd, factors, strict=True)]
        values = [*map(int.__add__, even, odd), *high]
    scale = pow(N, -1, prime)
    return [value * scale % prime for value in values]


def interpolate_product(first: Sequence[int], second: Sequence[int], prime_index: int) -> list[int]:
    """Returns the coefficients of the product of two polynomials, from their evaluations."""
    return interpolate_polynomial([a * b for a, b in zip(first, second, strict=True)], prime_index)


@cache
def _list_twiddles(prime_index: int, sign: int) -> list[int]:
    """Returns the powers of the root, or of its inverse if `sign` is -1, in bit-reversed order."""
    prime, root = PRIMES[prime_index], _ROOTS[prime_index]
    twiddles = [1]
    while len(twiddles) < N:
        step = pow(root, sign * N // (2 * len(twiddles)), prime)
        twiddles += [twiddle * step % prime for twiddle in twiddles]
    return twiddles
