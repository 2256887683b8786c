"""The tutorial's commands work as they are printed, and give the output that it shows."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from deployment import BINARY, REPOSITORY

SEPARATOR = "-- next block --\n"
BLOCK = re.compile(r"```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?", re.DOTALL)


# The tutorial uses the default ports.
@pytest.mark.unshare("--net")
def test_each_block_prints_the_output_below_it(tmp_path):
    blocks = BLOCK.findall((REPOSITORY / "docs/tutorial.md").read_text())
    script = "ip link set lo up\ntrap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n"
    script += f"printf -- '{SEPARATOR}'\n".join(commands for commands, _ in blocks)
    path = os.pathsep.join(
        map(str, [BINARY.parent, Path(sys.executable).parent, os.environ["PATH"]])
    )
    output = subprocess.check_output(
        ["bash", "-euc", script], cwd=tmp_path, env=os.environ | {"PATH": path}, text=True
    )
    assert len(blocks) > 5
    for (commands, expected), actual in zip(blocks, output.split(SEPARATOR), strict=True):
        pattern = re.escape(expected).replace(re.escape("..."), ".*")
        assert re.fullmatch(pattern, actual, re.DOTALL), commands + actual
