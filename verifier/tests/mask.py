"""The mask of docs/cryptography-v1.md#mask, to check that page against the test vectors."""

import math
import struct
from collections.abc import Sequence
from functools import cache

from onesum_verifier.commitment import Layout
from onesum_verifier.keystream import read_keystream

N = 16_384
PRIMES = (
    1073643521, 1073479681, 1073184769, 1073053697, 1072857089,
    1072496641, 1071513601, 1071415297, 1071087617, 1070727169,
)  # fmt: skip
ROOTS = (238846, 65226, 10381, 10850, 157353, 16454, 23777, 62083, 96713, 2651)
WORD_MODULUS = 2**256


def derive_mask_key(seed: bytes) -> tuple[int, ...]:
    """Returns the coefficients of the key k."""
    return struct.unpack(f"<{N}h", read_keystream("onesum v1 mask key", seed, 0, 0, 2 * N))


@cache
def sample_evaluations(context: bytes, block_index: int, prime_index: int) -> list[int]:
    """Returns the values of a public polynomial modulo one prime, in bit-reversed order."""
    prime, nonce = PRIMES[prime_index], 10 * block_index + prime_index
    # Under 0.3% of the samples are rejected, so N / 16 replacements are ample.
    stream = read_keystream("onesum v1 mask polynomial", context, nonce, 0, 4 * (N + N // 16))
    samples = [sample for (sample,) in struct.iter_unpack("<I", stream)]
    replacements = (sample for sample in samples[N:] if sample < 4 * prime)
    return [(u if u < 4 * prime else next(replacements)) % prime for u in samples[:N]]


@cache
def evaluate_prf(key: tuple[int, ...], context: bytes, block_index: int) -> list[int]:
    """Returns the N words of F(`key`) in one block."""
    totals = [0] * N
    for prime_index, prime in enumerate(PRIMES):
        public = sample_evaluations(context, block_index, prime_index)
        secret = _evaluate_polynomial(key, prime_index)
        product = [a * k % prime for a, k in zip(public, secret, strict=True)]
        factor, weight = pow(N * math.prod(PRIMES) // prime, -1, prime), 2**384 // prime
        for index, coefficient in enumerate(_interpolate_polynomial(product, prime_index)):
            totals[index] += coefficient * factor % prime * weight
    return [(total >> 128) % WORD_MODULUS for total in totals]


def compute_upload(layout: Layout, seed: bytes, context: bytes, update: Sequence[int]) -> list[int]:
    """Returns the words of the masked `update`."""
    key, bias = derive_mask_key(seed), 1 << (layout.value_bits - 1)
    shifts = _list_slot_shifts(layout)
    words: list[int] = []
    for start in range(0, len(update), len(shifts)):
        block_index, index = divmod(len(words), N)
        slots = zip(update[start : start + len(shifts)], shifts, strict=False)
        plain = sum((value + bias) << shift for value, shift in slots)
        words.append((evaluate_prf(key, context, block_index)[index] + plain) % WORD_MODULUS)
    return words


def unmask_sum(
    layout: Layout, key_sum: tuple[int, ...], context: bytes, words: list[int], member_count: int
) -> list[int]:
    """Returns the sum of the updates whose uploads add up to `words`."""
    shifts, bias = _list_slot_shifts(layout), member_count << (layout.value_bits - 1)
    values = []
    for word_index, word in enumerate(words):
        mask = evaluate_prf(key_sum, context, word_index // N)[word_index % N]
        plain = (word - mask + (1 << shifts[0]) - 1) % WORD_MODULUS
        values += [(plain >> shift) % (1 << layout.sum_bits) - bias for shift in shifts]
    return values[: layout.dimension]


def encode_words(words: Sequence[int]) -> bytes:
    return b"".join(word.to_bytes(32, "little") for word in words)


def _list_slot_shifts(layout: Layout) -> range:
    return range(layout.max_clients.bit_length(), 257 - layout.sum_bits, layout.sum_bits)


@cache
def _list_twiddles(prime_index: int, sign: int) -> list[int]:
    """Returns the powers of the root, or of its inverse if `sign` is -1, in bit-reversed order."""
    prime, root = PRIMES[prime_index], ROOTS[prime_index]
    twiddles = [1]
    while len(twiddles) < N:
        step = pow(root, sign * N // (2 * len(twiddles)), prime)
        twiddles += [twiddle * step % prime for twiddle in twiddles]
    return twiddles


@cache
def _evaluate_polynomial(coefficients: tuple[int, ...], prime_index: int) -> list[int]:
    """The negacyclic NTT, in Pease's constant-geometry form."""
    prime, twiddles, values = PRIMES[prime_index], _list_twiddles(prime_index, 1), [*coefficients]
    for size in (1 << level for level in range(14)):
        factors = twiddles[size : 2 * size] * (N // 2 // size)
        low = values[: N // 2]
        high = [value * w % prime for value, w in zip(values[N // 2 :], factors, strict=True)]
        values[0::2] = map(int.__add__, low, high)
        values[1::2] = map(int.__sub__, low, high)
    return values


def _interpolate_polynomial(values: list[int], prime_index: int) -> list[int]:
    """Returns N times the coefficients that `_evaluate_polynomial` maps to `values`."""
    prime, twiddles = PRIMES[prime_index], _list_twiddles(prime_index, -1)
    for size in (1 << level for level in reversed(range(14))):
        factors = twiddles[size : 2 * size] * (N // 2 // size)
        even, odd = values[0::2], values[1::2]
        high = [(a - b) * w % prime for a, b, w in zip(even, odd, factors, strict=True)]
        values = [*map(int.__add__, even, odd), *high]
    return values
