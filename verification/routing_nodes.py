"""The nodes of the routing simulation.

Clients run the production `CallScheduler` and `RouteTable`, coordinators `HealthTracker` and
`ReadWindow`, and aggregators `AdmissionQueue`. The network, each process's CPU and the silos are
modelled: their quorum is one shared server, which gets one merged batch in each tick. A paused node
loses its messages, which is worse than delaying them.
"""

import heapq
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass
from random import Random
from typing import Any

from msgspec.structs import replace

from fedanswer.common.protocol.host import Health
from fedanswer.common.protocol.relay import HealthReport
from fedanswer.common.protocol.requests import OVERLOADED, Refusal
from fedanswer.enclave.aggregator.admission import STALL_TIMEOUT_S, AdmissionQueue, QueueEntry
from fedanswer.enclave.aggregator.scheduler import TickPacer
from fedanswer.member.client.calls import (
    MAX_SEARCH_COUNT,
    RETURNED,
    TICK_INTERVAL_S,
    TIMED_OUT,
    UNREAD,
    Attempt,
    Call,
    CallScheduler,
    Cause,
    classify_refusal,
)
from fedanswer.member.client.routes import Link, RouteTable
from fedanswer.operator.coordinator import health
from fedanswer.operator.coordinator.read_window import ReadWindow

WARM_UP_S, END_S = 3.0, 12.0
CAPACITY = 800  # The silos' cost units a second.
BATCH_INTERVAL_S, BATCH_OVERHEAD_S = 0.025, 0.002
SILO_ROUND_TRIP_S = 0.04
MAX_SILO_WAIT_S = 2.5
# CPU time. Three aggregators are 72% busy at CAPACITY, and cannot refuse twice as much again.
AUTHENTICATION_S, REFUSAL_S, ANSWER_S, RELAY_S = 0.0004, 0.0003, 0.0023, 0.00005
PING_S = 0.00005
STARVED_SLOWDOWN = 100
STARVED_PERIOD_S = 0.1  # It runs once in each.
UNAVAILABLE = Refusal("unavailable", "", is_retryable=True)
BELOW_QUORUM = Refusal("quorum_not_met", "", is_retryable=True)
SEARCHED_LATE = replace(BELOW_QUORUM, was_searched=True, lacks_capacity=True)


@dataclass(slots=True, eq=False)
class Question(Call):
    asked_at_s: float = 0.0
    actual_search_count: int = 0
    latency_s: float = 0.0
    result: str = ""


@dataclass(slots=True, eq=False)
class Request(QueueEntry):
    """Until it arrives, `deadline_s` is a duration, and `-transit_s` when it was relayed."""

    client: "Client"
    attempt: Attempt
    question: Question
    is_last: bool


class World:
    def __init__(self, random: Random, aggregator_count: int, loses_batches: bool) -> None:
        self.random, self.loses_batches = random, loses_batches
        self.now_s = self.silos_busy_until_s = 0.0
        self.capacity: float = CAPACITY
        self.faults: dict[str, str] = {}
        self.questions: list[Question] = []
        self.ping_count = 0  # Of clients, after the warm-up.
        self.last_batch_index, self.min_ping_interval_s = -1, math.inf
        self._events: list[tuple[float, int, Callable[..., object], Any]] = []
        self._serials = itertools.count()
        names = [f"aggregator-{index}" for index in range(aggregator_count)]
        self.aggregators = {name: Aggregator(self, name, aggregator_count) for name in names}
        self.coordinators = {
            f"coordinator-{n}": Coordinator(self, f"coordinator-{n}") for n in "01"
        }
        self.clients: list[Client] = []

    def schedule_event(self, delay_s: float, handler: Callable[..., object], *args: object) -> None:
        heapq.heappush(self._events, (self.now_s + delay_s, next(self._serials), handler, args))

    def run_until(self, end_s: float) -> None:
        while self._events[0][0] < end_s:
            self.now_s, _, handler, args = heapq.heappop(self._events)
            handler(*args)

    def inject_fault(self, node: str, kind: str, duration_s: float) -> None:
        self.faults[node] = kind
        self.schedule_event(duration_s, self.faults.pop, node)
        for client in self.clients if kind == "killed" else ():
            client.handle_kill(node)


