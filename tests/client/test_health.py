"""The coordinator's grades of aggregators, and what it relays."""

import math
from collections import Counter
from random import Random
from types import SimpleNamespace
from unittest import mock

import pytest

from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.host import REQUEST_ID, Health, HostKind
from fedanswer.common.protocol.relay import PING_ID, UNSOLICITED_ID, HealthReport, RelayRequest
from fedanswer.common.protocol.relay import AggregatorState as State
from fedanswer.enclave.runtime import HostRequest
from fedanswer.operator.coordinator import upstreams
from fedanswer.operator.coordinator.health import PING_INTERVAL_S, HealthTracker, PingHistory
from fedanswer.operator.coordinator.read_window import MAX_WAIT_S, ReadWindow
from fedanswer.operator.coordinator.relay import Relay
from fedanswer.operator.coordinator.silo_metrics import SiloMetricTotals
from fedanswer.operator.coordinator.upstreams import Upstream


def track_aggregators(round_trips_s=None, fields=({}, {}, {}), tick_count=20):
    tracker = HealthTracker(f"{index:02}" for index in range(len(fields)))
    for tick in range(tick_count):
        for history, delay_s, values in zip(
            tracker.histories.values(), round_trips_s or [0] * len(fields), fields, strict=True
        ):
            history.pinged_at_s = min(history.pinged_at_s, now_s := tick * PING_INTERVAL_S)
            if delay_s < math.inf or not tick:
                history.record_health(Health(**values), now_s + (delay_s if tick else 0))
        tracker.update_report(now_s + PING_INTERVAL_S, now_s + PING_INTERVAL_S)
    return tracker


def grade_aggregators(*arguments, **options):
    states = track_aggregators(*arguments, **options).report.states
    return " ".join(state.name for state in states.values())


@pytest.mark.parametrize(
    ("round_trips_s", "tick_count", "expected"),
    [
        ((0.002, 0.06, 0.005), 20, "READY DEGRADED READY"),
        ((0.06, 0.06, 0.05), 20, "READY READY READY"),
        ((0, math.inf, 0), 6, "READY SUSPECT READY"),
        ((math.inf, math.inf, 0), 20, "DOWN DOWN READY"),
    ],
)
def test_only_an_outlier_is_slow(round_trips_s, tick_count, expected):
    assert grade_aggregators(round_trips_s, tick_count=tick_count) == expected


@pytest.mark.parametrize(("has_heard_quorum", "expected"), [(False, "STALLED"), (True, "SUSPECT")])
def test_stalled_aggregator_is_suspect_only_if_another_hears_the_silos(has_heard_quorum, expected):
    fields = {"is_stalled": True}, {"has_heard_quorum": has_heard_quorum}, {}
    assert grade_aggregators(fields=fields) == f"{expected} READY READY"
    assert track_aggregators(fields=fields).report.is_busy is not has_heard_quorum


@pytest.mark.parametrize(
    ("has_heard_quorum", "expected"),
    [(False, "STALLED STALLED STALLED"), (True, "SUSPECT SUSPECT READY")],
)
def test_last_aggregator_to_notice_a_stall_attracts_no_load(has_heard_quorum, expected):
    fields = {"is_stalled": True}, {"is_stalled": True}, {"has_heard_quorum": has_heard_quorum}
    assert grade_aggregators(fields=fields) == expected


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ([{"is_stalled": True}, {"is_stalled": True}, {}], "02"),
        ([{"is_stalled": True}, {"has_heard_quorum": True}, {}], None),
        ([{}, {}, {}], None),
    ],
)
def test_one_idle_aggregator_probes_the_silos_during_an_unexplained_stall(fields, expected):
    assert track_aggregators(fields=fields).choose_probed_aggregator(Random(0)) == expected


@pytest.mark.parametrize(
    ("count", "expected"), [(1, "SUSPECT READY READY"), (3, "UNAVAILABLE UNAVAILABLE UNAVAILABLE")]
)
def test_calls_leave_an_aggregator_that_alone_cannot_save(count, expected):
    fields = [{"can_finish": index >= count} for index in range(3)]
    assert grade_aggregators(fields=fields) == expected


@pytest.mark.parametrize(
    ("counts", "expected"),
    [
        ([(2, 3), (0, 5), (1, 4)], "READY READY READY"),
        ([(1, 5), (0, 5), (0, 5)], "DEGRADED READY READY"),
        ([(1, 0), (1, 0), (0, 0)], "DEGRADED DEGRADED READY"),
        ([(0, 5), (0, 0), (0, 0)], "READY READY READY"),
        ([(0, 0), *[(1, 0)] * 23], " ".join(["READY"] * 24)),
    ],
)
def test_broken_link_moves_the_load_only_to_a_third_of_the_aggregators(counts, expected):
    fields = [
        {"unreachable_share": unreachable_count / 120, "lagging_share": lagging_count / 120}
        for unreachable_count, lagging_count in counts
    ]
    assert grade_aggregators(fields=fields) == expected


