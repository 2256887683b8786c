"""After the upgrade between 0.3 releases of docs/deployment.md, a restarted replica must vote again.

--control installs the earlier release again instead of the current one.
"""

import re
import subprocess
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
    deployment = Deployment(workspace, workspace.install_release(old_binary))
    deployment.initialize()
    deployment.enroll(1000)
    deployment.start()
    deployment.submit_many(range(1000))

    workspace.install_release(old_binary if IS_CONTROL else BINARY)
    for index in range(3):
        deployment.restart_node(f"aggregator-{index}")
        time.sleep(3)
        require(
            wait_until(lambda: all(map(deployment.is_ready, range(3))), 20),
            "an aggregator is not ready",
        )

    # As after a reboot of the host.
    deployment.stop()
    is_ready = deployment.start(timeout=30, check=False)
    print(deployment.read_supervisor_log()[-700:])
    log_line = get_last_line((deployment.directory / "logs/enclave-0.log").read_text())
    print((deployment.directory / "logs/enclave-0.log").read_text()[-700:])
    deployment.close_round(1)
    try:
        result = deployment.fetch_result(1, "--retry-seconds", 10, timeout=20)
    except subprocess.TimeoutExpired:
        result = None
    if result and result.returncode == 0 and deployment.has_exact_sum(1, range(1000)):
        return None
    exit_count = len(re.findall(r"enclave-\d exited", deployment.read_supervisor_log()))
    return f"expected: round 1 published with its 1000 receipted members; actual: no outcome, is_ready={is_ready}, {exit_count} replica exits ({log_line[-120:]})"


run_test(test)
