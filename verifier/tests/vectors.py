"""The repository's test vectors."""

import json
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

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
PROTOCOL_V1: Case = read_vectors("v1/protocol.json")
EPOCHS: Case = read_vectors("epochs.json")
OPENING = (REPOSITORY / "test-vectors/protocol-opening.bin").read_bytes()
TRUST = parse_trust(PROTOCOL["trust"].encode())


def get_bytes(case: Case, field: str) -> bytes:
    """Returns a hexadecimal field, or the content of the file that the field names."""
    value = case[field]
    return value.read_bytes() if isinstance(value, Path) else bytes.fromhex(value)


def get_name(case: Case) -> str:
    return str(case["name"])


def find_result(name: str) -> Case:
    """Returns the version 2 `results` case that is called `name`."""
    cases: list[Case] = PROTOCOL["results"]
    return next(case for case in cases if case["name"] == name)


def migrate_trust(text: str, first_round: int) -> str:
    """Converts a version 1 trust file that ends with `[task]`, with the vectors' new keys."""
    new_fields = PROTOCOL["trust"].partition("platform_keys")[0]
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
