"""Detects changes of files without reading them, and caches their digests."""

import os
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache
from pathlib import Path

from xxhash import xxh3_128_digest

from fedanswer.common.errors import FedanswerError

DIGEST_LIFETIME_S = 86_400  # A disk can alter a file without changing its stamp.
MAX_CACHED_DIGESTS = 2**17

Stamp = tuple[int, int, int] | None


def read_stamp(path: Path) -> Stamp:
    """Return a value that changes with each write to `path`, or None if it does not exist."""
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_size, status.st_ctime_ns


def compute_content_digest(content: bytes) -> bytes:
    """Ignores trailing zeros, with which only the writer of a log extends its file."""
    return xxh3_128_digest(content.rstrip(b"\0"))


@lru_cache(MAX_CACHED_DIGESTS)
def _read_digest(path: Path, _stamp: Stamp, _period: float) -> bytes:
    return compute_content_digest(path.read_bytes())


def compute_file_digest(path: Path) -> bytes:
    return _read_digest(path, read_stamp(path), time.monotonic() // DIGEST_LIFETIME_S)


def compute_range_digest(path: Path, start: int, end: int) -> bytes:
    """Read the disk, and not the page cache. A missing file counts as empty."""
    with suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), start, end - start, os.POSIX_FADV_DONTNEED)
        return compute_content_digest(os.pread(file.fileno(), end - start, start))
    return compute_content_digest(b"")


class FileStamps:
    """The stamps of the files that one session has reported or written. Thread-safe.

    Methods raise FedanswerError if another writer has changed or deleted such a file.
    """

    def __init__(self) -> None:
        self._stamps: dict[Path, Stamp] = {}
        self._locks: dict[Path, threading.Lock] = {}  # A catch-up's write delays no release.

    @contextmanager
    def track_file(self, path: Path) -> Iterator[None]:
        """Record the stamp that `path` has after the block, which may write to it."""
        with self._locks.setdefault(path, threading.Lock()):
            if self._stamps.get(path, stamp := read_stamp(path)) != stamp:
                raise FedanswerError("storage_failed", f"{path} was modified or deleted")
            yield
            self._stamps[path] = read_stamp(path)

    def track_files(self, paths: Iterable[Path]) -> None:
        for path in paths:
            with self.track_file(path):
                pass

    def check_files(self) -> None:
        stamps = self._stamps.copy().items()
        # Only a check under its lock counts, since the session may be writing to a file.
        self.track_files(path for path, stamp in stamps if read_stamp(path) != stamp)

    def untrack_file(self, path: Path) -> None:
        self._stamps.pop(path, None)
