"""The four parts of spec/protocol.md#verifying-a-result, with their checks in that order.

`task` is that of the latest epoch. Parts 2 to 4 take an `Outcome` that `verify_outcome` returned.
"""

from collections.abc import Iterable

from . import links
from .blake3 import derive_key, hash_bytes
from .codec import Reader, decode_document
from .curve import GROUP_ORDER
from .ed25519 import is_valid_signature
from .entries import EntryContext, verify_entries
from .errors import VerificationError, require
from .layout_v2 import select_layout
from .mask import Round
from .merkle import compute_root, is_valid_path
from .messages import (
    Aborted,
    AbortReason,
    Certificate,
    Descriptor,
    Entry,
    Outcome,
    PublishedV1,
    PublishedV3,
    Receipt,
    decode_inclusion_proof,
    decode_member_list,
    decode_outcome,
    decode_receipt,
    read_certificate,
    read_outcome,
)
from .result import Certified, FraudError, find_fraud, verify_rows
from .ristretto import decode_element
from .stored_result import verify_result, verify_result_v1
from .task import FIRST_TASK_NAME, LinkKind, Task
from .trust import REPLICA_COUNTS, Trust
from .versions import Definition, read_versions, select_task
from .votes import compute_quorum_size, verify_votes

_RESULT_HEADER = b"1SRS\1"
_ABORTED = "the round was aborted, so it has no sum"
_UNCERTIFIED = "the sum is not the one that the outcome certifies"


def verify_certificate(
    task: Task, descriptor: Descriptor, digest: bytes, certificate: Certificate[object]
) -> None:
    """Runs the check `certificate` on the statement that has `descriptor` and `digest`, and ends its round."""
    round_task, voting_keys = task.get_round_task(descriptor.round), task.voting_keys
    require(
        descriptor.task_digest == round_task.digest,
        "certificate",
        f"it is for task {descriptor.task_digest.hex()}; expected {round_task.digest.hex()}",
    )
    if certificate.link_digest:
        voting_keys = _find_voting_keys(task, certificate.link_digest, descriptor.round)
        digest = derive_key("onesum v3 linked statement", certificate.link_digest + digest)
        replica_count = len(round_task.links[-1].roster.voting_keys) if round_task.links else 0
        require(
            descriptor.spec_digest in (task.spec_digest, *task.known_spec_digests)
            and replica_count >= descriptor.seed_count in REPLICA_COUNTS,
            "certificate",
            "its spec_digest or seed_count is not that of the task",
        )
    quorum_size = compute_quorum_size(len(voting_keys))
    verify_votes(
        certificate.votes, digest, dict(enumerate(voting_keys)), quorum_size, "certificate"
    )


def verify_outcome(
    task: Task, document: bytes, expected_round: int, previous_document: bytes | None
) -> Outcome:
    """Part 1. Without `previous_document`, the chain is checked only where it starts."""
    outcome = _verify_certified_outcome(task, decode_outcome(document))
    round_number = outcome.descriptor.round
    require(
        round_number == expected_round,
        "round",
        f"the outcome is for round {round_number}; expected {expected_round}",
    )
    task = task.get_round_task(round_number)
    _verify_member_counts(task, outcome)
    if round_number == 1:
        require(outcome.previous_digest == bytes(32), "chain", "round 1 has a previous_digest")
        return outcome
    if epoch := task.find_started_epoch(round_number):
        is_linked = outcome.previous_digest == epoch.first_previous_digest
        require(is_linked, "chain", "the first outcome of an epoch does not name its predecessor")
    if previous_document is not None:
        _verify_chain(task, outcome, previous_document)
    return outcome


def verify_fraud_proof(
    trust: Trust, document: bytes, task_name: str = FIRST_TASK_NAME
) -> tuple[Outcome, FraudError]:
    """Returns the outcome that a proof of fraud accuses, and its defect."""

    def read_proof(
        reader: Reader,
    ) -> tuple[links.Chain, list[Definition], Certificate[Outcome], bytes]:
        reader.require(reader.version == 2, f"has version {reader.version}; expected 2")
        chain, versions = links.read_chain(reader), read_versions(reader)
        reader.version = reader.read_integer(1)
        reader.require(reader.version == 3, f"has an outcome of version {reader.version}")
        certificate = read_certificate(reader, read_outcome)
        return chain, versions, certificate, reader.read_bytes(reader.read_integer(4))

    chain, versions, certificate, evidence = decode_document(
        document, b"1SFP", "the proof", read_proof
    )
    spec_digest = certificate.statement.descriptor.spec_digest
    task = select_task(links.verify_chain(trust, chain), versions, spec_digest).task
    task.verify_name(task_name)
    outcome = _verify_certified_outcome(task, certificate)
    _verify_member_counts(task, outcome)
    if not isinstance(outcome.verdict, PublishedV3):
        raise VerificationError("sum_digest", _ABORTED)
    if fraud := find_fraud(task.layout, _describe_result(outcome, outcome.verdict), evidence):
        return outcome, fraud
    raise VerificationError("fraud", "the proof shows no wrong row in its outcome")


