"""File systems on loop devices. A test that uses them needs a private mount namespace."""

import subprocess
from contextlib import contextmanager


def create_image(path, size):
    # Inodes of 256 bytes have a creation time.
    subprocess.run(["mkfs.ext4", "-q", "-I", "256", path, size], check=True)
    return path


def mount_image(image_path, directory):
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)


def mount_memory(directory, *options):
    subprocess.run(["mount", "-t", "tmpfs", *options, "tmpfs", directory], check=True)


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
