"""Every check of an upload in spec/upload-format-3.md, which an audit does not need.

It exists to check that page against the test vectors. It checks each equation by itself, with no
private weights.
"""

import struct
from collections.abc import Iterable, Sequence
from itertools import accumulate, pairwise
from math import prod
from operator import mul
from typing import TypeVar

from onesum_verifier import ring
from onesum_verifier.blake3 import derive_key
from onesum_verifier.commitment import derive_generator
from onesum_verifier.curve import GROUP_ORDER, Point, sum_multiples
from onesum_verifier.errors import require
from onesum_verifier.keystream import Keystream
from onesum_verifier.layout import Layout, list_primes
from onesum_verifier.layout_v2 import ceil_divide
from onesum_verifier.ristretto import decode_element, encode_element

SYMBOL_PRIME = 65_537
BIAS = 1 << 100
DIGIT_FACTORS = (1, 41, 41**2)

Chunk = TypeVar("Chunk", bytes, list[int], list[Point])
Terms = list[tuple[int, Point]]


def compute_digest(name: str, *parts: bytes) -> bytes:
    return derive_key(f"onesum v3 {name}", b"".join(parts))


def split_chunks(items: Chunk, length: int) -> list[Chunk]:
    return [items[start : start + length] for start in range(0, len(items), length)]


def decode_integers(content: bytes, size: int) -> list[int]:
    return [int.from_bytes(chunk, "little") for chunk in split_chunks(content, size)]


def decode_symbols(content: bytes, count: int) -> list[int]:
    high_bits = int.from_bytes(content[2 * count :], "little")
    low_parts = decode_integers(content[: 2 * count], 2)
    return [low | (high_bits >> index & 1) << 16 for index, low in enumerate(low_parts)]


def multiply_vectors(left: Iterable[int], right: Iterable[int]) -> int:
    """Returns the inner product of their common prefix."""
    return sum(map(mul, left, right))


def combine_rows(weights: Sequence[int], rows: Sequence[Sequence[int]]) -> list[int]:
    return [multiply_vectors(weights, column) for column in zip(*rows, strict=True)]


def read_integers(stream: Keystream, count: int, size: int = 16) -> list[int]:
    return decode_integers(stream.read_bytes(count * size), size)


def read_binomials(stream: Keystream, count: int) -> list[int]:
    return [(value % 2**120).bit_count() - 60 for value in read_integers(stream, count)]


def read_bounded(stream: Keystream, count: int, modulus: int, limit: int) -> list[int]:
    """Reads `u32` values modulo `modulus`, and then replaces those that are not below `limit`."""
    values = [value % modulus for value in read_integers(stream, count, 4)]
    for index in range(count):
        while values[index] >= limit:
            values[index] = stream.read_integer(4) % modulus
    return values


def read_symbols(stream: Keystream, count: int) -> list[int]:
    return [value % SYMBOL_PRIME for value in read_bounded(stream, count, 2**32, 2**32 - 1)]


