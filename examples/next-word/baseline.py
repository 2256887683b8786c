"""Compares training on quantized updates, in `onesum.Simulation`, with training on exact means."""

import argparse
import json
import os
import tempfile
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from threadpoolctl import threadpool_limits

import onesum
from corpus import Corpus, load_corpus
from fleet import draw_examples
from model import Tensors, Tokens, compute_loss, create_model, train_on_device
from train import CLIP_NORM, DEVICE_COUNT, print_record
from trainer import OPTIMIZER, SETTINGS

DEVICE_LEARNING_RATE = json.loads(SETTINGS)["learning_rate"]


class ExactTrainer:
    """`OPTIMIZER` in NumPy, on the mean of clipped changes that are not quantized."""

    def __init__(self, model: Tensors) -> None:
        self.model = {name: tensor.copy() for name, tensor in model.items()}
        self._squares = {name: np.zeros(tensor.shape) for name, tensor in model.items()}
        self._step_count = 0

    def sum_changes(self, example_sets: list[Tokens]) -> Tensors:
        sums = {name: np.zeros_like(tensor) for name, tensor in self.model.items()}
        for examples in example_sets:
            change, _ = train_on_device(self.model, examples, DEVICE_LEARNING_RATE)
            change = {name: tensor.clip(-CLIP_NORM, CLIP_NORM) for name, tensor in change.items()}
            norm = float(np.linalg.norm([np.linalg.norm(tensor) for tensor in change.values()]))
            for name, tensor in change.items():
                sums[name] += tensor * min(1, CLIP_NORM / norm)
        return sums

    def run_round(self, example_sets: list[Tokens], thread_count: int = 1) -> None:
        shares = [example_sets[index::thread_count] for index in range(thread_count)]
        with ThreadPoolExecutor(thread_count) as executor:
            sums = list(executor.map(self.sum_changes, shares))
        self._step_count += 1
        for name in self.model:
            mean = np.sum([share[name] for share in sums], 0, np.float64) / len(example_sets)
            self._squares[name] += 0.01 * (np.square(mean) - self._squares[name])
            root_mean_square = np.sqrt(self._squares[name] / (1 - 0.99**self._step_count))
            self.model[name] += 0.015 * mean / (root_mean_square + 1e-7)


def train_quantized(
    model: Tensors, rounds: list[list[Tokens]], thread_count: int
) -> Iterator[Tensors]:
    """Yields the model after each round."""
    schema = onesum.Schema(
        model, clip=CLIP_NORM, clip_norm=CLIP_NORM, max_weight=1, noise_multiplier=0
    )
    print_record(dimension=schema.dimension, value_bits=schema.value_bits)
    example_sets = iter([examples for example_sets in rounds for examples in example_sets])

    def run_device(client: onesum.Client, device: onesum.Device) -> None:
        file = client.fetch_model(client.check_in(device))
        change, _ = train_on_device(file.load_tensors(), next(example_sets), DEVICE_LEARNING_RATE)
        client.submit(device, schema.encode(change, weight=1, device=device, model=file))

    with tempfile.TemporaryDirectory() as directory:
        trainer = onesum.Trainer(
            onesum.Simulation(
                schema, len(rounds[0]), run_device=run_device, thread_count=thread_count
            ),
            schema,
            state_directory=directory,
            initial_model=model,
            optimizer=OPTIMIZER,
            lead_round_count=1,
        )
        for _ in trainer.iterate_steps(len(rounds)):
            yield trainer.model.load_tensors()


def draw_round(corpus: Corpus, member_count: int, random: np.random.Generator) -> list[Tokens]:
    passages: Iterable[Tokens] = random.permutation(corpus.device_passages)[:member_count]
    return [draw_examples(passage, random) for passage in passages]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--rounds", type=int, default=20, help="number of rounds")
    parser.add_argument("--members", type=int, default=1_120, help="devices in each round")
    parser.add_argument("--vocabulary-size", type=int, default=10_218, help="number of words")
    parser.add_argument("--width", type=int, default=96, help="embedding and hidden layer size")
    parser.add_argument("--cores", type=int, default=os.cpu_count(), help="threads for devices")
    arguments = parser.parse_args()
    threadpool_limits(1)
    corpus, random = load_corpus(arguments.vocabulary_size, DEVICE_COUNT), np.random.default_rng(0)
    exact = ExactTrainer(create_model(arguments.vocabulary_size, arguments.width, random))
    rounds = [draw_round(corpus, arguments.members, random) for _ in range(arguments.rounds)]
    for index, model in enumerate(train_quantized(dict(exact.model), rounds, arguments.cores)):
        exact.run_round(rounds[index], arguments.cores)
        print_record(
            round=index + 1,
            loss=compute_loss(model, corpus.held_out_passages),
            exact_loss=compute_loss(exact.model, corpus.held_out_passages),
        )


if __name__ == "__main__":
    main()
