"""Queue encrypted requests, so that decrypting a burst delays no ping, reply or answer."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable

from fedanswer.enclave.aggregator.admission import MAX_QUERY_COUNT, MAX_WAIT_S
from fedanswer.enclave.runtime import HostRequest
from fedanswer.errors import FedanswerError

TIME_SLICE_S = 0.02


class Intake:
    """Passes each request and its monotonic arrival time to `handle_request`, in time slices."""

    def __init__(self, handle_request: Callable[[HostRequest, float], None]) -> None:
        self.requests: deque[tuple[HostRequest, float]] = deque()
        self._handle_request = handle_request

    def get_oldest_arrival_s(self) -> float:
        return self.requests[0][1] if self.requests else math.inf

    def is_full(self, now_s: float) -> bool:
        wait_s = now_s - self.get_oldest_arrival_s()
        return len(self.requests) >= MAX_QUERY_COUNT or wait_s > MAX_WAIT_S

    def submit_request(self, request: HostRequest, now_s: float) -> None:
        if not self.requests:
            asyncio.get_running_loop().call_soon(self._run_slice)
        self.requests.append((request, now_s))

    def _run_slice(self) -> None:
        end_s = time.monotonic() + TIME_SLICE_S
        try:
            while self.requests and time.monotonic() < end_s:
                request, received_at_s = self.requests.popleft()
                try:
                    self._handle_request(request, received_at_s)
                except FedanswerError as error:
                    request.send_error(error)
        finally:
            if self.requests:
                asyncio.get_running_loop().call_soon(self._run_slice)
