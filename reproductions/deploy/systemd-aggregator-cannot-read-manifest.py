"""The systemd steps of docs/deployment.md must give ready aggregators if `init` ran with umask 027. Needs root.

--control uses umask 022.
"""

import os
from pathlib import Path

from harness import BASE_PORT, BINARY, IS_CONTROL, Deployment, SystemdHost, run_test, wait_until


def test(workspace):
    os.umask(0o022)
    deployment = Deployment(workspace, workspace.install_release(BINARY), name="var/lib/onesum")
    deployment.run(
        "init",
        deployment.directory,
        "--dimension",
        8,
        "--base-port",
        BASE_PORT,
        umask=0o022 if IS_CONTROL else 0o027,
    )
    host = SystemdHost(deployment)
    host.install_users(
        Path("deploy/systemd/sysusers.conf").read_text(),
        Path("deploy/systemd/tmpfiles.conf").read_text(),
    )
    host.start_nodes()
    if wait_until(lambda: all(map(deployment.is_ready, range(3))), 20):
        return None
    ready_count = sum(map(deployment.is_ready, range(3)))
    return f"expected: 3 ready aggregators; actual: {ready_count} ({host.read_last_log_line('aggregator-0')})"


run_test(test)
