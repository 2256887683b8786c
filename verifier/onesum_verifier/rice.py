"""The Rice coding of spec/upload-format-3.md#result."""

from collections.abc import Sequence

MAX_PARAMETER = 63


def encode_values(values: Sequence[int]) -> bytes:
    """Returns the only encoding of `values`, which are signed 64-bit integers."""
    zigzags = [2 * value if value >= 0 else -2 * value - 1 for value in values]
    # The number of bits is convex in the parameter, so the first that the next does not beat is the best.
    parameter = 0
    while parameter < MAX_PARAMETER and sum(z >> parameter + 1 for z in zigzags) + len(
        zigzags
    ) < sum(z >> parameter for z in zigzags):
        parameter += 1
    # Each code has its first bit on the right.
    codes = (
        f"{z % (1 << parameter) << 1 | 1:0{parameter + 1}b}" + "0" * (z >> parameter)
        for z in reversed(zigzags)
    )
    bits = "".join(codes)
    return bytes([parameter]) + int(bits, 2).to_bytes(-(-len(bits) // 8), "little")


def decode_values(content: bytes, count: int) -> tuple[list[int], bytes] | None:
    """Returns `count` values and the remaining bytes, or None unless `content` starts with their encoding."""
    if not content or content[0] > MAX_PARAMETER:
        return None
    parameter, bit_count = content[0], 8 * (len(content) - 1)
    bits = f"{int.from_bytes(content[1:], 'little'):0{bit_count}b}"[::-1]
    values, position = [], 0
    for _ in range(count):
        stop = bits.find("1", position)
        end = stop + 1 + parameter
        if stop < 0 or end > bit_count:
            return None
        zigzag = (stop - position) << parameter | int(bits[stop:end][::-1], 2) >> 1
        if zigzag >> 64:
            return None
        values.append(~(zigzag >> 1) if zigzag & 1 else zigzag >> 1)
        position = end
    size = 1 + -(-position // 8)
    return (values, content[size:]) if encode_values(values) == content[:size] else None
