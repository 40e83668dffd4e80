"""Grade the aggregators by their pings, and by comparison with each other. Sans-IO."""

import math
from collections import deque
from collections.abc import Collection, Iterable, Mapping
from random import Random
from statistics import median_high, median_low

from fedanswer.common.protocol.host import Health
from fedanswer.common.protocol.relay import (
    AggregatorReport,
    AggregatorState,
    HealthReport,
    is_far_slower,
)

PING_INTERVAL_S = 0.05
SAMPLE_COUNT = 64
SHORT_WAIT_S = 0.3
SUSPECT_EXCESS_S = 0.15  # Of one ping, beyond three times the median round trip.
MIN_USUAL_LAG_S = 0.03  # A healthy aggregator's event loop also blocks, to compose a batch.
LAG_DECAY, PEAK_LAG_DECAY = 0.9, 0.9977  # For each sample: half-lives of 0.3 s and 15 s.
DOWN_TIMEOUT_S = 0.75
OUTAGE_BACKLOG_S = 5.0
# Slow silos alone also cause long waits, but not of many queries in all.
LONG_WAIT_S, LONG_QUEUE_COST, LONG_WAIT_LIFETIME_S = 0.5, 128, 2.5
# On a large roster some link is always down, and that must not send all load to one aggregator.
UNREACHABLE_SHARE_MARGIN = 0.005


def sample_ping_interval_s(random: Random) -> float:
    """A fixed interval could always meet a throttled process in the slice in which it runs."""
    return PING_INTERVAL_S * random.uniform(0.5, 1.5)


def is_misdirected(aggregator: str, last_sent: HealthReport, current: HealthReport) -> bool:
    """Whether a client would choose another aggregator if it had `current`."""
    old_state, new_state = (each.aggregators[aggregator].state for each in (last_sent, current))
    return (
        old_state < AggregatorState.SLOW <= new_state
        and new_state is not AggregatorState.STALLED
        and any(each.state < AggregatorState.CONGESTED for each in current.aggregators.values())
    )


def has_new_failure(last_sent: HealthReport, current: HealthReport) -> bool:
    """Whether a client that is asking questions needs `current` before its next response."""
    if current.has_long_queue > last_sent.has_long_queue:
        return True  # An overload has begun, whose first responses can take the whole deadline.
    return is_far_slower(current.lag_s, last_sent.lag_s) or any(
        each.state < current.aggregators[address].state >= AggregatorState.SUSPECT
        for address, each in last_sent.aggregators.items()
    )


def has_ended_stall(last_sent: HealthReport, current: HealthReport) -> bool:
    """Whether `current` reopens a route for a retry. A client with `last_sent` may be waiting."""
    return any(
        each.state is AggregatorState.STALLED and current.get_state(address) <= AggregatorState.SLOW
        for address, each in last_sent.aggregators.items()
    )


def _is_congested(health: Health) -> bool:
    return health.is_saturated or health.queue_wait_s > SHORT_WAIT_S


class LagMeter:
    """The sum of a process's recent delays, which are sampled once every PING_INTERVAL_S.

    `peak_s` falls slowly, because a starved process is fast again once clients have left it.
    """

    def __init__(self) -> None:
        self.recent_s = self.peak_s = 0.0

    def add_sample(self, delay_s: float) -> None:
        self.recent_s = LAG_DECAY * self.recent_s + min(max(delay_s, 0), 2 * PING_INTERVAL_S)
        self.peak_s = max(PEAK_LAG_DECAY * self.peak_s, self.recent_s)


class PingHistory:
    """What a coordinator knows of one aggregator. At most one ping is outstanding."""

    def __init__(self) -> None:
        self.health: Health | None = None  # None while disconnected.
        self.sampled_at_s = 0.0  # `health` is no older.
        self.pinged_at_s = math.inf  # Finite while a ping is outstanding.
        self.round_trips_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self.clock_offsets_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self.isolated_count = 0  # Reports in a row in which only others heard from the silos.
        self.lag = LagMeter()  # Of its round trip beyond the median of all aggregators.

    def record_health(self, health: Health, now_s: float) -> None:
        self.health, self.sampled_at_s, self.pinged_at_s = health, self.pinged_at_s, math.inf
        self.clock_offsets_s.append(health.time_s - self.sampled_at_s)
        self.round_trips_s.append(now_s - self.sampled_at_s)

    def get_round_trip_s(self, now_s: float) -> float:
        return max(self.round_trips_s[-1], now_s - self.pinged_at_s)

    def get_backlog_s(self) -> float:
        """Return how long a request may lately have waited in the connection, unseen.

        The longest round trip counts only while it is the latest: alone, it was a pause.
        """
        backlog_s = max(self.round_trips_s[-1], min(sorted(self.round_trips_s)[-2:]))
        return min(backlog_s, 2 * DOWN_TIMEOUT_S) + PING_INTERVAL_S

    def is_live(self, now_s: float) -> bool:
        """An overloaded aggregator is given twice as long."""
        timeout_s = DOWN_TIMEOUT_S * (2 if self.health and _is_congested(self.health) else 1)
        return now_s - self.pinged_at_s < timeout_s

    def record_disconnection(self) -> None:
        self.health, self.pinged_at_s, self.lag = None, math.inf, LagMeter()


