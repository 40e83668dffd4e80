"""The CPU time of roots and leaves for one tick, without sockets, ciphers or composition.

python -m journal.experiments.leaf_costs SILO_COUNT AGGREGATOR_COUNT QUERY_COUNT [REPORT_COUNT]

Each root sends QUERY_COUNT account lookups, and each leaf reports them in REPORT_COUNT parts.
"""

import asyncio
import sys
import time
from collections import defaultdict
from contextlib import contextmanager
from functools import cache
from statistics import median

import numpy as np

from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.fanout import REPLY_HEADER, FanoutKind, SearchBatch
from fedanswer.common.protocol.plans import decode_plans
from fedanswer.common.protocol.query import Query, Subject
from fedanswer.common.protocol.replies import PlanBatch, ReplyTable
from tests.aggregator.harness import Harness, create_query, encode_reply

TICK_COUNT = 15


@cache
def create_compact_reply(frame: bytes) -> bytes:
    batch = decode_message(frame, SearchBatch)
    size_classes = PlanBatch(decode_plans(batch.plans), batch.top_k).size_classes
    size = ReplyTable(size_classes, batch.top_k, np.zeros(1, bool)).get_size(0, len(size_classes))
    return REPLY_HEADER.pack(batch.batch_id) + encode_reply(batch, 1)[:size]


async def measure_ticks(
    silo_count: int, aggregator_count: int, query_count: int, report_count: int = 1
) -> None:
    harness = Harness(silo_count, ["code"] * aggregator_count)
    links = [link for node in harness.nodes for link in node.silo_links]
    links += [end for link in harness.peer_links.values() for end in (link, link.other)]
    query = Query(subjects=[Subject(identifiers=["4155550134"])])
    times_s = defaultdict(lambda: [0.0] * TICK_COUNT)

    @contextmanager
    def measure_stage(stage: str, tick: int):
        started_at_s = time.thread_time()
        yield
        times_s[stage][tick] += time.thread_time() - started_at_s

    for tick in range(TICK_COUNT):
        for link in links:
            link.sent.clear()
        queries = [create_query(query=query) for _ in range(query_count)]
        with measure_stage("root_send", tick):
            for node in harness.nodes:
                node.root.send_batch(queries, False)
        with measure_stage("leaf_send", tick):
            harness.deliver_messages()
            for node in harness.nodes:
                node.leaf.send_sections()
        replies = [
            (link, create_compact_reply(frame))
            for node in harness.nodes
            for link in node.silo_links
            for _, frame in link.sent
        ]
        for part in range(report_count):
            with measure_stage("leaf_report", tick):
                for link, reply in replies[part::report_count]:
                    link.receive(FanoutKind.REPLY, reply)
                for node in harness.nodes:
                    node.leaf.send_reports()
            with measure_stage("root_receive", tick):
                harness.deliver_messages()
        if harness.root.batches:
            raise RuntimeError(f"A batch of {tick=} lacks replies")
    print(*(f"{k}_us={1e6 * median(v) / aggregator_count:.0f}" for k, v in times_s.items()))


if __name__ == "__main__":
    asyncio.run(measure_ticks(*map(int, sys.argv[1:])))
