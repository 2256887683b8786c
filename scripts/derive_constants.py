"""Rederives the constants of onesum-crypto and checks the bounds of its hashes.

Needs the `blake3` package. Fails if the source differs; `--write` regenerates generators.bin.
"""

import argparse
import re
from itertools import count
from math import prod
from pathlib import Path

from blake3 import blake3
from format3_layouts import list_primes
from layouts import HASH_BITS, PRIMES

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent / "crates/onesum-crypto/src"

KEY_DEGREE = 16384
HASH_FRACTION_BITS = 128
MULTIPLIER_BITS = 58
GENERATOR_COUNT = 4097
MAX_CLIENTS = 500_000
MAX_DIMENSION = 2**25

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
EDWARDS_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME
SQRT_MINUS_ONE = pow(2, (FIELD_PRIME - 1) // 4, FIELD_PRIME)

Point = tuple[int, int]


def require(condition: bool, message: str) -> None:
    if not condition:
        raise SystemExit(f"error: {message}")


def find_root(prime: int, degree: int) -> int:
    """Returns the smallest element of order 2 * degree."""
    return next(root for root in count(2) if pow(root, degree, prime) == prime - 1)


def check_prime_table(file_name: str, degree: int) -> None:
    expected = [(prime, find_root(prime, degree)) for prime in list_primes(degree)]
    source = (SOURCE_DIRECTORY / file_name).read_text()
    rows = re.findall(r"Prime::new\(\d+, ([\d_]+), ([\d_]+)\)", source)
    require(
        [(int(prime), int(root)) for prime, root in rows] == expected,
        f"{file_name} differs",
    )
    for prime, root in expected:
        print(f"degree {degree}, prime {prime}, root {root}")


def check_rounding_error(
    primes: list[int], fraction_bits: int, output_bits: int
) -> None:
    remainder_sum = sum(2**fraction_bits % prime for prime in primes)
    unit = 2 ** (fraction_bits - output_bits)
    for client_count in range(1, MAX_CLIENTS + 1):
        max_error = (
            client_count * (unit - 1) + (client_count - 1) * remainder_sum
        ) // unit
        require(
            max_error < 2 ** client_count.bit_length() and max_error <= client_count,
            f"rounding error {max_error} is too large for {client_count} clients",
        )
    print(
        f"R = {remainder_sum}; the error of n {output_bits}-bit terms is at most n, for n up to {MAX_CLIENTS}"
    )


def check_hash_bounds(primes: list[int]) -> None:
    """Every bound grows with the dimension and the sum's width, so powers of two cover all cases."""
    max_sum_bits = 32 + (MAX_CLIENTS - 1).bit_length()
    for dimension_bits in range(MAX_DIMENSION.bit_length()):
        for sum_bits in range(2, max_sum_bits + 1):
            label = f"dimension 2^{dimension_bits}, {sum_bits}-bit sums"
            hash_bits = MULTIPLIER_BITS - 1 + sum_bits + dimension_bits
            row_norm = 2**dimension_bits * 2 ** (MULTIPLIER_BITS - 1)
            modulus = prod(primes[: -(-(hash_bits + 2) // 30)])
            require(4 * row_norm * 2 ** (sum_bits - 1) < modulus, f"h wraps at {label}")
            max_difference = row_norm * (2**sum_bits - 1)
            require(max_difference < 2**hash_bits, f"fields overlap at {label}")
            offsets = range(0, 252 // hash_bits * hash_bits, hash_bits)
            max_scalar = sum(max_difference << offset for offset in offsets)
            require(0 < max_scalar < GROUP_ORDER, f"a scalar wraps at {label}")
    print(
        f"h never wraps, for dimensions up to {MAX_DIMENSION} and sums of {max_sum_bits} bits"
    )


def get_absolute(element: int) -> int:
    """Returns the even one of an element and its negation."""
    element %= FIELD_PRIME
    return FIELD_PRIME - element if element % 2 else element


def divide(numerator: int, denominator: int) -> int:
    return numerator * pow(denominator, -1, FIELD_PRIME) % FIELD_PRIME


def find_square_root(element: int) -> int | None:
    candidate = pow(element, (FIELD_PRIME + 3) // 8, FIELD_PRIME)
    roots = (candidate, candidate * SQRT_MINUS_ONE)
    return next(
        (get_absolute(r) for r in roots if (r * r - element) % FIELD_PRIME == 0), None
    )


def compute_square_root(square: int) -> int:
    root = find_square_root(square)
    if root is None:
        raise ValueError(f"{square} is not a square")
    return root


SQRT_AD_MINUS_ONE = -compute_square_root(-EDWARDS_D - 1)
INVERSE_SQRT_A_MINUS_D = compute_square_root(divide(1, -1 - EDWARDS_D))


def map_to_point(data: bytes) -> Point:
    """The Elligator map of ristretto255 (RFC 9496), in affine coordinates."""
    t = int.from_bytes(data, "little") % 2**255
    r = SQRT_MINUS_ONE * t * t % FIELD_PRIME
    v = (-1 - r * EDWARDS_D) * (r + EDWARDS_D)
    ratio = divide((r + 1) * (1 - EDWARDS_D**2), v)
    s, c = find_square_root(ratio), -1
    if s is None:
        s, c = -get_absolute(compute_square_root(SQRT_MINUS_ONE * ratio) * t), r
    n = c * (r - 1) * (EDWARDS_D - 1) ** 2 - v
    return divide(2 * s * v, n * SQRT_AD_MINUS_ONE), divide(1 - s * s, 1 + s * s)


def add_points(left: Point, right: Point) -> Point:
    (x1, y1), (x2, y2) = left, right
    cross = EDWARDS_D * x1 * x2 * y1 * y2
    return divide(x1 * y2 + y1 * x2, 1 + cross), divide(y1 * y2 + x1 * x2, 1 - cross)


def encode_point(point: Point) -> bytes:
    x, y = point
    u1, u2 = 1 - y * y, x * y % FIELD_PRIME
    inverse_root = compute_square_root(divide(1, u1 * u2 * u2))
    inverse_denominator = inverse_root * u2
    if u2 % 2:
        x, y = y * SQRT_MINUS_ONE % FIELD_PRIME, x * SQRT_MINUS_ONE
        inverse_denominator = inverse_root * u1 * INVERSE_SQRT_A_MINUS_D
    if x % 2:
        y = -y
    return get_absolute(inverse_denominator * (1 - y)).to_bytes(32, "little")


def derive_generator(index: int) -> bytes:
    hasher = blake3(
        index.to_bytes(8, "little"), derive_key_context="onesum v1 commitment generator"
    )
    data = hasher.digest(64)
    return encode_point(add_points(map_to_point(data[:32]), map_to_point(data[32:])))


def check_generators(should_write: bool) -> None:
    path = SOURCE_DIRECTORY / "group/generators.bin"
    expected = b"".join(map(derive_generator, range(GENERATOR_COUNT)))
    if should_write:
        path.write_bytes(expected)
    require(path.read_bytes() == expected, "generators.bin differs")
    print(f"{GENERATOR_COUNT} generators; the first is {expected[:32].hex()}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--write", action="store_true", help="regenerate generators.bin"
    )
    arguments = parser.parse_args()
    primes = list_primes(KEY_DEGREE)
    require(list(PRIMES) == primes, "layouts.py differs")
    check_prime_table("prime.rs", KEY_DEGREE)
    check_prime_table("ring.rs", 2 * KEY_DEGREE)
    check_rounding_error(primes, HASH_FRACTION_BITS, HASH_BITS)
    check_hash_bounds(primes)
    check_generators(arguments.write)


if __name__ == "__main__":
    main()
