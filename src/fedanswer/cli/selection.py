"""`--select`, and the prompt that replaces it at a terminal."""

import argparse
import re
import sys
from collections.abc import Callable, Sequence

from fedanswer.common.errors import RefusalError
from fedanswer.common.selection import Candidate, Selection
from fedanswer.member.spreadsheets import escape_for_terminal

# A list has at most 200,000 rows, so a longer number is a candidate's text, such as an account.
_NUMBERS = re.compile(r"[0-9]{1,6}(?: +[0-9]{1,6})*")


def parse_selection(text: str) -> Selection:
    """Return the selection of `all`, `none`, or numbers and names with commas between them."""
    items = [item.strip() for item in text.split(",") if item.strip()]
    match [item.lower() for item in items]:
        case ["all"]:
            return "all"
        case ["none"]:
            return "none"
        case []:
            raise argparse.ArgumentTypeError("expected all, none, or numbers such as 1,3")
    selection: list[int | str] = []
    for item in items:
        selection += map(int, item.split()) if _NUMBERS.fullmatch(item) else [item]
    return selection


def add_select_option(parser: argparse.ArgumentParser, help_text: str) -> None:
    parser.add_argument("--select", type=parse_selection, metavar="all|none|N,N", help=help_text)


def print_candidates(candidates: Sequence[Candidate]) -> None:
    for number, text, kind in ((each.number, each.text, each.kind) for each in candidates):
        line = f"{number:>4}. {' '.join(text.split())} ({kind.replace('_', ' ')})"
        print(escape_for_terminal(line), file=sys.stderr)


def is_interactive() -> bool:
    return sys.stdin.isatty() and sys.stderr.isatty()


def prompt_selection(validate: Callable[[Selection], object]) -> Selection | None:
    """Return the first reply that `validate` does not refuse, or None after an empty one."""
    while True:
        print("Send which? Type all, none, or numbers such as 1,3: ", end="", file=sys.stderr)
        sys.stderr.flush()
        if not (reply := sys.stdin.readline().strip(" ,\r\n")):
            return None
        try:
            validate(selection := parse_selection(reply))
        except RefusalError as error:
            print(escape_for_terminal(error.message), file=sys.stderr)
        else:
            return selection