def verify_sum(task: Task, outcome: Outcome, document: bytes) -> list[int]:
    """Part 2. Returns the verified sum of the result file."""
    published = outcome.verdict
    if isinstance(published, Aborted):
        raise VerificationError("sum_digest", _ABORTED)
    is_certified = hash_bytes(document) == published.sum_digest
    if isinstance(published, PublishedV3):
        # The rows come first, so that a false `sum_digest` cannot hide a wrong row.
        require(document.startswith(_RESULT_HEADER), "sum_digest", _UNCERTIFIED)
        rows = document.removeprefix(_RESULT_HEADER)
        values = verify_rows(task.layout, _describe_result(outcome, published), rows)
        require(is_certified, "sum_digest", _UNCERTIFIED)
        return values
    require(is_certified, "sum_digest", _UNCERTIFIED)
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
            isinstance(outcome.verdict, PublishedV3)
            or commitment_sum == outcome.verdict.commitment_sum,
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
        receipt.signer in trust.list_receipt_keys(receipt.round)
        and is_valid_signature(receipt.signer, receipt.digest, receipt.signature),
        "receipt_signature",
        "none of its round's receipt keys signed the receipt",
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


def _verify_member_counts(task: Task, outcome: Outcome) -> None:
    minimum = 0 if isinstance(outcome.verdict, Aborted) else task.min_member_count
    maximum = task.parameters.max_clients
    require(
        minimum <= outcome.members.count <= maximum,
        "member_count",
        f"the outcome has {outcome.members.count} members; expected {minimum} to {maximum}",
    )
    if isinstance(outcome.verdict, Aborted) and outcome.version >= 2:
        _verify_released_set(task, outcome, outcome.verdict)


def _find_voting_keys(task: Task, link_digest: bytes, round_number: int) -> list[bytes]:
    """Returns the keys of the link with `link_digest`, if that is the last link of `round_number`."""
    for link, successor in zip(task.links, [*task.links[1:], None], strict=False):
        if link.digest == link_digest:
            is_deleted = task.end_round is not None and round_number >= task.end_round
            has_ended = is_deleted or (
                successor is not None
                and successor.kind is LinkKind.ROSTER_CHANGE
                and successor.boundaries[task.digest].first_round <= round_number
            )
            require(
                link.boundaries[task.digest].first_round <= round_number in link.rounds
                and not has_ended,
                "certificate",
                f"round {round_number} does not belong to the link that it names",
            )
            return link.roster.voting_keys
    raise VerificationError("certificate", "it names a link that the chain lacks")


def _describe_result(outcome: Outcome, published: PublishedV3) -> Certified:
    return Certified(outcome.members.count, published.row_sums_digest, published.rows_digest)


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


def _verify_certified_outcome(task: Task, certificate: Certificate[Outcome]) -> Outcome:
    outcome = certificate.statement
    verify_certificate(task, outcome.descriptor, outcome.digest, certificate)
    version = task.get_round_task(outcome.descriptor.round).version
    require(
        outcome.version == version,
        "certificate",
        f"it has version {outcome.version}; its round has version {version}",
    )
    return outcome


def _verify_chain(task: Task, outcome: Outcome, previous_document: bytes) -> None:
    try:
        previous = _verify_certified_outcome(task, decode_outcome(previous_document))
    except VerificationError as error:
        raise VerificationError("chain", f"the previous outcome fails {error}") from error
    previous_round = previous.descriptor.round
    if epoch := task.find_started_epoch(outcome.descriptor.round):
        is_last = (
            previous_round < epoch.boundary.gap_start
            and previous.digest == epoch.boundary.last_outcome_digest
        )
        is_linked = is_last or task.is_in_gap(previous_round)
    else:
        is_linked = (previous_round + 1, previous.digest) == (
            outcome.descriptor.round,
            outcome.previous_digest,
        )
    require(
        is_linked,
        "chain",
        f"the outcome does not follow the supplied outcome of round {previous_round}",
    )
