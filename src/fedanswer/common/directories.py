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
def shorten_socket_path(socket_file: Path) -> Iterator[str]:
    """Yield an alias of `socket_file` that fits the 107 bytes of a UNIX socket address."""
    descriptor = os.open(socket_file.parent, os.O_PATH | os.O_DIRECTORY)
    try:
        yield str(get_descriptor_path(descriptor) / socket_file.name)
    finally:
        os.close(descriptor)


@contextmanager
def lock_directory(directory: Path, operation: int = fcntl.LOCK_EX) -> Iterator[int]:
    """Hold the flock `operation` on `directory`, and yield the locked descriptor."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, operation)
        yield descriptor
    finally:
        os.close(descriptor)
