"""The locks that a running silo holds on its directories."""

import fcntl
import os
import struct
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from fedanswer.common.config import create_directory
from fedanswer.common.directories import lock_directory
from fedanswer.common.errors import FedanswerError

_LOCK = struct.Struct("hhqqi0q")  # struct flock: type, whence, start, length and PID.


@contextmanager
def lock_data_directory(directory: Path) -> Iterator[None]:
    """Lock `directory` and make it private, or raise FedanswerError if a silo uses it."""
    create_directory(directory)
    with ExitStack() as stack:
        try:
            stack.enter_context(lock_directory(directory, fcntl.LOCK_EX | fcntl.LOCK_NB))
        except BlockingIOError:
            message = (
                f"Another process uses data_directory={directory}. Stop it, or give a standby its "
                "own copy with --data-directory"
            )
            raise FedanswerError("silo_running", message) from None
        directory.chmod(0o700)
        yield


class ServingLock:
    """Shows commands that a silo of `trust_directory` runs, whatever happens to its files.

    It is a shared lock of an open file description, which flock calls on the directory ignore.
    """

    def __init__(self, trust_directory: Path) -> None:
        self._descriptor = os.open(trust_directory, os.O_RDONLY | os.O_DIRECTORY)

    def acquire(self) -> None:
        fcntl.fcntl(self._descriptor, fcntl.F_OFD_SETLK, _LOCK.pack(fcntl.F_RDLCK, 0, 0, 0, 0))

    def has_other_holder(self) -> bool:
        request = _LOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0)
        lock_type, *_ = _LOCK.unpack(fcntl.fcntl(self._descriptor, fcntl.F_OFD_GETLK, request))
        return bool(lock_type != fcntl.F_UNLCK)

    def close(self) -> None:
        os.close(self._descriptor)
