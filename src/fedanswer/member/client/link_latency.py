"""Tell a rise of a link's latency from the queue that the client's own calls form. Sans-IO."""

import math

from fedanswer.member.client.window import MAX_LINK_BACKLOG_S

MIN_LATENCY_RATIO = 0.75  # Halving the calls in flight would leave 0.5 of their own queue.


class LatencyFilter:
    """A backlog that stays after the number of calls in flight is halved counts as latency."""

    def __init__(self) -> None:
        self._latency_s = 0.0
        self._backlogged_since_s = math.inf
        self._reference_count, self._reference_backlog_s = 0, 0.0

    def subtract_latency(
        self, backlog_s: float, in_flight_count: int, sent_at_s: float, now_s: float
    ) -> float:
        """Record a response, and return the part of `backlog_s` that fewer calls may remove.

        `in_flight_count` is the number of calls at `sent_at_s`. A request from before the backlog
        is no evidence of latency, because the rest of its burst may have overtaken it.
        """
        self._latency_s = min(self._latency_s, backlog_s)
        if backlog_s - self._latency_s <= MAX_LINK_BACKLOG_S:
            self._backlogged_since_s, self._reference_count = math.inf, 0
            return backlog_s - self._latency_s
        self._backlogged_since_s = min(self._backlogged_since_s, now_s)
        is_halved = in_flight_count <= math.ceil(self._reference_count / 2)
        is_halved &= sent_at_s >= self._backlogged_since_s
        if is_halved and backlog_s >= MIN_LATENCY_RATIO * self._reference_backlog_s:
            self._latency_s = backlog_s
        elif is_halved or in_flight_count >= self._reference_count:
            self._reference_count, self._reference_backlog_s = in_flight_count, backlog_s
        return backlog_s - self._latency_s
