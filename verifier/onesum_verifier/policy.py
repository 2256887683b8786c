"""A chain's policy (spec/protocol.md#policy): its decoder and its check."""

from collections.abc import Sequence
from dataclasses import dataclass

from .codec import Reader
from .ed25519 import is_strong_key
from .errors import VerificationError, require
from .task import ROUNDS_PER_RECOVERY, Link, Task
from .votes import OWNER_THRESHOLD, Vote, read_votes, verify_votes

MAX_POLICY_BYTES = 32_768
_TABLE_KEY = b"onesum receipt key retirements 1"


@dataclass(frozen=True)
class Retirement:
    """One row of the retirement table."""

    recovery_count: int
    created_task_count: int
    round_offsets: dict[int, int]

    def covers_round(self, creation_index: int, round_number: int) -> bool:
        """Returns whether the key's receipts count in that round."""
        offset = round_number - (self.recovery_count * ROUNDS_PER_RECOVERY + 1)
        return offset < 0 or (
            creation_index < self.created_task_count
            and offset <= self.round_offsets.get(creation_index, ROUNDS_PER_RECOVERY - 1)
        )


@dataclass(frozen=True)
class SignedPolicy:
    """One unverified policy, without the fields that only servers use."""

    link_digest: bytes
    # Each key, with its last round in each task if it is retired.
    receipt_keys: list[tuple[bytes, dict[bytes, int] | None]]
    size: int
    digest: bytes
    owner_votes: list[Vote]

    def read_retirement_table(self) -> dict[int, Retirement]:
        """Returns each row by the index of its key in `receipt_keys`."""
        if not self.receipt_keys or self.receipt_keys[0][0] != _TABLE_KEY:
            return {}
        items = (self.receipt_keys[0][1] or {}).items()
        content = b"".join(first[2:] + second.to_bytes(8, "little") for first, second in items)
        reader = Reader(content, "the retirement table")

        def read_row() -> Retirement:
            recovery_count, created_task_count = reader.read_integer(4), reader.read_integer(2)
            offsets = reader.read_list(lambda: (reader.read_integer(2), reader.read_integer(4)))
            reader.require(offsets == sorted(dict(offsets).items()), "is not ascending")
            return Retirement(recovery_count, created_task_count, dict(offsets))

        try:
            return dict(enumerate(reader.read_list(read_row), start=1))
        except VerificationError as error:
            raise VerificationError("policy", error.detail) from error

    def list_receipt_keys(self, task: Task, round_number: int) -> list[bytes]:
        """Lists the keys whose receipts count in that round."""
        keys: list[bytes] = []
        shared_rounds: dict[bytes, int] = {}
        table = self.read_retirement_table()
        for index, (key, last_rounds) in reversed(list(enumerate(self.receipt_keys))):
            shared_rounds = last_rounds or shared_rounds
            if index in table:
                is_counted = table[index].covers_round(task.creation_index, round_number)
            else:
                last_round = shared_rounds.get(task.task_id, -1)
                is_counted = last_rounds is None or round_number <= last_round
            if is_counted:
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
    retired = {index for index, (_, rounds) in enumerate(policy.receipt_keys) if rounds is not None}
    require(
        policy.read_retirement_table().keys() <= retired,
        "policy",
        "the retirement table has a row without a retired key",
    )
