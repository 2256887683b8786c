"""After a host is reverted to a snapshot of its disk and memory, a round has no second sum.

No device returns after the revert. The control reverts only the disk. Needs root and a loop device.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import onesum
from harness import BINARY, IS_CONTROL, Deployment, report_verdict, run_command, submit_updates

HOST_MEMORY = Path(f"/dev/shm/onesum-{os.geteuid()}")

if "HAS_MOUNT_NAMESPACE" not in os.environ:
    environment = {**os.environ, "HAS_MOUNT_NAMESPACE": "1"}
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], environment)


def close_and_fetch_result(deployment):
    run_command(BINARY, "close", 1, "--config", deployment.directory / "aggregator-0/config.toml")
    return deployment.create_client().fetch_result(1, timeout=60)


run_command("mount", "-t", "tmpfs", "tmpfs", HOST_MEMORY.parent)
with tempfile.TemporaryDirectory() as name:
    root = Path(name)
    disk, snapshot, mount_point = root / "disk", root / "snapshot", root / "mount"
    mount_point.mkdir()
    run_command("mkfs.ext4", "-q", "-I", 256, disk, "1G")
    run_command("mount", "-o", "loop", disk, mount_point)
    deployment = Deployment(mount_point / "task", "--dimension", 4, "--round-seconds", 3600)
    try:
        devices = onesum.Enroller(deployment.directory).enroll_devices(1001, root / "devices")
        assert deployment.start_nodes()
        submit_updates(deployment.create_client(), devices[:1000], [[1, 2, 3, 4]] * 1000, 1)
        deployment.stop_nodes()
        run_command("umount", mount_point)
        run_command("cp", "--sparse=always", disk, snapshot)
        shutil.copytree(HOST_MEMORY, root / "memory")
        run_command("mount", "-o", "loop", disk, mount_point)

        assert deployment.start_nodes()
        submit_updates(deployment.create_client(), devices[1000:], [[31337, -7, 42, 99]], 1)
        first = close_and_fetch_result(deployment)
        deployment.stop_nodes()
        run_command("umount", mount_point)
        run_command("mount", "-o", "loop", snapshot, mount_point)
        if not IS_CONTROL:
            shutil.copytree(root / "memory", HOST_MEMORY, dirs_exist_ok=True)

        if not deployment.start_nodes():
            report_verdict(False, "the reverted deployment opens no round")
        difference = (first.sum - close_and_fetch_result(deployment).sum).tolist()
        report_verdict(any(difference), f"expected one sum of round 1; they differ by {difference}")
    finally:
        deployment.stop_nodes()
        subprocess.run(["umount", mount_point], capture_output=True)
