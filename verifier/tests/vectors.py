"""The repository's test vectors."""

import json
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

from onesum_verifier.errors import VerificationError
from onesum_verifier.trust import parse_trust

Case = dict[str, Any]

REPOSITORY = Path(__file__).resolve().parents[2]


def read_vectors(name: str) -> Any:
    """Parses a file of test-vectors/. A field that names a file becomes that file's path."""
    path = REPOSITORY / "test-vectors" / name

    def resolve_paths(case: Case) -> Case:
        if str(case.get("members")).endswith(".bin"):
            case["members"] = path.with_name(case["members"])
        return case

    return json.loads(path.read_bytes(), object_hook=resolve_paths)


PROTOCOL: Case = read_vectors("protocol.json")
PROTOCOL_V2: Case = read_vectors("v2/protocol.json")
PROTOCOL_V1: Case = read_vectors("v1/protocol.json")
EPOCHS: Case = read_vectors("epochs.json")
EPOCHS_V2: Case = read_vectors("v2/epochs.json")
OPENING = (REPOSITORY / "test-vectors/v2/protocol-opening.bin").read_bytes()
COMMITMENTS = (REPOSITORY / "test-vectors/protocol-commitments.bin").read_bytes()
TRUST_V2 = parse_trust(PROTOCOL_V2["trust"].encode())


def get_bytes(case: Case, field: str) -> bytes:
    """Returns a hexadecimal field, or the content of the file that the field names."""
    value = case[field]
    return value.read_bytes() if isinstance(value, Path) else bytes.fromhex(value)


def get_name(case: Case) -> str:
    return str(case["name"])


def find_case(cases: list[Case], name: str) -> Case:
    return next(case for case in cases if case["name"] == name)


def migrate_trust(text: str, first_round: int) -> str:
    """Converts a version 1 trust file that ends with `[task]`, with the vectors' new keys."""
    new_fields = PROTOCOL_V2["trust"].partition("platform_keys")[0]
    new_task_fields = f"min_member_count = 1000\nfirst_round = {first_round}\n"
    return text.replace("version = 1\n", new_fields) + new_task_fields


def format_layout(case: Case) -> str:
    return f"{case['dimension']}-{case['value_bits']}-{case['max_clients']}"


def build_updates(case: Case) -> list[list[int]]:
    """Returns the update of each client in a round of the cryptography vectors."""
    modulus = 1 << case["value_bits"]
    return [
        [
            (client["update_start"] + index * client["update_step"]) % modulus - modulus // 2
            for index in range(case["dimension"])
        ]
        for client in case["clients"]
    ]


def add_vectors(vectors: Iterable[Sequence[int]]) -> list[int]:
    return [sum(column) for column in zip(*vectors, strict=True)]


def find_failing_check(verify: Callable[[], object]) -> str | None:
    try:
        verify()
    except VerificationError as error:
        return error.check
    return None
