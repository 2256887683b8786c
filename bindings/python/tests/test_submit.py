"""Enrolment and submission."""

import json
import pickle
import shutil
import socket
import threading
import time
import tomllib
from contextlib import closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest
from numpy.typing import ArrayLike
from support import DIMENSION, ROUND_SECONDS, submit_all

import onesum

UPDATE = np.arange(DIMENSION, dtype=np.int32)


def test_the_open_round_has_the_duration_of_its_task() -> None:
    # Each close of the shared cluster lengthens its next round.
    with onesum.LocalCluster(DIMENSION, round_seconds=ROUND_SECONDS, has_models=False) as cluster:
        open_round = cluster.client.fetch_open_round()
    assert 0 < open_round.remaining_seconds <= open_round.duration_seconds == ROUND_SECONDS


def test_a_repeated_submission_returns_the_same_receipt(
    client: onesum.Client, device: onesum.Device
) -> None:
    open_round = client.fetch_open_round()
    assert open_round.is_selected(device)
    assert client.fetch_receipt(open_round.round_number, device) is None

    receipt = client.submit(device, UPDATE)
    assert (receipt.round_number, receipt.device_id) == (open_round.round_number, device.id)
    assert client.fetch_receipt(open_round.round_number, device) == receipt
    equal_updates: list[ArrayLike] = [UPDATE.tolist(), UPDATE.astype("u1"), UPDATE.astype(">u8")]
    for update in equal_updates:
        assert client.submit(onesum.Device(device.path), update) == receipt


def test_a_second_update_in_one_round_is_not_reported_as_saved(
    client: onesum.Client, device: onesum.Device
) -> None:
    receipt = client.submit(device, UPDATE)
    with pytest.raises(onesum.ConflictingUpdateError) as raised:
        client.submit(device, UPDATE + 1)
    assert raised.value.receipt == receipt


def test_an_update_never_joins_a_second_round(
    cluster: onesum.LocalCluster, device: onesum.Device
) -> None:
    receipt = cluster.client.submit(device, UPDATE)
    round_number = cluster.close_round()
    with pytest.raises(onesum.UpdateReusedError) as raised:
        cluster.client.submit(device, UPDATE)
    error = pickle.loads(pickle.dumps(raised.value))
    assert (error.round_number, error.receipt) == (round_number, receipt)
    assert str(error).startswith(f"this update was already saved in round {round_number}")


def test_a_restored_device_takes_only_updates_trained_afterwards(
    cluster: onesum.LocalCluster, device: onesum.Device, tmp_path: Path
) -> None:
    client, restored = cluster.client, onesum.Device(shutil.copy(device.path, tmp_path))
    client.submit(device, UPDATE)
    cluster.close_round()
    token = restored.begin_training()
    for training_token in (None, token):
        with pytest.raises(onesum.StaleUpdateError, match="restored"):
            client.submit(restored, UPDATE, training_token=training_token)
    client.prepare_upload(restored, UPDATE + 1, client.fetch_open_round(), training_token=token)
    assert client.submit(restored, UPDATE + 2, training_token=token).device_id == device.id


def fetch_expired_round(client: onesum.Client) -> onesum.OpenRound:
    """Fetches the open round through a proxy that leaves it 1 ms, and waits for longer."""

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            with closing(HTTPConnection(urlsplit(client.urls[0]).netloc)) as connection:
                connection.request("GET", self.path)
                reply = connection.getresponse()
                body = reply.read()
            if self.path.endswith("/rounds/current"):
                body = json.dumps(json.loads(body) | {"remaining_ms": 1}).encode()
            self.send_response(reply.status)
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        open_round = onesum.Client(client.trust, url, retry_timeout=120).fetch_open_round()
        server.shutdown()
    time.sleep(0.01)
    return open_round


def test_an_expired_announcement_ties_no_new_update_to_its_round(
    cluster: onesum.LocalCluster, client: onesum.Client, device: onesum.Device
) -> None:
    receipt = client.submit(device, UPDATE)
    expired_round = fetch_expired_round(client)
    assert client.upload(client.prepare_upload(device, UPDATE, expired_round)) == receipt
    with pytest.raises(onesum.RoundClosedError, match="announced deadline"):
        client.prepare_upload(device, UPDATE + 1, expired_round)
    round_number = cluster.close_round() + 1
    assert client.submit(device, UPDATE + 1, round_number=round_number).round_number == round_number


