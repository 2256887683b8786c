#!/usr/bin/env python3
"""Prints where the time of one round went, as Markdown tables.

DIRECTORY has a subdirectory for each machine, with the `samples.jsonl` of `sample.py` and the `aggregator-*.log` files
of its aggregators. Those must run with ONESUM_LOG=info,timing=debug and ONESUM_LOG_FORMAT=json.
With several tasks, the tables cover the round with this number of each.
"""

import argparse
import bisect
import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import fmean
from typing import Any

Record = dict[str, Any]
STAGES = ["check", "certify", "wait for commit", "add and store", "append", "watermark"]


@dataclass
class Upload:
    """One complete upload. Times are Unix times, and durations are in seconds."""

    node: str
    zone: str
    ended_at: float
    duration: float
    stages: list[float]


@dataclass
class Machine:
    name: str
    header: Record
    samples: list[Record]

    def get_roles(self) -> str:
        roles = {
            name.partition("/")[0]
            for sample in self.samples
            for name in sample["processes"]
        }
        return ", ".join(sorted(roles - {"launcher"}))

    def find_samples(
        self, start: float, end: float, key: str
    ) -> tuple[Record, Record] | None:
        """Returns the samples with `key` that are nearest to both ends, unless the machine has none in between."""
        samples = [sample for sample in self.samples if key in sample]
        if not any(start < sample["time"] < end for sample in samples):
            return None
        first, last = (
            min(samples, key=lambda sample: abs(sample["time"] - time))
            for time in (start, end)
        )
        return first, last


def read_records(path: Path) -> list[Record]:
    lines = path.read_text().splitlines()
    return [
        json.loads(line)
        for line in lines
        if line.startswith("{") and line.endswith("}")
    ]


def read_log(path: Path) -> dict[str, list[Record]]:
    """Returns the records by their message, each with its Unix `time`."""
    records = defaultdict(list)
    for record in read_records(path):
        record["time"] = datetime.fromisoformat(record["timestamp"]).timestamp()
        records[record["message"]].append(record)
    return records


def list_uploads(
    node: str, zone: str, log: dict[str, list[Record]], round_number: str
) -> Iterable[Upload]:
    """An upload's commit is the first that starts after its certificate, and of the same task."""
    commits = defaultdict(list)
    for commit in log["commit ended"]:
        store, append = commit["store_ms"] / 1e3, commit["append_ms"] / 1e3
        commits[commit["task"]].append((commit["time"] - store - append, store, append))
    for record in (
        record for record in log["upload ended"] if record["round"] == round_number
    ):
        check, certify, commit_time = (
            record[key] / 1e3 for key in ["check_ms", "certify_ms", "commit_ms"]
        )
        certified_at, own_commits = (
            record["time"] - commit_time,
            commits[record["task"]],
        )
        index = bisect.bisect(own_commits, (certified_at - 0.002,))
        stages = [check, certify, commit_time, 0, 0, 0]
        if (
            index < len(own_commits)
            and sum(own_commits[index]) < record["time"] + 0.002
        ):
            started_at, store, append = own_commits[index]
            stages[2:] = [
                started_at - certified_at,
                store,
                append,
                record["time"] - started_at - store - append,
            ]
        yield Upload(node, zone, record["time"], check + certify + commit_time, stages)


def compute_quantiles(values: Iterable[float], shares: Sequence[float]) -> list[float]:
    ordered = sorted(values)
    return [
        ordered[min(int(share * len(ordered)), len(ordered) - 1)] for share in shares
    ]


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n| {' | '.join(header)} |\n|---|{'--:|' * (len(header) - 1)}")
    for row in rows:
        print(
            "|",
            " | ".join(
                f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row
            ),
            "|",
        )


def print_phases(
    uploads: list[Upload], events: dict[str, list[Record]], start: float
) -> None:
    last_verdicts = {upload.node: upload.ended_at for upload in uploads}
    phases = {
        "Uploads: last byte": [upload.ended_at - upload.duration for upload in uploads],
        "Uploads: verdict": [upload.ended_at for upload in uploads],
        "Aggregators: last verdict": list(last_verdicts.values()),
        "Tasks: round closed": [record["time"] for record in events["round closed"]],
        "Tasks: result": [record["time"] for record in events["round published"]],
    }
    rows = [
        [name, *(time - start for time in compute_quantiles(times, [0.5, 0.9, 1]))]
        for name, times in phases.items()
        if times
    ]
    print_table(["Seconds after the first upload", "50%", "90%", "All"], rows)


