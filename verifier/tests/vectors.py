"""The repository's test vectors."""

import json
from pathlib import Path
from typing import Any

from onesum_verifier.trust import parse_trust

Case = dict[str, Any]

REPOSITORY = Path(__file__).resolve().parents[2]
PROTOCOL: Case = json.loads((REPOSITORY / "test-vectors/protocol.json").read_bytes())
CRYPTO: Case = json.loads((REPOSITORY / "test-vectors/crypto-v1.json").read_bytes())
TRUST = parse_trust(PROTOCOL["trust"].encode())


def get_bytes(case: Case, field: str) -> bytes:
    """Returns a hexadecimal field, or the content of the file that the field names."""
    if case[field].endswith(".bin"):
        return (REPOSITORY / "test-vectors" / str(case[field])).read_bytes()
    return bytes.fromhex(case[field])


def get_name(case: Case) -> str:
    return str(case["name"])


def find_result(name: str) -> Case:
    """Returns the `results` case that is called `name`."""
    cases: list[Case] = PROTOCOL["results"]
    return next(case for case in cases if case["name"] == name)
