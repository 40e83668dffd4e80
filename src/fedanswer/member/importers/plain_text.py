"""Plain text: one document per file."""

import re
from collections.abc import Iterator
from itertools import product

from fedanswer.common.protocol.document import MAX_DOCUMENT_LENGTH, Document
from fedanswer.member.importers.columns import find_layout
from fedanswer.member.importers.content import get_id_prefix
from fedanswer.member.importers.fields import build_document
from fedanswer.member.importers.headers import MAX_HEADER_ROW
from fedanswer.member.importers.marking_cells import is_record_list
from fedanswer.member.importers.marking_columns import MarkingColumns, find_marking_columns
from fedanswer.member.importers.marking_words import normalize_name
from fedanswer.member.importers.markings import Marking, read_legends
from fedanswer.member.importers.source import Rows, Source, keep_marking
from fedanswer.member.labels.grids import is_header

_DATE_OR_TIME = re.compile(r"\b(?:\d{1,4}[-/.]\w{1,3}[-/.]\d{2,4}|\d\d?:\d\d(?::\d\d)?)\b")
# A sentence, a label with a value, an identifier or an e-mail address.
_CONTENT = re.compile(r" [a-z]+ \S+\.\s|:[ \t]*\w|\d(?:[-. ]?\d){6}|\d{5}|@")
_GAP = re.compile(r"(?<=\S) {2,}(?=\S)")
_CELL_DELIMITERS = [*map(re.compile, ("\t", ",", ";", r"\|")), _GAP]
_RULE = re.compile(r" *[-=][-=+ ]*")
_MAX_TITLE_WORDS = 12


def read_rows(source: Source) -> Rows:
    yield build_text_document(source, source.read_text(MAX_DOCUMENT_LENGTH))


def build_text_document(source: Source, text: str) -> Document:
    text = text.strip()
    marking = read_legends((), text).combine(*set(_list_row_markings(text)))
    with keep_marking(marking):
        document = build_document({"text": text}, source.options, get_id_prefix(source.path))
    return marking.mark_document(document)


def has_own_content(text: str) -> bool:
    """Return whether the `text` above a table is a note, and not just the table's title."""
    text = _DATE_OR_TIME.sub("", text)
    return bool(_CONTENT.search(text)) or len(text.split()) > _MAX_TITLE_WORDS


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


def _find_aligned_columns(names: list[str]) -> MarkingColumns | None:
    """A table that is pasted into a note describes accounts or payments, and marks nothing.

    A table of records has a text column. Its categories count only beside an ID column. Without a
    text column, only a "yes" in a list of cases or notes restricts.
    """
    fields, columns = find_layout(names, ()).indexes, find_marking_columns(names)
    if "text" in fields:
        return columns if "id" in fields else columns._replace(categories=[])
    flags = find_marking_columns([])._replace(possible_prohibitions=columns.prohibitions)
    return flags if is_record_list(names) else None


def _list_row_markings(text: str) -> Iterator[Marking]:
    """Yield the markings of the rows of any table in `text`, which cannot be kept apart."""
    lines = text.splitlines()
    for delimiter in _CELL_DELIMITERS:
        columns, width = None, 0
        for line in lines:
            if _RULE.fullmatch(line):
                continue
            cells = delimiter.split(line)
            if len(cells) != width:
                width = len(cells)
                is_start = width > 1 and is_header([cell.strip() for cell in cells])
                find_columns = _find_aligned_columns if delimiter is _GAP else find_marking_columns
                columns = find_columns(cells) if is_start else None
            elif columns and any(map(normalize_name, cells)):
                yield columns.read_marking(cells)
