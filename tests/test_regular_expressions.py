"""The `re` of Python 3.11.2, which Debian 12 has, mishandles possessive and atomic groups."""

import re
import subprocess
import sys
from re._parser import ATOMIC_GROUP, POSSESSIVE_REPEAT, SubPattern, parse

import pytest


def has_unsupported_syntax(node):
    if isinstance(node, SubPattern | list | tuple):
        return any(map(has_unsupported_syntax, node))
    return node is ATOMIC_GROUP or node is POSSESSIVE_REPEAT


def print_unsupported_patterns():
    """Import every module, read a document and a question, and check each pattern compiled."""
    import importlib
    import pkgutil

    def parse_and_check(pattern, flags=0):
        if has_unsupported_syntax(tree := parse(pattern, flags)):
            frame = sys._getframe(1)
            while frame.f_globals["__name__"].partition(".")[0] == "re":
                frame = frame.f_back
            if frame.f_globals["__name__"].startswith("fedanswer"):
                print(f"{frame.f_globals['__name__']}:{frame.f_lineno}")
        return tree

    re._parser.parse = parse_and_check
    import fedanswer

    for module in pkgutil.walk_packages(fedanswer.__path__, "fedanswer."):
        if not module.name.endswith("__main__"):
            importlib.import_module(module.name)
    text = "Lena Marchetti, born 7 Feb 1984, SSN 536-22-1870, paid $400 to account 55012-88170."
    fedanswer.parse_question(text, select="all")
    fedanswer.member.index.analysis.analyze_documents(
        [fedanswer.common.protocol.document.Document("1", text)]
    )


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [("(?:ab?c)*+", True), ("x|(?=(?>a))", True), ("a{2,}+", True), (r"[*+]\++a+?", False)],
)
def test_unsupported_syntax_is_recognized(pattern, expected):
    assert has_unsupported_syntax(parse(pattern)) == expected


def test_no_pattern_is_possessive_or_atomic():
    command = [sys.executable, "-P", __file__]  # In this process, the patterns may be compiled.
    assert subprocess.check_output(command, text=True).split() == []


if __name__ == "__main__":
    print_unsupported_patterns()
