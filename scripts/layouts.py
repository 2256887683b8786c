"""Selects layouts as spec/stored-format-2.md defines, and checks the inequalities that the proofs need.

Fails if one does not hold, or if test-vectors/layouts.json differs; `--write` regenerates that file.
"""

import argparse
import json
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from itertools import product
from math import comb, isqrt, log, log2, prod
from pathlib import Path

from estimate_security import estimate_security

VECTORS_PATH = Path(__file__).resolve().parent.parent / "test-vectors/layouts.json"

Task = tuple[int, int, int, int | None]

PRIMES = (
    1073643521, 1073479681, 1073184769, 1073053697, 1072857089,
    1072496641, 1071513601, 1071415297, 1071087617, 1070727169,
)  # fmt: skip
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
DEGREE = 16384
CHUNK_LENGTH = 256
RESIDUE_BITS = 30
ROW_COUNT = 256
BINOMIAL_BITS = 120
HASH_BITS = 32
SHARE_BITS = 64
SCALAR_BITS = 252
MAX_SLOT_BITS = 64
HEADER_SIZE = 96
MIN_SECURITY_BITS = 150

# (dimension, value_bits, max_clients, norm_bound)
NAMED_TASKS: tuple[Task, ...] = (
    (7, 32, 65_535, None),
    (1_000, 32, 1_000, None),
    (1_500, 16, 60_000, 2**15),
    (9_000, 2, 1_000, None),
    (163_840, 32, 65_535, None),
    (2_000_000, 32, 60_000, None),
    (2_000_000, 32, 65_535, None),
    (2_000_000, 32, 500_000, None),
    (2_000_000, 32, 1_000, None),
    (2_000_000, 32, 65_535, 2**31),
    (2_000_000, 16, 60_000, None),
    (2_000_000, 16, 60_000, 2**15),
    (2_000_000, 8, 60_000, None),
    (20_000_000, 32, 60_000, None),
    (2**25, 32, 500_000, None),
    (2**25, 2, 1_000, None),
    (100_000, 32, 60_000, None),
    (1_000, 32, 60_000, None),
    (1, 32, 1_000, None),
    (1, 2, 1_000, None),
)


def compute_clog(value: int) -> int:
    """Returns the smallest k with 2^k >= value."""
    return (value - 1).bit_length()


