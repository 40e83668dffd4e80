"""Which of a client's calls may be in flight, and which wait or are shed. Sans-IO.

A call that is shed here has not been parsed, encrypted or sent (journal/routing-model.md).
"""

import math
from collections.abc import Iterator
from dataclasses import KW_ONLY, dataclass
from typing import Generic, TypeVar

from fedanswer.common.fair_queue import FairQueue

DEADLINE_S = 2.8
MIN_ATTEMPT_S = 0.35
MAX_CALLS_IN_FLIGHT = 512
SLOTS_PER_ANSWER = 0.25  # In overload, also the number of the service's refusals for each answer.
OVERLOAD_HOLD_S = 0.25
MAX_LINK_BACKLOG_S = 0.7
# A burst at least doubles the backlog within BURST_ONSET_S, and then does not let it grow.
MIN_BURST_SIZE, BURST_ONSET_S, MAX_BURST_GROWTH = 64, 0.5, 1.25
LIGHT_COST, LIGHT_COST_PER_S = 3, 2  # The leaky bucket that a light investigator does not fill.
BULK_COST = 4  # In such a bucket of all light investigators.


@dataclass(slots=True, eq=False)
class WindowEntry:
    investigator: str
    _: KW_ONLY
    cost: int = 1  # In short questions. A fetch has 0, and takes no slot of the window.
    deadline_s: float = 0.0
    is_light: bool = False


E = TypeVar("E", bound=WindowEntry)


