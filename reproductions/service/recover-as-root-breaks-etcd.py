"""`recover` works on stopped nodes. They run as the users of deploy/systemd, and the command as root. Needs root.

With --control the nodes keep running during the command.
"""

import re
import time
from pathlib import Path

from harness import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    Deployment,
    SystemdHost,
    read_metric,
    require,
    run_command,
    run_test,
    stop_process,
    wait_until,
)


def test(workspace):
    (workspace.root / "var/lib").mkdir(parents=True)
    deployment = Deployment(workspace, BINARY, "var/lib/onesum")
    deployment.initialize("--backend", "cluster")
    deployment.enroll(1)
    host = SystemdHost(deployment)
    host.install_users(
        Path("deploy/systemd/sysusers.conf").read_text(),
        Path("deploy/systemd/tmpfiles.conf").read_text(),
    )

    host.start_nodes()
    require(
        wait_until(host.restart_and_check, 40),
        f"not ready: {[host.read_last_log_line(name)[:200] for name in host.processes if name.endswith('-0')]}",
    )
    if not IS_CONTROL:
        for process in host.processes.values():
            stop_process(process)
    print(deployment.run("recover", deployment.directory, "--force").stdout)
    paths = [*deployment.directory.glob("*/data/**/*"), *deployment.directory.glob("storage/**/*")]
    print(
        "owned by root:",
        [
            str(path.relative_to(deployment.directory))
            for path in paths
            if path.exists() and path.stat().st_uid == 0
        ],
    )
    require(
        wait_until(
            lambda: (
                host.restart_and_check()
                and read_metric(deployment.urls[0], "onesum_open_round") == [1_000_000_001]
            ),
            45,
        ),
        "round 1000000001 did not open",
    )
    # These 70 MB fill etcd's current 64 MB log segment, as six rounds of 40,000 members do.
    for _ in range(70):
        put = run_command(
            "etcdctl",
            "--cacert",
            "tls-authority.pem",
            "--cert",
            "peer.pem",
            "--key",
            "peer.key",
            "--endpoints",
            f"https://127.0.0.1:{BASE_PORT + 10}",
            "put",
            "filler",
            input="x" * 1_000_000,
            cwd=deployment.directory / "etcd-0",
            check=False,
        )
        if put.returncode:
            break
    time.sleep(10)
    if wait_until(
        lambda: (
            host.restart_and_check() and deployment.submit(0, "--retry-seconds", 5).returncode == 0
        ),
        40,
    ):
        require(
            len(list(deployment.directory.glob("etcd-0/data/member/wal/*.wal"))) > 1,
            "etcd began no new log segment",
        )
        return None
    errors = [
        re.findall(
            r'"level":"(?:fatal|panic)".*?("msg":"[^"]*","error":"[^"]*")',
            (workspace.root / f"etcd-{index}.log").read_text(),
        )
        for index in range(3)
    ]
    return f"expected a receipt; actual: none in 40 s; exits by etcd member: {list(map(len, errors))}, with {errors[0][-1:]}"


run_test(test)