@pytest.mark.parametrize(("share", "expected"), [(1 / 120, "DEGRADED"), (5 / 2700, "READY")])
def test_few_broken_links_of_a_large_roster_change_no_grade(share, expected):
    fields = {"unreachable_share": share}, {}, {}
    assert grade_aggregators(fields=fields) == f"{expected} READY READY"


@pytest.mark.parametrize(("count", "expected"), [(1, "DEGRADED"), (2, "READY")])
def test_restarted_root_gets_no_calls_while_silos_connect_unless_most_start(count, expected):
    fields = [{"is_joining": index < count} for index in range(3)]
    assert grade_aggregators(fields=fields) == f"{expected} READY READY"


def test_aggregator_that_was_slow_is_passed_over_until_it_is_needed():
    tracker, states, now_s = HealthTracker("abc"), [], 0
    phases = [(3, 0.2, False), (300, 0, False), (1, 0, True), (800, 0, False)]
    for tick_count, delay_s, is_saturated in phases:
        for _ in range(tick_count):
            now_s += PING_INTERVAL_S
            for name, history in tracker.histories.items():
                history.pinged_at_s = now_s - delay_s * (name == "b")
                history.record_health(Health(is_saturated=is_saturated and name != "b"), now_s)
            tracker.update_report(now_s, now_s)
        states.append(tracker.report.get_state("b").name)
    assert states == ["DEGRADED", "DEGRADED", "READY", "READY"]


def test_coordinator_reports_its_own_stall_for_long():
    (tracker := HealthTracker("abc")).update_report(0, 0.08)
    for _ in range(200):
        tracker.update_report(0, 0)
    assert tracker.report.lag_s > 0.04


@pytest.mark.parametrize(("addresses", "spare_count"), [("abc", 0), ("abcde", 2)])
def test_outage_is_reported_only_while_its_backlog_lasts(addresses, spare_count):
    tracker, flags = HealthTracker(addresses, spare_count), []
    for now_s, names in enumerate(["abc", "", *["ab"] * 10]):
        for name, history in tracker.histories.items():
            history.record_disconnection()
            if name in names:
                history.pinged_at_s = now_s
                history.record_health(Health(is_saturated=True), now_s)
        tracker.update_report(now_s, now_s)
        flags.append(tracker.report.has_recent_outage)
    assert flags == [False] + [True] * 5 + [False] * 6


@pytest.mark.parametrize(("silence_s", "is_outage"), [(0.3, False), (1.0, True)])
def test_late_ping_beside_a_dead_aggregator_is_no_outage(silence_s, is_outage):
    tracker = HealthTracker("abc")
    for name in "ab":
        tracker.histories[name].pinged_at_s = 0
        tracker.histories[name].record_health(Health(), 0)
    tracker.update_report(0, 0)
    tracker.histories["b"].pinged_at_s = 0
    tracker.update_report(silence_s, silence_s)
    assert tracker.report.states["b"] >= State.SUSPECT
    assert tracker.report.has_recent_outage is is_outage


def test_light_requests_overtake_those_that_an_aggregator_has_yet_to_read():
    window = ReadWindow()
    sent_count = sum(window.add_request("heavy", client, False, 0) for client in range(500))
    assert not window.add_request("light", 0, True, 0.1)
    window.record_ping()
    released = list(window.record_pong(0.2))
    assert "light" in released[:2]
    assert len(released) < sent_count < 100
    assert sent_count + len(released) + len([*window.pop_excess(MAX_WAIT_S + 0.01)]) == 501


def create_relay():
    health = SimpleNamespace(report=HealthReport(dict.fromkeys("ab", State.READY)))
    upstreams = SimpleNamespace(health=health, by_address={"a": mock.Mock()})
    relay = Relay(None, upstreams, 8, None, mock.Mock())
    assert send_ping(relay) == encode_message(health.report)
    return relay, upstreams


def send_ping(relay):
    header = bytes([HostKind.PING]) + REQUEST_ID.pack(PING_ID)
    relay._handle_request(header + encode_message(RelayRequest("", b"")))
    return relay._responses.get_nowait()[len(header) :]


def send_request(relay, **fields):
    header = bytes([HostKind.ENCRYPTED_REQUEST]) + REQUEST_ID.pack(7)
    relay._handle_request(header + encode_message(RelayRequest("a", b"", **fields)))


@pytest.mark.parametrize("is_last_attempt", [False, True])
def test_request_that_follows_an_old_report_is_returned_unless_it_is_the_last(is_last_attempt):
    relay, upstreams = create_relay()
    upstreams.health.report = HealthReport({"a": State.SUSPECT, "b": State.READY})
    send_request(relay, is_last_attempt=is_last_attempt)
    assert upstreams.by_address["a"].relay_request.called is is_last_attempt


