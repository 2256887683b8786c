"""The mask of docs/cryptography-v1.md#mask, to check that page against the test vectors."""

import math
import struct
from collections.abc import Sequence
from functools import cache

from onesum_verifier import ring
from onesum_verifier.commitment_v1 import Layout
from onesum_verifier.keystream import Keystream
from onesum_verifier.ring import PRIMES, N

WORD_MODULUS = 2**256


def derive_mask_key(seed: bytes) -> tuple[int, ...]:
    """Returns the coefficients of the key k."""
    return struct.unpack(f"<{N}h", Keystream("onesum v1 mask key", seed, 0).read_bytes(2 * N))


@cache
def sample_evaluations(context: bytes, block_index: int, prime_index: int) -> list[int]:
    """Returns the values of a public polynomial modulo one prime, in bit-reversed order."""
    return ring.sample_evaluations("onesum v1 mask polynomial", context, block_index, prime_index)


@cache
def evaluate_prf(key: tuple[int, ...], context: bytes, block_index: int) -> list[int]:
    """Returns the N words of F(`key`) in one block."""
    totals = [0] * N
    for prime_index, prime in enumerate(PRIMES):
        public = sample_evaluations(context, block_index, prime_index)
        secret = ring.evaluate_polynomial(key, prime_index)
        product = ring.interpolate_product(public, secret, prime_index)
        factor, weight = pow(math.prod(PRIMES) // prime, -1, prime), 2**384 // prime
        for index, coefficient in enumerate(product):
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
