"""Plain text: one document per file."""

from itertools import product
from pathlib import PurePath

from fedanswer.common.protocol.document import MAX_DOCUMENT_LENGTH, Document
from fedanswer.importers.columns import find_layout
from fedanswer.importers.fields import build_document
from fedanswer.importers.markings import is_sar_path
from fedanswer.importers.source import Rows, Source
from fedanswer.importers.tables import MAX_HEADER_ROW

_MAX_PREFIX_LENGTH = 200


def read_rows(source: Source) -> Rows:
    yield build_file_document(source, source.read_text(MAX_DOCUMENT_LENGTH))


def build_file_document(source: Source, text: str) -> Document:
    is_sar = not source.options.default_type and is_sar_path(source.path)
    fields = {"text": text.strip(), "type": "sar" if is_sar else None}
    return build_document(fields, source.options, get_id_prefix(source))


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


def get_id_prefix(source: Source) -> str:
    """Return the file's stem, which alone is no ID: many directories have a `notes.txt`."""
    return "".join(filter(str.isprintable, PurePath(source.path).stem))[:_MAX_PREFIX_LENGTH]
