"""Composition of the findings of a batch of queries from the silos' replies."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.findings import FINDINGS_VERSION, Findings, get_label_budget
from fedanswer.common.protocol.search import BatchShape, Records
from fedanswer.enclave.answering.answerer import Answerer, Evidence, ExtractiveAnswerer
from fedanswer.enclave.answering.citations import list_citations
from fedanswer.enclave.answering.quotations import select_quotations
from fedanswer.enclave.answering.scoring import score_batch
from fedanswer.member.text.planning import PlannedQuestion

DEFAULT_ANSWERER = ExtractiveAnswerer()


def compose_findings(
    questions: Sequence[PlannedQuestion],
    shape: BatchShape,
    plans: Records,
    replies: Records,
    outcomes: NDArray[np.uint8],
    silo_names: Sequence[str],
    asker_indexes: Sequence[int],
    answerer: Answerer = DEFAULT_ANSWERER,
) -> list[Findings]:
    """Return the findings of each question, whatever bytes `replies` holds, without modifying it.

    `replies` has one row per roster silo, and only the cells of `outcomes[silo, query]` that are
    CONTRIBUTED are used. A question's findings do not depend on the rest of its batch.
    """
    is_contributed = outcomes == Outcome.CONTRIBUTED.value
    is_excluded = outcomes == Outcome.EXCLUDED.value
    excluded_silos = _list_silos(is_excluded)
    missed_silos = _list_silos(~(is_contributed | is_excluded))
    texts, findings = replies["texts"], {}
    for group in score_batch(questions, plans, replies, is_contributed):
        for query, citations in zip(group.queries, list_citations(replies, group), strict=True):
            quotations, excerpts = select_quotations(texts[:, query], citations)
            full_silos = group.full_match_silos.get(query)
            evidence = Evidence(
                silo_names=silo_names,
                asker_silo=asker_indexes[query],
                question=questions[query].text,
                missed_silos=missed_silos[query],
                excluded_silos=excluded_silos[query],
                citation_silos=citations.silos,
                full_match_silos=full_silos,
                quotations=quotations,
                identifier_labels=_truncate_labels(questions[query]),
                identifier_holders=group.identifier_holders.get(query, []),
            )
            findings[query] = Findings(
                version=FINDINGS_VERSION,
                segments=answerer.write_text(evidence),
                citation_silos=citations.silos,
                references=citations.references,
                excerpts=excerpts,
                identifier_labels=evidence.identifier_labels,
                identifier_holders=evidence.identifier_holders,
                full_match_silos=None if full_silos is None else sorted(full_silos),
            )
    return [findings[query] for query in range(shape.query_count)]


def _list_silos(is_included: NDArray[np.bool_]) -> list[list[int]]:
    """Return the silos of each query for which `is_included[silo, query]` is true."""
    return [row.nonzero()[0].tolist() for row in is_included.T]


def _truncate_labels(question: PlannedQuestion) -> list[str]:
    """Return the identifier labels, shortened if they exceed their budget in the record."""
    labels = [label.encode() for label in question.identifier_labels]
    budget = get_label_budget(question.plan.term_capacity) if labels else 0
    if sum(map(len, labels)) <= budget:
        return list(question.identifier_labels)
    limit = budget // len(labels)
    return [
        (label if len(label) <= limit else label[: limit - 3] + b"...").decode(errors="ignore")
        for label in labels
    ]
