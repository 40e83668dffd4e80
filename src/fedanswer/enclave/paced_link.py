"""An accepted link whose frames cannot take the event loop from the other links."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Iterator
from itertools import chain

from fedanswer.common.network.links import Link
from fedanswer.common.protocol.framing import Frame
from fedanswer.common.work_pacer import MAX_TURN_S, WorkBudget

MIN_SLICE_S = 0.001
SLICE_SHARE = 0.25  # Of a loop iteration's other work.
MAX_UNMETERED_S = 0.002


class SliceQueue:
    """Runs jobs in order. They get MIN_SLICE_S of a loop iteration, or more by SLICE_SHARE.

    Hundreds of silos can connect at once, and their handshakes must not delay open links.
    """

    def __init__(self) -> None:
        self._jobs: deque[Callable[[], None]] = deque()
        self._yielded_at_s = 0.0

    def add_job(self, job: Callable[[], None]) -> None:
        self._jobs.append(job)
        if len(self._jobs) == 1:
            self._schedule_slice()

    def _schedule_slice(self) -> None:
        self._yielded_at_s = time.monotonic()
        asyncio.get_running_loop().call_later(0, self._run_slice)

    def _run_slice(self) -> None:
        now_s = time.monotonic()
        end_s = now_s + min(
            max(SLICE_SHARE * (now_s - self._yielded_at_s), MIN_SLICE_S), MAX_TURN_S
        )
        while self._jobs and time.monotonic() < end_s:
            self._jobs[0]()  # It stays queued meanwhile, so that it schedules no second slice.
            self._jobs.popleft()
        if self._jobs:
            self._schedule_slice()


class CpuMeter:
    """An upper bound on a job's CPU time, without the system call that reads it for most jobs."""

    def __init__(self) -> None:
        self._read_at_s = self._cpu_time_s = 0.0

    def start_job(self) -> float:
        """Return the monotonic time."""
        if abs((now_s := time.monotonic()) - self._read_at_s) > MAX_UNMETERED_S:
            self._read_at_s, self._cpu_time_s = now_s, time.thread_time()
        return now_s

    def measure_job(self, started_at_s: float) -> float:
        """The result exceeds the CPU time by at most MAX_UNMETERED_S, even after a pause."""
        if (elapsed_s := time.monotonic() - started_at_s) > MAX_UNMETERED_S:
            return min(elapsed_s, time.thread_time() - self._cpu_time_s)
        return elapsed_s


class PacedLink(Link):
    """Stops reading after each MAX_TURN_S of work, and while its next frame's budget is spent."""

    _frames: Iterator[Frame] = iter(())
    _deferred_frame: Frame | None = None
    _turn_s = 0.0
    _meter = CpuMeter()  # All links run on one thread.

    def get_budget(self, kind: int, size: int) -> WorkBudget | None:
        """Return the budget that pays for a frame of `kind` and `size`, if any does."""
        raise NotImplementedError

    def get_queue(self, kind: int) -> SliceQueue | None:
        """Return the queue in which a frame of `kind` waits for the loop, if any."""
        return None

    def handle_frames(self, frames: Iterator[Frame]) -> None:
        if self._deferred_frame:
            self._frames = chain(self._frames, frames)
        else:
            self._frames = frames
            self._run_turn()

    def _run_turn(self, has_waited: bool = False) -> None:
        frame, self._deferred_frame = self._deferred_frame, None
        while self.transport and self.is_open and (frame := frame or next(self._frames, None)):
            budget, now_s = self.get_budget(frame[0], len(frame[1])), self._meter.start_job()
            delay_s = max(budget.next_start_s - now_s, 0) if budget else 0
            queue = None if has_waited or delay_s else self.get_queue(frame[0])
            if queue or delay_s or self._turn_s > MAX_TURN_S:
                self._deferred_frame, self._turn_s = frame, 0.0
                self.transport.pause_reading()
                if queue:
                    queue.add_job(self._resume_turn)
                else:
                    asyncio.get_running_loop().call_later(delay_s, self._resume_turn)
                return
            try:
                self.handle_frame(*frame)
            finally:
                frame, cpu_time_s = None, self._meter.measure_job(now_s)
                self._turn_s += cpu_time_s
                if budget:
                    budget.charge_work(now_s, cpu_time_s)

    def _resume_turn(self) -> None:
        if self.transport and self.is_open:
            self._ticks_since_receive = 0
            try:
                self.transport.resume_reading()
                self._run_turn(has_waited=True)
            except Exception as error:
                self.close(error)
