"""Measure the main job's patterns among silos of millions of documents, in one process.

An index of sample documents gives each word's rate. From those rates, each small silo gets the
documents that would share the most words with a question by chance, and a large silo's statistics.
Words are drawn independently, which holds for generated text but not for real phrases.
"""

import argparse
from collections.abc import Iterator, Sequence
from itertools import cycle
from pathlib import Path
from typing import get_args

import numpy as np

from benchmarks.quality.cases import Dataset, Split
from benchmarks.quality.generated import build_workload_dataset
from benchmarks.quality.in_process import SearchResults, observe_answers, search_silos
from benchmarks.quality.metrics import compute_metrics
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.replies import Records
from fedanswer.workload.background import generate_texts
from fedanswer.workload.real_text import extend_texts

SAMPLE_DOCUMENT_COUNT = 40_000
CHANCE_DOCUMENT_COUNT = 2  # For each question and silo.
QUESTION_COUNT = 150  # Of each kind.


def generate_chance_texts(
    generator: np.random.Generator, expected_counts: dict[str, float], document_count: int
) -> Iterator[list[str]]:
    """Yield the best texts of one silo after another, given the documents that hold each word."""
    words, rates = np.array(list(expected_counts)), np.array(list(expected_counts.values()))
    rates = (rates / document_count).clip(1e-12, 0.9)
    subsets = np.arange(1, 2 ** len(words))[:, None] >> np.arange(len(words)) & 1 > 0
    subsets = subsets[np.argsort(subsets @ np.log(rates))]  # The rarest is first.
    means = document_count * np.where(subsets, rates, 1 - rates).prod(axis=1)
    while True:
        counts = np.minimum(generator.poisson(means), CHANCE_DOCUMENT_COUNT)
        texts = []
        hosts = generate_texts(generator, CHANCE_DOCUMENT_COUNT)
        for subset, host in zip(subsets.repeat(counts, axis=0), hosts, strict=False):
            tokens = host.split()
            for word in words[subset]:
                tokens.insert(generator.integers(1, len(tokens)), word)
            texts.append(" ".join(tokens))
        yield texts


def add_statistics(replies: Records, sources: Records, scale: float) -> None:
    """Add `scale` times the mean term statistics of `sources` to each of `replies`."""
    for name in ("passage_count", "total_length", "passage_frequencies"):
        replies[name] += (scale * sources[name].mean(axis=0)).astype(replies[name].dtype)


def search_large_silos(
    data_directory: Path,
    split: Split,
    silo_count: int,
    document_count: int,
    has_vectors: bool | tuple[bool, ...],
) -> tuple[Dataset, SearchResults]:
    """Return planted and absent patterns, and the replies of silos of `document_count`."""
    generator, text_file = np.random.default_rng(0), data_directory / "cfpb/complaints-large.csv.gz"
    dataset = build_workload_dataset(split, silo_count, 0, QUESTION_COUNT, text_file)
    dataset.cases[:] = [case for case in dataset.cases if case.kind in ("pattern", "unanswerable")]
    questions = [case.question for case in dataset.cases]

    def create_documents(prefix: str, texts: Sequence[str]) -> list[Document]:
        return [Document(f"{prefix}-{index}", text) for index, text in enumerate(texts)]

    texts = extend_texts(generator, generate_texts(generator, SAMPLE_DOCUMENT_COUNT), text_file)
    samples = search_silos([create_documents("sample", texts)], questions).batches
    scale, sources = document_count / SAMPLE_DOCUMENT_COUNT, []
    for _, plans, replies, _ in samples:
        for plan, start in zip(plans.plans, plans.term_offsets, strict=False):
            frequencies = scale * replies["passage_frequencies"][0, start:]
            counts = dict(zip(plan.terms, frequencies, strict=False))
            sources.append(generate_chance_texts(generator, counts, document_count))
    for silo in dataset.silos:
        silo += create_documents("chance", [text for each in sources for text in next(each)])
    results = search_silos(dataset.silos, questions, has_vectors)
    for batch, sample in zip(results.batches, cycle(samples)):
        add_statistics(batch.replies, sample.replies, scale)
    return dataset, results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="public corpora; see docs/quality.md")
    parser.add_argument("--split", choices=get_args(Split), default="held-out")
    parser.add_argument("--documents-per-silo", type=int, default=3_400_000)
    options = parser.parse_args()
    dataset, results = search_large_silos(
        options.data_directory, options.split, 120, options.documents_per_silo, has_vectors=True
    )
    for kind, figures in compute_metrics(dataset, observe_answers(results)).items():
        print(f"{kind:18}", *[f"{name}={round(value, 4):g}" for name, value in figures.items()])


if __name__ == "__main__":
    main()
