"""Checks test-vectors/crypto-v1.json against docs/cryptography-v1.md."""

import struct

import mask_v1 as mask
import pytest
from vectors import Case, add_vectors, build_updates, format_layout, get_bytes, read_vectors

from onesum_verifier import commitment_v1 as commitment
from onesum_verifier.blake3 import hash_bytes
from onesum_verifier.commitment import derive_generator
from onesum_verifier.curve import GROUP_ORDER
from onesum_verifier.ristretto import encode_element

CRYPTO = read_vectors("crypto-v1.json")
CONTEXT = get_bytes(CRYPTO, "context")
STEPS = CRYPTO["steps"]
# Masking is slow in Python. The cases up to this size already span two blocks of the mask.
MAX_MASKED_DIMENSION = 100_000
MASK_CASES = [case for case in CRYPTO["rounds"] if case["dimension"] <= MAX_MASKED_DIMENSION]


def test_commitment_steps() -> None:
    for index, expected in enumerate(STEPS["generators_prefix"]):
        assert encode_element(derive_generator(index)).hex() == expected
    assert_prefix(commitment.derive_multipliers(0), "multipliers_prefix")
    assert_prefix(commitment.hash_values([1, 2, 3]), "hash_of_1_2_3_prefix")


def test_mask_steps() -> None:
    key = mask.derive_mask_key(get_bytes(STEPS, "seed"))
    evaluations = mask.sample_evaluations(CONTEXT, 1, 9)
    assert_prefix(list(key), "key_prefix")
    assert_prefix(evaluations, "block_1_prime_9_evaluations_prefix")
    assert hash_integers("I", evaluations) == STEPS["block_1_prime_9_evaluations_blake3"]
    assert_prefix(mask.evaluate_prf(key, CONTEXT, 0), "prf_prefix")


@pytest.mark.parametrize("case", CRYPTO["rounds"], ids=format_layout)
def test_commitments(case: Case) -> None:
    layout, updates = get_layout(case), build_updates(case)
    assert layout.is_hashed == case["is_hashed"]
    blindings = [int.from_bytes(get_bytes(c, "blinding"), "little") for c in case["clients"]]
    for client, update, blinding in zip(case["clients"], updates, blindings, strict=True):
        assert commitment.compute_commitment(layout, update, blinding).hex() == client["commitment"]

    blinding_sum, values = sum(blindings) % GROUP_ORDER, add_vectors(updates)
    assert blinding_sum.to_bytes(32, "little").hex() == case["blinding_sum"]
    opening = commitment.compute_commitment(layout, values, blinding_sum)
    assert opening.hex() == case["commitment_sum"]


@pytest.mark.parametrize("case", MASK_CASES, ids=format_layout)
def test_masks(case: Case) -> None:
    layout, updates = get_layout(case), build_updates(case)
    keys, uploads = [], []
    for client, update in zip(case["clients"], updates, strict=True):
        seed = get_bytes(client, "seed")
        keys.append(list(mask.derive_mask_key(seed)))
        uploads.append(mask.compute_upload(layout, seed, CONTEXT, update))
        body = mask.encode_words(uploads[-1])
        assert (len(body), body[:32].hex()) == (case["upload_size"], client["upload_first_word"])
        assert hash_bytes(body).hex() == client["upload_blake3"]

    key_sum = add_vectors(keys)
    masked_sum = [word % mask.WORD_MODULUS for word in add_vectors(uploads)]
    values = mask.unmask_sum(layout, tuple(key_sum), CONTEXT, masked_sum, len(keys))
    assert hash_integers("q", key_sum) == case["key_sum_blake3"]
    assert hash_bytes(mask.encode_words(masked_sum)).hex() == case["masked_sum_blake3"]
    assert hash_integers("q", values) == case["sum_blake3"]
    assert values == add_vectors(updates)


def assert_prefix(values: list[int], field: str) -> None:
    assert values[: len(STEPS[field])] == [int(item) for item in STEPS[field]]


def get_layout(case: Case) -> commitment.Layout:
    return commitment.Layout(case["dimension"], case["value_bits"], case["max_clients"])


def hash_integers(format_code: str, values: list[int]) -> str:
    return hash_bytes(struct.pack(f"<{len(values)}{format_code}", *values)).hex()
