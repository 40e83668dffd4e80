"""Measure the CPU that a silo spends on a batch apart from the search and the link.

Each process runs the production Releaser over a canned reply. Many mostly idle processes share the
CPUs, so their caches are as cold as in a 120-silo cluster on one machine.

Usage: python release_path.py SCRATCH_DIRECTORY [PROCESS_COUNT] [BATCHES_PER_SECOND]
"""

import asyncio
import random
import statistics
import sys
import tempfile
import time
from multiprocessing import Pool
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import uvloop

from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import SearchBatch
from fedanswer.common.protocol.search import Plan, get_reply_dtype, pack_plans
from fedanswer.member.silo.gate import Gate, decode_batch
from fedanswer.member.silo.inline_budget import InlineBudget
from fedanswer.member.silo.quota import Quota
from fedanswer.member.silo.record_log import RecordLog
from fedanswer.member.silo.releasing import Releaser

DURATION_S = 2
ASKERS = [f"bank-{index % 120:03}/investigator-{index}" for index in range(3000)]
DESIGNS = ("worker thread", "event loop", "event loop, no log", "harness only")


def search_nothing(shape, *_):
    reply = np.zeros((), get_reply_dtype(shape))
    reply["kinds"] = 1
    return reply


def create_payloads(query_count, batch_count):
    shape, plans = pack_plans([Plan((1, 2, 3, 4))] * query_count, 3)
    weights = [1 / rank for rank in range(1, len(ASKERS) + 1)]
    strings = ["fraud investigation"] * query_count
    for _ in range(batch_count):
        askers = random.choices(ASKERS, weights, k=query_count)
        fields = (shape, plans.tobytes(), askers, strings, strings, bytes(450 * query_count))
        yield encode_message(SearchBatch(1, 1, time.time(), 60, *fields))


def create_releaser(directory, design):
    gate = Gate(SimpleNamespace(version=1, current=SimpleNamespace(minimum_daily_limit=0)), 1, 0)
    gate.is_recovering = False
    collection = SimpleNamespace(retraction_version=0, passage_count=10_000, search=search_nothing)
    log = SimpleNamespace(append_records=len) if "no log" in design else RecordLog(Path(directory))
    releaser = Releaser(
        collection, log, gate, InlineBudget("event loop" in design), 256, lambda: None
    )
    limits = {"investigator_limit": 10**9, "member_limit": 10**9}
    quota = releaser.quota = Quota(b"", [], top_k=3, now_s=time.time(), **limits)
    quota.commit_top_up(quota.create_top_up())
    quota.admit_batch(time.time(), ASKERS, 3)
    return releaser


async def measure_batches(directory, design, query_count, rate):
    releaser = create_releaser(directory, design)
    link = SimpleNamespace(queued_bytes=0, closed=asyncio.Event(), send=lambda *_: None)
    payloads = list(create_payloads(query_count, (DURATION_S + 1) * rate))
    shape = decode_batch(payloads[0]).shape
    for index, payload in enumerate(payloads):
        if index == rate:  # The first second warms up.
            start_s = time.process_time()
        if design == "harness only":  # The wake-up and the canned reply, which all designs include.
            search_nothing(shape)
        else:
            releaser.handle_batch(link, "0" * 96, decode_batch(payload))
        await asyncio.sleep(random.uniform(0.5, 1.5) / rate)
    if set(releaser.query_counts) - {"searched"}:
        raise RuntimeError(f"query_counts={releaser.query_counts}")
    return (time.process_time() - start_s) / (DURATION_S * rate)


def run_process(scratch_directory, *arguments):
    with tempfile.TemporaryDirectory(dir=scratch_directory) as directory:
        return uvloop.run(measure_batches(directory, *arguments))


def main(directory, process_count=120, rate=25):
    for query_count in (8, 64):
        results = {design: [] for design in DESIGNS}
        for design in DESIGNS * 3:
            jobs = [(directory, design, query_count, int(rate))] * int(process_count)
            with Pool(len(jobs)) as pool:
                cpu_s = statistics.mean(pool.starmap(run_process, jobs, 1))
            results[design].append(round(cpu_s * 1e6))
        print(f"{query_count} queries, CPU µs per batch: {results}")


if __name__ == "__main__":
    main(*sys.argv[1:])
