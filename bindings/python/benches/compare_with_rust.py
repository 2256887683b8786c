"""Times the installed package and the Rust client alternately, against one local cluster.

It needs Linux and a release build. Each line of output has the medians of one operation.
Memory is the peak growth of the resident set during one call. Set MALLOC_MMAP_THRESHOLD_=131072 to
measure it, or glibc reuses the pages of the call before.
"""

import argparse
import multiprocessing
import os
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import onesum

ROUND_SECONDS = 3_600
SUBMITTING_THREAD_COUNT = 32
RUST_COMMAND = ["cargo", "run", "--quiet", "--release", "--example", "time_rust_client", "--"]

Seconds = list[float]  # Wall time and CPU time.


class PythonSide:
    def __init__(self, client: onesum.Client, update: NDArray[np.int32]) -> None:
        self._client = client
        self._update = update
        self._open_round = client.fetch_open_round()

    def time_operation(self, operation: str, device: onesum.Device) -> Seconds:
        receipt = self._client.fetch_receipt(1, device)
        operations: dict[str, Callable[[], object]] = {
            "prepare": partial(self._client.prepare_upload, device, self._update, self._open_round),
            "submit": partial(self._client.submit, device, self._update),
            "verify": partial(self._client.fetch_result, 1, receipt=receipt),
        }
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        operations[operation]()
        return [time.perf_counter() - start_time, time.process_time() - start_cpu_time]


class RustSide:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        assert process.stdin is not None
        assert process.stdout is not None
        self._input, self._output = process.stdin, process.stdout

    def time_operation(self, operation: str, device: onesum.Device) -> Seconds:
        print(operation, device.path, file=self._input, flush=True)
        return [float(word) for word in self._output.readline().split()]


def read_peak_megabytes(process_id: int) -> float:
    status = Path(f"/proc/{process_id}/status").read_text("utf-8")
    return int(status.partition("VmHWM:")[2].split()[0]) * 1_024 / 1e6


def measure_call(process_id: int, time_call: Callable[[], Seconds]) -> list[float]:
    """Returns the wall and CPU milliseconds and the megabytes of a call in `process_id`."""
    Path(f"/proc/{process_id}/clear_refs").write_bytes(b"5")  # Resets the peak.
    start_megabytes = read_peak_megabytes(process_id)
    milliseconds = [1_000 * seconds for seconds in time_call()]
    return [*milliseconds, read_peak_megabytes(process_id) - start_megabytes]


def fill_round(client: onesum.Client, members: list[onesum.Device], update_path: Path) -> None:
    with ThreadPoolExecutor(SUBMITTING_THREAD_COUNT) as executor:
        list(executor.map(partial(client.submit, update=np.load(update_path)), members))


def compare_clients(cluster: onesum.LocalCluster, repeat_count: int) -> None:
    client, update_path = cluster.client, cluster.directory / "update.npy"
    dimension = client.trust.dimension
    update = np.random.default_rng(0).integers(-(2**31), 2**31, dimension, np.int32)
    np.save(update_path, update)
    members = cluster.enroll_devices(onesum.MIN_MEMBER_COUNT)
    # In this process it would warm up the allocator of only one side.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        executor.submit(fill_round, client, members, update_path).result()
    cluster.close_round()

    with subprocess.Popen(
        [*RUST_COMMAND, cluster.trust_path, update_path, *client.urls],
        cwd=Path(__file__).parent,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        sides: list[PythonSide | RustSide] = [PythonSide(client, update), RustSide(process)]
        # Cores of a virtual machine differ in speed by more than the two sides do.
        sides[1].time_operation("verify", members[0])  # Both runtimes start before they are pinned.
        all_cores = os.sched_getaffinity(0)
        process_ids = [os.getpid(), process.pid]
        for process_id in process_ids:
            os.sched_setaffinity(process_id, {max(all_cores)})
        for operation in ["prepare", "submit", "verify"]:
            samples: list[list[list[float]]] = [[], []]
            # Each side goes first equally often.
            for side_index in [0, 1, 1, 0] * (repeat_count // 2):
                device = members[0] if operation == "verify" else cluster.enroll_devices(1)[0]
                time_call = partial(sides[side_index].time_operation, operation, device)
                samples[side_index].append(measure_call(process_ids[side_index], time_call))
            (*python_ms, python_mb), (*rust_ms, rust_mb) = np.median(samples, axis=1)
            columns = [
                f"{clock}: Python {python:7.2f} ms, Rust {rust:7.2f} ms, ratio {python / rust:.2f}"
                for clock, python, rust in zip(["wall", "CPU"], python_ms, rust_ms, strict=True)
            ]
            columns.append(f"memory: Python {python_mb:.1f} MB, Rust {rust_mb:.1f} MB")
            print(f"{dimension:>9,} {operation:<7}", *columns, sep=" | ", flush=True)
        os.sched_setaffinity(0, all_cores)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dimensions", type=int, nargs="+", default=[1_000, 2_000_000])
    parser.add_argument("--repeats", type=int, default=100)
    arguments = parser.parse_args()
    for dimension in arguments.dimensions:
        with onesum.LocalCluster(
            dimension, round_seconds=ROUND_SECONDS, has_models=False
        ) as cluster:
            compare_clients(cluster, arguments.repeats)


if __name__ == "__main__":
    main()
