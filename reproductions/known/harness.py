"""A local deployment, driven through the command line and the Python package."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import onesum

BINARY = Path(os.environ.get("ONESUM_BINARY", "target/release/onesum")).resolve()
BASE_PORT = int(os.environ.get("ONESUM_BASE_PORT", "31100"))
IS_CONTROL = "--control" in sys.argv


def exit_with_harness_error(kind, error, traceback):
    sys.__excepthook__(kind, error, traceback)
    os._exit(2)


sys.excepthook = exit_with_harness_error


def run_command(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=120)
    if result.returncode:
        raise RuntimeError(
            f"{arguments[:2]} exited with {result.returncode}: {result.stderr[-300:]}"
        )
    return result.stdout


def report_verdict(is_broken, message):
    print(message)
    sys.exit(int(is_broken))


class Deployment:
    def __init__(self, directory, *init_options):
        self.directory = directory
        self.supervisor = None
        run_command(BINARY, "init", directory, "--base-port", BASE_PORT, *init_options)

    def start_nodes(self):
        """Returns whether a round opened within 30 s."""
        self.supervisor = subprocess.Popen(
            [BINARY, "up", self.directory], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        deadline = time.monotonic() + 30
        while not (self.directory / "processes.json").exists():
            if time.monotonic() > deadline:
                return False
            time.sleep(0.1)
        return True

    def stop_nodes(self):
        if self.supervisor and self.supervisor.poll() is None:
            self.supervisor.send_signal(signal.SIGTERM)
            self.supervisor.wait(30)

    def create_client(self):
        return onesum.Client(
            self.directory / "trust.toml",
            [f"http://127.0.0.1:{BASE_PORT + index}" for index in range(3)],
        )


def submit_updates(client, devices, updates, round_number):
    def submit_update(device, update):
        return client.submit(device, np.array(update, np.int32), round_number=round_number)

    with ThreadPoolExecutor(64) as executor:
        return list(executor.map(submit_update, devices, updates))
