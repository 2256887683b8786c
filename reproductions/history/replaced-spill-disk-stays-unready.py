"""A supervised node takes uploads again after its broken spill disk has been replaced, without a command for it.

The trigger shuts the spill directory's file system down, so that every write fails. Then that is unmounted, and a new one is mounted.
With --control, the first disk never fails, and only its confinement may end the node. Needs root, for loop mounts in a private mount namespace.
"""

import fcntl
import os
import struct
import subprocess
import sys
import time

import numpy as np
from harness import Cluster, HarnessError, run_script

NODE = "aggregator-0"
DIMENSION = 500_000
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
DETECTION_SECONDS = 3
TIMEOUT_SECONDS = 45


def mount_new_disk(image_path, directory):
    subprocess.run(["mkfs.ext4", "-q", image_path, "256M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)


def check_promise(is_control):
    options = ["--aggregators", 1, "--dimension", DIMENSION, "--round-seconds", 3600]
    cluster = Cluster(*options, "--staging-memory-mib", 16, "--staging-spill-mib", 200)
    spill_directory = cluster.directory / NODE / "data"
    is_confined = "--default-path" in sys.argv
    if not is_confined:
        # The confinement permits any mount here, so that does not end the node, as it would elsewhere.
        spill_directory = cluster.directory / "storage/ledger/spill"
        spill_directory.mkdir(parents=True)
        config = cluster.get_config(NODE)
        config.write_text(config.read_text().replace('"data"', f'"{spill_directory}"'))
    mount_new_disk(cluster.root / "first.img", spill_directory)
    with cluster:
        client = cluster.create_client()
        upload = client.prepare_upload(
            cluster.enroll_devices(1)[0], np.ones(DIMENSION, np.int32), client.fetch_open_round()
        )
        if not is_control:
            descriptor = os.open(spill_directory, os.O_RDONLY)
            fcntl.ioctl(
                descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            )
            os.close(descriptor)
            if cluster.send_upload(NODE, upload).status == 200:
                raise HarnessError("the broken disk had no effect")
        subprocess.run(["umount", "--lazy", spill_directory], check=True)
        time.sleep(DETECTION_SECONDS)
        if cluster.processes[NODE].poll() is not None:
            return "the node exited before the new disk was mounted, so it would spill below that"
        mount_new_disk(cluster.root / "second.img", spill_directory)
        time.sleep(DETECTION_SECONDS)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (reply := cluster.send_upload(NODE, upload)).status != 200:
            if cluster.processes[NODE].poll() is not None and (is_confined or not is_control):
                cluster.start_node(NODE)
            if time.monotonic() > deadline:
                return f"expected a receipt within {TIMEOUT_SECONDS} s of the repair; actual: {reply.code}"
            time.sleep(0.2)


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
run_script(check_promise)
