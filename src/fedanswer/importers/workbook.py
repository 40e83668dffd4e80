"""Excel workbooks. Each worksheet is a table with its own header."""

import warnings
import zipfile
from collections.abc import Iterator
from contextlib import closing
from dataclasses import replace
from datetime import date
from itertools import chain, islice
from typing import Any
from xml.etree.ElementTree import ParseError

import openpyxl
from openpyxl.utils.escape import unescape

from fedanswer.importers.source import InputError, Rows, Source
from fedanswer.importers.tables import MAX_HEADER_ROW, Cells, find_header, read_table

# openpyxl streams worksheets, but keeps the other parts, such as shared strings, in memory.
MAX_RESIDENT_BYTES = 2**30


def read_rows(source: Source) -> Rows:
    try:
        _check_size(source)
        # Its warnings concern formatting, and some of them quote cell values.
        warnings.filterwarnings("ignore", module="openpyxl")
        workbook = openpyxl.load_workbook(source.stream, read_only=True, data_only=True)
        with closing(workbook):
            for number, worksheet in enumerate(workbook.worksheets, 1):
                sheet_source = replace(source, path=f"{source.path} (sheet {number})")
                try:
                    yield from _read_worksheet(sheet_source, worksheet)
                except InputError as error:
                    yield sheet_source.reject_row(None, error)
    except (zipfile.BadZipFile, ParseError, LookupError, TypeError, ValueError):
        raise InputError(
            "malformed_file", "the file is not an xlsx workbook, or is damaged or encrypted"
        ) from None


def _check_size(source: Source) -> None:
    with zipfile.ZipFile(source.stream) as archive:
        parts = [part for part in archive.infolist() if "/worksheets/" not in part.filename]
    size = sum(part.file_size for part in parts)
    if size > MAX_RESIDENT_BYTES:
        raise InputError(
            "too_large",
            f"the workbook expands to {size} bytes; the limit is {MAX_RESIDENT_BYTES}; use CSV",
        )


def _read_worksheet(source: Source, worksheet: Any) -> Rows:
    # Some exporters declare dimensions that omit rows.
    worksheet.reset_dimensions()
    rows: Iterator[Cells] = ([_get_value(cell) for cell in row] for row in worksheet.iter_rows())
    nonempty_rows = ((number, cells) for number, cells in enumerate(rows, 1) if any(cells))
    first_rows = list(islice(nonempty_rows, MAX_HEADER_ROW))
    if not first_rows:
        return
    if worksheet.sheet_state != "visible":
        raise InputError("hidden_sheet", "the sheet is hidden; unhide it to import it")
    index = find_header([cells for _, cells in first_rows], source.options)
    body = chain(first_rows[index + 1 :], nonempty_rows)
    yield from read_table(source, first_rows[index][1], body)


def _get_value(cell: Any) -> str | date | None:
    """Return a date, or the text that the spreadsheet displays. An error such as #N/A is empty."""
    value = None if cell.data_type == "e" else cell.value
    if value is None or isinstance(value, date):
        return value
    if isinstance(value, str):
        return unescape(value).replace("\r\n", "\n")
    if isinstance(value, float) and value.is_integer():
        value = int(value)
    is_zero_padded = set(cell.number_format) == {"0"}
    return str(value).zfill(len(cell.number_format) if is_zero_padded else 0)
