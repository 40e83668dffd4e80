"""Measure whole silo processes: links, limits, search, release log, writes and background tasks.

DIRECTORY is a cluster from `benchmarks.main_job.run --prepare-only`. A probe with valid evidence
replaces its first replica, and sends every silo the same batches. No client or aggregator runs, so
the silos can have almost all CPUs. The last line holds the figures.
"""

import argparse
import asyncio
import gc
import secrets
import socket
import time
from bisect import bisect
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import accumulate, islice
from pathlib import Path
from random import Random

import uvloop
from msgspec.structs import replace

from benchmarks.main_job.cluster import Cluster
from benchmarks.main_job.preparation import read_manifest, start_cluster
from benchmarks.reply_records import decode_reply
from benchmarks.reply_timing import REPLICA, create_identity
from benchmarks.retrieval.common import Batch, Query, count_failures, pack_batches
from benchmarks.silo_load import (
    SILO_NAME,
    WRITE_INTERVAL_S,
    create_batches,
    create_national_mix,
    format_distribution,
)
from fedanswer import AsyncSiloAdmin
from fedanswer.cluster.local import LocalCluster
from fedanswer.common.config import parse_address
from fedanswer.common.network.links import Link, Network
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import (
    MAX_BATCH_QUERIES,
    OWN_ROOT_KEY,
    REPLY_HEADER,
    FanoutKind,
    SearchBatch,
    Section,
    create_batch_key,
)
from fedanswer.common.protocol.pages import SHORT_CALL_ID_BYTES
from fedanswer.common.protocol.plans import Plan, encode_plans
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.national import LOOKUP_CALLER, NationalTraffic, create_national_consortium
from fedanswer.workload.questions import (
    INVESTIGATOR_COUNT,
    create_mix,
    generate_questions,
    sample_zipf,
)
from fedanswer.workload.report import format_figures

MEMBER_COUNT = 120
PADDING_BYTES_PER_QUERY = 30  # About what an aggregator adds.
TIMEOUT_S = 2.5


class Probe:
    """The LinkHandler that times every silo's replies, and keeps those of SILO_NAME."""

    def __init__(self, concurrency: int) -> None:
        self._slots = asyncio.Semaphore(concurrency) if concurrency else None
        self.links: set[Link] = set()
        self.latencies_ms: list[float] = []
        self.payloads: dict[int, bytes] = {}
        self._scheduled_times_s: dict[int, float] = {}

    def handle_open(self, link: Link) -> None:
        if link.peer.role == "member":
            self.links.add(link)

    def handle_close(self, link: Link) -> None:
        self.links.discard(link)

    def handle_message(self, link: Link, kind: int, payload: bytes) -> None:
        if link in self.links and kind == FanoutKind.REPLY:
            [batch_id] = REPLY_HEADER.unpack_from(payload)
            self.latencies_ms.append(1000 * (time.monotonic() - self._scheduled_times_s[batch_id]))
            if link.peer.name == SILO_NAME:
                self.payloads[batch_id] = payload
                if self._slots:
                    self._slots.release()

    async def send_batches(self, messages: list[SearchBatch], interval_s: float) -> None:
        self.latencies_ms.clear()
        self.payloads.clear()
        start_s, expected_count = time.monotonic(), len(messages) * len(self.links)
        for index, message in enumerate(messages):
            scheduled_s = start_s + index * interval_s
            if self._slots:
                await self._slots.acquire()
                scheduled_s = time.monotonic()
            self._scheduled_times_s[message.batch_id] = scheduled_s
            await asyncio.sleep(scheduled_s - time.monotonic())
            payload = encode_message(replace(message, timestamp_s=time.time()))
            for link in self.links:
                link.send(FanoutKind.BATCH, payload)
        async with asyncio.timeout(30):
            while len(self.latencies_ms) < expected_count:
                await asyncio.sleep(0.01)


def create_messages(
    batches: list[Batch], policy_version: int, options: argparse.Namespace
) -> Iterator[SearchBatch]:
    random, section_size = Random(), options.section_size
    traffic = NationalTraffic(create_national_consortium(0, 2700, None, 200), options.rate)
    rate_sums = [list(accumulate(rates)) for rates in zip(*traffic.rates, strict=True)]
    for batch_id, batch in enumerate(batches):
        ranks = [sample_zipf(random, INVESTIGATOR_COUNT) for _ in batch.queries]
        askers = [f"bank-{rank % MEMBER_COUNT:03}/investigator-{rank}" for rank in ranks]
        bulk_flags = bytes(options.national and not query.plan.terms for query in batch.queries)
        for index, is_bulk in enumerate(bulk_flags if options.national else ()):
            member = bisect(rate_sums[is_bulk], random.random() * rate_sums[is_bulk][-1])
            number = int(traffic.investigator_counts[member] * random.random() ** 2)
            caller = LOOKUP_CALLER if is_bulk else f"investigator-1234-{number}"
            askers[index] = f"bank-{member:04}/{caller}"
        sizes = [min(section_size, count) for count in range(len(ranks), 0, -section_size)]
        yield SearchBatch(
            batch_id=batch_id,
            policy_version=policy_version,
            timestamp_s=0,
            timeout_s=TIMEOUT_S,
            top_k=batch.plans.shape.top_k,
            plans=encode_plans(batch.plans.plans),
            askers=askers,
            purposes=["fraud investigation"] * len(ranks),
            call_ids=secrets.token_bytes(SHORT_CALL_ID_BYTES * len(ranks)),
            sections=[Section(OWN_ROOT_KEY, create_batch_key(time.time()), n) for n in sizes],
            padding=bytes(PADDING_BYTES_PER_QUERY * len(ranks)),
            bulk_flags=bulk_flags,
        )


