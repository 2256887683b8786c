"""Receipts and results outlast the loss of every write that was not synchronized."""

import json
import subprocess
import tempfile
from unittest.mock import MagicMock

import numpy as np
import onesum
import pytest

from deployment import wait_until
from mounts import create_image, mount_image, shut_down_file_system, use_image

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


@pytest.mark.unshare("--mount")
def test_a_trainer_s_privacy_report_keeps_each_published_round(create_deployment, tmp_path):
    model = {"weight": np.zeros(8, np.float32)}
    schema = onesum.Schema(model, clip=1, clip_norm=1, max_weight=1, noise_multiplier=5)
    deployment = create_deployment(schema=schema).start_service()
    trainer_key = deployment.directory / "authority/trainer.key"
    client = onesum.Client(deployment.trust_path, deployment.urls, trainer_key=trainer_key)
    image, disk = create_image(tmp_path / "disk.img", "64M"), tmp_path / "disk"

    def publish_model(round_number, *arguments, **options):
        client.publish_model(round_number, *arguments, **options)
        if round_number == 3:
            shut_down_file_system(disk)
            raise SystemExit

    wrapper = MagicMock(wraps=client, trust=client.trust, publish_model=publish_model)
    with use_image(image, disk), pytest.raises(SystemExit):
        onesum.Trainer(wrapper, schema, state_directory=disk / "state", initial_model=model).run(3)
    with use_image(image, disk):
        report = json.loads(deployment.run("privacy", "--archive", disk / "state", "--json"))
    assert report["unlisted_rounds"] == [1, 2, 3]
