"""The group commitment that both versions use (spec/stored-format-2.md#commitment)."""

from collections.abc import Sequence
from functools import cache

from .blake3 import derive_key
from .curve import Point, sum_multiples
from .ristretto import derive_element, encode_element

SCALAR_BITS = 252


def commit_fields(fields: Sequence[int], field_bits: int, blinding: int = 0) -> bytes:
    """Returns the encoded commitment to `fields`. Only version 1 has a `blinding`."""
    fields_per_scalar = SCALAR_BITS // field_bits
    scalars = [blinding]
    for start in range(0, len(fields), fields_per_scalar):
        group = fields[start : start + fields_per_scalar]
        scalars.append(sum(field << (index * field_bits) for index, field in enumerate(group)))
    terms = [(scalar, derive_generator(index)) for index, scalar in enumerate(scalars)]
    return encode_element(sum_multiples(terms))


@cache
def derive_generator(index: int) -> Point:
    """Returns the generator G_`index`."""
    material = index.to_bytes(8, "little")
    return derive_element(derive_key("onesum v1 commitment generator", material, 64))
