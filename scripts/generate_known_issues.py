"""Lists the tests that are expected to fail, at the end of README.md."""

import argparse
import ast
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MARKER = "<!-- scripts/generate_known_issues.py writes the rest of this page. -->\n"
HEADER = "| Issue | What to do | Test |\n|---|---|---|\n"
RUST_FAILURE = 'should_panic(expected = "known issue'
RUST_COMMENT = re.compile(
    r"/// Known issue: (.*?)\n */// Remedy: (.*?)\n *#", re.DOTALL
)


def find_files(text: str, pattern: str) -> list[str]:
    command = ["git", "grep", "--files-with-matches", "--fixed-strings", text, pattern]
    result = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, check=False)
    return result.stdout.decode().splitlines()


def list_issues() -> Iterator[tuple[str, str, str]]:
    """Yields each issue, its remedy and the path of its test."""
    for name in find_files("mark.known_issue(", "tests/*.py"):
        for node in ast.walk(ast.parse((ROOT / name).read_text())):
            match node:
                case ast.Call(func=ast.Attribute(attr="known_issue"), args=arguments):
                    issue, remedy = map(ast.literal_eval, arguments)
                    yield issue, remedy, name
    for name in find_files(RUST_FAILURE, "*.rs"):
        source = (ROOT / name).read_text()
        comments = RUST_COMMENT.findall(source)
        if len(comments) != source.count(RUST_FAILURE):
            sys.exit(
                f"{name}: each known issue needs `/// Known issue:` and `/// Remedy:`"
            )
        for comment in comments:
            issue, remedy = (re.sub(r"\n *///", "", text) for text in comment)
            yield issue, remedy, name


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--check", action="store_true", help="fail if the list is out of date"
    )
    is_check = parser.parse_args().check
    path = ROOT / "README.md"
    introduction, _, _ = path.read_text().partition(MARKER)
    rows = (
        f"| {issue} | {remedy} | [{Path(name).name}]({name}) |\n"
        for issue, remedy, name in list_issues()
    )
    page = f"{introduction}{MARKER}\n{HEADER}{''.join(rows)}"
    if not is_check:
        path.write_text(page)
    elif path.read_text() != page:
        print(f"{path} is out of date; run scripts/generate_known_issues.py")
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
