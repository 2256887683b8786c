"""Signatures by the index of their key."""

from collections.abc import Mapping, Sequence

from .codec import Reader
from .ed25519 import is_valid_signature
from .errors import require

OWNER_THRESHOLD = 2

# A signer's index and its signature.
Vote = tuple[int, bytes]


def compute_quorum_size(replica_count: int) -> int:
    """Returns the number of votes in a certificate."""
    return replica_count // 2 + 1


def read_vote(reader: Reader) -> Vote:
    """Reads a `Vote`."""
    return reader.read_integer(1), reader.read_bytes(64)


def read_votes(reader: Reader) -> list[Vote]:
    """Reads a `list(Vote)`."""
    return reader.read_list(lambda: read_vote(reader))


def verify_votes(
    votes: Sequence[Vote], digest: bytes, keys: Mapping[int, bytes], count: int, check: str
) -> None:
    """Fails `check` unless `votes` are `count` signatures on `digest`, by ascending indexes of `keys`."""
    indexes = [index for index, _ in votes]
    require(
        len(votes) == count and indexes == sorted(set(indexes) & keys.keys()),
        check,
        f"the signers {indexes} are not {count} of {list(keys)}, in ascending order",
    )
    for index, signature in votes:
        is_valid = is_valid_signature(keys[index], digest, signature)
        require(is_valid, check, f"the vote of signer {index} does not verify")
