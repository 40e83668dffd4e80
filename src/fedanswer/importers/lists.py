"""Short lists that people save: lines, pasted columns, CSV, a workbook or a JSON array."""

import csv
import io
import sys
import unicodedata
from contextlib import closing
from pathlib import Path, PurePath
from typing import Self

from fedanswer.importers.identity import IdRegistry
from fedanswer.importers.json_lines import decode_json
from fedanswer.importers.options import ImportOptions
from fedanswer.importers.source import InputError, Source
from fedanswer.importers.tables import Cells

MAX_LIST_BYTES = 256 * 2**20

Table = list[tuple[int, Cells]]  # The rows that are not empty, with their numbers.


class ListFile:
    """A whole list. A workbook has one of `tables` for each sheet, and only text has `lines`."""

    @classmethod
    def read(cls, path: Path) -> Self:
        with sys.stdin.buffer if path == Path("-") else path.open("rb") as file:
            return cls(path, file.read(MAX_LIST_BYTES + 1))

    def __init__(self, path: PurePath, content: bytes) -> None:
        """The suffix of `path` selects the format."""
        if len(content) > MAX_LIST_BYTES:
            raise InputError("too_large", f"{path} exceeds {MAX_LIST_BYTES} bytes")
        self.lines: list[str] = []
        with closing(IdRegistry()) as id_registry:
            stream = io.BufferedReader(io.BytesIO(content))
            source = Source(str(path), stream, ImportOptions(), id_registry)
            if path.suffix.lower() == ".xlsx":
                self.tables = _read_workbook(source)
                return
            try:
                text = content.decode(source.encoding).replace("\ufeff", "")
            except UnicodeError:
                raise InputError("invalid_encoding", f"Save {path} as UTF-8 or xlsx") from None
        if path.suffix.lower() == ".json":
            self.tables = [_read_array(text)]
        else:
            self.lines = text.splitlines()
            self.tables = [_read_delimited(text)]


def clean_cell(cell: object) -> str:
    """Return the text of `cell` without the characters that copying it from a document adds."""
    text = "" if cell is None else str(cell)
    if not text.isascii():
        replacements = {"Cf": "", "Pd": "-", "Zs": " "}
        text = "".join(replacements.get(unicodedata.category(each), each) for each in text)
    return unicodedata.normalize("NFC", text).strip()


def _read_workbook(source: Source) -> list[Table]:
    from fedanswer.importers.workbook import open_worksheets, read_cells  # Takes 0.1 s.

    with open_worksheets(source) as worksheets:
        return [list(read_cells(worksheet)) for worksheet in worksheets]


def _read_array(text: str) -> Table:
    items = decode_json(text)
    if not isinstance(items, list):
        raise InputError("malformed_json", "The JSON is not an array")
    rows = [[item] for item in items]
    if all(isinstance(item, dict) for item in items):
        header = list({key: None for item in items for key in item})
        rows = [header, *([item.get(key) for key in header] for item in items)]
    return [(number, row) for number, row in enumerate(rows, 1) if row]


def _read_delimited(text: str) -> Table:
    """The delimiter is the one on the most lines. Commas also occur within names."""
    lines = text.splitlines()[:1000]
    delimiter = max("\t;|,", key=lambda each: sum(each in line for line in lines))
    reader = csv.reader(
        io.StringIO(text, None), delimiter=delimiter, skipinitialspace=True, strict=True
    )
    try:
        return [(reader.line_num, row) for row in reader if any(map(clean_cell, row))]
    except csv.Error:
        raise InputError("malformed_row", f"Line {reader.line_num} has unbalanced quotes") from None
