"""Checks epochs.json against docs/protocol.md. The tests add the checks that only devices and servers make."""

import pytest
from test_protocol_vectors import find_failing_check, verify_result
from vectors import EPOCHS, TRUST, Case, get_bytes, get_name

from onesum_verifier import audit, codec, epochs, messages
from onesum_verifier.blake3 import derive_key
from onesum_verifier.ed25519 import is_strong_key, is_valid_signature
from onesum_verifier.errors import require
from onesum_verifier.trust import Trust


def verify_field(case: Case, field: str) -> Trust:
    return epochs.verify_chain(TRUST, epochs.decode_chain(get_bytes(case, field)))


def test_digests() -> None:
    chain = epochs.decode_chain(get_bytes(EPOCHS, "chain"))
    assert [link.epoch.digest.hex() for link in chain] == EPOCHS["epoch_digests"]


@pytest.mark.parametrize("case", EPOCHS["chains"], ids=get_name)
def test_chain(case: Case) -> None:
    def verify_successor() -> None:
        known, offered = verify_field(case, "known_epochs").task, verify_field(case, "epochs").task
        is_extension = offered.get_round_task(known.first_round).digest == known.digest
        is_successor = is_extension or offered.recovery_count > known.recovery_count
        require(is_successor, "epoch_successor", "the chain is superseded")

    assert find_failing_check(verify_successor) == case["failing_step"]


@pytest.mark.parametrize("case", EPOCHS["results"], ids=get_name)
def test_result(case: Case) -> None:
    trust = verify_field(case, "epochs")
    assert find_failing_check(lambda: verify_result(trust, case)) == case["failing_step"]


@pytest.mark.parametrize("case", EPOCHS["witnesses"], ids=get_name)
def test_witness(case: Case) -> None:
    def verify_witness(reader: codec.Reader) -> None:
        task = epochs.verify_chain(TRUST, epochs.read_chain(reader)).task
        if reader.read_tag("outcome tag", 2):
            reader.version = reader.read_integer(1)
            certified_outcome = messages.read_certificate(reader, messages.read_outcome)
            outcome = certified_outcome.statement
            audit.verify_certificate(
                task, outcome.descriptor, outcome.digest, certified_outcome.votes
            )
        if reader.read_tag("descriptor tag", 2):
            certificate = messages.read_certificate(reader, messages.read_descriptor)
            descriptor = certificate.statement
            audit.verify_certificate(task, descriptor, descriptor.digest, certificate.votes)

    document = get_bytes(case, "witness")
    failing_check = find_failing_check(
        lambda: codec.decode_document(document, b"1SWT", "the witness", verify_witness)
    )
    assert failing_check == case["failing_step"]


@pytest.mark.parametrize("case", EPOCHS["confirmations"], ids=get_name)
def test_confirmation(case: Case) -> None:
    def verify_confirmation(reader: codec.Reader) -> None:
        task = verify_field(case, "epochs").task
        nonce, device_id, key, credential, signature = map(reader.read_bytes, (32, 16, 32, 64, 64))
        enrolment = derive_key("onesum v1 enrolment", device_id + key)
        is_enrolled = is_valid_signature(task.enrolment_key, enrolment, credential)
        require(is_enrolled, "credential", "enrolment_key did not sign it")
        statement = derive_key("onesum v2 device confirmation", task.digest + nonce + device_id)
        is_signed = is_valid_signature(key, statement, signature)
        require(is_signed, "confirmation_signature", "device_key did not sign it")
        require(is_strong_key(key), "device_key", "it has small order")

    document = get_bytes(case, "confirmation")
    failing_check = find_failing_check(
        lambda: codec.decode_document(document, b"1SDC", "the confirmation", verify_confirmation)
    )
    assert failing_check == case["failing_step"]
