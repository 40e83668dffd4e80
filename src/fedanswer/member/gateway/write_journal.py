"""The database's failed writes, in space that was allocated before the disk became full."""

import os
from contextlib import suppress
from pathlib import Path

import msgspec

from fedanswer.common.config import PRIVATE_MODE
from fedanswer.common.logs import log_error
from fedanswer.common.protocol.encoding import LENGTH_BYTES

RESERVED_BYTES = 2**21  # Half is for about 2,000 answers, and half for the requests in progress.

Entry = tuple[str, list[object]]  # A queue, and a statement's text and parameters.


class WriteJournal:
    """Its methods block, and only log an OSError. Each entry has a length, and zeros follow all."""

    def __init__(self, path: Path) -> None:
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, PRIVATE_MODE)
        self._size, self._has_lost_entry = 0, False
        self.entries: list[Entry] = []  # Those of the previous process.
        content = path.read_bytes()
        with suppress(msgspec.DecodeError):  # The zeros, or an entry that a crash cut off.
            while True:
                start = self._size + LENGTH_BYTES
                end = start + int.from_bytes(content[self._size : start])
                self.entries.append(msgspec.msgpack.decode(content[start:end], type=Entry))
                self._size = end
        if len(content) < RESERVED_BYTES:
            self._write_bytes(bytes(RESERVED_BYTES - len(content)), len(content))

    @property
    def is_full(self) -> bool:
        return self._has_lost_entry or self._size > RESERVED_BYTES // 2

    def append_entry(self, entry: Entry) -> None:
        content = msgspec.msgpack.encode(entry)
        if self._write_bytes(len(content).to_bytes(LENGTH_BYTES) + content, self._size):
            self._size += LENGTH_BYTES + len(content)
        else:
            self._has_lost_entry = True

    def clear_entries(self) -> None:
        self._has_lost_entry = False
        if self._size and self._write_bytes(bytes(self._size), 0):
            self._size = 0

    def close(self) -> None:
        os.close(self._descriptor)

    def _write_bytes(self, content: bytes, offset: int) -> bool:
        try:
            written_count = os.pwrite(self._descriptor, content, offset)
            os.fsync(self._descriptor)
        except OSError as error:
            log_error("write_journal_failed", error)
            return False
        return written_count == len(content)
