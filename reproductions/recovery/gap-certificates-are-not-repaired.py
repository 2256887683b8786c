"""The leader repairs a store, also for certificates from before a recovery.

The task is recovered twice; the second time its ledger is lost too. One store then loses its certificates.
With --control the second recovery keeps the ledger.
"""

import shutil

from harness import IS_CONTROL, Deployment, run_test, wait_until


def test_repair():
    with Deployment() as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        for recovery_index in range(2):
            deployment.finish_round()
            deployment.finish_round()
            deployment.stop_nodes()
            deployment.erase_data("enclave")
            if recovery_index and not IS_CONTROL:
                deployment.erase_ledger()
            deployment.run("recover", deployment.directory, check=True)
            deployment.start_nodes()
            deployment.wait_until_ready()
        directory = next(deployment.list_store_directories()[0].rglob("outcomes"))
        shutil.rmtree(directory)
        # A pass of maintenance follows each outcome, and takes one older group of certificates.
        for _ in range(20):
            deployment.finish_round()
        has_copy = lambda round_number: any(directory.glob(f"*/{round_number}/*"))
        wait_until(lambda: has_copy(1), 30, "the certificate of round 1 was not repaired")
        describe_state = lambda is_repaired: f"certificate of round 1000001 repaired: {is_repaired}"
        return describe_state(True), describe_state(bool(wait_until(lambda: has_copy(1000001), 35)))


run_test(test_repair)
