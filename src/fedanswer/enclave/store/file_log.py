"""The store's log in plain files: append-only segments, one snapshot and one reserved frame.

A frame is a marker, the body's length, its checksum and the body. The marker is random per segment
and is part of the file name. Replay searches for it after a torn or corrupt frame, and no member
knows it, so no payload can imitate a frame. Each boot starts a new segment and leaves the old ones
untouched.
"""

import errno
import mmap
import os
import re
import struct
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from fedanswer.common.config import sync_directory
from fedanswer.common.errors import ProtocolError
from fedanswer.common.logs import log_event
from fedanswer.common.protocol.encoding import Buffer, decode_message, encode_message

SEGMENT_BYTES = 2**30
MAX_OPEN_SEGMENTS = 64
SNAPSHOT_NAME = "snapshot.v2"
RETAINED_PREFIX = "retained-"
RESERVED_NAME = "reserved.v1"

_MARKER_BYTES = 8
_HEADER = struct.Struct(f">{_MARKER_BYTES}sII")
_CHECKSUM_SEED = 1  # Nonzero, so that a run of zero bytes is not a valid frame.
_SEGMENT_PATTERN = r"(\d{10})-([0-9a-f]{16})\.log\.v1"
_POSITIONS_PER_SEGMENT = 2**32
_MAX_BODY_BYTES = 2**23
_MAX_FOLIO_BYTES = 2**21  # The kernel keeps a cached unit that a range covers only in part.
_SCAN_STEP_BYTES = 2**19  # Fits the CPU's cache.
_RESERVED_FRAME_BYTES = 4096
_RESERVED_OFFSETS = (0, _RESERVED_FRAME_BYTES)  # A torn write leaves one of two copies intact.


class _SnapshotFile(msgspec.Struct, array_like=True):
    """`segment_sizes` has the number of bytes that `body` covers, by file name."""

    segment_sizes: dict[str, int]
    body: bytes


def _encode_header(marker: bytes, body: bytes) -> bytes:
    return _HEADER.pack(marker, len(body), zlib.crc32(body, _CHECKSUM_SEED))


def _read_body(descriptor: int, offset: int, max_bytes: int = _MAX_BODY_BYTES) -> bytes | None:
    with suppress(struct.error):
        _, length, checksum = _HEADER.unpack(os.pread(descriptor, _HEADER.size, offset))
        body = os.pread(descriptor, min(length, max_bytes), offset + _HEADER.size)
        if zlib.crc32(body, _CHECKSUM_SEED) == checksum:
            return body
    return None


def _check_frames(
    content: bytes, marker: bytes, position: int
) -> tuple[list[tuple[int, Buffer]], int]:
    """Return the intact frames that start `content`, which is at `position`, and the offset of
    the next frame that could be intact. That may be incomplete, or beyond `content`.
    """
    view, offset, frames = memoryview(content), 0, list[tuple[int, Buffer]]()
    while (start := offset + _HEADER.size) <= len(view):
        _, length, checksum = _HEADER.unpack_from(view, offset)
        if offset and start + length > len(view):
            break
        if zlib.crc32(body := view[start : start + length], _CHECKSUM_SEED) != checksum:
            found = content.find(marker, offset + 1)
            return frames, found if found > 0 else len(view)
        frames.append((position + offset, body))
        offset = start + length
    return frames, offset or _HEADER.size


