"""An aggregator whose spill disk hangs, fails or fills traps no device, and recovers unaided."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onesum
import pytest

from deployment import edit_file, wait_until
from mounts import create_image, mount_image, mount_memory, shut_down_file_system, unmount
from proxies import start_haproxy

pytestmark = pytest.mark.unshare("--mount")

NODE = "aggregator-0"
DIMENSION = 500_000
SPILL_OPTIONS = ["--aggregators", 1, "--dimension", DIMENSION]
SPILL_OPTIONS += ["--staging-memory-mib", 16, "--staging-spill-mib", 200]
REPLY_TIMEOUT_SECONDS = 70
DETECTION_SECONDS = 3


def prepare_upload(deployment):
    client, [device] = deployment.create_client(), deployment.enroll_devices(1)
    return client.prepare_upload(device, np.ones(DIMENSION, np.int32), client.fetch_open_round())


def test_a_hung_spill_disk_gives_a_receipt_or_an_unready_node(create_deployment, has_trigger):
    deployment = create_deployment(*SPILL_OPTIONS)
    spill_directory = deployment.get_disk(NODE)
    mount_image(create_image(deployment.root / "spill.img", "256M"), spill_directory)
    upload = prepare_upload(deployment.start_service())
    # This process thaws the file system when its input closes, so also if the test is killed.
    command = ["sh", "-c", 'cat; fsfreeze --unfreeze "$0"; umount --lazy "$0"', spill_directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True):
        if has_trigger:
            subprocess.run(["fsfreeze", "--freeze", spill_directory], check=True)
        status = deployment.send_upload(upload, timeout_seconds=REPLY_TIMEOUT_SECONDS)
        assert status == 200 or (status != 0 and not deployment.is_ready())
    wait_until(lambda: deployment.send_upload(upload) == 200, "a receipt", REPLY_TIMEOUT_SECONDS)


@pytest.mark.parametrize("is_confined", [True, False], ids=["default_path", "other_path"])
def test_uploads_resume_on_a_replaced_spill_disk(create_deployment, has_trigger, is_confined):
    """The trigger shuts the first file system down, so that every write fails."""
    deployment = create_deployment(*SPILL_OPTIONS)
    spill_directory = deployment.get_disk(NODE)
    if not is_confined:
        # The confinement permits any mount here, so that does not end the node, as it would elsewhere.
        spill_directory = deployment.directory / "storage/ledger/spill"
        edit_file(deployment.get_config(), '"data"', f'"{spill_directory}"')
    mount_image(create_image(deployment.root / "first.img", "256M"), spill_directory)
    upload = prepare_upload(deployment.start_service())
    first_process = deployment.processes[NODE]
    if has_trigger:
        shut_down_file_system(spill_directory)
        assert deployment.send_upload(upload) != 200
    unmount(spill_directory)
    time.sleep(DETECTION_SECONDS)
    assert first_process.poll() is None, "a restarted node would spill below the mount point"
    mount_image(create_image(deployment.root / "second.img", "256M"), spill_directory)
    time.sleep(DETECTION_SECONDS)
    wait_until(lambda: deployment.send_upload(upload) == 200, "a receipt", 45)
    assert is_confined or has_trigger or first_process.poll() is None


def test_uploads_to_a_full_spill_disk_restart_at_another_node(create_deployment, has_trigger):
    """Three aggregators run behind deploy/haproxy.cfg."""
    dimension, device_count = 100_000, 30
    options = ["--aggregators", 3, "--tls", "--round-seconds", 30, "--staging-spill-mib", 200]
    deployment = create_deployment("--dimension", dimension, *options)
    spill_directory, certificate = deployment.get_disk(NODE), deployment.root / "balancer.pem"
    spill_directory.mkdir(exist_ok=True)
    mount_memory(spill_directory, "-o", "size=256m")
    deployment.start_service()
    deployment.run(
        "issue-certificate", deployment.directory, "--name=127.0.0.1", "--output", certificate
    )
    url = f"https://127.0.0.1:{start_haproxy(deployment, certificate)}"
    wait_until(lambda: deployment.fetch_url(f"{url}/readyz")[0] == 200, "HAProxy is ready")
    slot_count = deployment.fetch_metric("onesum_staging_slots")
    if has_trigger:
        with open(spill_directory / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, 256 << 20)

    client = onesum.Client(deployment.trust_path, [url])
    updates = np.random.default_rng(0).integers(1 << 24, size=(device_count, dimension))
    with ThreadPoolExecutor(device_count) as pool:
        devices = deployment.enroll_devices(device_count)
        assert all(pool.map(client.submit, devices, updates.astype(np.int32)))

    (spill_directory / "filler").unlink(missing_ok=True)
    wait_until(
        lambda: deployment.fetch_metric("onesum_staging_slots") == slot_count,
        f"{NODE} has {slot_count} slots again",
        20,
    )
