"""Prints the core-SVP estimates in spec/cryptography.md and spec/stored-format-1.md.

The model is BKZ under the geometric series assumption, at 2^(0.292 * block size) operations.
It ignores the ring structure and hybrid attacks.
"""

from collections.abc import Callable
from functools import cache
from math import e, log2, pi, sqrt

BLOCK_SIZES = range(60, 9000)
DEGREE = 16384


def compute_slope(block_size: int) -> float:
    """Returns log2 of the root Hermite factor."""
    hermite = log2(block_size / (2 * pi * e)) + log2(pi * block_size) / block_size
    return hermite / (2 * block_size - 2)


def find_block_size(is_sufficient: Callable[[int], bool]) -> int:
    return next(filter(is_sufficient, BLOCK_SIZES))


def estimate_lwr(
    degree: int, modulus_bits: int, secret_bits: float, error_bits: float
) -> int:
    """The primal attack, with the uniform secret scaled to the width of the uniform error."""
    log_deviation = error_bits - log2(12) / 2
    # With m samples the rank is m + degree and the volume is 2^(rank * modulus_bits - deficit).
    deficit = degree * (modulus_bits - error_bits + secret_bits)

    def is_sufficient(block_size: int) -> bool:
        slope = compute_slope(block_size)
        best_rank = sqrt(deficit / slope)
        log_last_norm = (
            (2 * block_size - best_rank) * slope + modulus_bits - deficit / best_rank
        )
        return log_deviation + log2(block_size) / 2 <= log_last_norm

    return find_block_size(is_sufficient)


def estimate_sis(degree: int, modulus_bits: int, bound_bits: int) -> int:
    """Counts any vector as a solution whose Euclidean norm is at most bound * sqrt(rank)."""
    log_volume = degree * modulus_bits

    def is_sufficient(block_size: int) -> bool:
        slope = compute_slope(block_size)
        ranks = range(degree, 16 * degree, degree // 32)
        return any(
            rank * slope + log_volume / rank <= bound_bits + log2(rank) / 2
            for rank in ranks
        )

    return find_block_size(is_sufficient)


def estimate_ring_lwe(degree: int, modulus_bits: int) -> int:
    """Returns the bits of Ring-LWE with deviation 1."""
    # A uniform distribution of this width has deviation 1.
    width_bits = log2(12) / 2
    return round(0.292 * estimate_lwr(degree, modulus_bits, width_bits, width_bits))


@cache
def estimate_security(prime_count: int) -> tuple[int, int]:
    """Returns the bits of Ring-LWE with deviation 1, and of Ring-SIS with norm below the modulus."""
    modulus_bits = 30 * prime_count
    sis_size = find_block_size(
        lambda size: compute_slope(size) <= modulus_bits / (4 * DEGREE)
    )
    return estimate_ring_lwe(DEGREE, modulus_bits), round(0.292 * sis_size)


def main() -> None:
    for prime_count in range(2, 11):
        lwe_bits, sis_bits = estimate_security(prime_count)
        print(
            f"{prime_count} primes: Ring-LWE {lwe_bits} bits, Ring-SIS {sis_bits} bits"
        )
    print("Format version 1:")
    estimates = {
        "Ring-LWR": estimate_lwr(16384, 300, 16, 44),
        "Ring-LWR, 3 bits of each secret and error known": estimate_lwr(
            16384, 300, 13, 41
        ),
        "Ring-LWR, 8 secret and 30 error bits known": estimate_lwr(16384, 300, 8, 14),
        "Ring-SIS, 48-bit sums": estimate_sis(4096, 58, 48),
        "Ring-SIS, 51-bit sums": estimate_sis(4096, 58, 51),
    }
    for name, block_size in estimates.items():
        print(f"{name}: block size {block_size}, {0.292 * block_size:.0f} bits")


if __name__ == "__main__":
    main()
