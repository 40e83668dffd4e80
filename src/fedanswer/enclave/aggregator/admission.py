"""Which queries leave for the silos, and when. Sans-IO (journal/routing-model.md)."""

import math
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from fedanswer.common.fair_queue import FairQueue
from fedanswer.common.protocol.fanout import MAX_BATCH_QUERIES
from fedanswer.common.protocol.relay import MIN_OUTAGE_S
from fedanswer.common.protocol.requests import SHORT_TIMEOUT_S
from fedanswer.enclave.aggregator.roster import MAX_SMALL_ROSTER

EXPIRY_SCAN_INTERVAL_S = 0.025
MIN_QUEUED_COST, MIN_LIGHT_QUEUED_COST, MAX_QUEUED_COST = 32, 160, 2048
# Once a query has waited for STANDING_QUEUE_S, the queue holds only OVERLOAD_QUEUE_S of work.
STANDING_QUEUE_S, OVERLOAD_QUEUE_S = 1.0, 0.4
# The window is the cost that awaits a quorum. These sizes are of all aggregators together.
MIN_SERVICE_COST, INITIAL_SERVICE_COST, MAX_SERVICE_COST = 18, 64, 1024
MIN_SERVICE_COST_PER_MEMBER = 0.35
MIN_PACED_COST, MAX_PACED_COST = 12, 96  # Of one root of a large roster, whatever their number.
TARGET_BATCH_DURATION_S = 0.35  # Until the quorum.
# Starved machines delay a large roster's quorum whatever the load, and no refusal helps then.
PACED_BATCH_DURATION_S = 1.0
# After its quorum, an answer needs several iterations of the event loop, which load lengthens.
SAVE_ITERATION_COUNT, FREE_LAG_S = 6, 0.05
# What each member may send as light, a second to all aggregators and at once to one.
LIGHT_COST_PER_S, LIGHT_BURST_COST = 5, 6
SPARSE_FACTOR = 2  # A sparse member sends at most so many times that, of all classes together.
MAX_NEEDED_S = 1.8  # So a new query outlasts the queue of an overload, however slow the service is.
PEAK_SAVE_DECAY = 0.97  # For each scan: a half-life of 0.6 s.
DELAYED_EXCESS_S = 0.06  # A batch is delayed if it takes this much longer than the fastest.
# After so many delayed batches in a row, a query waits up to MAX_FILL_S for its batch to fill.
LASTING_DELAY_BATCHES, MAX_FILL_S = 6, 0.25
# While a save takes longer, no query is sent, so slow stores also fill the queue. A light one has
# no time to wait for that, and then for its own save.
MAX_SAVE_DELAY_S, MAX_LIGHT_SAVE_DELAY_S = 0.3, 2.0
STALL_TIMEOUT_S = 0.6
BACKLOG_S = 2.5  # For so long after an overflow or a stall, the queue holds its backlog.
MAX_BATCH_REPLY_COST = 100_000  # A batch's cost times the number of silos: about 140 MB.
# What each member adds to any batch's time, by longer ticks and compositions (journal/leaves.md).
FAN_OUT_S_PER_MEMBER = 1e-4


@dataclass(slots=True, repr=False, eq=False)
class QueueEntry:
    """Times are on the monotonic clock."""

    member: str
    investigator: str
    cost: int
    received_at_s: float
    deadline_s: float
    is_light: bool = field(default=False, kw_only=True)
    transit_s: float = field(default=0, kw_only=True)  # Before it was received, from its timeout.


E = TypeVar("E", bound=QueueEntry)


