"""CSV output in which other people's text stays text."""

import csv
from collections.abc import Callable, Iterable
from typing import TextIO

_FORMULA_PREFIXES = tuple("=+-@\uff1d\uff0b\uff0d\uff20")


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
