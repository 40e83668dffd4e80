"""Measure the CPU time and latency of batches in the silo processes of a running local cluster.

A probe with valid evidence replaces the cluster's first replica. That replica and the coordinators
stay stopped. The probe sends every silo the same batches, open-loop, from 3,000 skewed
investigators. The questions are the standard mix, for a `bank-000` generated with
`--seed 1 --silo-count 120`, and only its matches are checked. With --question-file they are that
file's lines, each of which must match in `bank-000`.
"""

import argparse
import asyncio
import gc
import socket
import time
from collections import Counter
from itertools import islice
from pathlib import Path
from random import Random

import numpy as np
import uvloop

from benchmarks.reply_timing import REPLICA, create_identity
from benchmarks.retrieval.common import (
    CONSORTIUM,
    SILO_INDEX,
    Batch,
    Query,
    generate_queries,
    pack_batches,
    print_result,
)
from fedanswer import AsyncSiloAdmin
from fedanswer.cluster.local import LocalCluster
from fedanswer.common.config import parse_address
from fedanswer.common.network.links import Link, Network
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import REPLY_HEADER, FanoutKind, SearchBatch
from fedanswer.common.protocol.plans import create_plan
from fedanswer.common.protocol.replies import get_reply_dtype
from fedanswer.member.query import parse_question
from fedanswer.workload.corpus import count_chunks
from fedanswer.workload.questions import INVESTIGATOR_COUNT, sample_zipf

PADDING_BYTES_PER_QUERY = 400  # About what an aggregator adds.


class Probe:
    """The LinkHandler that times and checks every silo's replies."""

    def __init__(self, policy_version: int) -> None:
        self.links: set[Link] = set()
        self.latencies_ms: dict[str, list[float]] = {}
        self.failure_counts: Counter[str] = Counter()
        self.pending_count = 0
        self._policy_version = policy_version
        self._sent: list[tuple[float, np.dtype, np.ndarray]] = []
        self._random = Random()

    def handle_open(self, link: Link) -> None:
        if link.peer.role == "member":
            self.links.add(link)

    def handle_close(self, link: Link) -> None:
        self.links.discard(link)

    def handle_message(self, link: Link, kind: int, payload: bytes) -> None:
        if link in self.links and kind == FanoutKind.REPLY:
            scheduled_s, dtype, wrong_matches = self._sent[REPLY_HEADER.unpack_from(payload)[0]]
            latency_ms = 1000 * (time.monotonic() - scheduled_s)
            self.latencies_ms.setdefault(link.peer.name, []).append(latency_ms)
            reply = np.ndarray((), dtype, payload, REPLY_HEADER.size)
            is_wrong = (reply["kinds"][:, 0] != 0) == wrong_matches
            is_wrong &= link.peer.name == CONSORTIUM.silo_names[SILO_INDEX]
            is_wrong |= reply["outcomes"] != Outcome.CONTRIBUTED.value
            self.failure_counts[link.peer.name] += int(np.count_nonzero(is_wrong))
            self.pending_count -= 1

    async def send_batches(self, batches: list[Batch], interval_s: float) -> None:
        self.latencies_ms.clear()
        self.failure_counts.clear()
        messages = [self._create_fields(batch) for batch in batches]
        start_s = time.monotonic()
        for index, (batch, message) in enumerate(zip(batches, messages, strict=True)):
            wrong = [{True: 0, False: 1, None: 2}[query.has_match] for query in batch.queries]
            scheduled_s = start_s + index * interval_s
            await asyncio.sleep(scheduled_s - time.monotonic())
            payload = encode_message(
                SearchBatch(len(self._sent), timestamp_s=time.time(), **message)
            )
            self._sent.append((scheduled_s, get_reply_dtype(batch.plans.shape), np.array(wrong)))
            for link in self.links:
                link.send(FanoutKind.BATCH, payload)
            self.pending_count += len(self.links)
        async with asyncio.timeout(30):
            while self.pending_count:
                await asyncio.sleep(0.01)

    def _create_fields(self, batch: Batch) -> dict[str, object]:
        ranks = [sample_zipf(self._random, INVESTIGATOR_COUNT) for _ in batch.queries]
        return {
            "policy_version": self._policy_version,
            "timeout_s": 2.5,
            "top_k": batch.plans.shape.top_k,
            "plans": batch.plans.plans,
            "askers": [f"bank-{rank % 12:03}/investigator-{rank}" for rank in ranks],
            "purposes": ["fraud"] * len(ranks),
            "padding": bytes(PADDING_BYTES_PER_QUERY * len(ranks)),
        }


