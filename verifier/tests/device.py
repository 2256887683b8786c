"""The device's side of the protocol, which an audit does not need.

It exists to check the documents against the test vectors, and is not safe for real secrets.
"""

import hashlib
import hmac
import itertools
from collections.abc import Sequence
from dataclasses import dataclass

import upload

from onesum_verifier.audit import verify_certificate
from onesum_verifier.blake3 import derive_key
from onesum_verifier.codec import Reader, decode_document
from onesum_verifier.curve import GROUP_ORDER, P, sum_multiples
from onesum_verifier.ed25519 import BASE_POINT_ENCODING, decode_point, is_valid_signature
from onesum_verifier.entries import EntryContext
from onesum_verifier.errors import require
from onesum_verifier.layout import select_layout
from onesum_verifier.mask import Round
from onesum_verifier.messages import Descriptor, read_certificate, read_descriptor
from onesum_verifier.trust import Trust

MEMORY_CAP_BYTES = 64_000_000

_KEM_SUITE = b"KEM\x00\x20"
_HPKE_SUITE = b"HPKE\x00\x20\x00\x01\xff\xff"
_X25519_BASE_POINT = (9).to_bytes(32, "little")


@dataclass(frozen=True)
class Submission:
    entry: bytes  # The document.
    body: bytes
    ephemeral_ikm: bytes
    hpke_info: bytes
    seed: bytes


def prepare_submission(
    context: EntryContext,
    key_file: bytes,
    credential_document: bytes,
    update: Sequence[int],
    random_bytes: bytes,
) -> Submission:
    """Follows docs/protocol.md#submission."""
    private_key, credential, descriptor = key_file[5:], credential_document[5:], context.descriptor
    round = Round(select_layout(context.task.parameters), descriptor.digest)
    device_id, binding = credential[:16], descriptor.digest + context.model_digest
    randomness = derive_key("onesum v2 hedged randomness", random_bytes + private_key + binding)
    info = b"onesum v2 member seed" + binding + device_id
    update = upload.clip_update(context.task.parameters, update, randomness)
    for attempt in itertools.count():
        material = upload.derive_key_material(update, randomness, attempt)
        encapsulation = derive_key_pair(material)[1]
        seed = export_secret(material, descriptor.round_public_key, info, b"seed", 32)
        try:
            prepared = upload.prepare_upload(round, seed, device_id + encapsulation, update)
        except upload.RestartError:
            continue
        break
    signed_bytes = credential + encapsulation + prepared.commitment + prepared.body_digest
    signature = sign_digest(private_key, context.compute_statement_digest(signed_bytes))
    return Submission(b"1SEN\1" + signed_bytes + signature, prepared.body, material, info, seed)


def derive_public_key(private_key: bytes) -> bytes:
    """RFC 8032, section 5.1.5."""
    return _multiply_base_point(_clamp_scalar(hashlib.sha512(private_key).digest()[:32]))


def sign_digest(private_key: bytes, digest: bytes) -> bytes:
    """RFC 8032, section 5.1.6."""
    expanded_key = hashlib.sha512(private_key).digest()
    nonce = int.from_bytes(hashlib.sha512(expanded_key[32:] + digest).digest(), "little")
    point = _multiply_base_point(nonce)
    challenge = hashlib.sha512(point + derive_public_key(private_key) + digest).digest()
    response = nonce + int.from_bytes(challenge, "little") * _clamp_scalar(expanded_key[:32])
    return point + (response % GROUP_ORDER).to_bytes(32, "little")


