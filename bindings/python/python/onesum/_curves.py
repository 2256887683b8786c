"""Learning curves for TensorBoard, which is an optional dependency."""

import os
from collections.abc import Mapping

from onesum._native import TrainingStep


class CurveWriter:
    """Writes one point for each sum, at the number of sums that the model then has."""

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        try:
            from tensorboard.summary import Writer
        except ImportError as error:
            message = "tensorboard_directory needs the package tensorboard; install it with pip"
            raise ImportError(message) from error
        self._writer = Writer(os.path.abspath(directory))

    def write_step(self, step: TrainingStep, sum_count: int, clip_norm: float | None) -> None:
        totals = {"member_count": step.member_count, "total_weight": step.total_weight}
        groups: dict[str, Mapping[str, float]] = {"round": totals}
        if step.total_weight:
            groups |= {"metrics": step.metrics, "standard_errors": step.metric_standard_errors}
        if clip_norm is not None:
            groups["model"] = {"clip_norm": clip_norm}
        for group, values in groups.items():
            for name, value in values.items():
                self._writer.add_scalar(f"{group}/{name}", value, sum_count)
        self._writer.flush()