class HealthTracker:
    """`report` is what clients receive. Call `update_report` once every PING_INTERVAL_S."""

    def __init__(self, addresses: Iterable[str]) -> None:
        self.histories = {address: PingHistory() for address in sorted(addresses)}
        self._has_served = self._is_probe_due = False
        self._lag = LagMeter()
        self._outage_at_s = self._backlog_at_s = self._long_wait_at_s = -math.inf
        self.report = HealthReport(0, {})
        self.update_report(0.0, 0.0)

    @property
    def needs_probe(self) -> bool:
        """Whether idle aggregators should test their links, to tell slow silos from a partition."""
        return self._is_probe_due and any(
            health.is_stalled or health.short_wait_s > SHORT_WAIT_S / 2
            for each in self.histories.values()
            if (health := each.health)
        )

    def update_report(self, due_at_s: float, now_s: float) -> bool:
        """Return whether a client may need the new report. The caller's timer was `due_at_s`."""
        previous = self.report
        self._is_probe_due ^= True  # A probe reaches every silo, so only every other ping is one.
        self._lag.add_sample(now_s - due_at_s)
        histories = self.histories.values()
        live = {each: each.health for each in histories if each.health and each.is_live(now_s)}
        states = _grade_aggregators(live, len(histories), now_s) if live else {}
        serving_count = sum(state <= AggregatorState.SLOW for state in states.values())
        has_ready = AggregatorState.READY in states.values()
        has_majority = 2 * serving_count > len(histories)
        self._has_served |= has_majority
        if self._has_served and not (has_majority or _is_overloaded(histories, now_s)):
            self._outage_at_s = self._backlog_at_s = now_s
        # The backlog lasts up to twice as long if an aggregator is missing. After that, it is load.
        is_degraded = not has_majority or (serving_count < len(histories) and not has_ready)
        if is_degraded and now_s < self._outage_at_s + OUTAGE_BACKLOG_S:
            self._backlog_at_s = now_s
        has_long_wait = any(health.queue_wait_s > LONG_WAIT_S for health in live.values())
        if has_long_wait and sum(health.queued_cost for health in live.values()) > LONG_QUEUE_COST:
            self._long_wait_at_s = now_s
        self.report = HealthReport(
            turn_offset_s=median_low([min(each.clock_offsets_s) for each in live] or [0.0]),
            aggregators={
                address: _create_report(
                    each, states.get(each, AggregatorState.DOWN), has_ready, now_s
                )
                for address, each in self.histories.items()
            },
            has_recent_outage=now_s < self._backlog_at_s + OUTAGE_BACKLOG_S,
            lag_s=self._lag.peak_s,
            has_long_queue=now_s < self._long_wait_at_s + LONG_WAIT_LIFETIME_S,
        )
        has_new_route = any(
            each.state <= AggregatorState.SLOW < previous.get_state(address)
            for address, each in self.report.aggregators.items()
        )
        is_slower = self.report.lag_s > previous.lag_s
        return has_new_route or is_slower or has_new_failure(previous, self.report)


def _is_overloaded(histories: Collection[PingHistory], now_s: float) -> bool:
    """Whether most aggregators are only too busy to answer pings."""
    return len(histories) < 2 * sum(
        _is_congested(health) and health.is_accepting and not health.is_stalled
        for each in histories
        if (health := each.health) and now_s - each.sampled_at_s < 4 * DOWN_TIMEOUT_S
    )


def _create_report(
    history: PingHistory, state: AggregatorState, has_ready: bool, now_s: float
) -> AggregatorReport:
    health, is_suspect = history.health, state is AggregatorState.SUSPECT
    if (
        not (health and health.can_finish)
        or state is AggregatorState.DOWN
        or (is_suspect and health.is_stalled)
    ):
        # A request that crosses this report on its way is lost too.
        return AggregatorReport(state, (now_s + 4 * PING_INTERVAL_S,) * 2)
    seen_until_s = history.sampled_at_s - history.get_backlog_s()
    ordinary_s, waiting_s = (seen_until_s - age_s for age_s in health.oldest_ages_s)
    # A slow or briefly silent one must not repeat every call that waits for a paused silo.
    is_starved = state is AggregatorState.SLOW and history.get_round_trip_s(now_s) > SHORT_WAIT_S
    if is_suspect or (is_starved and has_ready):
        ordinary_s = now_s
    return AggregatorReport(state, (ordinary_s, waiting_s))


