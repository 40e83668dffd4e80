"""Exclusive locks on directories. The kernel releases them when their process dies."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from fedanswer.config import PRIVATE_MODE
from fedanswer.errors import FedanswerError


@contextmanager
def lock_directory(directory: Path, flags: int = 0) -> Iterator[None]:
    """Create `directory` and hold an exclusive flock on a file in it."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor = os.open(directory / "lock", os.O_RDWR | os.O_CREAT, PRIVATE_MODE)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | flags)
        yield
    finally:
        os.close(descriptor)


@contextmanager
def lock_data_directory(directory: Path) -> Iterator[None]:
    """Lock `directory` and make it private, or raise FedanswerError if a silo uses it."""
    with ExitStack() as stack:
        try:
            stack.enter_context(lock_directory(directory, fcntl.LOCK_NB))
        except BlockingIOError:
            message = (
                f"Another process uses data_directory={directory}. Stop it, or give a standby its "
                "own copy with --data-directory"
            )
            raise FedanswerError("silo_running", message) from None
        directory.chmod(0o700)
        yield
