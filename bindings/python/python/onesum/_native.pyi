import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from types import GenericAlias
from typing import Any, Final, Generic, Self, TypeAlias, TypeVar, final

import numpy as np
from numpy.typing import ArrayLike, NDArray
from typing_extensions import disjoint_base

from onesum.errors import AbortReason

__all__ = [
    "MIN_MEMBER_COUNT",
    "Client",
    "Device",
    "EncodedUpdate",
    "Enroller",
    "Follower",
    "LocalCluster",
    "MemberSet",
    "OpenRound",
    "Outcome",
    "PreparedUpload",
    "Receipt",
    "RoundResult",
    "Schema",
    "Trust",
    "WeightedMean",
    "__version__",
    "hash_model",
    "verify_bundle",
]

_PathLike: TypeAlias = str | os.PathLike[str]
_Model: TypeAlias = Mapping[str, ArrayLike] | bytes | str | None
_Item_co = TypeVar("_Item_co", bound=Outcome, covariant=True)

__version__: Final[str]
MIN_MEMBER_COUNT: Final[int]

@final
class Trust:
    def __new__(cls, path: _PathLike) -> Self: ...
    @staticmethod
    def from_toml(text: str) -> Trust: ...
    @property
    def dimension(self) -> int: ...
    @property
    def value_bits(self) -> int: ...
    @property
    def max_clients(self) -> int: ...
    @property
    def min_member_count(self) -> int: ...
    @property
    def norm_bound(self) -> int | None: ...
    @property
    def schema_digest(self) -> str | None: ...

@final
class Device:
    def __new__(cls, path: _PathLike) -> Self: ...
    @staticmethod
    def generate_key(path: _PathLike) -> str: ...
    @staticmethod
    def install_credential(path: _PathLike, credential: bytes) -> Device: ...
    def begin_training(self) -> str: ...
    @property
    def id(self) -> str: ...
    @property
    def path(self) -> Path: ...

@final
class Enroller:
    def __new__(cls, directory: _PathLike) -> Self: ...
    def issue_credential(self, public_key: str) -> bytes: ...
    def enroll_devices(self, count: int, output_directory: _PathLike) -> list[Device]: ...

@final
class OpenRound:
    @property
    def round_number(self) -> int: ...
    @property
    def duration_seconds(self) -> float: ...
    @property
    def remaining_seconds(self) -> float: ...
    def is_selected(self, device: Device) -> bool: ...
    def accepts_model(self, model: _Model) -> bool: ...

@final
class PreparedUpload:
    @property
    def round_number(self) -> int: ...
    @property
    def path(self) -> str: ...
    @property
    def headers(self) -> list[tuple[str, str]]: ...
    @property
    def body(self) -> bytes: ...
    @property
    def is_clipped(self) -> bool: ...

@final
class Receipt:
    def __new__(cls, data: bytes, is_clipped: bool | None = None) -> Self: ...
    def __bytes__(self) -> bytes: ...
    @property
    def round_number(self) -> int: ...
    @property
    def device_id(self) -> str: ...
    @property
    def is_clipped(self) -> bool | None: ...

@final
class MemberSet:
    @property
    def count(self) -> int: ...
    @property
    def root(self) -> str: ...

@disjoint_base
class Outcome:
    @property
    def round_number(self) -> int: ...
    @property
    def member_count(self) -> int: ...
    @property
    def abort_reason(self) -> AbortReason | None: ...
    @property
    def model_digest(self) -> str | None: ...
    @property
    def released_set(self) -> MemberSet | None: ...
    @property
    def digest(self) -> str: ...

@final
class RoundResult(Outcome):
    @property
    def sum(self) -> NDArray[np.int64]: ...
    @property
    def member_ids(self) -> list[str] | None: ...
    @property
    def is_receipt_included(self) -> bool: ...

@final
class Follower(Generic[_Item_co]):
    @property
    def next_round_number(self) -> int: ...
    @classmethod
    def __class_getitem__(cls, key: Any) -> GenericAlias: ...
    def __iter__(self) -> Self: ...
    def __next__(self) -> _Item_co: ...

