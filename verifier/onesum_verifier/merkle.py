"""The Merkle tree over entry digests (spec/protocol.md#member-list)."""

from collections.abc import Sequence

from .blake3 import derive_key


def compute_root(leaves: Sequence[bytes]) -> bytes:
    """Returns the root of the tree over `leaves`."""
    if len(leaves) <= 1:
        return leaves[0] if leaves else bytes(32)
    split = 1 << ((len(leaves) - 1).bit_length() - 1)
    return _hash_node(compute_root(leaves[:split]), compute_root(leaves[split:]))


def is_valid_path(leaf: bytes, index: int, path: Sequence[bytes], count: int, root: bytes) -> bool:
    """Returns whether `path` shows `leaf` at `index` of the `count` leaves under `root`."""
    siblings = [index >> height ^ 1 for height in range(32)]
    siblings = [sibling for height, sibling in enumerate(siblings) if sibling << height < count]
    if index >= count or len(path) != len(siblings):
        return False
    value = leaf
    for sibling, digest in zip(siblings, path, strict=True):
        value = _hash_node(value, digest) if sibling & 1 else _hash_node(digest, value)
    return value == root


def _hash_node(left: bytes, right: bytes) -> bytes:
    return derive_key("onesum v1 merkle node", left + right)
