"""Many small collections, searched in turn so that each batch finds its index out of the cache.

Documents have 100 words from a Zipf vocabulary of 50,000, and queries have 4 words with log-uniform
ranks from 100 to 10,000. With --fraud, both come from the fraud workload instead.
"""

import argparse
import math
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.retrieval.common import (
    CONSORTIUM,
    Query,
    count_failures,
    generate_queries,
    open_collection,
    pack_batches,
    print_result,
)
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.plans import Plan
from fedanswer.workload.vocabulary import format_pseudoword

VOCABULARY_SIZE = 50_000
# Writing this much between batches evicts the interpreter from the L2 cache, as other processes do.
EVICTION_BYTES = 4 << 20


def build_collection(arguments: argparse.Namespace, index: int) -> None:
    with open_collection(arguments.directory / str(index)) as collection:
        if collection.passage_count:
            return
        if arguments.fraud:
            documents = list(CONSORTIUM.generate_documents(index, arguments.documents))
        else:
            weights = 1 / np.arange(1, VOCABULARY_SIZE + 1)
            words = np.array([format_pseudoword(rank) for rank in range(VOCABULARY_SIZE)], object)
            size, probabilities = (arguments.documents, 100), weights / weights.sum()
            rows = np.random.default_rng(index).choice(words, size, p=probabilities)
            documents = [Document(str(number), " ".join(row)) for number, row in enumerate(rows)]
        collection.add_documents(documents)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--collections", type=int, default=120)
    parser.add_argument("--documents", type=int, default=10_000)
    parser.add_argument("--queries", type=int, default=256)
    parser.add_argument("--top-k", type=int, default=3)
    parser.add_argument("--fraud", action="store_true")
    arguments = parser.parse_args()
    with ProcessPoolExecutor(6) as executor:
        list(executor.map(partial(build_collection, arguments), range(arguments.collections)))
    with ExitStack() as stack:
        collections = [
            stack.enter_context(open_collection(arguments.directory / str(index)))
            for index in range(arguments.collections)
        ]
        for batch_size in (1, 8, 16, 64):
            measure_searches(collections, arguments, batch_size)


def measure_searches(collections: list, arguments: argparse.Namespace, batch_size: int) -> None:
    count = min(arguments.queries, 32 * batch_size)
    if arguments.fraud:
        queries = [Query(query.plan) for query in generate_queries(count, batch_size)]
    else:
        ranks = (100 * 100 ** np.random.default_rng(batch_size).random((count, 4))).astype(int)
        terms = [{format_pseudoword(rank) for rank in row} for row in ranks.tolist()]
        queries = [Query(Plan(terms=tuple(sorted(row))), has_match=True) for row in terms]
    elapsed_s, failure_count, eviction_buffer = 0.0, 0, np.zeros(EVICTION_BYTES, np.uint8)
    for batch in pack_batches(queries, batch_size, arguments.top_k):
        for collection in collections:
            eviction_buffer += 1
            start = time.thread_time()
            reply = collection.search(*batch[1:], math.inf)
            elapsed_s += time.thread_time() - start
            failure_count += count_failures(batch, reply)
    cpu_us = 1e6 * elapsed_s / len(queries) / len(collections)
    print_result(batch_size=batch_size, cpu_us_per_query=cpu_us, failure_count=failure_count)


if __name__ == "__main__":
    main()
