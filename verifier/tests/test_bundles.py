"""Audits genuine and altered bundles. `onesum verify` must give each one the same exit code."""

import os
import shutil
import struct
import subprocess
import sys
import tarfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from live_cluster import TIMEOUT_SECONDS, run_onesum, save_live_round
from vectors import (
    COMMITMENTS,
    EPOCHS,
    EPOCHS_V2,
    OPENING,
    PROTOCOL,
    PROTOCOL_V2,
    REPOSITORY,
    TRUST_V2,
    Case,
    find_case,
    get_bytes,
    get_name,
    migrate_trust,
)

from onesum_verifier.links import decode_chain
from onesum_verifier.trust import parse_trust

Edit = Callable[[bytes], bytes]
VALUES = PROTOCOL["published"]["values"]


@dataclass(frozen=True)
class Inputs:
    """A directory with `bundle`, `trust.toml` and, optionally, `receipt.bin`."""

    directory: Path

    def write_files(self, files: dict[str, bytes]) -> None:
        (self.directory / "bundle").mkdir(exist_ok=True)
        for name, content in files.items():
            (self.directory / name).write_bytes(content)

    def edit_file(self, name: str, edit: Edit) -> None:
        original = (self.directory / name).read_bytes()
        assert edit(original) != original
        self.write_files({name: edit(original)})

    def assert_audit(self, exit_code: int, message: str, *, is_compared: bool = True) -> None:
        arguments = [self.directory / "bundle", Path("--trust"), self.directory / "trust.toml"]
        if (self.directory / "receipt.bin").exists():
            arguments += [Path("--receipt"), self.directory / "receipt.bin"]
        # -S hides site-packages, which shows that the standard library is enough.
        process = subprocess.run(
            [sys.executable, "-S", "-m", "onesum_verifier", *arguments],
            cwd=REPOSITORY / "verifier",
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
            check=False,
        )
        assert process.returncode == exit_code, process.stderr
        assert message in (process.stderr if exit_code == 1 else process.stdout)
        assert len(process.stderr.splitlines()) == (1 if exit_code == 1 else 0)
        if is_compared:
            reference = run_onesum("verify", *arguments)
            assert reference.returncode == exit_code, reference.stdout + reference.stderr


def flip_bit(offset: int) -> Edit:
    def edit(content: bytes) -> bytes:
        altered = bytearray(content)
        altered[offset] ^= 1
        return bytes(altered)

    return edit


def replace_bytes(old: bytes, new: bytes) -> Edit:
    return lambda content: content.replace(old, new, 1)


def encode_npy(data_type: str = "<i8", shape: str = "(7,)", version: int = 1) -> bytes:
    header = f"{{'descr': '{data_type}', 'fortran_order': False, 'shape': {shape}}}\n".encode()
    length = len(header).to_bytes(2 if version == 1 else 4, "little")
    data = struct.pack(f"{data_type[0]}7q", *VALUES)
    return b"\x93NUMPY" + bytes([version, 0]) + length + header + data


def write_vector_bundle(directory: Path, vectors: Case, case: Case) -> Inputs:
    inputs, manifest = Inputs(directory), b'{"version": %d, "round": %d}'
    inputs.write_files(
        {
            "trust.toml": vectors["trust"].encode(),
            "bundle/bundle.json": manifest % (vectors["version"], case["round"]),
            "bundle/outcome.bin": get_bytes(case, "outcome"),
            "bundle/members.bin": get_bytes(case, "members"),
        }
    )
    if "epochs" in vectors:
        inputs.write_files({"bundle/epochs.bin": get_bytes(vectors, "epochs")})
    return inputs


def write_published_bundle(directory: Path, vectors: Case) -> Inputs:
    """Writes round 2 of `vectors`."""
    case = find_case(vectors["results"], "audit of a published round")
    inputs = write_vector_bundle(directory, vectors, case)
    previous = get_bytes(find_case(vectors["results"], "first round"), "outcome")
    inputs.write_files({"bundle/previous-outcome.bin": previous, "bundle/sum.npy": encode_npy()})
    if vectors is PROTOCOL:
        inputs.write_files({"bundle/result.bin": get_bytes(vectors["published"], "result")})
    else:
        inputs.write_files({"bundle/opening.bin": OPENING})
    return inputs


@pytest.fixture(params=[PROTOCOL_V2, PROTOCOL], ids=["v2", "v3"])
def vectors(request: pytest.FixtureRequest) -> Any:
    return request.param


@pytest.fixture
def aborted(tmp_path: Path, vectors: Case) -> Inputs:
    """Round 1 of the test vectors."""
    case = find_case(vectors["results"], "audit of three members")
    return write_vector_bundle(tmp_path, vectors, case)


