"""Tells with one system call, whatever their number, that no mapped segment can have changed."""

import ctypes
import math
import os
import struct
import threading
import time
from pathlib import Path

from fedanswer.common.logs import log_event

# inotify reports a write when it ends, and readers see it sooner. So an open starts polling too.
POLLING_DURATION_S = 10.0

_IN_MODIFY, _IN_CLOSE_WRITE, _IN_OPEN, _IN_IGNORED = 0x2, 0x8, 0x20, 0x8000
_EVENT = struct.Struct("4xI8x")  # The mask of an event, which for a file has no name.
_NO_DESCRIPTOR = -1
# These calls keep the GIL. Taking it back cost far more than the calls (journal/silo-cores.md).
_libc = ctypes.PyDLL(None, use_errno=True)


class FileWatcher:
    """An inotify instance. The kernel removes the watch of a deleted file. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._descriptor = _NO_DESCRIPTOR
        self._events = ctypes.create_string_buffer(64 * _EVENT.size)
        self._polled_until_s = -math.inf

    def add_file(self, path: Path) -> None:
        """Watch a file that this process has opened for the last time."""
        with self._lock:
            if self._polled_until_s == math.inf:
                return
            if self._descriptor == _NO_DESCRIPTOR:
                self._descriptor = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
            mask = _IN_OPEN | _IN_MODIFY | _IN_CLOSE_WRITE
            if (
                self._descriptor == _NO_DESCRIPTOR
                or _libc.inotify_add_watch(self._descriptor, bytes(path), mask) < 0
            ):
                log_event("inotify_unavailable", reason=os.strerror(ctypes.get_errno()))
                self._polled_until_s = math.inf

    def require_polling(self) -> None:
        """Make `needs_polling` true from now on."""
        with self._lock:
            self._polled_until_s = math.inf

    def needs_polling(self) -> bool:
        """Return whether the caller must check each file, because a process has used one."""
        with self._lock:
            while self._descriptor != _NO_DESCRIPTOR:
                size = _libc.read(self._descriptor, self._events, len(self._events))
                if size <= 0:
                    break
                if set(_EVENT.iter_unpack(self._events.raw[:size])) != {(_IN_IGNORED,)}:
                    end_s = time.monotonic() + POLLING_DURATION_S
                    self._polled_until_s = max(self._polled_until_s, end_s)
                    return True
            return time.monotonic() < self._polled_until_s

    def close(self) -> None:
        with self._lock:
            if self._descriptor != _NO_DESCRIPTOR:
                os.close(self._descriptor)
            self._descriptor, self._polled_until_s = _NO_DESCRIPTOR, math.inf
