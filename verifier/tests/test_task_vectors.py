"""Checks tasks.json against the specification."""

import json
from functools import partial
from pathlib import Path

import pytest
from test_protocol_vectors import TRUST
from vectors import Case, find_case, find_failing_check, get_bytes, get_name, read_vectors

from onesum_verifier.bundle import audit_bundle
from onesum_verifier.errors import VerificationError

TASKS: Case = read_vectors("tasks.json")
FILE_NAMES = {
    "chain": "epochs.bin",
    "versions": "task.bin",
    "outcome": "outcome.bin",
    "previous_outcome": "previous-outcome.bin",
    "members": "members.bin",
}


def audit_case(case: Case, directory: Path, task_name: str) -> None:
    (directory / "bundle.json").write_text(json.dumps({"version": 3, "round": case["round"]}))
    for field in FILE_NAMES.keys() & case.keys():
        (directory / FILE_NAMES[field]).write_bytes(get_bytes(case, field))
    audit_bundle(directory, TRUST, get_bytes(case, "receipt"), task_name)


@pytest.mark.parametrize("case", TASKS["results"], ids=get_name)
def test_result(case: Case, tmp_path: Path) -> None:
    checks = [
        find_failing_check(partial(audit_case, case, tmp_path, name))
        for name in ("default", "de", "fr")
    ]
    assert {*checks} - {"task_name"} == {case["failing_step"]}


def test_a_bundle_verifies_only_under_its_own_name_or_id(tmp_path: Path) -> None:
    case = find_case(TASKS["results"], "first round after a reshape")
    audit_case(case, tmp_path, TASKS["task_id"])
    for name in ("default", "fr", TRUST.task.digest.hex()):
        with pytest.raises(VerificationError, match="it is of the task `de`"):
            audit_case(case, tmp_path, name)
