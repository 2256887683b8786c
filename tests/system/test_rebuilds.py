"""Every host is lost after interrupted and unusual changes, and the rebuild is interrupted too."""

import re
import shutil
import subprocess
import tomllib
from pathlib import Path

import pytest

from deployment import (
    BINARY,
    FIRST_RECOVERED_ROUND,
    STORE_NAMES,
    edit_file,
    find_commands,
    wait_for_listener,
    wait_until,
)
from pods import NAMESPACES, SET_USER, PodDeployment
from seven_hosts import HOST_ROLES, fetch_status, kill_waiting_command, start_hosts
from supervised import format_hosts


def lose_hosts(deployment):
    """Puts each host's backup in the authority's directory."""
    for host in deployment.host_directories:
        deployment.stop_host(host)
        ignored = shutil.ignore_patterns("data", "platform.permit", "logs")
        shutil.copytree(host, deployment.directory / "hosts" / host.name, ignore=ignored)
        shutil.rmtree(host)


def rebuild_hosts(deployment, names=("h0", "h1", "h2")):
    for name in names:
        deployment.update_host(name)
    deployment.run_change("recover", "--backup", deployment.backup)
    deployment.urls = [deployment.get_url(name) for name in deployment.list_names("aggregator")]
    deployment.wait_for_round(FIRST_RECOVERED_ROUND)


def test_a_change_that_the_aggregators_completed_survives_a_rebuild(create_deployment):
    deployment = start_hosts(create_deployment, "127.14.1")
    deployment.run_admin("backup", deployment.backup)
    kill_waiting_command(deployment, "rotate-owner-keys")
    wait_until(lambda: fetch_status(deployment)["has_pending_link"], "the change is pending")
    deployment.deliver_files()
    wait_until(lambda: not fetch_status(deployment)["has_pending_link"], "the change is complete")
    deployment.run_change("rotate-owner-keys")
    lose_hosts(deployment)
    rebuild_hosts(deployment)
    deployment.fill_round(1)


@pytest.mark.parametrize(
    "command", [["rotate-enrolment-key"], ["recover", "--force"]], ids=" ".join
)
def test_the_staged_owner_keys_sign_once_an_update_has_completed_their_rotation(
    create_deployment, command
):
    deployment = start_hosts(create_deployment, f"127.14.{80 + len(command)}")
    kill_waiting_command(deployment, "rotate-owner-keys")
    wait_until(lambda: fetch_status(deployment)["has_pending_link"], "the change is pending")
    deployment.deliver_files()
    wait_until(lambda: not fetch_status(deployment)["has_pending_link"], "the change is complete")
    assert "repeat `onesum rotate-owner-keys`" in deployment.run_change(*command)


def test_the_staged_owner_keys_sign_a_rebuild_from_a_later_backup(create_deployment):
    deployment = start_hosts(create_deployment, "127.14.85")
    kill_waiting_command(deployment, "rotate-owner-keys")
    wait_until(lambda: fetch_status(deployment)["has_pending_link"], "the change is pending")
    deployment.deliver_files()
    wait_until(lambda: not fetch_status(deployment)["has_pending_link"], "the change is complete")
    deployment.run_admin("backup", deployment.backup)
    lose_hosts(deployment)
    rebuild_hosts(deployment)


def test_a_rebuild_takes_the_zones_of_the_hosts_file(create_deployment):
    deployment = start_hosts(create_deployment, "127.14.2")
    deployment.run_admin("backup", deployment.backup)
    lose_hosts(deployment)
    path, hosts = deployment.root / "new-hosts.toml", format_hosts(HOST_ROLES, "127.14.3")
    move = ["move-host", deployment.directory, "--hosts", path]
    path.write_text(hosts.replace('zone = "a"\n', ""))
    assert "declare the zone of h0" in deployment.run(*move, exit_code=2)
    path.write_text(hosts.replace('zone = "a"', 'zone = "d"'))
    assert "The loss of zone d" in deployment.run(*move)
    rebuild_hosts(deployment)

    def list_zones(stores):
        return [store["zone"] for store in stores]

    config = deployment.get_config()
    assert tomllib.loads(config.read_text())["zone"] == "d"
    plan = tomllib.loads(config.with_name("storage-plan.toml").read_text())
    assert list_zones(plan["stores"]) == list_zones(fetch_status(deployment)["stores"]) == [*"dbc"]

    deployment.wait_until_healthy()
    deployment.stop_host(deployment.root / "h2")
    deployment.run_change("move-host", "h2", "--address", "127.14.3.20", "--zone", "e")
    deployment.wait_until_ready(0)
    wait_until(lambda: list_zones(fetch_status(deployment)["stores"]) == [*"dbe"], "the new zone")


