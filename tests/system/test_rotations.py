"""Separate hosts change every key during one round, for devices that hold only their first trust file."""

import json
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

from deployment import BINARY
from supervised import SupervisedDeployment

HOST_ROLES = 3 * [["aggregator", "store", "etcd"]] + 4 * [["enclave"]] + [["enrolment"]]
HOSTS = "".join(
    f'[[host]]\nname = "h{index}"\naddress = "127.12.1.{index + 1}"\nroles = {json.dumps(roles)}\n'
    for index, roles in enumerate(HOST_ROLES)
)
ARRIVAL_INTERVAL_SECONDS = 0.2


def change_every_key(deployment):
    # An administrator must see each key that the permit lets issue credentials.
    output = deployment.run_change("delegate-enrolment")
    assert re.search(r"servers' keys:(\n  [0-9a-f]{64}, until Unix time \d+){2}\n", output), output
    deployment.run_change("rotate-owner-keys")

    deployment.run_change("rotate-receipt-key")
    deployment.run("rotate-receipt-key", deployment.directory, "--activate")
    # An earlier update of this host was interrupted between its writes and the restart.
    key_path = "h2/aggregator-2/receipt.key"
    shutil.copy(deployment.directory / "hosts" / key_path, deployment.root / key_path)
    assert deployment.deliver_files().count("restarted aggregator-") == 3
    output = deployment.run("rotate-receipt-key", deployment.directory, "--activate", exit_code=1)
    assert "if --activate has already run" in output
    deployment.run_change("rotate-receipt-key", "--retire")

    binary = shutil.copy(BINARY.with_name("onesum-enclave"), deployment.root / "new-enclave")
    binary.write_bytes(binary.read_bytes() + b"\0")
    for options in [], ["--activate"], ["--retire"]:
        deployment.run_change("upgrade-enclave", "--binary", binary, *options)
        deployment.wait_until_healthy()

    # The command cannot expect an acknowledgement from the member that it has cut off.
    assert "etcd-1 needs its new certificate" in deployment.run_change("revoke-node", "etcd-1")
    deployment.wait_until_healthy()


def test_a_round_outlasts_the_rotations_of_separate_hosts(create_deployment):
    deployment = create_deployment(hosts=HOSTS, deployment_type=SupervisedDeployment)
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
