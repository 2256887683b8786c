"""Runs the `onesum` command of this environment."""

import os
import sys

from onesum._command import find_command
from onesum.errors import ClusterError

if __name__ == "__main__":
    try:
        command = find_command()
    except ClusterError as error:
        sys.exit(f"error: {error}")
    # The command replaces this process, so that it receives signals directly.
    os.execv(command, [str(command), *sys.argv[1:]])
