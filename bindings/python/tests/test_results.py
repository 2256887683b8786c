"""Fetching, verifying and following results."""

import pickle
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, HTTPServer
from itertools import islice
from pathlib import Path
from threading import Thread
from urllib.parse import urlsplit

import numpy as np
import pytest
from support import DIMENSION, PublishedRound

import onesum


def test_the_sum_is_exact_for_every_memory_layout(
    client: onesum.Client, published_round: PublishedRound
) -> None:
    result = client.fetch_result(published_round.number, receipt=published_round.receipts[0])
    expected = published_round.updates.sum(axis=0, dtype=np.int64)
    np.testing.assert_array_equal(result.sum, expected, strict=True)
    assert result.sum[0] == -(2**31) * onesum.MIN_MEMBER_COUNT
    assert (result.member_count, result.abort_reason) == (onesum.MIN_MEMBER_COUNT, None)
    assert result.is_receipt_included
    assert result.sum is result.sum
    assert not result.sum.flags.writeable


def test_every_aggregator_serves_the_one_list_of_receipted_devices(
    client: onesum.Client, published_round: PublishedRound
) -> None:
    expected_ids = sorted(device.id for device in published_round.devices)
    clients = [onesum.Client(client.trust, url) for url in client.urls]
    results = [client.audit_round(published_round.number) for client in clients]
    assert [sorted(result.member_ids or []) for result in results] == [expected_ids] * 3
    assert len({result.digest for result in results}) == 1


def test_a_bundle_verifies_offline_until_it_is_altered(
    cluster: onesum.LocalCluster, published_round: PublishedRound, tmp_path: Path
) -> None:
    bundle, receipt = tmp_path / "bundle", onesum.Receipt(bytes(published_round.receipts[-1]))
    fetched = cluster.client.audit_round(published_round.number, bundle_directory=bundle)
    verified = onesum.verify_bundle(bundle, cluster.trust_path, receipt=receipt)
    assert verified.is_receipt_included
    np.testing.assert_array_equal(verified.sum, fetched.sum)

    np.save(bundle / "sum.npy", fetched.sum + (np.arange(DIMENSION) == 3))
    with pytest.raises(onesum.VerificationError, match="differs from the certified sum"):
        onesum.verify_bundle(bundle, cluster.trust_path)
    shutil.rmtree(bundle)
    with pytest.raises(onesum.FileError, match="not a result bundle"):
        onesum.verify_bundle(bundle, cluster.trust_path)


def test_an_altered_receipt_is_rejected(
    client: onesum.Client, published_round: PublishedRound
) -> None:
    data = bytearray(bytes(published_round.receipts[0]))
    data[-5] ^= 1
    with pytest.raises(onesum.VerificationError, match="not authentic"):
        client.fetch_result(published_round.number, receipt=onesum.Receipt(bytes(data)))
    with pytest.raises(onesum.VerificationError):
        onesum.Receipt(bytes(data[:-1]))


def test_a_round_under_the_floor_has_no_sum(
    cluster: onesum.LocalCluster, device: onesum.Device
) -> None:
    receipt = cluster.client.submit(device, np.ones(DIMENSION, np.int32))
    result = cluster.client.fetch_result(cluster.close_round(), receipt=receipt)
    assert result.abort_reason == "too_few_members"
    with pytest.raises(onesum.RoundAbortedError) as raised:
        _ = result.sum
    assert raised.value.reason == "too_few_members"


def test_an_open_round_has_no_result_yet(client: onesum.Client) -> None:
    round_number = client.fetch_open_round().round_number
    with pytest.raises(onesum.OutcomePendingError):
        client.fetch_result(round_number, wait=False)
    with pytest.raises(onesum.WaitTimeoutError):
        client.fetch_result(round_number, timeout=0.2)


def test_a_restarted_trainer_follows_every_round_in_order(
    cluster: onesum.LocalCluster, published_round: PublishedRound
) -> None:
    first_number, last_number = published_round.number - 1, cluster.close_round()
    client = onesum.Client(cluster.trust_path, cluster.client.urls)
    expected_numbers = list(range(first_number, last_number + 1))
    results = list(islice(client.follow_results(first_number), len(expected_numbers)))
    assert [result.round_number for result in results] == expected_numbers
    assert [result.abort_reason for result in results[:2]] == ["too_few_members", None]
    np.testing.assert_array_equal(results[1].sum, published_round.updates.sum(0, dtype=np.int64))


