"""The AES-256-CTR keystream of spec/upload-format-3.md#notation.

All blocks are encrypted together. Plane i holds byte i of every block, so a table lookup is one
`bytes.translate` and an XOR is one operation on large integers.
"""

from .blake3 import derive_key

_BLOCK_BYTES = 16
_ROUND_COUNT = 14
_READ_AHEAD_BLOCKS = 64


class Keystream:
    """A cursor over `stream(label, material, nonce)`, from the AES block `block_index` on."""

    def __init__(self, label: str, material: bytes, nonce: int, block_index: int = 0) -> None:
        self._key = derive_key(label, material)
        self._prefix = nonce.to_bytes(8, "little")
        self._block_index = block_index
        self._buffer = b""

    def read_bytes(self, size: int) -> bytes:
        """Reads the next `size` bytes."""
        if size > len(self._buffer):
            start = self._block_index
            self._block_index += size // _BLOCK_BYTES + _READ_AHEAD_BLOCKS
            counters = (index.to_bytes(8, "big") for index in range(start, self._block_index))
            self._buffer += encrypt_blocks(self._key, b"".join(self._prefix + c for c in counters))
        output, self._buffer = self._buffer[:size], self._buffer[size:]
        return output

    def read_integer(self, size: int) -> int:
        """Reads an unsigned integer of `size` bytes."""
        return int.from_bytes(self.read_bytes(size), "little")


def encrypt_blocks(key: bytes, blocks: bytes) -> bytes:
    """Encrypts each 16 bytes of `blocks` with AES-256 (FIPS 197)."""
    block_count = len(blocks) // _BLOCK_BYTES
    ones = int.from_bytes(b"\1" * block_count)

    def add_round_key(planes: list[int], round_key: bytes) -> list[bytes]:
        return [
            (plane ^ byte * ones).to_bytes(block_count)
            for plane, byte in zip(planes, round_key, strict=True)
        ]

    round_keys = _expand_key(key)
    state = add_round_key([int.from_bytes(blocks[i::16]) for i in range(16)], round_keys[0])
    for round_index in range(1, _ROUND_COUNT + 1):
        shifted = [state[5 * i % 16] for i in range(16)]
        planes = [int.from_bytes(plane.translate(_SBOX)) for plane in shifted]
        if round_index < _ROUND_COUNT:
            doubled = [int.from_bytes(plane.translate(_DOUBLED_SBOX)) for plane in shifted]
            planes = [
                doubled[a] ^ doubled[b] ^ planes[b] ^ planes[c] ^ planes[d]
                for a, b, c, d in _COLUMN_ROTATIONS
            ]
        state = add_round_key(planes, round_keys[round_index])

    output = bytearray(len(blocks))
    for index, plane in enumerate(state):
        output[index::16] = plane
    return bytes(output)


def _expand_key(key: bytes) -> list[bytes]:
    words = [key[offset : offset + 4] for offset in range(0, 32, 4)]
    for index in range(8, 4 * (_ROUND_COUNT + 1)):
        word = words[-1].translate(_SBOX) if index % 4 == 0 else words[-1]
        if index % 8 == 0:
            word = bytes([word[1] ^ 1 << (index // 8 - 1), word[2], word[3], word[0]])
        words.append(bytes(a ^ b for a, b in zip(word, words[-8], strict=True)))
    return [b"".join(words[index : index + 4]) for index in range(0, len(words), 4)]


def _double_element(element: int) -> int:
    """Multiplies by x in GF(2^8)."""
    return element << 1 ^ (0x11B if element & 0x80 else 0)


def _build_sbox() -> bytes:
    """Computes each byte's inverse in GF(2^8), from the powers of 3, and its affine image."""
    powers = [1]
    while len(powers) < 255:
        powers.append(powers[-1] ^ _double_element(powers[-1]))
    sbox = bytearray([0x63] * 256)
    for exponent, element in enumerate(powers):
        for rotation in range(5):
            sbox[element] ^= (powers[-exponent] * 0x101 >> (8 - rotation)) & 0xFF
    return bytes(sbox)


_SBOX = _build_sbox()
_DOUBLED_SBOX = bytes(map(_double_element, _SBOX))
# For each state index, the four indexes of its column, starting with itself.
_COLUMN_ROTATIONS = [[i - i % 4 + (i + step) % 4 for step in range(4)] for i in range(16)]
