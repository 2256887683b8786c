"""The fixtures for deployments and controls, and the markers for namespaces and known issues."""

import contextlib
import os
import subprocess
import sys

import pytest

pytest.register_assert_rewrite("deployment")

from deployment import Deployment, PromiseViolation

NAMESPACE_VARIABLE = "ONESUM_IN_NAMESPACE"
TEST_TIMEOUT_SECONDS = 900


def pytest_configure(config):
    config.addinivalue_line("markers", "unshare(*options): runs the test under `unshare`, as root")
    config.addinivalue_line(
        "markers", "known_issue(issue, remedy): the trigger must raise PromiseViolation"
    )


def get_known_issue(item):
    """Returns the issue that `item` must show. A control shows none."""
    marker = item.get_closest_marker("known_issue")
    return marker and item.callspec.params["has_trigger"] and marker.args[0]


def get_pending_unshare(item):
    return NAMESPACE_VARIABLE not in os.environ and item.get_closest_marker("unshare")


def pytest_collection_modifyitems(items):
    for item in items:
        if (issue := get_known_issue(item)) and not get_pending_unshare(item):
            item.add_marker(pytest.mark.xfail(reason=issue, raises=PromiseViolation, strict=True))


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    if not (marker := get_pending_unshare(pyfuncitem)):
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
    # The child process has required the expected failure.
    if issue := get_known_issue(pyfuncitem):
        pytest.xfail(issue)
    return True


@pytest.fixture(params=[True, False], ids=["trigger", "control"])
def has_trigger(request):
    """Runs a test twice. The control omits the fault, and so shows that the other steps work."""
    return request.param


@pytest.fixture
def create_deployment():
    """Takes the arguments of `Deployment`, or of `deployment_type`. The nodes stop after the test."""
    with contextlib.ExitStack() as stack:

        def create(*arguments, deployment_type=Deployment, **options):
            return stack.enter_context(deployment_type(*arguments, **options))

        yield create
