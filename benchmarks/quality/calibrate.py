"""Refit the COEFFICIENTS of `enclave/answering/matching.py` to the tuning split.

Run as `python -m benchmarks.quality.calibrate DATA_DIRECTORY`.
"""

import argparse
import os
from collections import defaultdict
from collections.abc import Iterator
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.quality import catalog, planted, public
from benchmarks.quality.cases import Case, Dataset
from benchmarks.quality.catalog import STYLED
from benchmarks.quality.generated import build_workload_dataset
from benchmarks.quality.in_process import TOP_K, SearchedBatch, search_silos
from benchmarks.quality.scale import search_large_silos
from fedanswer.enclave.answering import matching
from fedanswer.enclave.answering.features import Passages, read_passages
from fedanswer.enclave.answering.importance import get_term_importances
from fedanswer.enclave.answering.questions import QuestionKind, classify_question

DATASET_WEIGHTS = {
    "schemes": 1.5,
    "complaints": 1.5,
    "styles": 1.5,
    "styles-complaints": 1.5,
    "decoys": 1.5,
    "retellings": 1,
    "off-topic": 1,
    "robocalls": 1,
    "topics": 0.7,
    "workload": 1,
    "composites": 1.5,
    "reworded": 0.8,
    "variants": 0.8,
    "small": 0.8,
    "scale": 2,
}
CASE_WEIGHTS = {
    "pattern": 1,
    "narrative": 1,
    "scattered_narrative": 0.5,
    "buried_narrative": 0.5,
    "short_pattern": 0.5,
    "loose_pattern": 0.15,
    "near_miss": 0.3,
    "unanswerable": 3,
    "unplanted_scheme": 3,
}
MISS_COSTS = defaultdict(lambda: 0.6, workload=300, scale=300)  # One miss fails a load test.
FALSE_MATCH_COST = 0.4
# A shortfall from these costs 1 more. They leave a margin above the targets.
RECALL_GOAL, PRECISION_GOAL = 0.92, 0.83
WEIGHT_DECAY = 0.002
STEP_SIZES = np.geomspace(0.03, 0.002, 16)  # Longer rounds overshoot their stale feedback features.


class Example(NamedTuple):
    """One question, as a group of one query, and its expected matches by silo."""

    kind: QuestionKind
    passages: Passages
    features: np.ndarray
    is_expected: np.ndarray


class Rows(NamedTuple):
    """The best passage of each (example, silo) of one data set and kind of case."""

    features: np.ndarray  # [row, feature of each model]; zero for the other model.
    evidence: np.ndarray
    is_expected: np.ndarray
    example_indexes: np.ndarray
    weights: np.ndarray  # The members of a large ring count for less.


Key = tuple[str, str]  # A data set and a kind of case.
Examples = dict[Key, list[Example]]
Models = dict[QuestionKind, matching.Features]


def generate_datasets(data_directory: Path) -> Iterator[tuple[str, Dataset]]:
    """Yield the tuning data sets, and some again with other sizes, seeds and backgrounds."""

    def create_builder(*arguments: object, seed: int = 0) -> planted.CorpusBuilder:
        return planted.CorpusBuilder("tuning", *arguments, seed=seed)

    builders = catalog.list_datasets(data_directory, "tuning", 120, 300)
    yield from ((name, builders[name]()) for name in DATASET_WEIGHTS if name in builders)
    for size in (120, 2000), (120, 200), (3, 50), (6, 300):
        yield "workload", build_workload_dataset("tuning", *size, question_count=400)
    for seed, size in enumerate([(12, 300), (120, 30), (120, 1000)], 1):
        yield "schemes", planted.build_scheme_dataset(create_builder(*size))
        yield "complaints", catalog.build_complaint_dataset(data_directory, "tuning", size[0], seed)
        yield "styles", planted.build_scheme_dataset(create_builder(*size), scheme_list=STYLED)
        source = data_directory, "tuning", size[0], seed
        yield "styles-complaints", catalog.build_complaint_dataset(*source, STYLED)
    for seed in range(6):
        builder = create_builder(3 + seed, 20 if seed % 2 else 3, seed=seed)
        yield "small", planted.build_scheme_dataset(builder, 6)
        builder = create_builder(5 + 3 * seed, 30, seed=seed)
        yield "decoys", planted.build_scheme_dataset(builder, 6, has_decoys=True)
    among_complaints = 120, 50, public.load_complaints(data_directory)
    yield "variants", planted.build_variant_dataset(create_builder(*among_complaints))
    for name, build_dataset in (
        ("composites", planted.build_composite_dataset),
        ("reworded", planted.build_reworded_dataset),
    ):
        yield name, build_dataset(create_builder(*among_complaints))
        yield name, build_dataset(create_builder(120, 100, seed=2), 30)


