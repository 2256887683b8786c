"""Checks every version's protocol.json against the specification."""

from dataclasses import dataclass, replace

import pytest
from vectors import (
    COMMITMENTS,
    OPENING,
    PROTOCOL,
    PROTOCOL_V1,
    PROTOCOL_V2,
    TRUST_V2,
    Case,
    find_failing_check,
    get_bytes,
    get_name,
    migrate_trust,
)

from onesum_verifier import audit, codec, entries, links, merkle, messages
from onesum_verifier.blake3 import derive_key
from onesum_verifier.commitment_list import verify_commitment_list
from onesum_verifier.ed25519 import is_valid_signature
from onesum_verifier.trust import Trust, parse_task, parse_trust


@dataclass(frozen=True)
class Suite:
    """The vectors of one version, under one trust file."""

    name: str
    vectors: Case
    trust: Trust

    @property
    def context(self) -> entries.EntryContext:
        """That of round 2."""
        case = self.vectors["round"]
        reader = codec.Reader(get_bytes(case, "descriptor"), "the descriptor")
        reader.version = self.vectors["version"]
        task, descriptor = self.trust.task.get_round_task(2), messages.read_descriptor(reader)
        return entries.EntryContext(task, descriptor, bytes.fromhex(case.get("model_digest", "")))


VERSION_1 = Suite("v1", PROTOCOL_V1, parse_trust(PROTOCOL_V1["trust"].encode()))
VERSION_2 = Suite("v2", PROTOCOL_V2, TRUST_V2)
TRUST = parse_trust(PROTOCOL["trust"].encode())
VERSION_3 = Suite(
    "v3", PROTOCOL, links.verify_chain(TRUST, links.decode_chain(get_bytes(PROTOCOL, "epochs")))
)
MIGRATED = Suite(
    "migrated", PROTOCOL_V1, parse_trust(migrate_trust(PROTOCOL_V1["trust"], 4).encode())
)
STORED_SUITES = [VERSION_1, VERSION_2, MIGRATED]
SUITES = [*STORED_SUITES, VERSION_3]


def parametrize_suites(suites: list[Suite]) -> pytest.MarkDecorator:
    return pytest.mark.parametrize("suite", suites, ids=lambda suite: suite.name)


def parametrize_cases(field: str) -> pytest.MarkDecorator:
    parameters = [
        pytest.param(suite, case, id=f"{suite.name}: {case['name']}")
        for suite in SUITES
        for case in suite.vectors[field]
    ]
    return pytest.mark.parametrize(("suite", "case"), parameters)


@parametrize_suites(STORED_SUITES)
def test_stored_tasks(suite: Suite) -> None:
    cases, version = suite.vectors["tasks"], suite.vectors["version"]
    assert parse_task(cases[0]["parameters"], version) == suite.context.task
    for case in cases:
        task = parse_task(case["parameters"], version)
        assert (task.encode().hex(), task.digest.hex()) == (case["encoding"], case["digest"])


def test_tasks() -> None:
    for case in PROTOCOL["tasks"]:
        task = parse_trust(case["trust"].encode()).task
        computed = {
            "encoding": task.encode(),
            "digest": task.digest,
            "spec_digest": task.spec_digest,
        }
        assert computed == {field: get_bytes(case, field) for field in computed}


@parametrize_suites(SUITES)
def test_round(suite: Suite) -> None:
    case, descriptor = suite.vectors["round"], suite.context.descriptor
    assert descriptor.digest.hex() == case["descriptor_digest"]


@parametrize_suites([VERSION_2, VERSION_3])
def test_model_assignment(suite: Suite) -> None:
    case, trust = suite.vectors["round"], suite.trust
    model_digest = derive_key("onesum v2 model", get_bytes(case, "model"))
    assert model_digest.hex() == case["model_digest"]
    document, signer = get_bytes(case, "model_assignment"), trust.trainer_keys[0]
    statement = trust.task.digest + (2).to_bytes(8, "little") + model_digest
    header, context = b"1SMA\1", "onesum v2 model assignment"
    if suite is VERSION_3:
        # The three fields of the plan are absent.
        header, context, statement = b"1SMA\2", "onesum v3 model assignment", statement + bytes(3)
    assert document[:-64] == header + statement + signer
    digest = derive_key(context, statement)
    assert is_valid_signature(signer, digest, document[-64:])


@parametrize_suites(SUITES)
def test_selection(suite: Suite) -> None:
    for case in suite.vectors["selection"]:
        assert entries.is_selected(suite.context, get_bytes(case, "device_id")) == case["selected"]


