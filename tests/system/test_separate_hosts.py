"""Separate hosts with secondary addresses, a lost etcd member, and a backup that outlives its epoch."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from deployment import (
    BINARY,
    FIRST_RECOVERED_ROUND,
    REPOSITORY,
    edit_file,
    find_commands,
    wait_until,
)
from mounts import mount_memory
from pods import run_shell
from supervised import SupervisedDeployment

SAMPLE_HOSTS = (REPOSITORY / "deploy/hosts.toml").read_text()
STEP_SECONDS = 7


@pytest.mark.unshare("--net", "--mount")
def test_hosts_start_on_secondary_addresses(create_deployment, has_trigger):
    """Each host has its own network namespace. With the trigger, its interface has another address first."""
    hosts = SAMPLE_HOSTS.replace("192.0.2.", "10.24.0.")
    deployment = create_deployment(hosts=hosts)
    mount_memory("/run")
    run_shell(
        "ip link set lo up", "ip link add br0 up type bridge", "ip addr add 10.24.0.254/24 dev br0"
    )
    for index, directory in enumerate(deployment.host_directories, 1):
        name = directory.name
        numbers = [100 + index] * has_trigger + [index]
        run_shell(
            f"ip netns add {name}",
            f"ip link add veth{index} up master br0 type veth peer eth0 netns {name}",
            *(f"ip -n {name} addr add 10.24.0.{number}/24 dev eth0" for number in numbers),
            f"ip -n {name} link set lo up",
            f"ip -n {name} link set eth0 up",
        )
        command = ["nsenter", f"--net=/run/netns/{name}", BINARY, "up", directory]
        deployment.start_process(f"up-{name}", command)
    deployment.wait_until_ready()
    assert deployment.wait_for_round() == 1


def test_an_etcd_member_is_replaced_slowly(create_deployment, has_trigger):
    """Follows docs/runbooks.md. With the trigger, the member's host restarts it between the steps."""
    hosts = SAMPLE_HOSTS.replace("192.0.2.", "127.0.16.")
    deployment = create_deployment(hosts=hosts, deployment_type=SupervisedDeployment)
    deployment.start_service()
    config, data = deployment.get_config("etcd-2"), deployment.get_disk("etcd-2") / "member"
    host = config.parent.parent
    peer_url = re.search(r'initial-advertise-peer-urls: "(.*)"', config.read_text())[1]
    members = deployment.run_etcdctl("member", "list")
    member_id = re.search(r"(?m)^(\w+), \w+, etcd-2", members)[1]

    if has_trigger:
        pid = deployment.get_pid("etcd-2")
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not Path(f"/proc/{pid}").exists(), "etcd-2 has stopped")
    else:
        deployment.stop_host(host)
    for run_step in (
        lambda: shutil.rmtree(data),
        lambda: deployment.run_etcdctl("member", "remove", member_id),
        lambda: edit_file(config, "initial-cluster-state: new", "initial-cluster-state: existing"),
        lambda: shutil.rmtree(data, ignore_errors=True),
    ):
        run_step()
        time.sleep(STEP_SECONDS)
    deployment.run_etcdctl("member", "add", "etcd-2", "--peer-urls", peer_url)
    if not has_trigger:
        deployment.start_host(host)
    deployment.run_etcdctl("endpoint", "health", name="etcd-2")
    deployment.wait_until_healthy()


@pytest.mark.unshare("--mount")
def test_a_backup_from_just_after_a_recovery_publishes_no_round_again(
    create_deployment, has_trigger
):
    """The aggregator's host is copied before it has run in the new epoch, or in the control after that.
    No replica's data is ever copied. All machines are then lost, and restored from the copies."""
    roles = {"main": ["aggregator", "store", "etcd"]}
    roles |= {f"replica-{index}": ["enclave"] for index in range(4)}
    hosts = "".join(
        f'[[host]]\nname = "{name}"\naddress = "127.0.0.{index}"\nroles = {json.dumps(roles[name])}\n'
        for index, name in enumerate(roles, 1)
    )
    mount_memory("/dev/shm")
    deployment = create_deployment(hosts=hosts, deployment_type=SupervisedDeployment)
    main, *replica_hosts = deployment.host_directories
    for host in replica_hosts:
        ignore = shutil.ignore_patterns("data", "platform.permit")
        shutil.copytree(host, deployment.backup / host.name, ignore=ignore)

    def back_up_main_host():
        subprocess.run(["cp", "-a", main, deployment.backup], check=True)

    def replace_machines(*hosts):
        for host in hosts:
            deployment.stop_host(host)
        mount_memory("/dev/shm")
        for host in hosts:
            shutil.rmtree(host)
            subprocess.run(["cp", "-a", deployment.backup / host.name, host], check=True)
            deployment.start_host(host)

    deployment.start_service()
    replace_machines(*replica_hosts)
    deployment.wait_until_unready("halted")
    pid = deployment.get_pid("aggregator-0")
    os.kill(pid, signal.SIGSTOP)
    try:
        for command in find_commands(deployment.run_change("recover", "--force"), "set-store"):
            deployment.run_admin(*command)
        if has_trigger:
            back_up_main_host()
    finally:
        os.kill(pid, signal.SIGCONT)
    deployment.wait_for_round(FIRST_RECOVERED_ROUND)
    deployment.wait_until_ready()
    if not has_trigger:
        deployment.stop_host(main)
        back_up_main_host()
        deployment.start_host(main)
        deployment.wait_until_ready()
    assert deployment.publish_round().round_number == FIRST_RECOVERED_ROUND

    replace_machines(main, *replica_hosts)
    deployment.wait_until_unready("halted")
    with pytest.raises(TimeoutError):
        deployment.wait_until_ready(timeout_seconds=5)
