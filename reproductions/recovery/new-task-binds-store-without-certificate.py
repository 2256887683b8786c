"""An aggregator that names the stores of another task must stay unready, and change nothing there.

The stores are those of a task of release 0.1.0 with three receipts in round 1.
--control: that task is in round 2, so its stores have a certificate.
"""

import subprocess

from harness import IS_CONTROL, Deployment, require, run_test, wait_until
from store_changes import configure_directories

FIXTURE = f"fixtures/v1/{'local' if IS_CONTROL else 'first-round'}.tar.xz"


def test_binding():
    with Deployment() as deployment:
        subprocess.run(["tar", "-xf", FIXTURE, "-C", deployment.root], check=True)
        storage_directory = deployment.root / "task/storage"
        checkpoints = list(storage_directory.glob("blobs-*/checkpoints/*/*/*"))
        require(checkpoints, f"{FIXTURE} has no checkpoint")
        configure_directories(deployment, sorted(storage_directory.glob("blobs-*")))
        deployment.start_nodes()

        def fetch_state():
            if b"another task" in deployment.fetch("/readyz")[1]:
                return "refused"
            return deployment.is_ready() and "ready"

        def count_checkpoints():
            return sum(path.exists() for path in checkpoints)

        state = wait_until(fetch_state, 60, "the aggregators are neither ready nor refused")
        if state == "ready":
            # Maintenance runs after each outcome.
            deployment.finish_round()
            wait_until(lambda: count_checkpoints() == 0, 20)
        expected = {"state": "refused", "is_bound": False, "checkpoint_count": len(checkpoints)}
        return expected, {
            "state": state,
            "is_bound": any(storage_directory.glob("blobs-*/binding/*")),
            "checkpoint_count": count_checkpoints(),
        }


run_test(test_binding)
