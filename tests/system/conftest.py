"""The fixture that creates deployments, and the marker that runs a test in private namespaces."""

import contextlib
import os
import subprocess
import sys

import pytest

pytest.register_assert_rewrite("deployment")

from deployment import Deployment

NAMESPACE_VARIABLE = "ONESUM_IN_NAMESPACE"
TEST_TIMEOUT_SECONDS = 900


def pytest_configure(config):
    config.addinivalue_line("markers", "unshare(*options): runs the test under `unshare`, as root")


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    marker = pyfuncitem.get_closest_marker("unshare")
    if marker is None or NAMESPACE_VARIABLE in os.environ:
        return None
    command = ["unshare", *marker.args, sys.executable, "-m", "pytest", "-p", "no:cacheprovider"]
    subprocess.run(
        [
            *command,
            f"--capture={pyfuncitem.config.option.capture}",
            f"{pyfuncitem.path}::{pyfuncitem.name}",
        ],
        env=os.environ | {NAMESPACE_VARIABLE: "1"},
        timeout=TEST_TIMEOUT_SECONDS,
        check=True,
    )
    return True


@pytest.fixture
def create_deployment():
    """Takes the arguments of `Deployment`, or of `deployment_type`. The nodes stop after the test."""
    with contextlib.ExitStack() as stack:

        def create(*arguments, deployment_type=Deployment, **options):
            return stack.enter_context(deployment_type(*arguments, **options))

        yield create
