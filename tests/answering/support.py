"""Answers composed from the replies of real indexes."""

from datetime import UTC, date, datetime, time

from benchmarks.quality.in_process import search_silos
from benchmarks.reply_records import create_table
from fedanswer.common.protocol.document import Document
from fedanswer.enclave.answering.compose import compose_findings
from fedanswer.member.answers.expansion import expand_answer
from tests.answers.replies import get_chain, save_findings
from tests.query.support import parse_text

ROUTINE_NOTE = "The member updated a mailing address at the branch."


def search_texts(silos, *questions, has_word_vectors=False):
    documents = [[Document(str(index), text) for index, text in enumerate(silo)] for silo in silos]
    (batch,) = search_silos(documents, questions, has_word_vectors).batches
    return batch


def compose_answers(batch, table=None):
    """Return the answers that bank-0 gets, by default from `batch.replies`."""
    table = table or create_table(batch.plans, batch.replies)
    outcomes = table.get_outcomes()
    findings = compose_findings(batch.queries, batch.plans, table, outcomes, batch.has_word_vectors)
    saved_answers = map(save_findings, batch.queries, findings, outcomes.T)
    return [expand_answer(saved, get_chain(len(outcomes))) for saved in saved_answers]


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


def grade_record(record, question, day=date(2025, 6, 15), population=None):
    """Return "match", "possible" or None for a silo whose only relevant record is `record`."""
    created_at = datetime.combine(day, time(12), UTC)
    documents = [Document("routine", ROUTINE_NOTE), Document("1", record, created_at=created_at)]
    query = parse_text(question) if isinstance(question, str) else question
    (batch,) = search_silos([documents], [query], population=population).batches
    return get_grades(compose_answers(batch)[0]).get(0)
