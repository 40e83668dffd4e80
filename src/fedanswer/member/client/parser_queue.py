"""Long questions are parsed on one thread, since more would take the GIL from the event loop."""

import asyncio
import time
from collections.abc import Callable
from typing import TypeVar

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.requests import OVERLOADED
from fedanswer.member.client.calls import Call
from fedanswer.member.client.window import DEADLINE_S, MIN_BURST_SIZE, CallWindow, WindowEntry

T = TypeVar("T")

MAX_SPENT_S = 1.0  # After a longer wait outside an overload, the deadline starts again.


class ParserQueue:
    """A window of one slot. A small backlog or a burst waits, and one that grows is shed."""

    def __init__(self) -> None:
        self._window = CallWindow[WindowEntry](max_size=1)
        self._admissions: dict[WindowEntry, asyncio.Future[bool]] = {}

    async def run_parser(self, call: Call, parse: Callable[[], T]) -> T:
        """Return the result of `parse`. The wait counts toward the deadline of `call`."""
        window, now_s = self._window, time.monotonic()
        entry = WindowEntry(call.investigator, cost=call.cost, deadline_s=now_s + DEADLINE_S)
        try:
            if not window.add_entry(entry, now_s):
                admission = self._admissions[entry] = asyncio.Future()
                self._review_entries()
                if not await admission:
                    raise RefusalError(OVERLOADED.code, OVERLOADED.message)
            try:
                return await asyncio.to_thread(parse)
            finally:
                window.record_answer(now_s := time.monotonic(), 0)
                spent_s = now_s + DEADLINE_S - entry.deadline_s
                if self._is_overloaded() or (spent_s < MAX_SPENT_S and not call.waits_for_all):
                    call.spent_s = spent_s
        finally:
            self._admissions.pop(entry, None)
            window.remove_entry(entry)
            self._review_entries()

    def _is_overloaded(self) -> bool:
        window = self._window
        is_large = window.is_throttling or len(window.held) > MIN_BURST_SIZE
        return is_large and not window.is_burst(time.monotonic())

    def _review_entries(self) -> None:
        window, now_s = self._window, time.monotonic()
        for entry in window.pop_expired(now_s) if self._is_overloaded() or not window.held else ():
            window.record_overload(entry, now_s)
            self._notify_caller(entry, is_admitted=False)
        for entry in window.pop_admitted(now_s):
            self._notify_caller(entry, is_admitted=True)

    def _notify_caller(self, entry: WindowEntry, is_admitted: bool) -> None:
        if not (admission := self._admissions[entry]).done():
            admission.set_result(is_admitted)
