"""No round has under 80% of round_seconds. The operator raises it from 20 to 600, and later recovers.

With --control, `init` sets 600.
"""

import json

from harness import BINARY, IS_CONTROL, Deployment, edit_file, fetch_url, run_test


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    deployment.initialize(round_seconds=600 if IS_CONTROL else 20)
    for index in range(3):
        edit_file(
            deployment.directory / f"aggregator-{index}/config.toml",
            r"round_seconds = \d+",
            "round_seconds = 600",
        )
    deployment.start(90)
    deployment.stop()
    deployment.run("recover", deployment.directory, "--force")
    deployment.start(90)
    current = json.loads(
        fetch_url(deployment.urls[0] + deployment.get_task_path() + "/rounds/current", timeout=10)[
            1
        ]
    )
    return (
        current["duration_ms"] != 600_000
        and f"expected a round of 600000 ms; actual: round {current['round']} has {current['duration_ms']} ms"
    )


run_test(test)