def divide_up(dividend: int, divisor: int) -> int:
    return -(-dividend // divisor)


def compute_default_bound(dimension: int, value_bits: int) -> int:
    """Returns ceil(2^(value_bits - 1) * sqrt(dimension))."""
    return isqrt(dimension * 4 ** (value_bits - 1) - 1) + 1


@dataclass
class Layout:
    """A task, a candidate (prime_count, slot_count), and the values that follow from them."""

    dimension: int
    value_bits: int
    max_clients: int
    norm_bound: int | None
    prime_count: int
    slot_count: int

    def __post_init__(self) -> None:
        self.bound = self.norm_bound or compute_default_bound(
            self.dimension, self.value_bits
        )
        self.value_threshold = 232 * self.bound**2
        if self.norm_bound:
            sum_bits = 1 + compute_clog(29 * self.max_clients * self.bound // 10 + 1)
        else:
            sum_bits = self.value_bits + compute_clog(self.max_clients)
        self.slot_bits = max(sum_bits, compute_clog(isqrt(self.value_threshold) + 2))
        self.noise_scale = 2 ** (self.slot_count * self.slot_bits)
        self.modulus = prod(PRIMES[: self.prime_count])
        self.block_count = divide_up(self.dimension, self.slot_count * DEGREE)
        self.value_row_count = self.slot_count * self.block_count
        self.block_length = CHUNK_LENGTH * divide_up(
            self.dimension, CHUNK_LENGTH * self.value_row_count
        )
        self.coefficient_count = self.block_count * self.block_length
        block_mean = ROW_COUNT // 2 * DEGREE * BINOMIAL_BITS // 4
        self.noise_threshold = block_mean * (
            self.block_count + isqrt(self.block_count // 2) + 1
        )
        self.noise_bound = isqrt(10 * (isqrt(self.noise_threshold) + 2) ** 2 // 278) + 1
        self.noise_sum_bound = self.max_clients * self.noise_bound + isqrt(
            self.coefficient_count
        )
        self.field_bits = HASH_BITS + compute_clog(self.max_clients)
        self.fields_per_scalar = SCALAR_BITS // self.field_bits
        self.share_row_count = self.value_row_count + self.block_count + 2

    def is_binding(self) -> bool:
        """Returns whether two accepted results differ by a Ring-SIS solution shorter than the modulus."""
        message_norm = (
            2
            * self.noise_scale
            * (self.noise_sum_bound + isqrt(self.coefficient_count))
        )
        rounding_error = (2 * self.max_clients + 2) * self.modulus
        return (message_norm << HASH_BITS) ** 2 + DEGREE * rounding_error**2 < (
            self.modulus << HASH_BITS
        ) ** 2

    def compute_upload_size(self) -> int:
        masked_size = self.coefficient_count * self.prime_count * RESIDUE_BITS // 8
        share_size = self.share_row_count * ROW_COUNT * SHARE_BITS // 8
        return (
            HEADER_SIZE
            + masked_size
            + share_size
            + 32 * (self.share_row_count + 2)
            + self.compute_hash_length() * HASH_BITS // 8
        )

    def compute_padded_size(self) -> int:
        return (
            self.compute_upload_size()
            + (DEGREE - self.compute_hash_length()) * HASH_BITS // 8
        )

    def compute_hash_length(self) -> int:
        message_bits = RESIDUE_BITS * self.prime_count * self.coefficient_count
        length = divide_up(
            message_bits + 128, HASH_BITS - compute_clog(4 * self.max_clients + 9)
        )
        return length if length <= DEGREE - self.block_length else DEGREE

    def compute_max_result_size(self) -> int:
        noise_size = divide_up(self.noise_sum_bound.bit_length() + 1, 8)
        coefficient_size = self.slot_count * divide_up(self.slot_bits, 8) + noise_size
        return (
            1
            + self.coefficient_count * coefficient_size
            + 4 * DEGREE
            + 8 * self.compute_hash_length()
        )

    def compute_restart_probability(self) -> float:
        """Returns a union bound on the probability that a share is outside [V, 2^SHARE_BITS - V)."""
        projection_bounds = (
            self.value_row_count * 2 ** (self.value_bits + 9) + self.block_count * 2**20
        )
        gap_bounds = isqrt(self.value_threshold) + isqrt(self.noise_threshold)
        return 2 * ROW_COUNT * (projection_bounds + gap_bounds) / 2**SHARE_BITS

    def list_violations(self) -> list[str]:
        """Returns the names of the inequalities that do not hold."""
        period = 2**self.slot_bits
        min_magnitude = min(2 ** (self.value_bits - 1), self.bound)
        max_value = min(2 ** (self.value_bits - 1) - 1, self.bound)
        link_bound = (
            (isqrt(self.block_length) + 1) * self.noise_bound
            + isqrt(self.noise_threshold)
            + 2
        )
        threshold = max(self.value_threshold, self.noise_threshold)
        remainder_sum = sum(2**128 % prime for prime in PRIMES[: self.prime_count])
        inequalities = {
            "slots cover dimension": self.slot_count * self.coefficient_count
            >= self.dimension,
            "block_length <= DEGREE": self.block_length <= DEGREE,
            "slot_bits <= MAX_SLOT_BITS": self.slot_bits <= MAX_SLOT_BITS,
            "minimum honest sum fits": self.max_clients * min_magnitude <= period // 2,
            "maximum honest sum fits": self.max_clients * max_value < period // 2,
            "accepted sum fits": not self.norm_bound
            or 29 * self.max_clients * self.bound < 5 * period,
            "projected values are below noise_scale": self.value_threshold
            < (period - 1) ** 2,
            "lemma ratio modulo 2^S": 160 * self.value_threshold
            <= 278 * (period - 1) ** 2,
            "lemma ratio modulo Q": 4 * self.noise_bound * self.noise_scale
            <= self.modulus,
            "noise_bound covers threshold": 10 * (isqrt(self.noise_threshold) + 2) ** 2
            <= 278 * self.noise_bound**2,
            "slack <= 2.9": 232_000 * period**2 <= 278 * 29**2 * (period - 2) ** 2,
            "slack <= 2.9 in a sum that wraps": 232_000 * period**4
            <= 278 * 29**2 * (period - 2) ** 4,
            "link does not wrap": link_bound * self.noise_scale < self.modulus,
            "message sum does not wrap": 2
            * self.max_clients
            * self.noise_bound
            * self.noise_scale
            < self.modulus,
            "noise fits above the slots": self.noise_scale
            << (self.noise_sum_bound.bit_length() + 1)
            <= 2 ** (RESIDUE_BITS * self.prime_count),
            "fewer than 4,096 rows in a statement": self.value_row_count + 1 < 4096,
            "binding": self.is_binding(),
            "hash error <= member count": self.max_clients * remainder_sum
            < 2 ** (128 - HASH_BITS),
            "h_sum fits its field": self.max_clients << HASH_BITS <= 2**self.field_bits,
            "fields fit a scalar": 2 ** (self.fields_per_scalar * self.field_bits)
            < GROUP_ORDER,
            "squares do not wrap": self.share_row_count * ROW_COUNT * 4**SHARE_BITS
            < GROUP_ORDER,
            "ten squares fill the gap": threshold < compute_greedy_limit(10),
            "noise projection <= 2^20": self.block_length * BINOMIAL_BITS // 2 <= 2**20,
            "K fits 32 bits": self.max_clients * BINOMIAL_BITS // 2 < 2**31,
            "restart probability < 0.14": self.compute_restart_probability() < 0.14,
            "negative noise gap <= 2^-40": estimate_noise_tail_bits(
                self.block_count, self.noise_threshold
            )
            >= 40,
            "binomial reduction loss <= 2^-78": compute_reduction_loss_bits(
                self.block_count
            )
            >= 78,
            "lattice security": min(estimate_security(self.prime_count))
            >= MIN_SECURITY_BITS,
        }
        return [name for name, is_satisfied in inequalities.items() if not is_satisfied]


def select_layout(
    dimension: int, value_bits: int, max_clients: int, norm_bound: int | None = None
) -> Layout:
    """Returns the binding layout with the smallest upload, then the fewest primes, then the fewest slots."""
    default_bound = compute_default_bound(dimension, value_bits)
    if norm_bound is not None and not 1 <= norm_bound <= default_bound:
        raise ValueError(f"norm_bound={norm_bound} is outside [1, {default_bound}]")
    candidates = []
    for prime_count in range(2, len(PRIMES) + 1):
        for slot_count in range(1, RESIDUE_BITS * prime_count):
            layout = Layout(
                dimension, value_bits, max_clients, norm_bound, prime_count, slot_count
            )
            if layout.slot_bits > MAX_SLOT_BITS:
                raise ValueError(
                    f"norm_bound={norm_bound} needs slot_bits={layout.slot_bits} > {MAX_SLOT_BITS}"
                )
            if not layout.is_binding():
                break
            candidates.append(layout)
    return min(
        candidates,
        key=lambda layout: (
            layout.compute_padded_size(),
            layout.prime_count,
            layout.slot_count,
        ),
    )


@cache
def compute_greedy_limit(square_count: int) -> int:
    """Returns the smallest integer whose greedy decomposition has more than square_count squares."""
    limit = 1
    for _ in range(square_count):
        limit += divide_up(limit, 2) ** 2
    return limit


def estimate_noise_tail_bits(block_count: int, noise_threshold: int) -> float:
    """Approximates -log2 Pr[||Pi e||^2 > noise_threshold] for full blocks, by a chi-square distribution."""
    sizes = (ROW_COUNT * block_count, DEGREE * block_count, ROW_COUNT * DEGREE)
    factor = noise_threshold / (
        ROW_COUNT / 2 * BINOMIAL_BITS / 4 * DEGREE * block_count
    )
    return (
        (factor - 1 - log(factor)) / sum(2 / size for size in sizes) / log(2)
        if factor > 1
        else 0
    )


def compute_reduction_loss_bits(block_count: int) -> float:
    """Returns -log2 of a union bound on the probability that a coefficient has under four hidden bits."""
    return BINOMIAL_BITS - log2(
        DEGREE
        * (block_count + 1)
        * sum(comb(BINOMIAL_BITS, count) for count in range(4))
    )


def list_tasks(
    dimensions: tuple[int, ...], widths: tuple[int, ...], client_limits: tuple[int, ...]
) -> Iterator[Task]:
    for dimension, value_bits, max_clients in product(
        dimensions, widths, client_limits
    ):
        bounds = (
            None,
            1,
            2 ** (value_bits - 1),
            compute_default_bound(dimension, value_bits),
        )
        for norm_bound in dict.fromkeys(bounds):
            yield dimension, value_bits, max_clients, norm_bound


def list_boundary_tasks() -> Iterator[Task]:
    dimensions = (
        1,
        255,
        257,
        1_000,
        16_384,
        16_385,
        81_921,
        10**6,
        2_048_000,
        2_048_001,
        20_000_000,
        2**25,
    )
    client_limits = (
        1_000,
        1_024,
        1_025,
        40_000,
        65_535,
        65_536,
        65_537,
        262_144,
        500_000,
    )
    return list_tasks(dimensions, tuple(range(2, 33)), client_limits)


def describe_task(task: Task) -> dict[str, object]:
    """Checks the task's layout, and returns its test vector. That of a refused task has only `task`."""
    vector: dict[str, object] = {"task": [value or 0 for value in task]}
    try:
        layout = select_layout(*task)
    except ValueError:
        return vector
    if violations := layout.list_violations():
        raise SystemExit(f"error: {layout} violates {violations}")
    return vector | {
        "S": layout.slot_bits,
        "L": layout.slot_count,
        "P": layout.prime_count,
        "B": layout.block_count,
        "W": layout.block_length,
        "H": layout.compute_hash_length(),
        "F": layout.field_bits,
        "tau_x": str(layout.value_threshold),
        "tau_e": str(layout.noise_threshold),
        "beta_e": layout.noise_bound,
        "upload_size": layout.compute_upload_size(),
        "max_result_size": layout.compute_max_result_size(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--write", action="store_true", help="regenerate layouts.json")
    tasks = (
        *NAMED_TASKS,
        *list_tasks(
            (257, 16_385, 2_048_001, 2**25), (2, 17, 32), (1_024, 65_537, 500_000)
        ),
    )
    expected = (
        "[\n" + ",\n".join(json.dumps(describe_task(task)) for task in tasks) + "\n]\n"
    )
    if parser.parse_args().write:
        VECTORS_PATH.write_text(expected)
    if VECTORS_PATH.read_text() != expected:
        raise SystemExit("error: layouts.json differs")
    layout_count = sum("S" in describe_task(task) for task in list_boundary_tasks())
    print(f"{layout_count:,} layouts satisfy every inequality")


if __name__ == "__main__":
    main()