@pytest.mark.parametrize("is_permitted", [False, True], ids=["pending", "complete"])
def test_an_interrupted_rebuild_is_repeated(create_deployment, is_permitted):
    deployment = start_hosts(create_deployment, f"127.14.{4 + is_permitted}")
    round_number = deployment.abort_round()
    deployment.run_admin("backup", deployment.backup)
    lose_hosts(deployment)
    for name in "h0", "h1", "h2":
        deployment.update_host(name)
    kill_waiting_command(deployment, "recover", "--backup", deployment.backup)
    if is_permitted:
        deployment.deliver_files()
        wait_until(
            lambda: all(one["error"] is None for one in fetch_status(deployment)["replicas"]),
            lambda: f"the replicas have the recovery: {fetch_status(deployment)}",
        )
    rebuild_hosts(deployment, [])
    assert deployment.fetch_final_code(f"rounds/{round_number}/outcome") == "ok"
    deployment.wait_for_stores(STORE_NAMES)
    deployment.fill_round(1)


def erase_all_but_two_replicas(deployment):
    for host in deployment.host_directories:
        deployment.stop_host(host)
    deployment.erase_data("etcd", "store", "enclave-0", "enclave-1")
    for host in deployment.host_directories:
        deployment.start_host(host)
    deployment.run_etcdctl("get", "key")
    for name in deployment.list_names("store", "enclave"):
        wait_for_listener(deployment.get_url(name))


@pytest.mark.parametrize("is_backup_current", [True, False], ids=["current", "outdated"])
def test_a_rebuild_continues_beside_replicas_that_mark_a_changed_map(
    create_deployment, is_backup_current
):
    deployment = start_hosts(create_deployment, f"127.14.{83 + is_backup_current}")
    round_number = deployment.abort_round()
    deployment.run_admin("set-store", "store-2", "--zone", "d")
    deployment.run_admin("backup", deployment.backup)
    if not is_backup_current:
        deployment.run_admin("configure", "--retained-rounds", 777)
    erase_all_but_two_replicas(deployment)

    rebuild_hosts(deployment, [])
    deployment.wait_for_stores(STORE_NAMES)
    assert deployment.fetch_final_code(f"rounds/{round_number}/outcome") == "ok"
    assert is_backup_current or "777" in deployment.run_admin("configure")


@pytest.mark.parametrize("has_later_backup", [False, True], ids=["accepted", "later_backup"])
def test_a_rebuild_beside_replicas_that_mark_a_later_revocation_names_the_remedy(
    create_deployment, has_later_backup
):
    deployment = start_hosts(create_deployment, f"127.14.{86 + has_later_backup}")
    deployment.run_admin("backup", deployment.backup)
    [device] = deployment.enroll_devices(1)
    deployment.run_admin("revoke", device.id)
    deployment.run_admin("configure", "--retained-rounds", 777)
    later_backup = deployment.root / "later-backup"
    deployment.run_admin("backup", later_backup)
    erase_all_but_two_replicas(deployment)

    # A repetition accepts no loss either.
    for _ in range(2 - has_later_backup):
        output = deployment.run_change("recover", "--backup", deployment.backup, exit_code=1)
    [activation] = find_commands(output, "activate")
    if has_later_backup:
        deployment.backup = later_backup
    else:
        (deployment.root / "revoked.txt").write_text(str(device.id))
        deployment.run_admin(*activation, "--revoke", deployment.root / "revoked.txt")
    rebuild_hosts(deployment, [])
    deployment.wait_for_stores(STORE_NAMES)
    assert str(device.id) in deployment.run_admin("revoke", "--list")
    assert "777" in deployment.run_admin("configure")


def test_a_rebuild_omits_a_removed_store(create_deployment):
    deployment = start_hosts(create_deployment, "127.14.6")
    deployment.run_change("add-store", "--host", "h9", "--address", "127.14.6.10", "--zone", "a")
    deployment.wait_for_stores([*STORE_NAMES, "store-3"])
    deployment.run_admin("remove-store", "store-0")
    deployment.run_admin("backup", deployment.backup)
    lose_hosts(deployment)
    manifest_path = deployment.directory / "hosts/h0/nodes.toml"
    edit_file(manifest_path, r'\[\[node\]\]\nname = "store-0"\n(?:\w.*\n)+', "")
    rebuild_hosts(deployment, ["h0", "h1", "h2", "h9"])
    deployment.wait_for_stores(["store-1", "store-2", "store-3"])
    deployment.fill_round(1)


