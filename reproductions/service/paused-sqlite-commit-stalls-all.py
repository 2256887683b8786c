"""One paused aggregator must not stop the other two. With --control it is paused outside a SQLite commit."""

import os
import random
import signal
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    Deployment,
    fetch_url,
    read_metric,
    require,
    run_test,
    wait_until,
)


def has_write_lock(pid):
    """SQLite's write lock in WAL mode is byte 120 of the -shm file."""
    rows = [line.split() for line in Path("/proc/locks").read_text().splitlines()]
    return any(row[3] == "WRITE" and row[4] == str(pid) and row[6] == "120" for row in rows)


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    deployment.initialize()
    deployment.enroll(3)
    deployment.start(90)
    deployment.submit_many([0])
    leader = wait_until(
        lambda: [
            index
            for index in range(3)
            if read_metric(deployment.urls[index], "onesum_leader") == [1]
        ],
        20,
    )[0]
    pid = deployment.get_pid(f"aggregator-{leader}")
    other_urls = [url for index, url in enumerate(deployment.urls) if index != leader]
    try:
        deadline = time.monotonic() + 60
        for attempt_count in range(1, 100_000):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.005)
            if has_write_lock(pid) != IS_CONTROL:
                time.sleep(0.3)
                if has_write_lock(pid) != IS_CONTROL:
                    break
            os.kill(pid, signal.SIGCONT)
            require(time.monotonic() < deadline, "no pause was inside a commit")
            time.sleep(random.uniform(0.0002, 0.003))
        print(f"paused aggregator-{leader} at attempt {attempt_count}")
        time.sleep(30)
        print("readiness after 30 s:", [fetch_url(url + "/readyz") for url in other_urls])
        result = deployment.submit(1, "--retry-seconds", 15, urls=other_urls)
    finally:
        try:
            os.kill(pid, signal.SIGCONT)
        except ProcessLookupError:
            pass
    deployment.submit_many([2])
    print("an upload after SIGCONT got its receipt")
    return (
        result.returncode
        and f"expected a receipt from the two running aggregators; actual: {' '.join(result.stderr.split())[:300]}"
    )


run_test(test)
