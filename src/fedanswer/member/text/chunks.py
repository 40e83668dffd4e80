"""The analysis of one *chunk*: the text between two spaces, without its final punctuation.

The result does not depend on context, so an import analyzes each distinct chunk once. Its flags
select the few spans in which values are then looked for, and the scope of each negation.
"""

import re
from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache

from fedanswer.member.text import lexicon
from fedanswer.member.text.addresses import STREET_TYPES
from fedanswer.member.text.amounts import CURRENCY_WORDS, SCALE_EXPONENTS
from fedanswer.member.text.dates import MONTHS
from fedanswer.member.text.dictation import DICTATION_WORDS, NUMBER_WORDS
from fedanswer.member.text.identifiers import list_code_keys, list_partial_keys
from fedanswer.member.text.internet import MAIL_PROVIDERS
from fedanswer.member.text.runs import is_frequent_word
from fedanswer.member.text.terms import hash_key
from fedanswer.member.text.values import (
    LABELS,
    LETTER_GROUP_PATTERN,
    scan_addresses,
    scan_dictations,
    scan_spelled_addresses,
    scan_written_values,
    separate_sentences,
)
from fedanswer.member.text.words import fold_text, split_words, stem_word

# A chunk with more digits than this and only characters below "@", except "(", has no words.
MAX_WORD_DIGITS = 4

# Flags are integers, because compiled code reads them. The low bits hold the chunk's *reach*: it
# may belong to a value, or label one, that is at most this many chunks away.
REACH = 0xF
MAX_REACH = 6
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
STREET = 1 << 17
DICTATION = 1 << 18
LETTER = 1 << 19  # With AS, a dictated letter: "K as in kilo", "Q for queen".
AS = 1 << 20
CLAUSE_END = 1 << 21  # Set for each occurrence, from its final punctuation.

_MAX_CACHED_SPAN_LENGTH = 64
_INNER_PUNCTUATION = "()[]{}-/&%\"'"
_NUMBER = re.compile(rf"(?:[!-')-/:-?]*+[0-9]){{{MAX_WORD_DIGITS + 1}}}[!-')-?]*")
_PLAIN_VALUE = re.compile(
    r"(?:(?i:account|acct) )?#?(\d{8,}|\d{3}-\d{3}-\d{4})"
    r"|\W?\$([1-9]\d{0,2}(?:,\d{3})*|\d+)(?:\.(\d\d))?\W?",
    re.ASCII,
)
_CODE = re.compile(r"[a-z]{1,2}\d[a-z\d]{4,}(?<!\d{7})")
_VALUE = re.compile(r"\d|[@$]\w|\w\.[^\W\d]{2}")
_SEPARATOR = re.compile(rf"[\[({{](?:\.|dot|@|at)[\])}}]|^@$|^(?:{'|'.join(MAIL_PROVIDERS)})\.\w")
_LETTERS = re.compile(rf"(?<!\w)(?<!\w'){LETTER_GROUP_PATTERN}", re.IGNORECASE | re.ASCII)
_JOINED_WORDS = re.compile(r"(?<![^\W_])[^\W\d_]++(?:[-._&/][^\W\d_]++)++(?!\d)")


def _build_word_flags() -> dict[str, int]:
    classes: list[tuple[Iterable[str], int]] = [
        (NUMBER_WORDS, VALUE),
        (["hundred", "thousand"], VALUE | 2),
        (DICTATION_WORDS, DICTATION | 1),
        ([*CURRENCY_WORDS, *SCALE_EXPONENTS], 1),
        ([*MONTHS, *LABELS, "ac", "digits", "last", "number", "po", "post", "then"], 2),
        ([*STREET_TYPES, "box"], STREET | MAX_REACH),
        (["dot"], VALUE | SEPARATOR),
        (lexicon.FUNCTION_WORDS, FUNCTION_WORD),
        (lexicon.CLAUSE_OPENERS, CLAUSE_OPENER),
        (lexicon.NEGATIONS, NEGATION),
        (lexicon.DISMISSALS, DISMISSAL),
        (lexicon.FINDINGS, FINDING),
        (["ruled", "rules"], RULE),
        (["out"], OUT),
        (["as", "for"], AS | DICTATION),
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
    if _NUMBER.fullmatch(chunk):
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
    if _NUMBER.fullmatch(chunk):
        return VALUE | 1, [], []
    words = split_words(chunk)
    joined_words = ["".join(split_words(text)) for text in _JOINED_WORDS.findall(folded)]
    # Punctuation may separate the groups of a number, and a symbol may start or end a value.
    flags = 0 if words else LETTERS | bool(chunk.strip(_INNER_PUNCTUATION))
    for word in words + joined_words:
        flags = _merge_flags(flags, _WORD_FLAGS.get(word, 0))
    if len(words) > 1:  # "card-not-present"
        flags &= ~(FUNCTION_WORD | CLAUSE_OPENER | NEGATION)
        # A slash may separate clauses: "inspected/no skimmer found".
        flags |= _WORD_FLAGS.get(folded.rpartition("/")[2], 0) & NEGATION
    parts = [part for word in words for part in lexicon.COMPOUNDS.get(word, ())]
    keys = list(map(stem_word, joined_words + parts))
    if _CODE.fullmatch(folded):
        flags |= CODE
        keys += {key: None for value in scan_written_values(chunk) for key in value.keys}
    elif _SEPARATOR.search(folded):
        flags |= VALUE | SEPARATOR
    elif _VALUE.search(chunk):
        flags |= VALUE
    elif _LETTERS.search(chunk):
        is_word = not chunk.isupper() and all(map(is_frequent_word, words))
        flags = _merge_flags(flags, LETTERS | LETTER * (len(chunk) == 1) | (not is_word))
    if flags & (VALUE | CODE):
        flags = _merge_flags(flags, 1)
    word_terms = list_word_terms(chunk)
    return flags, word_terms, [term for term in map(hash_key, keys) if term not in word_terms]


def list_span_keys(text: str, flags: int) -> list[tuple[int, list[str]]]:
    """Return the offset and keys of every value that `text` may hold, overlapping ones included.

    `flags` is the union of its chunks' flags, and shows which scans can find nothing.
    """
    if match := _PLAIN_VALUE.fullmatch(text):  # Most spans. A scan takes five times as long.
        if match[1]:
            digits = match[1].replace("-", "")
            return [(0, list_code_keys(digits) + list_partial_keys(digits))]
        return [
            (0, [f"amount:{match[2].replace(',', '')}.{match[3] or ''}".rstrip("0").rstrip(".")])
        ]
    return (_scan_cached_span if len(text) < _MAX_CACHED_SPAN_LENGTH else _scan_span)(text, flags)


def _scan_span(text: str, flags: int) -> list[tuple[int, list[str]]]:
    text = separate_sentences(text)
    values = scan_written_values(text)
    if flags & STREET:
        values += scan_addresses(text, is_strict=False)
    if flags & (DICTATION | CLAUSE_END):
        values += scan_dictations(text, is_strict=False)
    if flags & SEPARATOR:
        values += scan_spelled_addresses(text, is_strict=False)
    return [(value.start, value.keys) for value in values]


# Dates, counts and round amounts recur.
_scan_cached_span = lru_cache(maxsize=1 << 14)(_scan_span)
