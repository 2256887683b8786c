"""Plots the held-out loss of each variant."""

from itertools import cycle
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator


def save_plot(curves: dict[str, list[float]], path: Path) -> None:
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for (label, losses), line_style in zip(curves.items(), cycle(["-", "o-", "x--"])):
        axes.plot(losses, line_style, markersize=5, linewidth=1.2, label=label)
    axes.set(xlabel="round", ylabel="held-out loss (nats per word)")
    axes.xaxis.set_major_locator(MaxNLocator(integer=True))
    axes.legend(frameon=False)
    axes.grid(alpha=0.3)
    figure.savefig(path, dpi=110)
