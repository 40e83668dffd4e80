from fedanswer.member.silo.inline_budget import MAX_WORK, InlineBudget


def count_inline_batches(duration_s, interval_s, work=1):
    budget, inline_count, now_s = InlineBudget(is_enabled=True), 0, 0.0
    for index in range(1000):
        now_s = max(now_s, index * interval_s)
        if budget.admit_work(work, now_s):
            now_s += duration_s
            budget.charge_work(now_s)
            inline_count += 1
        budget.last_duration_s = duration_s
    return inline_count


def test_only_cheap_batches_run_inline():
    assert count_inline_batches(duration_s=0.002, interval_s=0.01) == 1000
    assert count_inline_batches(duration_s=0.002, interval_s=0.01, work=MAX_WORK + 1) == 0


def test_slow_disk_blocks_the_event_loop_once():
    assert count_inline_batches(duration_s=0.4, interval_s=1) == 1


def test_bursts_and_saturation_move_to_threads():
    assert count_inline_batches(duration_s=0.005, interval_s=0) < 12
    assert 490 < count_inline_batches(duration_s=0.005, interval_s=0.005) < 510
