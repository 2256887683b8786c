"""A store whose disk has room for the 36-byte probe, but for no checkpoint, sum or member list.

The store's directory is a tmpfs in a private mount namespace. The control gives that 64 MiB, not 64 KiB.
"""

import re
import time

from harness import BINARY, IS_CONTROL, Cluster, fetch_url, require, run_main


def check_promise():
    with Cluster("--backend", "cluster", dimension=20_000) as cluster:
        data_directory = cluster.directory / "store-1/data"
        data_directory.mkdir(exist_ok=True)
        script = 'mount -t tmpfs -o size="$1" tmpfs "$2" && exec "$3" store --config "$4"'
        arguments = [
            "64m" if IS_CONTROL else "64k",
            data_directory,
            BINARY,
            cluster.get_config_path("store-1"),
        ]
        cluster.start_process(
            "store-1",
            ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", *arguments],
        )
        cluster.start_nodes(*(name for name in cluster.list_nodes() if name != "store-1"))
        cluster.wait_until_ready()
        require(cluster.submit_updates(1000) == 1000, cluster.last_submit_error)
        require(cluster.close_round(1), "round 1 has no outcome")
        require(
            cluster.processes["store-1"].poll() is None,
            "store-1 exited; mount namespaces may be unavailable",
        )

        def read_metric(pattern):
            texts = [
                fetch_url(url + "/metrics")[1].decode()
                for url in cluster.list_nodes("aggregator").values()
            ]
            return [
                float(value)
                for text in texts
                for value in re.findall(rf"^{pattern} (\S+)$", text, re.MULTILINE)
            ]

        # These are the inputs of OnesumStoreDown and OnesumStepFailing. The window has two maintenance passes.
        time.sleep(3)
        initial_failure_count, store_up_values = (
            sum(read_metric(r"onesum_step_failures_total\S*")),
            [],
        )
        for _ in range(36):
            store_up_values += require(
                read_metric(r"onesum_store_up\S*"), "no onesum_store_up metric"
            )
            time.sleep(1)
        failure_count = sum(read_metric(r"onesum_step_failures_total\S*")) - initial_failure_count
        repair = cluster.run_admin("repair")
        holds = repair.returncode == 0 or min(store_up_values) == 0 or failure_count > 0
        return holds, (
            f"expected every copy, or an input of an alert; actual: repair exit code {repair.returncode} "
            f"({' '.join(repair.stdout.split())}), min onesum_store_up {min(store_up_values):.0f}, {failure_count:.0f} step failures"
        )


run_main(check_promise)
