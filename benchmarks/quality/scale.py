"""Measure false matches among 120 silos of millions of generated documents, in one process.

One real index of background documents stands for the bulk of every silo. Its statistics, scaled up,
are added to each small silo's, and its best passage takes the last slot of each reply. A chance
match therefore names all silos or none. The background never displaces a silo's best records, so
this measures the decision and not the search.
"""

import argparse
from typing import get_args

import numpy as np

from benchmarks.quality.cases import Dataset, Split
from benchmarks.quality.generated import build_workload_dataset
from benchmarks.quality.in_process import SearchResults, observe_answers, search_silos
from benchmarks.quality.metrics import compute_metrics
from fedanswer.common.protocol.document import Document
from fedanswer.workload.background import generate_texts

INDEXED_DOCUMENT_COUNT = 300_000
_TERM_COLUMNS = ("term_frequencies", "term_similarities", "term_positions")
_SLOT_COLUMNS = "kinds lengths similarities sentence_coverages negated_terms denied_terms"


def search_large_silos(dataset: Dataset, document_count: int) -> SearchResults:
    """Return the replies as if each silo of `dataset` held `document_count` more documents."""
    texts = generate_texts(np.random.default_rng(0), INDEXED_DOCUMENT_COUNT)
    documents = [Document(str(index), text) for index, text in enumerate(texts)]
    questions = [case.question for case in dataset.cases]
    results = search_silos([documents, *dataset.silos], questions, has_word_vectors=True)
    for index, batch in enumerate(results.batches):
        background, replies = batch.replies[0], batch.replies[1:]
        for name in ("passage_count", "total_length", "passage_frequencies"):
            scaled = background[name] * (document_count / INDEXED_DOCUMENT_COUNT)
            replies[name] += scaled.astype(replies[name].dtype)
        for name in _TERM_COLUMNS:
            replies[name][:, -1] = background[name][0]
        for name in _SLOT_COLUMNS.split():
            replies[name][..., -1] = background[name][:, 0]
        replies["text_ends"][..., -1] = 0
        results.batches[index] = batch._replace(replies=replies)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--split", choices=get_args(Split), default="held-out")
    parser.add_argument("--documents-per-silo", type=int, default=5_700_000)
    options = parser.parse_args()
    dataset = build_workload_dataset(options.split, 120, 500, question_count=400)
    dataset.cases[:] = [case for case in dataset.cases if "identifier" not in case.kind]
    results = search_large_silos(dataset, options.documents_per_silo)
    metrics = compute_metrics(dataset, observe_answers(results))
    for kind, figures in metrics.items():
        print(f"{kind:18}", *[f"{name}={round(value, 4):g}" for name, value in figures.items()])


if __name__ == "__main__":
    main()
