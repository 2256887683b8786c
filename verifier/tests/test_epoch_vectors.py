"""Checks epochs.json against docs/protocol.md. The tests add the two checks that only devices and servers make."""

import pytest
from test_protocol_vectors import find_failing_check, verify_result
from vectors import EPOCHS, TRUST, Case, get_bytes, get_name

from onesum_verifier import audit, codec, epochs, messages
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
