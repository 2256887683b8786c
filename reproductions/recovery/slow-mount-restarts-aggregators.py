"""One slow store directory of three must not stop the aggregators.

A FUSE mount covers blobs-2, which is outside DIR/storage, and answers each request after 3 s. The aggregators are restarted once.
--statfs: only `statfs` is slow (6 s), as when a network file system answers `stat` from its cache. --control: 1 s per request.
"""

import ctypes
import errno
import os
import struct
import subprocess
import sys
import threading
import time

from harness import IS_CONTROL, Deployment, require, run_test, wait_until
from store_changes import configure_directories

LOOKUP, FORGET, GETATTR, STATFS, INIT, OPENDIR, READDIR, RELEASEDIR, FSYNCDIR = (
    1,
    2,
    3,
    17,
    26,
    27,
    28,
    29,
    30,
)
INTERRUPT, BATCH_FORGET, STATX = 36, 42, 52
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


def serve_requests(descriptor):
    def send_reply(opcode, request_id):
        body = REPLIES.get(opcode, b"")
        error = (
            0
            if opcode in REPLIES
            else {LOOKUP: errno.ENOENT, STATX: errno.ENOSYS}.get(opcode, errno.EROFS)
        )
        try:
            os.write(descriptor, struct.pack("<IiQ", 16 + len(body), -error, request_id) + body)
        except OSError:
            pass

    while True:
        try:
            _, opcode, request_id = struct.unpack_from("<IIQ", os.read(descriptor, 1 << 20))
        except OSError:
            return
        delay = 6 * (opcode == STATFS) if "--statfs" in sys.argv else 1 if IS_CONTROL else 3
        if opcode not in (FORGET, INTERRUPT, BATCH_FORGET):
            threading.Timer(delay * (opcode != INIT), send_reply, (opcode, request_id)).start()


def test_slow_mount():
    with Deployment() as deployment:
        directories = [deployment.root / f"blobs-{index}" for index in range(3)]
        configure_directories(deployment, directories)
        deployment.start_nodes()
        deployment.wait_until_ready()
        time.sleep(2)
        deployment.stop_nodes("aggregator")
        directory, descriptor = directories[2], os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0".encode()
        require(
            ctypes.CDLL(None).mount(b"slow", bytes(directory), b"fuse", 0, options) == 0,
            "cannot mount",
        )
        threading.Thread(target=serve_requests, args=(descriptor,), daemon=True).start()
        try:
            deployment.start_nodes("aggregator")
            wait_until(deployment.is_ready, 120)
            time.sleep(15)
            exit_count = deployment.read_log("aggregator-0").count("was replaced")
            is_ready = bool(wait_until(deployment.is_ready, 60))
            return {"exits": 0, "ready": True}, {"exits": exit_count, "ready": is_ready}
        finally:
            subprocess.run(["umount", "--lazy", "--no-canonicalize", directory])


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-u", *sys.argv, "--in-namespace"])
run_test(test_slow_mount)
