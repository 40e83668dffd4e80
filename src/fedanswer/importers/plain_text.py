"""Plain text: one document per file."""

from pathlib import PurePath

from fedanswer.common.protocol.document import MAX_DOCUMENT_LENGTH, Document
from fedanswer.importers.columns import find_layout
from fedanswer.importers.fields import build_document
from fedanswer.importers.source import Rows, Source
from fedanswer.importers.tables import MAX_HEADER_ROW

_MAX_PREFIX_LENGTH = 200


def read_rows(source: Source) -> Rows:
    yield build_file_document(source, source.read_text(MAX_DOCUMENT_LENGTH))


def build_file_document(source: Source, text: str) -> Document:
    return build_document({"text": text.strip()}, source.options, get_id_prefix(source))


def is_table(source: Source) -> bool:
    """Return whether a text file has a tab-delimited header, as a spreadsheet saves it.

    As one document, its rows would lose their IDs and their types.
    """
    lines = source.first_bytes.decode(source.encoding, "replace").splitlines()
    for line in lines[:MAX_HEADER_ROW]:
        cells = line.strip().split("\t")
        # Two cells with one field name are a label and its value.
        if len(find_layout(cells, source.options.column_map).indexes) + (len(cells) > 2) > 1:
            return True
    return False


def get_id_prefix(source: Source) -> str:
    """Return the file's stem, which alone is no ID: many directories have a `notes.txt`."""
    return "".join(filter(str.isprintable, PurePath(source.path).stem))[:_MAX_PREFIX_LENGTH]
