"""Comparison of one answer with the planted truth."""

import re
from itertools import pairwise
from operator import attrgetter

import msgspec
import Stemmer  # type: ignore[import-not-found]
from xxhash import xxh3_128_hexdigest

from fedanswer import Answer
from fedanswer.workload.history import AnswerSummary, compute_roster_digest
from fedanswer.workload.questions import Question
from fedanswer.workload.vocabulary import FUNCTION_WORDS

_DESCRIPTIVE_KINDS = ("pattern", "absent_pattern", "topic", "narrative", "typology")
_WORD = re.compile(r"\w+")
_STEMMER = Stemmer.Stemmer("english")


def compute_digest(answer: Answer) -> str:
    """Return a hash of the text, citations and audit record of `answer`."""
    return xxh3_128_hexdigest(answer.to_json())[:16]


def _has_any_word(text: str, words: set[str]) -> bool:
    """Return whether `text` contains one of `words`, or another form of one."""
    if any(map(text.__contains__, words)):
        return True
    return not set(_STEMMER.stemWords(words)).isdisjoint(_STEMMER.stemWords(_WORD.findall(text)))


def _collect_words(value: object) -> set[str]:
    """Return the lower-case words of all strings in nested lists and dictionaries."""
    if isinstance(value, dict):
        value = list(value.values())
    if isinstance(value, list | tuple):
        return set().union(*map(_collect_words, value))
    return set(_WORD.findall(value.lower())) if isinstance(value, str) else set()


def _list_sent_words(answer: Answer) -> set[str]:
    """Return the words that members received. Without a typed query, that is the question."""
    if not (query := getattr(answer, "query", None)):
        return _collect_words(answer.question)
    return _collect_words(msgspec.to_builtins(query) | {"question": "", "not_searched": ""})


def _count_unsearched_subjects(question: Question, answer: Answer) -> int:
    """Count the subjects of `question` that were not sent, or that some member did not search."""
    if not question.subjects:
        return 0
    sent_words = _list_sent_words(answer)
    omissions = [_collect_words(each.text) for each in getattr(answer, "not_searched", ())]
    return sum(
        not words <= sent_words or any(map(words.issubset, omissions))
        for words in map(_collect_words, question.subjects)
    )


def _list_other_findings(answer: Answer) -> list[str]:
    """Return the silo of each subject without a citation, and of each further one of a citation."""
    return [
        match.silo
        for match in answer.matches
        for item in getattr(match, "subjects", ()) or ()
        if not item.citations
    ] + [each.silo for each in answer.citations for _ in (getattr(each, "subjects", ()) or ())[1:]]


def _list_asserted_silos(answer: Answer) -> set[str]:
    """Return the matching members, except the leads that a similar name or pattern gives."""
    return {
        match.silo
        for match in answer.matches
        if not match.is_partial or any(not each.reasons for each in getattr(match, "subjects", ()))
    }


def _list_variant_silos(answer: Answer) -> set[str]:
    """Return the members whose every subject is reported as a variant spelling."""
    return {
        match.silo
        for match in answer.matches
        if (subjects := getattr(match, "subjects", ()))
        and all("variant_spelling" in each.reasons for each in subjects)
    }


def _has_any_synonym(text: str, words: set[str]) -> bool:
    """Return whether `text` has a synonym, abbreviation or split spelling of one of `words`.

    This uses the product's own tables, so call it only for an answer of release 0.3.0 or later.
    """
    from fedanswer.member.text.lexicon import ABBREVIATIONS, COMPOUNDS
    from fedanswer.member.text.words import split_words, stem_word

    text_words = split_words(text)
    joined_words = [left + right for left, right in pairwise(text_words)]  # "over-payment"
    parts = [part for word in text_words for part in (ABBREVIATIONS | COMPOUNDS).get(word, ())]
    return not set(map(stem_word, words)).isdisjoint(
        map(stem_word, text_words + joined_words + parts)
    )


