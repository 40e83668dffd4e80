"""Which of a client's calls may be in flight, and which wait or are shed. Sans-IO.

A call that is shed here has not been parsed, encrypted or sent (journal/simpler-clients.md).
"""

import math
from collections import Counter, deque
from collections.abc import Iterator
from dataclasses import KW_ONLY, dataclass
from typing import Generic, TypeVar

from fedanswer.common.fair_queue import FairQueue

DEADLINE_S = 2.8
MIN_WINDOW_SIZE, MAX_WINDOW_SIZE = 2, 512
BACKOFF_S = 0.25  # After `overloaded`, the window can be below its minimum, and even closed.
MAX_BULK_SLOTS = 384
SLOTS_PER_ANSWER = 0.25  # In overload, also the number of the service's refusals for each answer.
MAX_PREPARING_COST = 16  # Parsing competes with the calls in flight for the event loop.
MAX_HOLD_S, OVERLOAD_HOLD_S = DEADLINE_S / 2, 0.5
MAX_BULK_STALL_S = 60.0  # Without any answer, unless the service has an outage.
# While a held bulk call is this old, an investigator with this held cost can add no more.
MAX_BULK_DELAY_S, MAX_DELAYED_BULK_COST = 60.0, 4096
# A backlog starts only with a surge of new calls, so no fault can cause one.
# It is measured this long after a call, and the call waits only while it grows no further.
BACKLOG_DELAY_S, MIN_BACKLOG_COUNT, MAX_BACKLOG_GROWTH = 1.0, 64, 1 / 16
LIGHT_COST, LIGHT_COST_PER_S = 3, 2  # The leaky bucket that a light investigator does not fill.
MAX_LIGHT_PENDING_COUNT = 16  # Behind a backlog, an investigator with no more is light at any rate.
MAX_LIGHT_REFUSAL_COUNT = 3  # So many within DEADLINE_S end the priority of all light calls.
LIGHT_INVESTIGATOR_COUNT = 4  # All light calls together have the bucket of so many.


@dataclass(slots=True, eq=False)
class WindowEntry:
    investigator: str
    _: KW_ONLY
    cost: int = 1  # In short questions.
    waits_for_all: bool = False  # It takes half a slot, since it may wait without causing load.
    is_bulk: bool = False
    uses_thread: bool = False  # Its question is too long to be parsed on the event loop.
    is_infrequent: bool = False  # Its investigator and its client have lately made few calls.
    is_light: bool = False  # It is infrequent, and has priority.
    called_at_s: float = 0.0
    held_until_s: float = 0.0
    is_in_backlog: bool = False  # Only an entry of a program's backlog outlasts an overload.
    max_excess_count: float = -math.inf
    search_count: int = 0  # Of the attempts that may have been searched and charged.
    returned_count: int = 0  # Of those, the ones that a coordinator says it did not deliver.

    @property
    def may_be_charged(self) -> bool:
        return bool(self.cost) and self.search_count > self.returned_count


E = TypeVar("E", bound=WindowEntry)


