"""Short lists that people save: lines, pasted columns, CSV, a workbook or a JSON array."""

import csv
import io
import re
import sys
import unicodedata
from collections.abc import Iterable, Iterator
from contextlib import closing
from itertools import chain, islice
from pathlib import Path, PurePath
from typing import NoReturn, Self

from fedanswer.member.importers.identity import IdRegistry
from fedanswer.member.importers.json_lines import decode_json
from fedanswer.member.importers.options import ImportOptions
from fedanswer.member.importers.source import ExpansionBudget, InputError, Source
from fedanswer.member.importers.tables import Cells

MAX_LIST_BYTES = 256 * 2**20
MAX_LIST_LINES = 2_000_000  # A spreadsheet may save a million empty rows.
MAX_LIST_CELLS = 20_000_000

Table = list[tuple[int, Cells]]  # The rows that are not empty, numbered as a spreadsheet does.

_DELIMITERS = "\t;|,"


class ListFile:
    """A whole list. A workbook has one of `tables` for each sheet, and only text has `lines`."""

    @classmethod
    def read(cls, path: Path, max_row_count: int = MAX_LIST_LINES) -> Self:
        with sys.stdin.buffer if path == Path("-") else path.open("rb") as file:
            return cls(path, file.read(MAX_LIST_BYTES + 1), max_row_count)

    def __init__(self, path: PurePath, content: bytes, max_row_count: int = MAX_LIST_LINES) -> None:
        """The suffix of `path` selects the format. Reading stops past `max_row_count`."""
        if len(content) > MAX_LIST_BYTES:
            raise InputError("too_large", f"{path} exceeds {MAX_LIST_BYTES} bytes")
        self.is_workbook = path.suffix.lower() == ".xlsx"
        self.hidden_rows: set[tuple[int, int]] = set()  # The numbers of a sheet and of its row.
        self.lines: list[str] = []
        self.tables: list[Table] = []
        self._max_row_count = max_row_count
        with closing(IdRegistry()) as id_registry:
            stream = io.BufferedReader(io.BytesIO(content))
            budget = ExpansionBudget(len(content))
            source = Source(str(path), stream, ImportOptions(), id_registry, budget=budget)
            if self.is_workbook:
                self._read_workbook(source)
                return
            try:
                text = content.decode(source.encoding).replace("\ufeff", "")
            except UnicodeError:
                raise InputError("invalid_encoding", f"Save {path} as UTF-8 or xlsx") from None
        if max(map(text.count, _DELIMITERS)) > MAX_LIST_CELLS:
            raise InputError("too_large", f"The list has more than {MAX_LIST_CELLS} cells")
        if path.suffix.lower() == ".json":
            self._add_table(_read_array(text))
        elif max(map(text.count, "\r\n")) > MAX_LIST_LINES:
            self._refuse_row_count()
        else:
            self.lines = text.splitlines()
            self._add_table(_read_delimited(text, self.lines[:1000]))

    def _read_workbook(self, source: Source) -> None:
        from fedanswer.member.importers import workbook  # Takes 0.1 s.

        with workbook.open_worksheets(source) as worksheets:
            for worksheet in worksheets:
                self._add_table(workbook.read_cells(worksheet, keeps_errors=True))
                workbook.check_formulas(view := workbook.read_sheet_view(worksheet))
                hidden = view.hidden_row_numbers.intersection(n for n, _ in self.tables[-1])
                self.hidden_rows.update((len(self.tables), number) for number in hidden)

    def _add_table(self, rows: Iterable[tuple[int, Cells]]) -> None:
        remaining_count = self._max_row_count - sum(map(len, self.tables))
        self.tables.append(list(islice(rows, remaining_count + 1)))
        if len(self.tables[-1]) > remaining_count:
            self._refuse_row_count()

    def _refuse_row_count(self) -> NoReturn:
        raise InputError("too_large", f"The list has more than {self._max_row_count} rows")


def clean_cell(cell: object) -> str:
    """Return the text of `cell` without the characters that copying it from a document adds."""
    text = "" if cell is None else str(cell)
    if not text.isascii():
        replacements = {"Cf": "", "Pd": "-", "Zs": " "}
        text = "".join(replacements.get(unicodedata.category(each), each) for each in text)
    return unicodedata.normalize("NFC", text).strip()


def _read_array(text: str) -> Iterator[tuple[int, Cells]]:
    items = decode_json(text)
    if not isinstance(items, list):
        raise InputError("malformed_json", "The JSON is not an array")
    rows: Iterable[Cells] = ([item] for item in items)
    if all(isinstance(item, dict) for item in items):
        header = list({key: None for item in items for key in item})
        rows = chain([header], ([item.get(key) for key in header] for item in items))
    return ((number, row) for number, row in enumerate(rows, 1) if row)


def _read_delimited(text: str, first_lines: list[str]) -> Iterator[tuple[int, Cells]]:
    """The delimiter is the one on the most lines. Commas also occur within names."""
    # A quoted cell may list several values with another delimiter.
    lines = [re.sub(r'"[^"]*"', "", line) for line in first_lines]
    delimiter = max(_DELIMITERS, key=lambda each: sum(each in line for line in lines))
    reader = csv.reader(
        io.StringIO(text, None), delimiter=delimiter, skipinitialspace=True, strict=True
    )
    try:
        yield from ((n, row) for n, row in enumerate(reader, 1) if clean_cell("".join(row)))
    except csv.Error:
        raise InputError("malformed_row", f"Line {reader.line_num} has unbalanced quotes") from None
