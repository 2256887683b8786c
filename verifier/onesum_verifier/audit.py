"""The four parts of docs/protocol.md#verifying-a-result, with their checks in that order.

`task` is that of the latest epoch. Parts 2 to 4 take an `Outcome` that `verify_outcome` returned.
"""

from collections.abc import Iterable, Sequence

from .blake3 import hash_bytes
from .curve import GROUP_ORDER
from .ed25519 import is_valid_signature
from .entries import EntryContext, verify_entries
from .errors import VerificationError, require
from .layout import select_layout
from .mask import Round
from .merkle import compute_root, is_valid_path
from .messages import (
    Aborted,
    AbortReason,
    Descriptor,
    Entry,
    Outcome,
    PublishedV1,
    Receipt,
    decode_inclusion_proof,
    decode_member_list,
    decode_outcome,
    decode_receipt,
)
from .result import verify_result, verify_result_v1
from .ristretto import decode_element
from .trust import REPLICA_COUNT, Task, Trust


def verify_certificate(
    task: Task, descriptor: Descriptor, digest: bytes, votes: Sequence[tuple[int, bytes]]
) -> None:
    """Runs the check `certificate` on the statement that has `descriptor` and `digest`."""
    task = task.get_round_task(descriptor.round)
    require(
        descriptor.task_digest == task.digest,
        "certificate",
        f"it is for task {descriptor.task_digest.hex()}; the trust file has {task.digest.hex()}",
    )
    indexes = [replica_index for replica_index, _ in votes]
    require(
        indexes == sorted(set(indexes)) and indexes[-1] < REPLICA_COUNT,
        "certificate",
        f"replica indexes {indexes} are not strictly ascending and below {REPLICA_COUNT}",
    )
    for replica_index, signature in votes:
        require(
            is_valid_signature(task.voting_keys[replica_index], digest, signature),
            "certificate",
            f"the vote of replica {replica_index} does not verify",
        )


def verify_outcome(
    task: Task, document: bytes, expected_round: int, previous_document: bytes | None
) -> Outcome:
    """Part 1. Without `previous_document`, the chain is checked only where it starts."""
    outcome = _decode_certified_outcome(task, document)
    round_number = outcome.descriptor.round
    require(
        round_number == expected_round,
        "round",
        f"the outcome is for round {round_number}; expected {expected_round}",
    )
    task = task.get_round_task(round_number)
    minimum = 0 if isinstance(outcome.verdict, Aborted) else task.min_member_count
    maximum = task.parameters.max_clients
    require(
        minimum <= outcome.members.count <= maximum,
        "member_count",
        f"the outcome has {outcome.members.count} members; expected {minimum} to {maximum}",
    )
    if isinstance(outcome.verdict, Aborted) and outcome.version == 2:
        _verify_released_set(task, outcome, outcome.verdict)
    if round_number == 1:
        require(outcome.previous_digest == bytes(32), "chain", "round 1 has a previous_digest")
        return outcome
    if epoch := task.find_started_epoch(round_number):
        is_linked = outcome.previous_digest == epoch.digest
        require(is_linked, "chain", "the first outcome of an epoch does not name that epoch")
    if previous_document is not None:
        _verify_chain(task, outcome, previous_document)
    return outcome


def verify_sum(task: Task, outcome: Outcome, document: bytes) -> list[int]:
    """Part 2. Returns the verified sum of the result file."""
    published = outcome.verdict
    if isinstance(published, Aborted):
        raise VerificationError("sum_digest", "the round was aborted, so it has no sum")
    require(
        hash_bytes(document) == published.sum_digest,
        "sum_digest",
        "the sum is not the one that the outcome certifies",
    )
    require(
        decode_element(published.commitment_sum) is not None,
        "opening_encoding",
        "commitment_sum is not canonical",
    )
    if isinstance(published, PublishedV1):
        is_canonical = published.blinding_sum < GROUP_ORDER
        require(is_canonical, "opening_encoding", "blinding_sum is not canonical")
        return verify_result_v1(task.parameters, published, outcome.members.count, document)
    round = Round(select_layout(task.parameters), outcome.descriptor.digest)
    return verify_result(round, published, outcome.members.count, document)


def verify_member_list(task: Task, outcome: Outcome, document: bytes) -> list[Entry]:
    """Part 3. Returns the verified entries of the member list document."""
    require(
        hash_bytes(document) == outcome.list_digest,
        "list",
        "the member list is not the one that the outcome certifies",
    )
    entries = decode_member_list(document)
    count = outcome.members.count
    require(len(entries) == count, "list", f"it has {len(entries)} entries; expected {count}")
    root = compute_root([entry.digest for entry in entries])
    require(root == outcome.members.root, "list", "its Merkle root is not the certified root")
    context = _build_entry_context(task, outcome)
    commitment_sum = verify_entries(context, entries)
    if not isinstance(outcome.verdict, Aborted):
        require(
            commitment_sum == outcome.verdict.commitment_sum,
            "commitment_sum",
            "the entries' commitments do not add up to the certified commitment_sum",
        )
    elif (reason := outcome.verdict.reason) is not AbortReason.STORAGE_LOST:
        require(
            (count < context.task.min_member_count) == (reason is AbortReason.TOO_FEW_MEMBERS),
            "abort_reason",
            f"{reason.name.lower()} is impossible with {count} members",
        )
    return entries


