"""Checks the Swift binding without a Swift compiler. It cannot find type errors.

Usage: check_swift.py DIRECTORY, where DIRECTORY is the output of scripts/build-mobile.
"""

import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import tree_sitter_swift
from tree_sitter import Language, Node, Parser

GENERATED_SOURCE = "Onesum.swift"
HEADER = "OnesumFFI.h"


def main() -> None:
    directory = Path(sys.argv[1])
    sources = {
        path.name: path.read_text() for path in (directory / "swift").glob("*.swift")
    }
    errors = [
        error
        for name, text in sources.items()
        for error in find_syntax_errors(name, text)
    ]
    generated = sources.pop(GENERATED_SOURCE)
    errors += find_unmet_requirements(generated)
    for name, text in sources.items():
        errors += find_unknown_calls(name, text, generated)
    if errors:
        sys.exit("\n".join(errors))
    function_count = link_native_functions(directory, generated)
    print(
        f"Swift: {len(sources) + 1} files parse, and {function_count} native functions link"
    )


def walk_tree(node: Node) -> Iterator[Node]:
    yield node
    for child in node.children:
        yield from walk_tree(child)


def parse_source(text: str) -> Iterator[Node]:
    # The grammar does not allow a conditional directive between an attribute and its declaration.
    text = re.sub(r"(?m)^#(if|else|endif).*$", "", text)
    parser = Parser(Language(tree_sitter_swift.language()))
    return walk_tree(parser.parse(text.encode()).root_node)


def find_syntax_errors(name: str, text: str) -> Iterator[str]:
    for node in parse_source(text):
        if node.is_error or node.is_missing:
            yield f"{name}:{node.start_point.row + 1}: syntax error"


def find_unmet_requirements(generated: str) -> Iterator[str]:
    """Reports each method of an object's protocol that no class has with equal parameters."""
    methods = set(re.findall(r"open func (\w+\(.*?\))", generated))
    methods = {re.sub(r" = [^,)]+", "", method) for method in methods}
    protocols = re.findall(r"(?ms)^public protocol (\w+Protocol)\b(.*?)^}", generated)
    assert protocols, f"{GENERATED_SOURCE} declares no protocol"
    for name, body in protocols:
        for requirement in re.findall(r"func (\w+\(.*?\))", body):
            if requirement not in methods:
                yield f"{GENERATED_SOURCE}: no class implements {name}.{requirement}"


def find_unknown_calls(name: str, text: str, generated: str) -> Iterator[str]:
    """Reports each call on a `participant` whose name and labels the binding does not declare."""
    declarations = {
        (method, tuple(re.findall(r"(\w+):", parameters)))
        for method, parameters in re.findall(r"open func (\w+)\((.*?)\)", generated)
    }
    for node in parse_source(text):
        match = (
            re.search(r"participant\.(\w+)$", node.children[0].text.decode())
            if node.type == "call_expression"
            else None
        )
        if match:
            arguments = node.children[1].children[0].named_children
            labels = tuple(
                argument.text.decode().split(":")[0] for argument in arguments
            )
            if (match[1], labels) not in declarations:
                yield f"{name}:{node.start_point.row + 1}: Participant has no {match[1]}{labels}"


def link_native_functions(directory: Path, generated: str) -> int:
    """Links every function that the Swift code calls, through the header, against the library."""
    functions = sorted(
        set(re.findall(r"\b(?:uniffi|ffi)_onesum_mobile_\w+", generated))
    )
    assert functions, f"{GENERATED_SOURCE} calls no native function"
    addresses = ", ".join(f"(void *){function}" for function in functions)
    program = f'#include "{HEADER}"\nvoid *functions[] = {{{addresses}}};\nint main(void) {{}}\n'
    with tempfile.TemporaryDirectory() as output_directory:
        # Only Clang knows the nullability qualifiers.
        command = ["cc", "-Wall", "-Werror", "-D_Nullable=", "-D_Nonnull=", "-xc", "-"]
        command += [f"-I{directory}/swift", f"-L{directory}", "-lonesum_mobile"]
        command += ["-o", f"{output_directory}/program"]
        subprocess.run(command, input=program, text=True, check=True)
    return len(functions)


if __name__ == "__main__":
    main()
