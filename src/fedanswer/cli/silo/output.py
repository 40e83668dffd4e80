"""Output in which other people's text stays text."""

import csv
import os
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import TextIO

import msgspec

from fedanswer.common.config import PRIVATE_MODE
from fedanswer.common.errors import UsageError

_FORMULA_PREFIXES = tuple("=+-@\uff1d\uff0b\uff0d\uff20")


def print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode())


def escape_for_terminal(text: str) -> str:
    """Replace control and format characters with their escape sequences."""
    return "".join(c if c.isprintable() else repr(c)[1:-1] for c in text)


def escape_for_spreadsheet(value: object) -> str:
    """Return one line of text that no spreadsheet evaluates as a formula."""
    text = "" if value is None else str(value)
    text = text if text.isprintable() else escape_for_terminal(text)
    return f"'{text}" if text.lstrip().startswith(_FORMULA_PREFIXES) else text


def create_csv_writer(file: TextIO, header: Iterable[str]) -> Callable[[Iterable[object]], object]:
    """Write `header`, and return a function that writes one escaped row."""
    writer = csv.writer(file, quoting=csv.QUOTE_ALL)
    writer.writerow(header)
    return lambda row: writer.writerow(map(escape_for_spreadsheet, row))


def require_new_path(path: Path) -> None:
    if path.is_file():
        raise UsageError("already_exists", f"{path} exists; remove it or choose another path")


@contextmanager
def open_output(path: Path | None) -> Iterator[TextIO]:
    """Open a new private file, or standard output if `path` is None."""
    if path is None:
        yield sys.stdout
        return
    require_new_path(path)
    opener = partial(os.open, mode=PRIVATE_MODE)
    with open(path, "w", encoding="utf-8", newline="", opener=opener) as file:
        yield file
