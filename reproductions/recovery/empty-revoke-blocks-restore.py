"""Only a ledger that lacks acknowledged revocations is refused.

After the backup, the documented `suspects --isolated | revoke --file -` runs with no suspect. The ledger is then lost.
With --control that command does not run.
"""

from harness import IS_CONTROL, Deployment, run_test


def test_restore():
    with Deployment() as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round()
        deployment.run_admin("backup", deployment.backup, check=True)
        if not IS_CONTROL:
            suspects = deployment.run_client("suspects", "--isolated", check=True).stdout
            deployment.run_admin("revoke", "--file", "-", stdin=suspects, check=True)
        deployment.stop_nodes("aggregator")
        deployment.erase_ledger()
        return (
            "restore exit code 0",
            f"restore exit code {deployment.run_admin('restore', deployment.backup).returncode}",
        )


run_test(test_restore)
