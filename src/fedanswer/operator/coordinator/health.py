"""Grade the aggregators by their pings, and by comparison with each other. Sans-IO."""

import math
from collections import deque
from collections.abc import Collection, Iterable, Mapping
from random import Random
from statistics import median_low

from fedanswer.common.circuit_breaker import CircuitBreaker
from fedanswer.common.protocol.host import Health
from fedanswer.common.protocol.relay import AggregatorReport, AggregatorState, HealthReport

PING_INTERVAL_S = 0.1
SAMPLE_COUNT = 32
SHORT_WAIT_S = 0.3
# Beyond three times the median round trip: of the mean for SLOW, and of a single ping for SUSPECT.
SLOW_EXCESS_S, SUSPECT_EXCESS_S = 0.02, 0.15
DOWN_TIMEOUT_S = 0.75
OUTAGE_BACKLOG_S = 5.0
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
    """Whether a client that waits for a response needs `current` before its next ping."""
    return any(
        last_sent.aggregators[address].state < each.state >= AggregatorState.SUSPECT
        for address, each in current.aggregators.items()
    )


def _is_congested(health: Health) -> bool:
    return health.is_saturated or health.queue_wait_s > SHORT_WAIT_S


def _update_mean(mean_s: float, sample_s: float) -> float:
    """A single pause must not raise the mean to that of a slow machine."""
    return mean_s + min(sample_s - mean_s, PING_INTERVAL_S) / 8


class PingHistory:
    """What a coordinator knows of one aggregator. At most one ping is outstanding."""

    def __init__(self) -> None:
        self.health: Health | None = None  # None while disconnected.
        self.sampled_at_s = 0.0  # `health` is no older.
        self.pinged_at_s = math.inf  # Finite while a ping is outstanding.
        self.round_trip_s = 0.0  # The mean.
        self.round_trips_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self.clock_offsets_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self.breaker = CircuitBreaker()

    def record_health(self, health: Health, now_s: float) -> None:
        self.health, self.sampled_at_s, self.pinged_at_s = health, self.pinged_at_s, math.inf
        self.clock_offsets_s.append(health.time_s - self.sampled_at_s)
        self.round_trips_s.append(sample_s := now_s - self.sampled_at_s)
        self.round_trip_s = _update_mean(self.round_trip_s, sample_s)

    def get_backlog_s(self) -> float:
        """Return how long a request may lately have waited in the connection, unseen."""
        return min(max(self.round_trips_s), 2 * DOWN_TIMEOUT_S) + PING_INTERVAL_S / 2

    def is_live(self, now_s: float) -> bool:
        """An overloaded aggregator is given twice as long."""
        timeout_s = DOWN_TIMEOUT_S * (2 if self.health and _is_congested(self.health) else 1)
        return now_s - self.pinged_at_s < timeout_s

    def record_disconnection(self) -> None:
        self.health, self.pinged_at_s = None, math.inf


