"""Runs simulated devices in worker processes, with their dropouts."""

import multiprocessing
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial

import numpy as np
from threadpoolctl import threadpool_limits

import onesum
from device import Behavior, Report, join_round
from model import Tokens, list_examples

DROPOUT_RATE = 0.3
MIN_EXAMPLE_COUNT = 128
MAX_EXAMPLE_COUNT = 512

# A device waits for its receipt without a core, so many share each process.
THREADS_PER_PROCESS = 32

Job = tuple[onesum.Device, Tokens, Behavior]


class Fleet:
    """One enrolled device for each passage."""

    def __init__(
        self,
        client: onesum.Client,
        schema: onesum.Schema,
        devices: Sequence[onesum.Device],
        passages: Tokens,
        process_count: int,
    ) -> None:
        self._run_jobs = partial(run_jobs, onesum.Client(client.trust, client.urls), schema)
        self._devices, self._passages = devices, passages
        self._process_count = process_count
        self._executor = ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))

    def run_round(self, random: np.random.Generator, hostile_share: float) -> list[Report]:
        """Returns once every device has a receipt, was refused or has dropped out."""
        example_sets = [draw_examples(passage, random) for passage in self._passages]
        behaviors = draw_behaviors(len(self._devices), hostile_share, random)
        jobs = list(zip(self._devices, example_sets, behaviors, strict=True))
        shares = [jobs[index :: self._process_count] for index in range(self._process_count)]
        return [report for share in self._executor.map(self._run_jobs, shares) for report in share]

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)


def run_jobs(client: onesum.Client, schema: onesum.Schema, jobs: list[Job]) -> list[Report]:
    with threadpool_limits(1), ThreadPoolExecutor(THREADS_PER_PROCESS) as executor:
        return list(executor.map(lambda job: join_round(client, schema, *job), jobs))


def draw_examples(passage: Tokens, random: np.random.Generator) -> Tokens:
    """Draws the text that a device has typed since the last round."""
    example_count = random.integers(MIN_EXAMPLE_COUNT, MAX_EXAMPLE_COUNT, endpoint=True)
    return random.permutation(list_examples(passage))[:example_count]


def draw_behaviors(
    device_count: int, hostile_share: float, random: np.random.Generator
) -> list[Behavior]:
    """A quarter of the dropouts disconnect during the upload. Of the rest, a share is hostile."""
    dropout_count = round(DROPOUT_RATE * device_count)
    hostile_count = round(hostile_share * (device_count - dropout_count))
    behaviors = [Behavior.DISCONNECTS_DURING_UPLOAD] * (dropout_count // 4)
    behaviors += [Behavior.NEVER_UPLOADS] * (dropout_count - len(behaviors))
    behaviors += [Behavior.EXCEEDS_THE_BOUND] * hostile_count
    behaviors += [Behavior.COMPLETES] * (device_count - len(behaviors))
    return [behaviors[index] for index in random.permutation(device_count)]
