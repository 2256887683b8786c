"""Hosts are moved, replaced and updated after changes that the deployment file does not show."""

import shutil
import socket
from urllib.parse import urlsplit

import pytest

from deployment import (
    BINARY,
    FIRST_RECOVERED_ROUND,
    edit_file,
    empty_directory,
    find_commands,
    wait_until,
)
from minio import start_bucket
from seven_hosts import HOST_ROLES, fetch_status, kill_waiting_command, start_hosts
from supervised import SupervisedDeployment, format_hosts


def lose_host(deployment, name):
    deployment.stop_host(deployment.root / name)
    shutil.rmtree(deployment.root / name)


def wait_for_moved_hosts(deployment):
    deployment.urls = [deployment.get_url(name) for name in deployment.list_names("aggregator")]
    deployment.wait_until_healthy()


def halt_and_recover(deployment):
    """Recovers without replica 3, whose host is down, after replica 2 has lost its disk."""
    deployment.stop_host(deployment.root / "h5")
    empty_directory(deployment.get_disk("enclave-2"))
    deployment.start_host(deployment.root / "h5")
    for index in range(3):
        deployment.wait_until_unready(index=index)
    output = deployment.run_change("recover", "--force", "--without-replica", 3)
    for command in find_commands(output, "set-store"):
        deployment.run_admin(*command)
    deployment.wait_for_round(FIRST_RECOVERED_ROUND)


def test_a_bucket_outlasts_the_host_of_the_store_node_with_its_name(create_deployment):
    hosts = format_hosts(HOST_ROLES, "127.16.1")
    deployment = create_deployment(hosts=hosts, deployment_type=SupervisedDeployment)
    address = start_bucket(deployment)
    deployment.plan_stores({"store-0": address})
    round_number = deployment.start_service().abort_round()
    config = deployment.get_config("aggregator-2")
    lose_host(deployment, "h0")
    deployment.run_change("replace-host", "h0")
    assert address in deployment.run_admin("configure", index=2)

    move = ["move-host", deployment.directory, "h1", "--address", "127.16.1.20"]
    assert "authority/deployment.toml" in deployment.run(*move, exit_code=2)
    table = "\n[[buckets]]" + config.read_text().split("[[buckets]]")[1]
    for path in deployment.directory / "authority/deployment.toml", deployment.get_config():
        path.write_text(path.read_text() + table)
        shutil.copy(config.with_name("s3-secret"), path.parent)
    deployment.stop_host(deployment.root / "h1")
    deployment.run_change(move[0], *move[2:])
    deployment.run_change("add-store", "--host", "h9", "--address", "127.16.1.10", "--zone", "a")
    wait_for_moved_hosts(deployment)
    assert len(fetch_status(deployment)["stores"]) == 2
    assert deployment.fetch_final_code(f"rounds/{round_number}/outcome") == "ok"


def test_a_move_waits_for_no_removed_store(create_deployment):
    deployment = start_hosts(create_deployment, "127.16.2")
    deployment.run_change("add-store", "--host", "h9", "--address", "127.16.2.10", "--zone", "b")
    deployment.wait_for_stores([f"store-{index}" for index in range(4)])
    deployment.run_admin("remove-store", "store-1")
    deployment.stop_host(deployment.root / "h1")
    edit_file(deployment.root / "h1/nodes.toml", r'\[\[node\]\]\nname = "store-1"\n(?:\w.*\n)+', "")
    deployment.run_change("move-host", "h1", "--address", "127.16.2.20")
    wait_for_moved_hosts(deployment)


def test_the_address_of_a_replacement_is_corrected(create_deployment):
    deployment = start_hosts(create_deployment, "127.16.3")
    lose_host(deployment, "h2")
    kill_waiting_command(deployment, "replace-host", "h2", "--address", "127.16.3.200")
    deployment.run_change("replace-host", "h2", "--address", "127.16.3.20")
    wait_for_moved_hosts(deployment)
    assert deployment.run_etcdctl("member", "list").count("started") == 3


def test_a_replacement_without_an_address_withdraws_an_earlier_one(create_deployment):
    deployment = start_hosts(create_deployment, "127.16.22")
    lose_host(deployment, "h2")
    kill_waiting_command(deployment, "replace-host", "h2", "--address", "127.16.22.200")
    kill_waiting_command(deployment, "replace-host", "h2")
    for path in (deployment.directory / "hosts").glob("*/addresses.toml"):
        assert "127.16.22.200" not in path.read_text()
    deployment.run_change("replace-host", "h2")
    wait_for_moved_hosts(deployment)
    assert deployment.run_etcdctl("member", "list").count(", started") == 3


