"""Runs the requests that anyone can send in a bounded share of the event loop."""

import asyncio
import time
from collections.abc import Callable
from typing import Generic, TypeVar

from fedanswer.common.fair_queue import FairQueue
from fedanswer.common.work_pacer import WorkBudget

T = TypeVar("T")

MAX_QUEUED_BYTES = 64 * 2**20
BYTES_PER_COST_UNIT = 8 * 1024


class RequestPacer(Generic[T]):
    """`handle_request` returns True if a request proved its credential, and is not charged then.

    Once the budget is spent, requests wait, and their senders take turns. A full queue calls
    `refuse_request` for the oldest request of the sender that has the most.
    """

    def __init__(
        self, handle_request: Callable[[T], bool | None], refuse_request: Callable[[T], None]
    ) -> None:
        self._handle_request, self._refuse_request = handle_request, refuse_request
        self._budget = WorkBudget()
        self._queue = FairQueue[T]()
        self._timer: asyncio.TimerHandle | None = None

    def add_request(self, request: T, sender: tuple[str, ...], size: int) -> None:
        self._queue.add_item(request, ("", *sender), 1 + size // BYTES_PER_COST_UNIT)
        while self._queue.cost * BYTES_PER_COST_UNIT > MAX_QUEUED_BYTES:
            self._refuse_request(self._queue.pop_excess(""))
        if not self._timer:
            self._run_next()

    def _run_next(self) -> None:
        self._timer, now_s, start_cpu_s = None, time.monotonic(), time.thread_time()
        try:
            is_due = self._queue and now_s >= self._budget.next_start_s
            if is_due and not self._handle_request(self._queue.pop_next()):
                self._budget.charge_work(now_s, time.thread_time() - start_cpu_s)
        finally:
            if self._queue:
                delay_s = max(self._budget.next_start_s - time.monotonic(), 0)
                self._timer = asyncio.get_running_loop().call_later(delay_s, self._run_next)
