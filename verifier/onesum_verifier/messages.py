"""The structures of spec/protocol.md and their decoders. Decoding verifies nothing.

A structure's `digest` is computed from the bytes that it was read from.
"""

from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum
from typing import Generic, TypeVar

from .codec import Reader, decode_document
from .votes import Vote, read_vote, read_votes

T_co = TypeVar("T_co", covariant=True)

STORED_VOTE_COUNT = 3
MAX_ENTRY_BYTES = 272


@dataclass(frozen=True)
class Descriptor:
    task_digest: bytes
    round: int
    spec_digest: bytes  # The round's public key, before version 3.
    selection_seed: bytes
    seed_count: int  # 0 before version 3.
    digest: bytes


@dataclass(frozen=True)
class Certificate(Generic[T_co]):
    statement: T_co
    link_digest: bytes  # Empty before version 3.
    votes: list[Vote]


@dataclass(frozen=True, slots=True)
class Entry:
    device_id: bytes
    device_key: bytes
    credential_signature: bytes
    header_digest: bytes  # The encapsulation, before version 3.
    commitment: bytes  # Empty in version 3.
    proof_digest: bytes  # The digest of the body, before version 3.
    signed_bytes: bytes  # The encoding of the fields above.
    signature: bytes
    digest: bytes


@dataclass(frozen=True)
class Receipt:
    task_digest: bytes
    round: int
    device_id: bytes
    entry_digest: bytes
    digest: bytes
    signer: bytes
    signature: bytes


@dataclass(frozen=True)
class InclusionProof:
    index: int
    entry: Entry
    path: list[bytes]


@dataclass(frozen=True)
class MemberSet:
    count: int
    root: bytes


@dataclass(frozen=True)
class PublishedV1:
    commitment_sum: bytes
    blinding_sum: int
    sum_digest: bytes


@dataclass(frozen=True)
class PublishedV2:
    commitment_sum: bytes
    key_digest: bytes
    masked_sum_digest: bytes
    sum_digest: bytes


@dataclass(frozen=True)
class PublishedV3:
    row_sums_digest: bytes
    rows_digest: bytes
    sum_digest: bytes


class AbortReason(Enum):
    TOO_FEW_MEMBERS = 0
    COMMITMENT_MISMATCH = 1
    STORAGE_LOST = 2


@dataclass(frozen=True)
class Aborted:
    reason: AbortReason
    released: MemberSet | None


@dataclass(frozen=True)
class Outcome:
    version: int
    descriptor: Descriptor
    previous_digest: bytes
    members: MemberSet
    list_digest: bytes
    model_digest: bytes  # Empty in version 1.
    verdict: PublishedV1 | PublishedV2 | PublishedV3 | Aborted
    digest: bytes

    @property
    def abort_reason(self) -> AbortReason | None:
        """None if the outcome is published."""
        return self.verdict.reason if isinstance(self.verdict, Aborted) else None


def decode_outcome(document: bytes) -> Certificate[Outcome]:
    """Decodes an outcome certificate."""
    return decode_document(
        document, b"1SOC", "the outcome", lambda reader: read_certificate(reader, read_outcome)
    )


def decode_member_list(document: bytes) -> list[Entry]:
    """Decodes a member list, in which no device occurs twice."""
    return decode_document(document, b"1SML", "the member list", _read_member_list)


def decode_receipt(document: bytes) -> Receipt:
    """Decodes a signed receipt."""
    return decode_document(document, b"1SRC", "the receipt", _read_receipt)


def decode_inclusion_proof(document: bytes) -> InclusionProof:
    """Decodes an inclusion proof."""
    return decode_document(document, b"1SIP", "the inclusion proof", _read_inclusion_proof)


def read_certificate(reader: Reader, read_statement: Callable[[Reader], T_co]) -> Certificate[T_co]:
    """Reads a statement with `read_statement`, and then its votes."""
    statement = read_statement(reader)
    if reader.version == 3:
        return Certificate(statement, reader.read_bytes(32), read_votes(reader))
    return Certificate(statement, b"", [read_vote(reader) for _ in range(STORED_VOTE_COUNT)])


