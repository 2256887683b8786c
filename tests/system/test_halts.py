"""`onesum recover` and `onesum simulate` on a halted deployment."""

import json
from urllib.parse import urlsplit

from deployment import BINARY, FIRST_RECOVERED_ROUND, wait_until
from proxies import HttpProxy


def test_recover_waits_for_an_aggregator_that_has_yet_to_notice_the_halt(create_deployment):
    """A server at the address of aggregator-1 offers a round to the command's first probe."""
    deployment = create_deployment().start_service()
    deployment.stop_nodes("enclave", "aggregator-1")
    deployment.erase_data("enclave")
    deployment.start_nodes("enclave")
    deployment.wait_until_unready("onesum recover")
    offers = [(200, "application/json", b"{}")]

    def intercept(path):
        if path.endswith("/rounds/current") and offers:
            return offers.pop()
        return 503, "text/plain", b""

    with HttpProxy(deployment, intercept, urlsplit(deployment.urls[1]).port):
        deployment.run("recover", deployment.directory)
    assert not offers
    assert deployment.wait_for_round(FIRST_RECOVERED_ROUND) == FIRST_RECOVERED_ROUND


def test_simulate_ends_with_the_reason_of_a_halt(create_deployment):
    deployment = create_deployment().start_service()
    scenario = deployment.root / "scenario.toml"
    scenario.write_text("phone_count = 1\n[generator]\ntimeout_seconds = 3600\n")
    command = [BINARY, "simulate", scenario, "--deployment", deployment.directory]
    command += [f"--url={url}" for url in deployment.urls]
    processes = [deployment.start_process("during", [*command, "--start-round=2"])]
    wait_until(lambda: "waiting for round 2" in deployment.read_log("during"), "the run waits")
    deployment.stop_nodes("enclave")
    deployment.erase_data("enclave")
    deployment.start_nodes("enclave")
    deployment.wait_until_unready("onesum recover")
    processes.append(deployment.start_process("after", command))

    for name, process in zip(["during", "after"], processes, strict=True):
        wait_until(lambda: process.poll() is not None, lambda: deployment.read_log(name))
        assert process.returncode == 1
        assert "the task is halted" in deployment.read_log(name)


def test_simulate_ends_at_the_halt_of_a_task_that_it_created(create_deployment):
    """The only URL reports the halt in its status. The run waits for a round that never opens."""
    deployment = create_deployment().start_service()
    scenario = deployment.root / "scenario.toml"
    scenario.write_text(
        "phone_count = 2\n[tasks]\ncount = 2\n[generator]\ntimeout_seconds = 3600\n"
    )

    def report_halt(path):
        if path != "/v1/status":
            return None
        status = json.loads(deployment.fetch_path(path)[1])
        for task in status["tasks"][1:]:
            task |= {"is_halted": True, "unready_reason": "the task is halted: see the log"}
        return 200, "application/json", json.dumps(status).encode()

    with HttpProxy(deployment, report_halt) as proxy:
        command = [BINARY, "simulate", scenario, "--deployment", deployment.directory]
        process = deployment.start_process("simulate", [*command, "--url", proxy.url])
        wait_until(lambda: process.poll() is not None, lambda: deployment.read_log("simulate"))
    assert process.returncode == 1
    assert "task task-1, the service reports that the task is halted" in deployment.read_log(
        "simulate"
    )