def print_receipts(uploads: list[Upload], start: float) -> None:
    ordered, count = sorted(uploads, key=lambda upload: upload.duration), len(uploads)
    slowest = ordered[count * 99 // 100 :]
    groups = {
        "Typical (45 to 55%)": ordered[count * 45 // 100 : count * 55 // 100 + 1],
        "Slowest 1%": slowest,
    }
    for zone in sorted({upload.zone for upload in uploads} - {""}):
        own = [upload for upload in ordered if upload.zone == zone]
        groups[f"Zone {zone}"] = own
        groups[f"Zone {zone}, slowest 1%"] = own[len(own) * 99 // 100 :]
    rows = [
        [name, len(group), fmean(upload.duration for upload in group)]
        + [
            fmean(times)
            for times in zip(*(upload.stages for upload in group), strict=True)
        ]
        for name, group in groups.items()
    ]
    print_table(
        ["Mean seconds from last byte to verdict", "Uploads", "All", *STAGES], rows
    )
    nodes = Counter(upload.node for upload in slowest)
    intervals = Counter(
        f"{(upload.ended_at - upload.duration - start) // 10 * 10:.0f} s"
        for upload in slowest
    )
    for label, counts in [("node", nodes), ("10 s interval", intervals)]:
        shares = ", ".join(
            f"{name}: {part / len(slowest):.0%}" for name, part in counts.most_common(4)
        )
        print(f"\nThe slowest 1% by {label}: {shares}.")


def print_finalization(records: Iterable[Record]) -> None:
    durations = defaultdict(list)
    for record in records:
        durations[record["stage"]].append(record["duration_ms"] / 1e3)
    rows = [
        [stage, len(times), *compute_quantiles(times, [0.5, 0.9, 1])]
        for stage, times in durations.items()
    ]
    print_table(["Finalization stage, seconds", "Count", "50%", "90%", "Longest"], rows)


def measure_processes(
    first: Record, last: Record
) -> Iterable[tuple[str, float, float, int]]:
    """Yields each process's role, user seconds, kernel seconds and peak memory."""
    for name, (user, kernel, peak_bytes) in last["processes"].items():
        earlier_user, earlier_kernel, _ = first["processes"].get(name, [0, 0, 0])
        yield (
            name.partition("/")[0],
            user - earlier_user,
            kernel - earlier_kernel,
            peak_bytes,
        )


def print_machine_shares(machines: list[Machine], start: float, end: float) -> None:
    """The kernel's time and that of other programs, such as a tunnel, is mostly sending and receiving."""
    groups = defaultdict(list)
    for machine in machines:
        if samples := machine.find_samples(start, end, "cpu"):
            first, last = samples
            cpu = {
                state: seconds - first["cpu"][state]
                for state, seconds in last["cpu"].items()
            }
            usages = list(measure_processes(first, last))
            user = sum(usage[1] for usage in usages)
            kernel = sum(usage[2] for usage in usages)
            total, unused = (
                sum(cpu.values()),
                [cpu["iowait"], cpu["steal"], cpu["idle"]],
            )
            seconds = [
                user,
                kernel,
                max(total - sum(unused) - user - kernel, 0),
                *unused,
            ]
            groups[machine.get_roles()].append(
                (machine, [part / total for part in seconds])
            )
    rows = []
    for roles, group in sorted(groups.items()):
        means = [
            f"{fmean(parts):.0%}"
            for parts in zip(*(shares for _, shares in group), strict=True)
        ]
        busiest, shares = min(group, key=lambda item: item[1][-1])
        size = f"{len(group)} x {busiest.header['core_count']}"
        rows.append(
            [
                roles,
                size,
                *means,
                f"{busiest.name}: {shares[-1]:.0%} idle, {shares[-2]:.0%} stolen",
            ]
        )
    header = [
        "Machines x cores",
        "Computing",
        "Kernel",
        "Other programs",
        "Disk wait",
        "Stolen",
        "Idle",
        "Busiest",
    ]
    print_table(["Share of the cores, until 90% of the verdicts", *header], rows)


def print_costs(
    machines: list[Machine], start: float, end: float, member_count: int
) -> None:
    zones = {machine.header["address"]: machine.header["zone"] for machine in machines}
    peer_roles = {
        machine.header["address"]: machine.get_roles() for machine in machines
    }
    usages = defaultdict(list)
    flows: dict[str, list[int]] = defaultdict(lambda: [0, 0])
    for machine in machines:
        if samples := machine.find_samples(start, end, "processes"):
            for role, user, kernel, peak_bytes in measure_processes(*samples):
                usages[role].append((user + kernel, peak_bytes))
        if samples := machine.find_samples(start, end, "sent_bytes"):
            for peer, byte_count in samples[1]["sent_bytes"].items():
                if peer in zones:
                    flow = flows[f"{machine.get_roles()} to {peer_roles[peer]}"]
                    flow[zones[peer] != machine.header["zone"]] += byte_count - samples[
                        0
                    ]["sent_bytes"].get(peer, 0)
    rows = []
    for role, group in sorted(usages.items()):
        seconds, peaks = zip(*group, strict=True)
        cpu_ms, busiest_cores = (
            sum(seconds) * 1e3 / member_count,
            max(seconds) / (end - start),
        )
        rows.append([role, len(group), cpu_ms, busiest_cores, round(max(peaks) / 1e6)])
    print_table(
        [
            "Process",
            "Count",
            "CPU ms per member",
            "Cores of the busiest",
            "Peak memory, MB",
        ],
        rows,
    )
    byte_rows = [
        [name, *(count / 1e9 for count in flow)]
        for name, flow in sorted(flows.items())
        if sum(flow) > 1e7
    ]
    print_table(["GB sent in the round", "Within a zone", "Between zones"], byte_rows)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument("round", metavar="ROUND")
    parser.add_argument(
        "--member-count",
        type=int,
        help="needed if the machine that published the round is lost",
    )
    arguments = parser.parse_args()

    machines = []
    for path in sorted(arguments.directory.glob("*/samples.jsonl")):
        header, *samples = read_records(path)
        machines.append(Machine(path.parent.name, header, samples))
    logs, uploads = {}, list[Upload]()
    for machine in machines:
        for path in (arguments.directory / machine.name).glob("aggregator-*.log"):
            logs[path.stem] = log = read_log(path)
            uploads += list_uploads(
                path.stem, machine.header["zone"], log, arguments.round
            )
    if not uploads:
        parser.error(
            f"no log in {arguments.directory} has an upload of round {arguments.round}"
        )
    uploads.sort(key=lambda upload: upload.ended_at)
    events = {
        message: [
            record
            for log in logs.values()
            for record in log[message]
            if record["round"] == arguments.round
        ]
        for message in ["round closed", "round published"]
    }
    start = min(upload.ended_at - upload.duration for upload in uploads)
    end = max(
        [
            uploads[-1].ended_at,
            *(record["time"] for record in events["round published"]),
        ]
    )
    member_count = arguments.member_count or sum(
        record["member_count"] for record in events["round published"]
    )

    print(
        f"Round {arguments.round}: {member_count} members, and {end - start:.1f} s from the first upload to the end."
    )
    print(
        "Processors:",
        dict(Counter(machine.header["cpu_model"] for machine in machines)),
    )
    commit_sizes = [
        record["entry_count"]
        for log in logs.values()
        for record in log["commit ended"]
        if start < record["time"] < end
    ]
    print(f"Commits: {len(commit_sizes)}, of {fmean(commit_sizes):.1f} uploads each.")
    print_phases(uploads, events, start)
    print_receipts(uploads, start)
    stages = (
        record for log in logs.values() for record in log["finalization stage ended"]
    )
    print_finalization(
        record for record in stages if (start + end) / 2 < record["time"] < end + 1
    )
    print_machine_shares(machines, start, uploads[len(uploads) * 9 // 10].ended_at)
    print_costs(machines, start, end, member_count or len(uploads))


if __name__ == "__main__":
    main()
