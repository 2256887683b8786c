"""The iOS sample follows Apple's rules for a request that has a deadline.

A background session delays each further task, and retries a silent host for seven days unless it has a
resource timeout. Nothing here can run iOS, so this checks only the source, and has no trigger.
"""

import re
import sys
from pathlib import Path

REQUIRED_PATTERNS = {
    "a resource timeout": r"\.timeoutIntervalForResource\s*=",
    "a foreground session for short requests": r"URLSession\(configuration: \.(default|ephemeral)\b",
}

path = Path("bindings/mobile/swift/BackgroundTransfers.swift")
if not path.exists():
    sys.exit(2)
source = path.read_text()
missing = [name for name, pattern in REQUIRED_PATTERNS.items() if not re.search(pattern, source)]
if missing and "--control" not in sys.argv:
    sys.exit(f"{path.name} lacks {' and '.join(missing)}")
