"""Sans-IO queueing of queries into batches, with fair load shedding."""

import math
from collections import Counter, deque
from typing import NamedTuple

from fedanswer.common.protocol.fanout import MAX_BATCH_QUERIES
from fedanswer.enclave.aggregator.query import AdmittedQuery

# Past the first pair of limits, askers above their fair share are refused; past the second, all.
CONGESTED_QUERY_COUNT = 512
CONGESTED_WAIT_S = 0.6
MAX_QUERY_COUNT = 768
MAX_WAIT_S = 1.0
# A queue that grows fast is full long before its oldest query has waited MAX_WAIT_S.
MAX_PREDICTED_WAIT_S = 1.2
MIN_WAIT_TO_PREDICT_S = 0.25
MAX_COSTLY_QUERIES = 8
MAX_CHEAP_SUBJECTS = 16
# About 26 MB. More would occupy a slow link for so long that the aggregator seems stalled.
MAX_BATCH_REPLIES = 10_000
TIMEOUT_STEP_S = 0.1


class Lane(NamedTuple):
    """Queries can share a batch only if they have the same recipients, deadline rule and cost."""

    wait_for_all: bool
    exclude_silos: frozenset[str]
    is_costly: bool
    timeout_steps: int = 0  # Only for wait_for_all, whose batch may use all of its time.


DEFAULT_LANE = Lane(wait_for_all=False, exclude_silos=frozenset(), is_costly=False)


class AdmissionQueue:
    """The queries that wait for a batch."""

    def __init__(self) -> None:
        self.query_count = 0
        self.max_batch_size = MAX_BATCH_QUERIES
        self._lanes: dict[Lane, deque[AdmittedQuery]] = {}
        self._counts_by_member: dict[str, Counter[str]] = {}
        self._last_lane = DEFAULT_LANE
        self._popped_count = 0
        self._popped_counts_at_arrival: deque[int] = deque()  # Parallel to the default lane.

    def set_silo_count(self, silo_count: int) -> None:
        self.max_batch_size = min(MAX_BATCH_QUERIES, MAX_BATCH_REPLIES // max(silo_count, 1))

    def is_full(self, now_s: float) -> bool:
        """Return whether every request must be refused. Only the default lane's wait counts."""
        queries = self._lanes.get(DEFAULT_LANE)
        wait_s = now_s - queries[0].received_at_s if queries else 0
        if self.query_count >= MAX_QUERY_COUNT or wait_s > MAX_WAIT_S:
            return True
        if wait_s < MIN_WAIT_TO_PREDICT_S:
            return False
        # The rate since the oldest query arrived, if the next batch left now.
        served_count = self._popped_count - self._popped_counts_at_arrival[0] + self.max_batch_size
        return self.query_count * wait_s / served_count > MAX_PREDICTED_WAIT_S

    def get_oldest_arrival_s(self) -> float:
        return min((queries[0].received_at_s for queries in self._lanes.values()), default=math.inf)

    def admit_query(self, query: AdmittedQuery) -> bool:
        """Queue `query` and return True, unless its asker exceeds its share of a congested queue.

        Members share equally, and so do the investigators of a member, so a member gains nothing by
        inventing investigators.
        """
        is_costly = len(query.plan.subjects) > MAX_CHEAP_SUBJECTS
        ask, timeout_s = query.ask, query.deadline_s - query.received_at_s
        timeout_steps = round(timeout_s / TIMEOUT_STEP_S) if ask.wait_for_all else 0
        lane = Lane(ask.wait_for_all, ask.exclude_silos, is_costly, timeout_steps)
        queries = self._lanes.get(lane)
        wait_s = query.received_at_s - queries[0].received_at_s if queries else 0
        counts = self._counts_by_member.get(query.member)
        if counts is None:
            counts = self._counts_by_member[query.member] = Counter()
        elif self.query_count >= CONGESTED_QUERY_COUNT or wait_s > CONGESTED_WAIT_S:
            member_count = counts.total()
            is_heavy_member = member_count * len(self._counts_by_member) >= self.query_count
            is_heavy_investigator = counts[query.investigator] * len(counts) >= member_count
            is_near_full = 2 * self.query_count >= CONGESTED_QUERY_COUNT + MAX_QUERY_COUNT
            if is_heavy_member and (is_heavy_investigator or is_near_full):
                return False
        counts[query.investigator] += 1
        self.query_count += 1
        self._lanes.setdefault(lane, deque()).append(query)
        if lane == DEFAULT_LANE:
            self._popped_counts_at_arrival.append(self._popped_count)
        return True

    def pop_batch(self) -> tuple[Lane, list[AdmittedQuery]]:
        """Remove the next batch. The default lane gets every other turn; the rest rotate."""
        if DEFAULT_LANE in self._lanes and self._last_lane != DEFAULT_LANE:
            lane = DEFAULT_LANE
        else:
            lane = next((lane for lane in self._lanes if lane != DEFAULT_LANE), DEFAULT_LANE)
        self._last_lane = lane
        queries = self._lanes.pop(lane)
        limit = MAX_COSTLY_QUERIES if lane.is_costly else MAX_BATCH_QUERIES
        batch = [queries.popleft() for _ in range(min(limit, self.max_batch_size, len(queries)))]
        if queries:
            self._lanes[lane] = queries
        self.query_count -= len(batch)
        self._popped_count += len(batch)
        for query in batch:
            if lane == DEFAULT_LANE:
                self._popped_counts_at_arrival.popleft()
            counts = self._counts_by_member[query.member]
            counts[query.investigator] -= 1
            if not counts[query.investigator]:
                del counts[query.investigator]
            if not counts:
                del self._counts_by_member[query.member]
        return lane, batch
