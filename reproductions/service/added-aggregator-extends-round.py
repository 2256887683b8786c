"""An aggregator's first start loses no upload, so the round must close on time. With --control none is added."""

import json
import time

from harness import BINARY, IS_CONTROL, Deployment, fetch_url, require, run_test, wait_until

ROUND_SECONDS = 40


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    deployment.initialize(round_seconds=ROUND_SECONDS)
    deployment.enroll(3)
    deployment.start(90)
    time.sleep(3)
    deployment.submit_many(range(3), "--round", 1)
    get_current = lambda: json.loads(
        fetch_url(deployment.urls[0] + deployment.get_task_path() + "/rounds/current", timeout=10)[
            1
        ]
    )
    current = get_current()
    require(current["round"] == 1, "round 1 has closed")
    deadline = time.monotonic() + current["remaining_ms"] / 1000
    if not IS_CONTROL:
        deployment.run("add-aggregator", deployment.directory)
    require(
        wait_until(lambda: get_current().get("round", 1) > 1, 3 * ROUND_SECONDS),
        "round 1 did not close",
    )
    delay = time.monotonic() - deadline
    print(f"round 2 opened {delay:.1f} s after the announced deadline")
    return (
        delay > 10
        and f"expected round 2 to open at round 1's deadline; actual: {delay:.1f} s later, with rounds of {ROUND_SECONDS} s"
    )


run_test(test)
