"""An attack that reads from a sum of embeddings whether each device typed its rare word.

It is as strong as the clip allows. A word takes all of its device's norm, in a value that no other
device changes, and the attacker knows the noise of 5% of the members. Comparing what remains with
half of the clip is then the likelihood-ratio test, which no test beats.
"""

import numpy as np
import pytest
from support import ROUND_SECONDS, submit_all

import onesum

MEMBER_COUNT = onesum.MIN_MEMBER_COUNT
DISHONEST_COUNT = MEMBER_COUNT // 20
SHAPE = (MEMBER_COUNT, 4)


def build_schema(noise_multiplier):
    model = {"embedding": np.zeros(SHAPE, np.float32)}
    return onesum.Schema(
        model, clip=1, clip_norm=1, max_weight=1, noise_multiplier=noise_multiplier
    )


def encode_words(schema, devices, has_typed):
    def encode_word(index, device):
        embedding = np.zeros(SHAPE, np.float32)
        embedding[index, 0] = 5 * has_typed[index]
        return schema.encode({"embedding": embedding}, weight=1, device=device, model=None)

    return [encode_word(index, device) for index, device in enumerate(devices)]


def measure_accuracy(schema, total, updates, has_typed):
    """Returns the share of honest devices about which the attacker is right."""
    known = np.sum([update.values for update in updates[:DISHONEST_COUNT]], axis=0)
    mean = schema.decode_sum(total - known, model=None)
    guesses = mean.tensors["embedding"][:, 0] * mean.total_weight > 0.5
    return np.mean((guesses == has_typed)[DISHONEST_COUNT:])


def compute_max_accuracy(schema):
    """zCDP bounds the Kullback-Leibler divergence, and Pinsker's inequality the advantage."""
    return 0.5 + np.sqrt(schema.compute_guarantee(1, dishonest_share=0.05).zcdp / 2) / 2


@pytest.mark.parametrize("noise_multiplier", [0, 5])
def test_a_published_sum_reveals_the_words_only_without_noise(noise_multiplier):
    schema = build_schema(noise_multiplier)
    has_typed = np.random.default_rng(0).random(MEMBER_COUNT) < 0.5
    with onesum.LocalCluster(schema, round_seconds=ROUND_SECONDS, has_models=False) as cluster:
        devices = cluster.enroll_devices(MEMBER_COUNT)
        updates = encode_words(schema, devices, has_typed)
        submit_all(cluster.client, devices, updates)
        total = cluster.client.fetch_result(cluster.close_round()).sum
    accuracy = measure_accuracy(schema, total, updates, has_typed)
    if noise_multiplier == 0:
        assert accuracy == 1
    else:
        # One round gives a standard deviation of 0.016.
        assert accuracy < compute_max_accuracy(schema) + 0.08


def test_the_attack_comes_close_to_the_guarantee_and_does_not_exceed_it(device):
    schema, random, accuracies = build_schema(1), np.random.default_rng(1), []
    for _ in range(20):
        has_typed = random.random(MEMBER_COUNT) < 0.5
        updates = encode_words(schema, [device] * MEMBER_COUNT, has_typed)
        total = np.sum([update.values for update in updates], axis=0)
        accuracies.append(measure_accuracy(schema, total, updates, has_typed))
    # Against the Gaussian mechanism the best accuracy is 0.696. The standard deviation is 0.0033.
    assert np.mean(accuracies) == pytest.approx(0.696, abs=0.02)
    assert np.mean(accuracies) < compute_max_accuracy(schema)
