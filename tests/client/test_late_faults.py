"""Faults that meet a call late in its wait for every silo, and failures that other calls share."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest
from aiohttp import WSMsgType

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.host import REQUEST_ID, Health, HostKind
from fedanswer.common.protocol.relay import UNSOLICITED_ID, RelayRequest
from fedanswer.common.protocol.relay import AggregatorState as State
from fedanswer.common.protocol.requests import OVERLOADED
from fedanswer.enclave.aggregator.admission import AdmissionQueue, QueueEntry
from fedanswer.member.client import calls
from fedanswer.member.client.calls import Cause
from fedanswer.member.client.transport import Transport
from fedanswer.operator.coordinator import relay
from fedanswer.operator.coordinator.health import HealthTracker
from tests.client.test_calls import BELOW_QUORUM, Harness


def start_waiting_call(duration_s, **fields):
    """Return a harness whose one call has waited for `duration_s`, and that call's attempt."""
    harness = Harness()
    harness.add_calls(1, waits_for_all=True, **fields)
    (attempt := harness.attempts.pop()).record_send(0)
    for _ in range(round(duration_s / calls.TICK_INTERVAL_S)):
        harness.advance_time(calls.TICK_INTERVAL_S)
        harness.send_reports()
    return harness, attempt


def advance_without_messages(harness, until_s):
    while harness.now_s < until_s and not harness.attempts:
        harness.now_s += calls.TICK_INTERVAL_S
        harness.scheduler.handle_tick(harness.now_s)


def test_waiting_call_is_not_repeated_while_heartbeats_arrive():
    harness, _ = start_waiting_call(2.55)
    assert not harness.attempts


@pytest.mark.parametrize(
    ("paused_at_s", "expected_timeout_s"), [(1.2, 0.9), (1.8, 0.4), (2.2, 0.1), (2.5, 0.1)]
)
def test_waiting_call_leaves_a_paused_coordinator_in_time(paused_at_s, expected_timeout_s):
    harness, first = start_waiting_call(paused_at_s)
    harness.table.coordinators[1].transit_s = 0.5  # After an earlier pause of its own.
    advance_without_messages(harness, 2.9)
    [retry] = harness.attempts
    assert retry.route.coordinator is not first.route.coordinator
    assert retry.route.aggregator != first.route.aggregator
    assert retry.get_timeout_s(harness.now_s) > expected_timeout_s


@pytest.mark.parametrize(("waited_s", "expected_retry_count"), [(1, 0), (2, 1)])
def test_only_an_urgent_waiting_call_leaves_a_suspect_aggregator(waited_s, expected_retry_count):
    harness, first = start_waiting_call(waited_s)
    harness.send_reports(**{first.route.aggregator: State.SUSPECT})
    harness.advance_time(0.1)
    assert len(harness.attempts) == expected_retry_count


def test_urgent_follow_up_leaves_a_suspect_aggregator_in_time_for_a_repeat():
    harness, _ = start_waiting_call(2, is_follow_up=True, aggregator="a")
    harness.send_reports(a=State.SUSPECT)
    harness.advance_time(0.05)
    assert [each[:2] for each in harness.refused] == [("alice", "unavailable")]


def test_late_failover_that_lacks_time_is_not_overloaded():
    harness, first = start_waiting_call(2.6)
    harness.scheduler.handle_failure(first, Cause.LOST, calls.TIMED_OUT, harness.now_s)
    harness.refuse_attempts(OVERLOADED)
    harness.advance_time(0.35)
    assert [each[:2] for each in harness.refused] == [("alice", "unavailable")]


@pytest.mark.parametrize(("timeout_s", "waited_s"), [(0.13, 0), (0.2, 0.03)])
def test_idle_aggregator_searches_a_late_failover(timeout_s, waited_s):
    queue = AdmissionQueue(1)
    queue.record_duration(0.06, 1)
    queue.add_entry(entry := QueueEntry("bank", "alice", 1, 0, 0, deadline_s=timeout_s))
    assert (queue.pop_expired(waited_s), queue.pop_batch(waited_s, 0, 120)) == ([], [entry])


