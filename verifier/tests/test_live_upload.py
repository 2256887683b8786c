"""Sends uploads that were prepared from the documents to a real cluster."""

import base64
import json
import secrets
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.error import HTTPError

import device
import pytest
import upload
from live_cluster import reserve_base_port, run_onesum, send_request, start_cluster

from onesum_verifier.blake3 import derive_key
from onesum_verifier.ed25519 import is_valid_signature
from onesum_verifier.entries import EntryContext
from onesum_verifier.messages import decode_receipt
from onesum_verifier.trust import Trust, parse_trust


@dataclass(frozen=True)
class Cluster:
    url: str
    trust: Trust
    enrolment_key: bytes

    def submit_update(self) -> tuple[bytes, bytes]:
        """Enrols a device and uploads an update. Returns the entry and the receipt documents."""
        device_id, private_key = secrets.token_bytes(16), secrets.token_bytes(32)
        enrolment = device_id + device.derive_public_key(private_key)
        signature = device.sign_digest(
            self.enrolment_key, derive_key("onesum v1 enrolment", enrolment)
        )
        current = json.loads(send_request(self.url, self.trust, "rounds/current"))
        descriptor = device.verify_announcement(
            self.trust, base64.b64decode(current["announcement"])
        )
        submission = device.prepare_submission(
            EntryContext(self.trust.task, descriptor, bytes(32)),
            b"1SKY\1" + private_key,
            b"1SCR\1" + enrolment + signature,
            range(-500, 500),
            secrets.token_bytes(32),
        )
        path = f"rounds/{descriptor.round}/updates/{device_id.hex()}"
        headers = {"Onesum-Entry": base64.b64encode(submission.entry).decode()}
        return submission.entry, send_request(self.url, self.trust, path, submission.body, headers)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A cluster whose norm bound is about a ninth of the update's norm."""
    directory: Path = tmp_path_factory.mktemp("upload")
    options = ["--dimension", 1000, "--value-bits", 16, "--norm-bound", 1000, "--aggregators", 1]
    with reserve_base_port() as port:
        process = run_onesum(
            "init", directory, *options, "--round-seconds", 3600, "--base-port", port
        )
        assert process.returncode == 0, process.stderr
        trust = parse_trust((directory / "trust.toml").read_bytes())
        with start_cluster(directory) as url:
            yield Cluster(url, trust, (directory / "authority/enrolment.key").read_bytes()[5:])


def test_upload_gets_a_receipt(cluster: Cluster) -> None:
    entry, document = cluster.submit_update()
    receipt = decode_receipt(document)
    assert receipt.entry_digest == derive_key("onesum v1 entry", entry[5:])
    assert is_valid_signature(cluster.trust.receipt_keys[0], receipt.digest, receipt.signature)


def test_unclipped_upload_is_refused(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(upload, "clip_update", lambda _, update, __: list(update))
    project = upload._project
    monkeypatch.setattr(upload, "_project", lambda *inputs: [v // 16 for v in project(*inputs)])
    with pytest.raises(HTTPError) as caught:
        cluster.submit_update()
    assert json.load(caught.value)["code"] == "invalid_upload"
