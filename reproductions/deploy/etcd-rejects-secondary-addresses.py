"""Separate hosts must start if each one's `address` is a secondary (floating) address of its interface.

Needs root. Every host runs in its own network namespace. --control gives each host only that address.
"""

import os
import re
import sys
from pathlib import Path

from harness import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    Deployment,
    fetch_url,
    require,
    run_command,
    run_test,
    wait_until,
)

if "ONESUM_IN_NAMESPACE" not in os.environ:
    environment = {
        name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")
    }
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        {**environment, "ONESUM_IN_NAMESPACE": "1"},
    )


def run_shell(script, *prefix):
    run_command(*prefix, "sh", "-ec", script)


def test(workspace):
    deployment = Deployment(workspace, BINARY)
    hosts = workspace.root / "hosts.toml"
    hosts.write_text(Path("deploy/hosts.toml").read_text().replace("192.0.2.", "10.24.0."))
    deployment.initialize("--hosts", hosts)
    (deployment.directory / "hosts").rename(workspace.root / "machines")
    deployment.urls = [f"https://10.24.0.{index}:{BASE_PORT}" for index in (1, 2, 3)]
    host_directories = sorted((workspace.root / "machines").iterdir())

    run_shell(
        "ip link set lo up; ip link add br0 type bridge; ip link set br0 up; ip addr add 10.24.0.254/24 dev br0"
    )
    for index, directory in enumerate(host_directories, 1):
        holder = workspace.spawn("namespace", "unshare", "--net", "sleep", 200)
        require(
            wait_until(
                lambda: (
                    os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net")
                ),
                10,
            ),
            "no namespace",
        )
        prefix = ("nsenter", "--net", "--target", holder.pid)
        run_shell(
            f"ip link add veth{index} type veth peer name eth0 netns {holder.pid}; ip link set veth{index} master br0 up"
        )
        if not IS_CONTROL:
            run_shell(f"ip addr add 10.24.0.{100 + index}/24 dev eth0", *prefix)
        run_shell(
            f"ip addr add 10.24.0.{index}/24 dev eth0; ip link set lo up; ip link set eth0 up",
            *prefix,
        )
        workspace.spawn(f"up-{directory.name}", *prefix, BINARY, "up", directory)

    if wait_until(lambda: all(map(deployment.is_ready, range(3))), 60):
        return None
    print(fetch_url(deployment.urls[0] + "/readyz"))
    errors = re.findall(
        r'"error":"(x509[^"]*)"', (host_directories[0] / "logs/etcd-0.log").read_text()
    )
    return f"expected: 3 ready aggregators; actual: {sum(map(deployment.is_ready, range(3)))} after 60 s (etcd-0: {''.join(errors[-1:])})"


run_test(test)