def verify_receipt(trust: Trust, outcome: Outcome, document: bytes) -> Receipt:
    """Part 4, up to the check `receipt_round`."""
    receipt = decode_receipt(document)
    task = trust.task.get_round_task(receipt.round)
    require(receipt.task_digest == task.digest, "receipt_task", "it is for another task")
    require(
        receipt.signer in trust.receipt_keys
        and is_valid_signature(receipt.signer, receipt.digest, receipt.signature),
        "receipt_signature",
        "none of the trust file's receipt_keys signed the receipt",
    )
    require(
        receipt.round == outcome.descriptor.round,
        "receipt_round",
        f"the receipt is for round {receipt.round}; expected {outcome.descriptor.round}",
    )
    return receipt


def verify_inclusion_proof(outcome: Outcome, receipt: Receipt, document: bytes) -> Entry:
    """Runs the check `inclusion_proof`, and returns the entry that it shows to be a member."""
    proof = decode_inclusion_proof(document)
    entry = proof.entry
    require(
        is_valid_path(
            entry.digest, proof.index, proof.path, outcome.members.count, outcome.members.root
        )
        and entry.device_id == receipt.device_id,
        "inclusion_proof",
        f"it does not show that device {receipt.device_id.hex()} is a member",
    )
    return entry


def verify_receipted_entry(
    task: Task, outcome: Outcome, receipt: Receipt, members: Iterable[Entry]
) -> None:
    """Runs the checks `receipted_entry` and `model` on verified `members`."""
    receipted = (receipt.device_id, receipt.entry_digest)
    entry = next((entry for entry in members if (entry.device_id, entry.digest) == receipted), None)
    if entry is None:
        require(
            outcome.abort_reason is AbortReason.STORAGE_LOST,
            "receipted_entry",
            f"the receipted entry of device {receipt.device_id.hex()} is not a member; "
            "keep the receipt and the bundle, which prove the omission",
        )
        return
    digest = _build_entry_context(task, outcome).compute_statement_digest(entry.signed_bytes)
    require(
        is_valid_signature(entry.device_key, digest, entry.signature),
        "model",
        "the receipted entry did not sign the outcome's descriptor and model_digest",
    )


def _build_entry_context(task: Task, outcome: Outcome) -> EntryContext:
    descriptor = outcome.descriptor
    return EntryContext(task.get_round_task(descriptor.round), descriptor, outcome.model_digest)


def _verify_released_set(task: Task, outcome: Outcome, aborted: Aborted) -> None:
    reason, released = aborted.reason, aborted.released
    if reason is not AbortReason.STORAGE_LOST:
        expected = outcome.members if reason is AbortReason.COMMITMENT_MISMATCH else None
        require(released == expected, "released", f"it contradicts {reason.name.lower()}")
    if released is not None:
        minimum, maximum = task.min_member_count, task.parameters.max_clients
        require(
            minimum <= released.count <= maximum,
            "released",
            f"the released set has {released.count} members; expected {minimum} to {maximum}",
        )


def _decode_certified_outcome(task: Task, document: bytes) -> Outcome:
    certificate = decode_outcome(document)
    outcome = certificate.statement
    verify_certificate(task, outcome.descriptor, outcome.digest, certificate.votes)
    version = task.get_round_task(outcome.descriptor.round).version
    require(
        outcome.version == version,
        "certificate",
        f"it has version {outcome.version}; its round has version {version}",
    )
    return outcome


def _verify_chain(task: Task, outcome: Outcome, previous_document: bytes) -> None:
    try:
        previous = _decode_certified_outcome(task, previous_document)
    except VerificationError as error:
        raise VerificationError("chain", f"the previous outcome fails {error}") from error
    previous_round = previous.descriptor.round
    successor = (previous_round + 1, previous.digest)
    if epoch := task.find_started_epoch(outcome.descriptor.round):
        is_in_gap = epoch.gap_start <= previous_round < epoch.first_round
        is_linked = is_in_gap or successor == (epoch.gap_start, epoch.last_outcome_digest)
    else:
        is_linked = successor == (outcome.descriptor.round, outcome.previous_digest)
    require(
        is_linked,
        "chain",
        f"the outcome does not follow the supplied outcome of round {previous_round}",
    )
