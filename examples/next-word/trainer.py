"""The trainer: applies each round's mean, and publishes the model for a coming round.

It can be killed at any time. It saves its state before it publishes, and publishing can be repeated.
"""

import argparse
import json
import sys
from pathlib import Path

import numpy as np

import onesum
from model import ServerOptimizer, Tensors

SETTINGS = json.dumps({"learning_rate": 0.1})


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state", type=Path, help="an .npz file from save_state, which is updated")
    parser.add_argument("--schema", type=Path, required=True)
    parser.add_argument("--trust", type=Path, required=True)
    parser.add_argument("--trainer-key", type=Path, required=True)
    parser.add_argument("--url", action="append", required=True)
    parser.add_argument("--lead", type=int, default=3, help="round N's result is in model N + LEAD")
    return parser.parse_args()


def save_state(path: Path, optimizer: ServerOptimizer, next_round_number: int) -> None:
    """Replaces the file atomically."""
    temporary_path = path.with_suffix(".new.npz")
    arrays = {**optimizer.export_state(), "next_round_number": np.array(next_round_number)}
    np.savez(temporary_path, allow_pickle=False, **arrays)
    temporary_path.replace(path)


def load_state(path: Path) -> tuple[ServerOptimizer, int]:
    with np.load(path) as file:
        arrays = dict(file)
    next_round_number = int(arrays.pop("next_round_number"))
    return ServerOptimizer.from_state(arrays), next_round_number


def publish_model(client: onesum.Client, model: Tensors, round_numbers: range) -> None:
    """Gives `model` to each of the rounds that has none yet."""
    file = onesum.ModelFile(model, settings=SETTINGS)
    schedule = client.fetch_schedule()
    for number in round_numbers:
        if number >= schedule.open_round_number and number not in schedule.model_digests:
            client.publish_model(number, file)


def main() -> None:
    arguments = parse_arguments()
    client = onesum.Client(arguments.trust, arguments.url, trainer_key=arguments.trainer_key)
    schema = onesum.Schema.from_json(arguments.schema.read_text("utf-8"))
    optimizer, number = load_state(arguments.state)
    results = client.follow_results(number)
    while True:
        publish_model(client, optimizer.model, range(number, number + arguments.lead))
        try:
            result = next(results)
        except onesum.ResultExpiredError as error:
            print(f"trainer: skipping round {number}: {error}", file=sys.stderr, flush=True)
            number += 1
            results = client.follow_results(number)
            continue
        if result.abort_reason is None:
            mean = schema.decode(result)
            optimizer.apply_change(mean.tensors)
            print(f"trainer: round {number}: {mean.metrics}", file=sys.stderr, flush=True)
        number = result.next_round_number
        save_state(arguments.state, optimizer, number)


if __name__ == "__main__":
    main()
