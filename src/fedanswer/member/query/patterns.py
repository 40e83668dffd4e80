"""Reduces the words that no subject covers to a bounded set of pattern terms."""

import math
import re
from collections import Counter
from collections.abc import Iterator
from functools import lru_cache
from itertools import dropwhile

from fedanswer.common.protocol.query import MAX_PATTERN_TERMS, MAX_TERM_LENGTH
from fedanswer.member.query import vocabulary
from fedanswer.member.query.lexicon import get_word
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.text.lexicon import ABBREVIATIONS, CLAUSE_OPENERS

# Rarer words weigh no more than this, since many of them are typing errors.
_MIN_FREQUENCY = 1e-6
_NUMBER_FREQUENCY = 1e-3
_ADDRESSEES = frozenset(["your", "our", "other", "any", "which", "these", "this"])
_GENERIC_MODIFIERS = frozenset(["fraud", "call", "suspicious", "aml"])
_NUMBER_AFTER_SIGN = re.compile(r"[.:#] ?\w?\d| [\d-]{5}")
_LABEL_LINKS = frozenset(["no", "date", "digits", "is", "was", "are", "in", "on", "of", "with"])
_CLAUSE_ENDS = CLAUSE_OPENERS | {"and"}


def list_content_tokens(question: Question) -> list[Token]:
    """Return the tokens that describe something: neither grammar nor the request's frame."""
    return [token for sentence in question.sentences for token in _filter_sentence(sentence)]


def _filter_sentence(sentence: list[Token]) -> Iterator[Token]:
    """A frame word counts if it modifies a content word, or follows one within a description."""
    # A customer's own words have no frame: "a hold on my account".
    is_description = any(token.word.key == "my" for token in sentence)
    category = _find_category(sentence)
    for index, token in enumerate(sentence):
        key, word_class = token.word.key, token.word.word_class
        if index and token.is_request and not sentence[index - 1].is_request:
            is_description = False
        if token.is_consumed or word_class == "grammar" or key in vocabulary.REQUEST_WORDS:
            continue
        if token in category or (
            key in _GENERIC_MODIFIERS and _precedes_frame_noun(sentence, index)
        ):
            continue
        if word_class == "request" and not _is_modifier(sentence, index):
            is_addressed = index and sentence[index - 1].word.key in _ADDRESSEES
            is_frame = key in vocabulary.FRAME_WORDS and not is_description
            is_frame &= key not in vocabulary.BANKING_WORDS or sentence[index - 1].text != "a"
            if (
                is_addressed
                or is_frame
                or _is_label(sentence, index)
                or key in vocabulary.RECORD_NOUNS
            ):
                continue
        elif (
            key in vocabulary.PATTERN_NOUNS
            and sentence[index - 1].word.key in ("this", "these", "similar", "same", "such")
            and not is_description
            and not _is_modifier(sentence, index)
        ):
            continue
        is_description = True
        yield token


def _find_category(sentence: list[Token]) -> list[Token]:
    """Return the words that only announce a description: "this mule pattern: ..."."""
    for index, token in enumerate(sentence):
        if token.gap == ": " and sentence[index - 1].word.key == "pattern":
            window = sentence[max(0, index - 5) : index]
            return list(dropwhile(lambda each: each.word.key != "this", window))
    return []


def _precedes_frame_noun(sentence: list[Token], index: int) -> bool:
    """Return whether "fraud team" or "call transcripts" is at `index`, before a description."""
    rest = sentence[index + 1 :]
    is_frame = any(t.word.key in ("team", "teams", "transcripts", "activity") for t in rest[:1])
    return is_frame and any(token.word.is_content for token in rest)


def _is_modifier(sentence: list[Token], index: int) -> bool:
    """Return whether the noun at `index` opens a compound: "check or wire fraud"."""
    key = sentence[index].word.key
    if key.endswith(("ing", "ed")) or (key.endswith("s") and key in vocabulary.FRAME_WORDS):
        return False
    for token in sentence[index + 1 : index + 3]:
        if token.gap != " " or token.is_consumed:
            break
        if token.word.key not in ("or", "and") and token.word.key not in vocabulary.SUBJECT_NOUNS:
            return token.word.word_class in ("common", "famous")
    return False


def _is_label(sentence: list[Token], index: int) -> bool:
    """Return whether the word at `index` only introduces a subject: "account number is 123"."""
    for token in sentence[index + 1 : index + 5]:
        if token.is_consumed:
            return True
        if token.word.word_class != "request" and token.word.key not in _LABEL_LINKS:
            break
    return False


def list_negations(question: Question, content: list[Token]) -> list[tuple[Token, list[Token]]]:
    """Return each negating word, with the content tokens that follow it in its clause."""
    negations: list[tuple[Token, list[Token]]] = []
    if question.keys.isdisjoint(vocabulary.NEGATING_WORDS):
        return negations
    content_set, scope = set(content), None
    for token in question.tokens:
        key = token.word.key
        if (
            token.gap.strip(" \"'$")
            or key in _CLAUSE_ENDS
            or (scope and key in vocabulary.PREPOSITIONS)
        ):
            scope = None
        if key in vocabulary.NEGATING_WORDS and not (
            token.is_consumed or _is_number_sign(question, token)
        ):
            scope = list[Token]()
            negations.append((token, scope))
        elif scope is not None and token in content_set:
            scope.append(token)
    return negations


def _is_number_sign(question: Question, token: Token) -> bool:
    """Return whether `token` abbreviates "number", as in "no. 4471" or "acct no 55012881"."""
    return token.word.key == "no" and bool(_NUMBER_AFTER_SIGN.match(question.text, token.end))


def list_terms(tokens: list[Token]) -> list[str]:
    """Return the terms of `tokens` in order, with trade abbreviations replaced by their words."""
    return [term for token in tokens for term in _expand_words(token.word.terms)]


@lru_cache(maxsize=1 << 16)
def _expand_words(words: tuple[str, ...]) -> list[str]:
    return [
        term
        for word in words
        for term in ABBREVIATIONS.get(word, (word,))
        if term not in vocabulary.GRAMMAR_WORDS
        and len(term) <= MAX_TERM_LENGTH
        and (len(term) > 1 or not term.isascii())
    ]


def select_terms(terms: list[str]) -> list[str]:
    """Return the distinct `terms` in order. Past the limit, the most repeated and rarest remain."""
    counts = Counter(terms)
    if len(counts) <= MAX_PATTERN_TERMS:
        return list(counts)
    weights = {
        term: (1 + math.log(count) / 2) * _compute_rarity(term) for term, count in counts.items()
    }
    selected = set(sorted(weights, key=weights.__getitem__, reverse=True)[:MAX_PATTERN_TERMS])
    return [term for term in counts if term in selected]


@lru_cache(maxsize=1 << 16)
def _compute_rarity(term: str) -> float:
    word = get_word(term)
    frequency = _NUMBER_FREQUENCY if word.word_class == "number" else word.frequencies.word
    return -math.log(100 * max(frequency, _MIN_FREQUENCY))
