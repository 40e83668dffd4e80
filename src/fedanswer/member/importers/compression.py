"""Streams of decompressed bytes, and their second reading."""

import copy
import gzip
import io
import shutil
import tempfile
import zipfile
import zlib
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import BinaryIO, cast

from fedanswer.member.importers.source import ExpansionBudget, InputError

_DEFLATE64 = 9
_ENCRYPTED_FLAG = 1
_MAX_PRECHECKED_BYTES = 2**21
_CHUNK_BYTES = 2**16


class _ChunkStream(io.RawIOBase):
    def __init__(self, chunks: Iterator[bytes]) -> None:
        self._chunks, self._remainder = filter(None, chunks), memoryview(b"")

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        chunk = self._remainder or memoryview(next(self._chunks, b""))
        size = min(len(buffer), len(chunk))
        buffer[:size], self._remainder = chunk[:size], chunk[size:]
        return size


def open_gzip(stream: BinaryIO, budget: ExpansionBudget) -> BinaryIO:
    def read_chunks(budget: ExpansionBudget) -> Iterator[bytes]:
        with gzip.open(stream) as file:
            while chunk := file.read(_CHUNK_BYTES):
                budget.charge_bytes(len(chunk))
                yield chunk

    if stream.seekable():  # A small file is refused before its first document, or not at all.
        start = stream.tell()
        is_small = len(stream.read(_MAX_PRECHECKED_BYTES)) < _MAX_PRECHECKED_BYTES
        stream.seek(start)
        with suppress(OSError, EOFError, zlib.error):  # The rows before the damage are valid.
            deque(read_chunks(copy.copy(budget)) if is_small else (), 0)
        stream.seek(start)
    return io.BufferedReader(_ChunkStream(read_chunks(budget)))


@contextmanager
def spool_stream(stream: BinaryIO) -> Iterator[BinaryIO]:
    """Yield a seekable copy of `stream`, in an unlinked temporary file."""
    with tempfile.TemporaryFile() as file:
        shutil.copyfileobj(stream, file)
        file.seek(0)
        yield file


def reread_content(
    stream: BinaryIO, is_gzip: bool, budget: ExpansionBudget, report_failure: Callable[[], object]
) -> BinaryIO:
    """Return the content from its start, as far as any damage.

    Reading it to its end restores the position of `stream`.
    """

    def read_chunks() -> Iterator[bytes]:
        position = stream.tell()
        try:
            stream.seek(0)
            content = open_gzip(stream, copy.copy(budget)) if is_gzip else stream
            yield from iter(partial(content.read1, _CHUNK_BYTES), b"")  # type: ignore[attr-defined]
        except (OSError, EOFError, zlib.error, zipfile.BadZipFile):  # The reader names the cause.
            report_failure()
        stream.seek(position)

    return io.BufferedReader(_ChunkStream(read_chunks()))


def open_zip_member(archive: zipfile.ZipFile, member: zipfile.ZipInfo) -> BinaryIO:
    if member.flag_bits & _ENCRYPTED_FLAG:
        raise InputError("encrypted_file", "the file is encrypted; remove its password")
    if member.compress_type == _DEFLATE64:  # Windows Explorer uses it for large archives.
        return io.BufferedReader(_ChunkStream(_inflate_member(archive, member)))
    try:
        return io.BufferedReader(cast(io.RawIOBase, archive.open(member)))
    except NotImplementedError:
        cause = f"compression_method={member.compress_type} is not supported; use Deflate"
        raise InputError("unsupported_format", cause) from None


def _inflate_member(archive: zipfile.ZipFile, member: zipfile.ZipInfo) -> Iterator[bytes]:
    from stream_inflate import stream_inflate64  # type: ignore[import-untyped]

    stored = copy.copy(member)  # `zipfile` returns this one's bytes as they are, unchecked.
    stored.compress_type, stored.file_size = zipfile.ZIP_STORED, member.compress_size
    del stored.CRC
    size = checksum = 0
    with archive.open(stored) as file:
        for chunk in stream_inflate64()[0](iter(partial(file.read, _CHUNK_BYTES), b"")):
            size, checksum = size + len(chunk), zlib.crc32(chunk, checksum)
            if size > member.file_size:
                break
            yield chunk
    if (size, checksum) != (member.file_size, member.CRC):
        raise zipfile.BadZipFile
