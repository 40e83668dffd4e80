"""One connection's frames and requests take a bounded share of an enclave's event loop."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedanswer.common.protocol.framing import FRAME_HEADER
from fedanswer.common.work_pacer import BURST_S, MAX_DUTY_CYCLE, MAX_TURN_S, WorkBudget
from fedanswer.enclave import paced_link, request_pacer
from fedanswer.enclave.paced_link import PacedLink, SliceQueue
from fedanswer.enclave.request_pacer import BYTES_PER_COST_UNIT, MAX_QUEUED_BYTES, RequestPacer

COST_S = 0.003


class Clock:
    """Time passes only in `run_work`, and until the next timer."""

    def __init__(self):
        self.now_s, self.cpu_time_s, self.timers = 1000.0, 0.0, []

    def run_work(self):
        self.now_s += COST_S
        self.cpu_time_s += COST_S

    def call_later(self, delay_s, callback):
        self.timers.append((self.now_s + delay_s, callback))
        return Mock()

    def run_timers(self):
        while self.timers:
            due_at_s, callback = self.timers.pop(0)
            self.now_s = max(self.now_s, due_at_s)
            callback()


@pytest.fixture
def clock(monkeypatch):
    clock = Clock()
    time = SimpleNamespace(monotonic=lambda: clock.now_s, thread_time=lambda: clock.cpu_time_s)
    for module in (paced_link, request_pacer):
        monkeypatch.setattr(module, "time", time)
    monkeypatch.setattr(asyncio, "get_running_loop", lambda: clock)
    return clock


class RecordingLink(PacedLink):
    def __init__(self, clock, budget):
        super().__init__(Mock(), Mock())
        self.clock, self.budget, self.bodies = clock, budget, []
        self.transport = Mock(is_closing=lambda: self.error is not None)

    def get_budget(self, kind, size):
        return self.budget

    def handle_frame(self, kind, body):
        self.clock.run_work()
        self.bodies.append(int(bytes(body)))


def encode_frames(bodies):
    return b"".join(FRAME_HEADER.pack(len(str(body)), 1) + str(body).encode() for body in bodies)


@pytest.mark.parametrize("chunk_size", [7, 100, 10**6])
@pytest.mark.parametrize("has_budget", [False, True])
def test_frames_after_a_turn_wait_and_keep_their_order(clock, chunk_size, has_budget):
    link = RecordingLink(clock, WorkBudget() if has_budget else None)
    content = encode_frames(range(1000))
    for start in range(0, len(content), chunk_size):
        link.data_received(content[start : start + chunk_size])
    assert len(link.bodies) == 1 + MAX_TURN_S // COST_S
    assert link.transport.pause_reading.call_count == 1
    clock.run_timers()
    assert link.bodies == list(range(1000))
    assert link.transport.resume_reading.call_count == link.transport.pause_reading.call_count
    paced_s = (clock.cpu_time_s - BURST_S) / MAX_DUTY_CYCLE
    expected_s = paced_s if has_budget else clock.cpu_time_s
    assert clock.now_s - 1000 == pytest.approx(expected_s, abs=0.05)


def test_deferred_frame_that_fails_is_charged_and_closes_its_link(clock):
    link = RecordingLink(clock, budget := Mock(next_start_s=0))
    link.data_received(encode_frames([*range(20), "x", 20]))
    clock.run_timers()
    assert link.bodies == list(range(20))
    assert isinstance(link.error, ValueError)
    assert budget.charge_work.call_count == 21


@pytest.mark.parametrize(("other_work_s", "expected_count"), [(0, 1), (14 * COST_S, 4), (1, 7)])
def test_queued_frames_of_many_links_share_the_loop(clock, other_work_s, expected_count):
    queue, links = SliceQueue(), [RecordingLink(clock, None) for _ in range(100)]
    for number, link in enumerate(links):
        link.get_queue = lambda kind: queue
        link.data_received(encode_frames(["x" if number == 50 else number]))
    assert not any(link.bodies for link in links)
    clock.now_s += other_work_s
    clock.timers.pop()[1]()
    assert [number for link in links for number in link.bodies] == list(range(expected_count))
    assert len(clock.timers) == 1
    clock.run_timers()
    assert [number for link in links for number in link.bodies] == [*range(50), *range(51, 100)]


def test_pause_during_a_frame_is_not_charged(clock):
    meter = paced_link.CpuMeter()
    for pause_s in (0, 5):
        started_at_s = meter.start_job()
        clock.run_work()
        clock.now_s += pause_s
        assert meter.measure_job(started_at_s) == pytest.approx(COST_S)


def test_one_costly_frame_delays_the_next_by_at_most_the_maximum():
    budget = WorkBudget(max_delay_s=1)
    budget.charge_work(1000, 12)
    assert budget.next_start_s == 1013


def create_pacer(clock, handled, refused):
    def handle_request(request):
        clock.run_work()
        handled.append(request)
        return request[0] == "member"

    return RequestPacer(handle_request, refused.append)


def test_requests_with_a_credential_never_wait(clock):
    pacer = create_pacer(clock, handled := [], [])
    for index in range(1000):
        pacer.add_request(("member", index), ("member",), 100)
    assert len(handled) == 1000
    assert not clock.timers


def test_requests_without_a_credential_wait_and_displace_only_their_own(clock):
    pacer = create_pacer(clock, handled := [], refused := [])
    capacity = MAX_QUEUED_BYTES // BYTES_PER_COST_UNIT
    for index in range(2 * capacity):
        pacer.add_request(("stranger", index), ("stranger",), 100)
    burst_count = len(handled)
    assert burst_count < 2 * BURST_S / COST_S
    pacer.add_request(("member", 0), ("member",), 100)
    clock.run_timers()
    assert handled.index(("member", 0)) <= burst_count + 1
    assert len(handled) == burst_count + capacity
    assert len(refused) == capacity + 1 - burst_count
    assert {sender for sender, _ in refused} == {"stranger"}
