"""Threads, signals, child processes and the cluster's lifetime."""

import _thread
import multiprocessing
import operator
import os
import platform
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, as_completed
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest
from support import DIMENSION, ROUND_SECONDS, PublishedRound

import onesum

UPDATE = np.arange(DIMENSION)
CHILD_TIMEOUT_SECONDS = 120


def is_listening(url: str) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", urlsplit(url).port)) == 0


def test_a_waiting_call_releases_the_gil_and_obeys_ctrl_c(cluster: onesum.LocalCluster) -> None:
    round_number = cluster.client.fetch_open_round().round_number
    follower = cluster.client.follow_results(round_number)
    # The timer's thread can send the signal only if the call has released the GIL.
    timer = threading.Timer(0.3, signal.raise_signal, [signal.SIGINT])
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):  # noqa: PT012, since the signal may come at any time
        timer.start()
        next(follower)
    signal.signal(signal.SIGINT, previous_handler)
    cluster.close_round()
    assert next(follower).round_number == round_number


def test_a_waiting_follower_reports_its_next_round(cluster: onesum.LocalCluster) -> None:
    round_number = cluster.client.fetch_open_round().round_number
    follower = cluster.client.follow_outcomes(round_number)
    with ThreadPoolExecutor(2) as executor:
        calls = as_completed(executor.submit(next, follower) for _ in range(2))
        try:
            # One call fails because the other one is waiting.
            assert isinstance(next(calls).exception(), RuntimeError)
            assert follower.next_round_number == round_number
        finally:
            cluster.close_round()
        assert next(calls).result().round_number == round_number
    assert follower.next_round_number == round_number + 1


def test_a_follower_skips_no_round_if_a_signal_arrives_during_a_short_call(
    client: onesum.Client, published_round: PublishedRound
) -> None:
    follower = client.follow_outcomes(published_round.number)
    # Nothing between these two calls runs bytecode, so the signal is pending during the second.
    calls = map(operator.methodcaller("__call__"), [_thread.interrupt_main, follower.__next__])
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        list(calls)
    signal.signal(signal.SIGINT, previous_handler)
    assert follower.next_round_number == published_round.number
    assert next(follower).round_number == published_round.number


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_a_pickled_client_works_in_a_worker_process(
    client: onesum.Client, device: onesum.Device, start_method: str
) -> None:
    with ProcessPoolExecutor(1, multiprocessing.get_context(start_method)) as executor:
        receipt = executor.submit(client.submit, device, UPDATE).result()
        conflict = executor.submit(client.submit, device, UPDATE + 1).exception()
    assert isinstance(conflict, onesum.ConflictingUpdateError)
    assert conflict.receipt == receipt == client.submit(device, UPDATE)


def test_a_forked_child_uses_the_client_and_leaves_the_cluster_running(
    cluster: onesum.LocalCluster, device: onesum.Device
) -> None:
    def run_child() -> None:
        cluster.client.submit(device, UPDATE)
        cluster.stop()

    round_number = cluster.client.fetch_open_round().round_number
    child = multiprocessing.get_context("fork").Process(target=run_child)
    child.start()
    child.join()
    assert child.exitcode == 0
    assert cluster.client.fetch_receipt(round_number, device) is not None


