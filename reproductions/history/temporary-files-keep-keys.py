"""After a killed command has been repeated, no temporary file holds a private key.

The trigger kills `enroll`, `submit` and `rotate-receipt-key` at their first rename, and `recover` while it waits for etcd. Needs strace.
"""

import subprocess
from pathlib import Path

import numpy as np
from harness import BASE_PORT, BINARY, Cluster, HarnessError, run_cli, run_script


def check_promise(is_control):
    def kill_command(call, *arguments):
        if not is_control:
            options = ["-f", "-e", f"trace={call}", "-e", f"inject={call}:signal=KILL"]
            command = ["strace", *options, BINARY, *map(str, arguments)]
            trace = subprocess.run(command, capture_output=True, text=True, timeout=120).stderr
            if "killed by SIGKILL" not in trace:
                raise HarnessError(f"{arguments[0]} was not killed: {trace[-300:]}")

    def run_command(*arguments):
        kill_command("/^rename", *arguments)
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
        run_command("rotate-receipt-key", cluster.directory)
        hosts_path, hosts_directory = cluster.root / "hosts.toml", cluster.root / "separate"
        hosts_path.write_text(
            Path("deploy/hosts.toml").read_text().replace("192.0.2.", "127.0.17.")
        )
        run_cli(
            "init", hosts_directory, "--hosts", hosts_path, "--base-port", BASE_PORT, check=True
        )
        kill_command("connect", "recover", hosts_directory, "--force")
        for parent in (cluster.directory / "authority", hosts_directory / "authority"):
            if names := [path.name for path in parent.glob(".tmp*")]:
                return f"expected no temporary file in {parent}; actual: {names}"


run_script(check_promise)
