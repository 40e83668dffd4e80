"""Estimate a full-size silo's latency from copies of a smaller one's segments (silo-cores.md).

Usage: python -m journal.experiments.replicated_silo COPIES DIRECTORY [options of silo_load]

Each copy has its own memory for the columns that every query reads, so no copy warms another's
cache. Equal copies raise a ranking's threshold less than new documents would, and add no new names.
"""

import copy
import math
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from benchmarks import silo_load
from benchmarks.retrieval.common import count_failures
from fedanswer.member.index.snapshot import SegmentView, Snapshot
from fedanswer.member.silo.release.releasing import WORKER_THREAD_COUNT
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.questions import create_mix, generate_questions
from fedanswer.workload.report import format_figures

QUERIES_PER_S = 400
COPIED_COLUMNS = ("bitmaps", "postings", "term_slots", "name_buckets")


def copy_view(view):
    segment = copy.copy(view.segment)
    copies = {name: getattr(segment.columns, name).copy() for name in COPIED_COLUMNS}
    segment.columns = segment.columns._replace(**copies)
    del segment.column_addresses
    return SegmentView(segment, view.is_live)


def send_batches(collection, batches):
    def search_batch(batch, scheduled_s):
        reply = collection.search(*batch[1:], math.inf)
        return 1000 * (time.monotonic() - scheduled_s), reply

    with ThreadPoolExecutor(WORKER_THREAD_COUNT) as pool:
        scheduled_s, initial_cpu_s, tasks = time.monotonic(), time.process_time(), []
        for batch in batches:
            scheduled_s += len(batch.queries) / QUERIES_PER_S
            time.sleep(max(scheduled_s - time.monotonic(), 0))
            tasks.append(pool.submit(search_batch, batch, scheduled_s))
    cpu_s = time.process_time() - initial_cpu_s
    latencies_ms, replies = zip(*(task.result() for task in tasks), strict=True)
    return {
        "failure_count": sum(map(count_failures, batches, replies)),
        "cpu_ms_per_query": round(1000 * cpu_s / sum(len(b.queries) for b in batches), 3),
        "batch_ms": silo_load.format_distribution(latencies_ms),
    }


def main():
    copy_count = int(sys.argv.pop(1))
    options = silo_load.parse_options()
    counts = (options.document_count,) * silo_load.SILO_COUNT
    consortium = Consortium(options.seed, len(counts), options.text_file, counts)
    mix = create_mix(consortium, options.narrative_percent)
    with silo_load.open_silo(options, options.cores[0]) as collection:
        collection._merger.close()
        views = collection._store.snapshot.views
        collection._store.snapshot = Snapshot([*views, *map(copy_view, views * (copy_count - 1))])
        figures = {"passage_count": collection.passage_count}
        for kind in mix if options.by_kind else ():
            stream = generate_questions(consortium, options.stream_seed, hot_share=0, mix={kind: 1})
            batches = silo_load.create_batches(stream, 100, 1)
            times_ms = [silo_load.search_batch(collection, batch)[1] for batch in batches]
            figures[f"{kind}_cpu_ms"] = round(sum(times_ms) / len(times_ms), 2)
        stream = generate_questions(consortium, options.stream_seed + 1, hot_share=0, mix=mix)
        for count in (silo_load.WARM_UP_QUERY_COUNT, options.query_count):
            result = send_batches(
                collection, silo_load.create_batches(stream, count, options.batch_size)
            )
        print(format_figures(figures | result))


if __name__ == "__main__":
    main()