def test_changed_report_precedes_only_the_next_response():
    relay, upstreams = create_relay()
    for index in range(3):
        send_request(relay)
        if index == 1:
            upstreams.health.report = HealthReport({"a": State.READY, "b": State.DOWN})
        upstreams.by_address["a"].relay_request.call_args.args[1](HostKind.RESPONSE, b"")
    messages = [relay._responses.get_nowait() for _ in range(relay._responses.qsize())]
    assert [REQUEST_ID.unpack_from(each, 1)[0] for each in messages] == [7, UNSOLICITED_ID, 7, 7]


def test_pong_is_empty_while_the_report_is_unchanged():
    relay, upstreams = create_relay()
    assert send_ping(relay) == b""
    upstreams.health.report = HealthReport({"a": State.DOWN})
    assert send_ping(relay) == encode_message(upstreams.health.report)


def test_leaves_are_neither_reported_nor_compared_and_seldom_pinged():
    fields = [{"is_root": index >= 40} for index in range(70)]
    tracker = track_aggregators([0] * 40 + [0.06] * 30, fields)
    assert tracker.report == HealthReport({str(n): State.READY for n in range(40, 70)}, lag_s=0)
    counts = Counter(name for _ in range(40) for name in tracker.list_pinged_aggregators(None))
    assert [counts[name] for name in tracker.histories] == [1] * 40 + [20] * 30


def test_each_step_of_a_failure_is_returned_once():
    tracker, failures = track_aggregators(), []
    tracker.histories["01"].pinged_at_s = 1
    for tick in range(21, 60):
        failed = tracker.update_report(tick * PING_INTERVAL_S, tick * PING_INTERVAL_S)
        failures += [(name, tracker.report.get_state(name)) for name in failed]
    assert failures == [("01", State.SUSPECT), ("01", State.DOWN)]


def test_only_clients_that_await_an_aggregator_get_its_failure_at_once():
    upstream, clients = Upstream("a", PingHistory()), [mock.Mock(number=n) for n in range(2)]
    upstream._connection = mock.Mock(queued_bytes=0)
    for client in clients:
        upstream.relay_request(b"", mock.Mock(), client, False)
    upstream._handle_message(bytes([HostKind.RESPONSE]) + next(iter(upstream._pending)))
    upstream.notify_clients()
    assert [client.send_report.called for client in clients] == [False, True]


def test_aggregator_that_is_still_slow_is_passed_over_in_a_busy_service():
    fields = [{"is_saturated": True}] * 3
    assert grade_aggregators((0.002, 0.06, 0.005), fields) == "READY DEGRADED READY"


def test_aggregator_that_was_slow_replaces_one_that_fails():
    tracker = track_aggregators((0, 0.2, 0))
    for tick in range(21, 60):
        for name, history in tracker.histories.items():
            history.pinged_at_s = now_s = tick * PING_INTERVAL_S
            history.record_health(Health(can_finish=name != "02" or tick < 59), now_s)
        assert tracker.report.get_state("01") is State.DEGRADED
        tracker.update_report(now_s, now_s)
    assert [*tracker.report.states.values()] == [State.READY, State.READY, State.SUSPECT]


def test_silo_metrics_are_summed_and_counters_outlast_a_restart():
    metrics = SiloMetricTotals()
    for address, count in [("a", 5), ("b", 2), ("b", None), ("b", 3), ("a", 1), ("b", None)]:
        values = {"silo_connected": {"bank": 1}, "silo_missed_total": {"bank": count}}
        metrics.record_values(address, values if count else {})
    assert metrics.totals == {"silo_connected": {"bank": 1}, "silo_missed_total": {"bank": 9}}
    assert metrics.connected_counts == {"a": 1, "b": 0}


def test_stall_of_the_coordinator_makes_no_aggregator_suspect():
    tracker = track_aggregators()
    tracker.histories["01"].pinged_at_s = 1
    assert tracker.update_report(1 + PING_INTERVAL_S, 2) == []
    assert set(tracker.report.states.values()) == {State.READY}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A known issue")
def test_calls_leave_an_aggregator_that_lacks_its_link_to_a_lagging_silo():
    """The others' second answers would have that silo."""
    fields = {"unreachable_share": 1 / 120}, *[{"lagging_share": 1 / 120}] * 2
    assert grade_aggregators(fields=fields) == "DEGRADED READY READY"


def test_request_tells_its_aggregator_how_long_it_was_in_transit(monkeypatch):
    monkeypatch.setattr(upstreams, "time", clock := mock.Mock(monotonic=mock.Mock(return_value=0)))
    upstream = upstreams.Upstream("aggregator", PingHistory())
    upstream._connection = connection = mock.Mock(is_open=True, queued_bytes=0)
    while not upstream._window._queue:
        upstream.relay_request(b"", mock.Mock(), mock.Mock(number=65_535), False)
    *direct, ping = (call.args[1] for call in connection.send_frame.call_args_list)
    clock.monotonic.return_value = 0.25
    pong = bytes([HostKind.RESPONSE]) + ping + encode_message(Health(is_accepting=True))
    upstream._handle_message(pong)
    request_ids = direct[-1], connection.send_frame.call_args.args[1]
    assert [HostRequest(None, each, 0, b"").transit_s for each in request_ids] == [0, 0.5]
