"""One batch of queries: its padded plans and the silos' replies."""

import asyncio
import math
import time
from contextlib import suppress

from fedanswer.common.network.links import Link
from fedanswer.common.protocol.answer import EARLY_RULES, DeadlineRule, Outcome
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import (
    OWN_ROOT_KEY,
    SearchBatch,
    Section,
    create_batch_key,
    create_page_key,
)
from fedanswer.common.protocol.findings import Findings
from fedanswer.common.protocol.pages import attach_page_token
from fedanswer.common.protocol.plans import create_plan, encode_plan
from fedanswer.common.protocol.policy import Policy
from fedanswer.common.protocol.replies import (
    PlanBatch,
    ReplyTable,
    compute_plan_padding,
    get_full_excerpt_mask,
)
from fedanswer.common.protocol.requests import SHORT_TIMEOUT_S
from fedanswer.enclave.aggregator.deadline import Collector, SiloMonitor
from fedanswer.enclave.aggregator.query import AdmittedQuery

# So many bytes of padding, up to 64 KiB, keep the size of its own length prefix constant.
MIN_PADDING_BYTES = 256


class Batch:
    """Queries that share one frame to and from each silo, under one policy."""

    fence_read: asyncio.Task[None]  # Runs while the silos search, and must end before the save.

    def __init__(
        self,
        batch_id: int,
        queries: list[AdmittedQuery],
        policy: Policy,
        monitors: dict[int, SiloMonitor],
    ) -> None:
        self.id = batch_id
        self.queries = queries
        self.askers = [f"{query.member}/{query.investigator}" for query in queries]
        self.policy = policy
        self.timestamp_s = time.time()
        self.key = create_batch_key(self.timestamp_s)
        self.sent_at_s = self.replied_at_s = time.monotonic()
        self.expires_at_s = max(query.deadline_s for query in queries)
        plans = [create_plan(query.ask.query, query.ask.page) for query in queries]
        self.plans = PlanBatch(plans, policy.top_k)
        self.collector = Collector(batch_id, policy, len(queries), monitors, self.sent_at_s)
        self.collector.excludes_exhausted[:] = [query.ask.exclude_exhausted for query in queries]
        self.outstanding_cost = sum(query.cost for query in queries)
        # Silos that would serve it, but for its exclusions. Their absence is no sign of load.
        self.excluded_count = 0
        self.deferring_silos: set[int] = set()  # Their replies wait for the stores, not for a CPU.
        self.short_queries: dict[int, asyncio.Event] = {}  # Those without a quorum, by index.
        self.rule: DeadlineRule = "maximum"  # Why `is_answerable` was set.
        self.is_answerable = asyncio.Event()
        self.is_closed = asyncio.Event()
        self.findings: dict[bytes, list[Findings]] = {}  # By the outcomes that they were made of.
        self.silo_indexes: dict[Link, int] = {}
        self.boots: dict[int, Boot] = {}
        self.unreached_silos: set[int] = set()  # They lacked a link, or lost it before their reply.
        self.resent_silos: set[int] = set()
        self.timer: asyncio.TimerHandle | None = None
        self.timer_due_at_s = math.inf
        mask = get_full_excerpt_mask(policy)
        self.replies = ReplyTable(self.plans.size_classes, policy.top_k, mask)

    @property
    def is_served(self) -> bool:
        """Whether its quorum awaits no silo's search, which frees its share of the window."""
        count, pending = self.collector.served_count, self.collector.pending_silos
        required_count = self.policy.quorum - self.excluded_count
        is_unreachable = count + len(pending) + len(self.unreached_silos) < required_count
        return is_unreachable or count + len(self.deferring_silos & pending) >= max(
            required_count, 1
        )

    async def wait_for_query(self, query: AdmittedQuery, timeout_s: float) -> DeadlineRule:
        """Wait until `query`, whose client allows `timeout_s`, is due. Return why it is."""
        index = self.queries.index(query)
        if query.ask.wait_for_all and timeout_s < SHORT_TIMEOUT_S:
            # After a late failover, only a missing quorum may use the time that saving needs.
            middle_s = min(query.received_at_s + timeout_s / 2, query.deadline_s)
            await self.wait_for_replies(middle_s, wait_for_all=True)
            await self.wait_for_own_quorum(index, query.deadline_s)
            return "maximum"
        rule = await self.wait_for_replies(query.deadline_s, query.ask.wait_for_all)
        if rule in EARLY_RULES and not self.collector.has_own_quorum(index):
            return await self.wait_for_own_quorum(index, query.deadline_s)
        return rule

    async def wait_for_replies(self, deadline_s: float, wait_for_all: bool) -> DeadlineRule:
        with suppress(TimeoutError):
            async with asyncio.timeout(deadline_s - time.monotonic()):
                await (self.is_closed if wait_for_all else self.is_answerable).wait()
        return "maximum" if wait_for_all else self.rule

    async def wait_for_own_quorum(self, query_index: int, deadline_s: float) -> DeadlineRule:
        """Wait for the contributors that a query still lacks once `is_answerable` is set."""
        has_quorum = self.short_queries[query_index] = asyncio.Event()
        self.wake_short_queries()
        with suppress(TimeoutError):
            async with asyncio.timeout(deadline_s - time.monotonic()):
                await has_quorum.wait()
        return "grace_period" if self.collector.has_own_quorum(query_index) else "maximum"

    def wake_short_queries(self) -> None:
        for index in list(self.short_queries):
            if self.is_closed.is_set() or self.collector.has_own_quorum(index):
                self.short_queries.pop(index).set()

    def encode_plans(self, is_resent: bool = False) -> bytes:
        plans = list(map(encode_plan, self.plans.plans))
        asks = [query.ask for query in self.queries]
        purposes = [ask.purpose for ask in asks]
        size = sum(map(len, plans)) + len(encode_message((self.askers, purposes)))
        padding_size = MIN_PADDING_BYTES + compute_plan_padding(self.plans.size_classes, size)
        batch = SearchBatch(
            batch_id=self.id,
            policy_version=self.policy.version,
            timestamp_s=self.timestamp_s,
            timeout_s=self.expires_at_s - time.monotonic(),
            top_k=self.policy.top_k,
            plans=b"".join(plans),
            askers=self.askers,
            purposes=purposes,
            call_ids=b"".join([attach_page_token(a.call_id, a.page, a.page_token) for a in asks]),
            page_keys=b"".join(map(create_page_key, self.askers, self.plans.plans)),
            sections=[Section(OWN_ROOT_KEY, self.key, len(plans), is_resent)],
            padding=bytes(padding_size),
            bulk_flags=bytes([ask.is_bulk for ask in asks]),
        )
        return encode_message(batch)

    def record_reply(self, silo: int, reply: memoryview, now_s: float) -> None:
        self.replied_at_s = now_s
        if self.replies.store_reply(silo, reply):
            outcomes = bytes(map(reply.__getitem__, self.replies.cell_offsets[:-1]))
            self.collector.record_reply(silo, outcomes, now_s)
        else:
            self.collector.record_absence(silo, Outcome.MALFORMED_REPLY)
