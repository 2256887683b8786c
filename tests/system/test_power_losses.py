"""Receipts and results outlast the loss of every write that was not synchronized."""

import subprocess
import tempfile

import pytest

from deployment import wait_until
from mounts import create_image, mount_image, shut_down_file_system

LOSS_COUNT = 4
MEMBERS_PER_STEP = 200


@pytest.mark.unshare("--mount")
@pytest.mark.parametrize("backend", ["local", "cluster"])
def test_a_round_keeps_its_receipts_and_its_result(
    create_deployment, monkeypatch, tmp_path, backend
):
    """One file system holds the files of every node and device."""
    image, disk = create_image(tmp_path / "disk.img", "2G"), tmp_path / "disk"
    mount_image(image, disk)
    monkeypatch.setattr(tempfile, "tempdir", str(disk))
    deployment = create_deployment(backend=backend).start_service()

    def interrupt_power():
        deployment.stop_nodes()
        shut_down_file_system(disk)
        wait_until(lambda: subprocess.run(["umount", disk]).returncode == 0, "the nodes have ended")
        mount_image(image, disk)
        deployment.start_service()

    cohort = deployment.fill_round(MEMBERS_PER_STEP)
    for _ in range(LOSS_COUNT):
        interrupt_power()
        deployment.add_members(cohort, MEMBERS_PER_STEP)
    deployment.publish_round(cohort)

    interrupt_power()
    deployment.assert_published(cohort)
