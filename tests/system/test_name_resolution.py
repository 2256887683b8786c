"""With DNS names, nodes and commands outlast a silent nameserver."""

import socket
import subprocess

from deployment import BINARY
from pods import GATEWAY, NAMESPACES, PodDeployment, run_shell

SILENT_ADDRESS = "10.9.0.2"


@NAMESPACES
def test_aggregators_and_commands_use_the_second_nameserver(create_deployment):
    """The resolver moves to the second after 5 s, which exceeds a node's connect timeout of 3 s."""
    deployment = create_deployment(deployment_type=PodDeployment)
    deployment.start_nodes()
    # As `kubectl exec` in docs/deployment.md.
    command = [BINARY, "format", "--config", deployment.get_config()]
    subprocess.run(deployment.build_pod_prefix("aggregator-0") + command, check=True)
    deployment.wait_until_ready()

    run_shell(f"ip addr add {SILENT_ADDRESS}/16 dev br0")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as silent_server:
        silent_server.bind((SILENT_ADDRESS, 53))
        deployment.write_resolver([SILENT_ADDRESS, GATEWAY], "cluster.local")
        deployment.stop_nodes("aggregator")
        for name in deployment.list_names("aggregator"):
            deployment.create_sandbox(name)
        deployment.start_nodes("aggregator")
        deployment.wait_until_ready(0, timeout_seconds=60)
        deployment.run_admin("revoke", "0" * 32)
        deployment.run_admin("backup", deployment.backup)