@pytest.fixture
def published(tmp_path: Path) -> Inputs:
    return write_published_bundle(tmp_path, PROTOCOL)


@pytest.fixture
def published_v2(tmp_path: Path) -> Inputs:
    return write_published_bundle(tmp_path, PROTOCOL_V2)


@pytest.fixture(params=["local", "cluster"])
def released(request: pytest.FixtureRequest, tmp_path: Path) -> Inputs:
    """A published round that the version 1 release wrote."""
    names = {"trust.toml": "task/trust.toml", "receipt.bin": "receipts/1-0.receipt"}
    inputs = Inputs(tmp_path)
    with tarfile.open(REPOSITORY / f"fixtures/v1/{request.param}.tar.xz") as archive:
        names |= {name: name for name in archive.getnames() if name.startswith("bundle/")}
        for name, member_name in names.items():
            file = archive.extractfile(member_name)
            assert file is not None
            inputs.write_files({name: file.read()})
    return inputs


@pytest.fixture(scope="session")
def live_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("live")
    save_live_round(tmp_path_factory.mktemp("cluster"), directory)
    return directory


@pytest.fixture
def live(live_directory: Path, tmp_path: Path) -> Inputs:
    """A copy of a real cluster's published round."""
    return Inputs(shutil.copytree(live_directory, tmp_path / "copy"))


def test_live_round(live: Inputs) -> None:
    task = parse_trust((live.directory / "trust.toml").read_bytes()).task
    assert task.layout.row_count > 1
    live.assert_audit(0, "members' commitments\nverified: the sum includes the receipted update")


def test_certified_sum_of_other_updates(published: Inputs) -> None:
    case = find_case(PROTOCOL["results"], "certified sum of other updates")
    files = {f"bundle/{name}.bin": get_bytes(case, name) for name in ["outcome", "result"]}
    values = encode_npy()[:-56] + struct.pack("<7q", *[1] * 7)
    published.write_files({**files, "bundle/sum.npy": values})
    published.assert_audit(0, "not verified: the bundle has no commitments")
    published.write_files({"bundle/commitments.bin": COMMITMENTS})
    published.assert_audit(1, "commitment_sum: ")


def flip_link_vote(chain: bytes) -> bytes:
    signature = decode_chain(chain).links[-1].replica_votes[-1][1]
    return flip_bit(chain.index(signature) + 54)(chain)


@pytest.mark.parametrize(
    ("name", "edit", "check"),
    [
        ("bundle/sum.npy", flip_bit(-8), "file"),
        ("bundle/result.bin", flip_bit(-8), "sum_digest"),
        ("bundle/result.bin", flip_bit(8), "sum_digest"),  # In the index.
        ("bundle/members.bin", lambda content: content[:-240], "list"),
        ("bundle/commitments.bin", flip_bit(40), "commitment_list"),
        ("bundle/epochs.bin", flip_bit(-10), "policy"),
        ("bundle/epochs.bin", flip_link_vote, "link_votes"),
        ("bundle/outcome.bin", flip_bit(-10), "certificate"),
        ("bundle/outcome.bin", flip_bit(250), "certificate"),  # In row_sums_digest.
        ("trust.toml", lambda _: PROTOCOL["trust"].encode(), "link_previous"),
        ("receipt.bin", flip_bit(-10), "receipt_signature"),
    ],
)
def test_altered_live_round(live: Inputs, name: str, edit: Edit, check: str) -> None:
    live.edit_file(name, edit)
    live.assert_audit(1, f"{check}: ")


@pytest.mark.parametrize("name", ["sum.npy", "opening.bin"])
def test_altered_version_2_round(published_v2: Inputs, name: str) -> None:
    published_v2.edit_file(f"bundle/{name}", flip_bit(-8))
    published_v2.assert_audit(1, "sum_digest: ")


@pytest.mark.parametrize("case", PROTOCOL["frauds"], ids=get_name)
def test_fraud_proof(tmp_path: Path, case: Case) -> None:
    (tmp_path / "bundle").write_bytes(get_bytes(case, "proof"))
    (tmp_path / "trust.toml").write_text(PROTOCOL["trust"])
    if check := case["failing_step"]:
        Inputs(tmp_path).assert_audit(1, f"{check}: ")
    else:
        Inputs(tmp_path).assert_audit(0, "fraud confirmed")


def test_version_1_round_under_its_own_trust_file(released: Inputs) -> None:
    released.assert_audit(0, "the sum includes the receipted update")
    released.write_files({"bundle/opening.bin": b""})
    released.assert_audit(1, "opening.bin does not belong")


def test_version_1_round_under_a_migrated_trust_file(released: Inputs) -> None:
    released.edit_file("trust.toml", lambda content: migrate_trust(content.decode(), 3).encode())
    released.assert_audit(0, "the sum includes the receipted update")
    released.edit_file("trust.toml", replace_bytes(b"first_round = 3", b"first_round = 1"))
    released.assert_audit(1, "certificate: ")


