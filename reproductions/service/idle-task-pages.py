"""No alert fires while a round awaits its model. Needs prometheus and the onesum package. Takes 10 minutes.

Round 1 has the default duration, and 1,000 devices upload at its start. The trainer then assigns no model.
With --skip, the operator also skips round 2 with `onesum close`. With --control, the uploads are spread over the round.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onesum
from harness import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    Deployment,
    Prometheus,
    read_metric,
    require,
    run_test,
)


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    deployment.initialize("--models", round_seconds=180)
    deployment.enroll(1000)
    deployment.start(90)
    prometheus = Prometheus(deployment, BASE_PORT + 20)
    time.sleep(25)
    start = time.monotonic()
    client = onesum.Client(
        deployment.trust,
        deployment.urls,
        trainer_key=deployment.directory / "authority/trainer.key",
    )
    model = {"weight": np.zeros(8, np.float32)}
    client.assign_model(1, model)

    def submit_update(index):
        if IS_CONTROL:
            time.sleep(max(0, start + 0.165 * index - time.monotonic()))
        client.submit(
            onesum.Device(deployment.devices[index]),
            np.full(8, index + 1, np.int32),
            model=model,
            round_number=1,
        )

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(submit_update, range(1000)))
    print(f"{time.monotonic() - start:.0f} s: 1000 receipts")
    require(client.fetch_result(1, timeout=240).member_count == 1000, "round 1 was not published")
    print(f"{time.monotonic() - start:.0f} s: round 1 is published")
    if "--skip" in sys.argv:
        time.sleep(40)
        deployment.close_round(2)
    fired, previous = set(), []
    while time.monotonic() - start < (660 if "--skip" in sys.argv else 500):
        alerts = prometheus.list_firing_alerts()
        is_idle = all(
            read_metric(url, "onesum_awaiting_model") == [1]
            and read_metric(url, "onesum_ready") == [1]
            for url in deployment.urls
        )
        if alerts != previous:
            print(f"{time.monotonic() - start:.0f} s: idle and ready: {is_idle}; firing: {alerts}")
        previous = alerts
        if is_idle:
            fired.update(alerts)
        time.sleep(5)
    return fired and f"expected no alert while the round awaits its model; actual: {sorted(fired)}"


run_test(test)
