"""An etcd member can be replaced by the steps of docs/runbooks.md, here with 7 s between them.

The member loses its disk first, and its host's `up` restarts it throughout. With --control, that `up` is stopped.
"""

import os
import re
import shutil
import signal
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    Deployment,
    edit_file,
    require,
    run_command,
    run_test,
    stop_process,
    wait_until,
)


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    deployment.initialize_hosts()
    deployment.start(120)
    host, healthy = deployment.host_directories[2], deployment.host_directories[0] / "etcd-0"
    config = host / "etcd-2/etcd.yaml"
    read_setting = lambda path, name: re.search(
        rf'^{name}: "(.*)"', path.read_text(), re.MULTILINE
    )[1]
    run_etcdctl = lambda path, *arguments, **options: run_command(
        "etcdctl",
        "--cacert",
        "tls-authority.pem",
        "--cert",
        "peer.pem",
        "--key",
        "peer.key",
        "--endpoints",
        read_setting(path, "advertise-client-urls"),
        *arguments,
        cwd=healthy,
        **options,
    )
    time.sleep(6)
    if IS_CONTROL:
        stop_process(deployment.supervisors[host])
    else:
        pid = deployment.get_pid("etcd-2")
        os.kill(pid, signal.SIGTERM)
        require(wait_until(lambda: not Path(f"/proc/{pid}").exists(), 30), "etcd-2 did not stop")
    shutil.rmtree(host / "etcd-2/data/member")
    time.sleep(7)
    member_id = re.search(
        r"^(\w+), \w+, etcd-2",
        run_etcdctl(healthy / "etcd.yaml", "member", "list").stdout,
        re.MULTILINE,
    )[1]
    run_etcdctl(healthy / "etcd.yaml", "member", "remove", member_id)
    time.sleep(7)
    edit_file(config, "initial-cluster-state: new", "initial-cluster-state: existing")
    time.sleep(7)
    run_command("rm", "-rf", host / "etcd-2/data/member")
    time.sleep(7)
    run_etcdctl(
        healthy / "etcd.yaml",
        "member",
        "add",
        "etcd-2",
        "--peer-urls",
        read_setting(config, "initial-advertise-peer-urls"),
    )
    if IS_CONTROL:
        deployment.start_host(host)
    if wait_until(
        lambda: run_etcdctl(config, "endpoint", "health", check=False).returncode == 0, 40
    ):
        return None
    print(run_etcdctl(healthy / "etcd.yaml", "member", "list").stdout)
    print(
        *sorted(
            set(
                re.findall(
                    r'"level":"(?:warn|fatal|panic|error)".*?"msg":("[^"]*"(?:,"error":"[^"]*")?)',
                    (host / "logs/etcd-2.log").read_text()[-30000:],
                )
            )
        ),
        sep="\n",
    )
    return "expected a healthy etcd-2 after the last step; actual: unhealthy for 40 s"


run_test(test)
