"""A local deployment, and the devices of test_device.rs. Run from the project's root."""

import array
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = Path(os.environ.get("ONESUM_BINARY", "target/release/onesum")).resolve()
BASE_PORT = int(os.environ.get("ONESUM_BASE_PORT", "12000"))
IS_CONTROL = "--control" in sys.argv

MANIFEST = """
[package]
name = "{name}"
edition = "2024"

[workspace]

[dependencies]
onesum-crypto = {{ path = "../../crates/onesum-crypto", features = ["parallel", "testing"] }}
onesum-protocol = {{ path = "../../crates/onesum-protocol", features = ["testing"] }}
rand = "0.10"
serde_json = "1"
"""


def run_command(*arguments, timeout=120, check=True, **options):
    result = subprocess.run(
        list(map(str, arguments)), capture_output=True, text=True, timeout=timeout, **options
    )
    if check and result.returncode:
        raise RuntimeError(
            f"{arguments[:2]} exited with {result.returncode}: {result.stderr[-3000:]}"
        )
    return result


def build_program(name):
    """Builds NAME.rs of this directory against the project's crates, and returns the executable."""
    package = Path("target", name).resolve()
    (package / "src").mkdir(parents=True, exist_ok=True)
    shutil.copy2(Path(__file__).with_name(f"{name}.rs"), package / "src/main.rs")
    shutil.copy("Cargo.lock", package)
    (package / "Cargo.toml").write_text(MANIFEST.format(name=name))
    run_command(
        "cargo",
        "build",
        "--release",
        "--target-dir",
        package.parent / "test_programs",
        cwd=package,
        timeout=900,
    )
    return package.parent / "test_programs/release" / name


def run_check(check):
    """Exits with 1 if check() returns a true first value, with 0 if not, and with 2 if it raises."""
    try:
        is_broken, message = check()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(message)
    sys.exit(int(is_broken))


class Deployment:
    def __init__(self, *init_options, base_port=BASE_PORT):
        self.root = Path(tempfile.mkdtemp())
        self.directory = self.root / "deployment"
        self.init_options = ("--base-port", base_port, "--round-seconds", 3600, *init_options)
        self.supervisor = None

    def __enter__(self):
        try:
            run_command(BINARY, "init", self.directory, *self.init_options)
            self.start_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stop_nodes()
        shutil.rmtree(self.root)

    def start_nodes(self):
        log = (self.root / "up.log").open("w")
        self.supervisor = subprocess.Popen([BINARY, "up", self.directory], stdout=log, stderr=log)
        deadline = time.monotonic() + 60
        while not (self.directory / "processes.json").exists():
            if time.monotonic() > deadline or self.supervisor.poll() is not None:
                raise RuntimeError(f"no round opened: {(self.root / 'up.log').read_text()[-1000:]}")
            time.sleep(0.1)
        self.urls = [
            process["url"] for process in self.list_processes() if process["role"] == "aggregator"
        ]

    def stop_nodes(self):
        if self.supervisor and self.supervisor.poll() is None:
            self.supervisor.terminate()
            self.supervisor.wait(60)

    def list_processes(self):
        return json.loads((self.directory / "processes.json").read_text())

    def upload_updates(self, program, *plan, thread_count=64, timeout=600, copy_count=1):
        """Returns the round, the replies by kind, and the exact sum of the receipted updates."""
        ports = ",".join(url.rstrip("/").rsplit(":", 1)[1] for url in self.urls)
        path = self.root / "expected.bin"
        environment = {**os.environ, "COPY_COUNT": str(copy_count)}
        output = run_command(
            program,
            self.directory,
            ports,
            thread_count,
            path,
            *plan,
            timeout=timeout,
            env=environment,
        )
        report = json.loads(output.stdout)
        return report["round"], report["replies"], array.array("q", path.read_bytes())

    def close_round(self, round_number):
        run_command(
            BINARY, "close", round_number, "--config", self.directory / "aggregator-0/config.toml"
        )

    def fetch_sum(self, round_number, timeout=120):
        """Returns the run of `onesum result`, and the audited sum or None."""
        urls = [word for url in self.urls for word in ("--url", url)]
        bundle = self.root / "bundle"
        options = (
            "--trust",
            self.directory / "trust.toml",
            *urls,
            "--output",
            bundle,
            "--wait",
            "--json",
        )
        result = run_command(BINARY, "result", round_number, *options, check=False, timeout=timeout)
        if result.returncode:
            return result, None
        content = (bundle / "sum.npy").read_bytes()
        return result, array.array("q", content[10 + struct.unpack_from("<H", content, 8)[0] :])

    def run_independent_verifier(self, timeout=300):
        options = (self.root / "bundle", "--trust", self.directory / "trust.toml")
        return run_command(
            sys.executable,
            "-B",
            "-m",
            "onesum_verifier",
            *options,
            cwd="verifier",
            check=False,
            timeout=timeout,
        )
