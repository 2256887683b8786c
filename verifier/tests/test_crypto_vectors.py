"""Checks test-vectors/crypto.json and layouts.json against spec/stored-format-2.md."""

import struct
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from math import isqrt

import pytest
from upload import read_binomials
from vectors import Case, add_vectors, build_updates, format_layout, get_bytes, read_vectors

from onesum_verifier import mask
from onesum_verifier.blake3 import hash_bytes
from onesum_verifier.codec import compute_signed_width
from onesum_verifier.commitment import commit_fields
from onesum_verifier.keystream import Keystream
from onesum_verifier.layout_v2 import MAX_SLOT_BITS, Parameters, ceil_divide, select_layout
from onesum_verifier.ring import N

CRYPTO = read_vectors("crypto.json")


def test_layouts() -> None:
    for case in read_vectors("layouts.json"):
        dimension, value_bits, max_clients, norm_bound = case["task"]
        parameters = Parameters(dimension, value_bits, max_clients, norm_bound or None)
        if case.keys() == {"task"}:
            assert parameters.slot_bits > MAX_SLOT_BITS
            continue
        layout = select_layout(parameters)
        computed = {
            "S": parameters.slot_bits,
            "L": layout.slots_per_coefficient,
            "P": layout.prime_count,
            "B": layout.block_count,
            "W": layout.block_width,
            "H": layout.hash_length,
            "F": layout.hash_field_bits,
            "tau_x": parameters.value_threshold,
            "tau_e": layout.noise_threshold,
            "beta_e": layout.noise_bound,
            "upload_size": layout.upload_size,
        }
        assert computed == {field: int(case[field]) for field in computed}, parameters


@pytest.mark.parametrize("case", CRYPTO["rounds"], ids=format_layout)
def test_round(case: Case) -> None:
    fields = ("dimension", "value_bits", "max_clients", "norm_bound")
    parameters = Parameters(*(case[field] for field in fields))
    layout = select_layout(parameters)
    round = mask.Round(layout, get_bytes(CRYPTO, "context"))
    members = zip(case["clients"], build_updates(case), strict=True)
    slots, noise, key_sum, hash_sum = map(
        add_vectors, zip(*(build_member(round, *member) for member in members), strict=True)
    )
    masked_sum = mask.apply_mask(round, key_sum, slots, noise)
    commitment_sum = commit_fields(hash_sum, layout.hash_field_bits)
    noise_size = ceil_divide(compute_signed_width(noise), 8)
    result = bytes([noise_size]) + encode_signed(slots, ceil_divide(parameters.slot_bits, 8))
    result += encode_signed(noise, noise_size) + encode_signed(key_sum, 4)
    computed = {
        "commitment_sum": commitment_sum,
        "key_digest": mask.compute_key_digest(key_sum),
        "masked_sum_digest": mask.compute_masked_sum_digest(round, masked_sum),
        "result_blake3": hash_bytes(result + encode_signed(hash_sum, 8)),
    }
    assert computed == {field: get_bytes(case, field) for field in computed}
    assert slots[: min(4, parameters.dimension)] == case["sum_prefix"]


def build_member(round: mask.Round, client: Case, update: list[int]) -> list[list[int]]:
    """Returns its slots, noise, key and hash."""
    layout, update = round.layout, clip_update(round.layout.parameters, update, bytes(32))
    assert update[:4] == client["clipped_prefix"]
    key = read_binomials(Keystream("onesum v2 mask key", get_bytes(client, "seed"), 0), N)
    noise_stream = Keystream("onesum v2 mask noise", struct.pack(f"<{N}i", *key), 0)
    slots, noise = (
        update + [0] * (layout.slot_count - len(update)),
        read_binomials(noise_stream, layout.coefficient_count),
    )
    return [
        slots,
        noise,
        key,
        mask.hash_masked_vector(round, mask.apply_mask(round, key, slots, noise)),
    ]


def encode_signed(values: Iterable[int], size: int) -> bytes:
    return b"".join(value.to_bytes(size, "little", signed=True) for value in values)


def clip_update(parameters: Parameters, update: Sequence[int], rounding_key: bytes) -> list[int]:
    """spec/upload-format-3.md#clipping for a run of floats, which format 2 applied to an update."""
    bound, squared_norm = parameters.clipping_bound, sum(x * x for x in update)
    if squared_norm <= bound**2:
        return list(update)
    norm = isqrt(squared_norm - 1) + 1
    min_scale = (max(bound - isqrt(len(update)) - 1, 0) << 63) // norm
    max_scale = (bound << 63) // norm
    stream = Keystream("onesum v2 clipping dither", rounding_key, 0)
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
