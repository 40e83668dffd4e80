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
MAX_REPLIES_PER_TURN = (
    512  # With more silos, their frames cost more time than a shorter wait saves.
)


def shorten_turn(remaining_s: float, batches_per_turn: int, silo_count: int) -> float:
    """Return the time until the end of a request's part of its turn, which is `remaining_s` away.

    The queue adds TURN_MARGIN_S, which only the last part needs: a next batch follows the others.
    """
    part_count = max(min(batches_per_turn, MAX_REPLIES_PER_TURN // silo_count), 1)
    part_s = TURN_S / part_count
    later_count = min(remaining_s // part_s, part_count - 1)
    return remaining_s - later_count * part_s - TURN_MARGIN_S if later_count > 0 else remaining_s


class BatchScheduler:
    """Sends no batch while `can_save` returns False, so slow stores also fill the queue."""

    def __init__(
        self, fan_out: FanOut, queue: AdmissionQueue[AdmittedQuery], can_save: Callable[[], bool]
    ) -> None:
        self.queue = queue
        self._fan_out = fan_out
        self._can_save = can_save
        self._futures: dict[AdmittedQuery, asyncio.Future[Batch | None]] = {}
        self._has_queries = asyncio.Event()

    async def send_query(self, query: AdmittedQuery) -> Batch | None:
        """Return the batch in which `query` was sent, or None if the queue dropped it."""
        future = self._futures[query] = asyncio.Future[Batch | None]()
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
            while self._can_save() and (
                queries := self.queue.pop_batch(now_s, self._fan_out.outstanding_cost, silo_count)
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
