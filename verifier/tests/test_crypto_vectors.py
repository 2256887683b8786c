"""Checks test-vectors/crypto.json and layouts.json against spec/stored-format-2.md."""

import pytest
import upload
from upload import Upload, encode_signed, encode_unsigned
from vectors import Case, add_vectors, build_updates, format_layout, get_bytes, read_vectors

from onesum_verifier import mask
from onesum_verifier.blake3 import hash_bytes
from onesum_verifier.codec import compute_signed_width
from onesum_verifier.commitment import commit_fields
from onesum_verifier.layout import MAX_SLOT_BITS, Parameters, ceil_divide, select_layout
from onesum_verifier.ring import PRIMES

CRYPTO = read_vectors("crypto.json")


def test_layouts() -> None:
    for case in read_vectors("layouts.json"):
        dimension, value_bits, max_clients, norm_bound = case["task"]
        parameters = Parameters(dimension, value_bits, max_clients, norm_bound or None)
        if case.keys() == {"task"}:
            assert parameters.slot_bits > MAX_SLOT_BITS
            continue
        layout = select_layout(parameters)
        computed = {
            "S": parameters.slot_bits,
            "L": layout.slots_per_coefficient,
            "P": layout.prime_count,
            "B": layout.block_count,
            "W": layout.block_width,
            "H": layout.hash_length,
            "F": layout.hash_field_bits,
            "tau_x": parameters.value_threshold,
            "tau_e": layout.noise_threshold,
            "beta_e": layout.noise_bound,
            "upload_size": layout.upload_size,
        }
        assert computed == {field: int(case[field]) for field in computed}, parameters


@pytest.mark.parametrize("case", CRYPTO["rounds"], ids=format_layout)
def test_round(case: Case) -> None:
    fields = ("dimension", "value_bits", "max_clients", "norm_bound")
    parameters = Parameters(*(case[field] for field in fields))
    layout = select_layout(parameters)
    round = mask.Round(layout, get_bytes(CRYPTO, "context"))
    clients = zip(case["clients"], build_updates(case), strict=True)
    first, second = (check_upload(round, client, update) for client, update in clients)

    slots, noise = (
        add_vectors([first.slots, second.slots]),
        add_vectors([first.noise, second.noise]),
    )
    key_sum = add_vectors([first.key, second.key])
    hash_sum = add_vectors([first.hash_values, second.hash_values])
    masked_sum = [
        [[value % prime for value in add_vectors(blocks)] for blocks in zip(*pair, strict=True)]
        for prime, pair in zip(PRIMES, zip(first.masked, second.masked, strict=True), strict=False)
    ]
    commitment_sum = commit_fields(hash_sum, layout.hash_field_bits)
    checkpoint = round.digest + commitment_sum + encode_unsigned([2], 4)
    checkpoint += encode_unsigned(hash_sum, 8) + upload.encode_tiles(masked_sum)
    noise_size = ceil_divide(compute_signed_width(noise), 8)
    result = bytes([noise_size]) + encode_signed(slots, ceil_divide(parameters.slot_bits, 8))
    result += encode_signed(noise, noise_size) + encode_signed(key_sum, 4)
    computed = {
        "commitment_sum": commitment_sum,
        "key_digest": mask.compute_key_digest(key_sum),
        "masked_sum_digest": mask.compute_masked_sum_digest(round, masked_sum),
        "checkpoint_blake3": hash_bytes(checkpoint),
        "result_blake3": hash_bytes(result + encode_unsigned(hash_sum, 8)),
    }
    assert computed == {field: get_bytes(case, field) for field in computed}
    assert slots[: min(4, parameters.dimension)] == case["sum_prefix"]


def check_upload(round: mask.Round, client: Case, update: list[int]) -> Upload:
    seed, identifier = get_bytes(client, "seed"), get_bytes(client, "id")
    update = upload.clip_update(round.layout.parameters, update, bytes(32))
    prepared = upload.prepare_upload(round, seed, identifier, update)
    header, challenge_seed = prepared.body[:96], get_bytes(CRYPTO, "challenge_seed")
    reply = upload.compute_reply(round, seed, identifier, header, challenge_seed)
    computed = {
        "key_material": upload.derive_key_material(update, seed, 1),
        "key_digest": mask.compute_key_digest(prepared.key),
        "y_prefix": prepared.body[96:112],
        "h_prefix": encode_unsigned(prepared.hash_values[:4], 4),
        "header": header,
        "body_digest": prepared.body_digest,
        "commitment": prepared.commitment,
        "reply_blake3": hash_bytes(reply),
    }
    assert computed == {field: get_bytes(client, field) for field in computed}
    assert prepared.slots[: min(4, len(update))] == client["clipped_prefix"]
    return prepared
