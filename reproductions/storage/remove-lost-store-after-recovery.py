"""`onesum remove-store` of a store that does not answer, in a task that was recovered once.

The control omits `onesum recover`.
"""

import signal
import time

from harness import IS_CONTROL, Cluster, require, run_cli, run_main

REMOVAL_TIMEOUT = 90


def check_promise():
    with Cluster("--backend", "cluster", "--stores", 4) as cluster:
        cluster.start_nodes()
        cluster.wait_until_ready()
        require(cluster.close_round(1), "round 1 has no outcome")
        if not IS_CONTROL:
            aggregators = cluster.list_nodes("aggregator")
            cluster.stop_nodes(*aggregators)
            run_cli("recover", cluster.directory, "--force", check=True)
            cluster.start_nodes(*aggregators)
            cluster.wait_until_ready()
        require(
            cluster.close_round(2 if IS_CONTROL else 1_000_001), "the second round has no outcome"
        )

        # Like a host without power, a paused process neither answers nor refuses.
        cluster.signal_nodes(signal.SIGSTOP, "store-1")
        start_time = time.monotonic()
        result = cluster.run_admin("remove-store", "store-1", timeout=REMOVAL_TIMEOUT)
        output = " ".join(result.stdout.split("\n")[-2:] if result.stdout else [result.stderr])
        return result.returncode == 0, (
            f"expected remove-store to exit with 0 within {REMOVAL_TIMEOUT} s for an archive of two rounds; "
            f"actual: code {result.returncode} after {time.monotonic() - start_time:.0f} s ({output.strip()})"
        )


run_main(check_promise)
