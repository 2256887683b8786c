"""A command that revokes a host's certificates is interrupted, and then repeated."""

import shutil

from deployment import STORE_NAMES
from seven_hosts import kill_waiting_command, start_hosts


def test_a_replacement_at_the_same_address_is_repeated_while_the_new_host_runs(create_deployment):
    deployment = start_hosts(create_deployment, "127.14.73")
    deployment.stop_host(deployment.root / "h2")
    shutil.rmtree(deployment.root / "h2")
    kill_waiting_command(deployment, "replace-host", "h2")
    deployment.deliver_files()
    deployment.run_etcdctl("get", "key", name="etcd-2")

    deployment.run_change("replace-host", "h2")
    deployment.wait_for_stores(STORE_NAMES)
    assert "is running" in deployment.run("replace-host", deployment.directory, "h2", exit_code=2)


def test_a_removal_that_ends_before_its_revocation_is_repeated(create_deployment):
    deployment = start_hosts(create_deployment, "127.14.74")
    arguments = ["remove-aggregator", deployment.directory, "aggregator-2"]
    # Without a quorum of the owners' keys, the command stops where an interrupted one does.
    key_paths = list(deployment.directory.glob("authority/owner-*.key"))
    for path in key_paths:
        path.rename(deployment.root / path.name)
    assert "stay valid" in deployment.run(*arguments)
    for path in key_paths:
        (deployment.root / path.name).rename(path)

    assert "its certificates are revoked" in deployment.run(*arguments)
    assert "no aggregator is named" in deployment.run(*arguments, exit_code=2)
