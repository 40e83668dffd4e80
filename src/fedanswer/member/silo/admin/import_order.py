"""Orders a new import after those whose clients have already failed or been interrupted."""

import select
import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager


class ImportOrder:
    """An abandoned import still commits the batches that it received. Thread-safe."""

    def __init__(self) -> None:
        self._connections: set[socket.socket] = set()
        self._condition = threading.Condition()

    @contextmanager
    def admit_import(self, connection: socket.socket) -> Iterator[None]:
        """Wait for the abandoned imports. Raises ConnectionError if this is one already."""
        with self._condition:
            abandoned = set(filter(_is_disconnected, self._connections))
            self._condition.wait_for(lambda: abandoned.isdisjoint(self._connections))
            if _is_disconnected(connection):  # A later import may have been admitted.
                raise ConnectionAbortedError("The client disconnected before its import began")
            self._connections.add(connection)
        try:
            yield
        finally:
            with self._condition:
                self._connections.remove(connection)
                self._condition.notify_all()


def _is_disconnected(connection: socket.socket) -> bool:
    """Unlike a read, this also sees a disconnection that follows unread data."""
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))