def test_only_the_attempt_after_a_third_loss_is_the_last():
    harness, flags = Harness(), []
    harness.add_calls(1)
    while not harness.refused:
        for attempt in [harness.attempts.pop() for _ in range(len(harness.attempts))]:
            flags.append(attempt.is_last)
            attempt.record_send(harness.now_s)
            harness.scheduler.handle_failure(attempt, Cause.LOST, calls.TIMED_OUT, harness.now_s)
        harness.advance_time(calls.TICK_INTERVAL_S)
        harness.send_reports()
    assert flags == [False, False, False, True]


@pytest.mark.parametrize("is_last_attempt", [False, True])
def test_coordinator_returns_no_last_attempt(monkeypatch, is_last_attempt):
    monkeypatch.setattr(relay, "is_misdirected", lambda *_: True)
    upstreams = SimpleNamespace(health=HealthTracker("a"), by_address={"a": mock.Mock()})
    request = encode_message(RelayRequest("a", b"", is_last_attempt=is_last_attempt))
    header = bytes([HostKind.ENCRYPTED_REQUEST]) + REQUEST_ID.pack(7)
    relay.Relay(None, upstreams, 8, None, mock.Mock())._handle_request(header + request)
    assert upstreams.by_address["a"].send_request.called is is_last_attempt


@pytest.mark.parametrize(
    ("health_fields", "expected_count"),
    [
        ([{"is_stalled": True}, {}, {}], 1),
        ([{"is_stalled": True}, {"is_accepting": False}, {}], 1),
        ([{"is_stalled": True}, {"is_accepting": False}], 0),
        ([{"is_stalled": True}] * 3, 0),
        ([{}, {"is_stalled": True}, {}], 0),
        ([{"is_saturated": True}, {}], 0),
    ],
)
def test_client_that_pinged_during_a_stall_is_told_of_its_end_once(health_fields, expected_count):
    """Its other coordinator may be paused, and its next ping would follow the call's deadline."""
    tracker = HealthTracker("abc")

    def update_report(fields):
        for history in tracker.histories.values():
            history.pinged_at_s = 0
            history.record_health(Health(0, **fields), 0)
        return tracker.update_report(0, 0)

    update_report(health_fields[0])
    upstreams = SimpleNamespace(health=tracker, by_address={})
    connection = relay.Relay(None, upstreams, 8, None, mock.Mock())
    for fields in health_fields[1:]:
        if update_report(fields):
            connection.announce_failure()
    assert connection._responses.qsize() == expected_count


@pytest.mark.parametrize("waits_for_all", [False, True])
async def test_coordinator_sends_heartbeats_only_while_a_request_waits(monkeypatch, waits_for_all):
    monkeypatch.setattr(relay, "HEARTBEAT_DELAY_S", 0)
    monkeypatch.setattr(relay, "HEARTBEAT_INTERVAL_S", 0.001)
    sent, upstream = asyncio.Queue(), mock.Mock()

    class WebSocket:
        send_bytes = sent.put

        async def __aiter__(self):
            request = encode_message(RelayRequest("a", b"", waits_for_all))
            content = bytes([HostKind.ENCRYPTED_REQUEST]) + REQUEST_ID.pack(7) + request
            yield SimpleNamespace(type=WSMsgType.BINARY, data=content)
            await asyncio.Future()

    async def receive_request_id():
        return REQUEST_ID.unpack_from(await asyncio.wait_for(sent.get(), 30), 1)[0]

    upstreams = SimpleNamespace(health=HealthTracker("a"), by_address={"a": upstream})
    task = asyncio.create_task(relay.Relay(WebSocket(), upstreams, 8, None, mock.Mock()).run())
    try:
        for _ in range(3 * waits_for_all):
            assert await receive_request_id() == UNSOLICITED_ID
        while not upstream.send_request.called:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.01)
        assert waits_for_all or sent.empty()
        upstream.send_request.call_args.args[2](HostKind.RESPONSE, b"")
        while await receive_request_id() != 7:
            pass
        await asyncio.sleep(0.05)
        assert sent.empty()
    finally:
        task.cancel()


