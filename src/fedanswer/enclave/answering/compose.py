"""Composition of the findings of a batch of queries from the silos' replies."""

from __future__ import annotations

from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from fedanswer.enclave.answering.answerer import Answerer, Evidence, ExtractiveAnswerer
from fedanswer.enclave.answering.excerpts import select_quotations
from fedanswer.enclave.answering.scoring import score_batch
from fedanswer.protocol.answer import Outcome
from fedanswer.protocol.findings import FINDINGS_VERSION, Findings, get_label_budget
from fedanswer.protocol.search import BatchShape, PassageKind, Records

if TYPE_CHECKING:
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
    """Return the findings of each question. `replies` is untrusted and is not modified."""
    is_contributed = outcomes == Outcome.CONTRIBUTED
    kinds = replies["kinds"]
    is_real = (kinds == PassageKind.EXCERPT) | (kinds == PassageKind.MATCH_ONLY)
    is_real &= is_contributed[:, :, None]
    batch = score_batch(plans, replies, is_contributed, is_real)
    results = []
    for query, question in enumerate(questions):
        is_match, holders, labels = batch.is_match[:, query], [], []
        if count := len(question.plan.identifiers):
            bits = replies["passage_identifiers"][:, query] & np.uint64(2**count - 1)
            is_match = is_real[:, query] & (bits != 0)
            held = replies["held_identifiers"][:, query] * is_match.any(1) | np.bitwise_or.reduce(
                bits * is_match, 1
            )
            holders = [np.flatnonzero(held >> index & 1).tolist() for index in range(count)]
            limit = get_label_budget(question.plan.term_capacity) // count
            labels = [
                label.encode()[:limit].decode(errors="ignore")
                for label in question.identifier_labels
            ]
        silos, slots = np.nonzero(is_match)
        order = np.argsort(-batch.scores[silos, query, slots], kind="stable")
        silos, slots = silos[order], slots[order]
        quotations = select_quotations(replies, query, silos, slots)
        is_excluded = outcomes[:, query] == Outcome.EXCLUDED
        evidence = Evidence(
            silo_names,
            asker_indexes[query],
            np.flatnonzero(~is_contributed[:, query] & ~is_excluded).tolist(),
            np.flatnonzero(is_excluded).tolist(),
            silos.tolist(),
            quotations,
            labels,
            holders,
        )
        results.append(
            Findings(
                FINDINGS_VERSION,
                answerer.write_text(evidence),
                evidence.citation_silos,
                replies["references"][silos, query, slots].tobytes(),
                {q.citation_numbers[0]: q.text for q in quotations},
                labels,
                holders,
            )
        )
    return results
