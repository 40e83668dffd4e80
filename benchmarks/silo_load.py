"""Replay the consortium's plans against one silo's collection, in this process and with no cluster.

DIRECTORY is filled on first use, as one of 120 equal silos, and reused by a run with the same
--document-count and --seed. Each measurement has new questions. The figures cover the search, and
no link, charge or log. The last line holds them all.
"""

import argparse
import cProfile
import gc
import math
import os
import secrets
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import islice
from pathlib import Path

from benchmarks.retrieval.common import Batch, Query, count_failures, open_collection, pack_batches
from fedanswer import parse_question
from fedanswer.common.protocol.plans import create_plan
from fedanswer.member.index.types import ImportBatch
from fedanswer.member.storage.collection import Collection
from fedanswer.member.vectors.model import HUB_DIGEST
from fedanswer.member.vectors.table import load_word_table
from fedanswer.workload import national
from fedanswer.workload.corpus import Consortium, count_chunks
from fedanswer.workload.questions import Question, QuestionKind, create_mix, generate_questions
from fedanswer.workload.report import format_figures

SILO_COUNT = 120
SILO_NAME = "bank-000"
WRITE_INTERVAL_S = 2
WARM_UP_QUERY_COUNT = 200
# Other kinds have possible matches.
EXACT_KINDS = ("account", "canary", "account_lookup", "absent_account_lookup")


def import_corpus(consortium: Consortium, options: argparse.Namespace) -> None:
    """Import the chunks that `options.directory` lacks."""
    count = options.document_count
    tokens = [f"{options.seed}/{count}/{index}".encode() for index in range(count_chunks(count))]
    with open_collection(options.directory) as collection:
        imported_tokens = collection.get_import_tokens()
        if not imported_tokens.issubset(tokens):
            sys.exit(f"{options.directory} holds another --document-count or --seed")
        batches = (
            ImportBatch(consortium.generate_chunk(0, count, index), token)
            for index, token in enumerate(tokens)
            if token not in imported_tokens
        )
        if len(imported_tokens) < len(tokens):
            list(collection.import_batches(batches, len(os.sched_getaffinity(0))))
            collection.compact()


@contextmanager
def open_silo(options: argparse.Namespace, core_count: int) -> Iterator[Collection]:
    """Yield the collection. This thread, and those that it starts, get `core_count` CPUs."""
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[:core_count])
    try:
        with open_collection(options.directory, core_count) as collection:
            collection.set_population(SILO_COUNT * options.document_count)
            collection.set_word_table(load_word_table(HUB_DIGEST, None))
            yield collection
    finally:
        os.sched_setaffinity(0, cpus)


def create_national_mix(consortium: Consortium) -> dict[QuestionKind, float]:
    return {
        kind: share * weight / sum(part.values())
        for share, part in (
            (national.LOOKUP_SHARE, national.LOOKUP_MIX),
            (1 - national.LOOKUP_SHARE, create_mix(consortium, national.NARRATIVE_PERCENT)),
        )
        for kind, weight in part.items()
    }


def create_batches(questions: Iterator[Question], query_count: int, batch_size: int) -> list[Batch]:
    queries = []
    for question in islice(questions, query_count):
        plan = create_plan(question.query or parse_question(question.text, select=question.select))
        is_holder = SILO_NAME in question.expected_silos
        is_exact = question.kind in EXACT_KINDS
        queries.append(Query(plan, is_holder if is_holder or is_exact else None))
    gc.freeze()  # A collection of the parser's tables would count as a search.
    return pack_batches(queries, batch_size)


def search_batch(collection: Collection, batch: Batch) -> tuple[float, float, object]:
    """Return the elapsed milliseconds, this thread's CPU milliseconds, and the reply."""
    started_at, initial_cpu_s = time.perf_counter(), time.thread_time()
    reply = collection.search(*batch[1:], math.inf)
    cpu_s = time.thread_time() - initial_cpu_s
    return 1000 * (time.perf_counter() - started_at), 1000 * cpu_s, reply


def format_distribution(values_ms: Sequence[float]) -> str:
    """Return P50/P99/MAXIMUM."""
    ordered = sorted(values_ms)
    return "/".join(f"{ordered[math.ceil(len(ordered) * rank) - 1]:.2f}" for rank in (0.5, 0.99, 1))


