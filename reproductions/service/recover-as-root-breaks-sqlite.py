"""`recover` as root leaves a one-host SQLite deployment that the users of deploy/systemd can run. Needs root.

The replicas' states and the ledger are lost while the nodes are stopped. With --control the ledger is kept.
"""

import shutil
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    Deployment,
    SystemdHost,
    read_metric,
    require,
    run_test,
    stop_process,
    wait_until,
)


def test(workspace):
    (workspace.root / "var/lib").mkdir(parents=True)
    deployment = Deployment(workspace, BINARY, "var/lib/onesum")
    deployment.initialize("--backend", "local")
    host = SystemdHost(deployment)
    host.install_users(
        Path("deploy/systemd/sysusers.conf").read_text(),
        Path("deploy/systemd/tmpfiles.conf").read_text(),
    )

    host.start_nodes()
    require(wait_until(host.restart_and_check, 60), "the deployment is not ready")
    for process in host.processes.values():
        stop_process(process)
    for pattern in ["enclave-*/data/*", *([] if IS_CONTROL else ["storage/ledger/*"])]:
        for path in deployment.directory.glob(pattern):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    deployment.run("restore", "--config", deployment.config, **host.get_user_options("aggregator"))
    print(deployment.run("recover", deployment.directory).stdout)
    paths = [
        *deployment.directory.glob("enclave-*/**/*"),
        *deployment.directory.glob("storage/**/*"),
    ]
    names = [
        str(path.relative_to(deployment.directory)) for path in paths if path.stat().st_uid == 0
    ]
    print("owned by root:", names)
    if wait_until(
        lambda: (
            host.restart_and_check()
            and read_metric(deployment.urls[0], "onesum_open_round") == [1_000_000_001]
        ),
        45,
    ):
        return None
    return f"expected round 1000000001 to open; actual: {host.read_last_log_line('aggregator-0')}"


run_test(test)
