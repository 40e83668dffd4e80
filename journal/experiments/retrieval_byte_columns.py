"""The scorer that bitmaps replaced: one uint8 impact for each passage and frequent term.

Usage: python -m journal.experiments.retrieval_byte_columns COLLECTION_DIRECTORY

Both scorers run the same questions of frequent words on the largest segment of a collection that
`benchmarks.retrieval.large import` built. See journal/retrieval-engine.md.
"""

import math
import sys
import time
from pathlib import Path

import numba
import numpy as np

from benchmarks.retrieval.common import generate_queries, pack_batches, print_result
from fedanswer.common.protocol.plans import encode_plans
from fedanswer.member.index.indexing import decode_passages
from fedanswer.member.index.search import Search
from fedanswer.member.index.searching import Searcher
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.snapshot import SegmentView, Snapshot
from fedanswer.member.text.terms import hash_word

BLOCK_PASSAGES = 16_384
MAX_PROBED_PASSAGES = 64
MIN_COLUMN_DENSITY = 0.02


@numba.njit
def build_columns(tokens, offsets, term_count):
    impacts = np.zeros((term_count, len(offsets) - 1), np.uint8)
    for passage in range(impacts.shape[1]):
        terms = tokens[offsets[passage] : offsets[passage + 1]]
        norm = 1.2 * (0.25 + 0.75 * len(terms) * impacts.shape[1] / len(tokens))
        for term in terms[terms < term_count]:
            impacts[term, passage] = 255 / (1 + norm / (terms == term).sum())
    return impacts


@numba.njit
def add_column(scores, column, weight):
    for index in range(len(scores)):
        scores[index] += weight * column[index]


@numba.njit
def count_survivors(scores, cutoff):
    count = np.uint16(0)
    for index in range(len(scores)):
        count = np.uint16(count + (scores[index] >= np.uint16(cutoff)))
    return np.int64(count)


@numba.njit
def score_columns(impacts, terms, weights):
    """Return the three best scores by MaxScore. `weights` descend, and sum to at most 257."""
    best, buffer = np.zeros(3, np.int64), np.zeros(BLOCK_PASSAGES, np.uint16)
    for start in range(0, impacts.shape[1], BLOCK_PASSAGES):
        scores = buffer[: min(BLOCK_PASSAGES, impacts.shape[1] - start)]
        scores[:] = 0
        for added in range(len(terms)):
            add_column(scores, impacts[terms[added]][start:], np.uint16(weights[added]))
            cutoff = max(0, best[0] + 1 - 255 * weights[added + 1 :].sum())
            if cutoff and count_survivors(scores, cutoff) <= MAX_PROBED_PASSAGES:
                break
        for first in range(0, len(scores), 512):
            if not count_survivors(scores[first : first + 512], cutoff):
                continue
            for index in first + np.flatnonzero(scores[first : first + 512] >= cutoff):
                score = np.int64(scores[index])
                for rest in range(added + 1, len(terms)):
                    score += weights[rest] * impacts[terms[rest], start + index]
                if score > best[0]:
                    best[0] = score
                    best.sort()
    return best


def main():
    paths = Path(sys.argv[1]).glob("segments/*.segment")
    segment = Segment(max(paths, key=lambda path: path.stat().st_size))
    snapshot, frequencies = Snapshot([SegmentView(segment)]), segment.columns.passage_frequencies
    vocabulary, passages = decode_passages(snapshot)
    count = int((frequencies >= MIN_COLUMN_DENSITY * segment.passage_count).sum())
    impacts = build_columns(
        passages.tokens, passages.token_offsets[passages.sentence_offsets], count
    )
    indexes = {term: index for index, term in enumerate(vocabulary[:count].tolist())}
    queries = [
        q
        for q in generate_queries(600, 0, {"topic": 1})
        if {*map(hash_word, q.plan.terms)} <= indexes.keys()
    ]
    durations = {"bitmaps_ms": [], "byte_columns_ms": []}

    def time_call(name, function, *arguments):
        start = time.thread_time()
        function(*arguments)
        durations[name].append(1000 * (time.thread_time() - start))

    for batch in pack_batches(queries, 1):
        terms = np.array(
            sorted({indexes[hash_word(word)] for word in batch.queries[0].plan.terms}, reverse=True)
        )
        weights = np.log(segment.passage_count / frequencies[terms]) ** 2
        weights = (257 * weights / weights.sum()).astype(np.int64)
        time_call("byte_columns_ms", score_columns, impacts, terms, weights)
        search = Search(encode_plans(batch.plans.plans), batch.plans.shape.top_k)
        time_call("bitmaps_ms", Searcher(False, 1).search_batch, snapshot, search, math.inf)
    print_result(
        query_count=len(queries),
        column_bytes_per_passage=count,
        bitmap_bytes_per_passage=int(segment.columns.bitmap_offsets[count]) / 8,
        **{name: np.mean(values[1:]) for name, values in durations.items()},
    )


if __name__ == "__main__":
    main()
