"""The upload and the validation reply of spec/stored-format-2.md. Not safe for real secrets."""

import operator
import struct
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from math import isqrt

from onesum_verifier import mask, ring
from onesum_verifier.commitment import commit_fields
from onesum_verifier.curve import GROUP_ORDER
from onesum_verifier.keystream import Keystream
from onesum_verifier.layout import STRIPE_WIDTH, Layout, Parameters
from onesum_verifier.mask import MaskedVector, Round, compute_digest
from onesum_verifier.ring import PRIMES, N

HEADER_BYTES = 96
ROW_LENGTH = 256


class RestartError(Exception):
    """Step 7 requires another attempt."""


@dataclass(frozen=True)
class Upload:
    body: bytes
    body_digest: bytes
    commitment: bytes
    slots: list[int]
    noise: list[int]
    key: list[int]
    masked: MaskedVector
    hash_values: list[int]


def clip_update(parameters: Parameters, update: Sequence[int], rounding_key: bytes) -> list[int]:
    """Step 1, without exact values."""
    bound, squared_norm = parameters.clipping_bound, _compute_inner_product(update, update)
    if squared_norm <= bound**2:
        return list(update)
    norm = isqrt(squared_norm - 1) + 1
    min_scale = (max(bound - isqrt(len(update)) - 1, 0) << 63) // norm
    max_scale = (bound << 63) // norm
    stream = _open_stream("clipping dither", rounding_key)
    dithers = [stream.read_integer(4) for _ in update]

    def scale_update(step: int) -> list[int]:
        scale = min_scale + (max_scale - min_scale) * step // 1024
        pairs = zip(update, dithers, strict=True)
        return [
            ((abs(x) * scale >> 31) + dither >> 32) * (-1 if x < 0 else 1) for x, dither in pairs
        ]

    def is_too_long(step: int) -> bool:
        return sum(value * value for value in scale_update(step)) > bound**2

    return scale_update(bisect_left(range(1024), True, key=is_too_long) - 1)


def derive_key_material(update: Sequence[int], randomness: bytes, attempt: int) -> bytes:
    """Step 2."""
    parts = encode_signed(update, 4), randomness, encode_unsigned([attempt], 4)
    return compute_digest("encapsulation key material", *parts)


def prepare_upload(round: Round, seed: bytes, identifier: bytes, update: Sequence[int]) -> Upload:
    """Steps 3 to 8, for the clipped `update`."""
    layout, parameters = round.layout, round.layout.parameters
    slots = list(update) + [0] * (layout.slot_count - len(update))
    key = _read_binomials(_open_stream("mask key", seed), N)
    noise_stream = _open_stream("mask noise", encode_signed(key, 4))
    noise = _read_binomials(noise_stream, layout.coefficient_count)
    masked = mask.apply_mask(round, key, slots, noise)
    hash_values, tiles = mask.hash_masked_vector(round, masked), encode_tiles(masked)
    masked_digest = compute_digest("masked digest", bytes(HEADER_BYTES), tiles)

    upload_id = compute_digest("upload id", round.digest, identifier)
    matrix = _derive_projection(layout, upload_id, masked_digest)
    value_shares, value_products = _prove_norm(
        seed, 0, _project(matrix, slots), parameters.value_threshold, 512 << parameters.value_bits
    )
    noise_shares, noise_products = _prove_norm(
        seed, 1, _project(matrix, noise), layout.noise_threshold, 1 << 20
    )
    proof = (
        encode_unsigned(value_shares + noise_shares, 8)
        + encode_unsigned(value_products + noise_products, 32)
        + encode_unsigned(hash_values, 4)
    )
    digests = masked_digest + compute_digest(
        "proof digest", proof + bytes(4 * (N - len(hash_values)))
    )
    header = digests + compute_digest("header tag", seed, upload_id, digests)
    body, body_digest = header + tiles + proof, compute_digest("body digest", header)
    commitment = commit_fields(hash_values, layout.hash_field_bits)
    return Upload(body, body_digest, commitment, slots, noise, key, masked, hash_values)