def measure_cpu_s(pids: dict[str, int]) -> dict[str, float]:
    """Read each process's CPU clock, whose ID Linux derives from the PID."""
    return {name: time.clock_gettime(~pid << 3 | 2) for name, pid in pids.items()}


async def retract_documents(cluster: LocalCluster, rate: float) -> None:
    config_path, random = cluster.get_silo_config_path(cluster.silo_names[SILO_INDEX]), Random()
    async with AsyncSiloAdmin.from_config(config_path) as admin:
        count = (await admin.get_status()).document_count
        chunk = CONSORTIUM.generate_chunk(SILO_INDEX, count, random.randrange(count_chunks(count)))
        for document in chunk if rate else ():
            await asyncio.sleep(random.expovariate(rate))
            await admin.retract_documents([document.id])


def create_queries(options: argparse.Namespace, count: int) -> list[Query]:
    if options.question_file is None:
        return generate_queries(count, options.seed)
    with options.question_file.open() as lines:
        return [
            Query(create_plan(parse_question(line)), has_match=True)
            for line in islice(lines, count)
        ]


async def print_measurements(cluster: LocalCluster, options: argparse.Namespace) -> None:
    pids = {node.name: node.pids[0] for node in cluster.get_status().nodes if node.role == "silo"}
    batch_count = round(options.batch_rate * options.duration_s)
    queries = iter(create_queries(options, batch_count * sum(options.batch_sizes)))
    network = Network(create_identity(cluster))
    probe = Probe(network.identity.chain.version)
    address = parse_address(cluster.topology.aggregator_addresses[0][0])
    server = await asyncio.get_running_loop().create_server(lambda: Link(network, probe), *address)
    retractions = asyncio.create_task(retract_documents(cluster, options.retraction_rate))
    await asyncio.sleep(1)
    while len(probe.links) < len(pids):
        await asyncio.sleep(0.1)
    gc.disable()  # A collection in the probe would count as the silos' latency.
    for size in options.batch_sizes:
        batches = pack_batches(list(islice(queries, batch_count * size)), size)
        start_s = measure_cpu_s(pids)
        await probe.send_batches(batches, 1 / options.batch_rate)
        end_s = measure_cpu_s(pids)
        for group in range(options.group_count):
            names = cluster.silo_names[group :: options.group_count]
            latencies_ms = np.concatenate([probe.latencies_ms[name] for name in names])
            cpu_s = sum(end_s[name] - start_s[name] for name in names)
            print_result(
                group=group,
                batch_size=size,
                cpu_us_per_batch=round(1e6 * cpu_s / len(latencies_ms)),
                **{f"p{rank}_ms": np.percentile(latencies_ms, rank) for rank in (50, 99, 100)},
                failure_count=sum(probe.failure_counts[name] for name in names),
            )
    retractions.cancel()
    server.close()
    network.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("--question-file", type=Path)
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[4, 12, 24])
    parser.add_argument("--batch-rate", type=float, default=20, help="batches per second")
    parser.add_argument("--duration-s", type=float, default=10, help="of each batch size")
    parser.add_argument("--retraction-rate", type=float, default=0, help="per second; permanent")
    parser.add_argument("--group-count", type=int, default=1, help="report every Nth silo together")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    cluster = LocalCluster(options.cluster_directory)
    for node in cluster.get_status().nodes:
        # The probe does not serve the coordinators' health checks.
        if node.role == "coordinator" or node.name == REPLICA.name:
            cluster.stop_node(node.name)
    # Without a listener, the silos' redials of the stopped store would count as CPU time.
    with socket.create_server(parse_address(cluster.topology.store_addresses[0]), backlog=4096):
        uvloop.run(print_measurements(cluster, options))


if __name__ == "__main__":
    main()
