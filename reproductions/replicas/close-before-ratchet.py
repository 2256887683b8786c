"""An epoch must start once all four replicas are up, whatever number of rounds `onesum close` ended before."""

from harness import IS_CONTROL, Cluster, PromiseViolation, require, run_main, wait_until

CLOSE_COUNT = 7 if IS_CONTROL else 8


def test_close_before_ratchet():
    with Cluster() as cluster:
        cluster.start_nodes(*cluster.replicas[:3], *cluster.aggregators)
        require(
            wait_until(
                lambda: (
                    "ratchet" in cluster.fetch_readiness()[1]
                    and cluster.fetch_status()["open_round"]
                ),
                30,
            ),
            "no aggregator awaits the ratchet",
        )
        # A fix may also refuse the command.
        for round_number in range(1, CLOSE_COUNT + 1):
            cluster.run_cli("close", round_number, "--config", cluster.config_path, check=False)
        cluster.start_nodes()
        if not cluster.wait_until_ready(20):
            cluster.kill_nodes(*cluster.replicas, *cluster.aggregators)
            cluster.start_nodes()
        if not cluster.wait_until_ready(30):
            raise PromiseViolation(
                f"expected /readyz 200 and {CLOSE_COUNT} outcomes with all four replicas up; actual after 50 s and a restart of every node: "
                f"{cluster.fetch_readiness()}, {len(cluster.fetch_status()['outcomes'])} outcomes"
            )


run_main(test_close_before_ratchet)
