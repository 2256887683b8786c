"""Times each feature through each interface, against one local cluster for each dimension.

It needs Linux, curl, a release build of the package, `scripts/build-mobile`, and
`cargo build --release --example time_features`. A cell has the median wall and CPU milliseconds of the
client. It is empty if the interface lacks the feature. Two further lines give the traffic of one phone's round.

The Rust and Kotlin sides are processes that read lines of `FEATURE ROUND DEVICE_FILE`, and answer each
with the wall and CPU seconds, or with an empty line.
"""

import argparse
import itertools
import resource
import shutil
import subprocess
import time
import tomllib
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np
from phone_bytes import CountingProxy

import onesum

DEVICE_FEATURES = ["check-in", "publish", "download", "encode", "encode-noise", "prepare", "submit"]
RESULT_FEATURES = ["check", "verify", "audit", "decode"]
TARGET_DIRECTORY = Path(__file__).parents[3] / "target"
ONESUM = TARGET_DIRECTORY / "release/onesum"
JAVA = TARGET_DIRECTORY / "mobile/java"
WORKERS: list[list[str | Path]] = [
    [TARGET_DIRECTORY / "release/examples/time_features"],
    [JAVA, "onesum.test.TimeFeatures"],
]

Seconds = list[float]  # Wall time and CPU time, or empty.
Timer = Callable[[str, int, onesum.Device], Seconds]


def time_call(call: Callable[[], object], who: int = resource.RUSAGE_SELF) -> Seconds:
    start_time, start_cpu_time = time.perf_counter(), sum(resource.getrusage(who)[:2])
    call()
    return [time.perf_counter() - start_time, sum(resource.getrusage(who)[:2]) - start_cpu_time]


def time_worker(
    process: subprocess.Popen[str], feature: str, round_number: int, device: onesum.Device
) -> Seconds:
    assert process.stdout is not None
    print(feature, round_number, device.path, file=process.stdin, flush=True)
    line = process.stdout.readline()
    assert line, f"{process.args!r} failed in {feature}"
    return [float(word) for word in line.split()]


