"""The lock that gives one process the use of a data directory."""

import fcntl
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from fedanswer.common.config import create_directory
from fedanswer.common.directories import lock_directory
from fedanswer.common.errors import FedanswerError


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
