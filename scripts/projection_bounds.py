"""Checks the constant of the projection lemma in spec/cryptography.md. Requires numpy.

Lemma. Let Pi have R independent rows with entries 0 (probability 1/2), +1 and -1. For every real
matrix X with entries in [-P/2, P/2] and Frobenius norm at least beta, and for every t > 0,

    Pr[ ||Pi X cmod P||^2 <= alpha * beta^2 ] <= exp(t * alpha) * M(t)^R
    M(t) = max over a in (0, 1] and p >= P / beta of
           sum over integers j of sqrt(pi / t) / p * exp(-(pi j / p)^2 / t) * |cos(pi j a / p)|^(2 / a^2)

Proof. Scale beta to 1. By Markov's inequality it suffices to bound E exp(-t ||row X cmod P||^2).
1. Hoelder's inequality, with weights at most the squared column norms, leaves one column x of norm
   at least 1 and a modulus p >= P.
2. exp(-t (z cmod p)^2) is at most the periodized Gaussian. Its Fourier coefficients are the weights
   above, and E exp(2 pi i j <row, x> / p) is the product over i of cos(pi j x_i / p)^2.
3. Hoelder's inequality, with weights at most x_i^2, leaves one magnitude a = |x_i|. A magnitude above
   1 gives no more than a = 1, because the periodized Gaussian decreases on [0, p/2].
The maximum M(t) is evaluated on a grid in floating point, not in interval arithmetic.
"""

from functools import cache
from math import ceil, log, pi, sqrt

import numpy as np

ROW_COUNT = 256
SOUNDNESS_BITS = 128
PROTOCOL_ALPHA = 27.8
EXPONENTS = np.geomspace(0.5, 200, 160)


@cache
def compute_moments_at_ratio(ratio: float) -> np.ndarray:
    """Returns the lemma's maximum over a, at p = ratio, for each t in EXPONENTS."""
    magnitudes = np.concatenate(([1e-3], np.linspace(0.005, 1, 400)))[:, None]
    index_limit = ceil(2.2 * ratio * sqrt(EXPONENTS[-1]))
    angles = pi * np.arange(-index_limit, index_limit + 1) / ratio
    weights = (
        np.sqrt(pi / EXPONENTS) / ratio * np.exp(-(angles[:, None] ** 2) / EXPONENTS)
    )
    return (np.abs(np.cos(magnitudes * angles)) ** (2 / magnitudes**2) @ weights).max(
        axis=0
    )


@cache
def compute_moment_bounds(minimum_ratio: float) -> np.ndarray:
    """Returns M(t) for each t in EXPONENTS. The sum converges to an integral as p grows."""
    ratios = [*np.arange(minimum_ratio, 12, 1 / 32), 16, 24, 32, 64, 128]
    return np.max([compute_moments_at_ratio(float(ratio)) for ratio in ratios], axis=0)


def compute_alpha(
    row_count: int, soundness_bits: int, minimum_ratio: float = 4
) -> float:
    """Returns the largest alpha for which the lemma gives 2^-soundness_bits."""
    log_moments = np.log(compute_moment_bounds(minimum_ratio))
    return float(
        np.max((-soundness_bits * log(2) - row_count * log_moments) / EXPONENTS)
    )


def main() -> None:
    alpha = compute_alpha(ROW_COUNT, SOUNDNESS_BITS)
    print(f"the lemma gives 2^-{SOUNDNESS_BITS} for alpha up to {alpha:.3f}")
    if alpha < PROTOCOL_ALPHA:
        raise SystemExit(f"error: the protocol uses alpha={PROTOCOL_ALPHA}")


if __name__ == "__main__":
    main()