def write_documents(collection: Collection, consortium: Consortium, stop: threading.Event) -> None:
    while not stop.wait(WRITE_INTERVAL_S / 2):
        document = consortium.create_retractable_document(time.time_ns())
        collection.add_documents([document])
        stop.wait(WRITE_INTERVAL_S / 2)
        collection.retract_documents([document.id])


def measure_throughput(
    collection: Collection, consortium: Consortium, batches: list[Batch], core_count: int
) -> dict[str, object]:
    """Keep one batch in flight for each core, beside single imports and retractions."""
    stop = threading.Event()
    with ThreadPoolExecutor(1) as writer, ThreadPoolExecutor(core_count) as pool:
        writes = writer.submit(write_documents, collection, consortium, stop)
        started_at, initial_cpu_s = time.monotonic(), time.process_time()
        try:
            results = list(pool.map(partial(search_batch, collection), batches))
            elapsed_s, cpu_s = time.monotonic() - started_at, time.process_time() - initial_cpu_s
        finally:
            stop.set()
        writes.result()
    durations_ms, _, replies = zip(*results, strict=True)
    query_count = sum(len(batch.queries) for batch in batches)
    return {
        "batch_ms": format_distribution(durations_ms),
        "failure_count": sum(map(count_failures, batches, replies)),
        "cpu_ms_per_query": round(1000 * cpu_s / query_count, 3),
        "queries_per_s": round(query_count / elapsed_s, 1),
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("directory", type=Path)
    add("--text-file", type=Path, required=True, help="real narratives, as CSV")
    add("--document-count", type=int, default=5000, help="of the silo")
    add("--seed", type=int, default=0, help="of the corpus")
    add("--cores", type=int, nargs="+", default=[1], help="measure the throughput on each count")
    add("--query-count", type=int, default=4000, help="of each measurement")
    add("--batch-size", type=int, default=10, help="queries")
    add("--narrative-percent", type=float, default=5, help="of the questions")
    add("--hot-percent", type=float, default=25, help="of the questions; the others are new")
    add("--stream-seed", type=int, default=secrets.randbits(32), help="of the new questions")
    add("--by-kind", action="store_true", help="also time single queries of each kind")
    add("--profile", type=Path, help="also write cProfile statistics of one thread here")
    options = parser.parse_args()
    if max(options.cores) > (cpu_count := len(os.sched_getaffinity(0))):
        parser.error(f"--cores exceeds the {cpu_count} available CPUs")
    return options


def main() -> None:
    options = parse_options()
    counts = (options.document_count,) * SILO_COUNT
    consortium = Consortium(options.seed, SILO_COUNT, options.text_file, counts)
    import_corpus(consortium, options)
    generate = partial(generate_questions, consortium)
    mix = create_mix(consortium, options.narrative_percent)
    questions = generate(options.stream_seed, hot_share=options.hot_percent / 100, mix=mix)
    disk_bytes = sum(path.stat().st_size for path in options.directory.rglob("*"))
    figures: dict[str, object] = {"disk_bytes_per_document": disk_bytes // options.document_count}
    if options.by_kind or options.profile:
        with open_silo(options, 1) as collection:
            search = partial(search_batch, collection)
            list(map(search, create_batches(questions, WARM_UP_QUERY_COUNT, options.batch_size)))
            for kind in mix if options.by_kind else ():
                stream = generate(options.stream_seed + 1, hot_share=0, mix={kind: 1})
                batches = create_batches(stream, max(options.query_count // 10, 1), 1)
                figures[f"{kind}_cpu_ms"] = format_distribution([search(b)[1] for b in batches])
            if options.profile:
                batches = create_batches(questions, options.query_count, options.batch_size)
                with cProfile.Profile() as profile:
                    list(map(search, batches))
                profile.dump_stats(options.profile)
    rates = []
    for core_count in options.cores:
        with open_silo(options, core_count) as collection:
            for count in (WARM_UP_QUERY_COUNT, options.query_count):
                batches = create_batches(questions, count, options.batch_size)
                result = measure_throughput(collection, consortium, batches, core_count)
        figures |= {f"{name}_on_{core_count}": value for name, value in result.items()}
        rates.append(result["queries_per_s"])
    if len(rates) > 1:
        figures["speedup"] = round(rates[-1] / rates[0], 2)
    print(format_figures(figures))


if __name__ == "__main__":
    main()
