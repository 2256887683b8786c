"""Simulated devices that train and upload, and the plain sums to compare onesum's result with."""

import enum
import http.client
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from urllib.parse import urlsplit

import numpy as np

import onesum
from model import Tensors, Tokens, list_examples, train_on_device

DROPOUT_RATE = 0.3
MIN_EXAMPLE_COUNT = 128
MAX_EXAMPLE_COUNT = 512

# A device waits for its receipt without a core, so several can share each one.
THREADS_PER_CORE = 8


class Behavior(enum.Enum):
    COMPLETES = enum.auto()
    NEVER_UPLOADS = enum.auto()
    DISCONNECTS_DURING_UPLOAD = enum.auto()


class PlainSums:
    """What a server that saw every update would compute. Only a simulation can know it."""

    def __init__(self, dimension: int, model: Tensors) -> None:
        self.receipts: list[onesum.Receipt] = []
        self.quantized_sum = np.zeros(dimension, np.int64)
        self.clipped_count = 0
        self._float_sums = {name: np.zeros(tensor.shape) for name, tensor in model.items()}
        self._total_weight = 0
        self._lock = threading.Lock()

    def add_quantized(self, update: onesum.EncodedUpdate, receipt: onesum.Receipt) -> None:
        with self._lock:
            self.receipts.append(receipt)
            self.quantized_sum += update.values
            self.clipped_count += sum(update.clipped_counts.values())

    def add_unquantized(self, change: Tensors, weight: int) -> None:
        weighted = {name: tensor * weight for name, tensor in change.items()}
        with self._lock:
            self._total_weight += weight
            for name, tensor in weighted.items():
                self._float_sums[name] += tensor

    def compute_unquantized_mean(self) -> Tensors:
        sums = self._float_sums.items()
        return {name: (total / self._total_weight).astype(np.float32) for name, total in sums}


class Fleet:
    """One enrolled device per passage. Each trains the secure model and the baseline alike."""

    def __init__(
        self, cluster: onesum.LocalCluster, schema: onesum.Schema, passages: Tokens, core_count: int
    ) -> None:
        self._client = cluster.client
        self._devices = cluster.enroll_devices(len(passages))
        self._schema = schema
        self._passages = passages
        self._cores = threading.Semaphore(core_count)
        self._thread_count = THREADS_PER_CORE * core_count

    def run_round(
        self, model: Tensors, baseline_model: Tensors, random: np.random.Generator
    ) -> PlainSums:
        """Runs every device in the open round, and returns once each that did not drop out has a receipt."""
        open_round = self._client.fetch_open_round()
        sums = PlainSums(self._schema.dimension, model)

        def run_device(device: onesum.Device, examples: Tokens, behavior: Behavior) -> None:
            if behavior is Behavior.NEVER_UPLOADS:
                return
            with self._cores:
                change = train_on_device(model, examples)
                update = self._schema.encode(
                    change, weight=len(examples), device=device, model=model
                )
                upload = self._client.prepare_upload(device, update, open_round)
                if behavior is Behavior.COMPLETES:
                    sums.add_unquantized(train_on_device(baseline_model, examples), len(examples))
            if behavior is Behavior.COMPLETES:
                sums.add_quantized(update, self._client.upload(upload))
            else:
                send_half_of_upload(self._client.urls[0], upload)

        example_sets = [draw_examples(passage, random) for passage in self._passages]
        behaviors = draw_behaviors(len(self._devices), random)
        with ThreadPoolExecutor(self._thread_count) as executor:
            list(executor.map(run_device, self._devices, example_sets, behaviors))
        return sums


def draw_examples(passage: Tokens, random: np.random.Generator) -> Tokens:
    """Draws the text that a device has typed since the last round. Its amount is the weight."""
    example_count = random.integers(MIN_EXAMPLE_COUNT, MAX_EXAMPLE_COUNT, endpoint=True)
    return random.permutation(list_examples(passage))[:example_count]


def draw_behaviors(device_count: int, random: np.random.Generator) -> list[Behavior]:
    """Chooses the dropouts. A quarter of them disconnect during the upload."""
    dropout_count = round(DROPOUT_RATE * device_count)
    behaviors = [Behavior.DISCONNECTS_DURING_UPLOAD] * (dropout_count // 4)
    behaviors += [Behavior.NEVER_UPLOADS] * (dropout_count - len(behaviors))
    behaviors += [Behavior.COMPLETES] * (device_count - dropout_count)
    return [behaviors[index] for index in random.permutation(device_count)]


def send_half_of_upload(url: str, upload: onesum.PreparedUpload) -> None:
    body = upload.body
    headers = {**dict(upload.headers), "content-length": str(len(body))}
    with closing(http.client.HTTPConnection(urlsplit(url).netloc)) as connection:
        connection.request("PUT", upload.path, body[: len(body) // 2], headers)
