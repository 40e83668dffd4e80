"""Refit `MatchRule` of `enclave/answering` to the tuning split.

Run as `python -m benchmarks.quality.calibrate DATA_DIRECTORY`.
"""

import argparse
from collections import defaultdict
from collections.abc import Callable, Iterator
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.quality import catalog, planted, public
from benchmarks.quality.cases import Case, Dataset
from benchmarks.quality.in_process import TOP_K, SearchedBatch, search_silos
from fedanswer.enclave.answering.features import PassageFeatures, compute_features
from fedanswer.enclave.answering.matching import MatchRule, compute_evidence, decide_matches
from fedanswer.enclave.answering.questions import (
    QuestionKind,
    classify_question,
    get_term_importances,
)
from fedanswer.enclave.answering.scoring import get_padded_term_count

SILO_COUNT = 120
PROCESS_COUNT = 12
DATASET_WEIGHTS = {
    "schemes": 1.5,
    "complaints": 1.2,
    "retellings": 1,
    "robocalls": 1,
    "workload": 1,
    "composites": 1.6,
    "reworded": 1,
    "variants": 0.5,
}
KIND_WEIGHTS = {
    "loose_pattern": 0.2,
    "short_pattern": 0.5,
    "near_miss": 0.15,
    "trivia": 0,
    "unanswerable": 3,
    "unplanted_scheme": 3,
}
# A load test fails on one missing member.
WORKLOAD_MISS_COST = 40


class Example(NamedTuple):
    """One question's features, as a group of one query, and its expected matches by silo."""

    features: PassageFeatures
    is_expected: np.ndarray


Rule = Callable[[Example], np.ndarray]
# By data set name and case kind. It is global so that forked workers share its gigabytes.
EXAMPLES: dict[tuple[str, str], list[Example]] = defaultdict(list)


def add_examples(name: str, cases: list[Case], batches: list[SearchedBatch]) -> None:
    """Add the pattern questions of the data set `name` to EXAMPLES."""
    queries = [(batch, *item) for batch in batches for item in enumerate(batch.questions)]
    for case, (batch, query, question) in zip(cases, queries, strict=True):
        if (kind := classify_question(question)) is not QuestionKind.PATTERN:
            continue
        width, silo_count = get_padded_term_count(question), len(batch.replies)
        features = compute_features(
            batch.replies,
            np.array([query]),
            batch.plans["term_offsets"][query] + np.arange(width)[None],
            get_term_importances([question], [kind], width),
            np.ones((silo_count, 1), bool),
        )
        is_expected = np.isin(np.arange(silo_count), list(case.expected_silos))
        EXAMPLES[name, case.kind].append(Example(features, is_expected))


def generate_datasets(data_directory: Path) -> Iterator[tuple[str, Dataset]]:
    """Yield the tuning data sets, and some again with other sizes, seeds and backgrounds."""
    builders = catalog.list_datasets(data_directory, "tuning", SILO_COUNT, 200)
    yield from ((name, builders[name]()) for name in DATASET_WEIGHTS)
    for seed, (silo_count, document_count) in enumerate(((12, 300), (120, 30), (120, 1000)), 1):
        builder = planted.CorpusBuilder("tuning", silo_count, document_count)
        yield "schemes", planted.build_scheme_dataset(builder)
        yield (
            "complaints",
            catalog.build_complaint_dataset(data_directory, "tuning", silo_count, seed),
        )
    texts = public.load_complaints(data_directory)
    for name, build_dataset in (
        ("composites", planted.build_composite_dataset),
        ("reworded", planted.build_reworded_dataset),
        ("variants", planted.build_variant_dataset),
    ):
        yield name, build_dataset(planted.CorpusBuilder("tuning", SILO_COUNT, 50, texts))


def search_dataset(dataset: Dataset) -> tuple[list[Case], list[SearchedBatch]]:
    """Return the cases of `dataset`, and the silos' replies to them."""
    texts = [case.question for case in dataset.cases]
    return dataset.cases, search_silos(dataset.silos, texts).batches


def load_examples(data_directory: Path) -> None:
    """Fill EXAMPLES."""
    names, datasets = zip(*generate_datasets(data_directory), strict=True)
    with get_context("fork").Pool(PROCESS_COUNT) as pool:
        for name, result in zip(names, pool.map(search_dataset, datasets), strict=True):
            add_examples(name, *result)


def measure_rule(rule: Rule) -> tuple[float, list[str]]:
    """Return the loss and the figures of a `rule` that decides each passage of an example."""
    losses, weights, lines = [], [], []
    for (name, kind), examples in sorted(EXAMPLES.items()):
        rows = []
        for example in examples:
            is_match = rule(example).reshape(-1, TOP_K).any(axis=1)
            masks = is_match & example.is_expected, example.is_expected, is_match
            rows.append(list(map(np.count_nonzero, masks)))
        correct, expected, reported = np.array(rows).T
        weights.append(DATASET_WEIGHTS[name] * KIND_WEIGHTS.get(kind, 1))
        if not expected.any():
            losses.append(np.mean(reported > 0))
            lines.append(f"{name} {kind}: any_match={losses[-1]:.3f}")
            continue
        recall, precision = correct.sum() / expected.sum(), correct.sum() / max(reported.sum(), 1)
        lines.append(f"{name} {kind}: recall={recall:.3f} precision={precision:.3f}")
        # In the loss, large rings count for less, and a shortfall from a target counts for more.
        correct, expected, reported = (expected + 3) ** -0.5 @ np.array(rows)
        recall, precision = correct / expected, correct / (reported + 1e-9)
        miss_cost = WORKLOAD_MISS_COST if name == "workload" else 0.6
        shortfall = max(0.92 - recall, 0) + max(0.82 - precision, 0)
        losses.append(miss_cost * (1 - recall) + 0.4 * (1 - precision) + shortfall)
    return np.average(losses, weights=weights), lines


def create_rule(match_rule: MatchRule) -> Rule:
    """Return the product's decision with other parameters."""

    def decide_example(example: Example) -> np.ndarray:
        evidence = compute_evidence(example.features, match_rule)
        return decide_matches(example.features, evidence, TOP_K, match_rule)

    return decide_example


def compute_loss(parameters: np.ndarray) -> float:
    """Return the loss of the product's decision with `parameters`."""
    return measure_rule(create_rule(MatchRule(*parameters.tolist())))[0]


def minimize_loss(mean: np.ndarray, iteration_count: int = 20) -> np.ndarray:
    """Return the result of the cross-entropy method, which needs no gradient."""
    generator, deviation = np.random.default_rng(0), 0.01 + 0.06 * np.abs(mean)
    with get_context("fork").Pool(PROCESS_COUNT) as pool:
        for _ in range(iteration_count):
            samples = generator.normal(mean, deviation, (48, len(mean)))
            best = samples[np.argsort(pool.map(compute_loss, samples))[:8]]
            deviation = 0.7 * deviation + 0.3 * np.sqrt(np.mean((best - mean) ** 2, axis=0))
            mean = best.mean(axis=0)
    return mean.round(2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    load_examples(parser.parse_args().data_directory)
    rules = [MatchRule(*minimize_loss(np.array(MatchRule())).tolist())]
    loss, lines = measure_rule(create_rule(*rules))
    print(*lines, f"loss={loss:.4f}", *rules, sep="\n")


if __name__ == "__main__":
    main()