def generate_batches(consortium: Consortium, options: argparse.Namespace) -> list[Batch]:
    count = round(options.rate * (options.warmup_s + options.duration_s))
    if options.pattern_words:
        documents = islice(consortium.generate_chunk(0, consortium.document_counts[0], 0), 500)
        words = sorted({word for item in documents for word in item.text.split() if word.isalpha()})
        terms = (Random(index).sample(words, options.pattern_words) for index in range(count))
        return pack_batches([Query(Plan(terms=tuple(item))) for item in terms], options.batch_size)
    mix, hot_share = create_mix(consortium, options.narrative_percent), options.hot_percent / 100
    mix = create_national_mix(consortium) if options.national else mix
    questions = generate_questions(consortium, secrets.randbits(32), hot_share=hot_share, mix=mix)
    return create_batches(questions, count, options.batch_size)


async def write_documents(config_path: Path, consortium: Consortium) -> None:
    async with AsyncSiloAdmin.from_config(config_path) as admin:
        await asyncio.sleep(Random().uniform(0, WRITE_INTERVAL_S))
        while True:
            document = consortium.create_retractable_document(time.time_ns())
            await admin.import_documents([document])
            await asyncio.sleep(WRITE_INTERVAL_S / 2)
            await admin.retract_documents([document.id])
            await asyncio.sleep(WRITE_INTERVAL_S / 2)


def measure_cpu_s(pids: list[int]) -> float:
    """Sum the processes' CPU clocks, whose IDs Linux derives from their PIDs."""
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def measure_private_mb(pid: int) -> float:
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith("Private_Dirty")) / 1000


async def print_figures(
    cluster: LocalCluster, consortium: Consortium, options: argparse.Namespace
) -> None:
    pids = [node.pids[0] for node in cluster.get_status().nodes if node.role == "silo"]
    batches, interval_s = generate_batches(consortium, options), options.batch_size / options.rate
    network, probe = Network(create_identity(cluster)), Probe(options.concurrency)
    messages = list(create_messages(batches, network.identity.chain.version, options))
    if options.repeat:
        for index in range(1, len(batches), 2):
            batches[index] = batches[index - 1]
            messages[index] = replace(messages[index - 1], batch_id=index)
    address = parse_address(cluster.topology.aggregator_addresses[0][0])
    server = await asyncio.get_running_loop().create_server(lambda: Link(network, probe), *address)
    while len(probe.links) < len(pids):
        await asyncio.sleep(0.1)
    paths = map(cluster.get_silo_config_path, [] if options.no_writes else cluster.silo_names)
    writers = [asyncio.create_task(write_documents(path, consortium)) for path in paths]
    gc.disable()  # A collection in the probe would count as the silos' latency.
    warmup_count = round(options.warmup_s / interval_s)
    await probe.send_batches(messages[:warmup_count], interval_s)
    print(f"Measuring {pids=}.", flush=True)
    started_at, initial_cpu_s = time.monotonic(), measure_cpu_s(pids)
    await probe.send_batches(messages[warmup_count:], interval_s)
    elapsed_s, cpu_s = time.monotonic() - started_at, measure_cpu_s(pids) - initial_cpu_s
    for writer in writers:
        if not writer.cancel():
            writer.result()
    server.close()
    network.close()
    failure_count = 0
    for batch_id, payload in probe.payloads.items():
        reply = decode_reply(batches[batch_id].plans, payload[REPLY_HEADER.size :])
        failure_count += count_failures(batches[batch_id], reply)
    query_count = sum(len(batch.queries) for batch in batches[warmup_count:])
    figures = {
        "query_count": query_count,
        "queries_per_s": round(query_count / elapsed_s),
        "failure_count": failure_count,
        "reply_ms": format_distribution(probe.latencies_ms),
        "cpu_us_per_query": round(1e6 * cpu_s / len(pids) / query_count, 1),
        "private_mb": round(sum(map(measure_private_mb, pids)) / len(pids)),
    }
    print(format_figures(figures))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("directory", type=Path)
    add("--rate", type=float, default=400, help="queries per second")
    add("--concurrency", type=int, default=0, help="send closed-loop, this many batches at a time")
    add("--cores-per-silo", type=int, default=0, help="pin each silo to its own CPUs")
    add("--batch-size", type=int, default=10, help="queries")
    add("--section-size", type=int, default=MAX_BATCH_QUERIES, help="queries of one root")
    add("--national", action="store_true", help="that mix, from 30,000 askers of 2,700 members")
    add("--repeat", action="store_true", help="send each batch twice, as after a leaf's failure")
    add("--duration-s", type=float, default=20, help="of the measurement")
    add("--warmup-s", type=float, default=5, help="before the measurement")
    add("--narrative-percent", type=float, default=5, help="of the questions")
    add("--hot-percent", type=float, default=25, help="of the questions; the others are new")
    add("--pattern-words", type=int, help="send only patterns of this many words of the corpus")
    add("--no-writes", action="store_true", help="omit the single imports and retractions")
    add("--keep-running", action="store_true", help="leave the other nodes running")
    options = parser.parse_args()
    with ExitStack() as stack:
        nodes, cluster = Cluster(options.directory.resolve()), LocalCluster(options.directory)
        if not options.keep_running:
            stack.callback(nodes.run_command, "down")
        consortium = read_manifest(nodes.directory)
        for node in start_cluster(nodes, options.cores_per_silo).values():
            if node.role == "coordinator" or node.name == REPLICA.name:
                cluster.stop_node(node.name)  # The probe does not serve health checks.
        # Without a listener, the silos' redials of the stopped store would count as CPU time.
        with socket.create_server(parse_address(cluster.topology.store_addresses[0]), backlog=4096):
            uvloop.run(print_figures(cluster, consortium, options))


if __name__ == "__main__":
    main()