def _find_suspects(live: Mapping[PingHistory, Health], now_s: float) -> set[PingHistory]:
    """Return those that have fallen silent, or that alone do not hear from the silos."""
    usual_s = median_low(each.get_round_trip_s(now_s) for each in live)
    witnesses = [h for h in live.values() if h.has_heard_quorum and not h.is_stalled]
    has_idle_witness = any(
        not health.is_saturated and health.delay_s < SHORT_WAIT_S for health in witnesses
    )
    max_heard_share = max(health.heard_share for health in live.values())
    for each, health in live.items():
        # Overloaded silos also acknowledge late, but all aggregators still hear from them.
        is_alone = has_idle_witness or (witnesses and not health.has_heard_quorum)
        # A query that lacks its own quorum is no stall, unless another aggregator has the silo.
        lacks_link = (
            health.short_wait_s > SHORT_WAIT_S
            and health.responsive_share < max_heard_share - UNREACHABLE_SHARE_MARGIN
        )
        is_isolated = lacks_link or (health.is_stalled and is_alone)
        each.isolated_count = each.isolated_count + 1 if is_isolated else 0
    return {
        each
        for each, health in live.items()
        if now_s - each.pinged_at_s > 3 * usual_s + SUSPECT_EXCESS_S + health.delay_s
        or each.isolated_count > 2  # When silos resume, some aggregators hear it first.
    }


def _find_slow(
    live: Mapping[PingHistory, Health], usable: set[PingHistory], count: int, now_s: float
) -> set[PingHistory]:
    """Return the outliers by lag. Those that have recovered return if too few are `usable`."""
    usual_s = median_low(each.get_round_trip_s(now_s) for each in live)
    for each, health in live.items():  # One that starts is busy with its handshakes.
        each.lag.add_sample(each.get_round_trip_s(now_s) - usual_s if health.is_accepting else 0)
    usual_lag_s = max(median_high(each.lag.peak_s for each in live), MIN_USUAL_LAG_S)
    slow = {each for each in live if is_far_slower(each.lag.peak_s, usual_lag_s)}
    if 2 * len(usable - slow) >= count:
        return slow
    return {each for each in slow if is_far_slower(each.lag.recent_s, usual_lag_s)}


def _is_partial(health: Health, others: Iterable[Health]) -> bool:
    """Whether another aggregator reaches more silos, and also has more in its first answers.

    A starved silo is silent on some links and lags on the rest, so no aggregator is better.
    """
    limit = health.unreachable_share - UNREACHABLE_SHARE_MARGIN
    return any(
        other.unreachable_share + max(other.lagging_share - health.lagging_share, 0) < limit
        for other in others
    )


def _grade_aggregators(
    live: Mapping[PingHistory, Health], count: int, now_s: float
) -> dict[PingHistory, AggregatorState]:
    # A far older request than the others have is also the first sign of a partition.
    usual_age_s = median_low(max(h.delay_s, h.fan_out_s) for h in live.values())
    max_age_s = 3 * usual_age_s + SHORT_WAIT_S
    congested = {each for each, h in live.items() if _is_congested(h) or h.delay_s > max_age_s}
    suspects = _find_suspects(live, now_s)
    working = {each for each, h in live.items() if h.is_accepting and not h.is_stalled}
    slow = _find_slow(live, working - suspects - congested, count, now_s)
    lacks_capacity = congested - slow and 2 * len(live.keys() - congested - slow) < count

    # Otherwise all clients would turn to the last aggregator to notice, and overfill its queue.
    is_stall_shared = (
        2 * sum(h.is_stalled and not h.has_heard_quorum for h in live.values()) > count
    )

    def grade_aggregator(each: PingHistory, health: Health) -> AggregatorState:
        if each in suspects:
            return AggregatorState.SUSPECT
        if not (health.is_accepting and health.can_finish):
            return AggregatorState.UNAVAILABLE
        if (health.is_stalled or is_stall_shared) and not health.has_heard_quorum:
            return AggregatorState.STALLED
        if each in slow:
            return AggregatorState.SLOW
        # In overload, all clients would otherwise turn to the one whose queue has just drained.
        if each in congested or lacks_capacity:
            return AggregatorState.CONGESTED
        is_partial = _is_partial(health, live.values())
        return AggregatorState.PARTIAL if is_partial else AggregatorState.READY

    return {each: grade_aggregator(each, health) for each, health in live.items()}
