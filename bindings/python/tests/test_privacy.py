"""Noise, metrics and budgets through a real round, and the accountant against dp-accounting."""

import dp_accounting
import numpy as np
import pytest
from support import ROUND_SECONDS, submit_all

import onesum

MODEL = {"weight": np.zeros(5_000, np.float32)}
CLIP_NORM = 3.0
NOISE_MULTIPLIER = 2.0
SCHEMA = onesum.Schema(
    MODEL,
    clip=1,
    max_weight=1,
    clip_norm=CLIP_NORM,
    noise_multiplier=NOISE_MULTIPLIER,
    min_member_count=1_010,
    metrics={"loss": 4, "example_count": 200},
)


def encode_update(device, value):
    tensors = {"weight": np.full(5_000, value, np.float32)}
    metrics = {"loss": 3, "example_count": 50}
    return SCHEMA.encode(tensors, weight=1, device=device, model=None, metrics=metrics)


def test_a_round_has_the_stated_noise_and_counts_against_each_budget():
    with onesum.LocalCluster(SCHEMA, round_seconds=ROUND_SECONDS, has_models=False) as cluster:
        client, devices = cluster.client, cluster.enroll_devices(1_010)
        guarantee = SCHEMA.compute_guarantee(1)
        devices[0].set_privacy_budget(1.5 * guarantee.zcdp)
        updates = [encode_update(device, 0.02) for device in devices[:-10]]
        updates += [encode_update(device, np.nan) for device in devices[-10:]]
        assert updates[0].invalid_reason is None
        assert "NaN" in updates[-1].invalid_reason
        submit_all(client, devices, updates)
        result = client.fetch_result(cluster.close_round())

        np.testing.assert_array_equal(result.sum, np.sum([update.values for update in updates], 0))
        mean = SCHEMA.decode(result)
        # Each tolerance is at least six standard deviations.
        assert mean.total_weight == pytest.approx(1_000, abs=100)
        weighted_sum = mean.tensors["weight"] * mean.total_weight
        assert weighted_sum.mean() == pytest.approx(20, abs=0.6)
        assert weighted_sum.std() == pytest.approx(NOISE_MULTIPLIER * CLIP_NORM, rel=0.07)
        assert mean.metrics["loss"] == pytest.approx(3, abs=0.5)
        assert mean.metrics["example_count"] == pytest.approx(50, abs=21)

        assert devices[0].compute_spent_privacy().zcdp == pytest.approx(guarantee.zcdp)
        with pytest.raises(onesum.PrivacyBudgetError, match="above its budget"):
            client.submit(devices[0], encode_update(devices[0], 0.01))

        # Repeated tensors leave only their noise in a second round.
        devices[0].set_privacy_budget(2 * guarantee.zcdp)
        receipts = submit_all(client, devices, [encode_update(device, 0.02) for device in devices])
        assert [receipt.is_repeated for receipt in receipts] == [True] * 1_000 + [False] * 10
        result = client.fetch_result(cluster.close_round())
        # The rotated floats come first. Two encodings of the same tensors differ by their noise.
        noise = result.sum[:5_000]
        first_sum = np.sum([update.values[:5_000] for update in updates], 0)
        other_sum = np.sum([encode_update(device, 0.02).values[:5_000] for device in devices], 0)
        noise_difference = first_sum - other_sum
        assert noise.std() == pytest.approx(noise_difference.std() / 2**0.5, rel=0.1)
        assert abs(np.corrcoef(noise, noise_difference)[0, 1]) < 0.1
        assert SCHEMA.decode(result).total_weight == 0

        copy_path = cluster.directory / "copy.json"
        copy_path.write_bytes(devices[1].path.read_bytes())
        copy = onesum.Device(copy_path)
        copy.set_privacy_budget(100)
        update, token = encode_update(copy, 0.03), copy.begin_training()
        with pytest.raises(onesum.PrivacyBudgetError, match="renew_privacy_budget"):
            client.submit(copy, update, training_token=token)
        copy.renew_privacy_budget()
        assert not client.submit(copy, update, training_token=token).is_repeated


def test_any_excess_weight_counts_as_max_weight(device):
    schema = onesum.Schema(MODEL, clip=1, max_weight=3, clip_norm=1, noise_multiplier=0.001)
    update = schema.encode(MODEL, weight=2**32, device=device, model=None)
    assert schema.decode_sum(update.values.astype(np.int64), model=None).total_weight == 3


def test_a_task_cannot_have_another_min_member_count_than_its_noise():
    with pytest.raises(onesum.SchemaError, match="min_member_count is 1000"):
        onesum.LocalCluster(SCHEMA, min_member_count=1_000)


@pytest.mark.parametrize("noise_multiplier", [0.7, 5, 20])
@pytest.mark.parametrize("round_count", [1, 45])
def test_epsilon_agrees_with_dp_accounting(noise_multiplier, round_count):
    schema = onesum.Schema(
        MODEL, clip=1, max_weight=10, clip_norm=1, noise_multiplier=noise_multiplier
    )
    guarantee = schema.compute_guarantee(round_count, dishonest_share=0.1)
    # The tensors and the weight are two Gaussian mechanisms, with the noise of 90% of the members.
    honest_multiplier = noise_multiplier * 0.9**0.5
    events = [dp_accounting.GaussianDpEvent(factor * honest_multiplier) for factor in (1, 8)]
    event = dp_accounting.SelfComposedDpEvent(dp_accounting.ComposedDpEvent(events), round_count)
    orders = 1 + np.geomspace(0.02, 1_000, 5_000)
    for delta in (1e-5, 1e-10):
        epsilon = guarantee.compute_epsilon(delta)
        expected = dp_accounting.rdp.RdpAccountant(orders).compose(event).get_epsilon(delta)
        # Rounding adds under 0.4% to the zCDP.
        assert expected <= epsilon <= 1.004 * expected
        same_zcdp = dp_accounting.rdp.RdpAccountant(orders)
        same_zcdp.compose(dp_accounting.ZCDpEvent(guarantee.zcdp))
        assert epsilon == pytest.approx(same_zcdp.get_epsilon(delta), rel=1e-5)


def test_the_documented_settings_stay_within_a_zcdp_of_1():
    schema = onesum.Schema(
        {"model": np.zeros(2_000_000, np.float32)},
        clip=1,
        max_weight=1,
        clip_norm=1,
        noise_multiplier=5,
        min_member_count=20_000,
        metrics={"loss": 20, "is_clipped": 1},
    )
    assert schema.compute_guarantee(45).zcdp <= 1 < schema.compute_guarantee(46).zcdp
