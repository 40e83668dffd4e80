"""Comparison of one answer with the planted truth."""

import hashlib
import re
from operator import attrgetter

from fedanswer.common.protocol.answer import Answer
from fedanswer.member.index.glossary import find_typologies
from fedanswer.member.text.terms import hash_word
from fedanswer.workload.history import AnswerSummary
from fedanswer.workload.questions import Question
from fedanswer.workload.vocabulary import FUNCTION_WORDS

_DESCRIPTIVE_KINDS = ("pattern", "absent_pattern", "topic", "narrative")
_WORD = re.compile(r"\w+")


def compute_digest(answer: Answer) -> str:
    """Return a hash of the text, citations and audit record of `answer`."""
    return hashlib.sha256(answer.to_json()).hexdigest()[:24]


def _has_any_word(text: str, words: set[str]) -> bool:
    """Return whether `text` contains one of `words`, or another form of one."""
    if any(map(text.__contains__, words)):
        return True
    terms = set(map(hash_word, words))
    return not terms.isdisjoint(map(hash_word, _WORD.findall(text)))


def _has_typology_term(text: str, answer: Answer) -> bool:
    """Return whether `text` has a name or cue of a typology that the answer's pattern reaches."""
    if not answer.query or answer.query.subjects:
        return False
    terms = set(map(hash_word, _WORD.findall(text)))
    typologies = find_typologies(tuple(answer.query.pattern.split()))
    return any(terms & typology.terms for typology in typologies)


def _list_asserted_silos(answer: Answer) -> set[str]:
    """Return the matching members, except the leads that a similar name or pattern gives."""
    return {
        match.silo
        for match in answer.matches
        if not match.is_partial or any(not subject.reasons for subject in match.subjects or ())
    }


def find_defect(question: Question, answer: Answer) -> str | None:
    """Return why `answer` is a wrong answer to `question`, or None if it is right."""
    matched_silos = {match.silo for match in answer.matches}
    if answer.question != question.text:
        return "different_question"
    if question.expected_silos.intersection(answer.contributed) - matched_silos:
        return "missing_member"
    if question.is_exact and _list_asserted_silos(answer) - question.expected_silos:
        return "unexpected_member"
    markers = sorted((number, match.silo) for match in answer.matches for number in match.citations)
    if markers != [(citation.number, citation.silo) for citation in answer.citations]:
        return "inconsistent_citations"
    if not all(match.citations for match in answer.matches):
        return "uncited_match"
    if question.kind in _DESCRIPTIVE_KINDS:
        words = set(_WORD.findall(question.text.lower())).difference(FUNCTION_WORDS)
        for citation in answer.citations:
            if not citation.excerpt or _has_any_word(citation.excerpt.lower(), words):
                continue
            if not (citation.is_partial and _has_typology_term(citation.excerpt, answer)):
                return "irrelevant_excerpt"
    return None


def summarize_answer(question: Question, answer: Answer) -> AnswerSummary:
    """Return what a history keeps of `answer`."""
    matched_silos = {match.silo for match in answer.matches}
    expected_silos = question.expected_silos.intersection(answer.contributed)
    has_truth = question.is_exact or bool(question.expected_silos)
    has_identifier = question.kind not in _DESCRIPTIVE_KINDS
    citations = sorted(answer.citations, key=attrgetter("silo"))  # Compresses better.
    return AnswerSummary(
        id=answer.id,
        digest=compute_digest(answer),
        day=answer.audit.asked_at.partition("T")[0],
        contributed=answer.contributed,
        missed=answer.missed_deadline,
        excluded=answer.excluded,
        cited_silos=[citation.silo for citation in citations],
        references=[citation.reference for citation in citations] if has_identifier else [],
        expected_match_count=len(expected_silos),
        found_match_count=len(expected_silos & matched_silos),
        extra_match_count=len(_list_asserted_silos(answer) - expected_silos) if has_truth else 0,
        defect=find_defect(question, answer),
    )
