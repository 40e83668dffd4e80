"""Answers composed from the replies of real indexes."""

from benchmarks.quality.in_process import search_silos
from fedanswer.common.protocol.document import Document
from fedanswer.member.answers.expansion import expand_answer
from tests.answers.replies import get_chain, save_findings

ROUTINE_NOTE = "The member updated a mailing address at the branch."


def search_texts(silos, *questions, has_word_vectors=False):
    documents = [[Document(str(index), text) for index, text in enumerate(silo)] for silo in silos]
    (batch,) = search_silos(documents, questions, has_word_vectors).batches
    return batch


def compose_answers(batch):
    """Return the answers that bank-0 gets."""
    columns = batch.queries, batch.compose_findings(), batch.replies["outcomes"].T
    return [
        expand_answer(saved, get_chain(len(batch.replies)))
        for saved in map(save_findings, *columns)
    ]


def ask_question(silos, question, has_word_vectors=False):
    return compose_answers(search_texts(silos, question, has_word_vectors=has_word_vectors))[0]


def get_grades(answer):
    """Return "match" or "possible" by the index of each listed silo."""
    roster = sorted(answer.contributed + answer.missed_deadline + answer.excluded)
    return {
        roster.index(match.silo): "possible" if match.is_partial else "match"
        for match in answer.matches
    }


def get_matching_silos(answer):
    return {silo for silo, grade in get_grades(answer).items() if grade == "match"}
