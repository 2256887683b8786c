"""Nodes run as the users of deploy/systemd, while the operator's commands run as root."""

import contextlib
import os
import select
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import numpy as np
import pytest

from deployment import (
    BINARY,
    DIMENSION,
    FIRST_RECOVERED_ROUND,
    REPOSITORY,
    TIMEOUT_SECONDS,
    Deployment,
    wait_until,
)


class SystemdDeployment(Deployment):
    """Applies deploy/systemd below its own root, and starts each node as its unit's user."""

    directory_name = "var/lib/onesum"

    def __init__(self, **options):
        super().__init__(**options)
        for path in (self.root, self.root / "var", self.root / "var/lib"):
            path.chmod(0o755)
        # The other users may have no access to the checkout.
        for name in ("onesum", "onesum-enclave"):
            shutil.copy(BINARY.with_name(name), self.root)
        for tool, prefix in (("sysusers", "r - 16000-16099\n"), ("tmpfiles", "")):
            path = self.root / f"etc/{tool}.d/onesum.conf"
            path.parent.mkdir(parents=True)
            path.write_text(prefix + (REPOSITORY / f"deploy/systemd/{tool}.conf").read_text())
        subprocess.run(["systemd-sysusers", f"--root={self.root}", "onesum.conf"], check=True)
        command = ["systemd-tmpfiles", f"--root={self.root}", "--create", "onesum.conf"]
        subprocess.run(command, check=True)

    def get_user_options(self, role):
        """Returns the options of `subprocess.Popen` that the role's unit implies."""
        users, groups = (
            [line.split(":") for line in (self.root / "etc" / table).read_text().splitlines()]
            for table in ("passwd", "group")
        )
        [(name, _, user_id, group_id, *_)] = [row for row in users if row[0] == f"onesum-{role}"]
        return {
            "user": int(user_id),
            "group": int(group_id),
            "extra_groups": [int(row[2]) for row in groups if name in row[3].split(",")],
            "umask": 0o077,
            "cwd": "/",
        }

    def spawn_process(self, name, command):
        options = self.get_user_options(name.split("-")[0])
        return super().spawn_process(name, [self.root / "onesum", *command[1:]], **options)

    def run_admin(self, *arguments):
        command = [self.root / "onesum", *arguments, "--config", self.get_config()]
        subprocess.run(command, check=True, timeout=180, **self.get_user_options("aggregator"))

    def assert_recovered(self):
        self.start_nodes()
        assert self.wait_for_round(FIRST_RECOVERED_ROUND) == FIRST_RECOVERED_ROUND
        self.wait_until_ready()


@pytest.fixture
def set_umask():
    previous_umask = os.umask(0o022)
    yield os.umask
    os.umask(previous_umask)


def test_nodes_start_after_init_with_a_strict_umask(create_deployment, set_umask, has_trigger):
    set_umask(0o027 if has_trigger else 0o022)
    deployment = create_deployment(deployment_type=SystemdDeployment).start_service()
    assert all(map(deployment.is_ready, range(len(deployment.urls))))


def test_sqlite_works_after_recover_as_root(create_deployment, has_trigger):
    """The replicas' states are lost while the nodes are stopped, and with the trigger also the ledger."""
    deployment = create_deployment(deployment_type=SystemdDeployment).start_service()
    deployment.stop_nodes()
    deployment.erase_data("enclave")
    if has_trigger:
        deployment.lose_ledger()
    deployment.run_admin("restore")
    deployment.run("recover", deployment.directory)
    deployment.assert_recovered()


def test_etcd_works_after_recover_as_root(create_deployment, has_trigger):
    """The trigger stops the nodes first, so that the command starts them itself."""
    deployment = create_deployment(backend="cluster", deployment_type=SystemdDeployment)
    deployment.start_service()
    if has_trigger:
        deployment.stop_nodes()
    deployment.run("recover", deployment.directory, "--force")
    deployment.assert_recovered()

    # These 70 MB fill etcd's current 64 MB log segment, as six rounds of 40,000 members do.
    for _ in range(70):
        deployment.run_etcdctl("put", "filler", input="x" * 1_000_000)
    for disk in map(deployment.get_disk, deployment.list_names("etcd")):
        wait_until(lambda: len(list(disk.glob("member/wal/*.wal"))) > 1, f"a new segment in {disk}")
    update = np.ones(DIMENSION, np.int32)
    deployment.submit_updates(deployment.enroll_devices(1), [update], FIRST_RECOVERED_ROUND)
    deployment.wait_until_healthy()


def test_recover_starts_the_etcd_members_that_were_still_exiting(create_deployment):
    """A killed member holds its port until its last write has returned. Listeners stand in for those members."""
    deployment = create_deployment(backend="cluster", deployment_type=SystemdDeployment)
    deployment.start_service().stop_nodes()
    listeners = []
    for name in deployment.list_names("etcd"):
        url = urlsplit(deployment.get_url(name))

        def create_listener(address=(url.hostname, url.port)):
            with contextlib.suppress(OSError):
                return socket.create_server(address)

        listeners.append(wait_until(create_listener, f"{name} has exited"))
    with ThreadPoolExecutor(1) as pool:
        recovery = pool.submit(deployment.run, "recover", deployment.directory, "--force")
        # The command connects only after it has checked the ports.
        assert select.select(listeners, [], [], TIMEOUT_SECONDS)[0]
        for listener in listeners:
            listener.close()
        recovery.result()
    deployment.assert_recovered()


def test_a_command_as_root_leaves_replaced_files_readable_by_their_nodes(create_deployment):
    """`onesum migrate` relies on this, since it starts the replicas after it has replaced the trust file."""
    deployment = create_deployment(deployment_type=SystemdDeployment).start_service()
    deployment.run("upgrade-enclave", deployment.directory)
    deployment.run("rotate-tls-authority", deployment.directory)
    deployment.stop_nodes()
    deployment.start_service()