def test_a_closed_round_is_refused(cluster: onesum.LocalCluster, device: onesum.Device) -> None:
    client = cluster.client
    upload = client.prepare_upload(device, UPDATE, client.fetch_open_round())
    assert cluster.close_round() == upload.round_number
    with pytest.raises(onesum.RoundClosedError) as raised:
        client.upload(upload)
    assert raised.value.code == "round_closed"
    with pytest.raises(onesum.RoundClosedError):
        client.submit(device, UPDATE + 1, round_number=upload.round_number)


@pytest.mark.parametrize(
    ("update", "message"),
    [
        (UPDATE[1:], str(DIMENSION - 1)),
        (np.int32(1), str(DIMENSION)),
        (UPDATE.astype(np.float32), "type float32"),
        (UPDATE > 0, "type bool"),
        (None, "type object"),
        (np.where(UPDATE == 7, np.int64(2**31), 0), "index 7"),
        (np.where(UPDATE == 7, np.int64(-(2**31) - 1), 0).reshape(4, 6).copy("F"), "index 7"),
        (np.where(UPDATE == 7, np.uint32(2**31), 0), "index 7"),
        (np.where(UPDATE == 7, np.uint64(2**64 - 1), 0), "index 7"),
    ],
)
def test_an_invalid_update_changes_nothing(
    client: onesum.Client, device: onesum.Device, update: ArrayLike, message: str
) -> None:
    contents = device.path.read_bytes()
    with pytest.raises(onesum.InvalidUpdateError, match=message):
        client.submit(device, update)
    assert device.path.read_bytes() == contents


def test_an_array_that_another_thread_writes_does_not_abort_the_round() -> None:
    update, is_finished = np.ones(20_000, np.int32), threading.Event()

    def write_array() -> None:
        while not is_finished.wait(0.0001):
            update[1:] += 1

    with onesum.LocalCluster(update.size, round_seconds=ROUND_SECONDS, has_models=False) as cluster:
        devices = cluster.enroll_devices(onesum.MIN_MEMBER_COUNT)
        threading.Thread(target=write_array).start()
        try:
            submit_all(cluster.client, devices, [update] * len(devices))
        finally:
            is_finished.set()
        assert cluster.client.fetch_result(cluster.close_round()).sum[0] == len(devices)


def test_a_device_enrols_a_key_that_it_keeps(cluster: onesum.LocalCluster, tmp_path: Path) -> None:
    path, enroller = tmp_path / "device.json", onesum.Enroller(cluster.directory)
    public_key = onesum.Device.generate_key(path)
    with pytest.raises(onesum.CredentialError, match="no credential"):
        onesum.Device(path)
    other_credential = enroller.issue_credential(onesum.Device.generate_key(tmp_path / "other"))
    with pytest.raises(onesum.CredentialError, match="another key"):
        onesum.Device.install_credential(path, other_credential)

    device = onesum.Device.install_credential(path, enroller.issue_credential(public_key))
    assert cluster.client.submit(device, UPDATE).device_id == device.id


def test_another_deployment_is_not_trusted(
    cluster: onesum.LocalCluster, client: onesum.Client, device: onesum.Device
) -> None:
    with onesum.LocalCluster(DIMENSION, round_seconds=ROUND_SECONDS, has_models=False) as other:
        with pytest.raises(onesum.CredentialError):
            other.client.submit(device, UPDATE)
        with pytest.raises(onesum.RefusedError):
            onesum.Client(client.trust, other.client.urls).submit(device, UPDATE)
        own_text, other_text = (each.trust_path.read_text("utf-8") for each in (cluster, other))
        own_key, other_key = (tomllib.loads(text)["url_key"] for text in (own_text, other_text))
        trust = onesum.Trust.from_toml(own_text.replace(own_key, other_key))
        with pytest.raises(onesum.VerificationError):
            onesum.Client(trust, other.client.urls).submit(device, UPDATE)