class CallWindow(Generic[E]):
    """A congestion window: it grows with each answer, unless the client's link is backlogged.

    It shrinks then, and with each `overloaded`.
    Only flows that were lately refused are held to it. The others have `max_size`.
    """

    def __init__(self, max_size: int = MAX_CALLS_IN_FLIGHT) -> None:
        self._max_size = max_size
        self.held: FairQueue[E] = FairQueue()
        self.is_saturated = False
        self._admitted: set[E] = set()
        self._size: float = max_size
        self._drained_at_s: dict[str, float] = {}  # Leaky buckets, by investigator and by flow.
        self._throttled_until_s: dict[str, float] = {}  # By flow.
        self._light_refused_at_s = -math.inf
        self._mean_backlog = self._sampled_at_s = 0.0
        self._burst_size, self._burst_until_s = 0, -math.inf
        self._is_oldest_next = False

    def add_entry(self, entry: E, now_s: float, needs_whole_deadline: bool = False) -> bool:
        """Return whether `entry` is admitted at once. Otherwise it is held."""
        name = entry.investigator
        entry.is_light = self._add_recent_cost(name, entry.cost, now_s) < LIGHT_COST
        if entry.is_light:
            self._add_recent_cost("", entry.cost, now_s)
        self._update_burst(now_s)
        is_throttled = self._get_flow(entry, now_s) in self._throttled_until_s
        is_limited = is_throttled or self.held.get_cost(name)
        if self.is_saturated and not needs_whole_deadline:
            is_limited = is_limited or self.is_bulk(entry, now_s)
        if len(self._admitted) < (self._size if is_limited else self._max_size):
            self._admitted.add(entry)
        else:
            self.held.add_item(entry, (name,))
        return entry in self._admitted

    @property
    def has_entries(self) -> bool:
        return bool(self._admitted or self.held)

    @property
    def is_throttling(self) -> bool:
        return bool(self._throttled_until_s)

    def set_saturated(self, is_saturated: bool) -> None:
        """While its client lacks CPU time, the window shrinks and applies to all bulk entries."""
        self.is_saturated = is_saturated
        if is_saturated:
            self._size = max(min(self._size, len(self._admitted)), 1)

    def remove_entry(self, entry: E) -> None:
        self._admitted.discard(entry)
        if entry in self.held:
            self.held.remove_item(entry)

    def is_bulk(self, entry: E, now_s: float) -> bool:
        """Whether `entry` is of a heavy investigator, or of light ones who are heavy together."""
        return bool(self._get_flow(entry, now_s)) or self._get_recent_cost("", now_s) > BULK_COST

    def is_burst(self, now_s: float) -> bool:
        return now_s < self._burst_until_s

    def update_class(self, entry: E, now_s: float) -> None:
        """A heavy investigator's first calls count as light only until its next ones arrive."""
        entry.is_light = not self._get_flow(entry, now_s)

    def has_priority(self, entry: E, now_s: float) -> bool:
        """Whether `entry` is light, and light calls lately overtook the aggregators' backlogs."""
        return not self._get_flow(entry, now_s) and now_s > self._light_refused_at_s + DEADLINE_S

    def record_answer(self, now_s: float, link_backlog_s: float) -> None:
        """A burst lasts for as long as its calls are answered."""
        is_shrinking = self.is_saturated or link_backlog_s > MAX_LINK_BACKLOG_S
        step = -2 * SLOTS_PER_ANSWER if is_shrinking else SLOTS_PER_ANSWER
        self._size = max(min(self._size + step, self._max_size), 1)
        backlog = len(self._admitted) + len(self.held)
        if now_s < self._burst_until_s and (self.held or backlog > MIN_BURST_SIZE):
            self._burst_size = min(self._burst_size, 2 * backlog + MIN_BURST_SIZE)
            self._burst_until_s = now_s + DEADLINE_S

    def record_overload(self, entry: E, now_s: float) -> bool:
        """Record that `entry` met `overloaded`. Return whether it is held again, as in a burst."""
        flow = self._get_flow(entry, now_s)
        if not flow and flow in self._throttled_until_s and entry not in self._admitted:
            return False  # The throttle shed it, which must not renew that throttle.
        if entry.cost and not self.has_priority(entry, now_s):  # One light failure says little.
            self._throttled_until_s[flow] = now_s + DEADLINE_S
        if entry.cost and not flow:
            self._light_refused_at_s = now_s
        if entry not in self._admitted:
            return False
        self._admitted.remove(entry)
        self._size = max(min(self._size - 1, len(self._admitted)), 1)
        if now_s < self._burst_until_s:
            self.held.add_item(entry, (entry.investigator,))
        return entry in self.held

    def pop_admitted(self, now_s: float) -> Iterator[E]:
        """Yield the held entries that now have a slot. In a burst, their deadline starts again."""
        is_unanswered = 0 < self._burst_until_s - now_s < 2 * MIN_ATTEMPT_S  # The burst will end.
        while self.held and len(self._admitted) < self._size and not is_unanswered:
            self._admitted.add(entry := self._pop_next_held(now_s))
            held_s = now_s + DEADLINE_S - entry.deadline_s
            if now_s < self._burst_until_s and held_s > 2 * BURST_ONSET_S:
                entry.deadline_s = now_s + DEADLINE_S
            yield entry

    def pop_expired(self, now_s: float) -> Iterator[E]:
        """Yield the held entries to refuse. In overload, a long wait only wastes their time."""
        while self.held and now_s >= self._burst_until_s:
            oldest = next(iter(self.held))
            is_throttled = self._get_flow(oldest, now_s) in self._throttled_until_s
            needed_s = DEADLINE_S - OVERLOAD_HOLD_S if is_throttled else 2 * MIN_ATTEMPT_S
            if oldest.deadline_s - now_s > needed_s:
                break
            yield self.held.remove_item(oldest)
        for times_s in (self._drained_at_s, self._throttled_until_s):
            for key in [key for key, time_s in times_s.items() if time_s < now_s]:
                del times_s[key]
        is_limited = self._throttled_until_s or self.is_saturated
        if not (is_limited or (self.held and self.is_burst(now_s))):
            self._size = self._max_size

    def _pop_next_held(self, now_s: float) -> E:
        """Alternate between fair and arrival order, unless a burst lets entries wait without limit.

        Fair order alone would expire a busy investigator's calls in a backlog that is draining.
        """
        self._is_oldest_next = not self._is_oldest_next and now_s >= self._burst_until_s
        if self._is_oldest_next:
            return self.held.remove_item(next(iter(self.held)))
        return self.held.pop_next()

    def _add_recent_cost(self, name: str, cost: int, now_s: float) -> float:
        level = min(self._get_recent_cost(name, now_s) + cost, 2 * LIGHT_COST)
        self._drained_at_s[name] = now_s + level / LIGHT_COST_PER_S
        return level

    def _get_recent_cost(self, investigator: str, now_s: float) -> float:
        return max(self._drained_at_s.get(investigator, now_s) - now_s, 0) * LIGHT_COST_PER_S

    def _get_flow(self, entry: E, now_s: float) -> str:
        """Light investigators form one flow, because each has too few calls to be judged."""
        is_light = entry.is_light and self._get_recent_cost(entry.investigator, now_s) < LIGHT_COST
        return "" if is_light else entry.investigator

    def _update_burst(self, now_s: float) -> None:
        """Overload also starts as a burst, but outgrows it before any deadline has to restart."""
        backlog = len(self._admitted) + len(self.held)
        decay = math.exp(min(self._sampled_at_s - now_s, 0) / BURST_ONSET_S)
        self._mean_backlog = backlog - decay * max(backlog - self._mean_backlog, 0)
        self._sampled_at_s = now_s
        if backlog > max(2 * self._mean_backlog, MIN_BURST_SIZE):
            earlier_size = self._burst_size if now_s < self._burst_until_s else 0
            self._burst_size, self._burst_until_s = max(backlog, earlier_size), now_s + DEADLINE_S
        elif backlog > MAX_BURST_GROWTH * self._burst_size:
            self._burst_until_s = -math.inf
