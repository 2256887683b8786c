"""The cases in which onesum is known to break a promise. The README lists them in this order."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import onesum
import pytest

from deployment import DIMENSION, MEMBER_COUNT, PromiseViolation
from mounts import create_image, mount_image, mount_memory, use_image
from supervised import SupervisedDeployment

HOST_MEMORY = Path(f"/dev/shm/onesum-{os.geteuid()}")
UPDATE = np.ones(DIMENSION, np.int32)


@pytest.mark.known_issue(
    "A round can get a second sum after the replicas' hosts are reverted with their memory, or rebooted on"
    " reverted disks, if no device that saw the first returns in time.",
    "Take no snapshots; after a revert, run `onesum recover` first.",
)
@pytest.mark.unshare("--mount")
def test_a_reverted_host_publishes_no_second_sum(
    create_deployment, monkeypatch, tmp_path, has_trigger
):
    """No device returns after the revert. The control reverts only the disk."""
    mount_memory(HOST_MEMORY.parent)
    disk, snapshot = create_image(tmp_path / "disk", "1G"), tmp_path / "snapshot"
    mount_point = tmp_path / "mount"
    mount_image(disk, mount_point)
    monkeypatch.setattr(tempfile, "tempdir", str(mount_point))
    deployment = create_deployment(deployment_type=SupervisedDeployment).start_service()
    enroller = onesum.Enroller(deployment.directory)
    *devices, last_device = enroller.enroll_devices(MEMBER_COUNT + 1, tmp_path / "devices")

    def shut_down_host():
        deployment.stop_host(deployment.directory)
        subprocess.run(["umount", mount_point], check=True)

    deployment.submit_updates(devices, [UPDATE] * MEMBER_COUNT, 1)
    shut_down_host()
    subprocess.run(["cp", "--sparse=always", disk, snapshot], check=True)
    shutil.copytree(HOST_MEMORY, tmp_path / "memory")
    mount_image(disk, mount_point)
    deployment.start_host(deployment.directory)
    deployment.wait_until_ready()
    deployment.submit_updates([last_device], [31337 * UPDATE], 1)
    first_sum = deployment.fetch_sum(1)

    shut_down_host()
    mount_image(snapshot, mount_point)
    if has_trigger:
        shutil.copytree(tmp_path / "memory", HOST_MEMORY, dirs_exist_ok=True)
    deployment.start_host(deployment.directory)
    try:
        deployment.wait_until_ready(timeout_seconds=90 if has_trigger else 30)
    except TimeoutError:
        assert "onesum recover" in deployment.fetch_path("/readyz")[1]
        return
    if any(difference := first_sum - deployment.fetch_sum(1)):
        raise PromiseViolation(f"round 1 has two sums, which differ by {difference}")


@pytest.mark.known_issue(
    "An aggregator with 999 credentials reads any one update.",
    "Raise `--min-member-count`, lower `--selection-rate`, or add [noise](docs/privacy.md).",
)
def test_a_sum_reveals_no_single_update(create_deployment, has_trigger):
    """With the trigger, 999 of the 1,000 members collude, and send zeros."""
    deployment = create_deployment().start_service()
    updates = np.random.default_rng(0).integers(1, 1000, (MEMBER_COUNT, DIMENSION), np.int32)
    if has_trigger:
        updates[1:] = 0
    deployment.submit_updates(deployment.enroll_devices(MEMBER_COUNT), updates, 1)
    if np.array_equal(deployment.fetch_sum(1), updates[0]):
        raise PromiseViolation("the published sum is the honest device's update")


@pytest.mark.known_issue(
    "Exact sums of two rounds reveal a weight, metric or tensor that a device sends in both.",
    "Use equal weights, or noise.",
)
def test_two_sums_reveal_no_value_of_one_device(create_deployment, has_trigger):
    """One member of round 1 is absent from round 2. With the trigger, each device's first value is
    the same in both rounds, as an example count is."""
    deployment = create_deployment().start_service()
    devices = deployment.enroll_devices(MEMBER_COUNT + 1)
    shape = (2, len(devices), DIMENSION)
    first, second = np.random.default_rng(0).integers(1, 10**6, shape, np.int32)
    if has_trigger:
        second[:, 0] = first[:, 0]
    deployment.submit_updates(devices, first, 1)
    first_sum = deployment.fetch_sum(1)
    deployment.submit_updates(devices[:-1], second, 2)
    if (first_sum - deployment.fetch_sum(2))[0] == first[-1, 0]:
        raise PromiseViolation("the difference of the sums has the absent device's first value")


@pytest.mark.known_issue(
    "A device that restarts on a snapshot of its disk can spend its privacy budget again, and send one"
    " update into two rounds.",
    "Train again after a revert.",
)
@pytest.mark.unshare("--mount")
def test_an_update_joins_one_round_after_a_revert_of_its_device(create_deployment, has_trigger):
    deployment = create_deployment().start_service()
    disk, snapshot = create_image(deployment.root / "disk", "16M"), deployment.root / "snapshot"
    directory = deployment.root / "devices"
    with use_image(disk, directory):
        [device] = deployment.enroll_devices(1)
    shutil.copy(disk, snapshot)
    with use_image(disk, directory):
        deployment.submit_updates([device], [UPDATE], 1)
    deployment.run_admin("close", 1)
    with use_image(snapshot if has_trigger else disk, directory):
        try:
            # A `Device` that outlives the revert notices it, so the app restarts.
            deployment.submit_updates([onesum.Device(device.path)], [UPDATE], 2)
        except (onesum.UpdateReusedError, onesum.StaleUpdateError):
            return
    raise PromiseViolation("one update has receipts of rounds 1 and 2")
