import pytest

from fedanswer.member.silo.inline_budget import MAX_WORK, InlineBudget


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-throttled-silos.md")
def test_stop_of_several_quota_periods_is_no_slow_disk():
    assert count_threaded_groups(([0.001] * 50 + [0.3]) * 10) == 0