def test_another_listener_does_not_count_as_a_replacement(create_deployment):
    hosts = format_hosts([*HOST_ROLES, ["aggregator"]], "127.16.21")
    deployment = create_deployment(hosts=hosts, deployment_type=SupervisedDeployment)
    first_url = urlsplit(deployment.start_service().get_url("aggregator-3"))
    lose_host(deployment, "h7")
    deployment.run_change("replace-host", "h7", "--address", "127.16.21.20")
    wait_for_moved_hosts(deployment)
    lose_host(deployment, "h7")
    arguments = ["h7", "--address", first_url.hostname]
    with socket.create_server((first_url.hostname, first_url.port)):
        output = deployment.run("replace-host", deployment.directory, *arguments, exit_code=2)
    assert "the port of aggregator-3 is in use" in output
    deployment.run_change("replace-host", *arguments)
    wait_for_moved_hosts(deployment)


@pytest.mark.parametrize("step", ["--activate", "--retire"])
def test_an_undelivered_activation_is_withdrawn(create_deployment, step):
    deployment = start_hosts(create_deployment, f"127.16.{4 + (step == '--retire')}")
    old_binary, new_binary = BINARY.with_name("onesum-enclave"), deployment.root / "new-enclave"
    shutil.copy(old_binary, new_binary).write_bytes(old_binary.read_bytes() + b"\0")
    deployment.run_change("upgrade-enclave", "--binary", new_binary)
    deployment.stop_host(deployment.root / "h6")
    deployment.run("upgrade-enclave", deployment.directory, "--binary", new_binary, "--activate")
    deployment.start_host(deployment.root / "h6")
    deployment.wait_until_healthy()
    deployment.run_change("upgrade-enclave", "--binary", old_binary, step)
    deployment.wait_until_healthy()
    sizes = {
        (node["directory"] / old_binary.name).stat().st_size
        for node in deployment.list_nodes("enclave")
    }
    assert sizes == {old_binary.stat().st_size}


def test_an_absent_replica_joins_after_a_later_roster_change(create_deployment):
    deployment = start_hosts(create_deployment, "127.16.6")
    deployment.stop_host(deployment.root / "h6")
    deployment.delayed_hosts = {"h6"}
    halt_and_recover(deployment)
    deployment.run_change("rotate-owner-keys")
    deployment.update_host("h6")
    deployment.wait_until_healthy()


@pytest.mark.parametrize("is_delivered", [False, True], ids=["local", "delivered"])
def test_a_replacement_is_repeated_after_a_recovery(create_deployment, is_delivered):
    subnet = f"127.16.{7 + is_delivered}"
    deployment = start_hosts(create_deployment, subnet)
    deployment.stop_host(deployment.root / "h6")
    deployment.delayed_hosts = {"h6"} if is_delivered else {"h6", "h9"}
    arguments = ["replace-replica", "3", "--host", "h9", "--address", f"{subnet}.10", "--zone", "a"]
    kill_waiting_command(deployment, *arguments)
    halt_and_recover(deployment)
    deployment.delayed_hosts = {"h6"}
    deployment.run_change(*arguments)
    deployment.wait_until_healthy()


@pytest.mark.parametrize("is_delivered", [False, True], ids=["local", "delivered"])
def test_a_replacement_is_repeated_after_a_tls_rotation(create_deployment, is_delivered):
    subnet = f"127.16.{41 + is_delivered}"
    deployment = start_hosts(create_deployment, subnet)
    arguments = ["replace-replica", "3", "--host", "h9", "--address", f"{subnet}.10", "--zone", "a"]
    kill_waiting_command(deployment, *arguments)
    if is_delivered:
        deployment.update_host("h9")
    else:
        deployment.delayed_hosts = {"h9"}
    deployment.run_change("rotate-tls-authority")
    retirement = ["rotate-tls-authority", deployment.directory, "--retire"]
    wait_until(
        lambda: "error:" not in deployment.run(*retirement, exit_code=None),
        "every node has loaded its new certificate",
    )
    # The rotation's updates have delivered the permits, so the command waits for no other host.
    deployment.delayed_hosts = set()
    deployment.deliver_files()
    deployment.run(arguments[0], deployment.directory, *arguments[1:])
    deployment.deliver_files()
    deployment.wait_until_healthy()
