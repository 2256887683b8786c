"""Maintenance deletes obsolete blobs from every store.

One store's round trip rises to 0.6 s during a round. With --control it rises to 0.1 s.
"""

import time

from harness import BASE_PORT, BINARY, IS_CONTROL, Deployment, Link, require, run_test, wait_until


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    deployment.initialize("--backend", "cluster")
    link = Link(deployment, range(3), [BASE_PORT + 9], BASE_PORT + 20)
    deployment.enroll(20)
    deployment.start(120)
    count_files = lambda name: [
        sum(path.is_file() for path in deployment.directory.glob(f"store-{index}/data/{name}/**/*"))
        for index in range(3)
    ]
    for index in range(20):
        deployment.submit_many([index])
        if count_files("checkpoints")[2]:
            break
    link.set_conditions(delay_seconds=0.05 if IS_CONTROL else 0.3)
    time.sleep(3)
    require(count_files("checkpoints")[2], "store-2 has no checkpoint")
    deployment.close_round(1)
    is_clean = wait_until(lambda: not any(count_files("checkpoints")), 65)
    print("checkpoints:", count_files("checkpoints"), "results:", count_files("results"))
    return (
        not is_clean
        and f"expected no checkpoint 65 s after the last outcome; actual, by store: {count_files('checkpoints')}"
    )


run_test(test)
