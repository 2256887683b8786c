"""A recovery from a log state that has a reshaped task, whose first spec no backup or history has."""

import json

import onesum
import pytest

from deployment import DIMENSION, TIMEOUT_SECONDS, PromiseViolation
from task_history import HistoryDeployment


@pytest.mark.known_issue(
    "If every replica loses its disk while the aggregators run, and then the ledger and the stores are lost, `recover --without-delegate` cannot serve a task that this delegate created and reshaped since the backup. Its receipts get no public abort.",
    "Keep each delegate's history, and pass it to `recover` with `--delegate-history`.",
)
def test_a_receipt_gets_a_public_abort_if_only_erased_replicas_receive_its_task(
    create_deployment, has_trigger
):
    deployment = create_deployment(deployment_type=HistoryDeployment).start_service()
    directory, key_path = deployment.directory, deployment.root / "german.key"
    deployment.run("task", "add-delegate", directory, "--key", key_path, "--name-prefix", "german")
    delegates = json.loads(deployment.run("task", "list-delegates", directory, "--json"))
    [key] = [delegate["key"] for delegate in delegates if delegate["name_prefix"] == "german"]
    deployment.run_admin("backup", deployment.backup)
    options = ["--dimension", DIMENSION, "--no-models", "--key", key_path, "--json"]
    output = deployment.run_client("task", "create", "german", *options)
    deployment.task_ids["german"] = json.loads(output)["task_id"]
    deployment.run_client("task", "reshape", "german", "--dimension", 16, "--key", key_path)
    deployment.finish_rounds("german", 9)
    client, device, receipt = deployment.submit_update("german", 16)

    # A running aggregator gives the erased replicas the latest state, without the ledger marks.
    if not has_trigger:
        deployment.stop_nodes("aggregator")
    deployment.stop_nodes("enclave")
    deployment.erase_data("enclave")
    deployment.start_nodes("enclave")
    if has_trigger:
        deployment.wait_until_unready("4 enclave replicas are no members", "onesum recover")
    deployment.lose_storage()
    deployment.run_admin("restore", deployment.backup)
    deployment.finish_recovery(deployment.backup, "--without-delegate", key)

    try:
        report = client.check_round(10, receipt=receipt, device=device, timeout=TIMEOUT_SECONDS)
    except onesum.RefusedError as error:
        assert "no such route" in str(error)
        assert "first spec is lost" in deployment.read_log("aggregator-0")
        raise PromiseViolation("the receipt's round has no public abort") from error
    assert report.abort_reason == "round_in_gap"