@pytest.mark.parametrize(
    ("has_exclusions", "cause", "refusal"),
    [(False, Cause.LOST, calls.TIMED_OUT), (True, Cause.BELOW_QUORUM, BELOW_QUORUM)],
)
def test_one_askers_quorum_refusals_leave_others_their_retries(has_exclusions, cause, refusal):
    harness = Harness()
    for _ in range(1000):
        harness.add_calls(1, "mallory", has_exclusions=has_exclusions)
        harness.refuse_attempts(BELOW_QUORUM)
    harness.add_calls(20)
    for attempt in [harness.attempts.pop() for _ in range(20)]:
        harness.scheduler.handle_failure(attempt, cause, refusal, 0)
    assert len(harness.attempts) == 20


@pytest.mark.parametrize(("is_renewed", "expected_count"), [(False, 0), (True, 4)])
async def test_stale_request_key_drops_every_key_once(is_renewed, expected_count):
    transport = mock.Mock(_verified={address: object() for address in "abcd"})
    used_key = object() if is_renewed else transport._verified["a"]
    transport._verify_aggregator = mock.AsyncMock(return_value=used_key)
    transport._send_request = mock.AsyncMock(side_effect=FedanswerError("invalid_ciphertext", ""))
    harness = Harness()
    harness.add_calls(1)
    await Transport._run_attempt(transport, harness.attempts.pop(), None)
    assert len(transport._verified) == expected_count


def test_calls_that_a_light_member_sheds_do_not_renew_its_throttle():
    harness = Harness()
    harness.send_reports(**dict.fromkeys("abc", State.CONGESTED))
    for name in ("alice", "bob"):
        harness.add_calls(1, name)
    harness.refuse_attempts(OVERLOADED)
    for index in range(100):  # Five calls a second, each of which is answered after 2.4 s.
        if index == 20:
            refusal_count = len(harness.refused)
        harness.add_calls(1, f"investigator-{index}")
        harness.advance_time(0.2)
        harness.answer_attempts(sum(harness.now_s > a.sent_at_s + 2.3 for a in harness.attempts))
    assert len(harness.refused) == refusal_count


def test_failover_at_the_end_of_a_wait_has_time_for_a_quorum_of_200_ms():
    harness, _ = start_waiting_call(2.5)
    advance_without_messages(harness, 2.9)
    assert harness.attempts[0].get_timeout_s(harness.now_s) > 0.2


@pytest.mark.parametrize(("pause_s", "waits_for_all"), [(0, False), (4, False), (0, True)])
def test_failover_keeps_its_time_although_its_coordinator_was_paused_earlier(
    pause_s, waits_for_all
):
    harness = Harness()
    second = harness.table.coordinators[1]
    harness.table.record_response(second, harness.create_response(), -pause_s, 0)
    harness.add_calls(1, waits_for_all=waits_for_all)
    (first := harness.attempts.pop()).record_send(0)
    harness.scheduler.handle_failure(first, Cause.LOST, calls.TIMED_OUT, 0)
    retry = harness.attempts.pop()
    assert retry.route.coordinator is second
    assert retry.get_timeout_s(0) == first.get_timeout_s(0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It waits for no stall")
def test_call_that_met_one_overload_outlasts_a_short_stall():
    harness = Harness()
    harness.add_calls(1)
    harness.scheduler.handle_failure(harness.attempts.pop(), Cause.OVERLOADED, OVERLOADED, 0)
    (retry := harness.attempts.pop()).record_send(0)
    harness.advance_time(0.5)
    harness.send_reports(**dict.fromkeys("abc", State.STALLED))
    harness.scheduler.handle_failure(retry, Cause.BELOW_QUORUM, BELOW_QUORUM, harness.now_s)
    assert harness.refused == []