def test_a_follower_raises_if_a_finished_round_s_sum_stays_pending(
    cluster: onesum.LocalCluster, published_round: PublishedRound
) -> None:
    class LaggingAggregator(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            path = self.path
            if path.endswith("/sum"):
                path = path.replace(f"/rounds/{published_round.number}/", "/rounds/999999/")
            with closing(HTTPConnection(urlsplit(cluster.client.urls[0]).netloc)) as connection:
                connection.request("GET", path)
                reply = connection.getresponse()
                self.send_response(reply.status)
                self.end_headers()
                self.wfile.write(reply.read())

    cluster.client.fetch_result(published_round.number)
    with HTTPServer(("127.0.0.1", 0), LaggingAggregator) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        client = onesum.Client(cluster.trust_path, url, retry_timeout=0.1)
        with pytest.raises(onesum.UnavailableError):
            next(client.follow_results(published_round.number))
        server.shutdown()


@pytest.mark.parametrize(
    ("other_status", "expected_error"),
    [(503, onesum.UnavailableError), (200, onesum.VerificationError)],
)
def test_a_url_that_serves_other_files_leaves_an_outage_an_outage(
    client: onesum.Client, other_status: int, expected_error: type[Exception]
) -> None:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200 if self.server is servers[0] else other_status)
            self.send_header("Content-Length", "4")
            self.end_headers()
            self.wfile.write(b"page")

    servers = [HTTPServer(("127.0.0.1", 0), Handler) for _ in range(2)]
    urls = [f"http://127.0.0.1:{server.server_port}" for server in servers]
    for server in servers:
        Thread(target=server.serve_forever, daemon=True).start()
    try:
        stale_client = onesum.Client(client.trust, urls, retry_timeout=0, outage_timeout=0)
        with pytest.raises(expected_error, match="expected digest"):
            stale_client.fetch_model(1, "11" * 32)
    finally:
        for server in servers:
            server.shutdown()
            server.server_close()


def test_a_follower_that_does_not_wait_resumes_later(cluster: onesum.LocalCluster) -> None:
    client = onesum.Client(cluster.trust_path, cluster.client.urls[0])
    last = client.fetch_result(cluster.close_round())
    follower = client.follow_outcomes(wait=False)
    outcomes = list(follower)
    assert [outcome.round_number for outcome in outcomes] == [*range(1, last.round_number + 1)]
    assert outcomes[-1].digest == last.digest
    assert follower.next_round_number == last.round_number + 1

    following = client.fetch_result(cluster.close_round())
    assert [outcome.digest for outcome in follower] == [following.digest]


def test_a_timeout_at_any_point_of_a_request_raises_only_its_own_error(
    client: onesum.Client, published_round: PublishedRound
) -> None:
    def fetch_result(timeout: float) -> None:
        # A new client's pool starts a task when it gets its first connection back.
        new_client = onesum.Client(client.trust, client.urls)
        with suppress(onesum.WaitTimeoutError):
            new_client.fetch_result(published_round.number, timeout=timeout)

    with ThreadPoolExecutor(32) as executor:
        list(executor.map(fetch_result, np.linspace(0, 0.02, 500)))


def test_the_routine_check_proves_inclusion_and_returns_no_sum(
    client: onesum.Client, published_round: PublishedRound
) -> None:
    report = client.check_round(published_round.number, receipt=published_round.receipts[0])
    assert report.digest == client.fetch_result(published_round.number).digest
    assert report.is_receipt_included
    assert len(set(report.checked_rows) & set(range(report.row_count))) == 4
    assert 0 < report.downloaded_bytes < 300_000
    assert not hasattr(report, "sum")

    aborted = client.check_round(published_round.number - 1)
    assert (aborted.abort_reason, aborted.checked_rows) == ("too_few_members", [])


def test_a_fraud_proof_leaves_a_worker_process() -> None:
    error = pickle.loads(pickle.dumps(onesum.FraudError("row 3 is wrong", b"proof")))
    assert (str(error), error.proof) == ("row 3 is wrong", b"proof")