@final
class Client:
    def __new__(
        cls,
        trust: Trust | _PathLike,
        urls: str | Sequence[str],
        *,
        trainer_key: _PathLike | None = None,
        retry_timeout: float | None = None,
        outage_timeout: float | None = None,
    ) -> Self: ...
    @property
    def trust(self) -> Trust: ...
    @property
    def urls(self) -> list[str]: ...
    def __getnewargs_ex__(self) -> tuple[tuple[Trust, list[str]], dict[str, Any]]: ...
    def fetch_open_round(self) -> OpenRound: ...
    def assign_model(
        self, round_number: int, model: _Model, *, timeout: float | None = None
    ) -> str | None: ...
    def submit(
        self,
        device: Device,
        update: EncodedUpdate | ArrayLike,
        *,
        model: _Model = None,
        round_number: int | None = None,
        pace: bool = False,
        wait_for_selection: bool = False,
        training_token: str | None = None,
        timeout: float | None = None,
    ) -> Receipt: ...
    def prepare_upload(
        self,
        device: Device,
        update: EncodedUpdate | ArrayLike,
        open_round: OpenRound,
        *,
        model: _Model = None,
        training_token: str | None = None,
    ) -> PreparedUpload: ...
    def upload(self, upload: PreparedUpload, *, timeout: float | None = None) -> Receipt: ...
    def fetch_receipt(self, round_number: int, device: Device) -> Receipt | None: ...
    def fetch_result(
        self,
        round_number: int,
        *,
        receipt: Receipt | None = None,
        wait: bool = True,
        timeout: float | None = None,
    ) -> RoundResult: ...
    def audit_round(
        self,
        round_number: int,
        *,
        receipt: Receipt | None = None,
        bundle_directory: _PathLike | None = None,
        wait: bool = True,
        timeout: float | None = None,
    ) -> RoundResult: ...
    def follow_results(
        self, first_round_number: int = 1, *, wait: bool = True
    ) -> Follower[RoundResult]: ...
    def follow_outcomes(
        self, first_round_number: int = 1, *, wait: bool = True
    ) -> Follower[Outcome]: ...

def hash_model(model: Mapping[str, ArrayLike] | bytes, *, settings: bytes | None = None) -> str: ...
def verify_bundle(
    directory: _PathLike, trust: Trust | _PathLike, *, receipt: Receipt | None = None
) -> RoundResult: ...

@final
class Schema:
    def __new__(
        cls,
        tensors: Mapping[str, ArrayLike],
        *,
        clip: float,
        max_weight: int,
        value_bits: int = 32,
        clips: dict[str, float] | None = None,
        max_magnitudes: dict[str, int] | None = None,
    ) -> Self: ...
    @staticmethod
    def from_json(text: str) -> Schema: ...
    def to_json(self) -> str: ...
    @property
    def dimension(self) -> int: ...
    @property
    def max_weight(self) -> int: ...
    @property
    def digest(self) -> str: ...
    def check_task(self, trust: Trust) -> None: ...
    def encode(
        self, tensors: Mapping[str, ArrayLike], *, weight: int, device: Device, model: _Model
    ) -> EncodedUpdate: ...
    def decode(self, result: RoundResult) -> WeightedMean: ...
    def decode_sum(self, sum: NDArray[np.int64]) -> WeightedMean: ...

@final
class EncodedUpdate:
    @property
    def values(self) -> NDArray[np.int32]: ...
    @property
    def clipped_counts(self) -> dict[str, int]: ...
    @property
    def model_digest(self) -> str | None: ...

@final
class WeightedMean:
    @property
    def tensors(self) -> dict[str, NDArray[Any]]: ...
    @property
    def total_weight(self) -> int: ...

@final
class LocalCluster:
    def __new__(
        cls,
        dimension_or_schema: int | Schema,
        /,
        *,
        round_seconds: int | None = None,
        value_bits: int | None = None,
        max_clients: int | None = None,
        min_member_count: int | None = None,
        norm_bound: int | None = None,
        has_models: bool | None = None,
        selection_rate: float | None = None,
        aggregator_count: int | None = None,
        retained_rounds: int | None = None,
        tls: bool = False,
    ) -> Self: ...
    @property
    def client(self) -> Client: ...
    @property
    def directory(self) -> Path: ...
    @property
    def trust_path(self) -> Path: ...
    @property
    def trainer_key_path(self) -> Path: ...
    @property
    def node_names(self) -> list[str]: ...
    def enroll_devices(self, count: int) -> list[Device]: ...
    def close_round(self) -> int: ...
    def kill_node(self, name: str) -> None: ...
    def start_node(self, name: str) -> None: ...
    def stop(self) -> None: ...
    def __enter__(self) -> Self: ...
    def __exit__(self, *_exception: object) -> None: ...
