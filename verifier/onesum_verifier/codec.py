"""The document encoding (spec/protocol.md#encoding) and the sum document."""

from collections.abc import Callable, Sequence
from typing import TypeVar

from .blake3 import derive_key
from .errors import require

T = TypeVar("T")

_VERSION = 1
_SUM_MAGIC = b"1SSM"
_SUM_HEADER_BYTES = 10
_UNRELEASED_VERSIONS = {(b"1SEC", 2), (b"1SWT", 2)}
# The documents that have more than one version.
_LATEST_VERSIONS = {
    b"1SOC": 3,
    b"1SRL": 2,
    b"1SEC": 3,
    b"1SEN": 2,
    b"1SIP": 2,
    b"1SML": 2,
    b"1SFP": 2,
}
# This many values of any width fill a whole number of bytes.
_GROUP_SIZE = 8


class Reader:
    """A cursor over a document. Reading past its end fails the check `decode`."""

    def __init__(self, document: bytes, name: str) -> None:
        self._document = document
        self._name = name
        self.offset = 0
        self.version = _VERSION

    def require(self, condition: bool, detail: str) -> None:
        """Fails the check `decode`, naming the document, unless `condition` holds."""
        require(condition, "decode", f"{self._name} {detail}")

    def read_bytes(self, size: int) -> bytes:
        """Reads a `bytes(size)`."""
        self.offset += size
        self.require(self.offset <= len(self._document), "is truncated")
        return self._document[self.offset - size : self.offset]

    def read_integer(self, size: int) -> int:
        """Reads an unsigned integer of `size` bytes."""
        return int.from_bytes(self.read_bytes(size), "little")

    def read_signed_integers(self, count: int, size: int) -> list[int]:
        """Reads `count` signed integers of `size` bytes each."""
        return [int.from_bytes(self.read_bytes(size), "little", signed=True) for _ in range(count)]

    def read_list(self, read_item: Callable[[], T]) -> list[T]:
        """Reads a `list`, whose items each take at least one byte."""
        return [read_item() for _ in range(self.read_integer(4))]

    def read_tag(self, field: str, variant_count: int) -> int:
        """Reads a `u8` that is below `variant_count`."""
        tag = self.read_integer(1)
        self.require(tag < variant_count, f"has the undefined {field} {tag}")
        return tag

    def get_bytes_since(self, offset: int) -> bytes:
        """Returns everything that has been read from `offset` on."""
        return self._document[offset : self.offset]

    def hash_since(self, offset: int, context: str) -> bytes:
        """Returns the digest, in `context`, of the structure that was read from `offset` on."""
        return derive_key(context, self.get_bytes_since(offset))


def decode_document(document: bytes, magic: bytes, name: str, read: Callable[[Reader], T]) -> T:
    """Checks the header, reads the structure with `read`, and requires that no byte is left."""
    reader = Reader(document, name)
    actual_magic, reader.version = reader.read_bytes(4), reader.read_integer(1)
    reader.require(actual_magic == magic, f"has magic {actual_magic!r}; expected {magic!r}")
    versions = list(range(_VERSION, _LATEST_VERSIONS.get(magic, _VERSION) + 1))
    versions = [version for version in versions if (magic, version) not in _UNRELEASED_VERSIONS]
    reader.require(
        reader.version in versions, f"has version {reader.version}; expected one of {versions}"
    )
    structure = read(reader)
    trailing_count = len(document) - reader.offset
    reader.require(trailing_count == 0, f"has {trailing_count} trailing bytes")
    return structure


def compute_signed_width(values: Sequence[int]) -> int:
    """Returns the fewest bits that hold each of `values` in two's complement."""
    return 1 + max(max(values, default=0), ~min(values, default=0)).bit_length()


def split_result(content: bytes, dimension: int) -> tuple[bytes, bytes]:
    """Returns the sum document and the opening document of a result file."""
    width = Reader(content, "the sum").read_bytes(_SUM_HEADER_BYTES)[-1]
    size = _SUM_HEADER_BYTES + -(-dimension * width // 8)
    return content[:size], content[size:]


def encode_sum(values: Sequence[int]) -> bytes:
    """Returns the unique sum document of `values`, which are signed 64-bit integers."""
    width = compute_signed_width(values)
    mask = (1 << width) - 1
    packed = bytearray()
    for start in range(0, len(values), _GROUP_SIZE):
        group = values[start : start + _GROUP_SIZE]
        bits = sum((value & mask) << (index * width) for index, value in enumerate(group))
        packed += bits.to_bytes(-(-len(group) * width // 8), "little")
    header = _SUM_MAGIC + bytes([_VERSION]) + len(values).to_bytes(4, "little") + bytes([width])
    return header + packed


def decode_sum(document: bytes, dimension: int) -> list[int]:
    """Returns the `dimension` values of a sum document."""

    def read_values(reader: Reader) -> list[int]:
        count, width = reader.read_integer(4), reader.read_integer(1)
        reader.require(count == dimension, f"has {count} values; expected {dimension}")
        reader.require(1 <= width <= 64, f"has width {width}; expected 1 to 64")
        packed = reader.read_bytes(-(-count * width // 8))
        mask, sign = (1 << width) - 1, 1 << (width - 1)
        values: list[int] = []
        for offset in range(0, len(packed), width):
            bits = int.from_bytes(packed[offset : offset + width], "little")
            values += [(bits >> (i * width) & mask ^ sign) - sign for i in range(_GROUP_SIZE)]
        del values[count:]
        is_canonical = encode_sum(values) == reader.get_bytes_since(0)
        reader.require(is_canonical, "has a width that is not minimal, or nonzero padding bits")
        return values

    return decode_document(document, _SUM_MAGIC, "the sum", read_values)
