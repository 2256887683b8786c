"""Runs replaced-spill-disk-stays-unready.py with the spill directory that `init` writes."""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("replaced-spill-disk-stays-unready.py")
os.execv(sys.executable, [sys.executable, script, "--default-path", *sys.argv[1:]])
