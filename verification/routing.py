"""A seeded simulation of rotation, failover and overload.

Clients run the production `Dispatcher` and `Rotation`, and aggregators the production
`AdmissionQueue`. Pings, the network and the silos, which are one shared server, are modelled.
"""

import argparse
import heapq
import itertools
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from multiprocessing import Pool
from random import Random

from fedanswer.common.protocol.host import Health
from fedanswer.common.protocol.requests import OVERLOADED, Refusal
from fedanswer.enclave.aggregator.admission import AdmissionQueue, QueueEntry
from fedanswer.member.client.dispatcher import (
    TIMED_OUT,
    Attempt,
    Call,
    Cause,
    Dispatcher,
    classify_refusal,
)
from fedanswer.member.client.rotation import TICK_INTERVAL_S, Rotation, RouteState

SCENARIOS = (
    "steady",
    "burst",
    "faults",
    "overload",
    "costly",
    "outage",
    "light_outage",
    "lost_batches",
)
OUTAGES = ("outage", "light_outage")
FAULTS = ("killed", "paused", "cut_off", "starting")
WARM_UP_S, END_S = 3.0, 12.0
CAPACITY = 800  # The silos' cost units a second.
BATCH_OVERHEAD_S = 0.002
MAX_SILO_WAIT_S = 2.5
STALL_TIMEOUT_S = 0.6
LOSS_DETECTION_S = 0.6
UNAVAILABLE = Refusal("unavailable", "", is_retryable=True)
BELOW_QUORUM = Refusal("quorum_not_met", "", is_retryable=True)


@dataclass(slots=True, eq=False)
class Question(Call):
    cost: int = 1
    search_count: int = 0
    latency_s: float = 0.0
    result: str = ""


@dataclass(slots=True, eq=False)
class Request(QueueEntry):
    client: "Client"
    attempt: Attempt
    question: Question


@dataclass
class World:
    random: Random
    now_s: float = 0.0
    aggregators: dict[str, "Aggregator"] = field(default_factory=dict)
    faults: dict[str, tuple[str, float]] = field(default_factory=dict)  # Kind and start, by node.
    questions: list[Question] = field(default_factory=list)
    batch_count: int = 0
    capacity: float = CAPACITY
    loses_batches: bool = False
    silos_busy_until_s: float = 0.0
    _events: list[tuple[float, int, Callable[[], object]]] = field(default_factory=list)
    _serials: "itertools.count[int]" = field(default_factory=itertools.count)

    def schedule_event(self, delay_s: float, handler: Callable[..., object], *args: object) -> None:
        event = self.now_s + delay_s, next(self._serials), partial(handler, *args)
        heapq.heappush(self._events, event)

    def run_until(self, end_s: float) -> None:
        while self._events[0][0] < end_s:
            self.now_s, _, handler = heapq.heappop(self._events)
            handler()

    def get_faults(self, *nodes: str) -> set[str]:
        return {self.faults[node][0] for node in nodes if node in self.faults}

    def inject_fault(self, node: str, kind: str, duration_s: float) -> None:
        self.faults[node] = kind, self.now_s
        self.schedule_event(duration_s, self.faults.pop, node)


class Aggregator:
    def __init__(self, world: World, name: str, aggregator_count: int) -> None:
        self._world, self._name = world, name
        self._queue: AdmissionQueue[Request] = AdmissionQueue(aggregator_count)
        self._outstanding_cost = 0
        self._is_polling = False

    def get_health(self, delay_s: float) -> Health:
        now_s = self._world.now_s
        fault, since_s = self._world.faults.get(self._name, ("", now_s))
        is_progressing = fault != "starting" and now_s - since_s < STALL_TIMEOUT_S
        return Health(is_progressing, 0, self._queue.get_wait_s(now_s), 1e9 + now_s + delay_s)

    def handle_request(self, request: Request) -> None:
        if "starting" in self._world.get_faults(self._name):
            request.client.send_response(request, UNAVAILABLE)
            return
        for excess in self._queue.add_entry(request):
            excess.client.send_response(excess, OVERLOADED)
        if not self._is_polling:
            self._send_batches()

    def _send_batches(self) -> None:
        world, now_s = self._world, self._world.now_s
        for request in self._queue.pop_expired(now_s):
            request.client.send_response(request, OVERLOADED)
        while batch := self._queue.pop_batch(now_s, self._outstanding_cost, 120):
            self._search_batch(batch)
        self._is_polling = bool(self._queue.entries)
        if self._is_polling:
            world.schedule_event(max(self._queue.due_at_s - now_s, 0.005), self._send_batches)

    def _search_batch(self, batch: list[Request]) -> None:
        """As over TCP, a batch arrives when the fault ends, unless the world `loses_batches`."""
        world, now_s = self._world, self._world.now_s
        if world.loses_batches and world.get_faults(self._name):
            for each in batch:
                delay_s = each.deadline_s - now_s
                world.schedule_event(delay_s, each.client.send_response, each, BELOW_QUORUM)
        elif now_s > max(request.deadline_s for request in batch):
            for request in batch:
                request.client.send_response(request, BELOW_QUORUM)
        elif world.get_faults(self._name):
            world.schedule_event(TICK_INTERVAL_S, self._search_batch, batch)
        else:
            self._outstanding_cost += (cost := sum(request.cost for request in batch))
            world.batch_count += WARM_UP_S < now_s < END_S
            started_at_s = max(world.silos_busy_until_s, now_s)
            world.silos_busy_until_s = started_at_s + BATCH_OVERHEAD_S + cost / world.capacity
            world.schedule_event(
                world.silos_busy_until_s - now_s + 0.04, self._answer_batch, batch, now_s
            )

    def _answer_batch(self, batch: list[Request], sent_at_s: float) -> None:
        self._queue.record_duration(self._world.now_s - sent_at_s)
        for request in batch:
            self._outstanding_cost -= request.cost
            request.question.search_count += 1
            is_late = self._world.now_s > request.deadline_s
            request.client.send_response(request, BELOW_QUORUM if is_late else None)


