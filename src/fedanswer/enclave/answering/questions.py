"""What a question asks for."""

import re
from enum import Enum, auto

from fedanswer.member.text.planning import PlannedQuestion
from fedanswer.member.text.vocabulary import WordClass, classify_word

MIN_SENTENCE_WORDS = 9
MIN_NARRATIVE_TERMS = 9
MAX_DESCRIPTION_TERMS = 22

_EXISTENCE_QUESTION = re.compile(
    r"(?:ha(?:s|ve)|any\w*|(?:is|are) there|who (?:has|else))\b", re.IGNORECASE
)
_OPEN_QUESTION = re.compile(r"(?:what|when|where|why|how)\b(?! about)", re.IGNORECASE)
_PERSONAL_PRONOUN = re.compile(r"\b(?:[Ww]e|[Oo]ur|[Mm]y|She|He)\b|^I\b")
# A second sentence or a verb of narration shows that a statement is about a case.
_NARRATION = re.compile(
    r"\. (?<=[a-z]{4}\. )[A-Z]| (?:approached|claimed|offered|posing|pretend|said|supposed|told)"
)
_REQUEST = re.compile(r"\?|\b[Aa]ny(?:one|body)\b")
_LOWER_CASE_WORD = re.compile(r"[a-z]+\b")
_WORD = re.compile(r"\w+")
_LIST_SEPARATOR = re.compile(r",? or |, ")


class QuestionKind(Enum):
    """The kinds of question that have different costs of a false match."""

    IDENTIFIER = auto()  # Who holds this identifier or name?
    DESCRIPTION = auto()  # Who has seen this pattern? Most of its words are essential.
    NARRATIVE = auto()  # Who has seen a case like this one? Most of its words are incidental.
    FACT = auto()  # A question that is not about fraud. Its answer is not among its words.
    CLAIM = auto()  # A statement that is not about fraud. Partial matches are useful.
    KEYWORDS = auto()  # A list of mostly unfamiliar words, any of which may be of interest.


RECORD_REQUESTS = QuestionKind.IDENTIFIER, QuestionKind.DESCRIPTION, QuestionKind.NARRATIVE


def classify_question(question: PlannedQuestion) -> QuestionKind:
    """Return the kind of `question`."""
    if question.plan.identifiers and not question.plan.is_identifier_optional:
        return QuestionKind.IDENTIFIER
    if question.is_narrative:
        return QuestionKind.NARRATIVE
    if not question.plan.identifiers and (kind := _classify_general_question(question)):
        return kind
    term_count, text = len(question.words), question.text.rstrip()
    is_story = term_count >= MIN_NARRATIVE_TERMS and text[-1] == "." and not _REQUEST.search(text)
    is_narrative = is_story or term_count > MAX_DESCRIPTION_TERMS
    return QuestionKind.NARRATIVE if is_narrative else QuestionKind.DESCRIPTION


def _classify_general_question(question: PlannedQuestion) -> QuestionKind | None:
    """Return the kind of `question`, or None if it is a request for fraud records."""
    text = question.text.strip()
    if (
        _EXISTENCE_QUESTION.match(text)
        or _PERSONAL_PRONOUN.search(text)
        or ("?" not in text and _NARRATION.search(text))
    ):
        return None
    is_open_question = _OPEN_QUESTION.match(text) is not None
    is_claim = text.endswith((".", '."', ".)")) and not is_open_question
    if question.is_investigative and not (is_open_question or is_claim):
        return None
    words = list(map(classify_word, _WORD.findall(text.lower())))
    if not question.is_investigative:
        if is_open_question or "?" in text:
            return QuestionKind.FACT
        classes = sorted(word.word_class for word in words) or [WordClass.FUNCTION]
        if (
            not is_claim
            and classes[0] > WordClass.FUNCTION
            and classes[len(classes) // 3] >= WordClass.UNLISTED
        ):
            return QuestionKind.KEYWORDS
        is_sentence = len(words) >= MIN_SENTENCE_WORDS and not _LOWER_CASE_WORD.match(text)
        return QuestionKind.CLAIM if is_claim or is_sentence else None
    # One word such as "money" or "cases" does not make a sentence a request for fraud records.
    request_count = sum(word.word_class == WordClass.BOILERPLATE for word in words)
    fraud_count = sum(word.is_fraud_word for word in words)
    if is_open_question and request_count == 0 and fraud_count <= 1:
        return QuestionKind.FACT
    if is_claim and request_count == 1 and fraud_count == 0 and len(words) >= MIN_SENTENCE_WORDS:
        return QuestionKind.CLAIM
    return None


def list_alternatives(question: PlannedQuestion) -> list[list[int]]:
    """Return the term indexes of each scheme in a list such as "SIM swaps or check washing".

    Every item must be a bare noun phrase. Two short ones joined by "and" are parts of one scheme.
    """
    text = question.text.lower()
    if " or " in text:
        items, min_word_count = _LIST_SEPARATOR.split(text), 2
    elif text.count(" and ") == 1 and "," not in text:
        items, min_word_count = text.split(" and "), 3
    else:
        return []
    alternatives = []
    for words in map(_WORD.findall, items):
        positions = [index for index, word in enumerate(words) if word in question.words]
        if not min_word_count <= len(positions) <= 4 or positions[-1] - positions[0] >= len(
            positions
        ):
            return []
        alternatives.append([question.words.index(words[index]) for index in positions])
    return alternatives
