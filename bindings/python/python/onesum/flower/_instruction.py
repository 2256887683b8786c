"""The record by which the server tells the client mod where an update goes."""

from dataclasses import dataclass
from typing import Self

from flwr.app import ConfigRecord

from onesum import OnesumError, Schema

RECORD_KEY = "onesum"
VERSION = 2


@dataclass(frozen=True)
class Instruction:
    """Neither field is trusted: the client checks both against its own trust file."""

    round_number: int
    schema: Schema

    def to_record(self) -> ConfigRecord:
        return ConfigRecord(
            {"version": VERSION, "round": self.round_number, "schema": self.schema.to_json()}
        )

    @classmethod
    def from_record(cls, record: ConfigRecord | None) -> Self:
        match dict(record or {}):
            case {"version": int(version), "round": int(round_number), "schema": str(text)} if (
                version == VERSION
            ):
                return cls(round_number, Schema.from_json(text))
        raise OnesumError(
            f"the train message has no {RECORD_KEY!r} record of version {VERSION}, so the model "
            "was not trained or sent; use OnesumStrategy or OnesumWorkflow in the ServerApp"
        )
