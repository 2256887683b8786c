"""Checks test-vectors/format3.json and format3-layouts.json against spec/upload-format-3.md."""

from dataclasses import replace
from functools import partial

import pytest
import upload
from vectors import Case, add_vectors, find_failing_check, get_bytes, read_vectors

from onesum_verifier import result, rice, ring
from onesum_verifier.blake3 import derive_key, hash_bytes
from onesum_verifier.layout import Layout, Shape, select_layout

ROUNDS: list[Case] = read_vectors("format3.json")["rounds"]
LISTED_ROUNDS = [case for case in ROUNDS if case["result"]["hex"]]

parametrize_rounds = pytest.mark.parametrize(
    "case", LISTED_ROUNDS, ids=lambda case: str(case["task"]["dimension"])
)


def get_layout(case: Case) -> Layout:
    layout = select_layout(Shape(**case["task"]))
    assert layout is not None
    return layout


def get_certified(case: Case) -> result.Certified:
    fields = case["certified"]
    return result.Certified(
        fields["member_count"],
        get_bytes(fields, "row_sums_digest"),
        get_bytes(fields, "rows_digest"),
    )


def build_update(case: Case, device: Case) -> list[int]:
    modulus, length = 1 << case["update_bits"], case["task"]["dimension"] + len(case["scalars"])
    return [index * device["update_step"] % modulus - modulus // 2 for index in range(length)]


def parse_upload(case: Case, flipped_offset: int | None = None) -> upload.Upload:
    device, content = case["devices"][0], bytearray(get_bytes(case["devices"][0]["upload"], "hex"))
    if flipped_offset is not None:
        content[flipped_offset] ^= 1
    round_digest, device_id = get_bytes(case, "round_digest"), get_bytes(device, "device_id")
    return upload.Upload(
        get_layout(case), case["seed_count"], round_digest, device_id, bytes(content)
    )


def test_layouts() -> None:
    cases = [
        case
        for case in read_vectors("format3-layouts.json")
        if case["degree"] is None and case["permits_carry_code"]
    ]
    assert len(cases) > 20
    for case in cases + ROUNDS:
        assert get_layout(case).list_parameters() == case["parameters"], case["task"]


@parametrize_rounds
def test_result(case: Case) -> None:
    content = get_bytes(case["result"], "hex")
    assert hash_bytes(content) == get_bytes(case["result"], "blake3")
    expected = add_vectors(build_update(case, device) for device in case["devices"])
    layout, certified = get_layout(case), get_certified(case)
    assert result.verify_rows(layout, certified, content) == expected
    verify = partial(result.verify_rows, layout, certified)
    flipped = content[:-1] + bytes([content[-1] ^ 1])
    for altered in (content[:-1], content + b"\0", flipped, content[32:64] + content[32:]):
        assert find_failing_check(partial(verify, altered)) == "sum_digest"
    # No sum of zero members has these values.
    verify = partial(result.verify_rows, layout, replace(certified, member_count=0))
    assert find_failing_check(partial(verify, content)) == "row"


@parametrize_rounds
def test_fraud_proof(case: Case) -> None:
    layout, proof = get_layout(case), get_bytes(case["fraud"]["proof"], "hex")
    fraud = result.find_fraud(layout, get_certified(case["fraud"]), proof)
    assert fraud is not None and fraud.row_index == 0 and "does not open" in fraud.detail
    assert result.find_fraud(layout, get_certified(case), proof) is None
    assert result.find_fraud(layout, get_certified(case["fraud"]), proof[:-1]) is None
    content, size = get_bytes(case["result"], "hex"), result.compute_index_size(layout)
    row_size = result.ResultIndex(layout, get_certified(case), content[:size]).row_sizes[0]
    honest_proof = content[:size] + bytes(4) + content[size : size + row_size]
    assert result.find_fraud(layout, get_certified(case), honest_proof) is None


def test_rice_coding_has_one_encoding() -> None:
    assert rice.encode_values([0, -1, 1]) == bytes([0, 0b100101])
    for values in ([0], [5, -7, 300], [2**63 - 1, -(2**63)]):
        assert rice.decode_values(rice.encode_values(values) + b"\xff", len(values)) == (
            values,
            b"\xff",
        )
    # A larger parameter, nonzero padding, a truncated value, and a parameter above the limit.
    for content in (
        bytes([1, 0b0101101]),
        bytes([0, 0b1100101]),
        bytes([0, 0b101]),
        bytes([64, 1]),
    ):
        assert rice.decode_values(content, 3) is None


@parametrize_rounds
def test_upload(case: Case) -> None:
    device, parsed = case["devices"][0], parse_upload(case)
    material = bytes([7] * 32 + [8] * 32 + [case["seed_count"]]) + parsed.layout.encode_parameters()
    assert derive_key("onesum v3 round", material) == parsed.round_digest
    for field in ("upload_id", "header", "header_digest"):
        assert getattr(parsed, field) == get_bytes(device, field)
    upload.verify_body(parsed)
    upload.verify_proof(parsed)
    for index, seed in enumerate(device["seeds"][:-1]):
        upload.verify_seed(parsed, index, bytes.fromhex(seed))


def test_altered_proof_fails_its_equation() -> None:
    case = ROUNDS[0]
    body_size = len(parse_upload(case).body)
    for offset, check in ((-32, "claim"), (-64, "opening")):
        altered = parse_upload(case, offset - body_size)
        assert find_failing_check(partial(upload.verify_proof, altered)) == check


def test_body_is_the_masked_update() -> None:
    case = next(case for case in LISTED_ROUNDS if get_layout(case).degree == ring.N)
    device, parsed = case["devices"][0], parse_upload(case)
    layout, (*seeds, private_seed) = parsed.layout, map(bytes.fromhex, device["seeds"])
    keys = (
        upload.read_binomials(parsed.expand_seed("mask key", *item), ring.N)
        for item in enumerate(seeds)
    )
    noise_stream = parsed.expand_seed("mask noise", len(seeds), private_seed)
    noise = upload.read_binomials(noise_stream, layout.block_count * layout.run_length)
    runs = upload.split_chunks(build_update(case, device), layout.values_per_run)
    runs = [run + [0] * (layout.run_length - len(run)) for run in runs] + upload.split_chunks(
        noise, layout.run_length
    )
    for (prime_index, block), mask in upload.compute_masks(parsed, add_vectors(keys)).items():
        expected = (
            mask[i] + parsed.pack_integers(runs, block, i) for i in range(layout.run_length)
        )
        assert parsed.decode_block(prime_index, block) == [
            y % ring.PRIMES[prime_index] for y in expected
        ]
    pads = zip(*(upload.expand_pads(parsed, *item) for item in enumerate(seeds)), strict=True)
    assert layout.syndrome_length > 0
    for run, run_pads, symbols in zip(runs, pads, parsed.decode_syndromes(), strict=False):
        syndrome = [upload.multiply_vectors(row, run) for row in parsed.parity]
        assert symbols == [
            total % upload.SYMBOL_PRIME for total in add_vectors([syndrome, *run_pads])
        ]
