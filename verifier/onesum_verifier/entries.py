"""The entry checks (spec/protocol.md#entry)."""

from collections.abc import Sequence
from dataclasses import dataclass

from .blake3 import derive_key
from .curve import IDENTITY, P, Point, add_points
from .ed25519 import SignedDigest, are_valid_signatures, is_strong_key, is_valid_signature
from .errors import VerificationError, require
from .messages import Descriptor, Entry
from .ristretto import decode_element, encode_element
from .task import Task
from .trust import PARTS_PER_MILLION

# Entries whose signatures are verified together. A failed batch is verified again one by one.
_BATCH_SIZE = 256
_SMALL_ORDER_ENCAPSULATIONS = (
    0,
    1,
    P - 1,
    325606250916557431795983626356110631294008115727848805560023387167927233504,
    39382357235489614581723060781553021112529911719440698176882885853963445705823,
)


@dataclass(frozen=True)
class EntryContext:
    """What the entries of one round are checked against."""

    task: Task  # The task of the round.
    descriptor: Descriptor
    model_digest: bytes  # Empty in version 1.

    def compute_statement_digest(self, signed_bytes: bytes) -> bytes:
        """Returns the digest of the `EntryStatement` for an entry's bytes before its signature."""
        statement = self.descriptor.digest + signed_bytes + self.model_digest
        return derive_key(f"onesum v{self.task.version} entry statement", statement)


def verify_entries(context: EntryContext, entries: Sequence[Entry]) -> bytes:
    """Runs the check `entries`, and returns the encoded sum of the entries' commitments."""
    total = IDENTITY
    for start in range(0, len(entries), _BATCH_SIZE):
        batch = entries[start : start + _BATCH_SIZE]
        signatures = [_list_signatures(context, entry) for entry in batch]
        # A credential does not name its issuer, so only one candidate can be checked in a batch.
        has_valid_signatures = all(len(items) == 2 for items in signatures) and (
            are_valid_signatures(item for items in signatures for item in items)
        )
        verify = _verify_fields if has_valid_signatures else verify_entry
        for index, entry in enumerate(batch, start):
            try:
                total = add_points(total, verify(context, entry))
            except VerificationError as error:
                detail = f"entry {index}, of device {entry.device_id.hex()}, fails {error}"
                raise VerificationError("entries", detail) from error
    return encode_element(total)


def verify_entry(context: EntryContext, entry: Entry) -> Point:
    """Runs every entry check in order, and returns the entry's commitment, or the identity in version 3."""
    _verify_version(context, entry)
    *credentials, statement = _list_signatures(context, entry)
    is_enrolled = any(is_valid_signature(*credential) for credential in credentials)
    require(is_enrolled, "credential", "no enrolment key of the round signed it")
    require(
        is_valid_signature(*statement),
        "entry_signature",
        f"device_key did not sign the entry for round {context.descriptor.round} and its model",
    )
    return _verify_fields(context, entry)


def is_selected(context: EntryContext, device_id: bytes) -> bool:
    """Returns whether the round of `descriptor` selects `device_id`."""

    def draw_ppm(label: str, prefix: bytes) -> int:
        return (
            int.from_bytes(derive_key(label, prefix + device_id, 8), "little") % PARTS_PER_MILLION
        )

    if arm := context.task.arm:
        experiment = len(arm.experiment).to_bytes(4, "little") + arm.experiment
        if not arm.start_ppm <= draw_ppm("onesum v3 experiment arm", experiment) < arm.end_ppm:
            return False
    return (
        draw_ppm("onesum v1 selection", context.descriptor.selection_seed)
        < context.task.selection_ppm
    )


def _list_signatures(context: EntryContext, entry: Entry) -> list[SignedDigest]:
    enrolment = derive_key("onesum v1 enrolment", entry.device_id + entry.device_key)
    statement = context.compute_statement_digest(entry.signed_bytes)
    keys = context.task.list_enrolment_keys(context.descriptor.round)
    return [
        *(SignedDigest(key, enrolment, entry.credential_signature) for key in keys),
        SignedDigest(entry.device_key, statement, entry.signature),
    ]


def _verify_version(context: EntryContext, entry: Entry) -> None:
    is_of_version = (context.task.version == 3) == (not entry.commitment)
    require(is_of_version, "entry_version", "it has the form of another version than its round")


def _verify_fields(context: EntryContext, entry: Entry) -> Point:
    """Runs the entry checks that follow the two signatures, and returns the commitment."""
    _verify_version(context, entry)
    require(is_strong_key(entry.device_key), "device_key", "it is not a strong Ed25519 key")
    encapsulation = int.from_bytes(entry.header_digest, "little")
    require(
        not entry.commitment
        or (encapsulation < P and encapsulation not in _SMALL_ORDER_ENCAPSULATIONS),
        "encapsulation",
        "it is not a canonical X25519 point of large order",
    )
    require(
        is_selected(context, entry.device_id),
        "selection",
        f"round {context.descriptor.round} does not select the device",
    )
    commitment = decode_element(entry.commitment) if entry.commitment else IDENTITY
    if commitment is None:
        raise VerificationError("commitment", "it is not a canonical ristretto255 element")
    return commitment
