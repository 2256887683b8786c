"""Ed25519 verification under ZIP-215 (spec/protocol.md#signatures)."""

import hashlib
import secrets
from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

from .curve import GROUP_ORDER, D, P, Point, compute_ratio_root, has_small_order, sum_multiples

_Y_MASK = (1 << 255) - 1
BASE_POINT_ENCODING = (4 * pow(5, -1, P) % P).to_bytes(32, "little")
_WEIGHT_BITS = 128
_CACHED_KEY_COUNT = 4096


class SignedDigest(NamedTuple):
    """The three inputs of one verification."""

    public_key: bytes
    digest: bytes
    signature: bytes


def is_valid_signature(public_key: bytes, digest: bytes, signature: bytes) -> bool:
    """Returns whether `signature` on `digest` verifies under `public_key`."""
    return are_valid_signatures([SignedDigest(public_key, digest, signature)])


def are_valid_signatures(batch: Iterable[SignedDigest]) -> bool:
    """Returns whether every signature verifies, from a random combination of their equations.

    A batch with an invalid signature passes with probability at most 2^-128.
    """
    terms: list[tuple[int, Point]] = []
    key_scalars: defaultdict[bytes, int] = defaultdict(int)
    for public_key, digest, signature in batch:
        r_point = decode_point(signature[:32])
        s = int.from_bytes(signature[32:], "little")
        if r_point is None or s >= GROUP_ORDER:
            return False
        k = int.from_bytes(hashlib.sha512(signature[:32] + public_key + digest).digest(), "little")
        weight = 1 + secrets.randbits(_WEIGHT_BITS)
        terms.append((weight, r_point))
        key_scalars[public_key] += weight * k
        key_scalars[BASE_POINT_ENCODING] -= weight * s
    for public_key, scalar in key_scalars.items():
        key_point = _decode_key(public_key)
        if key_point is None:
            return False
        terms.append((scalar, key_point))
    return has_small_order(sum_multiples(terms))


def is_strong_key(public_key: bytes) -> bool:
    """Returns whether `public_key` is the canonical encoding of a point of large order."""
    point = _decode_key(public_key)
    is_canonical = int.from_bytes(public_key, "little") & _Y_MASK < P
    return is_canonical and point is not None and not has_small_order(point)


def decode_point(encoding: bytes) -> Point | None:
    value = int.from_bytes(encoding, "little")
    y = (value & _Y_MASK) % P
    is_square, x = compute_ratio_root(y * y - 1, D * y * y + 1)
    if not is_square:
        return None
    if value > _Y_MASK:
        x = -x % P
    return (x, y, 1, x * y % P)


_decode_key = lru_cache(_CACHED_KEY_COUNT)(decode_point)
