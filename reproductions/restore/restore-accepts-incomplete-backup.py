"""`onesum restore` must not report success, and a last round, for a backup that lacks its certificates and results.

The backup is copied back from elsewhere, and that copy stops after backup.bin. With --control it is complete.
"""

import shutil

from harness import IS_CONTROL, Deployment, run_test


def test_restore():
    with Deployment() as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        for _ in range(3):
            deployment.finish_round()
        deployment.run_admin("backup", deployment.backup, check=True)
        copy = shutil.copytree(
            deployment.backup,
            deployment.root / "copy",
            ignore=None if IS_CONTROL else shutil.ignore_patterns("blobs"),
        )

        deployment.stop_nodes("aggregator")
        deployment.erase_ledger()
        deployment.erase_stores()
        deployment.start_nodes()
        expected = "a failed restore, or the outcome of round 1"
        if deployment.run_admin("restore", copy).returncode:
            return expected, expected
        deployment.wait_until_ready()
        code = deployment.fetch_code("rounds/1/outcome")
        return expected, expected if code == "200" else f"restore exit code 0, and {code}"


run_test(test_restore)