class Client:
    """Its clock is wrong by up to 30 s, and it is up to 20 ms from the aggregators."""

    def __init__(self, world: World, member: str) -> None:
        self._world, self._member, random = world, member, world.random
        self._delay_s = random.uniform(0, 0.02)
        self._rotation = Rotation(1e9 + random.uniform(-30, 30))
        coordinators = random.sample(["coordinator-0", "coordinator-1"], 2)
        self._rotation.routes = [RouteState(c, a) for a in world.aggregators for c in coordinators]
        self._dispatcher = Dispatcher(self._rotation, self._send_attempt, self._finish_call)
        self._questions: dict[Call, Question] = {}
        self._pending: dict[Attempt, bool] = {}  # Whether its message was dropped.
        world.schedule_event(random.uniform(0, TICK_INTERVAL_S), self._handle_tick, 0)

    def ask_question(self, investigator: str, cost: int = 1) -> None:
        self._world.questions.append(question := Question(investigator, cost=cost))
        self._questions[question] = question
        self._dispatcher.add_call(question, self._world.now_s)

    def ask_questions(self, investigator: str, rate: float, cost: int = 1) -> None:
        world = self._world
        if world.now_s > 2 * TICK_INTERVAL_S:
            self.ask_question(investigator, cost)
        if world.now_s < END_S:
            delay_s = world.random.expovariate(rate)
            world.schedule_event(delay_s, self.ask_questions, investigator, rate, cost)

    def send_response(self, request: Request, refusal: Refusal | None) -> None:
        self._world.schedule_event(self._delay_s, self._handle_response, request.attempt, refusal)

    def _sample_delay_s(self) -> float:
        return self._delay_s + self._world.random.expovariate(1000)

    def _get_faults(self, route: RouteState) -> set[str]:
        return self._world.get_faults(route.coordinator, route.aggregator) & {"killed", "paused"}

    def _send_attempt(self, attempt: Attempt) -> None:
        world, delay_s, question = (
            self._world,
            self._sample_delay_s(),
            self._questions[attempt.call],
        )
        self._pending[attempt] = is_dropped = bool(self._get_faults(attempt.route))
        request = Request(
            member=self._member,
            investigator=question.investigator,
            cost=question.cost,
            received_at_s=(arrival_s := world.now_s + delay_s),
            turn_ends_at_s=arrival_s + attempt.turn_remaining_s,
            deadline_s=arrival_s + min(attempt.timeout_s, MAX_SILO_WAIT_S),
            client=self,
            attempt=attempt,
            question=question,
        )
        if not is_dropped:
            aggregator = world.aggregators[attempt.route.aggregator]
            world.schedule_event(delay_s, aggregator.handle_request, request)

    def _handle_response(self, attempt: Attempt, refusal: Refusal | None) -> None:
        if attempt not in self._pending:
            return
        del self._pending[attempt]
        if self._get_faults(attempt.route):
            self._pending[attempt] = True
        elif refusal:
            cause = classify_refusal(refusal, attempt.route)
            self._dispatcher.handle_failure(attempt, cause, refusal, self._world.now_s)
        else:
            self._finish_call(attempt.call, None)
            self._dispatcher.remove_call(attempt.call, self._world.now_s)

    def _finish_call(self, call: Call, refusal: Refusal | None) -> None:
        if question := self._questions.pop(call, None):
            question.result = refusal.code if refusal else "answered"
            question.latency_s = self._world.now_s - call.called_at_s

    def _handle_tick(self, tick: int) -> None:
        world = self._world
        world.schedule_event(TICK_INTERVAL_S, self._handle_tick, tick + 1)
        for route in self._rotation.routes:
            faults = self._get_faults(route)
            route.is_disconnected = "killed" in faults
            route.silent_ticks = route.silent_ticks + 1 if faults else 0
            if not faults and tick % 4 == 0:
                health = world.aggregators[route.aggregator].get_health(self._sample_delay_s())
                route.record_health(health, world.now_s)
        for attempt, is_dropped in list(self._pending.items()):
            is_responsive = attempt.route.is_healthy and not attempt.route.silent_ticks
            is_checked = is_responsive and world.now_s - attempt.sent_at_s > LOSS_DETECTION_S
            if attempt.route.is_disconnected or (is_dropped and is_checked):
                del self._pending[attempt]
                self._dispatcher.handle_failure(attempt, Cause.LOST, TIMED_OUT, world.now_s)
        self._dispatcher.handle_tick(world.now_s)


