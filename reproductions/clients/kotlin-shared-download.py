""" "Any number of threads and processes may share its directory", so two threads can download one result.

The only URL is a healthy aggregator. The control has one thread.
"""

from collections import Counter

from harness import IS_CONTROL, Cluster, finish_phone, require, run_check, start_phone, write_npy

DIMENSION, REPETITION_COUNT = 500_000, 60


def check_shared_download() -> str | None:
    with Cluster("--dimension", DIMENSION, "--value-bits", 2, device_count=1000) as cluster:
        cluster.fill_round(
            write_npy(cluster.root / "update.npy", [1] * DIMENSION),
            cluster.devices,
            thread_count=96,
        )
        require(cluster.finish_round(1)["outcome"] == "published", "round 1 must be published")
        exit_code, output = finish_phone(
            start_phone(
                cluster, "verify", cluster.urls[:1], REPETITION_COUNT, 1 if IS_CONTROL else 2
            ),
            100,
        )
        require(exit_code == 0, output)
    errors = Counter(line.split(" /")[0] for line in output.splitlines() if line != "verified 1000")
    return (
        f"expected {len(output.splitlines())} verified results; actual errors {dict(errors)}"
        if errors
        else None
    )


run_check(check_shared_download)
