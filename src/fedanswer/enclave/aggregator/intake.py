"""Queue encrypted requests, so that decrypting a burst delays no ping, reply or answer."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.fanout import MAX_BATCH_QUERIES
from fedanswer.enclave.aggregator.admission import MAX_QUERY_COUNT, MAX_WAIT_S
from fedanswer.enclave.runtime import HostRequest

TIME_SLICE_S = 0.02
# A long queue absorbs a burst. Once it has overflowed, it would only delay answers and refusals.
OVERLOAD_WAIT_S = 0.25
OVERLOAD_HOLD_S = 2.0


class _Entry(NamedTuple):
    request: HostRequest
    received_at_s: float
    position: int  # At its arrival.


class Intake:
    """Passes each request and its monotonic arrival time to `handle_request`, in time slices."""

    def __init__(self, handle_request: Callable[[HostRequest, float], None]) -> None:
        self.requests: deque[_Entry] = deque()
        self._handle_request = handle_request
        self._overloaded_until_s = 0.0

    def get_oldest_arrival_s(self) -> float:
        return self.requests[0].received_at_s if self.requests else math.inf

    def is_full(self, now_s: float) -> bool:
        """Return whether to refuse a request that arrives at `now_s`."""
        max_wait_s = OVERLOAD_WAIT_S if now_s < self._overloaded_until_s else MAX_WAIT_S
        wait_s = now_s - self.get_oldest_arrival_s()
        if wait_s > OVERLOAD_WAIT_S:  # Predict the new request's wait from the oldest one's.
            wait_s *= max(1, len(self.requests) / (self.requests[0].position + MAX_BATCH_QUERIES))
        if is_full := len(self.requests) >= MAX_QUERY_COUNT or wait_s > max_wait_s:
            self._overloaded_until_s = now_s + OVERLOAD_HOLD_S
        return is_full

    def submit_request(self, request: HostRequest, now_s: float) -> None:
        if not self.requests:
            asyncio.get_running_loop().call_soon(self._run_slice)
        self.requests.append(_Entry(request, now_s, len(self.requests)))

    def _run_slice(self) -> None:
        end_s = time.monotonic() + TIME_SLICE_S
        try:
            while self.requests and time.monotonic() < end_s:
                request, received_at_s, _ = self.requests.popleft()
                try:
                    self._handle_request(request, received_at_s)
                except FedanswerError as error:
                    request.send_error(error)
        finally:
            if self.requests:
                asyncio.get_running_loop().call_soon(self._run_slice)
