"""After a killed command has been repeated, only the device file holds the device's private key.

The trigger kills `enroll` and `submit` at their first rename. Needs strace.
"""

import subprocess

import numpy as np
from harness import BINARY, Cluster, HarnessError, run_cli, run_script


def check_promise(is_control):
    def run_command(*arguments):
        if not is_control:
            options = ["-f", "-e", "trace=/^rename", "-e", "inject=/^rename:signal=KILL"]
            command = ["strace", *options, BINARY, *map(str, arguments)]
            trace = subprocess.run(command, capture_output=True, text=True, timeout=120).stderr
            if "killed by SIGKILL" not in trace:
                raise HarnessError(f"{arguments[0]} was not killed: {trace[-300:]}")
        run_cli(*arguments, check=True)

    with Cluster("--dimension", 4, "--round-seconds", 3600) as cluster:
        directory, update_path = cluster.root / "devices", cluster.root / "update.npy"
        np.save(update_path, np.ones(4, np.int32))
        run_command("enroll", cluster.directory, "--count", 1, "--output", directory)
        [device_path] = directory.glob("[!.]*")
        options = ["--trust", cluster.trust_path, "--url", cluster.list_urls()[0]]
        options += ["--receipt", cluster.root / "receipt.json"]
        run_command("submit", update_path, "--device", device_path, *options)
        other_paths = set(directory.iterdir()) - {device_path}
        if names := [path.name for path in other_paths if b"private_key" in path.read_bytes()]:
            return f"expected only the device file; actual: {names} also hold a private key"


run_script(check_promise)