def compute_reply(
    round: Round, seed: bytes, identifier: bytes, header: bytes, challenge_seed: bytes
) -> bytes:
    """Returns the enclave's reply to a `header` whose tag is valid."""
    layout, upload_id = round.layout, compute_digest("upload id", round.digest, identifier)
    matrix = _derive_projection(layout, upload_id, header[:32])
    key = _read_binomials(_open_stream("mask key", seed), N)
    row_counts = (layout.slots_per_coefficient * layout.block_count + 1, layout.block_count + 1)
    masks = [_derive_proof_masks(seed, index, count) for index, count in enumerate(row_counts)]
    value_shares, noise_shares = (statement.shares[:-ROW_LENGTH] for statement in masks)
    packed_shares = [
        mask.pack_block(layout, value_shares, noise_shares, block_index)
        for block_index in range(layout.block_count)
    ]

    links = []
    for pair_index in range(2):
        row_weights, block_weights = _derive_challenge(round, challenge_seed, pair_index)
        combined_shares = _combine_rows(block_weights, packed_shares)
        share_term = _compute_inner_product(row_weights, combined_shares)
        column_weights = _combine_rows(row_weights, matrix)
        for prime_index, prime in enumerate(PRIMES[: layout.prime_count]):
            polynomials = [
                round.sample_polynomial("mask polynomial", block_index, prime_index)
                for block_index in range(layout.block_count)
            ]
            public = _combine_rows(block_weights, polynomials)
            secret = ring.evaluate_polynomial(key, prime_index)
            product = ring.interpolate_product(public, secret, prime_index)[: layout.block_width]
            links.append((_compute_inner_product(column_weights, product) - share_term) % prime)

    stream, point = _open_stream("evaluation point", upload_id + header[:64]), 0
    while point in (0, 1, GROUP_ORDER - 1):
        point = stream.read_integer(64) % GROUP_ORDER
    scalars = [scalar % GROUP_ORDER for item in masks for scalar in item.evaluate_at(point)]
    return encode_unsigned(links, 4) + encode_unsigned(scalars, 32)


