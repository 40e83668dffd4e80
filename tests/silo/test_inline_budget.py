import os
import signal
import subprocess
import sys
import time
from contextlib import closing

import pytest

from fedanswer.member.silo.release import run_clock
from fedanswer.member.silo.release.inline_budget import MAX_DURATION_S, MAX_WORK, InlineBudget
from fedanswer.member.silo.release.run_clock import RunClock
from tests.silo.test_releasing import HIT, harness  # noqa: F401
from tests.support import wait_until


def measure_inline_durations(durations_s, interval_s, work=1):
    """Return the durations of the groups that ran on the event loop, and the elapsed time."""
    budget, inline_durations_s, now_s = InlineBudget(is_enabled=True), [], 0.0
    for index, duration_s in enumerate(durations_s):
        now_s = max(now_s, index * interval_s)
        if budget.admit_work(work, now_s):
            now_s += duration_s
            inline_durations_s.append(duration_s)
        budget.record_duration(duration_s, now_s)
    return inline_durations_s, now_s


def test_only_cheap_batches_run_inline():
    assert len(measure_inline_durations([0.002] * 1000, 0.01)[0]) == 1000
    assert measure_inline_durations([0.002] * 1000, 0.01, MAX_WORK + 1)[0] == []


def test_slow_disk_blocks_the_event_loop_once():
    assert measure_inline_durations([0.4] * 1000, 1)[0] == [0.4]


def test_disk_with_some_slow_writes_blocks_at_most_half_of_the_event_loop():
    inline_durations_s, elapsed_s = measure_inline_durations([0.4, 0.001, 0.001] * 300, 0.2)
    assert sum(inline_durations_s) <= elapsed_s / 2 + 0.4


def test_backlog_stays_inline():
    assert len(measure_inline_durations([0.005] * 1000, 0)[0]) == 1000


def count_threaded_groups(write_durations_s):
    budget, count = InlineBudget(is_enabled=True), 0
    for index, elapsed_s in enumerate(write_durations_s):
        count += not budget.admit_work(1, index)
        budget.record_duration(budget.estimate_write_s(elapsed_s), index + elapsed_s)
    return count


def test_stops_of_a_cpu_quota_are_no_slow_disk():
    assert count_threaded_groups([0.001, 0.001, 0.001, 0.09, 0.09] * 100) == 0


@pytest.mark.parametrize(("elapsed_s", "expected_inline_count"), [(0.05, 9), (0.4, 1)])
def test_disk_that_becomes_slow_leaves_the_event_loop(elapsed_s, expected_inline_count):
    assert count_threaded_groups([0.001] * 20 + [elapsed_s] * 100) == 100 - expected_inline_count


STOPPED_WRITE_SCRIPT = """
import os, signal, time
from fedanswer.member.silo.release.run_clock import RunClock

clock = RunClock()
clock.subtract_stops(1, clock.tick_count)  # The first long write starts it.
tick_count, start_s = clock.tick_count, time.monotonic()
os.kill(os.getpid(), signal.SIGSTOP)
print(clock.subtract_stops(time.monotonic() - start_s, tick_count))
"""


@pytest.mark.parametrize("stop_s", [0.3, 1])
def test_stop_of_several_quota_periods_is_no_slow_disk(stop_s):
    command = [sys.executable, "-c", STOPPED_WRITE_SCRIPT]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        os.waitpid(process.pid, os.WUNTRACED)
        time.sleep(stop_s)
        process.send_signal(signal.SIGCONT)
        write_s = float(process.stdout.read())
    assert count_threaded_groups(([0.001] * 50 + [write_s]) * 10) == 0


@pytest.mark.parametrize(("tick_count", "is_slow"), [(1, False), (3, True)])
async def test_only_a_write_during_which_the_process_ran_is_slow(
    harness,  # noqa: F811
    monkeypatch,
    tick_count,
    is_slow,
):
    def append_records(_):
        time.sleep(0.3)
        clock.tick_count += tick_count

    clock, budget = harness.releaser._run_clock, harness.releaser._inline_budget
    clock.tick_count = 0  # No thread counts.
    monkeypatch.setattr(time, "thread_time", lambda: 0.0)
    monkeypatch.setattr(harness.releaser, "_has_new_major_faults", lambda: False)
    for _ in range(3):
        budget.estimate_write_s(0.001)
    monkeypatch.setattr(harness.log, "append_records", append_records)
    await harness.ask(HIT)
    assert (budget.last_duration_s > MAX_DURATION_S) is is_slow


def test_run_clock_continues_while_another_thread_waits():
    with closing(RunClock()) as clock:
        assert clock.subtract_stops(0.4, clock.tick_count) == 0.4
        wait_until(lambda: clock.subtract_stops(0.4, 0) == 0.4)


def test_run_clock_counts_only_after_a_long_interval(monkeypatch):
    monkeypatch.setattr(run_clock, "ACTIVE_DURATION_S", 0)
    with closing(RunClock()) as clock:
        clock.subtract_stops(0.01, None)
        assert clock.tick_count is None
        clock.subtract_stops(0.4, None)
        wait_until(lambda: clock.tick_count is None)


@pytest.mark.parametrize(("wait_s", "expected_s"), [(0.0, 0.08), (0.07, 0.01), (0.2, 0.0)])
def test_wait_for_a_cpu_is_no_slow_disk(monkeypatch, wait_s, expected_s):
    assert 0 <= run_clock.read_cpu_wait_s() <= run_clock.read_cpu_wait_s()
    totals_s = iter([5.0, 5.0 + wait_s, 9.0])
    monkeypatch.setattr(run_clock, "read_cpu_wait_s", lambda: next(totals_s))
    monkeypatch.setattr(run_clock, "MAX_READING_AGE_S", 3600)
    clock = RunClock()
    assert clock.subtract_cpu_waits(0.08) == 0.08
    assert clock.subtract_cpu_waits(0.08) == pytest.approx(expected_s)
    monkeypatch.setattr(run_clock, "MAX_READING_AGE_S", -1)
    assert clock.subtract_cpu_waits(0.08) == 0.08
