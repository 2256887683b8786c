"""Finds and runs the `onesum` command, which the package `onesum-server` or `make install` provides."""

import os
import shutil
import subprocess
import sysconfig
from pathlib import Path

from onesum.errors import ClusterError


def find_command() -> Path:
    """Looks among this environment's scripts, and then on PATH."""
    directories = [sysconfig.get_path("scripts"), *os.get_exec_path()]
    path = shutil.which("onesum", path=os.pathsep.join(directories))
    if path is None:
        raise ClusterError(
            "the onesum command is not installed; install the package onesum-server, "
            "which is in bindings/python/server, or run `make install`"
        )
    return Path(path).absolute()


def check_enrolment(directory: os.PathLike[str]) -> None:
    """Raises `ClusterError` unless the deployment in `directory` may enrol devices."""
    command = [str(find_command()), "enroll", "--check", "--", os.fspath(directory)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise ClusterError(result.stderr.strip().removeprefix("error: "))
