"""Rollbacks and recoveries, as a client with the first trust file sees them."""

import pickle
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from queue import SimpleQueue

import numpy as np
import pytest
from support import DIMENSION, REPOSITORY_DIRECTORY, ROUND_SECONDS, THREAD_COUNT, Array, submit_all

import onesum

FIRST_ROUND = 1_000_000_001
MODEL = b"model"


def build_update(value: int) -> Array:
    return np.full(DIMENSION, value, np.int32)


def run_module(module: str, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [sys.executable, "-m", module, *arguments],
        cwd=REPOSITORY_DIRECTORY / "verifier",
        capture_output=True,
        text=True,
        check=False,
    )


@contextmanager
def replay_open_round(reply: bytes, methods: list[str]) -> Iterator[str]:
    """Yields the URL of a server that answers each GET with `reply`, and logs other methods."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(reply)

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            methods.append(self.command)
            self.send_response(204)
            self.end_headers()

        def do_PUT(self) -> None:
            self.do_POST()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("uses_command_line", [False, True])
def test_a_device_refuses_the_round_whose_result_it_verified(
    cluster: onesum.LocalCluster, device: onesum.Device, tmp_path: Path, uses_command_line: bool
) -> None:
    client = cluster.client
    open_round = client.fetch_open_round(device)
    upload = client.prepare_upload(device, build_update(1), open_round)
    url = client.urls[0] + upload.path.partition("/rounds/")[0] + "/rounds/current"
    with urllib.request.urlopen(url) as response:
        old_reply = response.read()
    receipt = client.upload(upload)
    round_number = cluster.close_round()
    if uses_command_line:
        arguments: list[str | Path] = ["--trust", cluster.trust_path, "--url", client.urls[0]]
        arguments += ["--wait", "--device", device.path, "--output", tmp_path]
        assert run_module("onesum", "result", str(round_number), *arguments).returncode == 3
    else:
        client.fetch_result(round_number, receipt=receipt)

    methods: list[str] = []
    with replay_open_round(old_reply, methods) as old_url:
        reverted_client = onesum.Client(client.trust, old_url, retry_timeout=0)
        with pytest.raises(onesum.RollbackError, match="already has an outcome"):
            reverted_client.submit(device, build_update(2))
    assert methods == ["POST"]
    with pytest.raises(onesum.RollbackError):
        client.prepare_upload(device, build_update(2), open_round)
    assert client.submit(device, build_update(2)).round_number == receipt.round_number + 1


def test_trainers_devices_and_auditors_cross_a_gap(tmp_path: Path) -> None:
    with onesum.LocalCluster(DIMENSION, round_seconds=ROUND_SECONDS, has_models=True) as cluster:

        def create_client() -> onesum.Client:
            return onesum.Client(cluster.trust_path, cluster.client.urls)

        client, devices = create_client(), cluster.enroll_devices(onesum.MIN_MEMBER_COUNT)
        results = client.follow_results()
        cluster.close_round()
        assert next(results).next_round_number == 2
        client.assign_model(2, MODEL)
        lost_receipt = client.submit(devices[0], build_update(1), model=MODEL)

        recovery = run_module("onesum", "recover", cluster.directory, "--force")
        assert recovery.returncode == 0, recovery.stderr
        for url in client.urls:
            wait_for_round(cluster, url, FIRST_ROUND)
        gap = next(results)
        assert (gap.abort_reason, gap.gap) == ("round_in_gap", range(2, FIRST_ROUND))
        assert gap.round_number + 1 == gap.next_round_number == FIRST_ROUND

        lost_result = create_client().fetch_result(2, receipt=lost_receipt)
        assert (lost_result.round_number, lost_result.is_receipt_included) == (2, False)
        with pytest.raises(onesum.RoundAbortedError, match="continues at round 1000000001"):
            _ = lost_result.sum
        with pytest.raises(onesum.RoundInGapError) as refusal:
            create_client().assign_model(3, MODEL)
        assert pickle.loads(pickle.dumps(refusal.value)).next_round_number == FIRST_ROUND

        create_client().assign_model(FIRST_ROUND, MODEL)
        submit = partial(create_client().submit, update=build_update(2), model=MODEL)
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            receipts = list(executor.map(submit, devices))
        cluster.close_round()
        assert next(results).sum.tolist() == [2 * len(devices)] * DIMENSION

        bundle, receipt_path = tmp_path / "bundle", tmp_path / "receipt"
        receipt_path.write_bytes(bytes(receipts[0]))
        receipt = onesum.Receipt(receipt_path.read_bytes())
        create_client().audit_round(FIRST_ROUND, receipt=receipt, bundle_directory=bundle)
        assert onesum.verify_bundle(bundle, cluster.trust_path, receipt=receipt).is_receipt_included
        trust_arguments = ["--trust", str(cluster.trust_path)]
        audit = run_module("onesum_verifier", bundle, *trust_arguments, "--receipt", receipt_path)
        assert audit.returncode == 0, audit.stderr
        suspects = run_module("onesum", "suspects", *trust_arguments, "--url", client.urls[0])
        assert suspects.stdout == "suspects: 0\n", suspects.stderr


def test_a_trainer_continues_its_lineage_after_a_gap(tmp_path: Path) -> None:
    model = {"weight": np.zeros(4, np.float32)}
    schema = onesum.Schema(model, clip=1, max_weight=1, noise_multiplier=0)
    with onesum.LocalCluster(schema, round_seconds=ROUND_SECONDS) as cluster:
        client, devices = cluster.client, cluster.enroll_devices(onesum.MIN_MEMBER_COUNT)
        trainer = onesum.Trainer(
            client, schema, state_directory=tmp_path / "lineage", initial_model=model
        )
        steps = SimpleQueue[list[onesum.TrainingStep]]()
        threading.Thread(
            target=lambda: steps.put(list(trainer.iterate_steps(1))), daemon=True
        ).start()
        while client.fetch_open_round().is_awaiting_model:
            time.sleep(0.1)
        recovery = run_module("onesum", "recover", cluster.directory, "--force")
        assert recovery.returncode == 0, recovery.stderr
        for url in client.urls:
            wait_for_round(cluster, url, FIRST_ROUND)

        change = {"weight": np.ones(4, np.float32)}
        updates = [
            schema.encode(change, weight=1, device=device, model=model) for device in devices
        ]
        submit_all(onesum.Client(client.trust, client.urls, retry_timeout=120), devices, updates)
        cluster.close_round()
        rounds = [(step.round_number, step.abort_reason) for step in steps.get(timeout=300)]
        assert rounds == [(1, "round_in_gap"), (FIRST_ROUND, None)]

        (tmp_path / "model").write_bytes(trainer.model.to_bytes())
        options = ["--archive", tmp_path / "lineage", "--trust", cluster.trust_path]
        verification = run_module("onesum", "verify-model", tmp_path / "model", *map(str, options))
        assert "gap begins at round 1\n" in verification.stdout, verification.stderr


def wait_for_round(cluster: onesum.LocalCluster, url: str, round_number: int) -> None:
    """Restarts each node that has exited meanwhile, as a supervisor would."""
    client = onesum.Client(cluster.trust_path, url, retry_timeout=0)
    for _ in range(1_200):
        for name in cluster.node_names:
            cluster.start_node(name)
        with suppress(onesum.UnavailableError):
            if client.fetch_open_round().round_number == round_number:
                return
        time.sleep(0.1)
    pytest.fail(f"{client!r} did not open round {round_number}")