def _has_irrelevant_excerpt(question: Question, answer: Answer) -> bool:
    """Return whether an excerpt has neither a word of the question nor a cue that was sent.

    Earlier releases list no cues, so only their full matches can be checked.
    """
    cues = getattr(getattr(answer, "query", None), "cues", None)
    words = _collect_words([question.text, cues]).difference(FUNCTION_WORDS)
    return not all(
        getattr(citation, "is_partial", False) if cues is None else _has_any_synonym(excerpt, words)
        for citation in answer.citations
        if (excerpt := (citation.excerpt or "").lower()) and not _has_any_word(excerpt, words)
    )


def _is_same_question(question: Question, answer: Answer) -> bool:
    """Return whether `answer` holds `question`, apart from private text that the client removes."""
    if question.query:
        subjects = answer.query.subjects if answer.query else ()
        return tuple(subject.label for subject in subjects) == question.subjects
    saved, asked = answer.question, question.text
    if "[...]" not in saved:
        return saved == asked
    return bool(re.fullmatch(".+".join(map(re.escape, saved.split("[...]"))), asked, re.DOTALL))


def _list_expected_silos(question: Question, answer: Answer) -> frozenset[str]:
    """Return the holders that contributed. P3 checks that the lists partition the roster."""
    return question.expected_silos.difference(answer.missed_deadline, answer.excluded)


def find_defect(question: Question, answer: Answer) -> str | None:
    """Return why `answer` is a wrong answer to `question`, or None if it is right."""
    matched_silos = {match.silo for match in answer.matches}
    if not _is_same_question(question, answer):
        return "different_question"
    if _list_expected_silos(question, answer) - matched_silos:
        return "missing_member"
    variant_silos = _list_variant_silos(answer) & question.namesake_silos
    if question.is_exact and _list_asserted_silos(answer) - question.expected_silos - variant_silos:
        return "unexpected_member"
    markers = sorted((number, match.silo) for match in answer.matches for number in match.citations)
    if markers != [(citation.number, citation.silo) for citation in answer.citations]:
        return "inconsistent_citations"
    if not all(match.citations for match in answer.matches):
        return "uncited_match"
    if question.kind in _DESCRIPTIVE_KINDS and _has_irrelevant_excerpt(question, answer):
        return "irrelevant_excerpt"
    return None


def summarize_answer(question: Question, answer: Answer) -> AnswerSummary:
    """Return what a history keeps of `answer`."""
    matched_silos = {match.silo for match in answer.matches}
    expected_silos = _list_expected_silos(question, answer)
    has_truth = question.is_exact or bool(question.expected_silos or question.subjects)
    full_silos = {match.silo for match in answer.matches if has_truth and not match.is_partial}
    has_identifier = question.kind not in _DESCRIPTIVE_KINDS
    citations = sorted(answer.citations, key=attrgetter("silo"))  # Compresses better.
    return AnswerSummary(
        id=answer.id,
        digest=compute_digest(answer),
        day=answer.audit.asked_at.partition("T")[0],
        roster_digest=compute_roster_digest(
            answer.contributed + answer.missed_deadline + answer.excluded
        ),
        contributed_count=len(answer.contributed),
        missed=answer.missed_deadline,
        excluded=answer.excluded,
        cited_silos=[citation.silo for citation in citations],
        references=[citation.reference for citation in citations] if has_identifier else [],
        other_finding_silos=_list_other_findings(answer),
        expected_match_count=len(expected_silos),
        found_match_count=len(expected_silos & matched_silos),
        extra_match_count=len(_list_asserted_silos(answer) - expected_silos) if has_truth else 0,
        listed_match_count=len(matched_silos),
        full_match_count=len(full_silos),
        right_full_match_count=len(full_silos & expected_silos),
        subject_count=len(question.subjects),
        unsearched_subject_count=_count_unsearched_subjects(question, answer),
        defect=find_defect(question, answer),
    )