class CallWindow(Generic[E]):
    """A congestion window, which grows with each answer and shrinks with each `overloaded`.

    Light calls bypass it, until one is refused. The others take turns by investigator,
    and bulk ones come last. While answers arrive, repeats of searched calls precede their class.
    """

    def __init__(self) -> None:
        self._held: tuple[FairQueue[E], FairQueue[E]] = FairQueue(), FairQueue()  # By `is_bulk`.
        self._repeats: tuple[dict[E, None], dict[E, None]] = {}, {}  # Those that may be charged.
        self._admitted: set[E] = set()
        self._used_slots = self._used_bulk_slots = 0.0
        self._preparing: dict[E, int] = {}  # Admitted after a wait or to a thread, with costs.
        self._size: float = MAX_WINDOW_SIZE
        self._drained_at_s: dict[str, float] = {}  # Leaky buckets. That of all has the key "".
        self._excess_count = 0  # Of the undeclared calls that are pending or were shed.
        self._pending_counts: Counter[str] = Counter()  # Of undeclared calls, by investigator.
        self._pending_count = 0
        self._new_counts: Counter[str] = Counter()  # Since the last tick, keyed alike.
        self._period_counts: deque[Counter[str]] = deque(maxlen=3)  # By BACKLOG_DELAY_S.
        self._period_end_s = -math.inf
        # When a call last joined each backlog, and the `_excess_count` that would outgrow it.
        self._backlogs: dict[str, tuple[float, float]] = {}  # Keyed like `_drained_at_s`.
        self._unmeasured: deque[E] = deque()
        self._expiring: dict[E, None] = {}  # Entries that were in no backlog when they were held.
        self.answered_at_s = self._refused_at_s = self._shed_at_s = -math.inf
        self._infrequent_refused_at_s = -math.inf
        self._light_refusal_times_s = deque([-math.inf], MAX_LIGHT_REFUSAL_COUNT)
        self.served_at_s = -math.inf  # When the service last showed no sign of an outage.

    @property
    def is_idle(self) -> bool:
        """Whether `pop_expired` can wait: no entry is held, and no limit or backlog applies."""
        is_quiet = self._size == MAX_WINDOW_SIZE and self._new_counts[""] < MIN_BACKLOG_COUNT / 4
        return is_quiet and not (any(self._held) or self._backlogs or self._preparing)

    def add_entry(self, entry: E, now_s: float) -> bool:
        """Return whether `entry` is admitted at once. Otherwise it is held."""
        is_shedding = now_s < self._shed_at_s + DEADLINE_S
        entry.called_at_s = now_s
        entry.held_until_s = now_s + (OVERLOAD_HOLD_S if is_shedding else MAX_HOLD_S)
        if entry.is_bulk:
            entry.is_in_backlog = not self._is_bulk_backlog_full(entry.investigator, now_s)
        else:
            self._excess_count += 1
            self._pending_counts[entry.investigator] += 1
            self._pending_count += 1
            for name in (entry.investigator, ""):
                is_burst = self._count_new_call(name, now_s) or name in self._backlogs
                if is_burst and self._has_many_calls(name):
                    self._backlogs[name] = now_s, self._compute_max_excess_count()
            share = entry.cost / LIGHT_INVESTIGATOR_COUNT
            is_infrequent = self._add_recent_cost(entry.investigator, entry.cost, now_s)
            is_infrequent |= not is_shedding and self._is_behind_backlog(entry)
            entry.is_infrequent = is_infrequent and self._add_recent_cost("", share, now_s)
            # A member's many clients can each send few calls, and together exceed its allowance.
            has_priority = now_s > self._infrequent_refused_at_s + DEADLINE_S
            entry.is_light = entry.is_infrequent and has_priority
            if not is_shedding:
                self._unmeasured.append(entry)
        is_queued = self._held[0] or self._held[entry.is_bulk]
        if entry.is_light or (not is_queued and self._has_slot(entry.is_bulk)):
            return self._set_admitted(entry, True)
        self._hold_entry(entry)
        return False

    def set_preparing(self, entry: E, is_preparing: bool) -> None:
        if is_preparing:  # One long question leaves room for short ones.
            self._preparing[entry] = min(entry.cost, MAX_PREPARING_COST // 2)
        else:
            self._preparing.pop(entry, None)

    def remove_entry(self, entry: E, now_s: float, is_answered: bool, is_shed: bool) -> None:
        self._set_admitted(entry, False)
        self._preparing.pop(entry, None)
        if entry in self._held[entry.is_bulk]:
            self._held[entry.is_bulk].remove_item(entry)
        self._repeats[entry.is_bulk].pop(entry, None)
        self._expiring.pop(entry, None)
        if not entry.is_bulk:
            self._pending_counts[entry.investigator] -= 1
            self._pending_count -= 1
            if not self._pending_counts[entry.investigator]:
                del self._pending_counts[entry.investigator]
        if is_answered:
            self.answered_at_s = now_s
            # Without refusals, it doubles in each round trip.
            step = SLOTS_PER_ANSWER if self.is_overloaded(now_s) else 1
            self._size = min(self._size + step, MAX_WINDOW_SIZE)
        if is_shed and not entry.is_bulk:
            self._shed_at_s = now_s
        elif not entry.is_bulk:
            self._excess_count -= 1

    def record_overload(self, entry: E, now_s: float) -> bool:
        """Record that the service lacked capacity for `entry`. Return whether it is held again."""
        self._set_admitted(entry, False)
        self._size = max(min(self._size - 1, self._used_slots), 0)
        self._refused_at_s = now_s
        if entry.is_infrequent:
            self._infrequent_refused_at_s, entry.is_light = now_s, False
        if is_held := now_s < entry.held_until_s or self.can_wait(entry, now_s):
            self._hold_entry(entry)
        return is_held

    def record_light_refusal(self, now_s: float) -> None:
        """Otherwise a member's many clients would each repeat all their calls at every root."""
        self._light_refusal_times_s.append(now_s)
        if now_s < self._light_refusal_times_s[0] + DEADLINE_S:
            self._infrequent_refused_at_s = now_s
            for entry in self._admitted:
                entry.is_light = False

    def record_lag(self, now_s: float) -> None:
        """Record that the client, like the service, lacks CPU time for the calls in flight."""
        self._size = max(min(self._size, self._used_slots) * 0.75, MIN_WINDOW_SIZE)
        self._refused_at_s = now_s

    def is_outgrown(self, entry: E) -> bool:
        return self._excess_count > entry.max_excess_count

    def can_wait(self, entry: E, now_s: float) -> bool:
        """Whether `entry` may outlast its deadline: it is bulk, or in a backlog that drains."""
        self._measure_backlogs(now_s)  # A busy event loop can run the tick a second late.
        stall_s = now_s - max(self.answered_at_s, entry.called_at_s)
        if entry.is_bulk:
            is_served = now_s < self.served_at_s + DEADLINE_S
            max_stall_s = MAX_BULK_STALL_S if is_served else DEADLINE_S
            return entry.is_in_backlog and stall_s < max_stall_s
        is_eligible = entry.is_in_backlog or not self.is_overloaded(now_s)  # It awaits the parser.
        return is_eligible and stall_s < DEADLINE_S and not self.is_outgrown(entry)

    def is_overloaded(self, now_s: float) -> bool:
        return now_s < self._refused_at_s + DEADLINE_S

    def is_draining(self, now_s: float) -> bool:
        """Whether answers arrive, and no refusal does."""
        return now_s < self.answered_at_s + BACKOFF_S and not self.is_overloaded(now_s)

    def pop_admitted(self) -> Iterator[E]:
        """Yield the held entries that now have a slot."""
        for is_bulk, held in enumerate(self._held):
            while held and self._has_slot(bool(is_bulk)):
                # Silos waive only a prompt repeat. Without answers, it would use up its searches.
                repeats = self._repeats[is_bulk] if self.answered_at_s >= self._refused_at_s else {}
                repeat = next((each for each in repeats if each in held), None)
                entry = held.remove_item(repeat) if repeat else held.pop_next()
                self._set_admitted(entry, True)
                self._repeats[is_bulk].pop(entry, None)
                self._expiring.pop(entry, None)
                self.set_preparing(entry, True)
                yield entry

    def pop_expired(self, now_s: float) -> Iterator[E]:
        """Yield the held entries to refuse. Call it on each tick."""
        self._new_counts.clear()
        self._measure_backlogs(now_s)
        for entry in [each for each in self._expiring if now_s >= each.held_until_s]:
            del self._expiring[entry]
            if entry in self._held[entry.is_bulk] and not self.can_wait(entry, now_s):
                yield self._held[entry.is_bulk].remove_item(entry)
        for held in self._held:
            while held and now_s >= (oldest := next(iter(held))).held_until_s:
                if self.can_wait(oldest, now_s):
                    break
                yield held.remove_item(oldest)
        for name in [name for name, time_s in self._drained_at_s.items() if time_s < now_s]:
            del self._drained_at_s[name]
        if now_s > self._refused_at_s + DEADLINE_S and not self._held[1]:
            self._size = MAX_WINDOW_SIZE
        elif now_s > self._refused_at_s + BACKOFF_S:
            self._size = max(self._size, MIN_WINDOW_SIZE)

    def _is_behind_backlog(self, entry: E) -> bool:
        """Whether `entry` is one of a few short calls, behind the client's many others."""
        is_crowded = self._pending_count + self._used_bulk_slots > MIN_BACKLOG_COUNT
        has_few_calls = self._pending_counts[entry.investigator] <= MAX_LIGHT_PENDING_COUNT
        return is_crowded and has_few_calls and entry.cost < LIGHT_COST

    def _count_new_call(self, name: str, now_s: float) -> bool:
        """Return whether it is in a surge: within one tick, or against the earlier periods."""
        if now_s >= self._period_end_s:
            is_after_gap = now_s >= self._period_end_s + BACKLOG_DELAY_S
            self._period_counts.extend(Counter() for _ in range(1 + is_after_gap))
            self._period_end_s = now_s + BACKLOG_DELAY_S
        *earlier, current = self._period_counts
        usual_count = min(each[name] for each in earlier)  # A surge can span two periods.
        current[name] += 1
        self._new_counts[name] += 1
        return max(self._new_counts[name], current[name] - 2 * usual_count) > MIN_BACKLOG_COUNT

    def _compute_max_excess_count(self) -> float:
        return self._excess_count + MAX_BACKLOG_GROWTH * self._pending_count

    def _has_many_calls(self, name: str) -> bool:
        """A backlog is one investigator's, or else more than the largest window of all of them."""
        if name:
            return self._pending_counts[name] > MIN_BACKLOG_COUNT
        return self._pending_count > MAX_WINDOW_SIZE

    def _measure_backlogs(self, now_s: float) -> None:
        """An entry belongs to one that existed at any time since its call, even if it drained."""
        unmeasured, backlogs = self._unmeasured, self._backlogs
        while unmeasured and now_s >= unmeasured[0].called_at_s + BACKLOG_DELAY_S:
            entry = unmeasured.popleft()
            names = [entry.investigator] if entry.is_light else [entry.investigator, ""]
            found = [backlogs[name] for name in names if name in backlogs]
            limits = [limit for joined_at_s, limit in found if joined_at_s >= entry.called_at_s]
            if limits or entry.uses_thread:
                entry.is_in_backlog = bool(limits)
                entry.max_excess_count = max([self._compute_max_excess_count(), *limits])
        oldest_s = unmeasured[0].called_at_s if unmeasured else now_s
        for name in [name for name, (joined_at_s, _) in backlogs.items() if joined_at_s < oldest_s]:
            if not self._has_many_calls(name):
                del backlogs[name]

    def _is_bulk_backlog_full(self, investigator: str, now_s: float) -> bool:
        held = self._held[1]
        is_large = held.get_cost(investigator) > MAX_DELAYED_BULK_COST
        return is_large and now_s > next(iter(held)).called_at_s + MAX_BULK_DELAY_S

    def _hold_entry(self, entry: E) -> None:
        self._held[entry.is_bulk].add_item(entry, (entry.investigator,), entry.cost)
        if entry.may_be_charged:
            self._repeats[entry.is_bulk][entry] = None
        if not entry.is_in_backlog:
            self._expiring[entry] = None

    def _set_admitted(self, entry: E, is_admitted: bool) -> bool:
        slots = (is_admitted - (entry in self._admitted)) / (1 + entry.waits_for_all)
        self._used_slots += slots
        self._used_bulk_slots += slots * entry.is_bulk
        (self._admitted.add if is_admitted else self._admitted.discard)(entry)
        return is_admitted

    def _has_slot(self, is_bulk: bool) -> bool:
        size = min(self._size, MAX_BULK_SLOTS) if is_bulk else self._size
        return self._used_slots < size and sum(self._preparing.values()) < MAX_PREPARING_COST

    def _add_recent_cost(self, name: str, cost: float, now_s: float) -> bool:
        """Add `cost` to the leaky bucket `name`, and return whether it stays below LIGHT_COST."""
        level = max(self._drained_at_s.get(name, now_s) - now_s, 0) * LIGHT_COST_PER_S + cost
        self._drained_at_s[name] = now_s + min(level, 2 * LIGHT_COST) / LIGHT_COST_PER_S
        return level < LIGHT_COST
