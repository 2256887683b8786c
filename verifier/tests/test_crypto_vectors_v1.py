"""Checks test-vectors/crypto-v1.json against spec/stored-format-1.md."""

import pytest
from vectors import Case, add_vectors, build_updates, format_layout, get_bytes, read_vectors

from onesum_verifier import commitment_v1 as commitment
from onesum_verifier.commitment import derive_generator
from onesum_verifier.curve import GROUP_ORDER
from onesum_verifier.ristretto import encode_element

CRYPTO = read_vectors("crypto-v1.json")
STEPS = CRYPTO["steps"]


def test_commitment_steps() -> None:
    for index, expected in enumerate(STEPS["generators_prefix"]):
        assert encode_element(derive_generator(index)).hex() == expected
    assert_prefix(commitment.derive_multipliers(0), "multipliers_prefix")
    assert_prefix(commitment.hash_values([1, 2, 3]), "hash_of_1_2_3_prefix")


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


def assert_prefix(values: list[int], field: str) -> None:
    assert values[: len(STEPS[field])] == [int(item) for item in STEPS[field]]


def get_layout(case: Case) -> commitment.Layout:
    return commitment.Layout(case["dimension"], case["value_bits"], case["max_clients"])
