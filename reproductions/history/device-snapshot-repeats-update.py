"""An update joins one round, also after its device's disk is reverted to a snapshot.

Needs root, for a loop mount in a private mount namespace. With --control, the disk is not reverted.
"""

import os
import shutil
import subprocess
import sys
from contextlib import contextmanager

import numpy as np
import onesum
from harness import Cluster, run_cli, run_script


@contextmanager
def mount_image(image_path, directory):
    directory.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", directory], check=True)


def check_promise(is_control):
    with Cluster("--dimension", 4, "--round-seconds", 3600) as cluster:
        image_path, snapshot_path = cluster.root / "disk.img", cluster.root / "snapshot.img"
        directory = cluster.root / "devices"
        subprocess.run(["mkfs.ext4", "-q", "-I", "256", image_path, "16M"], check=True)
        client, update = cluster.create_client(), np.ones(4, np.int32)
        with mount_image(image_path, directory):
            [device] = cluster.enroll_devices(1)
        shutil.copy(image_path, snapshot_path)
        with mount_image(image_path, directory):
            client.submit(device, update, round_number=1)
        run_cli("close", 1, "--config", cluster.get_config(), check=True)
        with mount_image(image_path if is_control else snapshot_path, directory):
            try:
                # A process that outlives the revert notices it.
                device = onesum.Device(device.path)
                receipt = cluster.create_client().submit(device, update, round_number=2)
            except (onesum.UpdateReusedError, onesum.StaleUpdateError):
                return None
        return f"one update has receipts of rounds 1 and {receipt.round_number}"


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
run_script(check_promise)
