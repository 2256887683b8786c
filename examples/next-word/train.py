"""Trains a next-word model through a local onesum cluster, beside an unquantized baseline."""

import argparse
import json
import os
import time
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

import onesum
from corpus import load_corpus
from fleet import DROPOUT_RATE, MAX_EXAMPLE_COUNT, Fleet, PlainSums
from model import ServerOptimizer, compute_loss, create_model
from plot import save_plot

DEVICE_COUNT = 1_500
CLIP = 1.0

# It bounds what one device can do to the mean. The baseline does not clip, so it is generous.
CLIP_NORM = 10.0

# Each round is closed once its devices have finished, so the deadline only has to be late enough.
ROUND_SECONDS = 3_600


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--rounds", type=int, default=30, help="number of rounds")
    parser.add_argument("--vocabulary-size", type=int, default=7_600, help="number of words")
    parser.add_argument("--width", type=int, default=128, help="embedding and hidden layer size")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)), help="to train")
    parser.add_argument("--plot", type=Path, default=Path("loss.png"), help="output image")
    return parser.parse_args()


def check_result(result: onesum.RoundResult, sums: PlainSums, model_digest: str | None) -> None:
    """Checks the model, that the members are the receipted devices, and that their sum is exact."""
    np.testing.assert_equal(result.model_digest, model_digest)
    receipted_ids = sorted(receipt.device_id for receipt in sums.receipts)
    np.testing.assert_equal(sorted(result.member_ids or []), receipted_ids)
    np.testing.assert_array_equal(result.sum, sums.quantized_sum, strict=True)


def main() -> None:
    arguments = parse_arguments()
    random = np.random.default_rng(0)
    corpus = load_corpus(arguments.vocabulary_size, DEVICE_COUNT)
    model = create_model(arguments.vocabulary_size, arguments.width, random)
    secure, baseline = ServerOptimizer(model), ServerOptimizer(model)
    losses = [compute_loss(model, corpus.held_out_passages)]
    baseline_losses = losses.copy()
    parameter_count = sum(tensor.size for tensor in model.values())
    title = f"{parameter_count:,} parameters, {DEVICE_COUNT:,} devices, {DROPOUT_RATE:.0%} dropouts"

    # The default of 26 bits uploads less, but does not match the baseline's loss to the last digit.
    schema = onesum.Schema(
        model,
        clip=CLIP,
        clip_norm=CLIP_NORM,
        max_weight=MAX_EXAMPLE_COUNT,
        noise_multiplier=0,
        value_bits=32,
    )
    with onesum.LocalCluster(schema, round_seconds=ROUND_SECONDS) as cluster:
        fleet = Fleet(cluster, schema, corpus.device_passages, arguments.cores)
        for _ in range(arguments.rounds):
            start_time = time.monotonic()
            round_number = cluster.client.fetch_open_round().round_number
            model_digest = cluster.client.assign_model(round_number, secure.model)
            sums = fleet.run_round(secure.model, baseline.model, random)
            result = cluster.client.audit_round(cluster.close_round())
            check_result(result, sums, model_digest)
            secure.apply_change(schema.decode(result).tensors)
            baseline.apply_change(sums.compute_unquantized_mean())

            losses.append(compute_loss(secure.model, corpus.held_out_passages))
            baseline_losses.append(compute_loss(baseline.model, corpus.held_out_passages))
            report = {
                "round": result.round_number,
                "members": result.member_count,
                "clipped_values": sums.clipped_count,
                "loss": round(losses[-1], 6),
                "baseline_loss": round(baseline_losses[-1], 6),
                "seconds": round(time.monotonic() - start_time, 1),
            }
            print(json.dumps(report), flush=True)
            save_plot(losses, baseline_losses, title, arguments.plot)


if __name__ == "__main__":
    # Devices run in parallel, so each multiplies its matrices on one core.
    with threadpool_limits(1):
        main()
