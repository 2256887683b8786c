"""A PEP 517 backend that adds the `onesum` and `onesum-enclave` executables to maturin's wheel.

maturin builds one Cargo package, and packs either its library or its executables. The setting
`profile` selects the Cargo profile of the library and of `onesum`: `pip install -C profile=dev .`.
The enclave always gets its reproducible build.
"""

import json
import os
import shlex
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path

import maturin

EXECUTABLE_DIRECTORY = Path("python/onesum/bin")
ENCLAVE_BUILD_SCRIPT = Path("../../scripts/build-enclave")

ConfigSettings = Mapping[str, str] | None

os.environ["MATURIN_NO_MISSING_BUILD_BACKEND_WARNING"] = "1"

prepare_metadata_for_build_wheel = maturin.prepare_metadata_for_build_wheel


class UnsupportedOperation(Exception):
    """The exception by which PEP 517 lets a backend decline to build a source distribution."""


def build_wheel(
    wheel_directory: str,
    config_settings: ConfigSettings = None,
    metadata_directory: str | None = None,
) -> str:
    """Builds the wheel, and returns its file name."""
    settings = config_settings or {}
    profile_arguments = ["--profile", settings.get("profile", "release")]
    maturin_arguments = [*profile_arguments, *maturin.get_maturin_pep517_args(settings)]
    EXECUTABLE_DIRECTORY.mkdir(exist_ok=True)
    try:
        for executable in build_executables(profile_arguments):
            shutil.copy(executable, EXECUTABLE_DIRECTORY)
        maturin_settings = {"maturin.build-args": shlex.join(maturin_arguments)}
        return maturin.build_wheel(wheel_directory, maturin_settings, metadata_directory)
    finally:
        shutil.rmtree(EXECUTABLE_DIRECTORY)


def build_sdist(sdist_directory: str, config_settings: ConfigSettings = None) -> str:
    """Declines, because the build needs the whole Cargo workspace."""
    raise UnsupportedOperation("onesum has no source distribution; build a wheel from a checkout")


def build_executables(profile_arguments: list[str]) -> list[str]:
    """Builds `onesum` and `onesum-enclave`, and returns their paths."""
    if shutil.which("cargo") is None:
        raise SystemExit("building onesum needs cargo on PATH; install Rust from https://rustup.rs")
    command = ["cargo", "build", "--locked", "--package", "onesum", *profile_arguments]
    command.append("--message-format=json-render-diagnostics")
    output = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    messages = map(json.loads, output.splitlines())
    paths = [message["executable"] for message in messages if message.get("executable")]
    return [*paths, subprocess.check_output([ENCLAVE_BUILD_SCRIPT], text=True).strip()]
