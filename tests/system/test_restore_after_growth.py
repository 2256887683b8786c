"""A lost ledger is restored although the trust file lacks the keys of the replicas that certified round 1."""

from deployment import empty_directory, wait_for_listener
from supervised import SupervisedDeployment


def test_a_ledger_is_restored_if_the_replicas_changed_before_the_first_outcome(create_deployment):
    deployment = create_deployment("--aggregators", 1, deployment_type=SupervisedDeployment)
    deployment.start_service().run_change("add-replicas")
    round_number = deployment.abort_round()
    deployment.run_admin("repair")
    deployment.stop_host(deployment.directory)
    empty_directory(deployment.directory / "storage/ledger")
    deployment.start_host(deployment.directory)
    for node in deployment.list_nodes("enclave"):
        wait_for_listener(node["url"])

    deployment.restore_ledger()
    deployment.wait_for_round(round_number + 1)
    assert deployment.fetch_final_code(f"rounds/{round_number}/outcome") == "ok"
