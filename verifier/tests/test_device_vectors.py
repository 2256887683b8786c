"""Checks the vectors of spec/protocol.md that only devices and servers need, and no audit."""

from collections.abc import Callable

import pytest
from test_protocol_vectors import TRUST, VERSION_3
from vectors import EPOCHS, PROTOCOL, Case, find_failing_check, get_bytes, get_name

from onesum_verifier import audit, links
from onesum_verifier.blake3 import derive_key
from onesum_verifier.codec import Reader, decode_document
from onesum_verifier.ed25519 import is_strong_key, is_valid_signature
from onesum_verifier.errors import require
from onesum_verifier.messages import read_certificate, read_descriptor, read_outcome
from onesum_verifier.votes import compute_quorum_size

MEMORY_CAP_BYTES = 64_000_000
ML_KEM_MODULUS = 3329


def assert_failing_check(
    case: Case, field: str, header: bytes, verify: Callable[[Reader], None]
) -> None:
    """Runs `verify` on the document `field`, whose magic and version must be `header`."""
    document = get_bytes(case, field)

    def verify_document() -> None:
        require(document[4:5] == header[4:], "decode", "it has another version")
        # The verifier does not list these documents, so it accepts only their version 1.
        decode_document(document[:4] + b"\1" + document[5:], header[:4], field, verify)

    assert find_failing_check(verify_document) == case["failing_step"]


def is_valid_xwing_key(key: bytes) -> bool:
    coefficients = int.from_bytes(key[:1152], "little")
    return len(key) == 1216 and all(
        coefficients >> 12 * index & 0xFFF < ML_KEM_MODULUS for index in range(768)
    )


@pytest.mark.parametrize("case", PROTOCOL["announcements"], ids=get_name)
def test_announcement(case: Case) -> None:
    task = VERSION_3.trust.task
    link, roster = task.links[-1], task.links[-1].roster

    def read_round_key(reader: Reader) -> tuple[int, bytes, dict[str, bool]]:
        """Returns its replica index, the digests that it binds, and the later checks."""
        start = reader.offset
        binding, key = reader.read_bytes(64), reader.read_bytes(reader.read_integer(4))
        attestation_start = reader.offset
        deployment_id, index = reader.read_bytes(32), reader.read_integer(1)
        measurement, memory_cap_bytes = reader.read_bytes(32), reader.read_integer(8)
        ballot_key = reader.read_bytes(32)
        attestation = reader.hash_since(attestation_start, "onesum v3 attestation")
        statement = reader.hash_since(start, "onesum v3 round key")
        signatures = [reader.read_bytes(64) for _ in range(3)]
        keys = [*roster.platform_keys[index:][:1], *roster.voting_keys[index:][:1], ballot_key]
        digests = [attestation, statement, statement]
        checks = {
            "key_signature": is_strong_key(ballot_key)
            and all(map(is_valid_signature, keys, digests, signatures)),
            "deployment": deployment_id == roster.deployment_id,
            "measurement": measurement in roster.measurements,
            "memory_cap": memory_cap_bytes <= MEMORY_CAP_BYTES,
            "key_encoding": is_valid_xwing_key(key),
        }
        return index, binding, checks

    def verify_announcement(reader: Reader) -> None:
        reader.version = 3
        certificate = read_certificate(reader, read_descriptor)
        round_keys = reader.read_list(lambda: read_round_key(reader))
        descriptor, indexes = certificate.statement, [index for index, _, _ in round_keys]
        audit.verify_certificate(task, descriptor, descriptor.digest, certificate)
        require(certificate.link_digest == link.digest, "last_link", "it names an earlier link")
        has_quorum = len(indexes) >= compute_quorum_size(descriptor.seed_count)
        require(has_quorum and indexes == sorted(set(indexes)), "key_count", f"of {indexes}")
        for index, binding, checks in round_keys:
            require(index < descriptor.seed_count, "key_index", f"of replica {index}")
            require(
                binding == link.digest + descriptor.digest, "key_binding", f"of replica {index}"
            )
            for check, has_passed in checks.items():
                require(has_passed, check, f"of replica {index}")

    assert_failing_check(case, "announcement", b"1SAN\2", verify_announcement)


@pytest.mark.parametrize("case", EPOCHS["witnesses"], ids=get_name)
def test_witness(case: Case) -> None:
    def verify_witness(reader: Reader) -> None:
        task = links.verify_chain(TRUST, links.read_chain(reader)).task
        if reader.read_tag("outcome tag", 2):
            reader.version = reader.read_integer(1)
            certified_outcome = read_certificate(reader, read_outcome)
            outcome = certified_outcome.statement
            audit.verify_certificate(task, outcome.descriptor, outcome.digest, certified_outcome)
        if reader.read_tag("descriptor tag", 2):
            reader.version = 3
            certificate = read_certificate(reader, read_descriptor)
            descriptor = certificate.statement
            audit.verify_certificate(task, descriptor, descriptor.digest, certificate)

    assert_failing_check(case, "witness", b"1SWT\3", verify_witness)


@pytest.mark.parametrize("case", EPOCHS["confirmations"], ids=get_name)
def test_confirmation(case: Case) -> None:
    def verify_confirmation(reader: Reader) -> None:
        task = links.verify_chain(TRUST, links.decode_chain(get_bytes(case, "epochs"))).task
        nonce, device_id, key, credential, signature = map(reader.read_bytes, (32, 16, 32, 64, 64))
        enrolment = derive_key("onesum v1 enrolment", device_id + key)
        is_enrolled = is_valid_signature(task.enrolment_key, enrolment, credential)
        require(is_enrolled, "credential", "enrolment_key did not sign it")
        epoch_digest = (task.epoch or task).digest
        fields = TRUST.task.digest + epoch_digest + nonce + device_id
        statement = derive_key("onesum v3 device confirmation", fields)
        is_signed = is_valid_signature(key, statement, signature)
        require(is_signed, "confirmation_signature", "device_key did not sign it")
        require(is_strong_key(key), "device_key", "it has small order")

    assert_failing_check(case, "confirmation", b"1SDC\2", verify_confirmation)
