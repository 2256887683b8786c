#!/usr/bin/env python3
"""Prints this machine's counters as one line of JSON a second, until SIGTERM. `summarize.py` reads them.

Usage: sample.py [--zone NAME] [--address ADDRESS] > samples.jsonl
"""

import argparse
import json
import os
import re
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
# By subcommand of `onesum`.
ROLES = {
    "aggregator": "aggregator",
    "store": "store",
    "enclave": "launcher",
    "simulate": "generator",
}
SOCKET_PATTERN = re.compile(r" bytes_acked:(\d+)")
SOCKET_COMMAND = ["ss", "--tcp", "--info", "--numeric", "--no-header", "--oneline"]
# Listing every open socket is slow on a busy aggregator.
SOCKET_INTERVAL_SECONDS = 10


def find_role(arguments: list[str]) -> str | None:
    program = Path(arguments[0]).name
    if program == "onesum":
        return ROLES.get(arguments[1])
    return {"onesum-enclave": "replica", "etcd": "etcd"}.get(program)


def read_processes() -> dict[str, list[float]]:
    """Returns the user seconds, kernel seconds and peak resident bytes of each process, by `ROLE/PID`."""
    processes = {}
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            role = find_role((directory / "cmdline").read_text().split("\0"))
            if role:
                fields = (directory / "stat").read_text().rpartition(")")[2].split()
                peak_kib = (
                    (directory / "status").read_text().partition("VmHWM:")[2].split()[0]
                )
                seconds = [int(ticks) / TICKS_PER_SECOND for ticks in fields[11:13]]
                processes[f"{role}/{directory.name}"] = [*seconds, int(peak_kib) * 1024]
        except (OSError, IndexError, UnicodeError):
            continue  # The process has exited, or is not one of the deployment.
    return processes


def read_cpu_seconds() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {
        state: int(count) / TICKS_PER_SECOND
        for state, count in zip(CPU_STATES, ticks, strict=False)
    }


def count_sent_bytes(lines: Iterable[str], totals: Counter[str]) -> None:
    """Adds each socket's acknowledged bytes to the total of its peer's address."""
    for line in lines:
        if match := SOCKET_PATTERN.search(line):
            peer = line.split(maxsplit=5)[4]
            totals[peer.rpartition(":")[0]] += int(match[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--zone", default="", help="this machine's zone or region")
    parser.add_argument(
        "--address",
        default="",
        help="the IP address at which other machines reach it; enables the count of sent bytes",
    )
    arguments = parser.parse_args()
    cpu_model = (
        Path("/proc/cpuinfo")
        .read_text()
        .partition("model name\t: ")[2]
        .partition("\n")[0]
    )
    print(
        json.dumps(
            {**vars(arguments), "cpu_model": cpu_model, "core_count": os.cpu_count()}
        )
    )

    closed_bytes: Counter[str] = Counter()
    if arguments.address:
        closings = subprocess.Popen(
            [*SOCKET_COMMAND, "--events"], stdout=subprocess.PIPE, text=True
        )
        threading.Thread(
            target=count_sent_bytes, args=(closings.stdout, closed_bytes), daemon=True
        ).start()
    while True:
        now = time.time()
        sample = {
            "time": round(now, 2),
            "cpu": read_cpu_seconds(),
            "processes": read_processes(),
        }
        if arguments.address and int(now) % SOCKET_INTERVAL_SECONDS == 0:
            sent_bytes = Counter(dict(closed_bytes))
            count_sent_bytes(
                subprocess.check_output(SOCKET_COMMAND, text=True).splitlines(),
                sent_bytes,
            )
            sample["sent_bytes"] = sent_bytes
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
