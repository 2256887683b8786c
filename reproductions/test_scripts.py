"""Runs each script. One that the README's known issues link to must show its bug, and any other must pass."""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryFile

import pytest

DIRECTORY = Path(__file__).resolve().parent
KNOWN_ISSUES = set(
    re.findall(r"\]\(reproductions/(\S+\.py)\)", (DIRECTORY.parent / "README.md").read_text())
)
# A module's name has no hyphen.
SCRIPTS = {str(path.relative_to(DIRECTORY)) for path in DIRECTORY.glob("*/*-*.py")}

PORTS_PER_WORKER = 100
WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
BASE_PORT = int(os.environ.get("ONESUM_BASE_PORT", "16400")) + PORTS_PER_WORKER * WORKER_INDEX
TIMEOUT_SECONDS = 900
# Some known issues are races, which one run can miss. The rarest shows in one run of four.
DEFAULT_MAX_RUN_COUNT = 4
MAX_RUN_COUNTS = {"service/full-disk-blocks-expiry.py": 16}
BUG_EXIT_CODE = 1


def run_script(name):
    """Prints the output, and returns the exit code."""
    with TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(
            [sys.executable, DIRECTORY / name],
            cwd=DIRECTORY.parent,
            env=os.environ | {"ONESUM_BASE_PORT": str(BASE_PORT)},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            process_group=0,
        )
        try:
            return process.wait(TIMEOUT_SECONDS)
        finally:
            # After SIGINT, a script stops the nodes that are outside its process group.
            process.send_signal(signal.SIGINT)
            with suppress(subprocess.TimeoutExpired):
                process.wait(30)
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            output.seek(0)
            print(output.read()[-4000:])


@pytest.mark.parametrize("name", sorted(SCRIPTS | KNOWN_ISSUES))
def test_script(name, capsys):
    assert name in SCRIPTS
    if name not in KNOWN_ISSUES:
        assert run_script(name) == 0
        return
    exit_codes = []
    for _ in range(MAX_RUN_COUNTS.get(name, DEFAULT_MAX_RUN_COUNT)):
        exit_codes.append(run_script(name))
        if exit_codes[-1] == BUG_EXIT_CODE:
            last_line = capsys.readouterr().out.strip().rpartition("\n")[2]
            pytest.xfail(f"exit codes {exit_codes}: {last_line[:200]}")
    pytest.fail(f"the README lists {name} as a known issue, but its exit codes were {exit_codes}")
