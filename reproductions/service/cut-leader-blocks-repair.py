"""A store that missed a result is repaired on its return. Needs the onesum package.

Only the leader's link to the store stays cut. With --control it is a follower's.
"""

import time

from harness import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    Deployment,
    Link,
    publish_round,
    read_metric,
    run_test,
    wait_until,
)


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    deployment.initialize("--backend", "cluster")
    links = [
        Link(deployment, [index], [BASE_PORT + 9], BASE_PORT + 20 + index) for index in range(3)
    ]
    deployment.enroll(1000)
    deployment.start(120)
    for link in links:
        link.set_conditions(is_cut=True)
    publish_round(deployment, 1, 1)
    time.sleep(5)
    list_leaders = lambda: [
        index for index in range(3) if read_metric(deployment.urls[index], "onesum_leader") == [1]
    ]
    leader = wait_until(list_leaders, 20)[0]
    for index, link in enumerate(links):
        link.set_conditions(is_cut=index == (leader + IS_CONTROL) % 3)
    count_files = lambda: [
        len(list(deployment.directory.glob(f"store-{index}/data/results/*/*")))
        for index in range(3)
    ]
    is_repaired = wait_until(lambda: len(set(count_files())) == 1, 65)
    print("leader:", leader, "then", list_leaders(), "result files:", count_files())
    return (
        not is_repaired
        and f"expected equal copies within 65 s; actual result files, by store: {count_files()}"
    )


run_test(test)
