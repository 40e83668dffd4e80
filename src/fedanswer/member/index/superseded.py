"""The rows that a later import has replaced, in files that an upgrade asks to import again.

While a document is outdated, an import skips these rows, so that it reverts no correction.
"""

from pathlib import Path

import msgspec
from xxhash import xxh3_64_intdigest

from fedanswer.common.config import PRIVATE_MODE, write_file
from fedanswer.common.protocol.document import Document

FILE_NAME = "superseded"


def compute_row_key(document: Document) -> int:
    """Other fields depend on the import's options."""
    fields = document.id, document.text, document.is_restricted
    return xxh3_64_intdigest(msgspec.msgpack.encode(fields))


def write_row_keys(collection_directory: Path, keys: set[int]) -> None:
    write_file(collection_directory / FILE_NAME, msgspec.msgpack.encode(keys), PRIVATE_MODE)


def read_row_keys(collection_directory: Path) -> set[int]:
    path = collection_directory / FILE_NAME
    return msgspec.msgpack.decode(path.read_bytes(), type=set[int]) if path.exists() else set()
