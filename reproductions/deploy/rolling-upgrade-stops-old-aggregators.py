"""While one of three hosts runs the current release and two run the earlier 0.3, all three must take uploads.

--control installs the earlier release again instead of the current one.
"""

import os
import signal
import time

from harness import (
    BINARY,
    EARLIER_0_3,
    IS_CONTROL,
    Deployment,
    get_last_line,
    get_old_binary,
    require,
    run_test,
    wait_until,
)


def test(workspace):
    old_binary = get_old_binary(EARLIER_0_3)
    deployment = Deployment(workspace, old_binary)
    deployment.initialize_hosts()
    deployment.enroll(40)
    for directory in deployment.host_directories:
        deployment.binary = (
            workspace.install_release(old_binary) if directory.name == "host-a" else old_binary
        )
        deployment.start_host(directory)
    is_started = lambda: all(
        (path / "processes.json").exists() for path in deployment.host_directories
    )
    require(wait_until(is_started, 60), "the hosts are not ready")
    deployment.submit_many(range(30))

    workspace.install_release(old_binary if IS_CONTROL else BINARY)
    deployment.restart_node("aggregator-0")
    require(wait_until(lambda: deployment.is_ready(0), 20), "aggregator-0 is not ready")
    deployment.submit_many([30], urls=deployment.urls[:1])
    time.sleep(10)
    results = [
        deployment.submit(31 + index, "--retry-seconds", 8, urls=[deployment.urls[index]])
        for index in range(3)
    ]
    working_count = sum(result.returncode == 0 for result in results)
    log_line = get_last_line((deployment.host_directories[1] / "logs/aggregator-1.log").read_text())

    # The operator reverts the one upgraded host.
    workspace.install_release(old_binary)
    os.kill(deployment.get_pid("aggregator-0"), signal.SIGTERM)
    time.sleep(12)
    ready_count = sum(map(deployment.is_ready, range(3)))
    if working_count == 3:
        return None
    print(log_line)
    return f"expected: 3 aggregators take uploads after one is upgraded; actual: {working_count}, and {ready_count} are ready after that one is reverted"


run_test(test)
