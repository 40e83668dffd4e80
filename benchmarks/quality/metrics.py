"""Quality figures, computed only from what a client sees and from the source documents."""

import math
import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from statistics import fmean

import numpy as np

from benchmarks.quality.cases import ALL_KINDS, Case, Dataset, Observation
from benchmarks.quality.reference import rank_centrally
from fedanswer.common.protocol.document import Document
from fedanswer.member.disclosure import DEFAULT_RULES, disclose_document

# A target is a maximum for these figures, and a minimum for the others.
ERROR_FIGURES = ("any_match", "any_listed", "wrong_matches", "refused", "not_source_text")

Results = Sequence[tuple[Case, Observation]]


def compute_metrics(
    dataset: Dataset, observations: Sequence[Observation]
) -> dict[str, dict[str, float]]:
    """Return the figures of each kind of question in `dataset`, and those of all its excerpts."""
    results = defaultdict(list)
    for case, observation in zip(dataset.cases, observations, strict=True):
        results[case.kind].append((case, observation))
        if ALL_KINDS in dataset.targets:
            results[ALL_KINDS].append((case, observation))
    metrics = {}
    for kind in sorted(results):
        metrics[kind] = {"count": len(results[kind]), **_measure_kind(dataset, results[kind])}
        if refused_count := sum(bool(result.refusal_code) for _, result in results[kind]):
            metrics[kind]["refused"] = refused_count
    return metrics | {"excerpts": _measure_excerpts(dataset, observations)}


def find_missed_targets(figures: Mapping[str, float], targets: Mapping[str, float]) -> list[str]:
    """Return the names of the `figures` that miss their `targets`."""
    return [
        name
        for name, bound in targets.items()
        if (figures[name] > bound if name in ERROR_FIGURES else figures[name] < bound)
    ]


def is_right_answer(case: Case, result: Observation) -> bool:
    """Return whether `result` lists every holder, and has no other member as a full match."""
    allowed_silos = case.expected_silos | case.ignored_silos
    is_complete = case.expected_silos <= result.listed_silos and not result.refusal_code
    return is_complete and result.matching_silos <= allowed_silos


def _measure_kind(dataset: Dataset, results: Results) -> dict[str, float]:
    if any(case.expected_parties for case, _ in results):
        return {"searched_parties": _measure_parties(results)}
    if any(case.expected_answers for case, _ in results):
        return {f"answer_in_first_{count}": _measure_reading(results, count) for count in (1, 3)}
    if any(case.relevant_ids for case, _ in results):
        return _measure_ranking(dataset, results)
    return _measure_members(results)


def _measure_members(results: Results) -> dict[str, float]:
    """Return figures over (question, member) pairs. "Listed" includes possible matches."""
    expected, matched, listed, wrongly_matched, wrongly_listed = np.array(
        [
            (
                len(case.expected_silos),
                len(case.expected_silos & result.matching_silos),
                len(case.expected_silos & result.listed_silos),
                len(result.matching_silos - case.expected_silos - case.ignored_silos),
                len(result.listed_silos - case.expected_silos - case.ignored_silos),
            )
            for case, result in results
        ]
    ).T
    if not expected.any():
        return {
            "any_match": np.mean(wrongly_matched > 0),
            "any_listed": np.mean(wrongly_listed > 0),
            "wrong_matches": wrongly_matched.mean(),
        }
    return {
        "recall": matched.sum() / expected.sum(),
        "precision": matched.sum() / max(matched.sum() + wrongly_matched.sum(), 1),
        "listed_recall": listed.sum() / expected.sum(),
        "listed_precision": listed.sum() / max(listed.sum() + wrongly_listed.sum(), 1),
        "right_answers": fmean(is_right_answer(*result) for result in results),
        "wrong_matches": wrongly_matched.mean(),
    }


def _measure_parties(results: Results) -> float:
    """Return the share of expected parties whose words are all in one subject's label."""

    def split_words(text: str) -> set[str]:
        return set(re.findall(r"\w+", text.casefold()))

    return fmean(
        any(split_words(party) <= split_words(subject.label) for subject in result.query.subjects)
        for case, result in results
        for party in case.expected_parties
    )


def _get_excerpts(observation: Observation) -> list[str]:
    return [citation.excerpt for citation in observation.citations if citation.excerpt]


def _measure_reading(results: Results, excerpt_count: int) -> float:
    return fmean(
        any(
            answer in excerpt
            for answer in case.expected_answers
            for excerpt in _get_excerpts(result)[:excerpt_count]
        )
        for case, result in results
    )


def _measure_ranking(dataset: Dataset, results: Results) -> dict[str, float]:
    ndcg = fmean(
        compute_ndcg([citation.document_id for citation in result.citations], case)
        for case, result in results
    )
    cases = [case for case, _ in results]
    documents = [document for silo in dataset.silos for document in silo]
    rankings = rank_centrally(documents, [case.question for case in cases])
    central_ndcg = fmean(map(compute_ndcg, rankings, cases))
    return {"ndcg": ndcg, "central_ndcg": central_ndcg, "ratio": ndcg / central_ndcg}


def compute_ndcg(document_ids: Sequence[str], case: Case) -> float:
    """Return nDCG@10 of the ranking `document_ids`, with binary relevance."""
    discounts = [1 / math.log2(rank + 2) for rank in range(10)]
    ranking = zip(discounts, dict.fromkeys(document_ids), strict=False)
    gain = sum(discount for discount, document_id in ranking if document_id in case.relevant_ids)
    return gain / sum(discounts[: len(case.relevant_ids)])


def _measure_excerpts(dataset: Dataset, observations: Sequence[Observation]) -> dict[str, float]:
    sources = [{document.id: document for document in silo} for silo in dataset.silos]
    count = altered_count = 0
    for observation in observations:
        for silo_index, document_id, excerpt in observation.citations:
            if excerpt is not None:
                count += 1
                altered_count += not is_source_text(excerpt, sources[silo_index][document_id])
    return {"count": count, "not_source_text": altered_count}


def is_source_text(excerpt: str, source: Document) -> bool:
    """Return whether each part of `excerpt` is a span of the disclosed text of `source`."""
    disclosed = disclose_document(source, DEFAULT_RULES)
    text = disclosed.text
    for value in disclosed.masked_values:
        if value.own_terms:  # The asker may have supplied it.
            mask = disclosed.text[value.start : value.end]
            excerpt, text = (each.replace(value.spelling, mask) for each in (excerpt, text))
    return all(part.strip() in text for part in excerpt.split("\u2026"))
