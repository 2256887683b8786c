"""Checks that every link between the repository's files has a target. Exits with 1 otherwise."""

import posixpath
import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
INLINE_CODE = re.compile(r"`[^`\n]*`")
LINK = re.compile(r"\]\(([^)\s:]+)\)")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
# How source code names a page: by its path from the root.
PAGE_PATH = re.compile(
    r"(?<![\w/])(?:contributing|docs|spec|journal)/[\w/-]+\.md(?:#[\w-]+)?"
)
# Stored data of earlier releases keeps its text.
UNCHECKED_PREFIXES = ("fixtures/",)


def read_prose(name: str) -> str:
    return CODE_BLOCK.sub("", (ROOT / name).read_text())


@cache
def list_anchors(name: str) -> set[str]:
    headings = HEADING.findall(read_prose(name))
    return {
        re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-")
        for heading in headings
    }


def list_targets(name: str) -> Iterator[tuple[str, str]]:
    """Yields each target's path from the root, and its anchor."""
    if not name.endswith(".md"):
        for link in PAGE_PATH.findall((ROOT / name).read_text(errors="replace")):
            path, _, anchor = link.partition("#")
            yield path, anchor
        return
    for link in LINK.findall(INLINE_CODE.sub("", read_prose(name))):
        path, _, anchor = link.partition("#")
        joined = posixpath.join(posixpath.dirname(name), path) if path else name
        yield posixpath.normpath(joined), anchor


def has_target(path: str, anchor: str) -> bool:
    if not (ROOT / path).exists():
        return False
    return not anchor or not path.endswith(".md") or anchor in list_anchors(path)


def main() -> int:
    names = subprocess.check_output(
        ["git", "ls-files"], cwd=ROOT, text=True
    ).splitlines()
    broken_links = [
        f"{name}: nothing is at {path}{'#' if anchor else ''}{anchor}"
        for name in names
        if (ROOT / name).is_file() and not name.startswith(UNCHECKED_PREFIXES)
        for path, anchor in list_targets(name)
        if not has_target(path, anchor)
    ]
    print(*broken_links, sep="\n", end="\n" if broken_links else "")
    return 1 if broken_links else 0


if __name__ == "__main__":
    sys.exit(main())