class Node:
    def __init__(self, world: World, name: str) -> None:
        self._world, self._name = world, name
        self._busy_until_s = 0.0

    @property
    def fault(self) -> str | None:
        return self._world.faults.get(self._name)

    @property
    def is_running(self) -> bool:
        return self.fault not in ("killed", "paused")

    def run_task(self, cpu_s: float, handler: Callable[..., object], *args: object) -> None:
        """Call `handler` once the CPU has finished its earlier tasks and spent `cpu_s`."""
        if self.is_running:
            start_s = max(self._busy_until_s, now_s := self._world.now_s)
            if self.fault == "starved":
                start_s = max(start_s, now_s + -now_s % STARVED_PERIOD_S)
                cpu_s *= STARVED_SLOWDOWN
            self._busy_until_s = start_s + cpu_s
            self._world.schedule_event(self._busy_until_s - now_s, handler, *args)


class Aggregator(Node):
    def __init__(self, world: World, name: str, aggregator_count: int) -> None:
        super().__init__(world, name)
        self._queue: AdmissionQueue[Request] = AdmissionQueue(aggregator_count)
        self._pacer = TickPacer()
        self._requests: dict[Request, None] = {}
        self._unacknowledged_s: list[float] = []  # When each such batch was sent.
        self._heard_at_s = -math.inf
        self._outstanding_cost = 0
        self._is_polling = False

    def get_health(self, is_probe: bool) -> Health:
        now_s = self._world.now_s
        if is_probe and self._can_reach_silos():
            self._heard_at_s = now_s
        is_stalled = now_s - min(self._unacknowledged_s, default=now_s) > STALL_TIMEOUT_S
        self._queue.set_stalled(is_stalled and now_s - self._heard_at_s > STALL_TIMEOUT_S, now_s)
        return Health(
            is_accepting=self.fault != "starting",
            is_stalled=is_stalled,
            has_heard_quorum=now_s - self._heard_at_s < STALL_TIMEOUT_S / 2,
            queue_wait_s=self._queue.get_wait_s(now_s),
            is_saturated=self._queue.is_saturated(now_s),
        )

    def handle_request(self, request: Request) -> None:
        request.received_at_s = now_s = self._world.now_s
        request.deadline_s += now_s
        request.transit_s += now_s
        self._requests[request] = None
        if self.fault == "starting":
            self._send_result(request, UNAVAILABLE)
            return
        for excess in self._queue.add_entry(request):
            self._refuse_expired(excess)
        is_idle = self._pacer.add_query(now_s, 120, len(self._world.aggregators))
        if not self._is_polling:
            self._is_polling = True
            self._schedule_task(0 if is_idle else -now_s % BATCH_INTERVAL_S, self._send_batches)

    def _schedule_task(self, delay_s: float, handler: Callable[..., object], *args: object) -> None:
        """Call `handler` after `delay_s`, and after the tasks that the CPU has by then."""
        world = self._world
        world.schedule_event(
            delay_s,
            lambda: world.schedule_event(max(self._busy_until_s - world.now_s, 0), handler, *args),
        )

    def _can_reach_silos(self) -> bool:
        return self.fault in (None, "starved") and "silos" not in self._world.faults

    def _refuse_expired(self, request: Request) -> None:
        self._send_result(
            request, BELOW_QUORUM if self._queue.has_met_stall(request) else OVERLOADED
        )

    def _send_result(self, request: Request, refusal: Refusal | None) -> None:
        if self.is_running:
            self.run_task(
                REFUSAL_S if refusal else ANSWER_S, self._finish_request, request, refusal
            )
        else:
            self._requests.pop(request, None)

    def _finish_request(self, request: Request, refusal: Refusal | None) -> None:
        if request in self._requests:
            del self._requests[request]
            self._world.coordinators[request.attempt.link.url].send_result(request, refusal)

    def _send_batches(self) -> None:
        world, now_s = self._world, self._world.now_s
        for request in self._queue.pop_expired(now_s):
            self._refuse_expired(request)
        while batch := self._queue.pop_batch(now_s, self._outstanding_cost, 120):
            self._outstanding_cost += sum(request.cost for request in batch)
            self._unacknowledged_s.append(now_s)
            self._search_batch(batch, now_s, world.loses_batches and not self._can_reach_silos())
        self._is_polling = bool(self._queue.entries)
        if self._is_polling:
            self._schedule_task(BATCH_INTERVAL_S / 2, self._send_batches)

    def _search_batch(self, batch: list[Request], sent_at_s: float, is_lost: bool) -> None:
        """As over TCP, a batch that is not lost arrives when the fault ends."""
        world, now_s = self._world, self._world.now_s
        cost = sum(request.cost for request in batch)
        is_expired = now_s > max(request.deadline_s for request in batch)
        for request in batch:
            if 0 <= now_s - request.deadline_s < TICK_INTERVAL_S:
                self._outstanding_cost -= request.cost
                self._send_result(request, BELOW_QUORUM)
        if not self._can_reach_silos() or (is_lost and not is_expired):
            world.schedule_event(TICK_INTERVAL_S, self._search_batch, batch, sent_at_s, is_lost)
            return
        self._unacknowledged_s.remove(sent_at_s)
        self._heard_at_s = now_s
        if not is_expired:
            index, last_index = now_s // BATCH_INTERVAL_S, world.last_batch_index
            world.last_batch_index = int(index)
            started_at_s = max(world.silos_busy_until_s, now_s)
            overhead_s = BATCH_OVERHEAD_S * (index != last_index)
            world.silos_busy_until_s = started_at_s + overhead_s + cost / world.capacity
            delay_s = world.silos_busy_until_s - now_s + SILO_ROUND_TRIP_S
            live = [request for request in batch if request.deadline_s > now_s]
            self._schedule_task(delay_s, self._answer_batch, live, sent_at_s, now_s + delay_s, cost)
            for request in live:
                request.question.actual_search_count += 1
                if (left_s := request.deadline_s - now_s) < delay_s:
                    world.schedule_event(left_s, self._send_result, request, SEARCHED_LATE)

    def _answer_batch(
        self, batch: list[Request], sent_at_s: float, due_at_s: float, cost: int
    ) -> None:
        self._queue.record_duration(self._world.now_s - sent_at_s, cost)
        for request in batch:
            self._outstanding_cost -= request.cost
            if self._world.now_s <= request.deadline_s:
                self._send_result(request, None)
            elif request.deadline_s >= due_at_s:  # A busy CPU has delayed it past its deadline.
                self._send_result(request, SEARCHED_LATE)


