"""One large collection: `import` builds it, `cost` times each query kind, `load` is open-loop."""

import argparse
import gc
import itertools
import math
import random
import resource
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.retrieval.common import (
    CONSORTIUM,
    SILO_INDEX,
    Query,
    count_failures,
    generate_queries,
    open_collection,
    pack_batches,
    print_result,
)
from fedanswer.common.protocol.plans import Plan, SubjectPlan
from fedanswer.common.protocol.query import MAX_PATTERN_TERMS, MAX_SUBJECTS, Part
from fedanswer.member.index.types import ImportBatch
from fedanswer.workload.corpus import Consortium, count_chunks
from fedanswer.workload.vocabulary import DOMAIN_WORDS, format_pseudoword


def measure_cpu_s() -> float:
    """Return the CPU time of this process and of its finished children."""
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + children.ru_utime + children.ru_stime


def measure_run_queue_wait_s() -> float:
    """Return how long this process's threads have been runnable without a CPU."""
    paths = Path("/proc/self/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[1]) for path in paths) / 1e9


def run_import(arguments: argparse.Namespace) -> None:
    count = arguments.documents
    batches = (
        ImportBatch(CONSORTIUM.generate_chunk(SILO_INDEX, count, index))
        for index in range(count_chunks(count))
    )
    with open_collection(arguments.directory) as collection:
        start, start_cpu_s = time.monotonic(), measure_cpu_s()
        counts = np.sum(list(collection.import_batches(batches, arguments.cores)), axis=0)
        elapsed_s = time.monotonic() - start
        collection.compact()
        statistics = collection.get_statistics()
    print_result(
        added_count=int(counts[0]),
        documents_per_s=round(counts.sum() / elapsed_s),
        documents_per_cpu_s=round(counts.sum() / (measure_cpu_s() - start_cpu_s)),
        **statistics._asdict(),
    )


def create_costly_queries() -> dict[str, list[Query]]:
    """Return the largest allowed plans, from the corpus's most frequent words."""
    words = [*DOMAIN_WORDS, *map(format_pseudoword, range(1000))]
    pairs = [" ".join(words[index : index + 2]) for index in range(0, len(words) - 1, 2)]
    phrases = tuple(SubjectPlan((Part("phrase", pair),)) for pair in pairs)
    return {
        "32 frequent terms": [Query(Plan(terms=tuple(words[:MAX_PATTERN_TERMS])))] * 3,
        "64 rare phrases": [Query(Plan(phrases[-MAX_SUBJECTS:]))] * 3,
        "64 frequent phrases": [Query(Plan(phrases[:MAX_SUBJECTS]))] * 3,
    }


def run_cost(arguments: argparse.Namespace) -> None:
    count, seed = arguments.queries, arguments.seed
    groups = {"mix": generate_queries(4 * count, seed)}
    for kind in ("identifier", "pattern", "topic", "narrative"):
        groups[kind] = generate_queries(count, seed, {kind: 1})
    groups["topic in one week"] = [
        Query(
            msgspec.structs.replace(query.plan, since=date(2024, 10, 4), until=date(2024, 10, 10))
        )
        for query in groups["topic"]
    ]
    with open_collection(arguments.directory) as collection:
        for kind, queries in (groups | create_costly_queries()).items():
            costs_ms, failure_count = [], 0
            for batch in pack_batches(queries, 1):
                start = time.thread_time()
                reply = collection.search(*batch[1:], math.inf)
                costs_ms.append(1000 * (time.thread_time() - start))
                failure_count += count_failures(batch, reply)
            print_result(
                kind=kind,
                mean_cpu_ms=np.mean(costs_ms),
                p99_cpu_ms=np.percentile(costs_ms, 99),
                failure_count=failure_count,
            )


def write_continuously(collection, arguments, stopped: threading.Event) -> dict[str, float]:
    """Each second, import `import_rate` new documents and retract 10 old ones, one at a time."""
    documents = Consortium(arguments.seed + 2, 2).generate_documents(0, 10**8)
    durations_ms = {"import": [], "retraction": []}
    generator, prefix = random.Random(arguments.seed), f"LOAD-{time.time_ns()}-"
    count = collection.get_statistics().document_count // 2
    chunk_indexes = generator.sample(range(count_chunks(count)), min(10, count_chunks(count)))
    old_ids = [d.id for i in chunk_indexes for d in CONSORTIUM.generate_chunk(SILO_INDEX, count, i)]
    first_start = time.monotonic()
    for step in itertools.count():
        if stopped.wait(first_start + step / 10 - time.monotonic()):
            return {
                f"{name}_p99_ms": np.percentile(durations_ms[name], 99) for name in durations_ms
            }
        start = time.monotonic()
        collection.retract_documents([generator.choice(old_ids)])
        durations_ms["retraction"].append(1000 * (time.monotonic() - start))
        if step % 10 == 0:
            group = itertools.islice(documents, arguments.import_rate)
            batch = ImportBatch([msgspec.structs.replace(d, id=prefix + d.id) for d in group])
            start = time.monotonic()
            list(collection.import_batches([batch], 1))
            durations_ms["import"].append(1000 * (time.monotonic() - start))
    raise AssertionError("unreachable")


def run_load(arguments: argparse.Namespace) -> None:
    queries = generate_queries(arguments.rate * arguments.seconds, arguments.seed)
    batches = pack_batches(queries, arguments.batch_size)
    gaps = np.random.default_rng(arguments.seed).exponential(size=len(batches))
    stopped = threading.Event()

    def search_batch(batch, scheduled_time: float) -> tuple[float, int]:
        reply = collection.search(*batch[1:], scheduled_time + 2.5)
        return 1000 * (time.monotonic() - scheduled_time), count_failures(batch, reply)

    with (
        open_collection(arguments.directory, arguments.cores) as collection,
        ThreadPoolExecutor(arguments.cores + 1) as executor,
    ):
        writer = executor.submit(write_continuously, collection, arguments, stopped)
        time.sleep(3)
        gc.freeze()  # As a silo does. A full collection would stop every thread for 200 ms.
        start, start_cpu_s, futures = time.monotonic(), measure_cpu_s(), []
        schedule = start + np.cumsum(gaps) * arguments.seconds / gaps.sum()
        for batch, scheduled_time in zip(batches, schedule, strict=True):
            time.sleep(max(0, scheduled_time - time.monotonic()))
            futures.append(executor.submit(search_batch, batch, scheduled_time))
        stopped.set()
        latencies_ms, failure_counts = zip(*(future.result() for future in futures), strict=True)
        elapsed_s, wait_s = time.monotonic() - start, measure_run_queue_wait_s()
    print_result(
        p50_ms=np.percentile(latencies_ms, 50),
        p99_ms=np.percentile(latencies_ms, 99),
        max_ms=max(latencies_ms),
        failure_count=sum(failure_counts),
        used_cores=(measure_cpu_s() - start_cpu_s) / elapsed_s,
        run_queue_wait_s=wait_s,
        peak_resident_gib=resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20,
        **writer.result(),
    )


def main() -> None:
    commands = {"import": run_import, "cost": run_cost, "load": run_load}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=commands)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--documents", type=int, default=2_000_000)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--queries", type=int, default=200, help="Of each kind, for `cost`.")
    parser.add_argument("--rate", type=int, default=400, help="Queries per second.")
    parser.add_argument("--import-rate", type=int, default=1000, help="Documents per second.")
    parser.add_argument("--batch-size", type=int, default=8)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    commands[arguments.command](arguments)


if __name__ == "__main__":
    main()
