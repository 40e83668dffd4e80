"""What a question asks for, and how much each of its words says about a matching record."""

import re
from enum import Enum, auto
from functools import lru_cache

from fedanswer.text.dictionary import parse_words
from fedanswer.text.lexicon import stem_word
from fedanswer.text.planning import PlannedQuestion
from fedanswer.text.vocabulary import WordClass, classify_word

GENERIC_IMPORTANCE = 0.25
LABEL_IMPORTANCE = 0.7

# An investigator uses these words about a record, which seldom uses them about itself.
_GENERIC_STEMS = frozenset(
    map(
        stem_word,
        parse_words(
            """apparent appreciate attempt case colleague currently curious example fraud fraudster
            get group happen help incident indicator instance investigation keep lately possible
            potential question quick recent ring run scam scammer scheme sign spike suspect team
            trend type uptick wave week wonder work"""
        ),
    )
)
_INTERROGATIVE = re.compile(r"\?|^\s*(?:who|what|when|where|which|why|how)\b", re.IGNORECASE)
_PERSONAL_PRONOUN = re.compile(r"\b(?:[Ww]e|[Oo]ur|[Mm]y|[Ss]?he|He|his|her|anyone|anybody)\b|^I\b")


class QuestionKind(Enum):
    """The kinds of question that have different costs of a false match."""

    IDENTIFIER = auto()  # Who holds this identifier or name?
    PATTERN = auto()  # Who has seen this? A description, or a pasted narrative.
    FACT = auto()  # A question that is not about fraud. Its answer is not among its words.
    SEARCH = auto()  # Keywords or a claim that are not about fraud. Partial matches are useful.


def classify_question(question: PlannedQuestion) -> QuestionKind:
    """Return the kind of `question`."""
    if question.plan.identifiers:
        return QuestionKind.IDENTIFIER
    if question.is_investigative or question.is_narrative:
        return QuestionKind.PATTERN
    if _INTERROGATIVE.search(question.text):
        return QuestionKind.FACT
    return QuestionKind.PATTERN if _PERSONAL_PRONOUN.search(question.text) else QuestionKind.SEARCH


def get_term_importances(question: PlannedQuestion, kind: QuestionKind) -> list[float]:
    """Return a factor in (0, 1] for the weight of each of `question.plan.terms`."""
    if kind in (QuestionKind.FACT, QuestionKind.SEARCH):
        return [1.0] * len(question.words)
    return list(map(_get_importance, question.words))


@lru_cache(maxsize=1 << 15)
def _get_importance(word: str) -> float:
    word_class = classify_word(word).word_class
    if word_class == WordClass.BOILERPLATE or stem_word(word) in _GENERIC_STEMS:
        return GENERIC_IMPORTANCE
    return LABEL_IMPORTANCE if word_class == WordClass.LABEL else 1.0
