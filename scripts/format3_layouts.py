"""Selects layouts as spec/upload-format-3.md defines, and checks every inequality and soundness term.

Fails if one does not hold, or if test-vectors/format3-layouts.json differs; `--write` regenerates that
file. The lattice estimates and the projection lemma's constant 27.8 have their own scripts.
"""

import argparse
import json
from collections import Counter
from collections.abc import Iterator
from dataclasses import asdict, dataclass, replace
from fractions import Fraction
from functools import cache, cached_property
from itertools import islice, product
from math import comb, isqrt, log2, prod
from pathlib import Path

from estimate_security import estimate_ring_lwe
from layouts import BINOMIAL_BITS, GROUP_ORDER, MIN_SECURITY_BITS, RESIDUE_BITS

VECTORS_PATH = (
    Path(__file__).resolve().parent.parent / "test-vectors/format3-layouts.json"
)

MAX_PRIME_COUNTS = {4_096: 2, 8_192: 5, 16_384: 10, 32_768: 21}
MIN_ROOT_DEGREE = 16_384
DEGREE_ALLOWANCE = 4_096
ROW_LENGTHS = (32, 64, 128, 256, 512, 1_024, 2_048)
TILE_LENGTH = 256
PACKED_SCALAR_BITS = 250
SLACK = 3
RUN_BOUND_LIMIT = 2**39
PROJECTION_LENGTH = 256
PROJECTION_THRESHOLD = 250
CHECK_THRESHOLD = 512**2
GAP_LENGTH = 10
RANGE_COUNT = 128
RANGE_BITS = 112
RANGE_MARGIN_BITS = 72
GAMMA_COUNT = 4
FOLD_COUNT = 2
MASK_BITS = 188
BIAS_BITS = 100
CODE_PRIME = 65_537
CODEWORD_COUNT = 8
DIGIT_BASE = 41
DIGIT_COUNT = 3
DIGIT_VARIANCE = 144
CHECK_WORD_COUNT = CODEWORD_COUNT * DIGIT_COUNT
MIN_SYNDROME_LENGTH = 128
MAX_SEED_COUNT = 6


