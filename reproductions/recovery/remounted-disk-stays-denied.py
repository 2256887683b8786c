"""A confined store restarts once its rules no longer cover its directory, and then serves again.

The `data` of each store is a link to a disk. store-0's disk is unmounted and at once mounted again. So is that of store-1, whose
directory is below the mount point. store-2's link moves to a copy that is no mount point. With --control, no store may exit.
"""

import os
import shutil
import subprocess
import sys

from harness import IS_CONTROL, Deployment, run_test, wait_until


def mount_disk(path):
    subprocess.run(["mount", "-o", "loop", path.with_suffix(".img"), path], check=True)


def remount_disk(path):
    wait_until(lambda: subprocess.call(["umount", path]) == 0, 30, "umount")
    mount_disk(path)


def test_remount():
    with Deployment(backend="cluster") as deployment:
        links = deployment.list_store_directories()
        mounts = [deployment.root / f"disk-{index}" for index in range(3)]
        for link, path, name in zip(links, mounts, (".", "store", "."), strict=True):
            path.mkdir()
            subprocess.run(["mkfs.ext4", "-q", path.with_suffix(".img"), "64M"], check=True)
            mount_disk(path)
            (path / name).mkdir(exist_ok=True)
            shutil.rmtree(link, ignore_errors=True)
            link.symlink_to(path / name)

        def list_exits():
            return ["was replaced" in deployment.read_log(f"store-{index}") for index in range(3)]

        try:
            deployment.start_nodes()
            deployment.wait_until_ready()
            if not IS_CONTROL:
                copy = deployment.root / "copy"
                # The store's health check creates and deletes files during the copy.
                subprocess.call(["cp", "-a", mounts[2], copy])
                links[2].with_name("new").symlink_to(copy)
                links[2].with_name("new").rename(links[2])
                remount_disk(mounts[0])
                remount_disk(mounts[1])
                wait_until(lambda: all(list_exits()), 60, "the exit of each store")
            result = deployment.submit_update(deployment.enroll_devices(1)[0], timeout=60)
            expected = {"exits": [not IS_CONTROL] * 3, "submit": 0}
            return expected, {"exits": list_exits(), "submit": result.returncode}
        finally:
            for path in mounts:
                subprocess.call(["umount", "--lazy", path])


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
run_test(test_remount)
