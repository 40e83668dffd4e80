"""The analysis of one *chunk*: the text between two spaces, without its final punctuation.

The result does not depend on context, so an import analyzes each distinct chunk once. Its flags
select the few spans in which values are then looked for, and the scope of each negation.
"""

import re
from collections import defaultdict
from collections.abc import Iterable

from fedanswer.member.text import lexicon
from fedanswer.member.text.addresses import STREET_TYPES
from fedanswer.member.text.amounts import CURRENCY_WORDS, SCALE_EXPONENTS
from fedanswer.member.text.dates import MONTHS
from fedanswer.member.text.dictation import DICTATION_WORDS, NUMBER_WORDS
from fedanswer.member.text.internet import MAIL_PROVIDERS
from fedanswer.member.text.terms import hash_key
from fedanswer.member.text.values import LABELS, LETTER_GROUP_PATTERN, find_indexed_values
from fedanswer.member.text.words import fold_text, split_words, stem_word

# A chunk with more digits than this and no letter has no words, and is not cached.
MAX_WORD_DIGITS = 4

# Flags are integers, because compiled code reads them. The low bits hold the chunk's *reach*: it
# may belong to a value, or label one, that is at most this many chunks away.
REACH = 0xF
VALUE = 1 << 4  # It may be a value by itself.
CODE = 1 << 5  # It is a code whose terms are cached, and it needs a scan only beside LETTERS.
LETTERS = 1 << 6  # It may be a group of a spaced code.
SEPARATOR = 1 << 7  # It may be the "dot" or "[at]" of a spelled address.
FUNCTION_WORD = 1 << 8
CLAUSE_OPENER = 1 << 9
NEGATION = 1 << 10
DISMISSAL = 1 << 11
FINDING = 1 << 12
RULE = 1 << 13  # With OUT, a dismissal.
OUT = 1 << 14
COMPOUND_HEAD = 1 << 15
COMPOUND_TAIL = 1 << 16
CLAUSE_END = 1 << 17  # Set for each occurrence, from its final punctuation.

_NUMBER = re.compile(rf"(?:[^a-zA-Z\d]*+\d){{{MAX_WORD_DIGITS + 1}}}[^a-zA-Z]*")
_CODE = re.compile(r"[a-z]{1,2}\d[a-z\d]{4,}(?<!\d{7})")
_VALUE = re.compile(r"\d|[@$]\w|\w\.[^\W\d]{2}")
_SEPARATOR = re.compile(rf"[\[({{](?:\.|dot|@|at)[\])}}]|^@$|^(?:{'|'.join(MAIL_PROVIDERS)})\.\w")
_LETTERS = re.compile(rf"(?<![\w']){LETTER_GROUP_PATTERN}", re.IGNORECASE | re.ASCII)
_JOINED_WORDS = re.compile(r"(?<![^\W_])[^\W\d_]++(?:[-._&/][^\W\d_]++)++(?!\d)")


def _build_word_flags() -> dict[str, int]:
    classes: list[tuple[Iterable[str], int]] = [
        (NUMBER_WORDS, VALUE | 1),
        (["hundred", "thousand"], VALUE | 2),
        ([*CURRENCY_WORDS, *SCALE_EXPONENTS], 1),
        ([*MONTHS, *DICTATION_WORDS], 2),
        ([*LABELS, "last", "post", "po", "ac"], 5),
        ([*STREET_TYPES, "box"], 6),
        (["dot"], VALUE | SEPARATOR),
        (lexicon.FUNCTION_WORDS, FUNCTION_WORD),
        (lexicon.CLAUSE_OPENERS, CLAUSE_OPENER),
        (lexicon.NEGATIONS, NEGATION),
        (lexicon.DISMISSALS, DISMISSAL),
        (lexicon.FINDINGS, FINDING),
        (["ruled", "rules"], RULE),
        (["out"], OUT),
        ([head for head, _ in lexicon.COMPOUNDS.values()], COMPOUND_HEAD),
        ([tail for _, tail in lexicon.COMPOUNDS.values()], COMPOUND_TAIL),
    ]
    word_flags: dict[str, int] = defaultdict(int)
    for words, flags in classes:
        for word in words:
            word_flags[word] = _merge_flags(word_flags[word], flags)
    return dict(word_flags)


def _merge_flags(left: int, right: int) -> int:
    return (left | right) & ~REACH | max(left & REACH, right & REACH)


_WORD_FLAGS = _build_word_flags()
_LISTED_WORDS = frozenset([*_WORD_FLAGS, *lexicon.ABBREVIATIONS, *lexicon.COMPOUNDS])


def list_word_terms(chunk: str) -> list[int]:
    """Return the terms of the words of `chunk` in order, with abbreviations also spelled out."""
    if chunk.isascii() and _NUMBER.fullmatch(chunk):
        return []
    return [
        hash_key(stem_word(form))
        for word in split_words(chunk)
        if word not in lexicon.STOP_WORDS
        for form in (word, *lexicon.ABBREVIATIONS.get(word, ()))
    ]


def analyze_chunk(chunk: str) -> tuple[int, list[int], list[int]]:
    """Return the flags of `chunk`, the terms of its words, and its auxiliary terms."""
    folded = fold_text(chunk)
    if len(chunk) > 5 and chunk.isascii() and chunk.isalpha() and folded not in _LISTED_WORDS:
        return 0, [hash_key(stem_word(folded))], []
    words = split_words(chunk)
    joined_words = ["".join(split_words(text)) for text in _JOINED_WORDS.findall(folded)]
    flags = 0 if words else 1  # Punctuation may separate the groups of a number.
    for word in words + joined_words:
        flags = _merge_flags(flags, _WORD_FLAGS.get(word, 0))
    if len(words) > 1:  # "card-not-present"
        flags &= ~(FUNCTION_WORD | CLAUSE_OPENER | NEGATION)
    parts = [part for word in words for part in lexicon.COMPOUNDS.get(word, ())]
    keys = list(map(stem_word, joined_words + parts))
    if _CODE.fullmatch(folded):
        flags |= CODE
        keys += {key: None for value in find_indexed_values(chunk) for key in value.keys}
    elif _SEPARATOR.search(folded):
        flags |= VALUE | SEPARATOR
    elif _VALUE.search(chunk):
        flags |= VALUE
    elif _LETTERS.search(chunk):
        is_spelled = len(chunk) == 1 and chunk != "I"  # "K as in kilo, Q as in queen"
        flags = _merge_flags(flags, LETTERS | (4 if is_spelled else 1))
    if flags & (VALUE | CODE):
        flags = _merge_flags(flags, 1)
    word_terms = list_word_terms(chunk)
    return flags, word_terms, [term for term in map(hash_key, keys) if term not in word_terms]
