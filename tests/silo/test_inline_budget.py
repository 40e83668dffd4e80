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