@pytest.mark.parametrize(
    ("vectors", "epochs", "check"),
    [(PROTOCOL_V2, EPOCHS_V2, "epoch_signature"), (PROTOCOL, EPOCHS, "link_votes")],
    ids=["v2", "v3"],
)
def test_round_of_a_later_epoch_under_the_first_trust_file(
    tmp_path: Path, vectors: Case, epochs: Case, check: str
) -> None:
    case = epochs["results"][0]
    inputs = write_vector_bundle(tmp_path, vectors, case)
    inputs.write_files({"receipt.bin": get_bytes(case, "receipt")})
    inputs.assert_audit(1, "previous-outcome.bin: No such file")
    aborted = (3, f"round {case['round']}, with 1 members, was aborted")
    inputs.write_files({"bundle/epochs.bin": get_bytes(epochs, "chain")})
    # The whole chain of version 3 gives this round to a later roster.
    inputs.assert_audit(*((1, "certificate: ") if vectors is PROTOCOL else aborted))
    inputs.write_files({"bundle/epochs.bin": get_bytes(case, "epochs")})
    inputs.assert_audit(*aborted)
    inputs.edit_file("bundle/epochs.bin", flip_bit(-10))
    inputs.assert_audit(1, f"{check}: ")


def test_round_in_a_gap_keeps_its_certificate(tmp_path: Path, vectors: Case) -> None:
    inputs = write_published_bundle(tmp_path, vectors)
    chain = get_bytes(EPOCHS if vectors is PROTOCOL else EPOCHS_V2, "chain")
    inputs.write_files({"bundle/epochs.bin": chain})
    inputs.assert_audit(0, "round 2, with 1000 members, published")


def test_opening_of_an_aborted_round_is_rejected(aborted: Inputs) -> None:
    aborted.write_files({"bundle/opening.bin": OPENING})
    aborted.assert_audit(1, "opening.bin does not belong")


def test_aborted_round(aborted: Inputs) -> None:
    aborted.assert_audit(3, "round 1, with 3 members, was aborted: too_few_members")


def test_omitted_receipt_fails_an_aborted_round(tmp_path: Path, vectors: Case) -> None:
    case = find_case(vectors["results"], "receipted device is not listed")
    inputs = write_vector_bundle(tmp_path, vectors, case)
    inputs.write_files({"receipt.bin": get_bytes(case, "receipt")})
    inputs.assert_audit(1, "receipted_entry: ")


def test_sum_of_an_aborted_round_is_rejected(aborted: Inputs) -> None:
    aborted.write_files({"bundle/sum.npy": encode_npy()})
    aborted.assert_audit(1, "sum_digest: the round was aborted")


def test_big_endian_sum_in_npy_version_2(published: Inputs) -> None:
    published.write_files({"bundle/sum.npy": encode_npy(">i8", version=2)})
    published.assert_audit(0, "round 2, with 1000 members, published a sum of 7 values")


@pytest.mark.parametrize(
    ("data_type", "shape"),
    [("<i8", "(7,), 'extra': 1"), ("<i8", "[7]"), ("<i8", "(3+4,)"), ("<i08", "(7,)")],
)
def test_sum_header_outside_the_specification(
    published: Inputs, data_type: str, shape: str
) -> None:
    published.write_files({"bundle/sum.npy": encode_npy(data_type, shape)})
    published.assert_audit(1, "sum.npy")


@pytest.mark.parametrize("name", ["trust.toml", "bundle/bundle.json"])
def test_byte_order_mark_and_crlf(aborted: Inputs, name: str) -> None:
    aborted.edit_file(name, lambda content: b"\xef\xbb\xbf" + content.replace(b"\n", b"\r\n"))
    aborted.assert_audit(3, "was aborted")


def test_uppercase_hexadecimal(aborted: Inputs) -> None:
    key = TRUST_V2.task.enrolment_key.hex().encode()
    aborted.edit_file("trust.toml", replace_bytes(key, key.upper()))
    aborted.assert_audit(3, "was aborted")


def test_missing_file(tmp_path: Path, vectors: Case) -> None:
    inputs = write_published_bundle(tmp_path, vectors)
    for path in sorted((tmp_path / "bundle").iterdir()):
        content = path.read_bytes()
        path.unlink()
        message = "certificate: " if path.name == "epochs.bin" else f"{path.name}: No such file"
        inputs.assert_audit(1, message)
        path.write_bytes(content)


def test_fifo_does_not_block(aborted: Inputs) -> None:
    path = aborted.directory / "bundle/outcome.bin"
    path.unlink()
    os.mkfifo(path)
    aborted.assert_audit(1, "not a regular file", is_compared=False)


