"""Lists the journal's files by title, at the end of the README.md of each of its directories."""

import argparse
import sys
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"
MARKER = "<!-- scripts/generate_journal_index.py writes the rest of this page. -->\n"


def build_index(directory: Path) -> str:
    introduction, _, _ = (directory / "README.md").read_text().partition(MARKER)
    lines = []
    for path in sorted(directory.glob("*.md")):
        if path.name != "README.md":
            title = path.read_text().partition("\n")[0].removeprefix("# ")
            lines.append(f"- [{path.stem}]({path.name}): {title}\n")
    return f"{introduction}{MARKER}\n{''.join(lines)}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--check", action="store_true", help="fail if an index is out of date"
    )
    is_check = parser.parse_args().check
    for directory in [JOURNAL, JOURNAL / "bugs"]:
        path, index = directory / "README.md", build_index(directory)
        if not is_check:
            path.write_text(index)
        elif path.read_text() != index:
            print(f"{path} is out of date; run scripts/generate_journal_index.py")
            return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