def encode_tiles(masked: MaskedVector) -> bytes:
    """Step 4."""
    words = []
    for start in range(0, len(masked[0][0]), STRIPE_WIDTH):
        for blocks in masked:
            for block in blocks:
                z = block[start : start + STRIPE_WIDTH]
                words += [z[i] | (z[240 + i % 16] >> 2 * (i // 16) & 3) << 30 for i in range(240)]
    return encode_unsigned(words, 4)


def encode_signed(values: Iterable[int], size: int) -> bytes:
    return b"".join(value.to_bytes(size, "little", signed=True) for value in values)


def encode_unsigned(values: Iterable[int], size: int) -> bytes:
    return b"".join(value.to_bytes(size, "little") for value in values)


@dataclass(frozen=True)
class _ProofMasks:
    """What the seed determines of one statement. Rows are concatenated."""

    shares: list[int]  # u
    rows: list[int]  # mu_0 and mu_1
    products: list[int]  # o

    def evaluate_at(self, point: int) -> list[int]:
        """Returns U(rho), U(1/rho) and s, unreduced."""
        coefficients = _split_runs(self.rows + [-share for share in self.shares], ROW_LENGTH)
        powers, inverses = (
            [pow(point, sign * exponent, GROUP_ORDER) for exponent in range(len(coefficients))]
            for sign in (1, -1)
        )
        norm = _compute_inner_product(self.rows, self.rows)
        norm += sum(_compute_inner_product(self.products, row[1:]) for row in (powers, inverses))
        return [*_combine_rows(powers, coefficients), *_combine_rows(inverses, coefficients), norm]


def _derive_proof_masks(seed: bytes, statement_index: int, row_count: int) -> _ProofMasks:
    def read_scalars(name: str, count: int) -> list[int]:
        stream = _open_stream(name, seed, statement_index)
        return [stream.read_integer(32) % 2**252 for _ in range(count)]

    count = ROW_LENGTH * row_count
    shares = _open_stream("share mask", seed, statement_index).read_bytes(8 * count)
    return _ProofMasks(
        shares=list(struct.unpack(f"<{count}Q", shares)),
        rows=read_scalars("mask row", 2 * ROW_LENGTH),
        products=read_scalars("product mask", row_count + 1),
    )


def _prove_norm(
    seed: bytes, statement_index: int, projected: list[int], threshold: int, magnitude_limit: int
) -> tuple[list[int], list[int]]:
    """Steps 6 and 7. Returns w and p."""
    values, gap = [*projected], threshold - _compute_inner_product(projected, projected)
    if gap < 0:
        raise RestartError
    for _ in range(ROW_LENGTH):
        values.append(isqrt(gap))
        gap -= values[-1] ** 2
    masks = _derive_proof_masks(seed, statement_index, len(values) // ROW_LENGTH)
    shares = [(v + u) % 2**64 for v, u in zip(values, masks.shares, strict=True)]
    limits = [magnitude_limit] * len(projected) + [isqrt(threshold)] * ROW_LENGTH
    for value, share, limit in zip(values, shares, limits, strict=True):
        if abs(value) > limit or not limit <= share < 2**64 - limit:
            raise RestartError
    rows, products = masks.rows + values, []
    for lag, product_mask in enumerate(masks.products, 1):
        product = _compute_inner_product(rows[: -lag * ROW_LENGTH], rows[lag * ROW_LENGTH :])
        products.append((product - product_mask) % GROUP_ORDER)
    return shares, products


def _derive_projection(layout: Layout, upload_id: bytes, masked_digest: bytes) -> list[list[int]]:
    """Returns the rows of Pi."""
    data = _open_stream("projection", upload_id + masked_digest).read_bytes(64 * layout.block_width)
    matrix = []
    for row_index in range(ROW_LENGTH):
        entries = [(byte >> 2 * (row_index % 4) & 3).bit_count() - 1 for byte in range(256)]
        offsets = range(STRIPE_WIDTH * (row_index // 4), len(data), 64 * STRIPE_WIDTH)
        matrix.append([entries[byte] for i in offsets for byte in data[i : i + STRIPE_WIDTH]])
    return matrix


def _derive_challenge(round: Round, seed: bytes, pair_index: int) -> tuple[list[int], list[int]]:
    """Returns gamma and r."""
    stream = _open_stream("challenge", round.digest + seed, pair_index)
    weights: list[int] = []
    while len(weights) < ROW_LENGTH + round.layout.block_count:
        if (weight := stream.read_integer(4) % 2**30) < PRIMES[-1]:
            weights.append(weight)
    return weights[:ROW_LENGTH], weights[ROW_LENGTH:]


def _project(matrix: list[list[int]], vector: list[int]) -> list[int]:
    runs = _split_runs(vector, len(matrix[0]))
    return [_compute_inner_product(row, run) for run in runs for row in matrix]


def _split_runs(values: list[int], length: int) -> list[list[int]]:
    return [values[start : start + length] for start in range(0, len(values), length)]


def _combine_rows(weights: Sequence[int], rows: Sequence[Sequence[int]]) -> list[int]:
    return [_compute_inner_product(weights, column) for column in zip(*rows, strict=True)]


def _compute_inner_product(first: Sequence[int], second: Sequence[int]) -> int:
    assert len(first) == len(second)
    return int(sum(map(operator.mul, first, second)))


def _open_stream(name: str, material: bytes, nonce: int = 0) -> Keystream:
    return Keystream(f"onesum v2 {name}", material, nonce)


def _read_binomials(stream: Keystream, count: int) -> list[int]:
    data = stream.read_bytes(16 * count)
    return [int.from_bytes(data[i : i + 15]).bit_count() - 60 for i in range(0, len(data), 16)]
