"""Restarts the aggregators while a FUSE mount without a working server covers one of three store directories.

With --control, an empty read-only file system covers it.
"""

import ctypes
import os
import subprocess
import sys

from harness import IS_CONTROL, Deployment, require, run_test, wait_until

MS_RDONLY = 1
START_TIMEOUT_SECONDS = 40


def test_restart(is_hung):
    expected = "the restarted aggregators are ready"
    with Deployment() as deployment, open("/dev/fuse", "r+b", buffering=0) as server:
        deployment.start_nodes()
        deployment.wait_until_ready()
        directory = deployment.list_store_directories()[2]
        options = f"fd={server.fileno()},rootmode=40000,user_id=0,group_id=0".encode()
        arguments = (b"tmpfs", MS_RDONLY, b"") if IS_CONTROL else (b"fuse", 0, options)
        result = ctypes.CDLL(None).mount(b"failed", bytes(directory), *arguments)
        require(result == 0, f"cannot mount at {directory}")
        try:
            if not is_hung:
                server.close()
            require(deployment.fetch_sum(deployment.finish_round(1000)), "round 1 has no sum")
            deployment.stop_nodes("aggregator")
            log_length = len(deployment.read_log("aggregator-0"))
            deployment.start_nodes("aggregator")
            if wait_until(deployment.is_ready, START_TIMEOUT_SECONDS):
                return expected, expected
            print(
                "  log since the start:",
                repr(deployment.read_log("aggregator-0")[log_length:][-200:]),
            )
            return expected, f"/readyz gives {deployment.fetch('/readyz')}"
        finally:
            server.close()
            subprocess.run(["umount", "--lazy", directory])


def run_restart_test(is_hung):
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
    run_test(lambda: test_restart(is_hung))
