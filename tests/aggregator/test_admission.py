from collections import Counter

import pytest

from fedanswer.common.fair_queue import FairQueue
from fedanswer.common.protocol.query import MAX_SUBJECTS, Query, Subject
from fedanswer.common.protocol.requests import Ask
from fedanswer.enclave.aggregator.admission import (
    MAX_QUEUED_COST,
    AdmissionQueue,
    QueueEntry,
)
from fedanswer.enclave.aggregator.query import AdmittedQuery, compute_cost
from fedanswer.enclave.aggregator.roster import LARGE_TICK_S, SMALL_TICK_S
from tests.aggregator.national_model import Scenario, get_percentile_s, run_scenario


def create_query(member="bank-0", investigator="alice", query=None, deadline_s=2.5, **options):
    ask = Ask(query or Query(pattern="mule account"), **options)
    cost = compute_cost(ask, 3000)
    return AdmittedQuery(member, investigator, cost, 0, deadline_s, None, ask, 0)


def test_service_is_shared_by_cost_between_members_and_then_investigators():
    queue, served = FairQueue(), Counter()
    costs = {("a", "alice"): 16, ("a", "bob"): 1, **{("b", str(n)): 1 for n in range(50)}}
    for path, cost in costs.items():
        for index in range(1000):
            queue.add_item((path, index), path, cost)
    while served.total() < 2000:
        path, _ = queue.pop_next()
        served[path] += costs[path]
    assert [served["a", "alice"], served["a", "bob"]] == pytest.approx([500, 500], abs=20)


