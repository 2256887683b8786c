"""Weighted averaging of a model through real rounds, with the faults seen in similar systems."""

import http.client
from collections.abc import Iterator
from contextlib import closing
from urllib.parse import urlsplit

import numpy as np
import pytest
from support import ROUND_SECONDS, Array, PublishedRound, submit_all

import onesum

MAX_WEIGHT = 60_000
CLIP = 4.0


def draw_model(random: np.random.Generator) -> dict[str, Array]:
    """Has parameters, a buffer and an integer scalar, as a model with batch normalization does."""
    return {
        "linear.weight": random.uniform(-CLIP, CLIP, (3, 5)).astype(np.float32),
        "linear.bias": np.full(3, CLIP, np.float32),
        "norm.running_mean": random.uniform(-1, 1, 3).astype(np.float32),
        "norm.num_batches_tracked": np.array(random.integers(2**55)),
    }


MODEL = draw_model(np.random.default_rng(0))
SCHEMA = onesum.Schema(MODEL, clip=CLIP, max_weight=MAX_WEIGHT, noise_multiplier=0)


@pytest.fixture(scope="module")
def model_cluster() -> Iterator[onesum.LocalCluster]:
    with onesum.LocalCluster(SCHEMA, round_seconds=ROUND_SECONDS, has_models=False) as cluster:
        yield cluster


@pytest.mark.parametrize("member_count", [1_000, 1_037])
def test_the_mean_is_right_for_large_weights_and_a_disconnected_device(
    model_cluster: onesum.LocalCluster, member_count: int
) -> None:
    client, random = model_cluster.client, np.random.default_rng(member_count)
    dropout, *devices = model_cluster.enroll_devices(member_count + 1)
    models = [draw_model(random) for _ in devices]
    weights = random.integers(MAX_WEIGHT - 100, MAX_WEIGHT, member_count, endpoint=True).tolist()
    updates = [
        SCHEMA.encode(model, weight=weight, device=device, model=None)
        for model, weight, device in zip(models, weights, devices, strict=True)
    ]

    lost_update = SCHEMA.encode(MODEL, weight=MAX_WEIGHT, device=dropout, model=None)
    upload = client.prepare_upload(dropout, lost_update, client.fetch_open_round())
    headers = {**dict(upload.headers), "content-length": str(len(upload.body))}
    assert "onesum-receipt-keys" in headers
    with closing(http.client.HTTPConnection(urlsplit(client.urls[0]).netloc)) as connection:
        # The connection stays silent, one byte short, until the round has published.
        connection.request("PUT", upload.path, upload.body[:-1], headers)
        submit_all(client, devices, updates)
        result = client.fetch_result(model_cluster.close_round())

    assert result.member_count == member_count
    np.testing.assert_array_equal(result.sum, np.sum([update.values for update in updates], axis=0))
    mean = SCHEMA.decode(result)
    assert mean.total_weight == sum(weights)
    assert [(name, tensor.dtype, tensor.shape) for name, tensor in mean.tensors.items()] == [
        (name, tensor.dtype, tensor.shape) for name, tensor in MODEL.items()
    ]
    for name in ["linear.weight", "linear.bias", "norm.running_mean"]:
        expected = np.average([model[name].astype(float) for model in models], 0, weights)
        np.testing.assert_allclose(mean.tensors[name], expected, rtol=1e-7, atol=1e-8)
    counters = [int(model["norm.num_batches_tracked"]) for model in models]
    weighted_total = sum(map(int.__mul__, counters, weights))
    error = int(mean.tensors["norm.num_batches_tracked"]) * mean.total_weight - weighted_total
    assert 2 * abs(error) <= mean.total_weight


def test_another_model_version_is_refused_before_the_upload(
    model_cluster: onesum.LocalCluster,
) -> None:
    client, (device,) = model_cluster.client, model_cluster.enroll_devices(1)
    model = {**MODEL, "linear.weight": MODEL["linear.weight"].T}
    schema = onesum.Schema(model, clip=CLIP, max_weight=MAX_WEIGHT, noise_multiplier=0)
    assert schema.dimension == client.trust.dimension
    with pytest.raises(onesum.SchemaMismatchError, match=SCHEMA.digest):
        client.submit(device, schema.encode(model, weight=1, device=device, model=None))
    assert client.fetch_receipt(client.fetch_open_round().round_number, device) is None


def test_a_result_of_another_task_is_not_decoded(
    client: onesum.Client, published_round: PublishedRound
) -> None:
    with pytest.raises(onesum.SchemaMismatchError, match="no schema"):
        SCHEMA.decode(client.fetch_result(published_round.number))
