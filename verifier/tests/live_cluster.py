"""Runs clusters and rounds on real processes."""

import contextlib
import json
import os
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from vectors import REPOSITORY

from onesum_verifier.trust import Trust, parse_trust

BINARY = Path(os.environ.get("ONESUM_BINARY", REPOSITORY / "target/debug/onesum")).resolve()
TIMEOUT_SECONDS = 600

# Unlike that of the protocol vectors, this layout has several runs and rows.
_SCENARIO = """
phone_count = 1020
arrivals = { stampede_share = 1 }
links = { median_uplink_mbit_s = 100, sigma = 0 }
downloads = { member_share = 0 }
generator = { reuse_segments = true }

[cluster]
directory = "cluster"
dimension = 30001
aggregator_count = 1
round_seconds = 3600
close_rounds = true
"""


def run_onesum(*arguments: object) -> subprocess.CompletedProcess[str]:
    """Runs the command line to its end, whatever its exit code."""
    assert BINARY.is_file(), f"{BINARY} is missing: run `cargo build` or set ONESUM_BINARY"
    command = [str(BINARY), *map(str, arguments)]
    return subprocess.run(
        command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False
    )


def save_live_round(scratch_directory: Path, output_directory: Path) -> None:
    """Writes `bundle`, `trust.toml` and `receipt.bin` of a published round."""
    cluster, round_number = _simulate_round(scratch_directory)
    trust, bundle = output_directory / "trust.toml", output_directory / "bundle"
    trust.write_bytes((cluster / "trust.toml").read_bytes())
    with start_cluster(cluster) as url:
        # The bundle then has a policy with delegates, which no test vector has.
        key_options = ["--key", scratch_directory / "team.key", "--name-prefix", "team."]
        process = run_onesum("task", "add-delegate", cluster, *key_options)
        assert process.returncode == 0, process.stderr
        options = ["--trust", trust, "--url", url, "--output", bundle, "--wait"]
        process = run_onesum("result", round_number, *options)
        assert process.returncode == 0, process.stderr
        device_id = (bundle / "members.bin").read_bytes()[9:25].hex()
        path = f"rounds/{round_number}/updates/{device_id}"
        receipt = fetch_document(url, parse_trust(trust.read_bytes()), path)
        (output_directory / "receipt.bin").write_bytes(receipt)


def fetch_document(url: str, trust: Trust, path: str) -> bytes:
    """Sends a GET to a `path` of the task. Repeats it after `Retry-After`."""
    request = f"{url.rstrip('/')}/v2/tasks/{trust.url_key.hex()}/{path}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            with opener.open(request, timeout=TIMEOUT_SECONDS) as reply:
                return bytes(reply.read())
        except urllib.error.HTTPError as error:
            if "Retry-After" not in error.headers or time.monotonic() > deadline:
                raise
            time.sleep(int(error.headers["Retry-After"]))


def _simulate_round(directory: Path) -> tuple[Path, int]:
    """Returns the directory of a stopped cluster, and the round that it published."""
    scenario, report = directory / "scenario.toml", directory / "report.json"
    scenario.write_text(_SCENARIO)
    process = run_onesum("simulate", scenario, "--report", report)
    assert process.returncode == 0, process.stdout + process.stderr
    return directory / "cluster", json.loads(report.read_bytes())["rounds"][0]["round"]


@contextlib.contextmanager
def start_cluster(directory: Path) -> Iterator[str]:
    """Yields the URL of the aggregator, and then stops every node."""
    process_file, deadline = directory / "processes.json", time.monotonic() + TIMEOUT_SECONDS
    with subprocess.Popen([BINARY, "up", directory]) as process:
        try:
            while not process_file.exists():
                assert process.poll() is None, f"onesum up exited with {process.returncode}"
                assert time.monotonic() < deadline, f"onesum up did not write {process_file}"
                time.sleep(0.05)
            nodes = json.loads(process_file.read_bytes())
            yield next(node["url"] for node in nodes if node["role"] == "aggregator")
        finally:
            process.terminate()
