"""A PEP 517 backend that adds `onesum-enclave` to maturin's wheel of the `onesum` command.

maturin builds one Cargo package, and the enclave needs its own reproducible build. The setting
`profile` selects the Cargo profile of `onesum`: `pip install -C profile=dev .`.
"""

import os
import shlex
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path

import maturin

# maturin packs this directory, and pip installs its scripts beside `onesum`.
DATA_DIRECTORY = Path("onesum.data")
ENCLAVE_BUILD_SCRIPT = Path("../../../scripts/build-enclave")

ConfigSettings = Mapping[str, str] | None

os.environ["MATURIN_NO_MISSING_BUILD_BACKEND_WARNING"] = "1"


class UnsupportedOperation(Exception):
    """The exception by which PEP 517 lets a backend decline to build a source distribution."""


def build_wheel(
    wheel_directory: str,
    config_settings: ConfigSettings = None,
    metadata_directory: str | None = None,
) -> str:
    """Builds the wheel, and returns its file name."""
    if shutil.which("cargo") is None:
        raise SystemExit("building onesum needs cargo on PATH; install Rust from https://rustup.rs")
    settings = config_settings or {}
    arguments = ["--profile", settings.get("profile", "release")]
    arguments += maturin.get_maturin_pep517_args(settings)
    enclave_path = subprocess.check_output([ENCLAVE_BUILD_SCRIPT], text=True).strip()
    (DATA_DIRECTORY / "scripts").mkdir(parents=True, exist_ok=True)
    try:
        shutil.copy(enclave_path, DATA_DIRECTORY / "scripts")
        maturin_settings = {"maturin.build-args": shlex.join(arguments)}
        return maturin.build_wheel(wheel_directory, maturin_settings, metadata_directory)
    finally:
        shutil.rmtree(DATA_DIRECTORY)


def build_sdist(sdist_directory: str, config_settings: ConfigSettings = None) -> str:
    """Declines, because the build needs the whole Cargo workspace."""
    raise UnsupportedOperation("onesum has no source distribution; build a wheel from a checkout")
