"""Answers composed from the replies of real indexes."""

from typing import NamedTuple

import msgspec

from benchmarks.quality.in_process import search_silos
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.findings import Findings, expand_findings, get_findings_size_limit
from fedanswer.enclave.answering.compose import compose_findings

ROUTINE_NOTE = "The member updated a mailing address at the branch."


class ExpandedAnswer(NamedTuple):
    text: str
    matches: list
    citations: list

    @property
    def silos(self):
        return {match.silo for match in self.matches}

    @property
    def excerpts(self):
        return [citation.excerpt for citation in self.citations if citation.excerpt is not None]


def search_texts(silos, *questions):
    documents = [[Document(str(index), text) for index, text in enumerate(silo)] for silo in silos]
    (batch,) = search_silos(documents, questions).batches
    return batch


def compose_answers(batch, outcomes=None, **options):
    """Return the answers that bank-0 gets, after checking what must hold for every answer."""
    names = [f"bank-{index}" for index in range(len(batch.replies))]
    contacts = [f"fraud@{name}.example" for name in names]
    outcomes = batch.replies["outcomes"] if outcomes is None else outcomes
    results = compose_findings(*batch, outcomes, names, [0] * len(batch.questions), **options)
    answers = []
    for question, findings in zip(batch.questions, results, strict=True):
        encoded = msgspec.msgpack.encode(findings)
        assert len(encoded) <= get_findings_size_limit(
            names, batch.shape.top_k, question.plan.term_capacity
        )
        answer = ExpandedAnswer(
            *expand_findings(msgspec.msgpack.decode(encoded, type=Findings), names, contacts)
        )
        assert sorted(
            (number, match.silo) for match in answer.matches for number in match.citations
        ) == [(citation.number, citation.silo) for citation in answer.citations]
        answers.append(answer)
    return answers


def ask_question(silos, question):
    return compose_answers(search_texts(silos, question))[0]
