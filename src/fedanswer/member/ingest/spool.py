"""Holds the changes that an import may apply only once it has read all of its input."""

import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import IO

import msgspec

from fedanswer.common.protocol.document import Document
from fedanswer.member.silo.admin.messages import MAX_BATCH_DOCUMENTS, TARGET_BATCH_BYTES

_SIZE_BYTES = 4
_decode_document = msgspec.msgpack.Decoder(Document).decode


class Spool:
    """A file in `directory` that has no name, so a crash leaves no text behind."""

    def __init__(self, directory: Path) -> None:
        self.change_count = 0
        self._directory = directory
        self._file: IO[bytes] | None = None

    def add_change(self, change: Document) -> None:
        self._file = self._file or tempfile.TemporaryFile(dir=self._directory)  # noqa: SIM115
        encoded = msgspec.msgpack.encode(change)
        self._file.write(len(encoded).to_bytes(_SIZE_BYTES) + encoded)
        self.change_count += 1

    def read_batches(self) -> Iterator[list[Document]]:
        if not self._file:
            return
        self._file.seek(0)
        batch, byte_count = [], 0
        while size := int.from_bytes(self._file.read(_SIZE_BYTES)):
            batch.append(_decode_document(self._file.read(size)))
            byte_count += size
            if byte_count >= TARGET_BATCH_BYTES or len(batch) == MAX_BATCH_DOCUMENTS:
                yield batch
                batch, byte_count = [], 0
        if batch:
            yield batch

    def close(self) -> None:
        if self._file:
            self._file.close()
