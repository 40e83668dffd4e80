"""Run the admission queue on the event loop."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable

from fedanswer.common.protocol.requests import TURN_S
from fedanswer.enclave.aggregator.admission import TURN_MARGIN_S, AdmissionQueue
from fedanswer.enclave.aggregator.batch import Batch
from fedanswer.enclave.aggregator.fanout import FanOut
from fedanswer.enclave.aggregator.query import AdmittedQuery

POLL_INTERVAL_S = 0.005
MAX_SPLIT_SILOS = 256  # With more, a second batch's frames cost more time than it saves.


def choose_turn_end_s(
    queue: AdmissionQueue[AdmittedQuery], query: AdmittedQuery, silo_count: int
) -> float:
    """Split the turn in two while even the fastest quorum takes longer than a turn.

    That saves about 12 ms where distance has used up the latency budget, and doubles the silos'
    cost for batches, so it ends when they fall behind (journal/batch-latency.md).
    """
    now_s, middle_s = query.received_at_s, query.turn_ends_at_s - TURN_S / 2
    is_split = queue.has_distant_quorum and silo_count <= MAX_SPLIT_SILOS
    if is_split and now_s < middle_s and not queue.is_saturated(now_s):
        return middle_s - TURN_MARGIN_S  # A request that misses the first batch takes the second.
    return query.turn_ends_at_s


class BatchScheduler:
    """`get_save_delay_s` returns the age of the oldest unfinished save."""

    def __init__(
        self,
        fan_out: FanOut,
        queue: AdmissionQueue[AdmittedQuery],
        get_save_delay_s: Callable[[], float],
    ) -> None:
        self.queue = queue
        self._fan_out = fan_out
        self._get_save_delay_s = get_save_delay_s
        self._futures: dict[AdmittedQuery, asyncio.Future[Batch | None]] = {}
        self._has_queries = asyncio.Event()

    async def send_query(self, query: AdmittedQuery) -> Batch | None:
        """Return the batch in which `query` was sent, or None if the queue dropped it."""
        future = self._futures[query] = asyncio.Future[Batch | None]()
        silo_count = len(self._fan_out.connected_members)
        query.turn_ends_at_s = choose_turn_end_s(self.queue, query, silo_count)
        for excess in self.queue.add_entry(query):
            self._futures.pop(excess).set_result(None)
        self._has_queries.set()
        return await future

    async def send_forever(self) -> None:
        while await self._has_queries.wait():
            now_s = time.monotonic()
            for query in self.queue.pop_expired(now_s):
                self._futures.pop(query).set_result(None)
            silo_count = len(self._fan_out.connected_members) or 1
            while queries := self.queue.pop_batch(
                now_s, self._fan_out.outstanding_cost, silo_count, self._get_save_delay_s()
            ):
                self._send_queries(queries)
            if self.queue.entries:
                delay_s = self.queue.due_at_s - now_s
                await asyncio.sleep(max(delay_s, 0.001) if delay_s > 0 else POLL_INTERVAL_S)
                await asyncio.sleep(0)  # Timers run before the loop reads the turn's last requests.
            else:
                self._has_queries.clear()

    def _send_queries(self, queries: list[AdmittedQuery]) -> None:
        groups = defaultdict(list)
        for query in queries:
            if query.responder.host_request.connection.is_open:
                groups[query.ask.exclude_silos].append(query)
            else:  # Its response could not be delivered, so it must not be charged.
                self._futures.pop(query).set_result(None)
        for group in groups.values():
            try:
                batch = self._fan_out.send_batch(group)
            except Exception as error:  # A crash would follow the failover to all replicas.
                for query in group:
                    self._futures.pop(query).set_exception(error)
            else:
                for query in group:
                    self._futures.pop(query).set_result(batch)