def divide_up(dividend: int, divisor: int) -> int:
    return -(-dividend // divisor)


def compute_ceiling_root(value: int) -> int:
    return isqrt(value - 1) + 1


@cache
def list_primes(degree: int) -> list[int]:
    """Returns the largest primes below 2^30 that are 1 modulo 2 * max(degree, 16384)."""
    candidates = reversed(range(1, 1 << RESIDUE_BITS, 2 * max(degree, MIN_ROOT_DEGREE)))
    primes = (
        n
        for n in candidates
        if all(n % divisor for divisor in range(3, isqrt(n) + 1, 2))
    )
    return list(islice(primes, MAX_PRIME_COUNTS[degree]))


def compute_symbols_size(symbol_count: int) -> int:
    return 2 * symbol_count + divide_up(symbol_count, 8)


@dataclass(frozen=True)
class Task:
    """Integers have `value_bits`, floats have `level` and scalars, and noisy floats also `squared_radius`."""

    dimension: int
    max_clients: int = 40_000
    value_bits: int | None = None
    norm_bound: int | None = None
    level: int | None = None
    squared_radius: int | None = None
    scalar_count: int | None = None
    scalar_bound: int | None = None

    @property
    def has_joint_bound(self) -> bool:
        if not (self.value_bits and self.norm_bound):
            return False
        max_norm = compute_ceiling_root(self.dimension << 2 * self.value_bits - 2)
        return self.norm_bound < min(max_norm, RUN_BOUND_LIMIT)

    def compute_run_bound(self, value_count: int) -> int:
        if self.norm_bound and self.has_joint_bound:
            return self.norm_bound
        if self.value_bits:
            return compute_ceiling_root(value_count << 2 * self.value_bits - 2)
        assert self.level
        squared_norm = divide_up(value_count * (4 * self.level**2 + 1), 4)
        if self.squared_radius is None:
            return divide_up(5 * compute_ceiling_root(squared_norm), 4)
        return (
            compute_ceiling_root(squared_norm + divide_up(65 * self.squared_radius, 64))
            + 12 * self.level
            + 6
        )


class Packing:
    """A candidate (N, L, S), and the values that follow from it."""

    def __init__(
        self, task: Task, degree: int, slot_count: int, slot_bits: int
    ) -> None:
        self.task, self.degree = task, degree
        self.slot_count, self.slot_bits = slot_count, slot_bits
        self.scalar_run_count = int(task.value_bits is None)
        self.block_count = divide_up(
            divide_up(task.dimension, degree) + self.scalar_run_count, slot_count
        )
        self.run_count = slot_count * self.block_count
        self.values_per_run = max(
            divide_up(task.dimension, self.run_count - self.scalar_run_count),
            task.scalar_count or 0,
        )
        self.run_length = TILE_LENGTH * divide_up(self.values_per_run, TILE_LENGTH)
        self.run_bound = task.compute_run_bound(
            min(self.values_per_run, task.dimension)
        )
        self.max_bound = max(self.run_bound, task.scalar_bound or 0)
        self.noise_bound = isqrt(BINOMIAL_BITS // 4 * self.run_length) + 48
        self.sum_bound = SLACK * task.max_clients * self.max_bound
        self.commitment_slot_bits = (2 * self.sum_bound).bit_length()
        self.commitment_slot_count = PACKED_SCALAR_BITS // self.commitment_slot_bits
        carry_weight = (2 * self.sum_bound) ** 2 >> 2 * slot_bits
        self.syndrome_length = (
            max(carry_weight, MIN_SYNDROME_LENGTH) if carry_weight else 0
        )
        self.coded_run_count = self.run_count if carry_weight else 0

    @cached_property
    def max_message(self) -> int:
        noise_scale = 1 << self.slot_bits * self.slot_count
        slot_sum = (noise_scale - 1) // ((1 << self.slot_bits) - 1)
        return (
            SLACK * self.task.max_clients * self.noise_bound * noise_scale
            + self.sum_bound * slot_sum
        )

    @cached_property
    def prime_count(self) -> int:
        """The smallest `P` that satisfies the decoding inequality, or 0."""
        primes, min_modulus = (
            list_primes(self.degree),
            2 * (self.max_message + (self.max_message >> 29)),
        )
        counts = range(
            max(2, min_modulus.bit_length() // RESIDUE_BITS), len(primes) + 1
        )
        return next(
            (count for count in counts if min_modulus < prod(primes[:count])), 0
        )

    def is_admissible(self, permits_carry_code: bool) -> bool:
        max_length = min(self.run_length // 8, 4 * self.degree // self.run_count)
        return (
            self.syndrome_length <= (max_length if permits_carry_code else 0)
            and self.values_per_run <= self.degree
            and self.commitment_slot_bits <= 63
            and self.prime_count > 0
        )


@dataclass(frozen=True)
class Layout:
    packing: Packing
    row_length: int

    @property
    def rows_per_run(self) -> int:
        return divide_up(self.packing.run_length, self.row_length)

    @property
    def row_count(self) -> int:
        return self.rows_per_run * divide_up(
            self.packing.run_count, self.packing.commitment_slot_count
        )

    def count_word_rows(self) -> int:
        packing = self.packing
        run_count = packing.run_count + packing.block_count
        lengths = (
            PROJECTION_LENGTH + GAP_LENGTH,
            CHECK_WORD_COUNT + GAP_LENGTH if packing.syndrome_length else 0,
        )
        if sum(lengths) <= self.row_length:
            runs_per_row = self.row_length // sum(lengths)
            if packing.task.has_joint_bound:
                return divide_up(packing.run_count, runs_per_row) + packing.block_count
            return divide_up(run_count, runs_per_row)
        return run_count * sum(divide_up(length, self.row_length) for length in lengths)

    def compute_size(self, seed_count: int = 4) -> int:
        """Returns the size of the proof and the body."""
        packing = self.packing
        auxiliary_row_count = self.count_word_rows() + divide_up(
            RANGE_COUNT, self.row_length
        )
        step_count = (self.rows_per_run + auxiliary_row_count - 1).bit_length()
        link_length = packing.block_count * packing.prime_count
        integer_count = (
            packing.run_count + packing.block_count
        ) * GAMMA_COUNT + packing.coded_run_count * CODEWORD_COUNT
        return (
            link_length * packing.run_length * RESIDUE_BITS // 8
            + packing.coded_run_count * compute_symbols_size(packing.syndrome_length)
            + 32 * (self.row_count + auxiliary_row_count + 3 * step_count + 4)
            + 32 * (2 * seed_count + self.row_length + 3)
            + 16 * RANGE_COUNT
            + 24 * integer_count
            + seed_count
            * (
                4 * GAMMA_COUNT * link_length
                + packing.coded_run_count * compute_symbols_size(CODEWORD_COUNT)
            )
        )

    def compute_upload_size(self, seed_count: int) -> int:
        return self.compute_size(seed_count) + seed_count * (
            1_120 + 32 * (seed_count - 1) + 16
        )

    def compute_max_result_size(self) -> int:
        packing = self.packing
        zigzag_sum = 2 * compute_ceiling_root(packing.run_length) * packing.sum_bound
        bit_count = min(
            packing.run_length * (shift + 1) + (zigzag_sum >> shift)
            for shift in range(64)
        )
        return 100 * self.row_count + packing.run_count * (
            divide_up(bit_count, 8) + 2 * self.rows_per_run
        )

    def list_parameters(self) -> list[int]:
        packing, task = self.packing, self.packing.task
        value_bits = task.value_bits or min(packing.max_bound.bit_length() + 1, 32)
        return [
            task.dimension, value_bits, task.max_clients, packing.scalar_run_count, packing.degree,
            packing.prime_count, packing.slot_count, packing.slot_bits, packing.block_count,
            packing.values_per_run, packing.run_bound, packing.syndrome_length, self.row_length,
            task.scalar_count or 0, task.scalar_bound or 0,
        ]  # fmt: skip

    def list_inequalities(self) -> dict[str, bool]:
        packing, client_count = self.packing, self.packing.task.max_clients
        bound, noise_bound = packing.max_bound, packing.noise_bound
        radix, slot = 1 << packing.slot_bits, 1 << packing.commitment_slot_bits
        modulus = prod(list_primes(packing.degree)[: packing.prime_count])
        packed_bound = Fraction(bound * slot**packing.commitment_slot_count, slot - 1)
        max_projection_factor = SLACK * compute_ceiling_root(packing.run_length) + 16
        word_sum = (
            compute_ceiling_root(266 * PROJECTION_THRESHOLD)
            + 6 * isqrt(CHECK_THRESHOLD)
        ) * max(bound, noise_bound)
        hidden_bit_failures = (
            packing.degree
            * (packing.block_count + 1)
            * sum(comb(BINOMIAL_BITS, k) for k in range(4))
        )
        return {
            "runs cover dimension": (packing.run_count - packing.scalar_run_count)
            * packing.values_per_run
            >= packing.task.dimension,
            "a run fits a polynomial and the code": packing.run_length
            <= min(packing.degree, CODE_PRIME // 2),
            "commitment slots hold every accepted sum": 2 * packing.sum_bound
            < slot
            <= 2**63,
            "lemma ratio modulo the group order": 4
            * max_projection_factor
            * packed_bound
            < GROUP_ORDER,
            "lemma covers a packed run": 10
            * PROJECTION_THRESHOLD
            * Fraction(slot, slot - 1) ** 2
            <= 278 * SLACK**2,
            "lemma ratio modulo a commitment slot": 4 * SLACK * bound <= slot,
            "lemma ratio modulo Q": 4 * SLACK * noise_bound <= modulus,
            "Pi words have no carry": max_projection_factor * bound < slot,
            "check words have no carry": (
                16 * isqrt(DIGIT_VARIANCE) * SLACK + isqrt(CHECK_THRESHOLD)
            )
            * bound
            < slot,
            "an accepted value fits its slot": 2 * SLACK * bound < radix,
            "accepted noise fits its field": SLACK * noise_bound < 2**15
            and radix**packing.slot_count << 16 < modulus,
            "the sum decodes": 2 * packing.max_message * (1 + Fraction(1, 2**30))
            < modulus,
            "the code corrects every carry vector": (2 * packing.sum_bound) ** 2
            < (packing.syndrome_length + 1) * radix**2,
            "the carry decoder divides by units": 2 * packing.syndrome_length
            < CODE_PRIME,
            "carries fit i64": not packing.syndrome_length or packing.slot_bits <= 62,
            "a replica's sum has at most 4N symbols": packing.run_count
            * packing.syndrome_length
            <= 4 * packing.degree,
            "a sum of squares does not wrap": self.count_word_rows()
            * self.row_length
            * 4**RANGE_BITS
            < GROUP_ORDER,
            "ten squares fill a gap": CHECK_THRESHOLD * max(bound, noise_bound) ** 2
            < compute_greedy_limit(GAP_LENGTH),
            "honest words add up within i64": (packing.run_count + packing.block_count)
            * word_sum
            < 2**63,
            "the bias covers an honest integer": word_sum << RESIDUE_BITS
            < 2**BIAS_BITS,
            "the key sum fits i32": MAX_SEED_COUNT * client_count * BINOMIAL_BITS // 2
            < 2**31,
            "binomial reduction loss <= 2^-76": hidden_bit_failures << 76
            <= 2**BINOMIAL_BITS,
            "noise exceeds b_e with probability < 2^-52": noise_bound
            - compute_ceiling_root(30 * packing.run_length)
            >= 47,
        }


def select_layout(task: Task, degree: int | None, permits_carry_code: bool) -> Layout:
    """Without a `degree`, takes the smallest whose upload is within DEGREE_ALLOWANCE of the smallest."""
    candidates = (
        select_packing(task, other, permits_carry_code)
        for other in MAX_PRIME_COUNTS
        if degree in (None, other)
    )
    layouts = [layout for layout in candidates if layout]
    max_size = min(map(Layout.compute_size, layouts)) + DEGREE_ALLOWANCE
    return next(layout for layout in layouts if layout.compute_size() <= max_size)


def select_packing(task: Task, degree: int, permits_carry_code: bool) -> Layout | None:
    """Returns the smallest upload's packing, with the longest rows that are within 1% of its size."""
    packings = (
        Packing(task, degree, slot_count, slot_bits)
        for slot_bits in range(11, 64)
        for slot_count in range(
            1, RESIDUE_BITS * MAX_PRIME_COUNTS[degree] // slot_bits + 1
        )
    )
    layouts = (
        Layout(packing, row_length)
        for packing in packings
        if packing.is_admissible(permits_carry_code)
        for row_length in ROW_LENGTHS
    )
    smallest = min(layouts, key=Layout.compute_size, default=None)
    if smallest is None:
        return None
    variants = (
        replace(smallest, row_length=length) for length in reversed(ROW_LENGTHS)
    )
    return next(
        layout
        for layout in variants
        if layout.compute_size() <= smallest.compute_size() * 101 // 100
    )


@cache
def compute_greedy_limit(square_count: int) -> int:
    """Returns the smallest integer whose greedy decomposition has more than `square_count` squares."""
    limit = 1
    for _ in range(square_count):
        limit += divide_up(limit, 2) ** 2
    return limit


def bound_tail(
    degree_count: int, variance: Fraction, threshold: int, order: int
) -> Fraction:
    """Applies Markov's inequality to moment `order` of `variance` times a chi-square variable."""
    return (
        prod(range(degree_count, degree_count + 2 * order, 2))
        * (variance / threshold) ** order
    )


def list_constant_inequalities() -> dict[str, bool]:
    """Checks what depends on no layout. A Gaussian's moments dominate those of Pi and C."""
    biased = range(
        DIGIT_BASE**DIGIT_COUNT // 2 - CODE_PRIME // 2,
        DIGIT_BASE**DIGIT_COUNT // 2 + CODE_PRIME // 2 + 1,
    )
    histograms = [
        Counter(
            value // DIGIT_BASE**index % DIGIT_BASE - DIGIT_BASE // 2
            for value in biased
        )
        for index in range(DIGIT_COUNT)
    ]
    # The range values show that each word's magnitude is below this.
    max_word = 1 << RANGE_BITS
    return {
        "3 generates the units": pow(3, CODE_PRIME // 2, CODE_PRIME) == CODE_PRIME - 1,
        "digits cover a symbol": DIGIT_BASE**DIGIT_COUNT >= CODE_PRIME,
        "digits are symmetric": all(
            counts[digit] == counts[-digit] for counts in histograms for digit in counts
        ),
        "digit moments up to 128 are sub-Gaussian": all(
            sum(frequency * digit**order for digit, frequency in counts.items())
            <= CODE_PRIME * prod(range(1, order, 2)) * DIGIT_VARIANCE ** (order // 2)
            for counts in histograms
            for order in range(2, MIN_SYNDROME_LENGTH + 1, 2)
        ),
        "an honest masked integer fits 192 bits": (MAX_SEED_COUNT << MASK_BITS)
        + (2 << BIAS_BITS)
        < 2**192,
        "a masked integer does not wrap": 2**193
        + (PROJECTION_LENGTH * max_word << RESIDUE_BITS)
        < GROUP_ORDER,
    }


def list_error_terms() -> Iterator[tuple[str, Fraction, float]]:
    """Yields each term's name, its probability, and the bits that the specification states."""
    prime = min(list_primes(degree)[-1] for degree in MAX_PRIME_COUNTS)
    variance = Fraction(DIGIT_VARIANCE)
    yield (
        "offline: an error passes every gamma and delta",
        Fraction(1, prime**GAMMA_COUNT),
        119.9,
    )
    yield (
        "offline: a range weight or an unused column's weight hides an error",
        Fraction(1, 2**120),
        120,
    )
    yield "offline: a product of three weights hides an error", Fraction(3, 2**128), 126
    yield (
        "offline: a large word passes the range values",
        Fraction(1, 2**RANGE_COUNT),
        128,
    )
    yield (
        "offline: a wrong syndrome passes Gamma",
        Fraction(1, CODE_PRIME**CODEWORD_COUNT),
        128,
    )
    yield (
        "offline: a check word exceeds 192 norms",
        bound_tail(1, variance, 192**2, MIN_SYNDROME_LENGTH // 2),
        150,
    )
    yield (
        "online: a false link passes the aggregator",
        Fraction(1, prime) ** FOLD_COUNT,
        59.9,
    )
    # The batch and the single check each have 2 kinds of weights that can hide it.
    yield (
        "online: a false link share passes a replica",
        2 * Fraction(2, prime) ** FOLD_COUNT,
        56,
    )
    # A seed's key has a norm above 2^14 / 15, or Pi stretches a shift of any replica's key by over 2^4.5.
    degree = max(MAX_PRIME_COUNTS)
    yield (
        "offline: a replica's sum of link products overflows",
        MAX_SEED_COUNT
        * (
            bound_tail(degree, Fraction(BINOMIAL_BITS, 4), (2**14 // 15) ** 2, 3_500)
            + degree * bound_tail(PROJECTION_LENGTH, Fraction(1, 2), 2**9, 384)
        ),
        275,
    )
    yield "online: an invalid proof passes a batch of 32", Fraction(2 * 32, 2**128), 122
    yield (
        "privacy: a masked integer shows its word",
        Fraction(2 << BIAS_BITS, 1 << MASK_BITS),
        87,
    )
    yield (
        "restart: a range value is near an end",
        Fraction(RANGE_COUNT << RANGE_MARGIN_BITS + 1, 1 << RANGE_BITS),
        32,
    )
    yield (
        "restart: a Pi gap is negative",
        bound_tail(PROJECTION_LENGTH, Fraction(1, 2), PROJECTION_THRESHOLD, 122),
        52,
    )
    yield (
        "restart: a check gap is negative",
        bound_tail(1, CHECK_WORD_COUNT * variance, CHECK_THRESHOLD, 38),
        54,
    )


def require_all(subject: object, inequalities: dict[str, bool]) -> None:
    if violations := [
        name for name, is_satisfied in inequalities.items() if not is_satisfied
    ]:
        raise SystemExit(f"error: {subject} violates {violations}")


def build_vector(
    task: Task, degree: int | None, permits_carry_code: bool
) -> dict[str, object]:
    layout = select_layout(task, degree, permits_carry_code)
    require_all(layout.list_parameters(), layout.list_inequalities())
    return {
        "task": {
            name: value for name, value in asdict(task).items() if value is not None
        },
        "degree": degree,
        "permits_carry_code": permits_carry_code,
        "parameters": layout.list_parameters(),
        "upload_sizes": [layout.compute_upload_size(count) for count in (4, 6)],
        "max_result_size": layout.compute_max_result_size(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--write", action="store_true")
    should_write = parser.parse_args().write

    require_all("a constant", list_constant_inequalities())
    for name, probability, stated_bits in list_error_terms():
        bits = log2(probability.denominator) - log2(probability.numerator)
        require_all(f"{bits} bits", {name: bits >= stated_bits})
        print(f"2^-{bits:<5.1f}  {name}")
    for degree, prime_count in MAX_PRIME_COUNTS.items():
        security_bits = estimate_ring_lwe(degree, RESIDUE_BITS * prime_count)
        require_all(
            f"degree {degree}", {"Ring-LWE": security_bits >= MIN_SECURITY_BITS}
        )
        print(f"Ring-LWE at degree {degree} with every prime: {security_bits} bits")

    ranges = (
        Task(0, value_bits=32),
        Task(0, level=2, scalar_count=1, scalar_bound=274),
        Task(0, level=2, squared_radius=3_201, scalar_count=3, scalar_bound=290),
    )
    other_ranges = (
        Task(0, value_bits=2),
        Task(0, value_bits=16, norm_bound=1),
        Task(0, value_bits=24, norm_bound=2**24),
        Task(0, value_bits=32, norm_bound=RUN_BOUND_LIMIT - 1),
        Task(0, level=2**28, scalar_count=1, scalar_bound=1),
        Task(0, level=1, scalar_count=2**15, scalar_bound=2**38),
    )
    options = [(None, True), (None, False), (32_768, True)]
    vectors = [
        build_vector(replace(task, dimension=dimension), *option)
        for task, dimension, option in product(
            ranges, (1_000, 4_000, 200_000, 2_000_000), options
        )
    ]
    limits = product(
        ranges + other_ranges,
        (1, 257, 32_769, 20_000_000, 2**25),
        (1_000, 65_537, 500_000),
        options,
    )
    checked = [
        build_vector(
            replace(task, dimension=dimension, max_clients=max_clients), *option
        )
        for task, dimension, max_clients, option in limits
    ]
    print(f"{len(vectors) + len(checked)} layouts satisfy every inequality")

    text = "[\n" + ",\n".join(map(json.dumps, vectors + checked[::5])) + "\n]\n"
    if should_write:
        VECTORS_PATH.write_text(text)
    require_all(VECTORS_PATH.name, {"is current": VECTORS_PATH.read_text() == text})


if __name__ == "__main__":
    main()