class FileLog:
    """Implements `storage.Log`. `directory` is never resolved to an absolute path."""

    def __init__(
        self, directory: Path, segment_bytes: int = SEGMENT_BYTES, prefix: str = ""
    ) -> None:
        self.segment_bytes = segment_bytes
        self.handle_deletion: Callable[[], None] = lambda: None  # Of the active segment's file.
        self._directory, self._prefix = directory, prefix
        self._snapshot_path = directory / (prefix + SNAPSHOT_NAME)
        self._reserved_path = directory / (prefix + RESERVED_NAME)
        paths = sorted(directory.iterdir())
        matches = (re.fullmatch(prefix + _SEGMENT_PATTERN, path.name) for path in paths)
        self._markers = {int(match[1]): bytes.fromhex(match[2]) for match in matches if match}
        self._sizes = {number: self._get_path(number).stat().st_size for number in self._markers}
        self._readers: dict[int, int] = {}
        self._writer: int | None = None
        self._buffers: list[bytes] = []
        self._staged_bytes = 0
        self._start_segment()

    def stage_frame(self, body: bytes) -> int:
        offset = self._sizes[self._active] + self._staged_bytes
        self._buffers += _encode_header(self._markers[self._active], body), body
        self._staged_bytes += _HEADER.size + len(body)
        return self._active * _POSITIONS_PER_SEGMENT + offset

    def discard_frames(self) -> None:
        self._buffers.clear()
        self._staged_bytes = 0

    def sync_frames(self) -> None:
        if not self._buffers:
            return
        content = memoryview(b"".join(self._buffers))
        self.discard_frames()
        if self._writer is None:
            self._writer = os.open(self._get_path(self._active), os.O_WRONLY | os.O_CREAT, 0o644)
        # A failed sync may leave pages marked clean that are not on the disk. The size advances
        # only on success, so the next commit writes those pages again.
        end = self._sizes[self._active] + len(content)
        while content:
            content = content[os.pwrite(self._writer, content, end - len(content)) :]
        os.fdatasync(self._writer)
        if os.fstat(self._writer).st_nlink == 0:
            log_event("log_file_missing", file=self._get_path(self._active).name)
            self._start_segment()
            self.handle_deletion()
            raise OSError(errno.ENOENT, "The active segment was deleted")
        if self._sizes[self._active] == 0:
            sync_directory(self._directory)
        self._sizes[self._active] = end
        if end >= self.segment_bytes:
            self._start_segment()

    def read_frame(self, position: int) -> Buffer | None:
        number, offset = divmod(position, _POSITIONS_PER_SEGMENT)
        try:
            return _read_body(self._open_segment(number), offset)
        except (KeyError, FileNotFoundError):
            return None

    def write_snapshot(self, body: bytes) -> None:
        content = encode_message(_SnapshotFile(self._get_segment_sizes(), body))
        temporary_path = Path(f"{self._snapshot_path}.new")
        # The rename needs no sync, because the previous snapshot stays valid.
        with temporary_path.open("wb") as file:
            file.write(_encode_header(b"", content) + content)
            file.flush()
            os.fdatasync(file)
        temporary_path.replace(self._snapshot_path)

    def write_reserved_frame(self, body: bytes) -> None:
        content = (_encode_header(b"", body) + body).ljust(_RESERVED_FRAME_BYTES, b"\0")
        descriptor = os.open(self._reserved_path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o644)
        try:
            for offset in _RESERVED_OFFSETS:
                if os.pwrite(descriptor, content, offset) < len(content):
                    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        finally:
            os.close(descriptor)
        sync_directory(self._directory)

    def replay_frames(self) -> Iterator[tuple[int, Buffer]]:
        with suppress(FileNotFoundError), self._reserved_path.open("rb") as file:
            bodies = [_read_body(file.fileno(), offset) for offset in _RESERVED_OFFSETS]
            yield from ((0, body) for body in bodies if body)
        snapshot = self._read_snapshot()
        if snapshot:
            yield 0, snapshot.body
        for number, size in self._sizes.items():
            start = snapshot.segment_sizes.get(self._get_path(number).name, 0) if snapshot else 0
            if start < size:
                self._drop_cached_pages(number, start)
                yield from self.scan_segment(number, start)

    def scan_segment(self, number: int, offset: int = 0) -> Iterator[tuple[int, Buffer]]:
        """Yield the intact frames of a sealed segment. Any thread may run this."""
        with self._get_path(number).open("rb") as file:
            end = min(self._sizes[number], os.fstat(file.fileno()).st_size)
            while 0 <= offset < end:
                body = _read_body(file.fileno(), offset)
                if body is None:
                    with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
                        offset = content.find(self._markers[number], offset + 1)
                else:
                    yield number * _POSITIONS_PER_SEGMENT + offset, body
                    offset += _HEADER.size + len(body)

    def iterate_intact_frames(self) -> Iterator[list[tuple[int, Buffer]]]:
        for number, marker, size in [(n, self._markers[n], s) for n, s in self._sizes.items()]:
            offset = 0
            with suppress(OSError, KeyError, struct.error):  # The rest counts as damaged.
                while offset < size:
                    descriptor = self._open_segment(number)  # A new segment closes it.
                    length = _HEADER.unpack(os.pread(descriptor, _HEADER.size, offset))[1]
                    step = max(_SCAN_STEP_BYTES, _HEADER.size + min(length, _MAX_BODY_BYTES))
                    content = os.pread(descriptor, min(step, size - offset), offset)
                    position = number * _POSITIONS_PER_SEGMENT + offset
                    frames, next_offset = _check_frames(content, marker, position)
                    yield frames
                    offset += next_offset

    def find_expired(self, max_age_s: float, max_bytes: int) -> int | None:
        """Return the oldest sealed segment's number, if it is missing or a limit is exceeded."""
        if self._sizes[self._active] and time.time() - self._started_at_s > max(max_age_s / 4, 1):
            self._start_segment()
        if (oldest := min(self._sizes)) == self._active:
            return None
        try:
            age_s = time.time() - self._get_path(oldest).stat().st_mtime
        except FileNotFoundError:
            return oldest
        return oldest if age_s >= max_age_s or sum(self._sizes.values()) > max_bytes else None

    def detach_segment(self, number: int) -> Path:
        """Return a closed file's path, which another thread can delete without blocking commits."""
        self.close()
        path = self._get_path(number)
        del self._markers[number], self._sizes[number]
        return path

    def close(self) -> None:
        while self._readers:
            os.close(self._readers.popitem()[1])
        if self._writer is not None:
            descriptor, self._writer = self._writer, None
            os.close(descriptor)

    def _get_path(self, number: int) -> Path:
        return self._directory / f"{self._prefix}{number:010}-{self._markers[number].hex()}.log.v1"

    def _get_segment_sizes(self) -> dict[str, int]:
        return {self._get_path(number).name: size for number, size in self._sizes.items() if size}

    def _start_segment(self) -> None:
        """Choose the next segment. Its file is created by the first commit."""
        self.close()
        self._active = max(self._markers, default=0) + 1
        self._markers[self._active] = os.urandom(_MARKER_BYTES)
        self._sizes[self._active], self._started_at_s = 0, time.time()

    def _open_segment(self, number: int) -> int:
        if number not in self._readers:
            if len(self._readers) >= MAX_OPEN_SEGMENTS:
                os.close(self._readers.pop(next(iter(self._readers))))
            self._readers[number] = os.open(self._get_path(number), os.O_RDONLY)
        return self._readers[number]

    def _read_snapshot(self) -> _SnapshotFile | None:
        """Return the snapshot, unless it is corrupt or covers bytes that the segments lack."""
        with suppress(OSError, ProtocolError), self._snapshot_path.open("rb") as file:
            content = _read_body(file.fileno(), 0, os.fstat(file.fileno()).st_size)
            snapshot = decode_message(content or b"", _SnapshotFile)
            sizes = self._get_segment_sizes()
            covered, oldest = snapshot.segment_sizes.items(), min(sizes, default="")
            # Archiving deletes the oldest segments.
            if all(name < oldest or 0 <= size <= sizes.get(name, 0) for name, size in covered):
                return snapshot
        return None

    def _drop_cached_pages(self, number: int, offset: int) -> None:
        # The previous process may have crashed before its sync. If that sync failed instead, the
        # page cache holds frames that the disk lacks.
        os.fdatasync(descriptor := self._open_segment(number))
        os.posix_fadvise(descriptor, offset - offset % _MAX_FOLIO_BYTES, 0, os.POSIX_FADV_DONTNEED)
