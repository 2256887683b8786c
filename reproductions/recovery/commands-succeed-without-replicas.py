"""`close`, `abort` and `repair` must fail on an unadopted snapshot of the ledger while no replica answers.

--control: the replicas keep running.
"""

from harness import IS_CONTROL, Deployment, run_test


def test_commands():
    with Deployment() as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        snapshot = deployment.save_ledger()
        deployment.submit_updates(1)
        deployment.stop_nodes("aggregator")
        deployment.load_ledger(snapshot)
        if not IS_CONTROL:
            deployment.stop_nodes("enclave")
        successful_commands = [
            arguments[0]
            for arguments in (["close", 1], ["abort", 1], ["repair"])
            if deployment.run_admin(*arguments).returncode == 0
        ]
        return {"successful_commands": []}, {"successful_commands": successful_commands}


run_test(test_commands)
