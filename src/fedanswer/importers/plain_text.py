"""Plain text: one document per file."""

from collections.abc import Iterator
from itertools import product

from fedanswer.common.protocol.document import MAX_DOCUMENT_LENGTH
from fedanswer.importers.columns import find_layout
from fedanswer.importers.content import get_id_prefix
from fedanswer.importers.fields import build_document
from fedanswer.importers.markings import Marking, find_marking_columns, normalize_name, read_legends
from fedanswer.importers.source import Rows, Source
from fedanswer.importers.tables import MAX_HEADER_ROW
from fedanswer.member.text.grids import is_header


def read_rows(source: Source) -> Rows:
    text = source.read_text(MAX_DOCUMENT_LENGTH).strip()
    document = build_document({"text": text}, source.options, get_id_prefix(source.path))
    yield read_legends((), text).combine(*set(_list_row_markings(text))).mark_document(document)


def is_table(source: Source) -> bool:
    """Return whether a text file has a table's header, as a spreadsheet saves it.

    As one document, its rows would lose their IDs and their types.
    """
    lines = source.first_bytes.decode(source.encoding, "replace").splitlines()
    for line, delimiter in product(lines[:MAX_HEADER_ROW], "\t,;|"):
        cells = line.strip().split(delimiter)
        # One field name may be prose, or a label before a tab and its value.
        minimum_count = 1 if delimiter == "\t" and len(cells) > 2 else 2
        layout = find_layout(cells, source.options.column_map)
        has_records = not layout.indexes.keys().isdisjoint(("id", "text"))
        if has_records and len(layout.indexes) >= minimum_count:
            return True
    return False


def _list_row_markings(text: str) -> Iterator[Marking]:
    """Yield the markings of the rows of any table in `text`, which cannot be kept apart."""
    lines = text.splitlines()
    for delimiter in "\t,;|":
        columns, width = None, 0
        for line in lines:
            cells = line.split(delimiter)
            if len(cells) != width:
                width = len(cells)
                is_start = width > 1 and is_header([cell.strip() for cell in cells])
                columns = (
                    find_marking_columns(list(map(normalize_name, cells)), ()) if is_start else None
                )
            elif columns and any(map(normalize_name, cells)):
                fields = columns.read_markings(cells, None)
                yield Marking(fields.get("type") == "sar", bool(fields.get("is_restricted")))
