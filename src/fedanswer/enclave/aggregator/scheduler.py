"""Decide when the waiting queries leave as a batch (journal/throughput.md)."""

import asyncio
import time
from collections.abc import Callable

from msgspec.structs import replace

from fedanswer.common.logs import log_error
from fedanswer.common.protocol.requests import INTERNAL_ERROR, OVERLOADED, Refusal
from fedanswer.enclave.aggregator.admission import AdmissionQueue
from fedanswer.enclave.aggregator.fanout import FanOut
from fedanswer.enclave.aggregator.health import SLOW_STAGE_S
from fedanswer.enclave.aggregator.query import AdmittedQuery, Responder

# Every batch costs every silo a wake-up and a frame, so the interval grows with the roster.
BATCH_INTERVAL_PER_SILO_S = 0.00025
# With `concentrates_load`, it also grows with the square root of the last batch's size.
MAX_INTERVAL_FACTOR = 2.2
MAX_BATCHES_BELOW_QUORUM = 4
MAX_QUEUE_TIME_S = 1.5
REPLY_SILENCE_S = 0.25


class BatchScheduler:
    """Sends at once when idle. Under load the silos' replies pace it, and batches grow."""

    def __init__(
        self, fan_out: FanOut, refuse: Callable[[Responder, Refusal], None], concentrates_load: bool
    ) -> None:
        self.queue = AdmissionQueue()
        self._fan_out = fan_out
        self._refuse = refuse
        self._max_interval_factor = MAX_INTERVAL_FACTOR if concentrates_load else 1
        self._next_batch_at_s = 0.0
        self._wakeup = asyncio.Event()

    def submit_query(self, query: AdmittedQuery) -> None:
        if self.queue.admit_query(query):
            self._wakeup.set()
        else:
            self._refuse(query.responder, OVERLOADED)

    def handle_progress(self) -> None:
        """Call this when a batch reaches its quorum or closes."""
        self._wakeup.set()

    async def send_forever(self) -> None:
        loop = asyncio.get_running_loop()
        timer = None
        while True:
            await self._wakeup.wait()
            self._wakeup.clear()
            if timer:
                timer.cancel()
            self.queue.set_silo_count(len(self._fan_out.connected_members))
            while self.queue.query_count and self._can_send(time.monotonic()):
                self._send_batch(time.monotonic())
            if self.queue.query_count:
                delay_s = self._next_batch_at_s - time.monotonic()
                timer = loop.call_later(delay_s + 0.001 if delay_s > 0 else 0.01, self._wakeup.set)

    def _can_send(self, now_s: float) -> bool:
        stage = self._fan_out.quorum_stage
        send_times_s = list(stage.started_at_s.values())
        is_batch_full = self.queue.query_count >= self.queue.max_batch_size
        if now_s < self._next_batch_at_s and not is_batch_full:
            return False
        if not send_times_s:
            return True
        # Batches that queue at busy silos spread the replies beyond the grace period, and one large
        # batch costs a silo less than several small ones.
        is_slow = max(stage.last_duration_s, now_s - send_times_s[0]) > SLOW_STAGE_S
        if len(send_times_s) < (1 + is_batch_full if is_slow else MAX_BATCHES_BELOW_QUORUM):
            return True
        # Silence means that the remaining silos are down and not busy, so waiting relieves none.
        is_silent = now_s - self._fan_out.last_reply_at_s > REPLY_SILENCE_S
        return is_silent and now_s - send_times_s[0] > REPLY_SILENCE_S

    def _send_batch(self, now_s: float) -> None:
        lane, waiting = self.queue.pop_batch()
        queries = []
        for query in waiting:
            if now_s < min(query.received_at_s + MAX_QUEUE_TIME_S, query.deadline_s):
                queries.append(query)
            else:
                self._refuse(query.responder, replace(OVERLOADED, is_retryable=True))
        if queries:
            interval_s = BATCH_INTERVAL_PER_SILO_S * len(self._fan_out.connected_members)
            interval_s *= min(len(queries) ** 0.5, self._max_interval_factor)
            self._next_batch_at_s = now_s + interval_s
            try:
                self._fan_out.send_batch(lane, queries)
            except Exception as error:
                # A crash would follow the client's failover to all replicas.
                log_error("batch_failed", error)
                for query in queries:
                    self._refuse(query.responder, INTERNAL_ERROR)
