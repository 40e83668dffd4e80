"""Finds the subjects of a list that may be a note or a password, and wait for a selection."""

import re

from fedanswer.common.protocol.query import Part
from fedanswer.member.labels.boundaries import WORD
from fedanswer.member.labels.grids import has_heading_words
from fedanswer.member.query.lexicon import get_word

# A longer number is an account or a phone, and seldom a password.
_WORD_AND_DIGITS = re.compile(r"(?<![\w.:@/-])([A-Za-z]+):(\d{4,9})(?![\w.:@/-])")
_CASEWORK_TAGS = frozenset(["request", "frame", "secret"])
_NOTE_TAGS = _CASEWORK_TAGS | {"label", "banking", "grammar"}


def list_doubtful_parts(cell: str, parts: list[Part]) -> list[Part]:
    """Return those of the `parts` of `cell` that are sent only if the asker selects them."""
    names = [part for part in parts if part.kind == "name"]
    # With several readings, the cell is a list of names or an account's title.
    notes = [name for name in names if len(names) == 1 and _may_be_note(name.value)]
    numbers = [n for word, n in _WORD_AND_DIGITS.findall(cell) if _may_be_user_name(word)]
    return notes + [part for part in parts if part.value.rpartition(":")[2] in numbers]


def _may_be_user_name(word: str) -> bool:
    """Return whether `word` is no known label, as in "dragon:482135"."""
    label = re.sub(r"(?<=[a-z])(?=[A-Z])|(?=id$)", " ", word)
    return not (has_heading_words(label) or (word.isupper() and len(word) <= 4))


def _may_be_note(name: str) -> bool:
    """Return whether `name` is like "Branch Visit" or "Ann Lee Called Branch"."""
    words = list(map(get_word, WORD.findall(name)))
    if not words or any(word.is_legal_form or "business" in word.tags for word in words):
        return False
    if len(words) > 2 and words[0].is_given_name and not words[1].is_plain:
        return any(word.tags & _CASEWORK_TAGS or word.noun for word in words[2:])
    if not all(word.is_english and word.is_plain for word in words):
        return False
    is_action = words[0].key[2:].endswith(("ed", "ing")) and not words[0].may_be_name
    is_action |= all(word.is_verb for word in words) and not words[-1].may_be_name
    return is_action or any(word.tags & _NOTE_TAGS or word.noun for word in words)