class HealthTracker:
    """`report` is what clients receive. Call `update_report` once every PING_INTERVAL_S."""

    def __init__(self, addresses: Iterable[str]) -> None:
        self.histories = {address: PingHistory() for address in sorted(addresses)}
        self._has_served = False
        self._timer_delay_s = 0.0  # The mean.
        self._own_breaker = CircuitBreaker()
        self._outage_at_s = -math.inf
        self.report = HealthReport(0, {})
        self.update_report(0.0, 0.0)

    @property
    def needs_probe(self) -> bool:
        """Whether idle aggregators should test their links, to tell slow silos from a partition."""
        return any(each.health and each.health.is_stalled for each in self.histories.values())

    def update_report(self, due_at_s: float, now_s: float) -> None:
        """Calls that keep coming long after `due_at_s` show that this process lacks CPU time."""
        self._timer_delay_s = _update_mean(self._timer_delay_s, now_s - due_at_s)
        if self._timer_delay_s > SLOW_EXCESS_S:
            self._own_breaker.record_failure(now_s)
        histories = self.histories.values()
        live = {each: each.health for each in histories if each.health and each.is_live(now_s)}
        states = _grade_aggregators(live, len(histories), now_s) if live else {}
        serving_count = sum(state <= AggregatorState.SLOW for state in states.values())
        has_ready = AggregatorState.READY in states.values()
        has_majority = 2 * serving_count > len(histories)
        self._has_served |= has_majority
        if self.report.has_recent_outage:  # Its backlog lasts longer if an aggregator is missing.
            is_outage = not has_majority or (serving_count < len(histories) and not has_ready)
        else:
            is_outage = self._has_served and not (has_majority or _is_overloaded(histories, now_s))
        self._outage_at_s = now_s if is_outage else self._outage_at_s
        self.report = HealthReport(
            turn_offset_s=median_low([min(each.clock_offsets_s) for each in live] or [0.0]),
            aggregators={
                address: _create_report(
                    each, states.get(each, AggregatorState.DOWN), has_ready, now_s
                )
                for address, each in self.histories.items()
            },
            has_recent_outage=now_s < self._outage_at_s + OUTAGE_BACKLOG_S,
            is_coordinator_starved=now_s < self._own_breaker.open_until_s,
        )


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
        return AggregatorReport(state, (now_s, now_s))
    seen_until_s = history.sampled_at_s - history.get_backlog_s()
    ordinary_s, waiting_s = (seen_until_s - age_s for age_s in health.oldest_ages_s)
    # A slow or briefly silent one must not repeat every call that waits for a paused silo.
    is_far_slower = (
        history.round_trip_s > PING_INTERVAL_S or history.round_trips_s[-1] > SHORT_WAIT_S
    )
    if is_suspect or (state is AggregatorState.SLOW and is_far_slower and has_ready):
        ordinary_s = now_s
    return AggregatorReport(state, (ordinary_s, waiting_s))


def _grade_aggregators(
    live: Mapping[PingHistory, Health], aggregator_count: int, now_s: float
) -> dict[PingHistory, AggregatorState]:
    usual_s = 3 * median_low(max(each.round_trip_s, now_s - each.pinged_at_s) for each in live)
    silent = {
        each
        for each, health in live.items()
        if now_s - each.pinged_at_s > usual_s + SUSPECT_EXCESS_S + health.oldest_ages_s[0]
    }
    for each in live:
        if each in silent or each.round_trip_s > usual_s + SLOW_EXCESS_S:
            each.breaker.record_failure(now_s)
    # Load makes any aggregator slower than an idle one, so only a minority can be passed over.
    slowest = sorted(live, key=lambda each: -each.breaker.open_until_s)[: (len(live) - 1) // 2]
    slow = {each for each in slowest if now_s < each.breaker.open_until_s}
    least_unreachable = min(health.unreachable_share for health in live.values())
    # A far older request than the others have is also the first sign of a partition.
    max_age_s = 3 * median_low(health.oldest_ages_s[0] for health in live.values()) + SHORT_WAIT_S
    congested = {
        each for each, h in live.items() if _is_congested(h) or h.oldest_ages_s[0] > max_age_s
    }
    lacks_capacity = congested - slow and 2 * len(live.keys() - congested - slow) < aggregator_count
    are_silos_responsive = any(
        health.has_heard_quorum
        and not (health.is_stalled or health.is_saturated)
        and health.oldest_ages_s[0] < SHORT_WAIT_S
        for health in live.values()
    )

    def grade_aggregator(each: PingHistory, health: Health) -> AggregatorState:
        if each in silent or (health.is_stalled and are_silos_responsive):
            return AggregatorState.SUSPECT
        if not (health.is_accepting and health.can_finish):
            return AggregatorState.UNAVAILABLE
        if health.is_stalled and not health.has_heard_quorum:
            return AggregatorState.STALLED
        if each in slow:
            return AggregatorState.SLOW
        # In overload, all clients would otherwise turn to the one whose queue has just drained.
        if each in congested or lacks_capacity:
            return AggregatorState.CONGESTED
        is_partial = health.unreachable_share > least_unreachable + UNREACHABLE_SHARE_MARGIN
        return AggregatorState.PARTIAL if is_partial else AggregatorState.READY

    return {each: grade_aggregator(each, health) for each, health in live.items()}
