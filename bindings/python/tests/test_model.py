"""A round's model, the trainer key and the norm bound."""

import pickle
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from support import DIMENSION, LAYOUTS, ROUND_SECONDS, Array, submit_all

import onesum

MODEL: dict[str, Array] = {
    "weight": np.arange(6, dtype=np.float32).reshape(2, 3),
    "mask": np.array([True, False]),
}
UPDATE = np.arange(DIMENSION)


@pytest.fixture(scope="module")
def cluster() -> Iterator[onesum.LocalCluster]:
    with onesum.LocalCluster(DIMENSION, round_seconds=ROUND_SECONDS) as cluster:
        yield cluster


@pytest.mark.parametrize("layout", LAYOUTS)
def test_the_digest_ignores_memory_layout_and_order(layout: str) -> None:
    converted = {name: LAYOUTS[layout](tensor) for name, tensor in reversed(MODEL.items())}
    assert onesum.hash_model(converted) == onesum.hash_model(MODEL)


def test_the_digest_covers_values_types_shapes_and_settings() -> None:
    weight = MODEL["weight"]
    variants = [
        weight,
        weight + 1,
        weight.view(np.int32),
        weight.reshape(3, 2),
        weight[0, 0],
        weight[0, :1],
        weight[:0],
    ]
    digests = {onesum.hash_model({**MODEL, "weight": variant}) for variant in variants}
    assert len(digests | {onesum.hash_model(MODEL, settings=b"lr=0")}) == len(variants) + 1


def test_encode_needs_a_valid_model(device: onesum.Device) -> None:
    tensors = {"weight": MODEL["weight"]}
    encode: Any = onesum.Schema(tensors, clip=8, max_weight=1, noise_multiplier=0).encode
    with pytest.raises(TypeError, match="model"):
        encode(tensors, weight=1, device=device)
    for model in ["model.bin", [MODEL["weight"]], {"weight": np.array([object()])}]:
        with pytest.raises((TypeError, ValueError), match="expected"):
            encode(tensors, weight=1, device=device, model=model)
    assert encode(tensors, weight=1, device=device, model=None).model_digest is None


def test_an_update_of_another_model_is_refused_and_stays_usable(
    cluster: onesum.LocalCluster, client: onesum.Client, device: onesum.Device
) -> None:
    round_number = cluster.close_round() + 1
    digest = client.assign_model(round_number, MODEL)
    with pytest.raises(onesum.ModelConflictError):
        client.assign_model(round_number, b"file")
    open_round = client.fetch_open_round()
    assert open_round.accepts_model(digest)
    for model, error in [(None, onesum.InvalidUpdateError), (b"file", onesum.WrongModelError)]:
        assert not open_round.accepts_model(model)
        with pytest.raises(error):
            client.submit(device, UPDATE, model=model)
        with pytest.raises(error):
            client.prepare_upload(device, UPDATE, open_round, model=model)

    client.assign_model(round_number + 1, b"file")
    result = client.fetch_result(cluster.close_round())
    assert (result.member_count, result.model_digest, result.released_set) == (0, digest, None)
    assert client.submit(device, UPDATE, model=b"file").round_number == round_number + 1


def test_a_round_without_its_model_takes_no_update(
    cluster: onesum.LocalCluster, client: onesum.Client, device: onesum.Device
) -> None:
    round_number = cluster.close_round() + 1
    with pytest.raises(onesum.ModelPendingError):
        client.prepare_upload(device, UPDATE, client.fetch_open_round(), model=MODEL)
    with pytest.raises(ValueError, match="zero digest"):
        client.assign_model(round_number, None)


def test_the_trainer_key_is_the_argument_or_the_variable_or_beside_the_trust_file(
    cluster: onesum.LocalCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    round_number, trust = cluster.close_round() + 1, cluster.client.trust

    def assign_model(trust: onesum.Trust | Path, trainer_key: Path | None = None) -> None:
        client = onesum.Client(trust, cluster.client.urls, trainer_key=trainer_key)
        pickle.loads(pickle.dumps(client)).assign_model(round_number, MODEL)

    with pytest.raises(onesum.CredentialError, match="ONESUM_TRAINER_KEY"):
        assign_model(trust)
    assign_model(cluster.trust_path)
    monkeypatch.setenv("ONESUM_TRAINER_KEY", str(cluster.trainer_key_path))
    assign_model(trust)
    with pytest.raises(onesum.FileError, match="missing"):
        assign_model(trust, tmp_path / "missing")
    with pytest.raises(onesum.CredentialError, match="trainer_keys"):
        assign_model(trust, cluster.trainer_key_path.with_name("enrolment.key"))


def test_a_bounded_round_reports_clipping_and_certifies_its_model(tmp_path: Path) -> None:
    small, large = ({"weight": np.full((2, 3), value, np.float32)} for value in (1e-4, 1))
    schema = onesum.Schema(small, clip=1, max_weight=1, noise_multiplier=0, clip_norm=0.01)
    with onesum.LocalCluster(
        schema, round_seconds=ROUND_SECONDS, min_member_count=1_001
    ) as cluster:
        client, devices = cluster.client, cluster.enroll_devices(1_001)
        assert client.trust.min_member_count == 1_001
        digest = client.assign_model(1, MODEL)
        updates = [
            schema.encode(large if index < 2 else small, weight=1, device=device, model=MODEL)
            for index, device in enumerate(devices)
        ]
        with pytest.raises(onesum.InvalidUpdateError, match="was encoded"):
            client.submit(devices[0], updates[0], model=b"file")
        upload = client.prepare_upload(devices[0], updates[0], client.fetch_open_round())
        receipts = [client.upload(upload), *submit_all(client, devices[1:], updates[1:])]
        client.audit_round(cluster.close_round(), bundle_directory=tmp_path / "bundle")

    assert upload.is_clipped
    assert [receipt.is_clipped for receipt in receipts] == [True] * 2 + [False] * 999
    assert pickle.loads(pickle.dumps(receipts[0])).is_clipped
    assert onesum.Receipt(bytes(receipts[0])).is_clipped is None
    result = onesum.verify_bundle(tmp_path / "bundle", client.trust, receipt=receipts[0])
    assert (result.model_digest, schema.decode(result).total_weight) == (digest, 1_001)
    expected_mean = (2 * 0.01 / 6**0.5 + 999 * 1e-4) / 1_001
    np.testing.assert_allclose(schema.decode(result).tensors["weight"], expected_mean, rtol=1e-5)
    (tmp_path / "bundle/result.bin").unlink()
    with pytest.raises(onesum.OnesumError, match=r"result\.bin"):
        onesum.verify_bundle(tmp_path / "bundle", client.trust)
