"""The current client gets a receipt from the earlier 0.3 release. With --control that release's client is used."""

import os
import shutil
from pathlib import Path

from harness import BINARY, IS_CONTROL, Deployment, get_last_line, require, run_test


def test(workspace):
    require("ONESUM_OLD_BUILDS" in os.environ, "ONESUM_OLD_BUILDS is not set")
    old_binary = Path(os.environ["ONESUM_OLD_BUILDS"]).resolve() / "73a71b8/onesum"
    errors = {}
    for dimension in (8, 1000, 4000, 20_000, 200_000):
        deployment = Deployment(workspace, old_binary, f"task-{dimension}", dimension)
        deployment.initialize()
        shutil.rmtree(workspace.root / "devices", ignore_errors=True)
        deployment.enroll(1)
        deployment.start(90)
        result = deployment.submit(0, seed=dimension, binary=old_binary if IS_CONTROL else BINARY)
        if result.returncode:
            errors[dimension] = get_last_line(result.stderr).strip()
        deployment.stop()
    return errors and f"expected a receipt at each dimension; actual: {errors}"


run_test(test)
