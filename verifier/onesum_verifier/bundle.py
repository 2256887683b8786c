"""The full audit of a bundle directory (spec/protocol.md#bundle). Every read has a size limit."""

import json
import stat
from pathlib import Path

from . import audit, links
from .codec import encode_sum
from .commitment_list import compute_list_size, verify_commitment_list
from .errors import VerificationError, require
from .layout_v2 import select_layout
from .messages import MAX_ENTRY_BYTES, Outcome, PublishedV2, PublishedV3, decode_outcome
from .npy import MAX_HEADER_BYTES, decode_npy
from .result import compute_index_size, compute_max_row_size
from .stored_result import compute_opening_size_limit
from .task import FIRST_TASK_NAME, Task
from .trust import Trust
from .versions import decode_versions, select_task

# The limit on a trust file, a manifest, an epoch chain, a certificate or a receipt.
MAX_SMALL_FILE_BYTES = 1 << 20

_MANIFEST = "bundle.json"


def audit_bundle(
    directory: Path,
    trust: Trust,
    receipt_document: bytes | None = None,
    task_name: str = FIRST_TASK_NAME,
) -> tuple[Outcome, Task, bool]:
    """Runs the full audit.

    Returns the verified outcome, whether published or aborted, its task, and whether the members'
    commitments were added.
    """
    version, round_number = _parse_manifest(read_file(directory / _MANIFEST))
    if (epochs_path := directory / "epochs.bin").exists():
        trust = links.verify_chain(trust, links.decode_chain(read_file(epochs_path)))
    document = read_file(directory / "outcome.bin")
    if (task_path := directory / "task.bin").exists():
        spec_digest = decode_outcome(document).statement.descriptor.spec_digest
        trust = select_task(trust, decode_versions(read_file(task_path)), spec_digest)
    trust.task.verify_name(task_name)
    task = trust.task.get_round_task(round_number)
    has_previous = round_number > 1 and task.find_started_epoch(round_number) is None
    outcome = audit.verify_outcome(
        trust.task,
        document,
        round_number,
        read_file(directory / "previous-outcome.bin") if has_previous else None,
    )
    require(
        version == outcome.version,
        _MANIFEST,
        f"it has version {version}; the outcome has version {outcome.version}",
    )

    opening_path, opening = directory / "opening.bin", b""
    if isinstance(outcome.verdict, PublishedV2):
        max_bytes = compute_opening_size_limit(select_layout(task.parameters))
        opening = read_file(opening_path, max_bytes)
    else:
        require(not opening_path.exists(), "file", f"{opening_path} does not belong to the outcome")

    # A sum beside an aborted outcome fails part 2, so that no unverified values can be loaded.
    sum_path, dimension = directory / "sum.npy", task.parameters.dimension
    result_path = directory / "result.bin"

    def read_values() -> list[int]:
        return list(decode_npy(read_file(sum_path, MAX_HEADER_BYTES + 8 * dimension), dimension))

    if isinstance(outcome.verdict, PublishedV3) or (version == 3 and result_path.exists()):
        layout = task.layout
        max_bytes = 5 + compute_index_size(layout) + layout.row_count * compute_max_row_size(layout)
        values = audit.verify_sum(task, outcome, read_file(result_path, max_bytes))
        require(read_values() == values, "file", f"{sum_path} differs from the certified sum")
    elif outcome.abort_reason is None or sum_path.exists():
        audit.verify_sum(task, outcome, encode_sum(read_values()) + opening)

    max_list_bytes = 9 + MAX_ENTRY_BYTES * task.parameters.max_clients
    list_document = read_file(directory / "members.bin", max_list_bytes)
    members = audit.verify_member_list(task, outcome, list_document)
    # The entries of earlier versions contain their commitments.
    are_commitments_added = version < 3
    if (commitments_path := directory / "commitments.bin").exists():
        is_expected = isinstance(outcome.verdict, PublishedV3)
        require(is_expected, "file", f"{commitments_path} does not belong to the outcome")
        commitments = read_file(commitments_path, compute_list_size(task.layout, outcome))
        verify_commitment_list(task.layout, outcome, members, commitments)
        are_commitments_added = True
    if receipt_document is not None:
        receipt = audit.verify_receipt(trust, outcome, receipt_document)
        audit.verify_receipted_entry(task, outcome, receipt, members)
    return outcome, task, are_commitments_added


def read_file(path: Path, max_bytes: int = MAX_SMALL_FILE_BYTES) -> bytes:
    """Returns the content of a regular file of at most `max_bytes`."""
    try:
        # Opening a FIFO would block.
        require(stat.S_ISREG(path.stat().st_mode), "file", f"{path} is not a regular file")
        with path.open("rb") as file:
            content = file.read(max_bytes + 1)
    except OSError as error:
        raise VerificationError("file", f"cannot read {path}: {error.strerror}") from error
    require(len(content) <= max_bytes, "file", f"{path} exceeds {max_bytes} bytes")
    return content


def _parse_manifest(content: bytes) -> tuple[int, int]:
    """Returns the expected protocol version and round."""
    try:
        # An object becomes a tuple of its pairs, because a dictionary would hide a repeated key.
        pairs = json.loads(content.decode("utf-8-sig"), object_pairs_hook=tuple)
    except (ValueError, RecursionError) as error:
        raise VerificationError(_MANIFEST, f"it is not JSON: {error}") from error
    manifest = dict(pairs) if isinstance(pairs, tuple) and len(pairs) == 2 else {}
    require(
        manifest.keys() == {"version", "round"}
        and all(type(value) is int for value in manifest.values())
        and manifest["version"] in (1, 2, 3)
        and 1 <= manifest["round"] < 2**64,
        _MANIFEST,
        'expected exactly {"version": 1, 2 or 3, "round": N}, with an integer N from 1',
    )
    return manifest["version"], manifest["round"]