def search_dataset(dataset: Dataset) -> list[SearchedBatch]:
    """Return the silos' replies to the cases of `dataset`."""
    return search_silos(dataset.silos, [case.question for case in dataset.cases]).batches


def add_examples(
    examples: Examples, name: str, cases: list[Case], batches: list[SearchedBatch]
) -> None:
    """Add the descriptions and narratives of the data set `name` to `examples`."""
    queries = [(batch, *item) for batch in batches for item in enumerate(batch.questions)]
    for case, ((_, _, plans, replies), query, question) in zip(cases, queries, strict=True):
        kind = classify_question(question)
        if kind in matching.COEFFICIENTS and case.kind in CASE_WEIGHTS:
            passages = read_passages(
                replies,
                [query],
                plans["term_offsets"][[query]],
                get_term_importances([question], kind),
                np.ones((len(replies), 1), bool),
                kind,
            )
            is_expected = np.isin(np.arange(len(replies)), list(case.expected_silos))
            example = Example(
                kind, passages, matching.compute_features(passages, kind), is_expected
            )
            examples.setdefault((name, case.kind), []).append(example)


def load_examples(data_directory: Path) -> Examples:
    """Return the examples of all tuning data sets."""
    names, datasets = zip(*generate_datasets(data_directory), strict=True)
    with get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        results = pool.map(search_dataset, datasets, chunksize=1)
    examples: Examples = {}
    large = build_workload_dataset("tuning", 120, 300, question_count=300)
    add_examples(examples, "scale", large.cases, search_large_silos(large, 5_700_000).batches)
    for name, dataset, batches in zip(names, datasets, results, strict=True):
        add_examples(examples, name, dataset.cases, batches)
    return examples


def select_rows(examples: list[Example], models: Models) -> Rows:
    """Return the passage of each silo that `models` rate highest."""
    parts = []
    for index, (kind, passages, features, is_expected) in enumerate(examples):
        features = matching.add_specificity(passages, features, kind, models[kind])
        evidence = matching.combine_features(passages, features, models[kind])[0]
        best = evidence.reshape(-1, TOP_K).argmax(axis=1) + np.arange(0, len(evidence), TOP_K)
        columns = np.hstack([features[0].T[best] * (other is kind) for other in models])
        indexes = np.full(len(best), index)
        weights = np.full(len(best), (is_expected.sum() + 3) ** -0.5)
        is_kept = is_expected | (evidence[best] > -12)
        parts.append(
            [part[is_kept] for part in (columns, evidence[best], is_expected, indexes, weights)]
        )
    return Rows(*map(np.concatenate, zip(*parts, strict=True)))


def compute_loss(
    key: Key, example_count: int, rows: Rows, probabilities: np.ndarray
) -> tuple[float, np.ndarray]:
    """Return the loss if `rows` match with `probabilities`, and its gradient in those."""
    weight = DATASET_WEIGHTS[key[0]] * CASE_WEIGHTS[key[1]]
    if not rows.is_expected.any():
        abstentions = np.exp(-np.bincount(rows.example_indexes, probabilities))
        weight /= example_count
        return weight * (1 - abstentions).sum(), weight * abstentions[rows.example_indexes]
    expected_weights = rows.weights * rows.is_expected
    correct, reported = expected_weights @ probabilities, rows.weights @ probabilities + 1e-9
    values = np.array([correct / expected_weights.sum(), correct / reported])
    costs = np.array([MISS_COSTS[key[0]], FALSE_MATCH_COST])
    shortfalls = ([RECALL_GOAL, PRECISION_GOAL] - values) / 0.02
    loss = costs @ (1 - values) + 0.02 * np.logaddexp(0, shortfalls).sum()
    recall_slope, precision_slope = -weight * (costs + _compute_sigmoid(shortfalls))
    gradient = recall_slope * expected_weights / expected_weights.sum()
    gradient += precision_slope * (expected_weights - values[1] * rows.weights) / reported
    return weight * loss, gradient


