"""The layout rule of spec/stored-format-2.md#layout. Each field's comment gives its symbol."""

from dataclasses import dataclass
from functools import cached_property
from math import isqrt, prod

from .ring import PRIMES, N

STRIPE_WIDTH = 256
MAX_SLOT_BITS = 64


@dataclass(frozen=True)
class Parameters:
    """The task parameters that determine a layout."""

    dimension: int
    value_bits: int
    max_clients: int
    norm_bound: int | None = None

    @property
    def clipping_bound(self) -> int:
        """`bound`."""
        return self.norm_bound or compute_max_norm(self.dimension, self.value_bits)

    @property
    def value_threshold(self) -> int:
        """`tau_x`."""
        return 232 * self.clipping_bound**2

    @cached_property
    def slot_bits(self) -> int:
        """`S`."""
        sum_bits = self.value_bits + ceil_log2(self.max_clients)
        if self.norm_bound is not None:
            sum_bits = 1 + ceil_log2(29 * self.max_clients * self.norm_bound // 10 + 1)
        return max(sum_bits, ceil_log2(isqrt(self.value_threshold) + 2))


@dataclass(frozen=True)
class Layout:
    """The arrangement of an update's values in polynomials."""

    parameters: Parameters
    slots_per_coefficient: int  # L
    prime_count: int  # P

    @cached_property
    def modulus(self) -> int:
        """`Q`."""
        return prod(PRIMES[: self.prime_count])

    @cached_property
    def block_count(self) -> int:
        """`B`."""
        return ceil_divide(self.parameters.dimension, self.slots_per_coefficient * N)

    @cached_property
    def block_width(self) -> int:
        """`W`."""
        stripe_slots = STRIPE_WIDTH * self.slots_per_coefficient * self.block_count
        return STRIPE_WIDTH * ceil_divide(self.parameters.dimension, stripe_slots)

    @property
    def coefficient_count(self) -> int:
        """`B * W`."""
        return self.block_count * self.block_width

    @property
    def slot_count(self) -> int:
        """`L * B * W`."""
        return self.slots_per_coefficient * self.coefficient_count

    @property
    def noise_threshold(self) -> int:
        """`tau_e`."""
        return (30 << 21) * (self.block_count + isqrt(self.block_count // 2) + 1)

    @property
    def noise_bound(self) -> int:
        """`beta_e`."""
        return isqrt(10 * (isqrt(self.noise_threshold) + 2) ** 2 // 278) + 1

    @property
    def hash_field_bits(self) -> int:
        """`F`."""
        return 32 + ceil_log2(self.parameters.max_clients)

    @property
    def hash_length(self) -> int:
        """`H`."""
        bits_per_value = 32 - ceil_log2(4 * self.parameters.max_clients + 9)
        length = ceil_divide(30 * self.prime_count * self.coefficient_count + 128, bits_per_value)
        return length if length <= N - self.block_width else N

    @property
    def upload_size(self) -> int:
        """The size of a body, in bytes."""
        return self.padded_size - 4 * (N - self.hash_length)

    @property
    def padded_size(self) -> int:
        """The size of a body whose hash has `N` values."""
        row_count = (self.slots_per_coefficient + 1) * self.block_count
        return 15 * self.prime_count * self.coefficient_count // 4 + 2080 * row_count + 69_856

    @property
    def is_binding(self) -> bool:
        """Whether the binding inequality holds."""
        max_clients, modulus = self.parameters.max_clients, self.modulus
        noise_norm = max_clients * self.noise_bound + 2 * isqrt(self.coefficient_count)
        norm = noise_norm << (self.slots_per_coefficient * self.parameters.slot_bits + 33)
        return norm**2 + N * ((2 * max_clients + 2) * modulus) ** 2 < (modulus << 32) ** 2

    def compute_max_sum_norm(self, member_count: int) -> int:
        """Returns the bound on the norm of the slots in a result of `member_count` members."""
        return 29 * member_count * self.parameters.clipping_bound // 10

    def compute_max_noise_norm(self, member_count: int) -> int:
        """Returns the bound on the norm of `E` in a result of `member_count` members."""
        return member_count * self.noise_bound + isqrt(self.coefficient_count)


def select_layout(parameters: Parameters) -> Layout:
    """Returns the layout of `parameters`, whose `slot_bits` is at most `MAX_SLOT_BITS`."""
    candidates: list[Layout] = []
    for prime_count in range(2, len(PRIMES) + 1):
        # A wider coefficient than the modulus cannot satisfy the binding inequality.
        for slots in range(1, 30 * prime_count // parameters.slot_bits + 1):
            candidates.append(Layout(parameters, slots, prime_count))
    binding = (layout for layout in candidates if layout.is_binding)
    return min(binding, key=lambda layout: layout.padded_size)


def compute_max_norm(dimension: int, value_bits: int) -> int:
    """Returns the default `bound`, which is also the largest `norm_bound`."""
    return isqrt((dimension << 2 * (value_bits - 1)) - 1) + 1


def ceil_divide(numerator: int, denominator: int) -> int:
    """Divides, and rounds up."""
    return -(-numerator // denominator)


def ceil_log2(value: int) -> int:
    """`clog`."""
    return (value - 1).bit_length()