class Upload:
    """An upload's fields and challenges."""

    def __init__(
        self, layout: Layout, seed_count: int, round_digest: bytes, device_id: bytes, content: bytes
    ) -> None:
        self.layout, self.round_digest = layout, round_digest
        envelope_size = 1120 + 32 * (seed_count - 1) + 16
        sizes = [seed_count * envelope_size, *layout.list_proof_sizes(seed_count)]
        offsets = [*accumulate(sizes, initial=0), len(content)]
        envelopes, self.digests, self.rows, *self.fields, self.opening, self.body = (
            content[start:end] for start, end in pairwise(offsets)
        )
        prefixed = (
            struct.pack("<Q", envelope_size) + e for e in split_chunks(envelopes, envelope_size)
        )
        member = compute_digest("member", round_digest, device_id)
        self.upload_id = compute_digest("upload id", member, compute_digest("envelopes", *prefixed))
        self.header = self.digests + compute_digest("row commitments", self.rows)
        self.header_digest = compute_digest("header", self.upload_id, self.header)
        self.projected_count = layout.run_count + layout.block_count
        self.integers = self.group_integers(decode_integers(self.fields[2], 24))
        self._derive_matrices()
        self._derive_weights()

    def open_challenge(self, field_count: int, nonce: int = 0, suffix: bytes = b"") -> Keystream:
        transcript = compute_digest(
            "transcript", self.header_digest, *self.fields[:field_count], suffix
        )
        return Keystream("onesum v3 challenge", transcript, nonce)

    def group_integers(self, integers: list[int]) -> list[list[int]]:
        """Returns the 4 or 12 integers of each run, from the order of `w`."""
        runs = split_chunks(integers[: 4 * self.projected_count], 4)
        for run, coded in zip(
            runs, split_chunks(integers[4 * self.projected_count :], 8), strict=False
        ):
            run += coded
        return runs

    def pack_integers(self, runs: list[list[int]], block: int, index: int) -> int:
        layout = self.layout
        slots = [
            *runs[block * layout.slot_count :][: layout.slot_count],
            runs[layout.run_count + block],
        ]
        return sum(run[index] << slot * layout.slot_bits for slot, run in enumerate(slots))

    def _derive_matrices(self) -> None:
        layout, length = self.layout, self.layout.syndrome_length
        stripes = split_chunks(self.open_challenge(0).read_bytes(64 * layout.run_length), 16384)
        self.projection = [
            [
                (byte >> 2 * (row % 4) & 3).bit_count() - 1
                for stripe in stripes
                for byte in stripe[256 * (row // 4) :][:256]
            ]
            for row in range(256)
        ]
        self.combinations = (
            split_chunks(read_symbols(self.open_challenge(0, 1), 8 * length), length)
            if length
            else []
        )
        self.parity = [
            [pow(3, i * (2 * k + 1), SYMBOL_PRIME) for i in range(layout.run_length)]
            for k in range(length)
        ]
        self.checks = []
        for weights in self.combinations:
            # The offset centers an entry, and then makes each of its digits nonnegative.
            entries = [
                (v + 32_768) % SYMBOL_PRIME - 32_768 + 41**3 // 2
                for v in combine_rows(weights, self.parity)
            ]
            self.checks += [
                [entry // factor % 41 - 20 for entry in entries] for factor in DIGIT_FACTORS
            ]

    def _derive_weights(self) -> None:
        layout, stream = self.layout, self.open_challenge(1)
        smallest_prime = list_primes(max(layout.degree, 16384))[-1]
        self.gammas = split_chunks(read_bounded(stream, 1024, 2**30, smallest_prime), 256)
        self.deltas = split_chunks(read_bounded(stream, 96, 2**30, smallest_prime), 24)
        self.packed_weights = read_integers(stream, layout.row_count // layout.rows_per_run)
        self.columns = [combine_rows(gamma, self.projection) for gamma in self.gammas]
        stream = self.open_challenge(5)
        self.rho, self.sigma, self.zeta = (
            read_integers(stream, count)
            for count in (self.projected_count, 12, layout.rows_per_run)
        )

    def weigh_integers(self, runs: list[list[int]]) -> int:
        return multiply_vectors(self.rho, (multiply_vectors(self.sigma, run) for run in runs))

    def decode_block(self, prime_index: int, block: int) -> list[int]:
        layout, residues = self.layout, []
        for stripe in range(layout.run_length // 256):
            start = 960 * ((stripe * layout.prime_count + prime_index) * layout.block_count + block)
            words = decode_integers(self.body[start : start + 960], 4)
            residues += [word % 2**30 for word in words]
            residues += [
                sum(word >> 30 << 2 * i for i, word in enumerate(words[lane::16]))
                for lane in range(16)
            ]
        return residues

    def decode_syndromes(self) -> list[list[int]]:
        length = self.layout.syndrome_length
        size = ceil_divide(17 * length, 8)
        encodings = split_chunks(self.body[-size * self.layout.run_count :], size) if length else []
        return [decode_symbols(encoding, length) for encoding in encodings]

    def get_link_shares(self, prime_index: int, block: int) -> list[list[int]]:
        """Returns the four residues of each seed."""
        count = self.layout.block_count
        shares = split_chunks(decode_integers(self.fields[3], 4), 4)
        return shares[prime_index * count + block :: self.layout.prime_count * count]

    def get_syndrome_shares(self, run: int) -> list[list[int]]:
        """Returns the eight symbols of each seed."""
        return [
            decode_symbols(share, 8)
            for share in split_chunks(self.fields[4], 17)[run :: self.layout.run_count]
        ]

    def expand_seed(self, name: str, index: int, seed: bytes) -> Keystream:
        return Keystream(f"onesum v3 {name}", self.upload_id + bytes([index]) + seed, 0)


def verify_body(upload: Upload) -> None:
    """The aggregator's checks."""
    layout = upload.layout
    require(compute_digest("body", upload.body) == upload.digests[-32:], "damaged", "the body")
    unbiased = [[value - BIAS for value in run] for run in upload.integers]
    for prime_index, prime in enumerate(list_primes(layout.degree)[: layout.prime_count]):
        for block in range(layout.block_count):
            residues, shares = (
                upload.decode_block(prime_index, block),
                upload.get_link_shares(prime_index, block),
            )
            for index, column in enumerate(upload.columns):
                expected = sum(share[index] for share in shares) + upload.pack_integers(
                    unbiased, block, index
                )
                require(
                    (multiply_vectors(column, residues) - expected) % prime == 0, "link", "a block"
                )
    for run, symbols in enumerate(upload.decode_syndromes()):
        for index, weights in enumerate(upload.combinations):
            expected = (
                sum(share[index] for share in upload.get_syndrome_shares(run))
                + unbiased[run][4 + index]
            )
            require(
                (multiply_vectors(weights, symbols) - expected) % SYMBOL_PRIME == 0,
                "syndromes",
                "a run",
            )


def verify_seed(upload: Upload, index: int, seed: bytes) -> None:
    """A signer's checks of one seed. It checks the `t_j` only at the degree of `ring`."""
    layout = upload.layout
    digest = compute_digest("seed digest", upload.upload_id, bytes([index]), seed)
    require(digest == upload.digests[32 * index :][:32], "seed_digest", "the seed")
    stream = upload.expand_seed("share masks", index, seed)
    words = read_integers(stream, len(upload.fields[2]) // 24, 24)
    masks = upload.group_integers([word % 2**128 | word >> 132 << 128 for word in words])
    blindings = read_integers(upload.expand_seed("row blinding", index, seed), layout.row_count, 32)
    row_weights = (r * zeta for r in upload.packed_weights for zeta in upload.zeta)
    fingerprint = upload.weigh_integers(masks) + stream.read_integer(32) % 2**252
    fingerprint += multiply_vectors(row_weights, (blinding % 2**252 for blinding in blindings))
    require(
        fingerprint % GROUP_ORDER == decode_integers(upload.fields[5], 32)[index],
        "fingerprint",
        "the seed",
    )
    for run, pad in enumerate(expand_pads(upload, index, seed)):
        pairs = zip(upload.combinations, masks[run][4:], strict=True)
        expected = [
            (multiply_vectors(weights, pad) - mask) % SYMBOL_PRIME for weights, mask in pairs
        ]
        require(upload.get_syndrome_shares(run)[index] == expected, "syndrome_shares", "the seed")
    if layout.degree == ring.N:
        key = read_binomials(upload.expand_seed("mask key", index, seed), layout.degree)
        for (prime_index, block), mask in compute_masks(upload, key).items():
            products = (
                multiply_vectors(column, mask) - upload.pack_integers(masks, block, i)
                for i, column in enumerate(upload.columns)
            )
            expected = [product % ring.PRIMES[prime_index] for product in products]
            require(
                upload.get_link_shares(prime_index, block)[index] == expected,
                "link_shares",
                "the seed",
            )


def expand_pads(upload: Upload, index: int, seed: bytes) -> list[list[int]]:
    length, stream = upload.layout.syndrome_length, upload.expand_seed("syndrome pad", index, seed)
    return split_chunks(read_symbols(stream, upload.layout.run_count * length), length or 1)


def compute_masks(upload: Upload, key: list[int]) -> dict[tuple[int, int], list[int]]:
    """Returns `a_i * key` by prime and block, at the degree of `ring`."""
    layout, masks = upload.layout, {}
    for prime_index in range(layout.prime_count):
        secret = ring.evaluate_polynomial(key, prime_index)
        for block in range(layout.block_count):
            stream = Keystream(
                "onesum v3 mask polynomial",
                upload.round_digest,
                layout.prime_count * block + prime_index,
            )
            public = ring.sample_evaluations(stream, prime_index)
            masks[prime_index, block] = ring.interpolate_product(public, secret, prime_index)
    return masks


class Claim:
    """`mu`, `c` and `Q` of the argument's rows, and `target`. Each `c` ends with its blinding's weight."""

    def __init__(self, upload: Upload) -> None:
        layout, stream = upload.layout, upload.open_challenge(6)
        length, self._upload = layout.row_length, upload
        range_weights = [weight >> 8 for weight in read_integers(stream, 128)]
        unused = [
            weight >> 8
            for weight in read_integers(stream, layout.rows_per_run * length - layout.run_length)
        ]
        self.pi = stream.read_integer(16)
        powers = [1 << 30 * index for index in range(4)]
        gamma, delta = combine_rows(powers, upload.gammas), combine_rows(powers, upload.deltas)
        folded = combine_rows(gamma + delta, upload.projection + upload.checks) + unused

        self._words = [0] * layout.word_row_count * length
        for band, weights in enumerate(split_chunks(range_weights, 32)):
            for index, bits in enumerate(
                read_integers(upload.open_challenge(1, 1 + band), len(self._words), 4)
            ):
                self._words[index] += sum(
                    weight for row, weight in enumerate(weights) if bits >> row & 1
                )
        groups = [
            group
            for run in range(upload.projected_count)
            for group in self._add_run(run, gamma, delta)
        ]
        pads = range_weights + [0] * (-128 % length)
        self.coefficients = [[*row, 0] for row in split_chunks(folded + self._words + pads, length)]
        for row, zeta in zip(self.coefficients, upload.zeta, strict=False):
            row[-1] = -self.pi * zeta

        unbiased = [[value - BIAS for value in run] for run in upload.integers]
        self.target = multiply_vectors(range_weights, decode_integers(upload.fields[1], 16))
        self.target += self.pi * (
            upload.weigh_integers(unbiased) - sum(decode_integers(upload.fields[5], 32))
        )
        self._add_squares(groups, stream)

    def _add_run(self, run: int, gamma: list[int], delta: list[int]) -> list[tuple[range, int]]:
        """Adds the weights of a run's words. Returns the entries and the threshold of each of its groups."""
        upload, layout = self._upload, self._upload.layout
        length, is_noise = layout.row_length, run >= layout.run_count
        sizes = [266, 34] if layout.syndrome_length else [266]
        if runs_per_row := length // sum(sizes):
            start, first_size = run // runs_per_row * length + run % runs_per_row * sum(sizes), 266
            if is_noise and layout.shape.joint_bound:
                start = (layout.word_row_count - upload.projected_count + run) * length
        else:
            padded_sizes = [length * ceil_divide(size, length) for size in sizes]
            start, first_size = run * sum(padded_sizes), padded_sizes[0]
        packed_index, slot = divmod(run, layout.runs_per_packed_run)
        factor = (
            0
            if is_noise
            else upload.packed_weights[packed_index] << slot * layout.commitment_slot_bits
        )
        bound = 0 if run and layout.shape.joint_bound else layout.run_bound
        if run >= layout.run_count - layout.scalar_run_count:
            bound = layout.noise_bound if is_noise else layout.shape.scalar_bound
        integer_weights = [
            combine_rows(upload.sigma, upload.gammas),
            [s * f for s in upload.sigma[4:] for f in DIGIT_FACTORS],
        ]
        thresholds = [250 * bound**2, 0 if is_noise else bound**2 << 18]
        groups = []
        for offset, size, weights, folds, threshold in zip(
            [0, first_size], sizes, integer_weights, [gamma, delta], thresholds, strict=False
        ):
            for index, (weight, fold) in enumerate(
                zip(weights, folds, strict=True), start + offset
            ):
                self._words[index] += self.pi * upload.rho[run] * weight - factor * fold
            groups.append((range(start + offset, start + offset + size), threshold))
        return groups

    def _add_squares(self, groups: list[tuple[range, int]], stream: Keystream) -> None:
        layout = self._upload.layout
        length, row_weights = layout.row_length, [0] * layout.word_row_count
        self.positions = [1] * length
        kind_count = len(groups) // self._upload.projected_count
        joint_count = kind_count * layout.run_count if layout.shape.joint_bound else 0

        def read_weights(count: int) -> list[int]:
            weights = read_integers(stream, count)
            return [weights[i % kind_count if i < joint_count else i] for i in range(count)]

        if layout.word_row_count <= self._upload.projected_count:
            row_weights, self.positions = read_integers(stream, len(row_weights)), [0] * length
            for entries, _ in groups[:joint_count]:
                row_weights[entries.start // length] = row_weights[0]
            first_row = [entries for entries, _ in groups if entries.start < length]
            for entries, weight in zip(first_row, read_weights(len(first_row)), strict=True):
                self.positions[entries.start : entries.stop] = [weight] * len(entries)
        else:
            for (entries, _), weight in zip(groups, read_weights(len(groups)), strict=True):
                for row in range(entries.start // length, ceil_divide(entries.stop, length)):
                    row_weights[row] = weight
        for entries, threshold in groups:
            self.target += (
                row_weights[entries.start // length]
                * self.positions[entries.start % length]
                * threshold
            )
        self.norm_weights = [0] * layout.rows_per_run + row_weights


def verify_proof(upload: Upload) -> None:
    """A verifier's two group equations."""
    layout, claim = upload.layout, Claim(upload)
    rows, auxiliary, steps, final = (
        _decode_points(field)
        for field in (upload.rows, upload.fields[0], upload.fields[6], upload.fields[7])
    )
    blinding_base, value_base = derive_generator(2048), derive_generator(2049)
    value: Terms = [(claim.target, value_base), (claim.pi, auxiliary.pop())]
    challenges = []
    for count, points in enumerate(split_chunks(steps, 3), 1):
        x = (
            upload.open_challenge(6, suffix=upload.fields[6][: 96 * count]).read_integer(64)
            % GROUP_ORDER
        )
        value = [(x * factor, point) for factor, point in value]
        value += zip([1 - 2 * x, x**2 - x, x**3 - x], points, strict=True)
        challenges.append(x)
    u = upload.open_challenge(8).read_integer(64) % GROUP_ORDER
    weights = [
        prod(x if row >> step & 1 else 1 - x for step, x in enumerate(challenges)) % GROUP_ORDER
        for row in range(len(claim.coefficients))
    ]
    *opening, claim_blinding = decode_integers(upload.opening, 32)
    factors = [
        r * weight for r in upload.packed_weights for weight in weights[: layout.rows_per_run]
    ]
    factors += weights[layout.rows_per_run :]
    committed = [
        (1, final[0]),
        *zip((u * factor for factor in factors), rows + auxiliary, strict=True),
    ]
    bases = [*map(derive_generator, range(layout.row_length)), blinding_base]
    _require_equal(list(zip(opening, bases, strict=True)), committed, "opening")

    squares = multiply_vectors(claim.positions, (entry * entry for entry in opening))
    total = multiply_vectors(weights, claim.norm_weights) * squares
    total += u * multiply_vectors(combine_rows(weights, claim.coefficients), opening)
    committed = [
        (1, final[1]),
        (u, final[2]),
        *((u * u * factor, point) for factor, point in value),
    ]
    _require_equal([(total, value_base), (claim_blinding, blinding_base)], committed, "claim")


def _decode_points(content: bytes) -> list[Point]:
    points = [
        point for encoding in split_chunks(content, 32) if (point := decode_element(encoding))
    ]
    require(32 * len(points) == len(content), "encoding", "a point")
    return points


def _require_equal(left: Terms, right: Terms, check: str) -> None:
    is_equal = encode_element(sum_multiples(left)) == encode_element(sum_multiples(right))
    require(is_equal, check, "the two sides differ")
