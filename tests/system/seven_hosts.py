"""A deployment of three servers and four replicas, each on its own host."""

import json
import subprocess

from deployment import BINARY
from supervised import SERVER_ROLES, SupervisedDeployment, format_hosts

HOST_ROLES = 3 * [SERVER_ROLES] + 4 * [["enclave"]]


def start_hosts(create_deployment, subnet):
    hosts = format_hosts(HOST_ROLES, subnet)
    return create_deployment(hosts=hosts, deployment_type=SupervisedDeployment).start_service()


def fetch_status(deployment):
    return json.loads(deployment.fetch_path("/v1/status")[1])


def kill_waiting_command(deployment, command, *arguments):
    """Kills the command when it asks for its hosts' updates."""
    command = [BINARY, command, deployment.directory, *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        next(line for line in process.stdout if "`onesum update-host`" in line)
        process.kill()
