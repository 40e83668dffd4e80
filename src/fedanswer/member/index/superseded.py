"""The rows that a later import has replaced, in files that an upgrade asks to import again.

While a document is outdated, an import of such a file skips them, and so reverts no correction.
"""

from pathlib import Path
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

from fedanswer.common.config import PRIVATE_MODE, write_file
from fedanswer.common.protocol.document import Document

FILE_NAME = "superseded"
TIME_FILE_NAME = "last-write-time"

KeysByPath = dict[str, set[int]]


class RowKeys(NamedTuple):
    """`text_key` omits the title and the time, which depend on the import's options.

    A row with the stored text is identified by `full_key`, so that a new title is not skipped.
    """

    text_key: int
    full_key: int


def compute_row_keys(document: Document) -> RowKeys:
    fields = document.id, document.text, document.is_restricted, document.type == "sar"
    details = document.type, document.title, document.created_at
    encoded = map(msgspec.msgpack.encode, (fields, fields + details))
    return RowKeys(*map(xxh3_64_intdigest, encoded))


def write_row_keys(collection_directory: Path, keys: KeysByPath) -> None:
    write_file(collection_directory / FILE_NAME, msgspec.msgpack.encode(keys), PRIVATE_MODE)


def write_last_write_time(collection_directory: Path, time_s: int) -> None:
    """Keep the time of an earlier release's last segment. A later file is none of its imports."""
    write_file(collection_directory / TIME_FILE_NAME, time_s.to_bytes(8), PRIVATE_MODE)


def read_last_write_time(collection_directory: Path) -> int:
    path = collection_directory / TIME_FILE_NAME
    return int.from_bytes(path.read_bytes()) if path.exists() else 0


def read_row_keys(collection_directory: Path, roots: list[Path]) -> set[int]:
    """Return the keys of the paths that hold the name of one of `roots`, which may have moved."""
    if not (path := collection_directory / FILE_NAME).exists():
        return set()
    names = {root.name for root in roots}
    return {
        key
        for name, keys in msgspec.msgpack.decode(path.read_bytes(), type=KeysByPath).items()
        if not names.isdisjoint(Path(name).parts)
        for key in keys
    }
