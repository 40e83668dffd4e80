"""Plain text: one document per file."""

from pathlib import PurePath

from fedanswer.common.protocol.document import MAX_DOCUMENT_LENGTH
from fedanswer.importers.fields import build_document
from fedanswer.importers.source import Rows, Source

_MAX_PREFIX_LENGTH = 200


def read_rows(source: Source) -> Rows:
    text = source.read_text(MAX_DOCUMENT_LENGTH).strip()
    yield build_document({"text": text}, source.options, get_id_prefix(source))


def get_id_prefix(source: Source) -> str:
    """Return the file's stem, which alone is no ID: many directories have a `notes.txt`."""
    return "".join(filter(str.isprintable, PurePath(source.path).stem))[:_MAX_PREFIX_LENGTH]