def test_a_child_that_is_forked_during_the_first_calls_can_repeat_them(
    cluster: onesum.LocalCluster, published_round: PublishedRound, device: onesum.Device
) -> None:
    script = Path(__file__).with_name("fork_during_first_calls.py")
    arguments = [cluster.trust_path, cluster.client.urls[0], published_round.number, device.path]
    subprocess.run([sys.executable, script, *map(str, arguments)], check=True)


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="RESOLV_HOST_CONF needs glibc")
def test_a_child_that_is_forked_during_a_name_lookup_resolves_names(
    cluster: onesum.LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    os.mkfifo(tmp_path / "host.conf")
    monkeypatch.setenv("RESOLV_HOST_CONF", str(tmp_path / "host.conf"))
    script = Path(__file__).with_name("fork_during_lookup.py")
    url = cluster.client.urls[0].replace("127.0.0.1", "localhost")
    command = [sys.executable, str(script), str(cluster.trust_path), url]
    subprocess.run(command, check=True, timeout=CHILD_TIMEOUT_SECONDS)


@pytest.mark.usefixtures("cluster")
def test_a_forked_child_starts_its_own_cluster() -> None:
    def run_child() -> None:
        with onesum.LocalCluster(DIMENSION, aggregator_count=1, has_models=False) as cluster:
            cluster.client.fetch_open_round()

    child = multiprocessing.get_context("fork").Process(target=run_child)
    child.start()
    child.join(CHILD_TIMEOUT_SECONDS)
    child.kill()
    assert child.exitcode == 0


def test_a_receipt_survives_the_loss_of_every_aggregator() -> None:
    with onesum.LocalCluster(
        DIMENSION, round_seconds=ROUND_SECONDS, aggregator_count=2, has_models=False
    ) as cluster:
        (device,) = cluster.enroll_devices(1)
        receipt = cluster.client.submit(device, UPDATE)
        for name in cluster.node_names[:2]:
            cluster.kill_node(name)
        assert not any(map(is_listening, cluster.client.urls))
        cluster.start_node("aggregator-1")
        assert cluster.client.fetch_receipt(1, device) == receipt
        with pytest.raises(onesum.ClusterError, match="no node named absent"):
            cluster.kill_node("absent")

    assert not cluster.directory.exists()
    assert not any(map(is_listening, cluster.client.urls))
    with pytest.raises(onesum.ClusterError, match="has stopped"):
        cluster.close_round()


def test_rounds_close_at_their_deadline() -> None:
    with onesum.LocalCluster(1, round_seconds=1, has_models=False) as cluster:
        assert cluster.client.fetch_result(2).abort_reason == "too_few_members"


def test_an_invalid_cluster_option_is_named() -> None:
    with pytest.raises(ValueError, match="max_clients is 999"):
        onesum.LocalCluster(DIMENSION, max_clients=999)


def test_no_node_outlives_a_killed_interpreter(tmp_path: Path) -> None:
    script = "import onesum; c = onesum.LocalCluster(1); print(*c.client.urls, flush=True); input()"
    with subprocess.Popen(
        [sys.executable, "-c", script],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env={"TMPDIR": str(tmp_path)},
        text=True,
    ) as interpreter:
        assert interpreter.stdout is not None
        urls = interpreter.stdout.readline().split()
        assert [is_listening(url) for url in urls] == [True] * 3
        interpreter.kill()
    while any(map(is_listening, urls)):
        time.sleep(0.05)


def test_the_packaged_command_verifies_a_bundle_from_python(
    cluster: onesum.LocalCluster, published_round: PublishedRound, tmp_path: Path
) -> None:
    cluster.client.audit_round(published_round.number, bundle_directory=tmp_path / "bundle")
    (tmp_path / "receipt").write_bytes(bytes(published_round.receipts[0]))
    command = [sys.executable, "-m", "onesum", "verify"]
    options = ["--trust", str(cluster.trust_path), "--receipt", "receipt"]
    assert subprocess.call([*command, "bundle", *options], cwd=tmp_path) == 0
    assert subprocess.call([*command, "absent", *options], cwd=tmp_path) == 1


def test_a_local_cluster_names_the_package_of_a_missing_command(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setattr("sysconfig.get_path", lambda _: str(tmp_path))
    with pytest.raises(onesum.ClusterError, match="install the package onesum-server"):
        onesum.LocalCluster(DIMENSION)


def test_the_client_depends_on_no_server() -> None:
    command = ["cargo", "tree", "--locked", "--package=onesum-python", "--edges=normal"]
    tree = subprocess.check_output(command, cwd=Path(__file__).parent, text=True)
    assert "onesum-client" in tree
    for name in ("aggregator", "cluster", "enclave", "launcher", "storage"):
        assert f"onesum-{name} " not in tree