class AdmissionQueue(Generic[E]):
    """The only place where a query waits for capacity, or is refused for the lack of it."""

    def __init__(self, root_count: int) -> None:
        self.entries: FairQueue[E] = FairQueue()
        self._light_until_s: dict[str, float] = {}  # Each member's leaky bucket.
        self._offered_until_s: dict[str, float] = {}  # The same, of all its queries.
        self._sparse_entries: list[E] = []  # They lose their class once their member is not sparse.
        self._peak_save_s = 0.0
        self.is_stalled = False
        self._stalled_cost = 0  # The part of the outstanding cost that has met a stall.
        self._stalled_at_s = self._overflowed_at_s = self._scanned_at_s = -math.inf
        self._served_at_s = self._outage_at_s = -math.inf  # Without a stall; in a long one.
        self._window = INITIAL_SERVICE_COST / root_count
        self._is_window_full = False
        self._oversized_cost = 0  # Of outstanding queries that each cost over half of a full batch.
        self._sent_cost = self._sent_at_s = 0.0  # The cost decays to that of about one second.
        self._last_duration_s, self._min_duration_s = 0.0, math.inf
        self._loop_lag_s = 0.0
        self._delayed_batch_count = 0  # In a row.
        self._filling_until_s = -math.inf
        self._outstanding_cost, self._save_delay_s, self._is_paced = 0, 0.0, False
        self.root_count = root_count
        self.set_member_count(1)

    def set_member_count(self, member_count: int) -> None:
        """With thousands of members even one query takes long, which is no sign of load."""
        self._light_interval_s = self.root_count / LIGHT_COST_PER_S
        self.fan_out_s = FAN_OUT_S_PER_MEMBER * member_count
        # Long ticks fill a large roster's batches, and leaves merge those of all roots.
        was_paced, self._is_paced = self._is_paced, member_count > MAX_SMALL_ROSTER
        self._slack_s = self.fan_out_s * self._is_paced
        min_cost = max(MIN_SERVICE_COST, MIN_SERVICE_COST_PER_MEMBER * member_count)
        self._min_window = max(min_cost / self.root_count, 1)
        self._max_window = MAX_SERVICE_COST / self.root_count
        if self._is_paced:
            self._min_window, self._max_window = MIN_PACED_COST, MAX_PACED_COST
        self._window = max(self._window, self._min_window)
        if self._is_paced and not was_paced:
            self._window = self._max_window

    def add_entry(self, entry: E) -> list[E]:
        """Queue `entry`, and return the entries that no longer fit."""
        member, now_s = entry.member, entry.received_at_s
        self._sparse_entries = [each for each in self._sparse_entries if each in self.entries]
        if not self._is_sparse(member, now_s):
            for each in [each for each in self._sparse_entries if each.member == member]:
                self._sparse_entries.remove(each)
                self._queue_entry(self.entries.remove_item(each), "other")
        class_name = self._choose_class(entry)
        if self._needs_sparse_class(entry, class_name):
            class_name = "sparse"
            self._sparse_entries.append(entry)
        self._queue_entry(entry, class_name)
        until_s = max(self._offered_until_s.get(member, 0), now_s)
        until_s += entry.cost * self._light_interval_s / SPARSE_FACTOR
        self._offered_until_s[member] = min(until_s, now_s + 2 * self._get_burst_s())
        if entry.deadline_s - now_s < self._get_needed_s(entry, now_s):
            self._scanned_at_s = -math.inf  # Otherwise it could leave before the next scan.
        return self._pop_excess(now_s)

    def _queue_entry(self, entry: E, class_name: str) -> None:
        self.entries.add_item(entry, (class_name, entry.member, entry.investigator), entry.cost)

    def _get_burst_s(self) -> float:
        return LIGHT_BURST_COST * self._light_interval_s

    def _is_sparse(self, member: str, now_s: float) -> bool:
        return self._offered_until_s.get(member, 0) < now_s + self._get_burst_s()

    def _needs_sparse_class(self, entry: E, class_name: str) -> bool:
        """In a long queue, a costly query is served last and shed first, however rare it is."""
        get_cost = self.entries.get_cost
        if entry.cost == 1 or (class_name == "light" and get_cost("light") < LIGHT_BURST_COST):
            return False
        has_room = get_cost("sparse") < LIGHT_BURST_COST
        return has_room and self._is_sparse(entry.member, entry.received_at_s)

    def _get_needed_s(self, entry: E, now_s: float) -> float:
        """Return the time below which silos might charge `entry`, and its answer come too late.

        An overload refuses queries anyway, so it searches only those with a wide margin.
        """
        needed_s = TARGET_BATCH_DURATION_S / 4 + 1.5 * self._last_duration_s
        is_overloaded = now_s < self._overflowed_at_s + BACKLOG_S
        # The onset has not overflowed the queue yet. A stall's backlog drains once it has ended.
        has_waited = now_s - entry.received_at_s + entry.transit_s > OVERLOAD_QUEUE_S
        is_onset = has_waited and now_s > self._stalled_at_s + BACKLOG_S
        if not (is_overloaded or is_onset) or self._is_sparse(entry.member, now_s):
            return needed_s
        margin_s = SAVE_ITERATION_COUNT * self._loop_lag_s + self._peak_save_s * is_overloaded
        return min(needed_s + margin_s, MAX_NEEDED_S) + entry.transit_s

    def _pop_excess(self, now_s: float) -> list[E]:
        # A queue that was nearly idle underestimates its drain rate, so a short wait sheds nothing.
        is_overloaded = now_s < self._overflowed_at_s + BACKLOG_S
        is_overloaded &= self.get_wait_s(now_s) > OVERLOAD_QUEUE_S / 2
        capacity = OVERLOAD_QUEUE_S * self._sent_cost if is_overloaded else MAX_QUEUED_COST
        excess = []
        # More than a window would expire in the queue, too late for a retry elsewhere.
        min_light_cost = min(MIN_LIGHT_QUEUED_COST, self._window)
        min_other_cost = min(MIN_QUEUED_COST, self._min_window if self._is_paced else math.inf)
        for class_name, min_cost in (("light", min_light_cost), ("other", min_other_cost)):
            while self.entries.get_cost(class_name) > min(max(capacity, min_cost), MAX_QUEUED_COST):
                excess.append(self.entries.pop_excess(class_name))
        if excess and is_overloaded:
            self._overflowed_at_s = now_s
        return excess

    def _choose_class(self, entry: E) -> str:
        """With every member backlogged, one round over them takes longer than a query may wait."""
        now_s, interval_s = entry.received_at_s, self._light_interval_s
        until_s = max(self._light_until_s.get(entry.member, 0), now_s) + entry.cost * interval_s
        if not entry.is_light or until_s > now_s + self._get_burst_s():
            return "other"
        self._light_until_s[entry.member] = until_s
        return "light"

    def is_saturated(self, now_s: float) -> bool:
        is_delayed = self._delayed_batch_count >= 3 and now_s < self._sent_at_s + BACKLOG_S / 2
        return is_delayed or now_s < self._overflowed_at_s + BACKLOG_S

    def has_distant_quorum(self, tick_s: float) -> bool:
        """Whether a quorum takes over `tick_s`, and mostly for its round trip, not for queues."""
        return max(tick_s, self._last_duration_s / 2) < self._min_duration_s < math.inf

    def get_wait_s(self, now_s: float) -> float:
        return next((now_s - entry.received_at_s for entry in self.entries), 0.0)

    def set_stalled(self, is_stalled: bool, now_s: float) -> None:
        """A silent quorum is no sign of load, so its batches do not resize the window."""
        self.is_stalled = is_stalled
        if not is_stalled:
            self._served_at_s = now_s
            return
        self._stalled_at_s = now_s
        if now_s > self._served_at_s + MIN_OUTAGE_S:
            self._outage_at_s = now_s

    def has_met_stall(self, entry: E) -> bool:
        """Whether `entry`, if it ran out of time, lacked a quorum and not capacity."""
        return entry.received_at_s < self._outage_at_s + BACKLOG_S

    def pop_expired(self, now_s: float) -> list[E]:
        """Return the entries that lack the time for a batch, or overfill a standing queue."""
        if now_s < self._scanned_at_s + EXPIRY_SCAN_INTERVAL_S:
            return []
        self._scanned_at_s = now_s
        self._peak_save_s = max(PEAK_SAVE_DECAY * self._peak_save_s, self._save_delay_s)
        # A late failover arrives with little more. Spare capacity serves it for half its time.
        short_s = 0 if self.is_saturated(now_s) else SHORT_TIMEOUT_S
        expired = [
            entry
            for entry in self.entries
            for timeout_s in [entry.deadline_s - entry.received_at_s]
            if entry.deadline_s - now_s < self._get_needed_s(entry, now_s)
            and (timeout_s >= short_s or entry.deadline_s - now_s < timeout_s / 2)
        ]
        if len(expired) == len(self.entries) and now_s > self._sent_at_s + self._last_duration_s:
            self._last_duration_s /= 2  # Otherwise no batch would correct the estimate.
        # A queue that holds less work than its wait is draining, as after a short pause of silos.
        is_standing = self.get_wait_s(now_s) > STANDING_QUEUE_S
        is_standing &= self.entries.cost > STANDING_QUEUE_S * self._get_cost_per_s(now_s)
        if is_standing and now_s > self._stalled_at_s + BACKLOG_S:
            self._overflowed_at_s = now_s
        return [*map(self.entries.remove_item, expired), *self._pop_excess(now_s)]

    def pop_batch(
        self, now_s: float, outstanding_cost: int, silo_count: int, save_delay_s: float = 0.0
    ) -> list[E]:
        """Return the entries to send now, if any.

        `outstanding_cost` awaits a quorum, and the oldest unfinished save has taken `save_delay_s`.
        """
        if self.is_stalled or outstanding_cost < self._stalled_cost:
            self._stalled_cost = outstanding_cost
        self._oversized_cost = min(self._oversized_cost, outstanding_cost)
        # Silos that resume read their links in no fixed order, so a stall's newest queries wait
        # here, where they cannot delay its oldest.
        is_overdue = self.is_stalled and self.get_wait_s(now_s) > STALL_TIMEOUT_S
        free_cost = self._window - (0 if is_overdue else outstanding_cost)
        budget = min(free_cost, MAX_BATCH_REPLY_COST / silo_count)
        batch: list[E] = []
        self._outstanding_cost, self._save_delay_s = outstanding_cost, save_delay_s
        save_delay_s -= self._slack_s
        if save_delay_s >= MAX_SAVE_DELAY_S:
            is_due = save_delay_s < MAX_LIGHT_SAVE_DELAY_S and now_s > self._sent_at_s + MAX_FILL_S
            if is_due and budget > 0 and self.entries.get_cost("light"):
                batch = self._pop_entries(now_s, budget, "light")
        elif self._is_paced:
            batch = self._pop_entries(now_s, budget) if budget > 0 and self.entries else []
            self._is_window_full |= bool(self.entries) and budget <= 0
        elif not self._should_wait_for_more(now_s, outstanding_cost):
            # Filling every small gap in the window would split a backlog into many small batches.
            if free_cost >= min(self._window, MAX_BATCH_QUERIES, self.entries.cost):
                batch = self._pop_entries(now_s, budget)
            self._is_window_full |= bool(self.entries)
        # A window of a few queries is one slow batch, for which a light query has no time to wait.
        is_small = max(self._window, outstanding_cost) < LIGHT_BURST_COST
        if self._oversized_cost:
            is_small |= outstanding_cost - self._oversized_cost < self._window
        is_blocked = not batch and is_small and save_delay_s < MAX_SAVE_DELAY_S
        if is_blocked and self.entries.get_cost("light"):
            batch = self._pop_entries(now_s, 1, "light")
        return batch

    def _pop_entries(self, now_s: float, budget: float, class_name: str | None = None) -> list[E]:
        batch: list[E] = []
        budget = min(budget, self.entries.get_cost(class_name) if class_name else self.entries.cost)
        while budget > 0 and len(batch) < MAX_BATCH_QUERIES:
            batch.append(self.entries.pop_next(class_name))
            budget -= (cost := batch[-1].cost)
            if cost > MAX_BATCH_QUERIES / 2:
                self._oversized_cost += cost
        self._sent_cost = self._get_cost_per_s(now_s) + sum(entry.cost for entry in batch)
        self._sent_at_s = now_s
        return batch

    def _should_wait_for_more(self, now_s: float, outstanding_cost: int) -> bool:
        """Much of a batch's cost is fixed, so saturated silos should get full batches.

        A partial one overlaps no other. In lasting saturation it also waits, if it will soon fill.
        """
        if self.entries.cost >= min(MAX_BATCH_QUERIES, self._window):
            return False
        if outstanding_cost and self.is_saturated(now_s):
            return True
        return (
            now_s < self._filling_until_s
            and self._get_cost_per_s(now_s) * MAX_FILL_S >= MAX_BATCH_QUERIES
            and self.get_wait_s(now_s) < MAX_FILL_S
            and all(entry.deadline_s > now_s + STANDING_QUEUE_S for entry in self.entries)
        )

    def _get_cost_per_s(self, now_s: float) -> float:
        return self._sent_cost * math.exp(self._sent_at_s - now_s)

    def record_loop_lag(self, lag_s: float) -> None:
        """Record how late a timer ran. A pause of the process counts as one long iteration."""
        self._loop_lag_s += (min(lag_s, TARGET_BATCH_DURATION_S) - self._loop_lag_s) / 4

    def record_duration(self, duration_s: float, cost: int) -> None:
        """Resize the window by the time to a quorum. A small roster's grows only if full."""
        is_stalled = self.is_stalled or self._stalled_cost > 0
        self._stalled_cost = max(self._stalled_cost - cost, 0)
        if is_stalled:
            return
        has_met_stall = self._sent_at_s < self._stalled_at_s + BACKLOG_S
        self._last_duration_s = min(
            duration_s, TARGET_BATCH_DURATION_S * (1 if has_met_stall else 2.5)
        )
        # The minimum rises slowly, so that it follows a lasting change of the network.
        self._min_duration_s = min(self._min_duration_s * 1.001, duration_s)
        target_s = PACED_BATCH_DURATION_S if self._is_paced else TARGET_BATCH_DURATION_S
        limit_s = target_s if self._is_paced else self._min_duration_s + DELAYED_EXCESS_S
        is_delayed = duration_s > limit_s
        self._delayed_batch_count = self._delayed_batch_count + 1 if is_delayed else 0
        is_filling = self._sent_at_s < self._filling_until_s
        if self._delayed_batch_count >= (1 if is_filling else LASTING_DELAY_BATCHES):
            self._filling_until_s = self._sent_at_s + BACKLOG_S
        max_factor = 1.5 if self._is_window_full or self._is_paced else 1
        # A small roster's smaller batches would cost more for each query.
        if self._is_paced or self._window > MAX_BATCH_QUERIES:
            lag_s = SAVE_ITERATION_COUNT * max(self._loop_lag_s - FREE_LAG_S, 0)
            duration_s += max(lag_s, self._save_delay_s * self._is_paced)
        factor = min(math.sqrt(target_s / max(duration_s, 0.001)), max_factor)
        if self._is_paced and factor < 1:  # An unused part of the window would delay its effect.
            cost_limit = 2 * self._outstanding_cost * (target_s / duration_s) ** 2
            self._window = min(self._window, max(cost_limit, self._min_window))
        # The additive term makes the windows of aggregators that share the silos converge.
        step = self._window * (factor - 1) + self._is_window_full * self._max_window / 64
        # One step for each window's worth of batches, however small they are.
        window = self._window + step * min(cost / self._window, 1)
        self._window = max(min(window, self._max_window), self._min_window)
        self._is_window_full = False
