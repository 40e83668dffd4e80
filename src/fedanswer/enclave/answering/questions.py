"""What a question asks for, and how much each of its words says about a matching record."""

import re
from collections.abc import Sequence
from enum import Enum, auto
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from fedanswer.text.dictionary import parse_words
from fedanswer.text.lexicon import stem_word
from fedanswer.text.planning import PlannedQuestion
from fedanswer.text.vocabulary import CONVERSATIONAL_WORDS, WordClass, classify_word

MIN_SENTENCE_WORDS = 9
GENERIC_IMPORTANCE = 0.25
REPORTING_IMPORTANCE = 0.37
ROUTINE_IMPORTANCE = 0.65

# An investigator uses these words about a record, which seldom uses them about itself.
_GENERIC_WORDS = parse_words(
    """apparent attempt case colleague currently example fraud fraudster group happen incident
    indicator instance investigation lately potential recent scam scammer scheme sign spike
    suspect trend type uptick wave work"""
)
# These are frequent in any bank's records, even if a small consortium's statistics say otherwise.
_ROUTINE_WORDS = parse_words(
    "alert balance bank call deposit fund money new payment receive review send transaction "
    "transfer use wire"
)
# Every writer reports the same events with a different choice of these words.
_REPORTING_WORDS = parse_words(
    """allege apparently approach ask bogus bought buy caller claim contact convince fake fraudulent
    gave get give got impersonate impersonator involve keep kept later made make mention never offer
    people person phony pose posing pretend promise purport robocall said say several someone start
    supposed supposedly take tell threaten told took trick victim went"""
)
_IMPORTANCES_BY_STEM = {
    **dict.fromkeys(map(stem_word, _REPORTING_WORDS), REPORTING_IMPORTANCE),
    **dict.fromkeys(map(stem_word, _GENERIC_WORDS), GENERIC_IMPORTANCE),
    **dict.fromkeys(map(stem_word, _ROUTINE_WORDS), ROUTINE_IMPORTANCE),
}
_EXISTENCE_QUESTION = re.compile(
    r"(?:ha(?:s|ve)|any\w*|(?:is|are) there|who (?:has|else))\b", re.IGNORECASE
)
_OPEN_QUESTION = re.compile(r"(?:what|when|where|why|how)\b(?! about)", re.IGNORECASE)
_PERSONAL_PRONOUN = re.compile(r"\b(?:[Ww]e|[Oo]ur|[Mm]y|She|He)\b|^I\b")
_WORD = re.compile(r"\w+")


class QuestionKind(Enum):
    """The kinds of question that have different costs of a false match."""

    IDENTIFIER = auto()  # Who holds this identifier or name?
    PATTERN = auto()  # Who has seen this? A description, or a pasted narrative.
    FACT = auto()  # A question that is not about fraud. Its answer is not among its words.
    CLAIM = auto()  # A statement that is not about fraud. Partial matches are useful.
    KEYWORDS = auto()  # A list of mostly unfamiliar words, any of which may be of interest.


def classify_question(question: PlannedQuestion) -> QuestionKind:
    """Return the kind of `question`."""
    if question.plan.identifiers:
        return (
            QuestionKind.PATTERN
            if question.plan.is_identifier_optional
            else QuestionKind.IDENTIFIER
        )
    text = question.text.strip()
    if question.is_narrative or _EXISTENCE_QUESTION.match(text) or _PERSONAL_PRONOUN.search(text):
        return QuestionKind.PATTERN
    is_open_question = _OPEN_QUESTION.match(text) is not None
    is_claim = text.endswith(".") and not is_open_question
    if question.is_investigative and not (is_open_question or is_claim):
        return QuestionKind.PATTERN
    words = list(map(classify_word, _WORD.findall(text.lower())))
    if not question.is_investigative:
        if is_open_question or "?" in text:
            return QuestionKind.FACT
        classes = sorted(word.word_class for word in words) or [WordClass.FUNCTION]
        if classes[0] > WordClass.FUNCTION and classes[len(classes) // 3] >= WordClass.UNLISTED:
            return QuestionKind.KEYWORDS
        is_sentence = len(words) >= MIN_SENTENCE_WORDS and not text[0].islower()
        return QuestionKind.CLAIM if is_claim or is_sentence else QuestionKind.PATTERN
    # One word such as "money" or "cases" does not make a sentence a request for fraud records.
    request_count = sum(word.word_class == WordClass.BOILERPLATE for word in words)
    fraud_count = sum(word.is_fraud_word for word in words)
    if is_open_question and request_count == 0 and fraud_count <= 1:
        return QuestionKind.FACT
    if is_claim and request_count == 1 and fraud_count == 0 and len(words) >= MIN_SENTENCE_WORDS:
        return QuestionKind.CLAIM
    return QuestionKind.PATTERN


def get_term_importances(
    questions: Sequence[PlannedQuestion], kinds: Sequence[QuestionKind], width: int
) -> NDArray[np.float32]:
    """Return a factor in (0, 1] for the weight of each [question, term], padded with zeros."""
    importances = np.zeros((len(questions), width), np.float32)
    for row, question, kind in zip(importances, questions, kinds, strict=True):
        is_about_fraud = kind is QuestionKind.PATTERN or kind is QuestionKind.IDENTIFIER
        row[: len(question.words)] = (
            list(map(_get_importance, question.words)) if is_about_fraud else 1
        )
    return importances


@lru_cache(maxsize=1 << 15)
def _get_importance(word: str) -> float:
    entry = classify_word(word)
    is_conversational = word in CONVERSATIONAL_WORDS and not entry.is_fraud_word
    if is_conversational or entry.word_class == WordClass.BOILERPLATE:
        return GENERIC_IMPORTANCE
    default = ROUTINE_IMPORTANCE if entry.word_class == WordClass.LABEL else 1.0
    return _IMPORTANCES_BY_STEM.get(stem_word(word), default)
