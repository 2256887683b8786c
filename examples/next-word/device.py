"""What one device does in a round: check in, download the model, train, and upload."""

import enum
import http.client
import json
from contextlib import closing
from dataclasses import dataclass
from urllib.parse import urlsplit

import numpy as np
from numpy.typing import NDArray

import onesum
from model import Tokens, train_on_device
from onesum.testing import prepare_oversized_upload

OVERSIZE_FACTOR = 100


class Behavior(enum.Enum):
    COMPLETES = enum.auto()
    NEVER_UPLOADS = enum.auto()
    DISCONNECTS_DURING_UPLOAD = enum.auto()
    EXCEEDS_THE_BOUND = enum.auto()


@dataclass(frozen=True)
class Report:
    """What only a simulation learns about a device, to check the round with."""

    member_id: str | None = None
    checksum: int = 0
    is_refused: bool = False


def join_round(
    client: onesum.Client,
    schema: onesum.Schema,
    device: onesum.Device,
    examples: Tokens,
    behavior: Behavior,
) -> Report:
    """Runs one device until it has a receipt, is refused or drops out."""
    check_in = client.check_in(device)
    if not check_in.is_selected or behavior is Behavior.NEVER_UPLOADS:
        return Report()
    model, token = client.fetch_model(check_in), device.begin_training()
    settings = json.loads(model.settings or "{}")
    change, loss = train_on_device(model.load_tensors(), examples, settings["learning_rate"])
    metrics = {"loss": loss, "example_count": len(examples)}
    update = schema.encode(change, weight=1, device=device, model=model, metrics=metrics)

    # A phone now calls client.wait_for_upload_time(check_in). These rounds close early instead.
    if behavior is Behavior.COMPLETES:
        client.submit(device, update, round_number=check_in.round_number, training_token=token)
        return Report(device.id, compute_checksum(update.values))
    open_round = client.fetch_open_round()
    if behavior is Behavior.DISCONNECTS_DURING_UPLOAD:
        send_half_of_upload(client.urls[0], client.prepare_upload(device, update, open_round))
        return Report()
    upload = prepare_oversized_upload(client.trust, device, update, open_round, OVERSIZE_FACTOR)
    try:
        client.upload(upload)
    except onesum.InvalidUploadError:
        return Report(is_refused=True)
    return Report(device.id)


def compute_checksum(values: NDArray[np.int32] | NDArray[np.int64]) -> int:
    """Is linear modulo 2^64, so the checksums of the updates add up to that of their sum."""
    factors = np.random.default_rng(0).integers(2**64, size=len(values), dtype=np.uint64)
    return int(values.astype(np.uint64) @ factors)


def send_half_of_upload(url: str, upload: onesum.PreparedUpload) -> None:
    body = upload.body
    headers = {**dict(upload.headers), "content-length": str(len(body))}
    with closing(http.client.HTTPConnection(urlsplit(url).netloc)) as connection:
        connection.request("PUT", upload.path, body[: len(body) // 2], headers)
