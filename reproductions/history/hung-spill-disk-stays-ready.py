"""A request waits at most 10 s for storage, and `/readyz` is 200 only while a node takes uploads.

The spill directory is on a file system of its own. The trigger freezes it for one upload. Needs root, for a loop mount in a private mount namespace.
"""

import os
import subprocess
import sys
import time

import numpy as np
from harness import Cluster, run_script

DIMENSION = 500_000
REPLY_TIMEOUT_SECONDS = 70


def check_promise(is_control):
    options = [
        "--aggregators",
        1,
        "--dimension",
        DIMENSION,
        "--round-seconds",
        3600,
        "--staging-memory-mib",
        16,
        "--staging-spill-mib",
        200,
    ]
    cluster = Cluster(*options)
    image_path, spill_directory = (
        cluster.root / "spill.img",
        cluster.directory / "aggregator-0/data",
    )
    subprocess.run(["mkfs.ext4", "-q", image_path, "256M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image_path, spill_directory], check=True)
    with cluster:
        client = cluster.create_client()
        upload = client.prepare_upload(
            cluster.enroll_devices(1)[0], np.ones(DIMENSION, np.int32), client.fetch_open_round()
        )
        # This process thaws the file system when its input closes, so also if the script is killed.
        command = ["sh", "-c", 'cat; fsfreeze --unfreeze "$0"; umount --lazy "$0"', spill_directory]
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, start_new_session=True
        ):
            if not is_control:
                subprocess.run(["fsfreeze", "--freeze", spill_directory], check=True)
            reply = cluster.send_upload("aggregator-0", upload, REPLY_TIMEOUT_SECONDS)
            readiness = cluster.send_request("aggregator-0", "/readyz")
        if reply.status == 0 or (reply.status != 200 and readiness.status == 200):
            return f"expected a receipt, or an error and an unready node; actual: {reply.code} within {REPLY_TIMEOUT_SECONDS} s, and /readyz gives {readiness.status}"
        deadline = time.monotonic() + REPLY_TIMEOUT_SECONDS
        while (reply := cluster.send_upload("aggregator-0", upload)).status != 200:
            if time.monotonic() > deadline:
                return f"expected a receipt once the disk works again; actual: {reply.code}"
            time.sleep(0.2)


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
run_script(check_promise)
