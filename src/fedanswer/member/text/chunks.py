"""The analysis of one *chunk*: the text between two spaces, without its final punctuation.

The result does not depend on context, so an import analyzes each distinct chunk once. Its flags
give the scope of each negation, and the places at which a long sentence may be cut.
"""

import re
from collections import defaultdict
from collections.abc import Iterable

from fedanswer.member.labels.phrases import get_label_words
from fedanswer.member.text import lexicon
from fedanswer.member.text.layout import LABEL_KINDS
from fedanswer.member.text.terms import hash_key
from fedanswer.member.text.words import fold_text, split_words, stem_word

# A chunk with more digits than this and only characters below "@", except "(", has no words.
MAX_WORD_DIGITS = 4

# Flags are integers, because compiled code reads them.
LABEL = 1 << 0
FUNCTION_WORD = 1 << 1
CLAUSE_OPENER = 1 << 2
NEGATION = 1 << 3
DISMISSAL = 1 << 4
FINDING = 1 << 5
RULE = 1 << 6  # With OUT, a dismissal.
OUT = 1 << 7
COMPOUND_HEAD = 1 << 8
COMPOUND_TAIL = 1 << 9
DISJUNCTION = 1 << 10
NEGATIVE_REPLY = 1 << 11  # After a label or before FOR, a dismissal.
FOR = 1 << 12
DEFINITE = 1 << 17  # A question presupposes the phrase after it: "Did she report the theft?"
POSITIVE_REPLY = 1 << 24
EMPTY_BOX = 1 << 25
MARKED_BOX = 1 << 26
DIVIDER = 1 << 27  # Of a form's cells.
# These are set for each occurrence.
CLAUSE_END = 1 << 13  # It has final punctuation.
COMMA = 1 << 14  # That starts with a comma.
COLON = 1 << 15  # Or with a colon or question mark.
VALUE = 1 << 16  # It overlaps a value.

_NUMBER = re.compile(rf"(?:[!-')-/:-?]*[0-9]){{{MAX_WORD_DIGITS + 1}}}[!-')-?]*")
_SYMBOL_FLAGS = {
    **dict.fromkeys(["[", "[]", "[_]", "\u2610", "\u25a1"], EMPTY_BOX),
    **dict.fromkeys(["\u2611", "\u2612", "\u25a0"], MARKED_BOX),
    **dict.fromkeys(["", "]", "|", "-", "\u2013", "\u2014", "\u2022"], DIVIDER),
    "n/a": NEGATIVE_REPLY | CLAUSE_END,  # No word continues it.
}
_BOX = re.compile(r"\[[x_*\u2713\u2714]\]|[\u2610-\u2612]")
_JOINED_WORDS = re.compile(r"(?<![^\W_])[^\W\d_]+(?:[-._&/][^\W\d_]+)+(\d?)")


def _build_word_flags() -> dict[str, int]:
    classes: list[tuple[Iterable[str], int]] = [
        (get_label_words(*LABEL_KINDS) | {"ac"}, LABEL),
        (lexicon.FUNCTION_WORDS, FUNCTION_WORD),
        (lexicon.CLAUSE_OPENERS, CLAUSE_OPENER),
        (lexicon.NEGATIONS, NEGATION),
        (lexicon.DISMISSALS, DISMISSAL),
        (lexicon.FINDINGS, FINDING),
        (["ruled", "rules"], RULE),
        (["out"], OUT),
        (["or", "nor"], DISJUNCTION),
        (["no", "n", "nope", "none", "negative", "false"], NEGATIVE_REPLY),
        (["yes", "y", "x", "yeah", "true", "positive", "likely", "attempted"], POSITIVE_REPLY),
        (["for"], FOR),
        (["the", "her", "his", "its", "my", "our", "their", "your"], DEFINITE),
        ([head for head, _ in lexicon.COMPOUNDS.values()], COMPOUND_HEAD),
        ([tail for _, tail in lexicon.COMPOUNDS.values()], COMPOUND_TAIL),
    ]
    word_flags: dict[str, int] = defaultdict(int)
    for words, flags in classes:
        for word in words:
            word_flags[word] |= flags
    return dict(word_flags)


_WORD_FLAGS = _build_word_flags()
_LISTED_WORDS = frozenset([*_WORD_FLAGS, *lexicon.ABBREVIATIONS, *lexicon.COMPOUNDS])


def _hash_words(words: list[str]) -> list[int]:
    return [
        hash_key(stem_word(form))
        for word in words
        if word not in lexicon.STOP_WORDS
        for form in (word, *lexicon.ABBREVIATIONS.get(word, ()))
    ]


def list_word_terms(chunk: str) -> list[int]:
    """Return the terms of the words of `chunk` in order, with abbreviations also spelled out."""
    return [] if _NUMBER.fullmatch(chunk) else _hash_words(split_words(chunk))


def analyze_chunk(chunk: str) -> tuple[int, list[int], list[int]]:
    """Return the flags of `chunk`, the terms of its words, and its auxiliary terms."""
    folded = fold_text(chunk)
    is_one_word = chunk.isascii() and chunk.isalnum() and not chunk.isdigit()
    if is_one_word and folded not in _LISTED_WORDS:
        return 0, [hash_key(stem_word(folded))], []
    if _NUMBER.fullmatch(chunk):
        return 0, [], []
    words = split_words(chunk)
    joined_words = [
        "".join(split_words(match[0])) for match in _JOINED_WORDS.finditer(folded) if not match[1]
    ]
    flags = 0
    for word in words + joined_words:
        flags |= _WORD_FLAGS.get(word, 0)
    if len(words) > 1:  # "card-not-present"
        flags &= ~(FUNCTION_WORD | CLAUSE_OPENER | NEGATION | DISJUNCTION | FOR)
        flags &= ~(NEGATIVE_REPLY | POSITIVE_REPLY)
        # A slash may separate clauses: "inspected/no skimmer found".
        flags |= _WORD_FLAGS.get(folded.rpartition("/")[2], 0) & NEGATION
    box = _BOX.search(folded)
    flags |= _SYMBOL_FLAGS.get(box[0], MARKED_BOX) if box else _SYMBOL_FLAGS.get(folded, 0)
    parts = [part for word in words for part in lexicon.COMPOUNDS.get(word, ())]
    keys = map(stem_word, joined_words + parts)
    word_terms = _hash_words(words)
    return flags, word_terms, [term for term in map(hash_key, keys) if term not in word_terms]
