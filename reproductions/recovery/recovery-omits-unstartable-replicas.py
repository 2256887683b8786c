"""A recovery must keep the certificate that only the stopped replicas hold, or fail.

The ledger and the stores return to a copy from before round 1's outcome. No replica can start during
`recover --force`, because its platform secret is absent. --control: the secrets stay in place.
"""

import shutil

from harness import IS_CONTROL, Deployment, run_test, wait_until


def test_recovery():
    with Deployment() as deployment:
        storage_directory = deployment.directory / "storage"
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.stop_nodes("aggregator")
        storage_copy = shutil.copytree(storage_directory, deployment.root / "copy")
        deployment.start_nodes()
        deployment.wait_until_ready()
        round_number = deployment.finish_round()
        deployment.stop_nodes()
        shutil.rmtree(storage_directory)
        storage_copy.rename(storage_directory)

        secret_paths = [] if IS_CONTROL else list(deployment.directory.glob("*/platform.key"))
        for path in secret_paths:
            path.rename(path.with_suffix(".absent"))
        result = deployment.run("recover", deployment.directory, "--force")
        for path in secret_paths:
            path.with_suffix(".absent").rename(path)
        if result.returncode:
            deployment.run("recover", deployment.directory, "--force", check=True)

        deployment.start_nodes()
        deployment.wait_until_ready()

        def fetch_final_code():
            code = deployment.fetch_code(f"rounds/{round_number}/outcome")
            return code.startswith(("2", "4")) and code

        code = wait_until(fetch_final_code, 60, f"round {round_number} has no final answer")
        return {"outcome": "200"}, {"outcome": code}


run_test(test_recovery)