MALFORMED_FILES: dict[str, dict[str, Edit]] = {
    "bundle/bundle.json": {
        "round: the outcome is for round 2; expected 3": replace_bytes(b"2}", b"3}"),
        "it is not JSON: Expecting": lambda _: b"",
        "it is not JSON: maximum recursion": lambda _: b"[" * 100_000,
        "bundle.json: expected exactly": replace_bytes(b"2,", b"4,"),
        "the outcome has version 2": replace_bytes(b"2,", b"1,"),
        "expected exactly": replace_bytes(b"}", b', "extra": 1}'),
        'round": N': replace_bytes(b"{", b'{"round": 5, '),
        "can't decode": lambda content: content.decode().encode("utf-16"),
        "an integer N": replace_bytes(b"2}", b'"2"}'),
    },
    "bundle/outcome.bin": {
        "the outcome is truncated": lambda content: content[:-1],
        "the outcome has version 4": replace_bytes(b"1SOC\2", b"1SOC\4"),
        "exceeds 1048576 bytes": lambda content: content + bytes(1 << 20),
    },
    "bundle/previous-outcome.bin": {
        "chain: the previous outcome fails certificate": flip_bit(-10),
        "chain: the previous outcome fails decode": lambda _: b"",
    },
    "bundle/opening.bin": {"opening.bin exceeds": lambda content: content * 3},
    "bundle/sum.npy": {
        "not a NumPy file": lambda _: b"",
        "not a Python literal": lambda content: content[:30],
        "exactly the keys": replace_bytes(b"descr", b"dtype"),
        "data type": lambda _: encode_npy("<f8"),
        "shape must be (7,)": lambda _: encode_npy(shape="(7, 1)"),
        "its shape": lambda _: encode_npy(shape=f"({2**60},)"),
        "shape must be": lambda _: encode_npy(shape="(7.0,)"),
        "must be a bool": replace_bytes(b"False", b"'abc'"),
        "55 bytes of data": lambda content: content[:-1],
        "64 bytes of data": lambda content: content + bytes(8),
    },
    "trust.toml": {
        "not TOML": lambda _: b"\xff",
        "version must be an integer from 1 to 3": replace_bytes(b"version = 2", b"version = 4"),
        "unknown keys ['first_round'": replace_bytes(b"version = 2", b"version = 1"),
        "url_key must be a string of 32": replace_bytes(b'url_key = "', b'url_key = "00'),
        "owner_keys must be distinct": replace_bytes(
            TRUST_V2.owner_keys[0].hex().encode(), TRUST_V2.owner_keys[1].hex().encode()
        ),
        "min_member_count must be": replace_bytes(b"count = 1000", b"count = 999"),
        "norm_bound must be": lambda content: content + b"norm_bound = 0\n",
        "first_round must be": replace_bytes(b"first_round = 1", b"first_round = 0"),
        "version is missing": replace_bytes(b"version = 2", b""),
        "unknown keys ['extra']": lambda content: content + b"extra = 1\n",
        "dimension must be an integer": replace_bytes(b"dimension = 7", b"dimension = true"),
        "max_clients must be an integer": replace_bytes(b"65535", b"999"),
        "64 hexadecimal digits": replace_bytes(b'enrolment_key = "', b'enrolment_key = "0'),
        "voting_keys must list 4": replace_bytes(b"voting_keys = [", b'voting_keys = ["",'),
        "not a strong": replace_bytes(TRUST_V2.receipt_keys[0].hex().encode(), b"00" * 32),
        "voting_keys must be distinct": replace_bytes(
            TRUST_V2.task.enrolment_key.hex().encode(), TRUST_V2.task.voting_keys[0].hex().encode()
        ),
    },
}


@pytest.mark.parametrize(
    ("name", "message"),
    [(name, message) for name, edits in MALFORMED_FILES.items() for message in edits],
)
def test_malformed_file(published_v2: Inputs, name: str, message: str) -> None:
    published_v2.edit_file(name, MALFORMED_FILES[name][message])
    published_v2.assert_audit(1, message)


@pytest.mark.parametrize(
    ("name", "edit", "message"),
    [
        ("bundle/result.bin", lambda content: content[:-1], "sum_digest: "),
        ("bundle/result.bin", lambda content: content * 1000, "result.bin exceeds"),
        ("bundle/epochs.bin", lambda content: content[:-1], "the epoch chain is truncated"),
        ("trust.toml", replace_bytes(b'"integers"', b'"complex"'), "value_type"),
        ("trust.toml", replace_bytes(b'value_type = "integers"', b""), "value_type is missing"),
    ],
)
def test_malformed_version_3_file(published: Inputs, name: str, edit: Edit, message: str) -> None:
    published.edit_file(name, edit)
    published.assert_audit(1, message)
