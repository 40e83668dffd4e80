import asyncio
import time
from itertools import count

import pytest

from fedanswer.common import work_pacer
from fedanswer.common.work_pacer import BURST_S, MAX_DUTY_CYCLE, WorkPacer


async def test_jobs_run_in_order_and_are_spaced_by_their_cost(monkeypatch):
    clock_s, start_times_s, sleep = [1000.0], {}, asyncio.sleep

    async def advance_clock(delay_s):
        clock_s[0] += max(delay_s, 0)
        await sleep(0)

    def run_failing_job(index):
        start_times_s[index] = clock_s[0]
        raise ValueError

    fake_time = type("Time", (), {"monotonic": lambda: clock_s[0], "thread_time": time.thread_time})
    monkeypatch.setattr(work_pacer, "time", fake_time)
    monkeypatch.setattr(asyncio, "sleep", advance_clock)
    pacer = WorkPacer(count().__next__)  # Each job costs one second.
    jobs = [pacer.run_job(lambda index=index: run_failing_job(index)) for index in range(5)]
    await asyncio.gather(*jobs, return_exceptions=True)
    assert list(start_times_s) == list(range(5))
    assert start_times_s[4] - 1000 == pytest.approx((4 - BURST_S) / MAX_DUTY_CYCLE)
