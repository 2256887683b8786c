"""What several test modules need."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import onesum

REPOSITORY_DIRECTORY = Path(__file__).parents[3]
DIMENSION = 24

# Tests close their rounds, so none depends on how fast the machine is.
ROUND_SECONDS = 3_600
THREAD_COUNT = 32
POLL_SECONDS = 0.1

Array = NDArray[Any]


def copy_misaligned(array: Array) -> Array:
    return np.frombuffer(b"\0" + array.tobytes(), array.dtype, offset=1).reshape(array.shape)


# Each returns an equal array with another memory layout.
LAYOUTS: dict[str, Callable[[Array], Array]] = {
    "big-endian": lambda array: array.astype(array.dtype.newbyteorder(">")),
    "fortran": lambda array: array.copy(order="F"),
    "strided": lambda array: np.stack([array, array], axis=-1)[..., 0],
    "reversed": lambda array: np.flip(np.flip(array).copy()),
    "misaligned": copy_misaligned,
}


@dataclass(frozen=True)
class PublishedRound:
    number: int
    devices: list[onesum.Device]
    updates: NDArray[np.int32]
    receipts: list[onesum.Receipt]


def is_member(client: onesum.Client, device: onesum.Device) -> bool:
    return client.fetch_receipt(client.fetch_open_round().round_number, device) is not None


def submit_all(
    client: onesum.Client,
    devices: Sequence[onesum.Device],
    updates: Sequence[Array | onesum.EncodedUpdate],
) -> list[onesum.Receipt]:
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        return list(executor.map(client.submit, devices, updates))
