"""Trains a next-word model through local onesum clusters: plain, private, and private under attack."""

import argparse
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import onesum
from corpus import Corpus, load_corpus
from device import OVERSIZE_FACTOR, Report, compute_checksum
from fleet import MAX_EXAMPLE_COUNT, Fleet
from model import compute_loss, create_model
from plot import save_plot

DEVICE_COUNT = 1_600
CLIP_NORM = 0.05
METRIC_CLIPS = {"loss": 10.0, "example_count": MAX_EXAMPLE_COUNT, "is_clipped": 1.0}
DELTA = 1e-6

# Each round is closed once its devices have finished, so the deadline only has to be late enough.
ROUND_SECONDS = 3_600
MODEL_TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class Variant:
    label: str
    has_noise: bool
    hostile_share: float = 0.0


VARIANTS = {
    "plain": Variant("plain", has_noise=False),
    "private": Variant("private", has_noise=True),
    "attacked": Variant(f"private; 5% send {OVERSIZE_FACTOR} times the bound", True, 0.05),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--rounds", type=int, default=20, help="number of rounds")
    parser.add_argument("--lead", type=int, default=3, help="round N's result is in model N + LEAD")
    parser.add_argument("--noise-multiplier", type=float, default=3.5, help="of private variants")
    parser.add_argument("--vocabulary-size", type=int, default=1_000, help="number of words")
    parser.add_argument("--width", type=int, default=32, help="embedding and hidden layer size")
    parser.add_argument("--cores", type=int, default=os.cpu_count(), help="processes for devices")
    parser.add_argument("--plot", type=Path, default=Path("loss.png"), help="the file to write")
    return parser.parse_args()


@contextmanager
def run_trainer(cluster: onesum.LocalCluster, lead: int) -> Iterator[None]:
    """Runs trainer.py until the block ends, and then kills it."""
    command = [sys.executable, str(Path(__file__).with_name("trainer.py")), f"--lead={lead}"]
    command += [f"--url={url}" for url in cluster.client.urls]
    with subprocess.Popen(command, cwd=cluster.directory) as process:
        try:
            yield
        finally:
            process.kill()


def fetch_model(client: onesum.Client, round_number: int) -> onesum.ModelFile:
    """Waits until the trainer has published the round's model."""
    deadline = time.monotonic() + MODEL_TIMEOUT_SECONDS
    while (digest := client.fetch_schedule().model_digests.get(round_number)) is None:
        if time.monotonic() > deadline:
            sys.exit(f"the trainer has published no model for round {round_number}")
        time.sleep(0.1)
    return client.fetch_model(round_number, digest)


def check_round(result: onesum.RoundResult, reports: list[Report]) -> None:
    """Exits unless the members are the receipted devices, and the sum is that of their updates."""
    if sorted(result.member_ids or []) != sorted(filter(None, (r.member_id for r in reports))):
        sys.exit(f"the members of round {result.round_number} are not the receipted devices")
    if compute_checksum(result.sum) != sum(report.checksum for report in reports) % 2**64:
        sys.exit(f"the sum of round {result.round_number} is not that of the honest updates")


def verify_model(cluster: onesum.LocalCluster, model: onesum.ModelFile) -> None:
    """Raises unless `model` follows from the certified sums."""
    (cluster.directory / "final.safetensors").write_bytes(model.to_bytes())
    command = [sys.executable, "-m", "onesum", "verify-model", "final.safetensors"]
    command += ["--archive=lineage", "--trust=trust.toml"]
    subprocess.run(command, cwd=cluster.directory, stdout=sys.stderr, check=True)


def train_variant(name: str, corpus: Corpus, arguments: argparse.Namespace) -> list[float]:
    """Returns the held-out loss before training, and after each round."""
    variant, random = VARIANTS[name], np.random.default_rng(0)
    model = create_model(arguments.vocabulary_size, arguments.width, random)
    schema = onesum.Schema(
        model,
        clip=CLIP_NORM,
        clip_norm=CLIP_NORM,
        max_weight=1,
        noise_multiplier=arguments.noise_multiplier if variant.has_noise else 0,
        metrics=METRIC_CLIPS,
    )
    losses = [compute_loss(model, corpus.held_out_passages)]
    with onesum.LocalCluster(schema, round_seconds=ROUND_SECONDS) as cluster, ExitStack() as stack:
        client, devices = cluster.client, cluster.enroll_devices(DEVICE_COUNT)
        if variant.has_noise:
            guarantee = schema.compute_guarantee(arguments.rounds)
            epsilon = guarantee.compute_epsilon(DELTA)
            print_record(variant=name, zcdp=guarantee.zcdp, epsilon=epsilon, delta=DELTA)
            for device in devices:
                device.set_privacy_budget(guarantee.zcdp)
        (cluster.directory / "schema.json").write_text(schema.to_json(), "utf-8")
        (cluster.directory / "initial.safetensors").write_bytes(onesum.ModelFile(model).to_bytes())
        fleet = Fleet(client, schema, devices, corpus.device_passages, arguments.cores)
        stack.enter_context(closing(fleet))
        trainer = stack.enter_context(ExitStack())
        trainer.enter_context(run_trainer(cluster, arguments.lead))
        fetch_model(client, 1)
        for number in range(1, arguments.rounds + 1):
            reports = fleet.run_round(random, variant.hostile_share)
            result = client.audit_round(cluster.close_round())
            check_round(result, reports)
            if number == arguments.rounds // 2:
                trainer.close()
                trainer.enter_context(run_trainer(cluster, arguments.lead))
            file = fetch_model(client, number + arguments.lead)
            losses.append(compute_loss(file.load_tensors(), corpus.held_out_passages))
            refused_count = sum(report.is_refused for report in reports)
            counts = {"members": result.member_count, "refused": refused_count}
            print_record(variant=name, round=number, **counts, loss=round(losses[-1], 4))
        verify_model(cluster, file)
    return losses


def print_record(**fields: object) -> None:
    print(json.dumps(fields), flush=True)


def main() -> None:
    arguments = parse_arguments()
    corpus = load_corpus(arguments.vocabulary_size, DEVICE_COUNT)
    curves = {
        VARIANTS[name].label: train_variant(name, corpus, arguments) for name in arguments.variants
    }
    save_plot(curves, arguments.plot)


if __name__ == "__main__":
    main()
