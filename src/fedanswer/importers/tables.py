"""Header detection and row conversion for delimited files and worksheets."""

from collections.abc import Iterable, Sequence
from contextlib import closing

from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.importers.columns import Layout, check_layout, find_layout
from fedanswer.importers.fields import build_document, is_blank
from fedanswer.importers.identity import OccurrenceCounter
from fedanswer.importers.options import ImportOptions
from fedanswer.importers.source import InputError, Rows, Source

MAX_HEADER_ROW = 50

Cells = Sequence[object]
NumberedRow = tuple[int, Cells | InputError]


def find_header(candidates: Sequence[Cells], options: ImportOptions) -> int:
    """Return the index of the first candidate that names a text column and the most fields.

    On a tie, a row of several cells is preferred, because a title such as "Notes" has one.
    """
    ranks = {}
    for index, cells in enumerate(candidates):
        fields = find_layout(cells, options.column_map).indexes
        if "text" in fields:
            ranks[index] = (len(fields), sum(not is_blank(cell) for cell in cells) > 1)
    if not ranks:
        raise InputError(
            "missing_column",
            f"no header with a text column in the first {MAX_HEADER_ROW} rows; "
            "set --column text=COLUMN",
        )
    return max(ranks, key=ranks.__getitem__)


def read_table(source: Source, header: Cells, rows: Iterable[NumberedRow]) -> Rows:
    """Convert the `rows` below `header`, skipping empty rows and repetitions of the header."""
    options = source.options
    layout = check_layout(find_layout(header, options.column_map), options.column_map)
    header = _trim_cells(header)
    with closing(OccurrenceCounter()) as counter:
        for row_number, row in rows:
            try:
                if isinstance(row, InputError):
                    raise row
                cells = _trim_cells(row)
                if cells and cells != header:
                    yield _convert_row(cells, layout, options, counter)
            except InputError as error:
                yield source.reject_row(row_number, error)


def _trim_cells(row: Cells) -> list[object]:
    cells = [cell.strip() if isinstance(cell, str) else cell for cell in row]
    while cells and is_blank(cells[-1]):
        cells.pop()
    return cells


def _convert_row(
    cells: list[object], layout: Layout, options: ImportOptions, counter: OccurrenceCounter
) -> Document:
    column_count = len(layout.names)
    if len(cells) > column_count:
        raise InputError(
            "malformed_row", f"the row has {len(cells)} cells and the header has {column_count}"
        )
    fields = layout.select_fields(cells + [None] * (column_count - len(cells)))
    if "id" not in fields:
        document = build_document(fields, options, id_prefix="row")
        occurrence = counter.count_occurrence(document.id)
        return document if occurrence == 1 else replace(document, id=f"{document.id}-{occurrence}")
    document = build_document(fields, options)
    # An inferred column such as case_id may not be a key, and an upsert would then discard rows.
    id_column = layout.names[layout.indexes["id"][0]]
    is_inferred = id_column != "id" and "id" not in dict(options.column_map)
    if is_inferred and counter.count_occurrence(document.id) > 1:
        raise InputError(
            "duplicate_id",
            f"the inferred ID column {id_column!r} repeats an earlier row's value; set "
            "--column id=COLUMN to keep the last row of each ID, or --column id= to derive IDs",
        )
    return document
