"""/healthz is 200 while the process serves, as during a drain. With --control there is no SIGTERM."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    Deployment,
    Link,
    fetch_url,
    read_metric,
    require,
    run_test,
    wait_until,
)


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    deployment.initialize()
    deployment.enroll(1)
    Link(deployment, [], [BASE_PORT], BASE_PORT + 20).set_conditions(bytes_per_second=1000)
    deployment.start(90)
    with ThreadPoolExecutor() as pool:
        upload = pool.submit(deployment.submit, 0, urls=[f"http://127.0.0.1:{BASE_PORT + 20}"])
        require(
            wait_until(
                lambda: read_metric(deployment.urls[0], "onesum_staging_used_slots") == [1], 40
            ),
            "the upload did not start",
        )
        if not IS_CONTROL:
            os.kill(deployment.get_pid("aggregator-0"), signal.SIGTERM)
        pid, statuses = deployment.get_pid("aggregator-0"), []
        for _ in range(4):
            time.sleep(1)
            statuses.append(fetch_url(deployment.urls[0] + "/healthz")[0])
        require(Path(f"/proc/{pid}").exists() and not upload.done(), "the drain ended too early")
        print("the upload exited with", upload.result().returncode)
    return (
        set(statuses) != {200}
        and f"expected 200 from /healthz during the drain; actual: {statuses} (0 is a refused connection)"
    )


run_test(test)
