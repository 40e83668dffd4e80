"""One large silo's searches under the national mix, open-loop, in a batch every 100 ms.

DIRECTORY is that of `benchmarks.silo_load`. With --copy-count, each segment is searched that many
times, which emulates a larger silo. The copies share memory, so the result is optimistic.
"""

import argparse
import gc
import math
import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import numpy as np

from benchmarks.retrieval.common import Batch, count_failures, open_collection, print_result
from benchmarks.retrieval.large import measure_run_queue_wait_s
from benchmarks.silo_load import SILO_COUNT, create_batches, create_national_mix, import_corpus
from fedanswer.common.protocol.plans import encode_plans
from fedanswer.member.index.search import Search
from fedanswer.member.index.searching import Searcher
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.vectors.model import HUB_DIGEST
from fedanswer.member.vectors.table import load_word_table
from fedanswer.workload import national
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.questions import generate_questions

TICK_S = 0.1


def create_schedule(consortium: Consortium, options: argparse.Namespace) -> list[Batch]:
    """Return one batch for each tick."""
    mix = create_national_mix(consortium)
    seed = Random().getrandbits(32)
    questions = generate_questions(consortium, seed, hot_share=0, mix=mix)
    factors = [
        national.BURST_FACTOR if national.is_in_burst(offset_s) else 1
        for offset_s in np.arange(0, options.duration_s, TICK_S)
    ]
    sizes = np.random.default_rng(seed).poisson(options.rate * TICK_S * np.array(factors))
    return [create_batches(questions, size, size)[0] for size in sizes.clip(1).tolist()]


def measure_schedule(searcher: Searcher, snapshot: Snapshot, batches: list[Batch]) -> None:
    def search_batch(batch: Batch, content: bytes, scheduled_s: float) -> tuple[float, float, int]:
        started_s, search = time.monotonic(), Search(content, top_k=3)
        searcher.search_batch(snapshot, search, math.inf)
        ended_s = time.monotonic()
        return ended_s - scheduled_s, ended_s - started_s, count_failures(batch, search.get_reply())

    contents = [encode_plans(batch.plans.plans) for batch in batches]
    gc.freeze()
    initial_wait_s, initial_usage = (
        measure_run_queue_wait_s(),
        resource.getrusage(resource.RUSAGE_SELF),
    )
    with ThreadPoolExecutor(8) as executor:
        start_s, initial_cpu_s, futures = time.monotonic(), time.process_time(), []
        for index, arguments in enumerate(zip(batches, contents, strict=True)):
            time.sleep(max(start_s + index * TICK_S - time.monotonic(), 0))
            futures.append(executor.submit(search_batch, *arguments, start_s + index * TICK_S))
        latencies_s, durations_s, failure_counts = np.array([each.result() for each in futures]).T
        wait_s = measure_run_queue_wait_s() - initial_wait_s
    cpu_s = time.process_time() - initial_cpu_s
    print_result(
        passage_count=snapshot.passage_count,
        p50_ms=1000 * np.percentile(latencies_s, 50),
        p99_ms=1000 * np.percentile(latencies_s, 99),
        max_ms=1000 * latencies_s.max(),
        cpu_ms_per_query=1000 * cpu_s / sum(len(batch.queries) for batch in batches),
        busy_cores_during_a_batch=cpu_s / durations_s.sum(),
        run_queue_wait_s=wait_s,
        major_fault_count=resource.getrusage(resource.RUSAGE_SELF).ru_majflt
        - initial_usage.ru_majflt,
        failure_count=int(failure_counts.sum()),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--text-file", type=Path, required=True, help="real narratives, as CSV")
    parser.add_argument("--document-count", type=int, default=3_400_000)
    parser.add_argument("--seed", type=int, default=0, help="of the corpus")
    parser.add_argument("--copy-count", type=int, default=1)
    parser.add_argument("--rate", type=int, default=1000, help="queries/s between bursts")
    parser.add_argument("--duration-s", type=int, default=20)
    options = parser.parse_args()
    counts = (options.document_count,) * SILO_COUNT
    consortium = Consortium(options.seed, SILO_COUNT, options.text_file, counts)
    import_corpus(consortium, options)
    batches = create_schedule(consortium, options)
    with open_collection(options.directory) as collection:
        searcher = Searcher(is_quoting=True, thread_count=len(os.sched_getaffinity(0)))
        searcher.population = SILO_COUNT * options.document_count
        searcher.word_table = load_word_table(HUB_DIGEST, None)
        snapshot = Snapshot(collection.store.snapshot.views * options.copy_count)
        measure_schedule(searcher, snapshot, batches)
        searcher.close()


if __name__ == "__main__":
    main()