class Coordinator(Node):
    def __init__(self, world: World, name: str) -> None:
        super().__init__(world, name)
        self._tracker = health.HealthTracker(world.aggregators)
        self._windows = {name: ReadWindow[Request]() for name in world.aggregators}
        self._sent_reports: dict[Client, HealthReport] = {}
        world.schedule_event(world.random.uniform(0, health.PING_INTERVAL_S), self._handle_tick)

    def relay_request(self, request: Request) -> None:
        name, client = request.attempt.aggregator, request.client
        request.transit_s = -self._world.now_s
        is_misdirected = health.is_misdirected(
            name, self._sent_reports[client], self._tracker.report
        )
        aggregator, now_s = self._world.aggregators[name], self._world.now_s
        if is_misdirected and not request.is_last:
            self.send_result(request, RETURNED)
        elif aggregator.fault == "killed":
            self.send_result(request, TIMED_OUT)
        elif self._windows[name].add_request(request, client.number, request.is_light, now_s):
            aggregator.run_task(AUTHENTICATION_S, aggregator.handle_request, request)
        else:
            self._send_ping(name, False)

    def send_result(self, request: Request, refusal: Refusal | None) -> None:
        self.send_response(request.client, request.client.handle_response, request, refusal)

    def send_response(self, client: "Client", handler: Callable[..., None], *args: object) -> None:
        report = self._sent_reports[client] = self._tracker.report
        self.run_task(RELAY_S, self._world.schedule_event, client.delay_s, handler, report, *args)

    def _handle_tick(self) -> None:
        self._world.schedule_event(
            health.sample_ping_interval_s(self._world.random), self._handle_tick
        )
        self.run_task(0, self._send_pings, self._world.now_s)

    def _send_pings(self, due_at_s: float) -> None:
        for name in self._tracker.update_report(due_at_s, self._world.now_s):
            for client in self._world.clients:
                for link in client.list_awaiting_links(self._name, name)[:1]:
                    self.send_response(client, client.handle_report, link)
        probed = self._tracker.choose_probed_aggregator(self._world.random)
        for name in self._tracker.list_pinged_aggregators(probed):
            self._send_ping(name, name == probed)

    def _send_ping(self, name: str, is_probe: bool) -> None:
        if (history := self._tracker.histories[name]).pinged_at_s == math.inf:
            history.pinged_at_s = self._world.now_s
            self._windows[name].record_ping()
            self._deliver_ping(name, is_probe)

    def _deliver_ping(self, name: str, is_probe: bool) -> None:
        aggregator = self._world.aggregators[name]
        if aggregator.fault == "killed":
            self._tracker.histories[name].record_disconnection()
            self._windows[name] = ReadWindow()
        elif aggregator.fault == "paused":
            self._world.schedule_event(TICK_INTERVAL_S, self._deliver_ping, name, is_probe)
        else:
            aggregator.run_task(PING_S, self._handle_pong, name, is_probe)

    def _handle_pong(self, name: str, is_probe: bool) -> None:
        aggregator, window = self._world.aggregators[name], self._windows[name]
        history, now_s = self._tracker.histories[name], self._world.now_s
        history.record_health(aggregator.get_health(is_probe), now_s)
        for request in window.pop_excess(now_s):
            self.send_result(request, UNREAD)
        for request in window.record_pong(history.get_round_trip_s(now_s)):
            aggregator.run_task(AUTHENTICATION_S, aggregator.handle_request, request)
        if window.is_full:
            self._send_ping(name, False)