def _compute_sigmoid(values: np.ndarray) -> np.ndarray:
    return (1 + np.tanh(values / 2)) / 2


def fit_models(examples: Examples, omitted_features: tuple[str, ...] = ()) -> Models:
    """Return the result of projected RMSprop. Each round recomputes the feedback features."""
    models = matching.COEFFICIENTS
    signs = np.tile(matching.COEFFICIENT_SIGNS, len(models))
    is_used = np.tile(~np.isin(matching.Features._fields, omitted_features), len(models))
    momentum, variance = 0, 1e-3
    for step_size in STEP_SIZES:
        tables = {key: select_rows(examples[key], models) for key in examples}
        # The steps are taken in features that are standardized over the expected matches.
        matches = np.concatenate([rows.features[rows.is_expected] for rows in tables.values()])
        blocks = [block[block[:, 0] > 0] for block in np.hsplit(matches, len(models))]
        means = np.array([block.mean(axis=0) for block in blocks]) * np.abs(
            matching.COEFFICIENT_SIGNS
        )
        scales = np.where(signs, np.concatenate([block.std(axis=0) for block in blocks]) + 0.05, 1)
        transform = np.eye(len(signs))
        transform[signs == 0] -= (np.eye(len(models))[..., None] * means).reshape(len(models), -1)
        transform *= is_used / scales
        parameters = np.linalg.pinv(transform) @ np.ravel(list(models.values()))
        for _ in range(60):
            gradient = 2 * WEIGHT_DECAY * parameters * np.abs(signs)
            coefficients = (transform @ parameters).astype(np.float32)
            for key, rows in tables.items():
                probabilities = _compute_sigmoid(rows.features @ coefficients)
                slopes = compute_loss(key, len(examples[key]), rows, probabilities)[1]
                gradient += (
                    (slopes * probabilities * (1 - probabilities)) @ rows.features @ transform
                )
            momentum, variance = (
                0.8 * momentum + 0.2 * gradient,
                0.95 * variance + 0.05 * gradient**2,
            )
            parameters -= step_size * momentum / np.sqrt(variance)
            parameters[parameters * signs < 0] = 0
        values = (transform @ parameters).reshape(len(models), -1).tolist()
        models = dict(zip(models, map(matching.Features._make, values), strict=True))
    return {kind: model._make(np.round(model, 1).tolist()) for kind, model in models.items()}


def report_models(examples: Examples, models: Models) -> None:
    """Print the figures of `models`, as recall/precision or the share of questions with a match."""
    loss, figures = 0.0, defaultdict(list)
    for key, key_examples in sorted(examples.items()):
        rows = select_rows(key_examples, models)
        loss += compute_loss(key, len(key_examples), rows, _compute_sigmoid(rows.evidence))[0]
        is_match = rows.evidence >= 0
        figure = f"{len(set(rows.example_indexes[is_match])) / len(key_examples):.1%}"
        if rows.is_expected.any():
            recall, precision = is_match[rows.is_expected].mean(), rows.is_expected[is_match].mean()
            figure = f"{100 * recall:.4g}/{100 * precision:.0f}"
        figures[key[0]].append(f"{key[1]}={figure}")
    for name, values in figures.items():
        print(f"{name:11}", *values)
    print(f"{loss=:.3f}", *[f"{kind}: {tuple(model)}" for kind, model in models.items()], sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    examples = load_examples(parser.parse_args().data_directory)
    report_models(examples, fit_models(examples))


if __name__ == "__main__":
    main()
