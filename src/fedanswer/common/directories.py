"""Operations on open directories."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


def get_descriptor_path(descriptor: int) -> Path:
    """Return a short path to an open file that needs no permission on its ancestors."""
    return Path(f"/proc/self/fd/{descriptor}")


@contextmanager
def open_directory(directory: Path) -> Iterator[Path]:
    """Yield a short alias of `directory`, which no later rename or mount redirects."""
    descriptor = os.open(directory, os.O_PATH | os.O_DIRECTORY)
    try:
        yield get_descriptor_path(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def shorten_socket_path(socket_file: Path) -> Iterator[str]:
    """Yield an alias of `socket_file` that fits the 107 bytes of a UNIX socket address."""
    with open_directory(socket_file.parent) as alias:
        yield str(alias / socket_file.name)


@contextmanager
def lock_directory(directory: Path, operation: int = fcntl.LOCK_EX) -> Iterator[int]:
    """Hold the flock `operation` on `directory`, and yield the locked descriptor."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, operation)
        yield descriptor
    finally:
        os.close(descriptor)
