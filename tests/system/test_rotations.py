"""Separate hosts change every key during one round, for devices that hold only their first trust file."""

import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import onesum
import pytest

from deployment import BINARY
from supervised import SERVER_ROLES, SupervisedDeployment, format_hosts

ARRIVAL_INTERVAL_SECONDS = 0.2
# The backups of the authority's directory and of the ledger, which follow a change of the roster.
BACKUP_STEP_COUNT = 2


def change_every_key(deployment):
    with deployment.count_commands("replace the enrolment servers' key", BACKUP_STEP_COUNT):
        output = deployment.run_change("delegate-enrolment")
        deployment.run_change("delegate-enrolment", "--retire")
    # An administrator must see each key that the permit lets issue credentials.
    assert re.search(r"servers' keys:(\n  [0-9a-f]{64}, until Unix time \d+){2}\n", output), output
    with deployment.count_commands("rotate the owner keys", BACKUP_STEP_COUNT):
        deployment.run_change("rotate-owner-keys")

    with deployment.count_commands("rotate the receipt key"):
        deployment.run("rotate-receipt-key", deployment.directory)
        deployment.run("rotate-receipt-key", deployment.directory, "--activate")
        # An earlier update of this host was interrupted between its writes and the restart.
        key_path = "h2/aggregator-2/receipt.key"
        shutil.copy(deployment.directory / "hosts" / key_path, deployment.root / key_path)
        assert deployment.deliver_files().count("restarted aggregator-") == 3
        activation = ["rotate-receipt-key", deployment.directory, "--activate"]
        assert "if --activate has already run" in deployment.run(*activation, exit_code=1)
        deployment.run_change("rotate-receipt-key", "--retire")

    binary = shutil.copy(BINARY.with_name("onesum-enclave"), deployment.root / "new-enclave")
    binary.write_bytes(binary.read_bytes() + b"\0")
    with deployment.count_commands("upgrade the enclave", BACKUP_STEP_COUNT):
        for options in [], ["--activate"], ["--retire"]:
            deployment.run_change("upgrade-enclave", "--binary", binary, *options)
            deployment.wait_until_healthy()

    with deployment.count_commands("revoke an etcd member"):
        # The command cannot expect an acknowledgement from the member that it has cut off.
        assert "etcd-1 needs its new certificate" in deployment.run_change("revoke-node", "etcd-1")
    deployment.wait_until_healthy()


@pytest.mark.parametrize("replica_count", [4, 6])
def test_a_round_outlasts_the_rotations_of_separate_hosts(create_deployment, replica_count):
    roles = 3 * [SERVER_ROLES] + replica_count * [["enclave"]] + [["enrolment"]]
    hosts = format_hosts(roles, f"127.12.{100 + replica_count}")
    deployment = create_deployment(hosts=hosts, deployment_type=SupervisedDeployment)
    cohort, is_finished = deployment.start_service().fill_round(), threading.Event()

    def add_members():
        while not is_finished.wait(ARRIVAL_INTERVAL_SECONDS):
            deployment.add_members(cohort, 5)

    with ThreadPoolExecutor() as pool:
        arrivals = pool.submit(add_members)
        try:
            change_every_key(deployment)
        finally:
            is_finished.set()
        arrivals.result()
    deployment.publish_round(cohort)

    with deployment.count_commands("rotate the enrolment key", BACKUP_STEP_COUNT):
        for options in [], ["--retire"]:
            deployment.run_change("rotate-enrolment-key", *options)
    with pytest.raises(onesum.CredentialError):
        deployment.fill_round(1)
