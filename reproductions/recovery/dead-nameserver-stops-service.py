"""With DNS names, aggregators that restart become ready, and commands succeed, while the first of two nameservers is silent.

The deployment is that of deploy/kubernetes/hosts.toml. The resolver moves to the second nameserver after its default 5 s, but a
node's connect timeout of 3 s includes the lookup. With --control, the silent nameserver is the second. Needs root.
"""

import socket

from harness import IS_CONTROL, require, run_test, wait_until
from pods import GATEWAY, SEARCH, PodCluster, enter_namespaces, run_shell

SILENT_ADDRESS = "10.9.0.2"


def test_nameserver():
    expected = "an aggregator is ready within 60 s"
    with PodCluster() as cluster, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as silent_server:
        cluster.wait_until_ready(90)
        run_shell(f"ip addr add {SILENT_ADDRESS}/16 dev br0")
        silent_server.bind((SILENT_ADDRESS, 53))
        addresses = [GATEWAY, SILENT_ADDRESS] if IS_CONTROL else [SILENT_ADDRESS, GATEWAY]
        (cluster.root / "resolv.conf").write_text(
            "".join(f"nameserver {address}\n" for address in addresses)
            + SEARCH.replace("onesum.svc.cluster.local svc.cluster.local ", "")
        )
        require(
            socket.gethostbyname("store-0.store.onesum.svc"),
            "the second nameserver does not answer",
        )
        for index in range(3):
            cluster.delete_pod(f"aggregator-{index}")
            cluster.create_pod(f"aggregator-{index}")
        if not wait_until(lambda: cluster.fetch("/readyz")[0] == 200, 60):
            return expected, f"names resolve, but /readyz answers {cluster.fetch('/readyz')}"
        commands = [["revoke", "0" * 32], ["backup", cluster.root / "saved"]]
        failures = [command[0] for command in commands if cluster.run_admin(*command).returncode]
        return "failed commands: []", f"failed commands: {failures}"


enter_namespaces()
run_test(test_nameserver)
