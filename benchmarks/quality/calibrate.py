"""Fit the constants of `enclave/answering/matching.py` to the tuning split.

Run as `python -m benchmarks.quality.calibrate DATA_DIRECTORY`.
"""

import argparse
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.quality import catalog, planted
from benchmarks.quality.cases import Dataset
from benchmarks.quality.in_process import TOP_K, search_silos
from fedanswer.enclave.answering.features import PassageFeatures, compute_features
from fedanswer.enclave.answering.matching import EvidenceWeights, compute_evidence, decide_matches
from fedanswer.enclave.answering.questions import (
    QuestionKind,
    classify_question,
    get_term_importances,
)
from fedanswer.enclave.answering.scoring import get_padded_term_count

SILO_COUNT = 120
DATASET_NAMES = (
    "schemes",
    "complaints",
    "retellings",
    "robocalls",
    "workload",
    "composites",
    "variants",
)
KIND_WEIGHTS = {
    "loose_pattern": 0.3,
    "near_miss": 0.1,
    "trivia": 0,
    "unanswerable": 2,
    "unplanted_scheme": 3,
}


class Examples(NamedTuple):
    """Questions of one kind on one data set, and their expected [question, silo] matches."""

    features: PassageFeatures
    is_expected: np.ndarray


def extract_examples(dataset: Dataset) -> list[tuple[str, Examples]]:
    """Return the case kind and the example of each pattern question in `dataset`."""
    examples, cases = [], iter(dataset.cases)
    is_contributed = np.ones((SILO_COUNT, 1), bool)
    for batch in search_silos(dataset.silos, [case.question for case in dataset.cases]).batches:
        for query, (question, case) in enumerate(zip(batch.questions, cases, strict=False)):
            if (kind := classify_question(question)) is QuestionKind.PATTERN:
                width = get_padded_term_count(question)
                columns = batch.plans["term_offsets"][query] + np.arange(width)[None]
                importances = get_term_importances([question], [kind], width)
                features = compute_features(
                    batch.replies, np.array([query]), columns, importances, is_contributed
                )
                # The arrays by term differ in width, and the decision does not use them.
                features = features._replace(term_weights=np.empty(0), term_sentences=np.empty(0))
                is_expected = np.isin(np.arange(SILO_COUNT), list(case.expected_silos))
                examples.append((case.kind, Examples(features, is_expected[None])))
    return examples


def generate_datasets(data_directory: Path) -> Iterator[tuple[str, Dataset]]:
    """Yield the tuning data sets, and the scheme sets again at other sizes and seeds."""
    builders = catalog.list_datasets(data_directory, "tuning", SILO_COUNT, 200)
    yield from ((name, builders[name]()) for name in DATASET_NAMES)
    for seed, document_count in enumerate((5, 50, 1000), 1):
        builder = planted.CorpusBuilder("tuning", SILO_COUNT, document_count)
        yield "schemes", planted.build_scheme_dataset(builder)
        yield (
            "complaints",
            catalog.build_complaint_dataset(data_directory, "tuning", SILO_COUNT, seed),
        )


def load_examples(data_directory: Path) -> dict[tuple[str, str], Examples]:
    """Return the tuning examples by data set name and case kind."""
    names, datasets = zip(*generate_datasets(data_directory), strict=True)
    groups = defaultdict(list)
    with ProcessPoolExecutor(6) as executor:
        for name, examples in zip(names, executor.map(extract_examples, datasets), strict=True):
            for kind, example in examples:
                groups[name, kind].append((*example.features, example.is_expected))
    columns = {
        key: list(map(np.concatenate, zip(*rows, strict=True)))
        for key, rows in sorted(groups.items())
    }
    return {
        key: Examples(PassageFeatures(*arrays[:-1]), arrays[-1]) for key, arrays in columns.items()
    }


def measure_rule(
    examples: dict[tuple[str, str], Examples], rule: Callable[[PassageFeatures], np.ndarray]
) -> tuple[float, list[str]]:
    """Return the loss and the figures of a `rule` that decides each [question, passage]."""
    losses, lines = [], []
    for (name, kind), (features, is_expected) in examples.items():
        is_match = rule(features).reshape(-1, SILO_COUNT, TOP_K).any(axis=2)
        if is_expected.any():
            correct_count = np.count_nonzero(is_match & is_expected)
            recall, precision = (
                correct_count / is_expected.sum(),
                correct_count / max(is_match.sum(), 1),
            )
            losses.append(2 - recall - precision)
            lines.append(f"{name} {kind}: recall={recall:.3f} precision={precision:.3f}")
        else:
            losses.append(is_match.any(axis=1).mean())
            lines.append(f"{name} {kind}: any_match={losses[-1]:.3f}")
    return np.average(losses, weights=[KIND_WEIGHTS.get(kind, 1) for _, kind in examples]), lines


def create_rule(parameters: np.ndarray) -> Callable[[PassageFeatures], np.ndarray]:
    """Return the product's rule for four evidence weights and the corroborated threshold."""
    *weights, corroborated_evidence = parameters.tolist()
    return lambda features: decide_matches(
        compute_evidence(features, EvidenceWeights(*weights)), TOP_K, corroborated_evidence
    )


def minimize_loss(compute_loss: Callable[[np.ndarray], float], mean: np.ndarray) -> np.ndarray:
    """Return the result of the cross-entropy method, which needs no gradient."""
    generator, deviation = np.random.default_rng(0), np.full(len(mean), 0.15)
    for _ in range(25):
        samples = generator.normal(mean, deviation, (48, len(mean)))
        best_samples = np.array(sorted(samples, key=compute_loss)[:10])
        deviation = 0.6 * deviation + 0.4 * np.sqrt(np.mean((best_samples - mean) ** 2, axis=0))
        mean = best_samples.mean(axis=0)
    return mean.round(2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    examples = load_examples(parser.parse_args().data_directory)
    parameters = minimize_loss(
        lambda sample: measure_rule(examples, create_rule(sample))[0],
        np.array([1, 0.5, 0.5, -0.3, 0.8]),
    )
    loss, lines = measure_rule(examples, create_rule(parameters))
    print(*lines, f"loss={loss:.4f}", sep="\n")
    print(f"EVIDENCE_WEIGHTS={parameters[:-1]} CORROBORATED_EVIDENCE={parameters[-1]}")


if __name__ == "__main__":
    main()