def verify_announcement(trust: Trust, document: bytes) -> Descriptor:
    """Runs the checks of docs/protocol.md#announcement."""
    certificate, identities = decode_document(
        document,
        b"1SAN",
        "the announcement",
        lambda reader: (
            read_certificate(reader, read_descriptor),
            [reader.read_bytes(233) for _ in range(3)],
        ),
    )
    task, descriptor = trust.task, certificate.statement
    verify_certificate(task, descriptor, descriptor.digest, certificate.votes)
    for (index, _), identity in zip(certificate.votes, identities, strict=True):
        reader = Reader(identity, "the identity")
        task_digest, replica_index = reader.read_bytes(32), reader.read_integer(1)
        measurement, memory_cap_bytes = reader.read_bytes(32), reader.read_integer(8)
        voting_key, _transfer_key = reader.read_bytes(32), reader.read_bytes(32)
        digest = reader.hash_since(0, "onesum v1 enclave identity")
        signer, signature = reader.read_bytes(32), reader.read_bytes(64)
        has_task = task_digest in (task.digest, descriptor.task_digest)
        has_replica = (replica_index, voting_key) == (index, task.voting_keys[index])
        is_signed = is_valid_signature(signer, digest, signature)
        for check, has_passed in {
            "identity_signature": signer == trust.platform_keys[index] and is_signed,
            "identity_binding": has_task and has_replica,
            "measurement": measurement in trust.measurements,
            "memory_cap": memory_cap_bytes <= MEMORY_CAP_BYTES,
        }.items():
            require(has_passed, check, f"replica {index} fails it")
    return descriptor


def derive_key_pair(key_material: bytes) -> tuple[bytes, bytes]:
    """RFC 9180's DeriveKeyPair. Returns the private key, then the public key."""
    private_key = _expand(_KEM_SUITE, _extract(_KEM_SUITE, b"", b"dkp_prk", key_material), b"sk")
    return private_key, _compute_x25519(private_key, _X25519_BASE_POINT)


def export_secret(
    ephemeral_material: bytes, recipient_key: bytes, info: bytes, label: bytes, size: int
) -> bytes:
    """RFC 9180's SetupBaseS with the given ephemeral key material, and then Export."""
    private_key, encapsulation = derive_key_pair(ephemeral_material)
    key = _extract(_KEM_SUITE, b"", b"eae_prk", _compute_x25519(private_key, recipient_key))
    shared_secret = _expand(_KEM_SUITE, key, b"shared_secret", encapsulation + recipient_key)
    context = b"\0" + _extract(_HPKE_SUITE, b"", b"psk_id_hash", b"")
    context += _extract(_HPKE_SUITE, b"", b"info_hash", info)
    secret = _extract(_HPKE_SUITE, shared_secret, b"secret", b"")
    return _expand(_HPKE_SUITE, _expand(_HPKE_SUITE, secret, b"exp", context), b"sec", label, size)


def _extract(suite: bytes, salt: bytes, label: bytes, material: bytes) -> bytes:
    return hmac.digest(salt, b"HPKE-v1" + suite + label + material, "sha256")


def _expand(suite: bytes, key: bytes, label: bytes, info: bytes = b"", size: int = 32) -> bytes:
    labeled_info = size.to_bytes(2) + b"HPKE-v1" + suite + label + info
    output = b""
    for counter in range(1, size // 32 + 1):
        output += hmac.digest(key, output[-32:] + labeled_info + bytes([counter]), "sha256")
    return output


def _clamp_scalar(encoding: bytes) -> int:
    return int.from_bytes(encoding, "little") & ((1 << 254) - 8) | 1 << 254


def _multiply_base_point(scalar: int) -> bytes:
    base_point = decode_point(BASE_POINT_ENCODING)
    assert base_point is not None
    x, y, z, _ = sum_multiples([(scalar, base_point)])
    inverse = pow(z, -1, P)
    return (y * inverse % P | (x * inverse % P & 1) << 255).to_bytes(32, "little")


def _compute_x25519(private_key: bytes, public_key: bytes) -> bytes:
    """The Montgomery ladder of RFC 7748."""
    scalar = _clamp_scalar(private_key)
    u = int.from_bytes(public_key, "little")
    ladder = [(1, 0), (u, 1)]
    for shift in reversed(range(255)):
        bit = scalar >> shift & 1
        (x, z), (other_x, other_z) = ladder[bit], ladder[1 - bit]
        ladder[1 - bit] = (
            (x * other_x - z * other_z) ** 2 % P,
            u * (x * other_z - z * other_x) ** 2 % P,
        )
        ladder[bit] = ((x * x - z * z) ** 2 % P, 4 * x * z * (x * x + 486662 * x * z + z * z) % P)
    x, z = ladder[0]
    return (x * pow(z, -1, P) % P).to_bytes(32, "little")
