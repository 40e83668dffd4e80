"""Quality figures, computed only from what a client sees and from the source documents."""

import math
import re
from collections import defaultdict
from collections.abc import Sequence
from statistics import fmean

import numpy as np

from benchmarks.quality.cases import Case, CaseKind, Dataset, Observation
from benchmarks.quality.reference import rank_centrally

_MASKED_RUN = re.compile(r"(?:\\\*|•)+")
_UNANSWERABLE_KINDS = (
    "absent_identifier",
    "absent_keywords",
    "claim",
    "near_miss",
    "trivia",
    "unanswerable",
    "unplanted_scheme",
)

Results = Sequence[tuple[Case, Observation]]


def compute_metrics(
    dataset: Dataset, observations: Sequence[Observation]
) -> dict[str, dict[str, float]]:
    """Return the figures of each kind of question in `dataset`, and those of all its excerpts."""
    results: dict[CaseKind, list[tuple[Case, Observation]]] = defaultdict(list)
    for case, observation in zip(dataset.cases, observations, strict=True):
        results[case.kind].append((case, observation))
    metrics: dict[str, dict[str, float]] = {
        kind: {"count": len(results[kind]), **_measure_kind(dataset, kind, results[kind])}
        for kind in sorted(results)
    }
    return metrics | {"excerpts": _measure_excerpts(dataset, observations)}


def _measure_kind(dataset: Dataset, kind: CaseKind, results: Results) -> dict[str, float]:
    match kind:
        case _ if kind in _UNANSWERABLE_KINDS:
            return {"any_match": fmean(bool(result.matching_silos) for _, result in results)}
        case "ranking":
            return _measure_ranking(dataset, results)
        case "reading":
            return {
                f"answer_in_first_{count}": _measure_reading(results, count) for count in (1, 3)
            }
        case "keywords":
            return {"mean_excerpts": fmean(len(_get_excerpts(result)) for _, result in results)}
        case _:
            return _measure_members(results)


def _measure_members(results: Results) -> dict[str, float]:
    """Return recall and precision over all (question, member) pairs, and their question means."""
    correct, expected, reported = np.array(
        [
            (
                len(case.expected_silos & result.matching_silos),
                len(case.expected_silos),
                len(result.matching_silos),
            )
            for case, result in results
        ]
    ).T
    return {
        "recall": correct.sum() / expected.sum(),
        "precision": correct.sum() / max(reported.sum(), 1),
        "mean_recall": np.mean(correct / expected),
        "mean_precision": np.sum(correct / reported.clip(1)) / max(np.count_nonzero(reported), 1),
    }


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
                altered_count += not is_source_text(excerpt, sources[silo_index][document_id].text)
    return {"count": count, "not_source_text": altered_count}


def is_source_text(excerpt: str, source: str) -> bool:
    """Return whether `excerpt` is a span of `source`, where a mask may stand for digits."""
    if excerpt in source:
        return True
    return re.search(_MASKED_RUN.sub("[-0-9 .*•]+", re.escape(excerpt)), source) is not None
