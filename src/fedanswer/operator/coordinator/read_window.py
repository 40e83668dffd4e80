"""Bounds the requests that an aggregator has yet to read, which it cannot prioritize. Sans-IO."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Generic, TypeVar

from fedanswer.common.fair_queue import FairQueue

T = TypeVar("T")

MIN_UNREAD_COUNT, MAX_UNREAD_COUNT = 8, 256
TARGET_ROUND_TRIP_S = 0.1
MAX_WAIT_S = 0.5


@dataclass(slots=True, eq=False)
class _Entry(Generic[T]):
    request: T
    received_at_s: float


class ReadWindow(Generic[T]):
    """A ping follows the requests on one connection, so its response proves that they were read.

    Beyond the window, requests wait here. Light ones get half of the turns, and clients take turns.
    Each client's limit of pending requests bounds the queue.
    """

    def __init__(self) -> None:
        self._queue = FairQueue[_Entry[T]]()
        self._size = MAX_UNREAD_COUNT // 4
        self._unread_count = self._pinged_count = 0

    @property
    def is_full(self) -> bool:
        return self._unread_count >= self._size

    def add_request(self, request: T, client: int, is_light: bool, now_s: float) -> bool:
        """Return whether `request` is to be sent at once. Otherwise it is queued."""
        if self._queue or self.is_full:
            path = "light" if is_light else "other", str(client)
            self._queue.add_item(_Entry(request, now_s), path)
            return False
        self._unread_count += 1
        return True

    def record_ping(self) -> None:
        self._pinged_count = self._unread_count

    def record_pong(self, round_trip_s: float) -> Iterator[T]:
        """Yield the requests to send now."""
        if self.is_full:
            factor = 0.75 if round_trip_s > TARGET_ROUND_TRIP_S else 1.25
            self._size = min(max(round(factor * self._size), MIN_UNREAD_COUNT), MAX_UNREAD_COUNT)
        self._unread_count -= self._pinged_count
        while self._queue and not self.is_full:
            self._unread_count += 1
            yield self._queue.pop_next().request

    def pop_excess(self, now_s: float) -> Iterator[T]:
        """Yield the requests to refuse."""
        queue = self._queue
        while queue and now_s > (oldest := next(iter(queue))).received_at_s + MAX_WAIT_S:
            yield queue.remove_item(oldest).request
