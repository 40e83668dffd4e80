"""An accepted link whose frames cannot take the event loop from the other links."""

import asyncio
import time
from collections.abc import Iterator
from itertools import chain

from fedanswer.common.network.links import Link
from fedanswer.common.protocol.framing import Frame
from fedanswer.common.work_pacer import MAX_TURN_S, WorkBudget


class PacedLink(Link):
    """Stops reading after each MAX_TURN_S of work, and while its next frame's budget is spent."""

    _frames: Iterator[Frame] = iter(())
    _deferred_frame: Frame | None = None
    _turn_s = 0.0

    def get_budget(self, kind: int, size: int) -> WorkBudget | None:
        """Return the budget that pays for a frame of `kind` and `size`, if any does."""
        raise NotImplementedError

    def handle_frames(self, frames: Iterator[Frame]) -> None:
        if self._deferred_frame:
            self._frames = chain(self._frames, frames)
        else:
            self._frames = frames
            self._run_turn()

    def _run_turn(self) -> None:
        frame, self._deferred_frame = self._deferred_frame, None
        while self.transport and self.is_open and (frame := frame or next(self._frames, None)):
            budget, now_s = self.get_budget(frame[0], len(frame[1])), time.monotonic()
            delay_s = max(budget.next_start_s - now_s, 0) if budget else 0
            if delay_s or self._turn_s > MAX_TURN_S:
                self._deferred_frame, self._turn_s = frame, 0.0
                self.transport.pause_reading()
                asyncio.get_running_loop().call_later(delay_s, self._resume_turn)
                return
            start_cpu_s = time.thread_time()
            try:
                self.handle_frame(*frame)
            finally:
                frame, cpu_time_s = None, time.thread_time() - start_cpu_s
                self._turn_s += cpu_time_s
                if budget:
                    budget.charge_work(now_s, cpu_time_s)

    def _resume_turn(self) -> None:
        if self.transport and self.is_open:
            self._ticks_since_receive = 0
            self.transport.resume_reading()
            try:
                self._run_turn()
            except Exception as error:
                self.close(error)
