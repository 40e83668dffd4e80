"""Measure false matches among 120 silos of millions of generated documents, in one process.

One real index of background documents stands for the bulk of every silo. Its statistics, scaled up,
are added to each small silo's, which then chooses among its own candidates and the index's best
passage by those statistics. A chance match therefore names all silos or none.
"""

import argparse
import math
import os
import tempfile
from bisect import bisect_left
from pathlib import Path
from typing import get_args

import numpy as np

from benchmarks.quality.cases import Dataset, Split
from benchmarks.quality.generated import build_workload_dataset
from benchmarks.quality.in_process import (
    TOP_K,
    SearchedBatch,
    SearchResults,
    observe_answers,
    search_silos,
)
from benchmarks.quality.metrics import compute_metrics
from benchmarks.retrieval.common import open_collection
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.search import IDF_EXPONENT_STEPS, REFERENCE_BYTES, get_reply_dtype
from fedanswer.enclave.answering.features import BM25_B, BM25_K1
from fedanswer.member.index.types import DEFAULT_ENGINE, ImportBatch
from fedanswer.workload.background import generate_texts
from fedanswer.workload.corpus import CHUNK_DOCUMENT_COUNT, count_chunks

CANDIDATE_COUNT = 24
INDEXED_DOCUMENT_COUNT = 1_000_000
_TERM_FIELDS = ("term_frequencies", "term_sentences")
_SLOT_FIELDS = ("passage_identifiers", "lengths", "sentence_ends", "kinds", "references", "texts")


def search_large_silos(dataset: Dataset, document_count: int) -> SearchResults:
    """Return the replies as if each silo of `dataset` held `document_count` more documents."""
    texts = [case.question for case in dataset.cases]
    results = search_silos(dataset.silos, texts, top_k=CANDIDATE_COUNT)
    results.document_ids[bytes(REFERENCE_BYTES).hex()] = "background"
    indexed_count = min(document_count, INDEXED_DOCUMENT_COUNT)

    def create_batch(chunk: int) -> ImportBatch:
        texts = generate_texts(np.random.default_rng([document_count, chunk]), CHUNK_DOCUMENT_COUNT)
        return ImportBatch([Document(f"{chunk}-{index}", text) for index, text in enumerate(texts)])

    with (
        tempfile.TemporaryDirectory() as directory,
        open_collection(Path(directory), DEFAULT_ENGINE) as collection,
    ):
        imports = map(create_batch, range(count_chunks(indexed_count)))
        list(collection.import_batches(imports, len(os.sched_getaffinity(0))))
        for index, batch in enumerate(results.batches):
            _, shape, plans, replies = batch
            reply = collection.search(shape, plans, np.ones(shape.query_count, bool), math.inf)
            for name in ("passage_count", "total_length", "passage_frequencies"):
                scaled = reply[name] * (document_count / indexed_count)
                replies[name] += scaled.astype(reply[name].dtype)
            for name in _TERM_FIELDS:
                replies[name][:, -1] = reply[name][0]
            for name in ("lengths", "kinds", "passage_identifiers"):
                replies[name][..., -1] = reply[name][..., 0]
            replies["sentence_ends"][:, :, -1] = replies["references"][:, :, -1] = 0
            results.batches[index] = _select_passages(batch)
    return results


def _select_passages(batch: SearchedBatch) -> SearchedBatch:
    """Return `batch` with each silo's TOP_K best candidates, ranked as the engine does."""
    shape, candidates = batch.shape._replace(top_k=TOP_K), batch.replies
    replies = np.zeros(len(candidates), get_reply_dtype(shape))
    for name in (
        "passage_count",
        "total_length",
        "passage_frequencies",
        "held_identifiers",
        "outcomes",
    ):
        replies[name] = candidates[name]
    counts, silos = replies["passage_count"][:, None], np.arange(len(replies))[:, None]
    for query, question in enumerate(batch.questions):
        start, stop = batch.plans["term_offsets"][query : query + 2]
        columns = slice(start, start + len(question.words))
        weights = np.log((counts + 1) / (replies["passage_frequencies"][:, columns] + 0.5))
        weights **= 1 + bisect_left(IDF_EXPONENT_STEPS, len(question.words))
        lengths = candidates["lengths"][:, query] * counts / replies["total_length"][:, None]
        frequencies = candidates["term_frequencies"][..., columns]
        saturations = BM25_K1 * (1 - BM25_B + BM25_B * lengths[..., None])
        scores = (frequencies / (frequencies + saturations) * weights[:, None]).sum(axis=2)
        slots = np.lexsort((-scores, candidates["passage_identifiers"][:, query] == 0))[:, :TOP_K]
        for name in _TERM_FIELDS:
            replies[name][..., start:stop] = candidates[name][silos, slots, start:stop]
        for name in _SLOT_FIELDS:
            replies[name][:, query] = candidates[name][silos, query, slots]
    return batch._replace(shape=shape, replies=replies)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--split", choices=get_args(Split), default="held-out")
    parser.add_argument("--documents-per-silo", type=int, default=5_700_000)
    options = parser.parse_args()
    dataset = build_workload_dataset(options.split, 120, 500, question_count=400)
    results = search_large_silos(dataset, options.documents_per_silo)
    metrics = compute_metrics(dataset, observe_answers(results, dataset.silo_names))
    for kind, figures in metrics.items():
        print(f"{kind:18}", *[f"{name}={round(value, 4):g}" for name, value in figures.items()])


if __name__ == "__main__":
    main()
