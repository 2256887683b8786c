"""Aggregators follow the state of etcd without an operator."""

import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from urllib.parse import urlsplit

from deployment import wait_until

SYNC_DELAY_MICROSECONDS = 300_000


def find_leader(deployment):
    code, body = deployment.fetch_path("/v1/status")
    members = json.loads(body).get("ledger_members", []) if code == 200 else []
    return next((member["name"] for member in members if member.get("is_leader")), None)


def test_a_leader_with_a_slow_disk_hands_over_its_role(create_deployment):
    deployment = create_deployment(backend="cluster").start_service()
    cohort, is_finished = deployment.fill_round(), threading.Event()
    slow_name = wait_until(lambda: find_leader(deployment), "etcd has a leader")
    pid = (deployment.get_config(slow_name).parent / "policy/etcd.pid").read_text()
    injection = f"inject=fdatasync:delay_exit={SYNC_DELAY_MICROSECONDS}"
    deployment.start_process(
        "strace", ["strace", "-f", "-e", "trace=fdatasync", "-e", injection, "-p", pid]
    )

    def add_members():
        while not is_finished.is_set():
            deployment.add_members(cohort, 5)

    with ThreadPoolExecutor() as pool:
        arrivals = pool.submit(add_members)
        try:
            wait_until(
                lambda: find_leader(deployment) not in (None, slow_name), "another member leads"
            )
        finally:
            is_finished.set()
        arrivals.result()
    assert "DELAYED" in deployment.read_log("strace")
    deployment.publish_round(cohort)


def test_no_status_reports_an_empty_ledger_after_it_is_formatted(create_deployment):
    deployment = create_deployment(backend="cluster")
    deployment.start_nodes()
    deployment.wait_until_unready("the ledger is empty")
    assert json.loads(deployment.fetch_path("/v1/status")[1])["has_ledger_mismatch"]
    # The paused aggregator has the request before it can read the ledger again.
    process = deployment.processes["aggregator-0"]
    process.send_signal(signal.SIGSTOP)
    deployment.run_admin("format")
    connection = HTTPConnection(urlsplit(deployment.urls[0]).netloc)
    connection.request("GET", "/v1/status")
    process.send_signal(signal.SIGCONT)
    assert not json.load(connection.getresponse()).get("has_ledger_mismatch")
