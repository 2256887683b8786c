#!/usr/bin/env python3
"""Draws docs/scaling.svg from scaling.csv, which has the measured points. It needs matplotlib."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

DIRECTORY = Path(__file__).resolve().parent
TARGET_PHONES = 400


def main() -> None:
    with (DIRECTORY / "scaling.csv").open() as file:
        rows = list(csv.DictReader(file))
    columns = {name: [float(row[name]) for row in rows] for name in rows[0]}
    phones = [count / 1e3 for count in columns["phones_per_180_s"]]

    # Without these settings, each run writes other ids, and text as paths.
    plt.rcParams.update({"svg.hashsalt": "onesum", "svg.fonttype": "none"})
    figure, (rates, waits) = plt.subplots(1, 2, figsize=(9, 3.4), layout="constrained")
    rates.plot(phones, columns["offered_per_s"], "--", color="gray", label="Offered")
    rates.plot(phones, columns["verdicts_per_s"], "o-", label="Served")
    rates.set(title="Complete uploads a second, at the plateau")
    waits.plot(phones, columns["receipt_p99_s"], "o-", label="p99")
    waits.plot(phones, columns["receipt_p50_s"], "s-", label="p50")
    waits.set(title="Seconds from last byte to receipt")
    for axes in (rates, waits):
        axes.axvline(TARGET_PHONES, color="gray", linestyle=":", label="Target load")
        axes.set(xlabel="Thousands of phones every 180 s, in 50 tasks")
        axes.set_xlim(left=0)
        axes.set_ylim(bottom=0)
        axes.legend(loc="upper left")
    figure.savefig(DIRECTORY.parents[1] / "docs/scaling.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
