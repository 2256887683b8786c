#!/usr/bin/env python3
"""Prints the headline measures of a report of `onesum simulate`, with the phones of all tasks together."""

import argparse
import json
from collections import Counter
from collections.abc import Iterable
from itertools import accumulate, zip_longest
from pathlib import Path
from statistics import median
from typing import Any

Record = dict[str, Any]


def compute_p99_seconds(distributions: Iterable[Record]) -> float:
    counts: Counter[int] = Counter()
    for distribution in distributions:
        for bucket in distribution["histogram"].split():
            microseconds, count = map(int, bucket.split(":"))
            counts[microseconds] += count
    values = sorted(counts)
    totals = zip(values, accumulate(counts[value] for value in values), strict=True)
    rank = 0.99 * counts.total()
    return next((value for value, total in totals if total >= rank), 0) / 1e6


def print_rounds(position: int, rounds: list[Record]) -> None:
    """Prints one line for the round at `position` of each task."""
    traffic = [record["traffic"] for record in rounds]
    due_count, receipted_count = (
        sum(one["on_time"][key] for one in traffic)
        for key in ["phone_count", "receipted_count"]
    )
    receipt, admission, lag = (
        compute_p99_seconds(one[key] for one in traffic)
        for key in ["last_byte_to_receipt", "admission_wait", "upload_lag"]
    )
    delays = [record["deadline_to_result_ms"] / 1e3 for record in rounds]
    print(
        f"Round {position}: {sum(record['is_sum_exact'] for record in rounds)} of {len(rounds)} sums exact,",
        f"{sum(record['member_count'] for record in rounds)} members,",
        f"{receipted_count / max(due_count, 1):.2%} on time,",
        f"{sum(one['endings'].get('failed', 0) for one in traffic)} without a verdict,",
        f"{sum(one['problems'].get('overloaded', 0) for one in traffic)} refusals,",
        f"{sum(one['late_from_lag_count'] for one in traffic)} late from lag;",
        f"p99: receipt {receipt:.2f} s, admission {admission:.1f} s, generator lag {lag:.1f} s;",
        f"result: median {median(delays):.2f} s, slowest {max(delays):.2f} s",
    )


def print_cost(server: Record) -> None:
    replica_bytes = max(
        usage["peak_memory_bytes"] or 0
        for usage in server["processes"].values()
        if usage["component"] == "enclave"
    )
    components = server["cpu_ms_per_update_by_component"]
    print(f"Peak memory of a replica: {replica_bytes / 1e6:.1f} MB")
    print(", ".join(f"{name} {cpu_ms:.2f}" for name, cpu_ms in components.items()))
    print(f"Server CPU per update: {server['cpu_ms_per_update']:.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, metavar="REPORT")
    report = json.loads(parser.parse_args().report.read_text())
    created = report["created_tasks"]

    verdict = "passed" if report["passed"] else "limited by the generator"
    if failures := report["failures"]:
        verdict = f"{len(failures)} failures, such as: {failures[0][:200]}"
    print(f"\nSeed {report['scenario']['seed']}: {verdict}")
    tasks = [report, *(created["tasks"] if created else [])]
    for index, rounds in enumerate(zip_longest(*(task["rounds"] for task in tasks))):
        print_rounds(index + 1, list(filter(None, rounds)))
    # The report of a remote deployment has only its aggregators' CPU time.
    if report["rounds"] and report["generators"][0]["shares_host"]:
        print_cost((created or report["rounds"][0])["server"])


if __name__ == "__main__":
    main()
