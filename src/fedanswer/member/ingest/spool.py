"""Holds the changes that an import may apply only once it has read all of its input."""

import os
import tempfile
from array import array
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import IO

import msgspec

from fedanswer.common.protocol.document import Document
from fedanswer.member.silo.admin.messages import MAX_BATCH_DOCUMENTS, TARGET_BATCH_BYTES

_decode_document = msgspec.msgpack.Decoder(Document).decode


class Spool:
    """A file in `directory` that has no name, so a crash leaves no text behind."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._file: IO[bytes] | None = None
        self._offsets = array("q", [0])

    def add_change(self, change: Document) -> int:
        return self.add_encoded(msgspec.msgpack.encode(change))

    def add_encoded(self, encoded: bytes) -> int:
        """Return the index of the new item."""
        self._file = self._file or tempfile.TemporaryFile(dir=self._directory)  # noqa: SIM115
        self._offsets.append(self._offsets[-1] + self._file.write(encoded))
        return len(self._offsets) - 2

    def read_encoded(self, index: int) -> bytes:
        assert self._file
        self._file.flush()
        start, stop = self._offsets[index : index + 2]
        return os.pread(self._file.fileno(), stop - start, start)

    def read_changes(self, indexes: Iterable[int]) -> list[Document]:
        return list(map(_decode_document, map(self.read_encoded, indexes)))

    def split_indexes(self, indexes: Iterable[int]) -> Iterator[list[int]]:
        """Yield the indexes of each batch."""
        batch, byte_count, offsets = [], 0, self._offsets
        for index in indexes:
            batch.append(index)
            byte_count += offsets[index + 1] - offsets[index]
            if byte_count >= TARGET_BATCH_BYTES or len(batch) == MAX_BATCH_DOCUMENTS:
                yield batch
                batch, byte_count = [], 0
        if batch:
            yield batch

    def read_batches(self, indexes: Iterable[int]) -> Iterator[list[Document]]:
        return map(self.read_changes, self.split_indexes(indexes))

    def close(self) -> None:
        if self._file:
            self._file.close()
