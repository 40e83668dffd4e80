"""Plain text: one document per file."""

from itertools import product

from fedanswer.common.protocol.document import MAX_DOCUMENT_LENGTH
from fedanswer.importers.columns import find_layout
from fedanswer.importers.content import get_id_prefix
from fedanswer.importers.fields import build_document
from fedanswer.importers.source import Rows, Source
from fedanswer.importers.tables import MAX_HEADER_ROW


def read_rows(source: Source) -> Rows:
    text = source.read_text(MAX_DOCUMENT_LENGTH).strip()
    yield build_document({"text": text}, source.options, get_id_prefix(source.path))


def is_table(source: Source) -> bool:
    """Return whether a text file has a table's header, as a spreadsheet saves it.

    As one document, its rows would lose their IDs and their types.
    """
    lines = source.first_bytes.decode(source.encoding, "replace").splitlines()
    for line, delimiter in product(lines[:MAX_HEADER_ROW], "\t,;|"):
        cells = line.strip().split(delimiter)
        # One field name may be prose, or a label before a tab and its value.
        minimum_count = 1 if delimiter == "\t" and len(cells) > 2 else 2
        if len(find_layout(cells, source.options.column_map).indexes) >= minimum_count:
            return True
    return False
