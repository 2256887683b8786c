"""Separate hosts are added, moved, replaced and restored, each within the limit on commands."""

import json
import os
import shutil
import signal

from deployment import DIMENSION, FIRST_RECOVERED_ROUND, STORE_NAMES, wait_until
from supervised import SERVER_ROLES, SupervisedDeployment, format_hosts

HOST_ROLES = 3 * [SERVER_ROLES] + 6 * [["enclave"]]


def start_hosts(create_deployment, subnet):
    hosts = format_hosts(HOST_ROLES, subnet)
    return create_deployment(hosts=hosts, deployment_type=SupervisedDeployment).start_service()


def refresh_urls(deployment):
    deployment.urls = [deployment.get_url(name) for name in deployment.list_names("aggregator")]


def test_a_backup_that_follows_replaced_hosts_is_restored_at_new_addresses(create_deployment):
    deployment = start_hosts(create_deployment, "127.13.1")
    cohort = deployment.fill_round()
    # These two have a majority of the etcd members.
    for name in "h1", "h2":
        deployment.stop_host(deployment.root / name)
        shutil.rmtree(deployment.root / name)
        with deployment.count_commands("replace a lost host"):
            deployment.run_change("replace-host", name)
            deployment.wait_until_healthy()
            deployment.run_admin("repair")
    deployment.publish_round(cohort)
    with deployment.count_commands("back up"):
        deployment.run_admin("backup", deployment.backup)

    for host in deployment.host_directories:
        deployment.stop_host(host)
        ignored = shutil.ignore_patterns("data", "platform.permit", "logs")
        shutil.copytree(host, deployment.directory / "hosts" / host.name, ignore=ignored)
        shutil.rmtree(host)
    hosts_path = deployment.root / "new-hosts.toml"
    hosts_path.write_text(format_hosts(HOST_ROLES, "127.13.2"))
    # The other steps put the hosts' backups in place, and back up the authority afterwards.
    with deployment.count_commands("restore at new addresses", other_step_count=2):
        deployment.run("move-host", deployment.directory, "--hosts", hosts_path)
        for name in "h0", "h1", "h2":
            deployment.update_host(name)
        deployment.run_change("recover", "--backup", deployment.backup)
    assert len(deployment.touched_hosts) == len(HOST_ROLES)
    refresh_urls(deployment)
    deployment.wait_for_round(FIRST_RECOVERED_ROUND)
    deployment.assert_published(cohort)

    # A replica that is added after a recovery follows that recovery's log.
    address = ["--host", "h9", "--address", "127.13.2.10", "--zone", "a"]
    # The other steps stop the old replica, and back up the authority and the ledger.
    with deployment.count_commands("replace a replica", other_step_count=3):
        # The old replica never learns of the change from its host, and aggregator-0 keeps its connection to it.
        deployment.delayed_hosts = {"h0", "h3"}
        deployment.run_change("replace-replica", 0, *address)
        deployment.publish_round()
        replica = json.loads(deployment.fetch_path("/v1/status")[1])["replicas"][0]
        assert replica["error"] and replica.get("next_round") is None
        deployment.update_host("h0")
    deployment.stop_host(deployment.root / "h3")
    deployment.wait_until_healthy()


def test_an_interrupted_update_of_addresses_restarts_the_aggregator_when_repeated(
    create_deployment,
):
    deployment = start_hosts(create_deployment, "127.13.3")
    deployment.stop_host(deployment.root / "h3")
    deployment.run("move-host", deployment.directory, "h3", "--address", "127.13.4.4")
    # The update fails after its writes, when it asks for the restart.
    obstacle = deployment.get_config().with_name(".restart")
    obstacle.mkdir()
    deployment.update_host("h0", exit_code=1)
    assert "127.13.4.4" in deployment.get_config().read_text()
    obstacle.rmdir()
    assert deployment.deliver_files().count("restarted aggregator-") == 3
    deployment.wait_until_healthy()


def test_a_round_outlasts_the_other_routine_jobs(create_deployment):
    deployment = start_hosts(create_deployment, "127.13.5")
    cohort = deployment.fill_round()
    host = ["--host", "h9", "--address", "127.13.5.10", "--zone", "a"]
    # Each other step of a job edits the load balancer, or deletes a node from nodes.toml.
    with deployment.count_commands("add an aggregator", other_step_count=1):
        deployment.run_change("add-aggregator", *host)
    with deployment.count_commands("add a store"):
        deployment.run_change("add-store", *host)
    deployment.wait_for_stores([*STORE_NAMES, "store-3"])
    with deployment.count_commands("remove a store", other_step_count=1):
        deployment.run_admin("remove-store", "store-3")
    deployment.stop_host(deployment.root / "h9")
    with deployment.count_commands("remove an aggregator", other_step_count=2):
        deployment.run_change("remove-aggregator", "aggregator-3")
    with deployment.count_commands("create a task"):
        deployment.run_change("task create", "german", "--dimension", DIMENSION, "--no-models")

    # The other steps also stop the host, and drop its etcd member's old URL.
    deployment.stop_host(deployment.root / "h2")
    with deployment.count_commands("move a host", other_step_count=3):
        deployment.run_change("move-host", "h2", "--address", "127.13.6.3")
        refresh_urls(deployment)
        deployment.urls.pop()
        deployment.wait_until_healthy()
        deployment.run_admin("repair")
    # The load balancer needs `issue-certificate`, and a reload.
    with deployment.count_commands("rotate the TLS authority", other_step_count=2):
        for options in [], ["--retire"]:
            deployment.run_change("rotate-tls-authority", *options)
    deployment.stop_host(deployment.root / "h2")
    with deployment.count_commands("revoke an aggregator", other_step_count=2):
        deployment.delayed_hosts = {"h2"}
        deployment.run_change("revoke-node", "aggregator-2")
        deployment.run_change("rotate-receipt-key", "--retire")
    deployment.add_members(cohort, 5)
    deployment.publish_round(cohort)


def test_an_update_restarts_a_node_that_does_not_listen_yet(create_deployment):
    deployment = start_hosts(create_deployment, "127.13.40")
    deployment.run_change("rotate-receipt-key")
    deployment.delayed_hosts = {"h0"}
    deployment.run_change("rotate-receipt-key", "--activate")

    # The next process blocks at this pipe in place of its config.
    config, first_pid = deployment.get_config(), deployment.get_pid("aggregator-0")
    saved_path = config.rename(deployment.root / "config.toml")
    os.mkfifo(config)
    os.kill(first_pid, signal.SIGKILL)
    with open(config, "wb") as pipe:
        saved_path.replace(config)
        wait_until(lambda: deployment.get_pid("aggregator-0") != first_pid, "the next is listed")
        starting_pid = deployment.get_pid("aggregator-0")
        deployment.update_host("h0")
        pipe.write(config.read_bytes())
    wait_until(lambda: deployment.get_pid("aggregator-0") != starting_pid, "it has restarted")
    deployment.wait_until_ready()
