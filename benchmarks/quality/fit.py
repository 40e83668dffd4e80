"""Fit the pattern model to the tuning split, and rewrite the enclave's `parameters.py`."""

import argparse
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.quality.cases import Case, Dataset, Options, Split
from benchmarks.quality.in_process import SearchedBatch, read_questions, search_silos
from benchmarks.quality.patterns import list_datasets
from benchmarks.quality.training import Examples, format_model, train_model
from fedanswer.common.protocol.query import Query
from fedanswer.enclave.answering import parameters
from fedanswer.enclave.answering.features import Features
from fedanswer.enclave.answering.model import stack_inputs
from fedanswer.enclave.answering.patterns import group_passages


class TuningSet(NamedTuple):
    """A data set of `patterns.py` at one size. Its seed is its index in TUNING_SETS."""

    name: str
    silo_count: int
    documents_per_silo: int
    weight: float


# Each kind of data occurs at several sizes, so that the model cannot recognize it by its size.
TUNING_SETS = [
    TuningSet(name, *size)
    for name, sizes in {
        "intents": [(120, 500, 4), (120, 4000, 1), (24, 0, 0.7)],
        "rare-intents": [(120, 500, 0.7)],
        "complaints": [*[(120, 500, 0.7)] * 3, (120, 60, 0.5), (40, 200, 0.5), (12, 50, 0.5)],
        "schemes": [(120, 500, 0.7), (120, 50, 0.7), (12, 20, 0.5), (3, 0, 0.5)],
        "few-schemes": [(3, 0, 0.04), (5, 1, 0.04), (8, 10, 0.04)] * 12,
        "composites": [(120, 500, 0.5)] * 3 + [(120, 50, 0.3), (60, 200, 0.3), (12, 20, 0.3)],
        "reworded": [(120, 500, 0.7)] * 4 + [(40, 50, 0.5)],
        "variants": [(120, 500, 1), (120, 500, 1), (120, 50, 0.4), (20, 10, 0.2)],
        "paraphrased": [(120, 200, 0.7), (30, 10, 0.4)],
        "workload": [(60, 1000, 0.3), (12, 200, 0.2)],
        "retellings": [(120, 0, 0.5)],
        "off-topic": [(120, 0, 1)],
        "robocalls": [(120, 0, 0.7)],
        "topics": [(120, 0, 0.3)],
        "scifact-random": [(120, 0, 1)],
        "xquad": [(120, 0, 0.3)],
    }.items()
    for size in sizes
]
# By kind of case: the cost of missing a holder, and that of naming another member, each as a match
# and as a possible match. Kinds that no matcher of words can answer well cost less.
COSTS = {
    "intent": ((1, 2), (1.15, 0.7)),
    "pattern": ((5, 8), (1.5, 0.15)),
    "short_pattern": ((0.8, 3), (0.3, 0.05)),
    "loose_pattern": ((0.1, 2.5), (0.1, 0.03)),
    "narrative": ((1, 1.3), (0.3, 0.07)),
    "scattered_narrative": ((0.3, 0.3), (0.1, 0.02)),
    "absent_intent": ((0, 0), (0.02, 0.005)),
    "unplanted_scheme": ((0, 0), (0.15, 0.01)),
    "near_miss": ((0, 0), (1, 0)),
    **dict.fromkeys(("absent_keywords", "claim", "trivia", "unanswerable"), ((0, 0), (3, 0.03))),
    # A text that bears on a question need not state it, so it is only expected as a lead.
    "ranking": ((0, 14), (0.02, 0.001)),
    "reading": ((0, 30), (0.02, 0.001)),
}
# A record that shares a part of the scheme is a useful lead.
_SHARED_PART_COSTS = {"pattern": ((4, 1), (3.2, 0.005)), "narrative": ((0.3, 0.3), (0.15, 0.001))}
SET_COSTS = {
    **dict.fromkeys(("composites", "variants"), _SHARED_PART_COSTS),
    "reworded": _SHARED_PART_COSTS | {"pattern": ((7, 2), (2.5, 0.005))},
    "paraphrased": {"pattern": ((1, 1), (0.4, 0.005)), "near_miss": ((0, 0), (0.05, 0))},
    "workload": dict.fromkeys(("pattern", "narrative"), ((1, 10), (1, 0.5))),
}
# Of the other members, these closest ones are all used, and every SAMPLING_STEP-th of the rest.
HARD_NEGATIVE_COUNT = 20
SAMPLING_STEP = 8


