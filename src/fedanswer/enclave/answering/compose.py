"""Composition of the findings of a batch of queries from the silos' replies."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedanswer.enclave.answering.answerer import Answerer, Evidence, ExtractiveAnswerer
from fedanswer.enclave.answering.excerpts import select_excerpts
from fedanswer.enclave.answering.scoring import rank_passages, score_batch
from fedanswer.protocol.answer import Outcome
from fedanswer.protocol.findings import FINDINGS_VERSION, Findings, get_label_budget
from fedanswer.protocol.search import BatchShape, Records
from fedanswer.text.planning import PlannedQuestion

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
    is_excluded = np.equal(outcomes.T, Outcome.EXCLUDED.value)
    is_missed = ~(is_contributed.T | is_excluded)
    findings = []
    for query, result in enumerate(score_batch(questions, plans, replies, is_contributed)):
        passages = rank_passages(result.scores, result.is_cited)
        silos, slots = np.divmod(passages, shape.top_k)
        quotations, excerpts = select_excerpts(replies, query, result, passages)
        evidence = Evidence(
            silo_names=silo_names,
            asker_silo=asker_indexes[query],
            question=questions[query].text,
            missed_silos=is_missed[query].nonzero()[0].tolist(),
            excluded_silos=is_excluded[query].nonzero()[0].tolist(),
            citation_silos=silos,
            has_partial_matches=result.has_partial_matches,
            quotations=quotations,
            identifier_labels=_truncate_labels(questions[query]),
            is_held=result.is_held,
        )
        findings.append(
            Findings(
                version=FINDINGS_VERSION,
                segments=answerer.write_text(evidence),
                citation_silos=silos.tolist(),
                references=replies["references"][silos, query, slots].tobytes(),
                excerpts=excerpts,
                identifier_labels=evidence.identifier_labels,
                identifier_holders=[
                    np.packbits(row, bitorder="little").tobytes() for row in result.is_held
                ],
            )
        )
    return findings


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
