"""`onesum status` says why a task is halted. Replica 3 is down while the others lose their state in turn.

Replica 0 returns on a new host. With --control, three replicas lose their state at once.
"""

import shutil
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    Deployment,
    fetch_url,
    read_metric,
    run_test,
    stop_process,
    wait_until,
)


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    deployment.initialize_hosts()
    deployment.enroll(2)
    deployment.start(120)
    deployment.submit_many([0])
    hosts = deployment.host_directories[3:]
    stop_replica = lambda index: stop_process(deployment.supervisors[hosts[index]])
    for index in range(4) if IS_CONTROL else [3]:
        stop_replica(index)
    for index in range(3):
        stop_replica(index)
        directory = hosts[index] / f"enclave-{index}"
        shutil.rmtree(directory / "data")
        if index == 0:
            Path(shutil.copy(directory / "platform.key", directory / "restored.key")).rename(
                directory / "platform.key"
            )
        deployment.start_host(hosts[index])
        time.sleep(8)
        print(f"after replica {index}: up {read_metric(deployment.urls[0], 'onesum_replica_up')}")
    deployment.start_host(hosts[3])
    if wait_until(lambda: deployment.is_ready(0), 40):
        return None
    status = deployment.run("status", *deployment.list_client_options(), check=False)
    print(status.stdout, status.stderr)
    readiness = fetch_url(deployment.urls[0] + "/readyz")[1]
    deployment.run("recover", deployment.directory)
    print("ready after `recover`:", bool(wait_until(lambda: deployment.is_ready(0), 40)))
    return (
        "onesum recover" not in status.stdout + status.stderr
        and f"expected a ready task or a status that names `onesum recover`; actual: {readiness}"
    )


run_test(test)
