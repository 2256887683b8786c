"""The epochs of a version 2 task: their decoder and their checks, in order."""

from dataclasses import dataclass, replace

from .codec import Reader
from .ed25519 import is_valid_signature
from .errors import require
from .task import Boundary, Epoch, Task
from .trust import Trust

REPLICA_COUNT = 4
MAX_EPOCH_COUNT = 64
SIGNER_COUNT = 2


@dataclass(frozen=True)
class SignedEpoch:
    """One unverified epoch."""

    epoch: Epoch
    previous_digest: bytes
    absent_replica: int | None
    encoded_task: bytes
    signatures: list[tuple[bytes, bytes]]  # Each is a signer and a signature.


def read_epochs(reader: Reader) -> list[SignedEpoch]:
    """Reads a `list(SignedEpoch)`."""
    return reader.read_list(lambda: _read_signed_epoch(reader))


def verify_epochs(trust: Trust, chain: list[SignedEpoch]) -> Trust:
    """Returns the trust file `trust` with the last epoch of `chain` as its task."""
    require(
        len(chain) <= MAX_EPOCH_COUNT,
        "epoch_count",
        f"the chain has {len(chain)} epochs; the limit is {MAX_EPOCH_COUNT}",
    )
    task = trust.task
    for number, signed in enumerate(chain, 1):
        task = _verify_epoch(task, signed, trust.owner_keys, f"epoch {number}")
    return replace(trust, task=task)


def _verify_epoch(previous: Task, signed: SignedEpoch, owner_keys: list[bytes], name: str) -> Task:
    epoch, boundary = signed.epoch, signed.epoch.boundary
    require(
        previous.version == 2 and signed.previous_digest == previous.digest,
        "epoch_link",
        f"{name} does not follow the version 2 task {previous.digest.hex()}",
    )
    signers = [signer for signer, _ in signed.signatures]
    require(
        signers == sorted(set(signers))
        and all(
            signer in owner_keys and is_valid_signature(signer, epoch.digest, signature)
            for signer, signature in signed.signatures
        ),
        "epoch_signature",
        f"{name} is not signed by {SIGNER_COUNT} of the trust file's owner_keys, in ascending order",
    )
    require(
        epoch.recovery_count > previous.recovery_count
        and boundary.first_round > previous.first_round
        and 1 <= boundary.gap_start <= boundary.first_round
        and (signed.absent_replica or 0) < REPLICA_COUNT,
        "epoch_range",
        f"recovery_count, first_round, gap_start or absent_replica of {name} is out of range",
    )
    task = replace(previous, first_round=boundary.first_round, epoch=epoch, predecessor=previous)
    require(
        signed.encoded_task == task.encode(),
        "epoch_task",
        f"{name} changes a task parameter other than first_round",
    )
    return task


def _read_signed_epoch(reader: Reader) -> SignedEpoch:
    start = reader.offset
    previous_digest, recovery_count = reader.read_bytes(32), reader.read_integer(8)
    encoded_task, first_round = _read_task(reader)
    gap_start, last_outcome_digest = reader.read_integer(8), reader.read_bytes(32)
    absent_replica = reader.read_integer(1) if reader.read_tag("absent_replica tag", 2) else None
    reader.read_bytes(32)  # Only the digest depends on the nonce.
    digest = reader.hash_since(start, "onesum v2 epoch")
    epoch = Epoch(
        recovery_count, Boundary(first_round, gap_start, last_outcome_digest), digest, digest
    )
    reader.read_tag("authorization", 1)
    signatures = [(reader.read_bytes(32), reader.read_bytes(64)) for _ in range(SIGNER_COUNT)]
    return SignedEpoch(epoch, previous_digest, absent_replica, encoded_task, signatures)


def _read_task(reader: Reader) -> tuple[bytes, int]:
    """Reads a `Task`, and returns its encoding and its `first_round`."""
    start = reader.offset
    reader.read_bytes(4 * 4)
    if reader.read_tag("schema_digest tag", 2):
        reader.read_bytes(32)
    reader.read_bytes(32 + 32 * REPLICA_COUNT + 4)
    if reader.read_tag("norm_bound tag", 2):
        reader.read_bytes(8)
    first_round = reader.read_integer(8)
    return reader.get_bytes_since(start), first_round
