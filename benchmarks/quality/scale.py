"""Measure chance matches among 120 silos of millions of generated documents, in one process.

One real index of background documents stands for the bulk of every silo: its statistics are added
to each small silo's, and its best passage replaces that silo's third. A chance match therefore
names all silos or none, which keeps the expected precision and adds variance.
"""

import argparse
import math
import os
import tempfile
from pathlib import Path
from typing import get_args

import numpy as np

from benchmarks.quality.cases import Split
from benchmarks.quality.generated import build_workload_dataset
from benchmarks.quality.in_process import SearchedBatch, observe_answers, search_silos
from benchmarks.quality.metrics import compute_metrics
from benchmarks.retrieval.common import open_collection
from fedanswer.protocol.document import Document
from fedanswer.protocol.search import REFERENCE_BYTES
from fedanswer.retrieval.types import DEFAULT_ENGINE, ImportBatch
from fedanswer.workload.background import generate_texts
from fedanswer.workload.corpus import CHUNK_DOCUMENT_COUNT, count_chunks


def add_background(batches: list[SearchedBatch], document_count: int) -> None:
    """Change the replies of `batches` as if each silo held `document_count` more documents."""

    def create_batch(chunk: int) -> ImportBatch:
        texts = generate_texts(np.random.default_rng([document_count, chunk]), CHUNK_DOCUMENT_COUNT)
        return ImportBatch([Document(f"{chunk}-{index}", text) for index, text in enumerate(texts)])

    with (
        tempfile.TemporaryDirectory() as directory,
        open_collection(Path(directory), DEFAULT_ENGINE) as collection,
    ):
        imports = map(create_batch, range(count_chunks(document_count)))
        list(collection.import_batches(imports, len(os.sched_getaffinity(0))))
        for _, shape, plans, replies in batches:
            reply = collection.search(shape, plans, np.ones(shape.query_count, bool), math.inf)
            for name in ("passage_count", "total_length", "passage_frequencies"):
                replies[name] += reply[name]
            for name in ("term_frequencies", "term_sentences"):
                replies[name][:, -1] = reply[name][0]
            for name in ("lengths", "kinds", "passage_identifiers"):
                replies[name][..., -1] = reply[name][..., 0]
            replies["sentence_ends"][:, :, -1] = replies["references"][:, :, -1] = 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--split", choices=get_args(Split), default="held-out")
    parser.add_argument("--documents-per-silo", type=int, default=5_700_000)
    options = parser.parse_args()
    dataset = build_workload_dataset(options.split, 120, 500, question_count=400)
    results = search_silos(dataset.silos, [case.question for case in dataset.cases])
    add_background(results.batches, options.documents_per_silo)
    results.document_ids[bytes(REFERENCE_BYTES).hex()] = "background"
    metrics = compute_metrics(dataset, observe_answers(results, dataset.silo_names))
    for kind, figures in metrics.items():
        print(f"{kind:18}", *[f"{name}={round(value, 4):g}" for name, value in figures.items()])


if __name__ == "__main__":
    main()