class Client:
    """Its clock is wrong by up to 30 s, and it is up to 20 ms from the coordinators."""

    def __init__(self, world: World, member: str) -> None:
        self._world, self._member, random = world, member, world.random
        self.number = len(world.clients)
        self.delay_s, self._clock_error_s = random.uniform(0, 0.02), random.uniform(0, 30)
        urls = random.sample(list(world.coordinators), 2)
        self._table = RouteTable(urls, world.aggregators, random)
        self._scheduler = CallScheduler(
            self._table, self._admit_call, self._send_attempt, self._finish_call
        )
        self._questions: dict[Call, Question] = {}
        self._pending: dict[Attempt, None] = {}
        self._pinged_at_s: dict[Link, float] = {}
        self._tick_due_s = first_tick_s = random.random()
        world.clients.append(self)
        world.schedule_event(first_tick_s, self._handle_tick, first_tick_s)
        for link in self._table.links:
            world.schedule_event(0.25, self._connect_link, link)

    @property
    def _now_s(self) -> float:
        return self._world.now_s + self._clock_error_s

    def ask_question(self, investigator: str, cost: int = 1, is_bulk: bool = False) -> None:
        question = Question(investigator, asked_at_s=self._world.now_s, cost=cost, is_bulk=is_bulk)
        self._world.questions.append(question)
        self._questions[question] = question
        if self._scheduler.add_call(question, self._now_s):
            self._admit_call(question)
        self._advance_tick()

    def ask_questions(self, investigator: str, rate: float, cost: int = 1) -> None:
        at_s = 2 * TICK_INTERVAL_S
        while (at_s := at_s + self._world.random.expovariate(rate)) < END_S:
            self._world.schedule_event(at_s, self.ask_question, investigator, cost)

    def handle_response(
        self, report: HealthReport, request: Request, refusal: Refusal | None
    ) -> None:
        if (attempt := request.attempt) not in self._pending:
            return
        del self._pending[attempt]
        if report is not attempt.link.report:
            self.handle_report(report, attempt.link)
        self._table.record_response(attempt.link, attempt.sent_at_s, self._now_s)
        if refusal:
            cause = Cause.LOST if refusal == TIMED_OUT else classify_refusal(refusal)
            self._scheduler.handle_failure(attempt, cause, refusal, self._now_s)
            self._advance_tick()
        else:
            self._finish_call(attempt.call, None)

    def handle_kill(self, node: str) -> None:
        for link in list(self._table.links):
            if link.url == node and link.report.states:
                self._table.record_disconnection(link)
                self._world.schedule_event(0.25, self._connect_link, link)
        for attempt in list(self._pending):
            if node in (attempt.aggregator, attempt.link.url):
                del self._pending[attempt]
                self._scheduler.handle_failure(attempt, Cause.LOST, TIMED_OUT, self._now_s)
        self._advance_tick()

    def handle_report(self, report: HealthReport, link: Link) -> None:
        if link.report.states:
            has_changed = report.states != link.report.states
            self._table.record_report(link, report)
            if has_changed:
                self._update_calls()

    def list_awaiting_links(self, url: str, aggregator: str) -> list[Link]:
        return [a.link for a in self._pending if (a.link.url, a.aggregator) == (url, aggregator)]

    def _sample_delay_s(self) -> float:
        return self.delay_s + self._world.random.expovariate(1000)

    def _connect_link(self, link: Link) -> None:
        if self._world.coordinators[link.url].is_running:
            link.pinged_at_s = self._now_s
            self._world.schedule_event(self._sample_delay_s(), self._deliver_ping, link)
        else:
            self._world.schedule_event(0.25, self._connect_link, link)

    def _deliver_ping(self, link: Link) -> None:
        world, coordinator = self._world, self._world.coordinators[link.url]
        if coordinator.is_running:
            coordinator.run_task(RELAY_S, self._answer_ping, coordinator, link)
        elif link.pinged_at_s < math.inf:
            world.schedule_event(TICK_INTERVAL_S, self._deliver_ping, link)

    def _answer_ping(self, coordinator: Coordinator, link: Link) -> None:
        if coordinator.is_running:
            coordinator.send_response(self, self._handle_pong, link)
        else:
            self._deliver_ping(link)

    def _handle_pong(self, report: HealthReport, link: Link) -> None:
        if link.pinged_at_s < math.inf:
            has_changed = report.states != link.report.states
            self._table.record_pong(link, report, self._now_s)
            if has_changed:
                self._update_calls()

    def _admit_call(self, call: Call) -> None:
        self._world.schedule_event(0, self._start_call, call)

    def _start_call(self, call: Call) -> None:
        if call in self._questions:
            self._scheduler.start_call(call, self._now_s)
            self._advance_tick()

    def _send_attempt(self, attempt: Attempt, unverified: str | None) -> None:
        if not (question := self._questions.get(attempt.call)):
            return
        attempt.record_send(now_s := self._now_s)
        self._pending[attempt] = None
        request = Request(
            member=self._member,
            investigator=question.investigator,
            cost=question.cost,
            received_at_s=0,
            deadline_s=min(question.get_timeout_s(attempt.link, now_s), MAX_SILO_WAIT_S),
            is_light=question.is_light,
            client=self,
            attempt=attempt,
            question=question,
            is_last=question.search_count == MAX_SEARCH_COUNT,
        )
        coordinator = self._world.coordinators[attempt.link.url]
        arguments = RELAY_S, coordinator.relay_request, request
        self._world.schedule_event(self._sample_delay_s(), coordinator.run_task, *arguments)

    def _finish_call(self, call: Call, refusal: Refusal | None) -> None:
        if question := self._questions.pop(call, None):
            question.result = refusal.code if refusal else "answered"
            question.latency_s = self._world.now_s - question.asked_at_s
            arguments = call, not refusal, self._now_s
            self._world.schedule_event(0, self._scheduler.remove_call, *arguments)

    def _advance_tick(self) -> None:
        if (due_s := self._scheduler.tick_due_s - self._clock_error_s) < self._tick_due_s:
            self._tick_due_s = due_s
            self._world.schedule_event(max(due_s - self._world.now_s, 0), self._handle_tick, due_s)

    def _handle_tick(self, due_s: float) -> None:
        if due_s == self._tick_due_s:
            self._tick_due_s = math.inf
            self._update_calls()

    def _update_calls(self) -> None:
        world, now_s = self._world, self._now_s
        for link in self._scheduler.handle_tick(now_s):
            interval_s = now_s - self._pinged_at_s.get(link, -math.inf)
            world.min_ping_interval_s = min(world.min_ping_interval_s, interval_s)
            world.ping_count += WARM_UP_S < world.now_s < END_S
            self._pinged_at_s[link] = now_s
            world.schedule_event(self._sample_delay_s(), self._deliver_ping, link)
        self._advance_tick()
