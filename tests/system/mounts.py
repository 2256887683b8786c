"""File systems on loop devices. A test that uses them needs a private mount namespace."""

import fcntl
import os
import struct
import subprocess
from contextlib import contextmanager

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def create_image(path, size):
    # Inodes of 256 bytes have a creation time.
    subprocess.run(["mkfs.ext4", "-q", "-I", "256", path, size], check=True)
    return path


def mount_image(image_path, directory):
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)


def mount_memory(directory, *options):
    subprocess.run(["mount", "-t", "tmpfs", *options, "tmpfs", directory], check=True)


def shut_down_file_system(directory):
    """Drops every write that is not durable, as a power loss does. Each later call on the mount fails."""
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def unmount(directory):
    subprocess.run(["umount", "--lazy", "--no-canonicalize", directory])


@contextmanager
def use_image(image_path, directory):
    """The image is complete on return, so it can be copied."""
    mount_image(image_path, directory)
    try:
        yield
    finally:
        subprocess.run(["umount", directory], check=True)