def read_descriptor(reader: Reader) -> Descriptor:
    """Reads a `Descriptor` of the version `reader.version`."""
    start = reader.offset
    return Descriptor(
        task_digest=reader.read_bytes(32),
        round=reader.read_integer(8),
        spec_digest=reader.read_bytes(32),
        selection_seed=reader.read_bytes(32),
        seed_count=reader.read_integer(1) if reader.version == 3 else 0,
        digest=reader.hash_since(start, f"onesum v{3 if reader.version == 3 else 1} descriptor"),
    )


def read_entry(reader: Reader) -> Entry:
    """Reads an `Entry`. Only a document of version 1 has those of versions 1 and 2."""
    start = reader.offset
    return Entry(
        device_id=reader.read_bytes(16),
        device_key=reader.read_bytes(32),
        credential_signature=reader.read_bytes(64),
        header_digest=reader.read_bytes(32),
        commitment=reader.read_bytes(32 if reader.version == 1 else 0),
        proof_digest=reader.read_bytes(32),
        signed_bytes=reader.get_bytes_since(start),
        signature=reader.read_bytes(64),
        digest=reader.hash_since(start, "onesum v1 entry"),
    )


def read_outcome(reader: Reader) -> Outcome:
    """Reads an `Outcome` of the version `reader.version`."""
    start = reader.offset
    return Outcome(
        version=reader.version,
        descriptor=read_descriptor(reader),
        previous_digest=reader.read_bytes(32),
        members=_read_member_set(reader),
        list_digest=reader.read_bytes(32),
        model_digest=reader.read_bytes(32) if reader.version >= 2 else b"",
        verdict=_read_verdict(reader),
        digest=reader.hash_since(start, f"onesum v{reader.version} outcome"),
    )


def _read_member_list(reader: Reader) -> list[Entry]:
    entries: dict[bytes, Entry] = {}
    for _ in range(reader.read_integer(4)):
        entry = read_entry(reader)
        reader.require(entry.device_id not in entries, f"repeats device {entry.device_id.hex()}")
        entries[entry.device_id] = entry
    return list(entries.values())


def _read_receipt(reader: Reader) -> Receipt:
    start = reader.offset
    return Receipt(
        task_digest=reader.read_bytes(32),
        round=reader.read_integer(8),
        device_id=reader.read_bytes(16),
        entry_digest=reader.read_bytes(32),
        digest=reader.hash_since(start, "onesum v1 receipt"),
        signer=reader.read_bytes(32),
        signature=reader.read_bytes(64),
    )


def _read_inclusion_proof(reader: Reader) -> InclusionProof:
    return InclusionProof(
        index=reader.read_integer(4),
        entry=read_entry(reader),
        path=reader.read_list(lambda: reader.read_bytes(32)),
    )


def _read_member_set(reader: Reader) -> MemberSet:
    return MemberSet(count=reader.read_integer(4), root=reader.read_bytes(32))


def _read_verdict(reader: Reader) -> PublishedV1 | PublishedV2 | PublishedV3 | Aborted:
    if reader.read_tag("verdict", 2) == 1:
        reason = AbortReason(reader.read_tag("abort reason", len(AbortReason)))
        has_release = reader.version >= 2 and reader.read_tag("released tag", 2) == 1
        return Aborted(reason, _read_member_set(reader) if has_release else None)
    if reader.version == 1:
        return PublishedV1(
            commitment_sum=reader.read_bytes(32),
            blinding_sum=reader.read_integer(32),
            sum_digest=reader.read_bytes(32),
        )
    if reader.version == 3:
        return PublishedV3(*(reader.read_bytes(32) for _ in range(3)))
    return PublishedV2(
        commitment_sum=reader.read_bytes(32),
        key_digest=reader.read_bytes(32),
        masked_sum_digest=reader.read_bytes(32),
        sum_digest=reader.read_bytes(32),
    )
