"""Searches the tuning sets, and turns their replies into the pattern models' examples."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.quality.cases import Case, Dataset, Options
from benchmarks.quality.in_process import TOP_K, SearchedBatch, read_questions, search_silos
from benchmarks.quality.labelled import list_datasets as list_labelled_datasets
from benchmarks.quality.one_style import add_filler
from benchmarks.quality.pattern_sizes import (
    PATTERN_DIRECTORY,
    Pattern,
    load_filler,
    load_patterns,
    search_pattern_sets,
)
from benchmarks.quality.patterns import TUNING_PATTERN_SETS, list_datasets
from benchmarks.quality.scale import add_statistics, search_large_silos
from benchmarks.quality.training import Examples, join_examples
from benchmarks.quality.tuning_sets import (
    COSTS,
    CUE_COSTS,
    CUE_WEIGHTS,
    DESCRIPTION_KINDS,
    DESCRIPTION_SHARE,
    PATTERN_SET_WEIGHTS,
    SET_COSTS,
    TUNING_SETS,
    TuningSet,
)
from benchmarks.reply_records import read_cells
from fedanswer.common.protocol.query import Query
from fedanswer.enclave.answering.features import Features
from fedanswer.enclave.answering.model import OUTPUT_COUNT, stack_inputs
from fedanswer.enclave.answering.patterns import group_passages

VECTOR_MODES = (True, False)
# Of the other members, these closest ones are all used, and every SAMPLING_STEP-th of the rest.
HARD_NEGATIVE_COUNT = 20
SAMPLING_STEP = 8
# Beyond so many members, a wrong possible match costs more, by the root of their number.
SMALL_SILO_COUNT = 12


class SearchedSet(NamedTuple):
    """Cases, and their batches in one of VECTOR_MODES. `source` names the labelled texts."""

    tuning_set: TuningSet
    source: str
    has_word_vectors: bool
    cases: Sequence[Case]
    batches: Sequence[SearchedBatch]


def _build_dataset(data_directory: Path, index: int) -> Dataset:
    """Return TUNING_SETS[index] with only its patterns, as queries whose holders are known."""
    name, *size = TUNING_SETS[index][:3]
    options = Options(data_directory, "tuning", *size)
    dataset = (list_datasets(options, index) | list_labelled_datasets(options))[name]()
    is_labelled = name in list_labelled_datasets(options)
    silo_indexes = {item.id: index for index, silo in enumerate(dataset.silos) for item in silo}
    cases = [
        case._replace(
            kind="question" if is_labelled else case.kind,
            question=replace(query, subjects=[], since=None, until=None),
            expected_silos=case.expected_silos | set(map(silo_indexes.get, case.relevant_ids)),
        )
        for case, query in zip(dataset.cases, read_questions(dataset), strict=True)
        if isinstance(query, Query) and (not query.subjects if is_labelled else case.kind in COSTS)
        if query.pattern and not query.is_ranking_only
    ]
    return dataset._replace(cases=cases)


def create_examples(searched: SearchedSet) -> Examples:
    """Return one example for each sampled pair of a question and a member."""
    tuning_set, _, _, cases, batches = searched
    inputs_by_case, all_queries = [], [query for batch in batches for query in batch.queries]
    for queries, plans, replies, _ in batches:
        rows = {}
        for indexes, group in group_passages(queries, plans.plans, read_cells(plans, replies)):
            inputs = stack_inputs(group.compute_features())
            inputs = inputs.reshape(*inputs.shape[:2], TOP_K, -1).swapaxes(2, 3)
            rows |= zip(indexes, inputs, strict=True)
        inputs_by_case += map(rows.get, range(len(queries)))

    # The holders of each kind weigh 1 in all, and a large ring does not outweigh the small ones.
    scales = [(5 + len(case.expected_silos)) ** -0.5 for case in cases]
    totals: Counter[str] = Counter()
    for case, scale in zip(cases, scales, strict=True):
        totals[case.kind] += scale * max(len(case.expected_silos), 1)
    examples, set_costs = [], SET_COSTS.get(tuning_set.name, {})
    for case, query, scale, inputs in zip(cases, all_queries, scales, inputs_by_case, strict=True):
        if inputs is None:  # The question has no pattern.
            continue
        features = Features(*inputs[1:])
        coverages = np.tanh(features.coverage + features.cue_surprisal + features.tag_surprisal)
        is_covered, coverages = coverages > 0, coverages.max(axis=1)
        labels = np.isin(np.arange(len(coverages)), list(case.expected_silos))
        counts = np.ones(len(labels))
        others = np.argsort(-(coverages + 2 * labels))[labels.sum() + HARD_NEGATIVE_COUNT :]
        counts[others] = 0
        counts[others[SAMPLING_STEP // 2 :: SAMPLING_STEP]] = SAMPLING_STEP
        counts[list(case.ignored_silos)] = 0
        counts *= tuning_set.weight * scale / totals[case.kind]
        kind_costs = COSTS | (CUE_COSTS if query.cues else {}) | set_costs
        costs = np.where(labels[:, None], *np.array(kind_costs[case.kind], float))
        costs[~labels, 1] *= max(len(labels) / SMALL_SILO_COUNT, 1) ** 0.5
        if query.cues:
            counts *= CUE_WEIGHTS.get(tuning_set.name, 1)
        shares = (0, 1) if query.cues else (1, DESCRIPTION_SHARE * (case.kind in DESCRIPTION_KINDS))
        targets = np.tile(labels[:, None], OUTPUT_COUNT).astype(np.float32)
        columns = inputs.transpose(1, 2, 0), is_covered, targets, counts[:, None] * costs
        examples.append(
            Examples(*columns, np.tile(shares, (len(labels), 1))).select_rows(
                counts * coverages > 0
            )
        )
    return join_examples(examples)


def _label_replies(
    patterns: Sequence[Pattern], batch: SearchedBatch, texts: dict[bytes, str]
) -> list[Case]:
    """Return the cases of `patterns`, and leave a holder only the terms of its true record."""
    cases = []
    for index, pattern in enumerate(patterns):
        references = batch.replies["references"][:, index]
        is_true, is_ignored = (
            np.array([[texts.get(bytes(each)) in group for each in row] for row in references])
            for group in (pattern.records, pattern.ignored)
        )
        holders = np.flatnonzero(is_true.any(axis=1))
        terms = slice(*batch.plans.term_offsets[index : index + 2])
        batch.replies["tag_scores"][holders, index] *= is_true[holders]
        for name in ("term_frequencies", "term_similarities"):
            batch.replies[name][holders, :, terms] *= is_true[holders, :, None]
        ignored = frozenset(np.flatnonzero(is_ignored.any(axis=1) > is_true.any(axis=1)).tolist())
        expected = frozenset(holders.tolist())
        cases.append(Case("typology", pattern.question, expected, ignored_silos=ignored))
    return cases


def _search_patterns(data_directory: Path, tuning_set: TuningSet) -> list[SearchedSet]:
    """Search the files of `data/patterns` among complaints, or without those among each other."""
    sets = [load_patterns(PATTERN_DIRECTORY / f"{name}.json") for name in TUNING_PATTERN_SETS]
    member_count, passage_count = tuning_set[1:3]
    if passage_count:
        groups = [(sets, load_filler(data_directory))]
    else:
        mixed_sets = [add_filler(patterns, [], TUNING_PATTERN_SETS) for patterns in sets]
        groups = [([patterns], filler) for patterns, filler in mixed_sets]
    results, names = [], iter(TUNING_PATTERN_SETS)
    for group, filler in groups:
        size = member_count, passage_count or len(filler) // member_count
        batch_lists, texts = search_pattern_sets(group, filler, *size, VECTOR_MODES)
        for patterns, batches, name in zip(group, batch_lists, names, strict=False):
            weighted = tuning_set._replace(weight=tuning_set.weight * PATTERN_SET_WEIGHTS[name])
            for batch in batches:
                cases = _label_replies(patterns, batch, texts)
                results.append(SearchedSet(weighted, name, batch.has_word_vectors, cases, [batch]))
    return results


def search_tuning_set(data_directory: Path, index: int) -> list[SearchedSet]:
    """Return the replies to TUNING_SETS[index], for each of VECTOR_MODES."""
    tuning_set = TUNING_SETS[index]
    if tuning_set.name == "patterns":
        return _search_patterns(data_directory, tuning_set)
    if tuning_set.name == "large-workload":
        size = tuning_set[1:3]
        dataset, results = search_large_silos(data_directory, "tuning", *size, VECTOR_MODES)
    else:
        dataset = _build_dataset(data_directory, index)
        questions = [case.question for case in dataset.cases]
        results = search_silos(dataset.silos, questions, VECTOR_MODES)
    for batch in results.batches:
        add_statistics(batch.replies, batch.replies, tuning_set.added_copy_count)
    source = tuning_set.name
    if "typologies" in source:
        source = TUNING_PATTERN_SETS[index % len(TUNING_PATTERN_SETS)]
    batches = {m: [b for b in results.batches if b.has_word_vectors == m] for m in VECTOR_MODES}
    return [SearchedSet(tuning_set, source, m, dataset.cases, batches[m]) for m in VECTOR_MODES]
