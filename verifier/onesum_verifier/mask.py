"""The mask, and the hash and digest of a masked vector (spec/stored-format-2.md#mask)."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

from .blake3 import derive_key
from .keystream import Keystream
from .layout_v2 import Layout
from .ring import (
    PRIMES,
    N,
    evaluate_polynomial,
    interpolate_polynomial,
    interpolate_product,
    sample_evaluations,
)

# The first W coefficients of each y_b, indexed by the prime and then by the block.
MaskedVector = list[list[list[int]]]


@dataclass(frozen=True)
class Round:
    """The public parameters of one round."""

    layout: Layout
    context: bytes

    @cached_property
    def digest(self) -> bytes:
        """`round`."""
        task = self.layout.parameters
        integers = (task.dimension, task.value_bits, task.max_clients, task.norm_bound or 0)
        return compute_digest("round parameters", self.context, struct.pack("<4Q", *integers))

    def sample_polynomial(self, name: str, block_index: int, prime_index: int) -> list[int]:
        """Returns the evaluations of a_b or g_b."""
        return sample_evaluations(
            Keystream(f"onesum v2 {name}", self.digest, 10 * block_index + prime_index), prime_index
        )


def compute_digest(name: str, *parts: bytes) -> bytes:
    """`digest(name, ...)`."""
    return derive_key(f"onesum v2 {name}", b"".join(parts))


def pack_block(
    layout: Layout, slots: Sequence[int], noise: Sequence[int], block_index: int
) -> list[int]:
    """Returns m_b. A block has `len(noise) / B` coefficients."""
    width, depth = len(noise) // layout.block_count, layout.slots_per_coefficient
    slot_bits = layout.parameters.slot_bits
    packed = list(noise[block_index * width : (block_index + 1) * width])
    for run_index in reversed(range(block_index * depth, (block_index + 1) * depth)):
        run = slots[run_index * width : (run_index + 1) * width]
        packed = [(high << slot_bits) + low for high, low in zip(packed, run, strict=True)]
    return packed


def apply_mask(
    round: Round, key: Sequence[int], slots: Sequence[int], noise: Sequence[int]
) -> MaskedVector:
    """Returns y."""
    layout = round.layout
    blocks = [pack_block(layout, slots, noise, index) for index in range(layout.block_count)]
    masked: MaskedVector = []
    for prime_index, prime in enumerate(PRIMES[: layout.prime_count]):
        secret = evaluate_polynomial(key, prime_index)
        masked.append([])
        for block_index, block in enumerate(blocks):
            public = round.sample_polynomial("mask polynomial", block_index, prime_index)
            mask = interpolate_product(public, secret, prime_index)
            masked[-1].append([(a + m) % prime for a, m in zip(mask, block, strict=False)])
    return masked


def hash_masked_vector(round: Round, masked: MaskedVector) -> list[int]:
    """Returns `hash(y)`."""
    totals = [0] * round.layout.hash_length
    for prime_index, blocks in enumerate(masked):
        product = [0] * N
        for block_index, block in enumerate(blocks):
            public = round.sample_polynomial("hash polynomial", block_index, prime_index)
            terms = zip(product, public, evaluate_polynomial(block, prime_index), strict=True)
            product = [total + g * y for total, g, y in terms]
        prime = PRIMES[prime_index]
        factor, weight = pow(round.layout.modulus // prime, -1, prime), (1 << 128) // prime
        pairs = zip(totals, interpolate_polynomial(product, prime_index), strict=False)
        totals = [total + coefficient * factor % prime * weight for total, coefficient in pairs]
    return [total >> 96 & 0xFFFFFFFF for total in totals]


def compute_key_digest(key: Sequence[int]) -> bytes:
    """Returns `key_digest`."""
    return compute_digest("key digest", struct.pack(f"<{N}i", *key))


def compute_masked_sum_digest(round: Round, masked: MaskedVector) -> bytes:
    """Returns `masked_sum_digest`."""
    encoding = f"<{round.layout.block_width}I{4 * (N - round.layout.block_width)}x"
    digests = [
        compute_digest("masked sum block", struct.pack(encoding, *residues))
        for block in zip(*masked, strict=True)
        for residues in block
    ]
    return compute_digest("masked sum", round.digest, *digests)