def test_a_rebuild_omits_a_store_that_is_declared_lost(create_deployment):
    deployment = start_hosts(create_deployment, "127.14.21")
    deployment.run_change("add-store", "--host", "h9", "--address", "127.14.21.10", "--zone", "a")
    deployment.wait_for_stores([*STORE_NAMES, "store-3"])
    round_number = deployment.abort_round()
    deployment.run_admin("backup", deployment.backup)
    deployment.run_admin("remove-store", "store-3")
    deployment.stop_host(deployment.root / "h9")
    deployment.host_directories.remove(deployment.root / "h9")
    lose_hosts(deployment)
    for name in "h0", "h1", "h2":
        deployment.update_host(name)
    arguments = ["--backup", deployment.backup]
    output = deployment.run("recover", deployment.directory, *arguments, exit_code=1)
    assert "--without-store store-3" in output
    deployment.run_change("recover", *arguments, "--without-store", "store-3")
    deployment.wait_for_round(FIRST_RECOVERED_ROUND)
    deployment.wait_for_stores(STORE_NAMES)
    assert deployment.fetch_final_code(f"rounds/{round_number}/outcome") == "ok"


def test_a_repeated_replacement_keeps_the_new_etcd_member(create_deployment):
    deployment = start_hosts(create_deployment, "127.14.7")
    deployment.stop_host(deployment.root / "h2")
    shutil.rmtree(deployment.root / "h2")
    arguments = ["replace-host", "h2", "--address", "127.14.7.20"]

    def find_member():
        lines = deployment.run_etcdctl("member", "list").splitlines()
        return [line for line in lines if ", started, etcd-2, https://127.14.7.20" in line]

    kill_waiting_command(deployment, *arguments)
    deployment.deliver_files()
    member = wait_until(find_member, "the new etcd-2 has joined")
    deployment.run_change(*arguments)
    assert find_member() == member
    deployment.run_etcdctl("endpoint", "health", name="etcd-2")
    deployment.wait_for_stores(STORE_NAMES)


def test_a_repeated_replacement_gives_a_stopped_host_a_working_member(create_deployment):
    deployment = start_hosts(create_deployment, "127.14.71")
    deployment.stop_host(deployment.root / "h2")
    shutil.rmtree(deployment.root / "h2")
    arguments = ["replace-host", "h2", "--address", "127.14.71.20"]

    def has_member():
        # The list is local to a member, which this read brings up to date.
        deployment.run_etcdctl("get", "key")
        return ", started, etcd-2, https://127.14.71.20" in deployment.run_etcdctl("member", "list")

    kill_waiting_command(deployment, *arguments)
    deployment.deliver_files()
    wait_until(has_member, "the new etcd-2 has joined")
    deployment.stop_host(deployment.root / "h2")
    deployment.run_change(*arguments)
    assert has_member()
    deployment.wait_for_stores(STORE_NAMES)

    # A restart keeps the data of the member that has joined.
    deployment.stop_host(deployment.root / "h2")
    deployment.start_host(deployment.root / "h2")
    deployment.wait_for_stores(STORE_NAMES)
    deployment.run_etcdctl("endpoint", "health", name="etcd-2")


def test_a_rebuild_replaces_the_outdated_binaries_in_the_hosts_backups(create_deployment):
    deployment = start_hosts(create_deployment, "127.14.72")
    deployment.run_admin("backup", deployment.backup)
    lose_hosts(deployment)
    paths = list(deployment.directory.glob("hosts/*/enclave-*/onesum-enclave"))
    assert len(paths) == 4
    for path in paths:
        path.write_bytes(
            re.sub(rb"(onesum-enclave release )\d+\.\d", rb"\g<1>0.0", path.read_bytes())
        )
        edit_file(
            path.parents[1] / "trust.toml", r'(?<=measurements = \[)\s*"\w+"', f'"{"0" * 64}"'
        )
    rebuild_hosts(deployment)


@NAMESPACES
def test_an_update_restarts_the_node_of_a_pod_once(create_deployment):
    deployment = create_deployment(deployment_type=PodDeployment)
    deployment.start_nodes()
    command = [BINARY, "format", "--config", deployment.get_config()]
    subprocess.run(deployment.build_pod_prefix("aggregator-0") + command, check=True)
    deployment.wait_until_ready()
    for step in [], ["--activate"]:
        deployment.run("rotate-receipt-key", deployment.directory, *step)
    # Like `kubectl exec`, this enters whichever container the pod has at that time.
    config = deployment.get_config()
    script = (
        f'exec nsenter --target "$(pgrep -xf "{BINARY} aggregator --config {config}")" '
        f"--net --mount --pid {SET_USER} {BINARY} apply-update {config.parents[1]}"
    )
    process = deployment.processes["aggregator-0"]
    deployment.run("update-host", deployment.directory, "aggregator-0", "--", "sh", "-c", script)
    assert deployment.processes["aggregator-0"] is not process
    assert not Path(deployment.directory / "hosts/aggregator-0").exists()
    deployment.wait_until_ready(0)