def run_scenario(scenario: str, seed: int) -> World:
    world = World(random := Random(seed), loses_batches=scenario == "lost_batches")
    names = [f"aggregator-{index}" for index in range(random.choice([3, 5, 15]))]
    world.aggregators = {name: Aggregator(world, name, len(names)) for name in names}
    clients = [Client(world, f"bank-{index}") for index in range(random.choice([1, 4, 12]))]
    cost = 16 if scenario == "costly" else 1
    rate: float = random.choice([10, 45, 100, 400]) if scenario == "steady" else 400
    if scenario in ("overload", "costly"):
        rate = 3 * CAPACITY / cost
    elif scenario == "light_outage":
        rate = 55
    elif scenario == "burst":  # Five seconds of work at once.
        rate, world.capacity = 1, random.choice([100, 300, CAPACITY])
        for _ in range(5 * int(world.capacity)):
            world.schedule_event(WARM_UP_S, clients[0].ask_question, "heavy")
    for client in clients:
        client.ask_questions("heavy", rate / len(clients), cost)
        client.ask_questions("light", 5 / len(clients))
    for at_s in (WARM_UP_S, WARM_UP_S + 5):
        faults = []
        if scenario in ("faults", "lost_batches"):
            faults = [
                (name, random.choice(FAULTS)) for name in random.sample(names, len(names) // 3)
            ]
            faults.append((f"coordinator-{random.randrange(3)}", random.choice(FAULTS[:2])))
        elif scenario in OUTAGES:
            faults = [(name, random.choice(FAULTS)) for name in names]
        for node, kind in faults:
            duration_s = random.uniform(0.2, 4)
            world.schedule_event(at_s + random.random(), world.inject_fault, node, kind, duration_s)
    world.run_until(END_S + 4)
    return world


def find_violations(scenario: str, seed: int) -> list[str]:
    """Run one simulation, and return the requirements that it violates."""
    world = run_scenario(scenario, seed)
    questions, duration_s = world.questions, END_S - WARM_UP_S
    questions = [question for question in questions if question.called_at_s < END_S]
    refused = [question for question in questions if question.result != "answered"]
    is_overloaded = scenario in ("overload", "costly")
    answered_cost = sum(
        each.cost
        for each in questions
        if each.result == "answered" and WARM_UP_S < each.called_at_s + each.latency_s < END_S
    )
    allowed_refusal = ("heavy", "overloaded") if is_overloaded else None
    wrongful_count = sum((each.investigator, each.result) != allowed_refusal for each in refused)
    has_faults = scenario in ("faults", "lost_batches", *OUTAGES)
    # Each figure, with its upper limit.
    figures = {
        "unfinished_count": (sum(not question.result for question in questions), 0),
        "max_refusal_s": (max((question.latency_s for question in refused), default=0), 3),
        "max_search_count": (max(each.search_count for each in questions), 4 if has_faults else 1),
    }
    if scenario == "light_outage":
        figures["overloaded_count"] = sum(each.result == "overloaded" for each in refused), 0
    if scenario not in OUTAGES:
        figures["wrongful_refusal_count"] = wrongful_count, 0
    if scenario not in (*OUTAGES, "burst"):
        figures["max_latency_s"] = max(question.latency_s for question in questions), 3
    if not has_faults:
        figures["batches_per_s"] = world.batch_count / duration_s, 50
    if is_overloaded:
        figures["unused_percent"] = 100 - 100 * answered_cost / duration_s / CAPACITY, 10
    return [
        f"{scenario=} {seed=}: {name}={value:.4g} exceeds {limit}"
        for name, (value, limit) in figures.items()
        if value > limit
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=20)
    parser.add_argument("--process-count", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    with Pool(options.process_count) as pool:
        results = pool.starmap(find_violations, itertools.product(SCENARIOS, seeds), 1)
    failure_count = sum(map(bool, results))
    print(*itertools.chain(*results), f"{failure_count} of {len(results)} runs failed", sep="\n")
    sys.exit(bool(failure_count))


if __name__ == "__main__":
    main()
