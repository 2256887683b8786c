"""A store's mount that fails, hangs, is slow or is replaced stops no round."""

import ctypes
import errno
import os
import struct
import subprocess
import threading
from contextlib import ExitStack, contextmanager, suppress

import pytest

from deployment import STORE_NAMES, wait_until
from mounts import mount_image, unmount

pytestmark = pytest.mark.unshare("--mount")

# The opcodes of linux/fuse.h.
LOOKUP, FORGET, GETATTR, STATFS, INIT = 1, 2, 3, 17, 26
OPENDIR, READDIR, RELEASEDIR, FSYNCDIR, INTERRUPT, BATCH_FORGET, STATX = 27, 28, 29, 30, 36, 42, 52
ATTRIBUTES = struct.pack("<6Q10I", 1, 0, 0, 0, 0, 0, 0, 0, 0, 0o40700, 2, 0, 0, 0, 4096, 0)
REPLIES = {
    INIT: struct.pack("<4I2HI", 7, 22, 0, 1 << 18, 16, 12, 65536),
    GETATTR: bytes(16) + ATTRIBUTES,
    STATFS: struct.pack("<5Q10I", *[1 << 20] * 5, 4096, 255, 4096, *[0] * 7),
    OPENDIR: bytes(16),
    READDIR: b"",
    RELEASEDIR: b"",
    FSYNCDIR: b"",
}
ERRORS = {LOOKUP: errno.ENOENT, STATX: errno.ENOSYS}


@contextmanager
def mount_fuse(directory):
    """Yields the server's end. Requests hang until it answers, and fail once it is closed."""
    with open("/dev/fuse", "r+b", buffering=0) as server:
        options = f"fd={server.fileno()},rootmode=40000,user_id=0,group_id=0".encode()
        assert ctypes.CDLL(None).mount(b"test", bytes(directory), b"fuse", 0, options) == 0
        try:
            yield server
        finally:
            unmount(directory)


def serve_empty_directory(server, delay_seconds):
    """Answers each request after `delay_seconds`, until the file system is unmounted."""

    def send_reply(opcode, request_id):
        body = REPLIES.get(opcode, b"")
        error = 0 if opcode in REPLIES else ERRORS.get(opcode, errno.EROFS)
        with suppress(OSError, ValueError):
            server.write(struct.pack("<IiQ", 16 + len(body), -error, request_id) + body)

    with suppress(OSError, ValueError):
        while True:
            _, opcode, request_id = struct.unpack_from("<IIQ", server.read(1 << 20))
            if opcode not in (FORGET, INTERRUPT, BATCH_FORGET):
                delay = 0 if opcode == INIT else delay_seconds
                threading.Timer(delay, send_reply, (opcode, request_id)).start()


@pytest.mark.parametrize("fault", ["failed", "hung"])
def test_aggregators_start_although_one_directory_gives_no_answer(create_deployment, fault):
    deployment = create_deployment().start_service()
    with mount_fuse(deployment.get_disk("store-2")) as server:
        if fault == "failed":
            server.close()
        cohort = deployment.publish_round()
        deployment.stop_nodes("aggregator")
        deployment.start_nodes("aggregator")
        deployment.wait_until_ready(timeout_seconds=40)
        wait_until(
            lambda: deployment.fetch_store_errors().get("store-2"), "the status names store-2"
        )
        deployment.assert_published(cohort)


def test_a_slow_directory_restarts_no_aggregator(create_deployment):
    deployment = create_deployment()
    disks = [deployment.root / f"blobs-{index}" for index in range(3)]
    deployment.plan_directories(disks)
    deployment.start_service().stop_nodes("aggregator")
    with mount_fuse(disks[2]) as server:
        threading.Thread(target=serve_empty_directory, args=(server, 3), daemon=True).start()
        deployment.start_nodes("aggregator")
        deployment.wait_until_ready(timeout_seconds=120)
        # The check for a replaced directory has no effect to wait for.
        with pytest.raises(TimeoutError):
            wait_until(lambda: "was replaced" in deployment.read_log("aggregator-0"), "an exit", 15)
        deployment.publish_round()
        assert "was replaced" not in deployment.read_log("aggregator-0")


def test_a_confined_store_restarts_and_serves_after_a_remount(create_deployment):
    """The `data` of each store is a link. That of store-1 leads below its mount point, and that of
    store-2 moves to a copy that is no mount point."""
    deployment = create_deployment(backend="cluster")
    links = deployment.list_disks()
    mount_points = [deployment.root / f"disk-{index}" for index in range(3)]

    def mount_disk(path):
        mount_image(path.with_suffix(".img"), path)

    def list_exits():
        return ["was replaced" in deployment.read_log(name) for name in STORE_NAMES]

    with ExitStack() as stack:
        for link, path, name in zip(links, mount_points, (".", "store", "."), strict=True):
            path.mkdir()
            subprocess.run(["mkfs.ext4", "-q", path.with_suffix(".img"), "64M"], check=True)
            mount_disk(path)
            stack.callback(unmount, path)
            (path / name).mkdir(exist_ok=True)
            link.rmdir()
            link.symlink_to(path / name)
        deployment.start_service()
        assert list_exits() == [False] * 3

        copy = deployment.root / "copy"
        # The health checks create and delete files during the copy.
        subprocess.run(["cp", "-a", mount_points[2], copy])
        links[2].with_name("new").symlink_to(copy)
        os.rename(links[2].with_name("new"), links[2])
        for path in mount_points[:2]:
            wait_until(lambda: subprocess.call(["umount", path]) == 0, f"{path} is unmounted")
            mount_disk(path)
        wait_until(lambda: all(list_exits()), "each store exits")
        deployment.wait_for_stores(STORE_NAMES)
        deployment.publish_round()
