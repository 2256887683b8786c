"""A chain's policy (spec/protocol.md#policy): its decoder and its check."""

from collections.abc import Sequence
from dataclasses import dataclass

from .codec import Reader
from .ed25519 import is_strong_key
from .errors import require
from .task import Link
from .votes import OWNER_THRESHOLD, Vote, read_votes, verify_votes

MAX_POLICY_BYTES = 32_768


@dataclass(frozen=True)
class SignedPolicy:
    """One unverified policy, without the fields that only servers use."""

    link_digest: bytes
    # Each key, with its last round in each task if it is retired.
    receipt_keys: list[tuple[bytes, dict[bytes, int] | None]]
    size: int
    digest: bytes
    owner_votes: list[Vote]

    def list_receipt_keys(self, task_id: bytes, round_number: int) -> list[bytes]:
        """Lists the keys whose receipts count in that round."""
        keys: list[bytes] = []
        shared_rounds: dict[bytes, int] = {}
        for key, last_rounds in reversed(self.receipt_keys):
            shared_rounds = last_rounds or shared_rounds
            if last_rounds is None or round_number <= shared_rounds.get(task_id, -1):
                keys.insert(0, key)
        return keys


def read_policy(reader: Reader) -> SignedPolicy:
    """Reads a `Policy` and its votes."""

    def read_receipt_key() -> tuple[bytes, dict[bytes, int] | None]:
        key = reader.read_bytes(32)
        if reader.read_tag("last_rounds", 2) == 0:
            return key, None
        items = reader.read_list(lambda: (reader.read_bytes(32), reader.read_integer(8)))
        reader.require(items == sorted(dict(items).items()), "last_rounds is not ascending")
        return key, dict(items)

    def read_delegate() -> bytes:
        reader.read_bytes(32)  # key
        reader.read_bytes(reader.read_integer(4))  # name_prefix
        return reader.read_bytes(6 * 4)  # the limits

    start, link_digest = reader.offset, reader.read_bytes(32)
    reader.read_integer(8)  # version
    receipt_keys = reader.read_list(read_receipt_key)
    reader.read_list(lambda: reader.read_bytes(20))  # revoked_certificates
    if reader.read_tag("tls_authority", 2) == 1:
        reader.read_bytes(reader.read_integer(4))
    reader.read_list(read_delegate)
    size, digest = reader.offset - start, reader.hash_since(start, "onesum v3 policy")
    return SignedPolicy(link_digest, receipt_keys, size, digest, read_votes(reader))


def verify_policy(policy: SignedPolicy, links: Sequence[Link]) -> None:
    """Runs the check `policy` under the verified `links`."""
    rosters = {link.digest: link.roster for link in links}
    require(policy.link_digest in rosters, "policy", "the policy names an unknown link")
    owner_keys = dict(enumerate(rosters[policy.link_digest].owner_keys))
    verify_votes(policy.owner_votes, policy.digest, owner_keys, OWNER_THRESHOLD, "policy")
    require(
        policy.size <= MAX_POLICY_BYTES
        and all(is_strong_key(key) for key, _ in policy.receipt_keys)
        and any(last_rounds is None for _, last_rounds in policy.receipt_keys),
        "policy",
        "the policy is too large, has a weak receipt key, or has only retired ones",
    )