@parametrize_suites(SUITES)
def test_submission_digests(suite: Suite) -> None:
    case = suite.vectors["submission"]
    entry = decode_entry(case)
    computed = {
        "credential": b"1SCR\1" + entry.signed_bytes[:112],
        "enrolment_digest": derive_key("onesum v1 enrolment", entry.signed_bytes[:48]),
        "entry_statement_digest": suite.context.compute_statement_digest(entry.signed_bytes),
        "entry_digest": entry.digest,
        "receipt_statement_digest": messages.decode_receipt(get_bytes(case, "receipt")).digest,
    }
    assert computed == {field: get_bytes(case, field) for field in computed}


def test_merkle_trees() -> None:
    for case in PROTOCOL["merkle"]:
        leaves, root = [bytes.fromhex(leaf) for leaf in case["leaves"]], get_bytes(case, "root")
        assert merkle.compute_root(leaves) == root
        for index, (leaf, path) in enumerate(zip(leaves, case["paths"], strict=True)):
            digests = [bytes.fromhex(digest) for digest in path]
            assert merkle.is_valid_path(leaf, index, digests, len(leaves), root)


def test_stored_sums() -> None:
    for case in PROTOCOL_V2["sums"]:
        document = get_bytes(case, "encoding")
        assert codec.encode_sum(case["values"]) == document
        assert codec.decode_sum(document, len(case["values"])) == case["values"]


@parametrize_suites(SUITES)
def test_published_round(suite: Suite) -> None:
    case, task = suite.vectors["published"], suite.trust.task
    outcome = audit.verify_outcome(task, get_bytes(case, "outcome"), 2, None)
    assert outcome.digest.hex() == case["outcome_digest"]
    field = "result" if outcome.version == 3 else "sum"
    result = get_bytes(case, field) + (OPENING if outcome.version == 2 else b"")
    assert audit.verify_sum(task, outcome, result) == case["values"]


@parametrize_cases("entries")
def test_entry(suite: Suite, case: Case) -> None:
    check = find_failing_check(lambda: entries.verify_entry(suite.context, decode_entry(case)))
    assert check == case["failing_step"]


@parametrize_cases("entries")
def test_batch_agrees_with_single_verification(suite: Suite, case: Case) -> None:
    valid = decode_entry(suite.vectors["submission"])
    check = find_failing_check(
        lambda: entries.verify_entries(suite.context, [valid, decode_entry(case), valid])
    )
    assert check == {None: None, "decode": "decode"}.get(case["failing_step"], "entries")


@parametrize_cases("results")
def test_result(suite: Suite, case: Case) -> None:
    trust = suite.trust
    if "epochs" in case:
        file_trust = replace(trust, task=replace(trust.task, links=()))
        trust = links.verify_chain(file_trust, links.decode_chain(get_bytes(case, "epochs")))
    assert find_failing_check(lambda: verify_result(trust, case)) == case["failing_step"]


@pytest.mark.parametrize("case", PROTOCOL_V2["migrated_results"], ids=get_name)
def test_result_near_first_round(case: Case) -> None:
    trust = parse_trust(PROTOCOL_V2["migrated_trust"].encode())
    assert find_failing_check(lambda: verify_result(trust, case)) == case["failing_step"]


@pytest.mark.parametrize("case", PROTOCOL["frauds"], ids=get_name)
def test_fraud_proof(case: Case) -> None:
    check = find_failing_check(lambda: audit.verify_fraud_proof(TRUST, get_bytes(case, "proof")))
    assert check == case["failing_step"]


def verify_result(trust: Trust, case: Case) -> None:
    task = trust.task
    previous = get_bytes(case, "previous_outcome") if "previous_outcome" in case else None
    outcome = audit.verify_outcome(task, get_bytes(case, "outcome"), case["round"], previous)
    members = []
    if "result" in case:
        audit.verify_sum(task, outcome, get_bytes(case, "result"))
    if "sum" in case:
        result = get_bytes(case, "sum")
        if edit := case.get("opening"):
            result += OPENING[: edit["start"]] + get_bytes(edit, "replacement")
            result += OPENING[edit["end"] :]
        audit.verify_sum(task, outcome, result)
    if "members" in case:
        members = audit.verify_member_list(task, outcome, get_bytes(case, "members"))
    if edit := case.get("commitments"):
        document = COMMITMENTS[: edit["start"]] + get_bytes(edit, "replacement")
        verify_commitment_list(task.layout, outcome, members, document + COMMITMENTS[edit["end"] :])
    if "receipt" in case:
        receipt = audit.verify_receipt(trust, outcome, get_bytes(case, "receipt"))
        if "inclusion_proof" in case:
            proof = get_bytes(case, "inclusion_proof")
            members = [audit.verify_inclusion_proof(outcome, receipt, proof)]
        audit.verify_receipted_entry(task, outcome, receipt, members)


def decode_entry(case: Case) -> messages.Entry:
    document = get_bytes(case, "entry")
    return codec.decode_document(document, b"1SEN", "the entry", messages.read_entry)
