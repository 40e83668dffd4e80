"""Measure the CPU time of a silo's pattern search, and of the enclave's grading at 120 silos."""

import argparse
import time
import timeit
from pathlib import Path
from unittest import mock

from benchmarks.quality.cases import Options
from benchmarks.quality.in_process import SearchedBatch, search_silos
from benchmarks.quality.patterns import list_datasets
from benchmarks.reply_records import read_cells
from fedanswer.enclave.answering.patterns import grade_patterns
from fedanswer.member.index import searching
from fedanswer.member.index.kernels.search import search_batch

QUESTION_COUNT = 60


def measure_enclave_us(batches: list[SearchedBatch]) -> str:
    """Return the range of CPU microseconds per query over five runs."""

    readers = [read_cells(batch.plans, batch.replies) for batch in batches]

    def grade_batches() -> None:
        for (queries, plans, _, has_word_vectors), cells in zip(batches, readers, strict=True):
            grade_patterns(queries, plans.plans, cells, has_word_vectors)

    durations = timeit.repeat(grade_batches, timer=time.process_time, number=10)
    return "-".join(f"{bound(durations) * 1e5 / QUESTION_COUNT:.0f}" for bound in (min, max))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.quality.cost", description=__doc__)
    parser.add_argument("data_directory", type=Path, help="public corpora; see docs/quality.md")
    options = Options(parser.parse_args().data_directory, documents_per_silo=100)
    dataset = list_datasets(options)["complaints"]()
    search_silos(dataset.silos[:1], ["kernel loading"], has_word_vectors=True)
    durations_s = []

    def time_kernel(*arguments: object) -> None:
        start_s = time.thread_time()
        search_batch(*arguments)
        durations_s.append(time.thread_time() - start_s)

    for kind in ("pattern", "scattered_narrative"):
        questions = 2 * [case.question for case in dataset.cases if case.kind == kind]
        durations_s.clear()
        with mock.patch.object(searching, "search_batch", time_kernel):
            results = search_silos(dataset.silos, questions[:QUESTION_COUNT], True, batch_size=10)
        silo_us = sum(durations_s) * 1e6 / QUESTION_COUNT / len(dataset.silos)
        print(f"{kind:20} {silo_us=:.0f} enclave_us={measure_enclave_us(results.batches)}")


if __name__ == "__main__":
    main()
