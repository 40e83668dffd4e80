"""How much each word of a question says about a matching record, whatever its frequency."""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from fedanswer.enclave.answering.questions import RECORD_REQUESTS, QuestionKind
from fedanswer.enclave.answering.statistics import Floats
from fedanswer.member.text.dictionary import parse_words
from fedanswer.member.text.lexicon import stem_word
from fedanswer.member.text.planning import PlannedQuestion
from fedanswer.member.text.vocabulary import CONVERSATIONAL_WORDS, WordClass, classify_word

GENERIC_IMPORTANCE = 0.15
REPORTING_IMPORTANCE = 0.37
INCIDENTAL_IMPORTANCE = 0.3

# An investigator uses these words about a record, which seldom uses them about itself.
_GENERIC_WORDS = parse_words(
    """apparent attempt case colleague currently example fraud fraudster group happen incident
    indicator instance investigation lately potential recent scam scammer scheme sign spike
    suspect trend type uptick wave work"""
)
# Every writer reports the same events with a different choice of these words.
_REPORTING_WORDS = parse_words(
    """allege apparently approach ask bogus bought buy caller claim contact convince fake fraudulent
    gave get give got impersonate impersonator involve keep kept later made make mention never offer
    people person phony pose posing pretend promise purport robocall said say several someone start
    supposed supposedly take tell threaten told took trick victim went"""
)
# Any story has these words of time, quantity and narration.
_INCIDENTAL_WORDS = parse_words(
    """able actually additional afternoon afterwards almost alone always amount anyway appear
    approximate approximately april arrive attach august away back bad became become begin began
    behind believe best better big bring brought came certain choose clear come complete concern
    consider continue couple course daily date day december decide describe detail different direct
    discover dollar dozen down early earlier easy eight eleven end enough entire especially evening
    eventually everything exact exist expect explain fact far february feel felt fifteen fifty final
    find first five follow forty found four friday full general go goes gone good great half hear
    heard help high hour huge hundred idea immediately important include indicate initial instead
    issue january july june knew know large last late lead least leave led left less let likely
    little long look lot low main manage matter maybe mean meanwhile million minute moment monday
    month morning mostly move multiple near nearly need next nine normal note nothing notice
    november numerous obtain occur october often old one original overall part particular perhaps
    period place point possible present previous prior probably problem provide put quick quite
    rather reach ready real realize really reason regular remain repeat request result right
    saturday second seem seen september set seven short show simply single situation six small soon
    specific state stay subsequently sudden sunday sure talk ten thing think third thirty thought
    thousand three thursday time today together total tried try tuesday turn twelve twenty twice two
    typical understand usual various want way wednesday week weekend well whole year yesterday"""
)
_IMPORTANCES_BY_STEM = {
    stem_word(word): importance
    for words, importance in (
        (_INCIDENTAL_WORDS, INCIDENTAL_IMPORTANCE),
        (_REPORTING_WORDS, REPORTING_IMPORTANCE),
        (_GENERIC_WORDS, GENERIC_IMPORTANCE),
    )
    for word in words
}


def get_term_importances(questions: Sequence[PlannedQuestion], kind: QuestionKind) -> Floats:
    """Return a factor in (0, 1] for each [question, term], padded with zeros to an even width."""
    width = max(2, *[len(question.words) for question in questions])
    importances = np.zeros((len(questions), width + width % 2), np.float32)
    is_request = kind in RECORD_REQUESTS
    for row, question in zip(importances, questions, strict=True):
        row[: len(question.words)] = list(map(_get_importance, question.words)) if is_request else 1
    return importances


@lru_cache(maxsize=1 << 15)
def _get_importance(word: str) -> float:
    entry = classify_word(word)
    is_conversational = word in CONVERSATIONAL_WORDS and not entry.is_fraud_word
    if is_conversational or entry.word_class == WordClass.BOILERPLATE:
        return GENERIC_IMPORTANCE
    if word.isdigit() and len(word) <= 2:
        return INCIDENTAL_IMPORTANCE
    return _IMPORTANCES_BY_STEM.get(stem_word(word), 1.0)
