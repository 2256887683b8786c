"""Adds the members' row commitments (spec/protocol.md#commitment-list)."""

from collections.abc import Sequence

from .blake3 import derive_key
from .curve import IDENTITY, add_points
from .errors import VerificationError, require
from .layout import Layout
from .messages import Entry, Outcome, PublishedV3
from .ristretto import decode_element, encode_element

_HEADER = b"1SCM\1"
_ITEM_BYTES = 32


def compute_list_size(layout: Layout, outcome: Outcome) -> int:
    """Returns the size of the round's commitment list in bytes."""
    return len(_HEADER) + outcome.members.count * _compute_record_size(layout, outcome)


def verify_commitment_list(
    layout: Layout, outcome: Outcome, entries: Sequence[Entry], document: bytes
) -> None:
    """Part 3's checks `commitment_list` and `commitment_sum`, for the verified `entries`."""
    published, descriptor = outcome.verdict, outcome.descriptor
    if not isinstance(published, PublishedV3):
        raise VerificationError("commitment_list", "only a published round of version 3 has one")
    require(
        document.startswith(_HEADER) and len(document) == compute_list_size(layout, outcome),
        "commitment_list",
        "it does not have its header and one record for each member",
    )
    parameters = bytes([descriptor.seed_count]) + layout.encode_parameters()
    round_digest = derive_key(
        "onesum v3 round", descriptor.digest + outcome.model_digest + parameters
    )
    record_size, sums = _compute_record_size(layout, outcome), [IDENTITY] * layout.row_count
    for index, entry in enumerate(entries):
        start = len(_HEADER) + index * record_size
        record = document[start : start + record_size]
        points = record[-_ITEM_BYTES * layout.row_count :]
        envelopes_digest, header = record[:_ITEM_BYTES], record[_ITEM_BYTES : -len(points)]
        member_digest = derive_key("onesum v3 member", round_digest + entry.device_id)
        upload_id = derive_key("onesum v3 upload id", member_digest + envelopes_digest)
        require(
            derive_key("onesum v3 header", upload_id + header) == entry.header_digest
            and derive_key("onesum v3 row commitments", points) == header[-_ITEM_BYTES:],
            "commitment_list",
            f"record {index} is not the one that device {entry.device_id.hex()} signed",
        )
        for row_index in range(layout.row_count):
            point = decode_element(points[_ITEM_BYTES * row_index : _ITEM_BYTES * (row_index + 1)])
            if point is None:
                raise VerificationError("commitment_sum", f"record {index} has an invalid point")
            sums[row_index] = add_points(sums[row_index], point)
    require(
        derive_key("onesum v3 row sums", b"".join(map(encode_element, sums)))
        == published.row_sums_digest,
        "commitment_sum",
        "the members' commitments do not add up to the certified row sums",
    )


def _compute_record_size(layout: Layout, outcome: Outcome) -> int:
    return _ITEM_BYTES * (outcome.descriptor.seed_count + 3 + layout.row_count)