def test_the_task_limits_selection_and_value_bits() -> None:
    with onesum.LocalCluster(
        DIMENSION,
        round_seconds=ROUND_SECONDS,
        selection_rate=0.5,
        value_bits=8,
        tls=True,
        has_models=False,
    ) as cluster:
        client, open_round = cluster.client, cluster.client.fetch_open_round()
        assert client.urls[0].startswith("https://")
        devices = {open_round.is_selected(device): device for device in cluster.enroll_devices(64)}
        with pytest.raises(onesum.NotSelectedError):
            client.submit(devices[False], UPDATE)
        with pytest.raises(onesum.InvalidUpdateError, match="-128"):
            client.submit(devices[True], UPDATE + 120)
        assert client.submit(devices[True], UPDATE).round_number == 1


def test_an_unreachable_url_is_skipped_or_reported(
    cluster: onesum.LocalCluster, device: onesum.Device
) -> None:
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed_port.getsockname()[1]}"
        with pytest.raises(onesum.UnavailableError, match=url):
            onesum.Client(cluster.trust_path, url, retry_timeout=0.2).submit(device, UPDATE)
        client = onesum.Client(str(cluster.trust_path), [url, cluster.client.urls[0] + "/"])
        assert client.submit(device, UPDATE).device_id == device.id


def test_a_url_without_the_task_hides_no_outage(cluster: onesum.LocalCluster) -> None:
    wrong_url = cluster.client.urls[0].rstrip("/") + "/other"
    with pytest.raises(onesum.RefusedError):
        onesum.Client(cluster.trust_path, wrong_url).fetch_open_round()
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        urls = [wrong_url, f"http://127.0.0.1:{closed_port.getsockname()[1]}"]
        with pytest.raises(onesum.UnavailableError):
            onesum.Client(cluster.trust_path, urls, retry_timeout=2).fetch_open_round()


def test_invalid_arguments_are_named(client: onesum.Client, tmp_path: Path) -> None:
    with pytest.raises(onesum.FileError, match=r"absent\.toml"):
        onesum.Client(tmp_path / "absent.toml", client.urls)
    with pytest.raises(onesum.FileError, match=r"absent\.json"):
        onesum.Device(tmp_path / "absent.json")
    with pytest.raises(ValueError, match="is not a server URL"):
        onesum.Client(client.trust, "127.0.0.1:7400")
    with pytest.raises(ValueError, match="no server URL"):
        onesum.Client(client.trust, [])
    with pytest.raises(ValueError, match="retry_timeout is -1"):
        onesum.Client(client.trust, client.urls, retry_timeout=-1)
    with pytest.raises(ValueError, match="rounds count from 1"):
        client.fetch_result(0)


def test_a_file_s_text_in_place_of_its_path_is_not_quoted(
    cluster: onesum.LocalCluster, device: onesum.Device
) -> None:
    trust_text, contents = cluster.trust_path.read_text(), json.loads(device.path.read_text())
    for line_separator in ("\n", " ", "\\n"):
        with pytest.raises(onesum.FileError, match="instead of its path") as trust_error:
            onesum.Client(trust_text.replace("\n", line_separator), cluster.client.urls)
        assert tomllib.loads(trust_text)["url_key"] not in str(trust_error.value)
    with pytest.raises(onesum.FileError, match="instead of its path") as device_error:
        onesum.Device(json.dumps(contents))
    assert contents["private_key"] not in str(device_error.value)


def test_a_client_keeps_its_thread_count_in_a_worker_process(
    client: onesum.Client, device: onesum.Device
) -> None:
    with pytest.raises(ValueError, match="thread_count is 0"):
        onesum.Client(client.trust, client.urls, thread_count=0)
    copy = pickle.loads(pickle.dumps(onesum.Client(client.trust, client.urls, thread_count=4)))
    assert copy.__getnewargs_ex__()[1]["thread_count"] == 4
    assert copy.submit(device, np.arange(client.trust.dimension)).device_id == device.id