class Benchmark:
    """One deployment, whose directory also has the inputs. The model is the update in 16 bits."""

    def __init__(self, dimension: int, max_weight: int, stack: ExitStack) -> None:
        floats = np.random.default_rng().standard_t(3, dimension - 1).astype(np.float32) / 1_000
        self.tensors = {"weights": floats}
        create_schema = partial(
            onesum.Schema, self.tensors, clip=1, clip_norm=5, max_weight=max_weight
        )
        self.schema = create_schema(noise_multiplier=0)
        self.noisy_schema = create_schema(noise_multiplier=1)
        self.model = onesum.ModelFile(self.tensors, dtype="float16")
        self.cluster = stack.enter_context(onesum.LocalCluster(self.schema, round_seconds=3_600))
        self.client, self.directory = self.cluster.client, self.cluster.directory
        self.client.publish_model(1, self.model)
        self.later_rounds = itertools.count(2)

        floats.tofile(self.directory / "tensor.bin")
        (self.directory / "model.safetensors").write_bytes(self.model.to_bytes())
        (self.directory / "update.safetensors").write_bytes(
            onesum.ModelFile(self.tensors).to_bytes()
        )
        (self.directory / "model-digest.txt").write_text(self.model.digest)
        (self.directory / "schema.json").write_text(self.schema.to_json())
        (self.directory / "noisy.json").write_text(self.noisy_schema.to_json())
        key_option = "--enrolment-key=authority/enrolment.key"
        self.time_command([ONESUM, "init", "noisy", "--schema=noisy.json", key_option])
        (self.directory / "noisy.json").replace(self.directory / "noisy/schema.json")

        workers = [
            subprocess.Popen(
                [*command, self.directory, *self.client.urls],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            for command in WORKERS
        ]
        rust, kotlin = (partial(time_worker, stack.enter_context(worker)) for worker in workers)
        self.timers: list[Timer] = [self.time_curl, self.time_cli, rust, self.time_python, kotlin]

    def time_command(self, command: Sequence[str | Path]) -> Seconds:
        run = partial(subprocess.run, command, cwd=self.directory, capture_output=True, check=True)
        return time_call(run, resource.RUSAGE_CHILDREN)

    def encode_update(self, schema: onesum.Schema, device: onesum.Device) -> onesum.EncodedUpdate:
        return schema.encode(self.tensors, weight=1, device=device, model=self.model)

    def time_curl(self, feature: str, round_number: int, device: onesum.Device) -> Seconds:
        """Times only the transfers: curl neither prepares nor verifies."""
        url = self.client.urls[0].rstrip("/")
        task_url = f"{url}/v2/tasks/{tomllib.loads(self.cluster.trust_path.read_text())['url_key']}"
        round_url = f"{task_url}/rounds/{round_number}"
        arguments = {
            "check-in": [f"{task_url}/check-in"],
            "download": [f"{round_url}/models/{self.model.digest}"],
            "verify": [f"{round_url}/{{outcome,sum}}"],
            "audit": [f"{round_url}/{{outcome,sum,members}}"],
        }.get(feature)
        if feature == "submit":
            update = self.encode_update(self.schema, device)
            upload = self.client.prepare_upload(device, update, self.client.fetch_open_round())
            (self.directory / "body").write_bytes(upload.body)
            arguments = [f"-H{name}: {value}" for name, value in upload.headers]
            arguments += ["-Tbody", url + upload.path]
        return self.time_command(["curl", "-sf", "-o/dev/null", *arguments]) if arguments else []

    def time_cli(self, feature: str, round_number: int, device: onesum.Device) -> Seconds:
        """`submit` also encodes, and `decode` also audits its bundle."""
        urls = " ".join(f"--url={url}" for url in self.client.urls)
        check_in = f"check-in {urls} --device={device.path} --training-seconds=0"
        arguments = {
            "check-in": check_in,
            "publish": f"publish-model model.safetensors {urls} --round={round_number} "
            "--trainer-key=authority/trainer.key",
            "download": f"{check_in} --model=download",
            "submit": f"submit update.safetensors {urls} --device={device.path} --receipt=receipt "
            "--schema=schema.json --model=model.safetensors",
            "check": f"check {round_number} {urls}",
            "audit": f"result {round_number} {urls} --output=bundle",
            "decode": "verify bundle --schema=schema.json --mean=mean.safetensors",
        }.get(feature)
        if arguments is None:
            return []
        return self.time_command([ONESUM, *arguments.split(), "--trust=trust.toml"])

    def time_python(self, feature: str, round_number: int, device: onesum.Device) -> Seconds:
        client = self.client
        if feature in ["prepare", "submit"]:
            update, open_round = self.encode_update(self.schema, device), client.fetch_open_round()
        if feature == "decode":
            result = client.fetch_result(round_number)
        calls: dict[str, Callable[[], object]] = {
            "check-in": lambda: client.check_in(device),
            "publish": lambda: client.publish_model(round_number, self.model),
            "download": lambda: client.fetch_model(round_number, self.model.digest),
            "encode": lambda: self.encode_update(self.schema, device),
            "encode-noise": lambda: self.encode_update(self.noisy_schema, device),
            "prepare": lambda: client.prepare_upload(device, update, open_round),
            "submit": lambda: client.submit(device, update),
            "check": lambda: client.check_round(round_number),
            "verify": lambda: client.fetch_result(round_number),
            "audit": lambda: client.audit_round(round_number),
            "decode": lambda: self.schema.decode(result),
        }
        return time_call(calls[feature])

    def create_device(self, directory_name: str) -> Path:
        """Uses the directory layout that Kotlin expects."""
        (self.directory / directory_name).mkdir()
        path = Path(self.cluster.enroll_devices(1)[0].path)
        return path.rename(self.directory / directory_name / "device.json")

    def time_sample(self, timer: Timer, feature: str) -> Seconds:
        path = self.create_device("state")
        round_number = next(self.later_rounds) if feature == "publish" else 1
        if feature == "submit":
            # An aggregator that has just committed would make this upload wait for its interval.
            time.sleep(1)
        seconds = timer(feature, round_number, onesum.Device(path))
        shutil.rmtree(path.parent)
        return seconds

    def print_row(self, feature: str, repeat_count: int) -> None:
        rows = [
            [self.time_sample(timer, feature) for timer in self.timers] for _ in range(repeat_count)
        ]
        medians = [1_000 * np.median(column, axis=0) for column in zip(*rows, strict=True)]
        cells = [" / ".join(f"{value:,.1f}" for value in median) for median in medians]
        print(f"| {self.schema.dimension:,}", feature, *cells, sep=" | ", end=" |\n", flush=True)

    def fill_round(self, thread_count: int) -> None:
        def submit_update(device: onesum.Device) -> None:
            self.client.submit(device, update, round_number=1)

        devices = self.cluster.enroll_devices(onesum.MIN_MEMBER_COUNT)
        update = self.encode_update(self.schema, devices[0])
        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(submit_update, devices))
        self.client.fetch_result(self.cluster.close_round())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dimensions", type=int, nargs="+", default=[1_000, 100_000, 20_000_000])
    # Each sample of `publish` takes one of the 64 rounds that can have a model.
    parser.add_argument("--repeats", type=int, choices=range(1, 13), default=9)
    parser.add_argument("--threads", type=int, default=32, help="that fill the round")
    parser.add_argument("--max-weight", type=int, default=1, help="a larger one needs more bits")
    arguments = parser.parse_args()
    print("| Values | Feature | curl | Command line | Rust | Python | Kotlin |")
    for dimension in arguments.dimensions:
        with ExitStack() as stack:
            benchmark = Benchmark(dimension, arguments.max_weight, stack)
            for feature in DEVICE_FEATURES:
                benchmark.print_row(feature, arguments.repeats)
            proxy = stack.enter_context(CountingProxy(benchmark.client.urls[0]))
            stack.callback(proxy.shutdown)
            benchmark.create_device("phone")
            print("To the receipt:", proxy.run_job(JAVA, benchmark.directory, "Saved"))
            benchmark.fill_round(arguments.threads)
            print("The check:", proxy.run_job(JAVA, benchmark.directory, "Checked"))
            for feature in RESULT_FEATURES:
                benchmark.print_row(feature, arguments.repeats)


if __name__ == "__main__":
    main()
