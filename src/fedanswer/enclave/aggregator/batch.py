"""One batch of queries: its padded plans and the silos' replies."""

import asyncio
import math
import time

import numpy as np

from fedanswer.common.network.links import Link
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import (
    SearchBatch,
)
from fedanswer.common.protocol.policy import Policy
from fedanswer.common.protocol.replies import PlanBatch, get_reply_dtype
from fedanswer.enclave.aggregator.admission import Lane
from fedanswer.enclave.aggregator.deadline import BatchDeadline, Collector
from fedanswer.enclave.aggregator.query import AdmittedQuery

MIN_PLAN_CAPACITY = 256
# So many bytes of padding, up to 64 KiB, keep the size of its own length prefix constant.
MIN_PADDING_BYTES = 256


def compute_plan_padding(query: AdmittedQuery, asker: str) -> int:
    """Return the bytes that pad the plan, asker and purpose to a power of two."""
    size = len(encode_message((query.plan, asker, query.ask.purpose)))
    return max(MIN_PLAN_CAPACITY, 1 << (size - 1).bit_length()) - size


class Batch:
    """Queries that share one frame to and from each silo, under one policy."""

    fence_read: asyncio.Task[None]  # Runs while the silos search, and must end before the save.

    def __init__(
        self, batch_id: int, lane: Lane, queries: list[AdmittedQuery], policy: Policy
    ) -> None:
        self.lane = lane
        self.queries = queries
        self.askers = [f"{query.member}/{query.investigator}" for query in queries]
        self.policy = policy
        self.timestamp_s = time.time()
        self.plans = PlanBatch([query.plan for query in queries], policy.top_k)
        expires_at_s = min(
            queries[0].received_at_s + policy.max_deadline_ms / 1000,
            max(query.deadline_s for query in queries),
        )
        self.deadline = BatchDeadline(batch_id, expires_at_s)
        grace_period_s = math.inf if lane.wait_for_all else policy.grace_period_ms / 1000
        self.collector = Collector(
            self.deadline, len(policy.members), len(queries), policy.quorum, grace_period_s
        )
        self.silo_indexes: dict[Link, int] = {}
        self.boots: dict[int, Boot] = {}
        self.timer: asyncio.TimerHandle | None = None
        dtype = get_reply_dtype(self.plans.shape)
        buffer = np.zeros(len(policy.members) * dtype.itemsize, np.uint8)
        self.replies = buffer.view(dtype)
        self._buffer = buffer.data
        self._reply_size = dtype.itemsize
        outcomes_offset = dict(dtype.fields or {})["outcomes"][1]
        self._outcomes = slice(outcomes_offset, outcomes_offset + len(queries))

    def encode_plans(self, now_s: float) -> bytes:
        purposes = [query.ask.purpose for query in self.queries]
        padding_size = MIN_PADDING_BYTES + sum(map(compute_plan_padding, self.queries, self.askers))
        batch = SearchBatch(
            batch_id=self.deadline.batch_id,
            policy_version=self.policy.version,
            timestamp_s=self.timestamp_s,
            timeout_s=self.deadline.expires_at_s - now_s,
            top_k=self.policy.top_k,
            plans=[query.plan for query in self.queries],
            askers=self.askers,
            purposes=purposes,
            padding=bytes(padding_size),
        )
        return encode_message(batch)

    def record_reply(self, silo: int, reply: memoryview, now_s: float) -> None:
        size = self._reply_size
        if len(reply) == size:
            self._buffer[silo * size : (silo + 1) * size] = reply
            self.collector.record_reply(silo, bytes(reply[self._outcomes]), now_s)
        else:
            self.collector.record_absence(silo, Outcome.MALFORMED_REPLY)
