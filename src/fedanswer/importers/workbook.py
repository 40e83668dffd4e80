"""Excel workbooks. Each worksheet is a table with its own header."""

import re
import warnings
import zipfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import replace
from datetime import date
from itertools import chain, islice
from typing import Any

import openpyxl
from openpyxl.utils.escape import unescape

from fedanswer.importers.fields import FormattedNumber
from fedanswer.importers.markings import read_name_marking
from fedanswer.importers.source import InputError, Rows, Source, mark_rows, report_damage
from fedanswer.importers.tables import MAX_HEADER_ROW, Cells, find_header, read_table

# openpyxl streams worksheets, but keeps the other parts, such as shared strings, in memory.
MAX_RESIDENT_BYTES = 2**30

_LITERAL_IN_FORMAT = re.compile(r"[^0#?,.@]")
_MAX_EXACT_NUMBER = 10**15


def read_rows(source: Source) -> Rows:
    with open_worksheets(source) as worksheets:
        for number, worksheet in enumerate(worksheets, 1):
            sheet_source = replace(source, sheet_number=number)
            try:
                rows = _read_worksheet(sheet_source, worksheet)
                yield from mark_rows(rows, read_name_marking(worksheet.title))
            except InputError as error:
                yield sheet_source.reject_row(None, error)
    with zipfile.ZipFile(source.stream) as archive:
        if any(name.startswith("xl/comments") for name in archive.namelist()):
            cause = "the comments of cells are not read; move them to a column, or delete them"
            yield source.reject_row(None, InputError("unsupported_format", cause))


@contextmanager
def open_worksheets(source: Source) -> Iterator[list[Any]]:
    with report_damage("xlsx"):
        source.stream = source.open_random_access()
        _check_size(source)
        # Its warnings concern formatting, and some of them quote cell values.
        warnings.filterwarnings("ignore", module="openpyxl")
        with closing(openpyxl.load_workbook(source.stream, read_only=True, data_only=True)) as book:
            if not book.worksheets:
                cause = "no sheet is readable; save Strict Open XML as an Excel Workbook"
                raise InputError("unsupported_format", cause)
            yield book.worksheets


def read_cells(worksheet: Any) -> Iterator[tuple[int, Cells]]:
    """Yield the rows that are not empty, with their numbers."""
    # Some exporters declare dimensions that omit rows.
    worksheet.reset_dimensions()
    for number, row in enumerate(worksheet.iter_rows(), 1):
        if any(cells := [_get_value(cell) for cell in row]):
            if worksheet.sheet_state != "visible":
                raise InputError("hidden_sheet", "the sheet is hidden; unhide it to import it")
            yield number, cells


def _check_size(source: Source) -> None:
    with zipfile.ZipFile(source.stream) as archive:
        source.budget.charge_bytes(sum(part.file_size for part in archive.infolist()))
        parts = [part for part in archive.infolist() if "/worksheets/" not in part.filename]
    size = sum(part.file_size for part in parts)
    if size > MAX_RESIDENT_BYTES:
        raise InputError(
            "too_large",
            f"the workbook expands to {size} bytes; the limit is {MAX_RESIDENT_BYTES}; use CSV",
        )


def _read_worksheet(source: Source, worksheet: Any) -> Rows:
    rows = read_cells(worksheet)
    if first_rows := list(islice(rows, MAX_HEADER_ROW)):
        _, index = find_header([[[*cells, None] for _, cells in first_rows]], source)
        *preamble, header = (cells for _, cells in first_rows[: index + 1])
        yield from read_table(source, header, chain(first_rows[index + 1 :], rows), preamble)


def _get_value(cell: Any) -> str | date | None:
    """Return a date, or the text that the spreadsheet displays. An error such as #N/A is empty."""
    value = None if cell.data_type == "e" else cell.value
    if value is None or isinstance(value, date):
        return value
    if isinstance(value, str):
        return unescape(value).replace("\r\n", "\n")
    if isinstance(value, int | float) and abs(value) >= _MAX_EXACT_NUMBER:
        return f"{value:E}"  # A spreadsheet keeps only 15 digits.
    if isinstance(value, float) and value.is_integer():
        value = int(value)
    if cell.number_format != "General" and _LITERAL_IN_FORMAT.search(cell.number_format):
        return FormattedNumber(value)
    is_zero_padded = set(cell.number_format) == {"0"}
    return str(value).zfill(len(cell.number_format) if is_zero_padded else 0)
