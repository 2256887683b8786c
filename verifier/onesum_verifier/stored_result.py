"""The result file (spec/stored-protocol.md#result-file), and its checks from `decode` on."""

from dataclasses import dataclass

from . import commitment_v1, mask
from .codec import Reader, compute_signed_width, decode_document, decode_sum, split_result
from .commitment import commit_fields
from .errors import require
from .layout_v2 import Layout, Parameters, ceil_divide
from .messages import PublishedV1, PublishedV2
from .ring import N

_MAX_KEY_MAGNITUDE = 30_000_000


@dataclass(frozen=True)
class Opening:
    padding: list[int]
    noise: list[int]
    key_sum: list[int]
    hash_sum: list[int]


def verify_result(
    round: mask.Round, published: PublishedV2, member_count: int, content: bytes
) -> list[int]:
    """Returns the verified sum of a version 2 result file."""
    layout, dimension = round.layout, round.layout.parameters.dimension
    sum_document, opening_document = split_result(content, dimension)
    values = decode_sum(sum_document, dimension)
    opening = decode_document(
        opening_document, b"1SOP", "the opening", lambda reader: _read_opening(reader, layout)
    )
    require(
        mask.compute_key_digest(opening.key_sum) == published.key_digest,
        "key_digest",
        "the opening's key sum is not the one that the outcome certifies",
    )
    slots, half_range = values + opening.padding, 1 << (layout.parameters.slot_bits - 1)
    _require_range(slots, -half_range, half_range - 1)
    max_norm = layout.compute_max_noise_norm(member_count)
    require(
        sum(value * value for value in opening.noise) <= max_norm**2,
        "noise_norm",
        f"the norm of the noise exceeds {max_norm}",
    )
    max_norm = layout.compute_max_sum_norm(member_count)
    require(
        sum(value * value for value in slots) <= max_norm**2,
        "sum_norm",
        f"the norm of the sum exceeds {max_norm}, which {member_count} valid uploads cannot reach",
    )
    require(
        max(opening.hash_sum) < member_count << 32,
        "hash_range",
        f"h_sum has the value {max(opening.hash_sum)}; expected less than {member_count} * 2^32",
    )
    require(
        commit_fields(opening.hash_sum, layout.hash_field_bits) == published.commitment_sum,
        "opening",
        "h_sum does not open commitment_sum",
    )
    masked_sum = mask.apply_mask(round, opening.key_sum, slots, opening.noise)
    hashes = zip(mask.hash_masked_vector(round, masked_sum), opening.hash_sum, strict=True)
    require(
        all((actual - committed) % 2**32 <= 2 * member_count for actual, committed in hashes),
        "hash",
        "the hash of the recomputed masked sum does not match h_sum",
    )
    require(
        mask.compute_masked_sum_digest(round, masked_sum) == published.masked_sum_digest,
        "masked_sum_digest",
        "the recomputed masked sum is not the one that the outcome certifies",
    )
    return values


def verify_result_v1(
    parameters: Parameters, published: PublishedV1, member_count: int, content: bytes
) -> list[int]:
    """Returns the verified sum of a version 1 result file."""
    values = decode_sum(content, parameters.dimension)
    half_range = 1 << (parameters.value_bits - 1)
    _require_range(values, -member_count * half_range, member_count * (half_range - 1))
    layout = commitment_v1.Layout(len(values), parameters.value_bits, parameters.max_clients)
    commitment = commitment_v1.compute_commitment(layout, values, published.blinding_sum)
    require(
        commitment == published.commitment_sum,
        "opening",
        "the sum and blinding_sum do not open commitment_sum",
    )
    return values


def compute_opening_size_limit(layout: Layout) -> int:
    """Returns an upper bound on an opening document's size: no integer exceeds 8 bytes."""
    padding_count = layout.slot_count - layout.parameters.dimension
    return 6 + 8 * (padding_count + layout.coefficient_count + N + layout.hash_length)


def _require_range(values: list[int], minimum: int, maximum: int) -> None:
    for value in (min(values), max(values)):
        require(
            minimum <= value <= maximum,
            "range",
            f"the result has the value {value}; expected {minimum} to {maximum}",
        )


def _read_opening(reader: Reader, layout: Layout) -> Opening:
    parameters, noise_size = layout.parameters, reader.read_integer(1)
    max_norm = layout.compute_max_noise_norm(parameters.max_clients)
    max_size = ceil_divide(compute_signed_width([max_norm]), 8)
    reader.require(
        1 <= noise_size <= max_size, f"has noise_size {noise_size}; expected 1 to {max_size}"
    )
    padding_count = layout.slot_count - parameters.dimension
    opening = Opening(
        padding=reader.read_signed_integers(padding_count, ceil_divide(parameters.slot_bits, 8)),
        noise=reader.read_signed_integers(layout.coefficient_count, noise_size),
        key_sum=reader.read_signed_integers(N, 4),
        hash_sum=[reader.read_integer(8) for _ in range(layout.hash_length)],
    )
    reader.require(
        noise_size == ceil_divide(compute_signed_width(opening.noise), 8),
        f"has noise_size {noise_size}, which is not minimal",
    )
    reader.require(
        max(map(abs, opening.key_sum)) <= _MAX_KEY_MAGNITUDE,
        f"has a key sum coefficient of magnitude above {_MAX_KEY_MAGNITUDE}",
    )
    return opening
