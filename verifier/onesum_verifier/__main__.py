"""The command line. Its exit codes are those of `onesum verify`."""

import argparse
import sys
from collections.abc import Sequence
from pathlib import Path

from .audit import verify_fraud_proof
from .bundle import audit_bundle, read_file
from .errors import VerificationError, require
from .messages import Aborted
from .task import FIRST_TASK_NAME
from .trust import parse_trust

EXIT_PUBLISHED = 0
EXIT_FAILED = 1
EXIT_ABORTED = 3

# It holds a chain, the index of the largest layout, and one row.
MAX_PROOF_BYTES = 4 << 20


def main(arguments: Sequence[str] | None = None) -> int:
    """Audits the bundle that `arguments` name, prints the result and returns the exit code."""
    options = _build_parser().parse_args(arguments)
    try:
        trust = parse_trust(read_file(options.trust))
        if options.bundle.is_file():
            require(options.receipt is None, "file", "--receipt needs a bundle's directory")
            outcome, fraud = verify_fraud_proof(
                trust, read_file(options.bundle, MAX_PROOF_BYTES), options.task
            )
            print(f"round {outcome.descriptor.round}: fraud confirmed; {fraud.detail}")
            return EXIT_PUBLISHED
        receipt = read_file(options.receipt) if options.receipt else None
        outcome, task, are_commitments_added = audit_bundle(
            options.bundle, trust, receipt, options.task
        )
    except (VerificationError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return EXIT_FAILED

    subject = f"round {outcome.descriptor.round}, with {outcome.members.count} members,"
    if task.name != FIRST_TASK_NAME:
        print(f"verified: the task is {task.name}, with the id {task.digest.hex()}")
    if isinstance(outcome.verdict, Aborted):
        print(f"verified: {subject} was aborted: {outcome.verdict.reason.name.lower()}")
        if released := outcome.verdict.released:
            print(f"verified: the key of a set of {released.count} members was released")
        return EXIT_ABORTED
    print(f"verified: {subject} published a sum of {task.parameters.dimension} values")
    if are_commitments_added:
        print("verified: the sum opens the sum of the members' commitments")
    else:
        print("not verified: the bundle has no commitments, so their sums are the replicas'")
    if any(outcome.model_digest):
        print(f"verified: every member signed the model {outcome.model_digest.hex()}")
    if receipt is not None:
        print("verified: the sum includes the receipted update")
    return EXIT_PUBLISHED


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python -m onesum_verifier",
        description="Audit a result bundle offline.",
        epilog="Exit codes: 0 published or fraud confirmed, 1 failed, 2 usage error, 3 aborted.",
    )
    parser.add_argument(
        "bundle",
        type=Path,
        metavar="BUNDLE",
        help="a directory that `onesum result` wrote, or a proof of fraud",
    )
    parser.add_argument(
        "--trust", type=Path, metavar="FILE", required=True, help="the deployment's trust file"
    )
    parser.add_argument(
        "--task", metavar="NAME", default=FIRST_TASK_NAME, help="the task's name, or its id"
    )
    parser.add_argument(
        "--receipt", type=Path, metavar="FILE", help="also check that its update is included"
    )
    return parser


if __name__ == "__main__":
    sys.exit(main())