def test_full_queue_sheds_the_heaviest_investigator_of_the_heaviest_member():
    queue = AdmissionQueue(1)
    shed = [each for _ in range(MAX_QUEUED_COST + 5) for each in queue.add_entry(create_query())]
    assert len(shed) == 5
    assert queue.add_entry(create_query(investigator="bob"))[0].investigator == "alice"
    for index in range(MAX_QUEUED_COST // 2):
        queue.add_entry(create_query(investigator=str(index)))
    for _ in range(100):
        assert queue.add_entry(create_query("bank-1"))[0].member == "bank-0"


def test_standing_queue_is_cut_to_its_drain_rate_unless_silos_were_stalled():
    for is_stalled, expected_count in ((False, 0.5 * 64), (True, 436)):
        queue = AdmissionQueue(1)
        for _ in range(500):
            queue.add_entry(create_query())
        queue.pop_batch(0, 0, 120)
        queue.set_stalled(is_stalled, 0.7)
        assert not queue.pop_expired(0.9)
        queue.pop_expired(1.1)
        assert len(queue.entries) == int(expected_count)


def test_light_query_passes_a_backlog_of_all_members_and_a_false_claim_gains_little():
    queue = AdmissionQueue(1)
    for index in range(600):
        queue.add_entry(create_query(f"bank-{index % 120}"))
    for member in ["liar"] * 100 + ["bank-119"]:
        (query := create_query(member, "bob")).is_light = True
        queue.add_entry(query)
    batch = queue.pop_batch(0, 0, 120)
    assert Counter(q.member for q in batch if q.is_light) == {"liar": 6, "bank-119": 1}


def test_queries_with_distinct_exclusions_cannot_starve_the_others():
    queue = AdmissionQueue(1)
    for index in range(200):
        queue.add_entry(create_query(exclude_silos=frozenset({str(index)})))
    for _ in range(200):
        queue.add_entry(create_query(investigator="bob"))
    counts = Counter(query.investigator for query in queue.pop_batch(0, 0, 120))
    assert [counts["alice"], counts["bob"]] == pytest.approx([11, 32], abs=1)


def test_query_expires_when_too_little_time_remains_for_a_batch():
    queue, queries = AdmissionQueue(1), [create_query(deadline_s=value) for value in (2.5, 0.4)]
    for query in queries:
        queue.add_entry(query)
    queue.record_duration(0.2, 1)
    assert [queue.pop_expired(now_s) for now_s in (0, 0.1, 2.3)] == [[], queries[1:], queries[:1]]


@pytest.mark.parametrize(
    ("silo_count", "subject_count", "expected_size"),
    [(120, 1, 64), (3000, 1, 34), (120, MAX_SUBJECTS, 4)],
)
def test_large_roster_or_costly_queries_get_small_batches(silo_count, subject_count, expected_size):
    queue = AdmissionQueue(1)
    for _ in range(100):
        queue.add_entry(create_query(query=Query(subjects=[Subject(name="Li")] * subject_count)))
    assert len(queue.pop_batch(0, 0, silo_count)) == expected_size


def test_saturated_silos_get_a_partial_batch_only_when_none_is_outstanding():
    queue, sizes = AdmissionQueue(1), []
    for _ in range(100):  # A full window grows, and then has room for two batches.
        queue.add_entry(create_query())
    queue.pop_batch(0, 0, 120)
    queue.record_duration(0.02, 64)
    queue.pop_batch(0, 0, 120)
    for _ in range(3):
        queue.record_duration(0.2, 1)
    for count, outstanding_cost in ((30, 10), (40, 10), (0, 10), (0, 0)):
        for _ in range(count):
            queue.add_entry(create_query())
        sizes.append(len(queue.pop_batch(0.1, outstanding_cost, 120)))
    assert sizes == [0, 64, 0, 6]


def list_batch_sizes(tick_size, durations_s, timeout_s=2.5):
    """Queue `tick_size` queries in one tick of three, once for each time to a quorum."""
    queue, sizes = AdmissionQueue(1), []
    queue.record_duration(0.01, 1)
    for rotation, duration_s in enumerate(durations_s):
        now_s = 3 * SMALL_TICK_S * rotation
        for _ in range(tick_size):
            queue.add_entry(QueueEntry("bank", "asker", 1, now_s, now_s + timeout_s))
        if batch := queue.pop_batch(now_s + SMALL_TICK_S, 0, 120):
            queue.record_duration(duration_s, len(batch))
            sizes.append(len(batch))
    return sizes


def test_batches_fill_in_lasting_saturation_and_no_longer():
    assert list_batch_sizes(32, [0.1] * 60)[-10:] == [64] * 10
    assert list_batch_sizes(32, [0.1] * 60 + [0.02] * 60)[-10:] == [32] * 10


@pytest.mark.parametrize(
    ("tick_size", "durations_s", "timeout_s"),
    [
        pytest.param(15, [0.1] * 60, 2.5, id="low_rate"),
        pytest.param(32, [0.02] * 60, 2.5, id="fast_quorum"),
        pytest.param(32, ([0.1] * 5 + [0.02]) * 10, 2.5, id="brief_delays"),
        pytest.param(32, [0.1] * 60, 0.8, id="near_deadline"),
    ],
)
def test_no_query_waits_for_a_full_batch(tick_size, durations_s, timeout_s):
    assert list_batch_sizes(tick_size, durations_s, timeout_s) == [tick_size] * 60


def test_window_follows_the_silos_speed():
    queue, sizes = AdmissionQueue(4), []
    for _ in range(1000):
        queue.add_entry(create_query())
    for duration_s in (0.05, 0.05, 2, 2, 2, 2, 2):
        sizes.append(len(queue.pop_batch(0, 0, 120)))
        queue.record_duration(duration_s, sizes[-1])
    assert sizes == [16, 28, 46, 24, 14, 10, 9]


def test_large_roster_sends_each_tick_as_one_batch_however_long_batches_take():
    queue, sizes = AdmissionQueue(26), []
    queue.set_member_count(2700)
    for rotation in range(10):
        now_s = 26 * LARGE_TICK_S * rotation
        for _ in range(30):
            queue.add_entry(QueueEntry("bank", "asker", 1, now_s, now_s + 2.5))
        sizes.append(len(queue.pop_batch(now_s + 3 * SMALL_TICK_S, 0, 2700)))
        queue.record_duration(0.3 + 0.2 * bool(rotation), 30)
    assert sizes == [30] * 10
    assert not queue.is_saturated(now_s)


def test_old_backlog_that_drains_is_not_shed():
    queue = AdmissionQueue(1)
    for _ in range(300):
        queue.add_entry(create_query())
    for _ in range(3):
        queue.pop_batch(1, 0, 120)
    assert (queue.pop_expired(1.1), len(queue.entries)) == ([], 108)


@pytest.mark.parametrize(
    ("lag_s", "member_count", "expected_range"),
    [
        (0.04, 20, (1024, 1024)),
        (0.2, 20, (32, 128)),
        (0.04, 2700, (96, 96)),
        (0.3, 2700, (12, 24)),
    ],
)
def test_lagging_event_loop_shrinks_the_window(lag_s, member_count, expected_range):
    queue = AdmissionQueue(1)
    queue.set_member_count(member_count)
    for _ in range(300):
        queue.record_loop_lag(lag_s)
        queue._is_window_full = True
        queue.record_duration(0.1, 64)
    assert expected_range[0] <= queue._window <= expected_range[1]


def create_stalled_queue():
    """Return a queue whose whole window of 64 awaits a silent quorum, and that holds 200 more."""
    queue = AdmissionQueue(1)
    for _ in range(264):
        queue.add_entry(create_query())
    assert len(queue.pop_batch(0, 0, 120)) == 64
    queue.set_stalled(True, 0.1)
    return queue


def test_stall_sends_beyond_the_window_only_what_has_waited():
    queue = create_stalled_queue()
    assert [len(queue.pop_batch(now_s, 64, 120)) for now_s in (0.5, 0.7)] == [0, 64]


def test_batches_that_met_a_stall_do_not_shrink_the_window_but_later_ones_do():
    queue, sizes = create_stalled_queue(), []
    queue.pop_batch(0.5, 64, 120)
    queue.set_stalled(False, 1.5)
    for _ in range(2):
        queue.record_duration(1.5, 64)
        sizes.append(len(queue.pop_batch(1.5, 0, 120)))
    assert sizes[0] == 64 > sizes[1]


@pytest.mark.parametrize(
    ("save_delay_s", "outstanding_cost", "expected_sizes"),
    [(0.1, 0, [64, 41, 1]), (1, 0, [2, 0, 2]), (1, 64, [0, 0, 0]), (2.5, 0, [0, 0, 0])],
)
def test_slow_save_holds_all_but_light_queries(save_delay_s, outstanding_cost, expected_sizes):
    queue, sizes = AdmissionQueue(1), []
    for _ in range(102):
        queue.add_entry(create_query())
    for now_s, light_count in ((1.1, 2), (1.2, 1), (1.4, 1)):
        for _ in range(light_count):
            (query := create_query("bank-1")).is_light = True
            queue.add_entry(query)
        batch = queue.pop_batch(now_s, outstanding_cost, 120, save_delay_s)
        assert save_delay_s < 1 or all(each.is_light for each in batch)
        sizes.append(len(batch))
    assert sizes == expected_sizes


@pytest.mark.parametrize(
    "options", [{}, {"quorum_s": 0.4}, {"store_stall_s": 0.5}, {"quorum_s": 0.8, "rate": 700}]
)
def test_national_service_below_capacity_refuses_nothing_and_adds_no_wait(options):
    results = run_scenario(scenario := Scenario(duration_s=14, **options))
    assert (results.refused, results.timed_out) == ([], [])
    limit_s = 1.4 * scenario.quorum_s + LARGE_TICK_S + scenario.store_stall_s / 2
    assert get_percentile_s(results.answered, 0.99) < limit_s


@pytest.mark.parametrize("capacity", [400, 750, 1400])
def test_national_service_above_capacity_keeps_its_throughput(capacity):
    results = run_scenario(Scenario(capacity=capacity, duration_s=20))
    assert sum(10 <= arrived_s < 17 for arrived_s, _ in results.answered) > 0.95 * 7 * capacity
    assert all(arrived_s < 10 for arrived_s, _ in results.timed_out)
    assert get_percentile_s(results.refused, 0.5, since_s=10) < 0.5


def create_overloaded_queue(member_count=12):
    """Return a queue that has just shed a standing backlog of each member, at 1.1 s."""
    queue = AdmissionQueue(3)
    for index in range(100 * member_count):
        queue.add_entry(QueueEntry(f"bank-{index % member_count}", "program", 1, 0, 10))
    assert queue.pop_expired(1.1)
    return queue


@pytest.mark.parametrize("cost", [2, 4, 16])
def test_rare_costly_query_is_neither_shed_nor_served_last(cost):
    queue = create_overloaded_queue()
    shed = queue.add_entry(entry := QueueEntry("quiet", "alice", cost, 1.1, 3.6))
    for index in range(100):
        shed += queue.add_entry(QueueEntry(f"bank-{index % 12}", "program", 1, 1.1, 3.6))
    assert shed and entry not in shed
    assert entry in [queue.entries.pop_next() for _ in range(cost + 2)]


def test_busy_member_gets_no_priority_for_a_costly_query():
    queue = create_overloaded_queue()
    assert (entry := QueueEntry("bank-0", "alice", 16, 1.1, 3.6)) in queue.add_entry(entry)


@pytest.mark.parametrize(
    ("member", "lag_s", "save_delay_s", "transit_s", "timeout_s", "is_expired"),
    [
        ("bank-0", 0, 0, 0, 1, False),
        ("bank-0", 0.2, 0, 0, 1, True),
        ("bank-0", 0, 1, 0, 1, True),
        ("bank-0", 0, 0, 1, 1, True),
        ("bank-0", 0.3, 1, 0, 2, False),
        ("bank-0", 0.3, 1, 0.3, 2, True),
        ("quiet", 0.3, 1, 0.3, 1, False),
    ],
)
def test_overload_searches_no_query_that_lacks_time_for_its_transit_and_save(
    member, lag_s, save_delay_s, transit_s, timeout_s, is_expired
):
    queue = create_overloaded_queue()
    for _ in range(20):
        queue.record_loop_lag(lag_s)
    assert queue.pop_batch(1.1, 0, 120, 0)
    queue.pop_batch(1.1, 1000, 120, save_delay_s)
    queue.add_entry(
        entry := QueueEntry(member, "alice", 1, 1.2, 1.2 + timeout_s, transit_s=transit_s)
    )
    assert (entry in queue.pop_expired(1.2)) is is_expired


@pytest.mark.parametrize(
    ("wait_s", "has_stalled", "is_expired"),
    [(0.3, False, False), (0.8, False, True), (0.8, True, False)],
)
def test_lagging_root_searches_no_query_that_has_waited_long(wait_s, has_stalled, is_expired):
    queue = AdmissionQueue(3)
    for _ in range(20):
        queue.record_loop_lag(0.2)
    queue.set_stalled(has_stalled, 0)
    for _ in range(30):
        queue.add_entry(QueueEntry("bank-0", "program", 1, 0, wait_s + 1.2))
    assert len(queue.pop_expired(wait_s)) == 30 * is_expired