def build_tuning_set(data_directory: Path, index: int, split: Split = "tuning") -> Dataset:
    """Return TUNING_SETS[index] with only its patterns, as queries whose holders are known."""
    name, *size, _ = TUNING_SETS[index]
    dataset = list_datasets(Options(data_directory, split, *size), seed=index)[name]()
    silo_indexes = {item.id: index for index, silo in enumerate(dataset.silos) for item in silo}
    cases = [
        case._replace(
            question=replace(query, subjects=[], since=None, until=None),
            expected_silos=case.expected_silos | set(map(silo_indexes.get, case.relevant_ids)),
        )
        for case, query in zip(dataset.cases, read_questions(dataset), strict=True)
        if case.kind in COSTS and isinstance(query, Query)
        if query.pattern and not query.is_ranking_only
    ]
    return dataset._replace(cases=cases)


def create_examples(
    tuning_set: TuningSet, cases: Sequence[Case], batches: Sequence[SearchedBatch]
) -> Examples:
    """Return one example for each sampled pair of a question and a member."""
    inputs_by_case = []
    for queries, plans, replies, _ in batches:
        rows = {}
        for group, _ in group_passages(queries, plans, replies, replies["outcomes"] > 0):
            inputs = stack_inputs(group.compute_features())
            rows |= zip(
                group.query_indexes,
                inputs.reshape(*inputs.shape[:2], len(replies), -1),
                strict=True,
            )
        inputs_by_case += [rows[index] for index in range(len(queries))]

    # The holders of each kind weigh 1 in all, and a large ring does not outweigh the small ones.
    scales = [(5 + len(case.expected_silos)) ** -0.5 for case in cases]
    totals: Counter[str] = Counter()
    for case, scale in zip(cases, scales, strict=True):
        totals[case.kind] += scale * max(len(case.expected_silos), 1)
    examples = []
    for case, scale, inputs in zip(cases, scales, inputs_by_case, strict=True):
        is_covered = Features(*inputs[1:]).coverage > 0
        coverages = Features(*inputs[1:]).coverage.max(axis=1)
        labels = np.isin(np.arange(len(coverages)), list(case.expected_silos))
        counts = np.ones(len(labels))
        others = np.argsort(-(coverages + 2 * labels))[labels.sum() + HARD_NEGATIVE_COUNT :]
        counts[others] = 0
        counts[others[SAMPLING_STEP // 2 :: SAMPLING_STEP]] = SAMPLING_STEP
        counts *= tuning_set.weight * scale / totals[case.kind]
        costs = np.where(labels[:, None], *(COSTS | SET_COSTS.get(tuning_set.name, {}))[case.kind])
        columns = inputs.transpose(1, 2, 0), is_covered, labels, counts[:, None] * costs
        examples.append([column[counts * coverages > 0] for column in columns])
    return Examples(*map(np.concatenate, zip(*examples, strict=True)))


def collect_examples(data_directory: Path, has_word_vectors: bool, index: int) -> Examples:
    silos, cases, *_ = build_tuning_set(data_directory, index)
    results = search_silos(silos, [case.question for case in cases], has_word_vectors)
    return create_examples(TUNING_SETS[index], cases, results.batches)


def write_parameters(tables: Sequence[str]) -> None:
    """Replace the tables with and without word vectors, and keep the module's docstring."""
    names = "WITH_WORD_VECTORS", "WITHOUT_WORD_VECTORS"
    assignments = [f'{name} = """\n{table}\n"""' for name, table in zip(names, tables, strict=True)]
    content = "\n\n".join([f'"""{parameters.__doc__}"""', *assignments])
    Path(parameters.__file__).write_text(f"# ruff: noqa: E501\n{content}\n")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.quality.fit", description=__doc__)
    parser.add_argument("data_directory", type=Path, help="public corpora; see docs/quality.md")
    parser.add_argument("--process-count", type=int, default=4)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.process_count) as pool:
        models = []
        for has_word_vectors in (True, False):
            collect = partial(collect_examples, options.data_directory, has_word_vectors)
            columns = zip(*pool.map(collect, range(len(TUNING_SETS))), strict=True)
            models.append(pool.submit(train_model, Examples(*map(np.concatenate, columns))))
        write_parameters([format_model(model.result()) for model in models])


if __name__ == "__main__":
    main()
