"""Finds every phrase of a lexicon in one pass over a text."""

import re
import unicodedata
from collections.abc import Mapping
from functools import cached_property

from ahocorasick_rs import BytesAhoCorasick, Implementation

from fedanswer.member.labels.phrases import expand_phrases

Phrase = tuple[str, int, int]  # Category, start and end.

_NON_ASCII = re.compile("[^\\x00-\\x7f]")
_FOLDING_TABLE = bytes(
    ord(chr(code).lower()) if code < 128 and chr(code).isalnum() else 32 for code in range(256)
)


def fold_text(text: str) -> bytes:
    """Return one byte per character: a lower-case ASCII letter, a digit, or else a space."""
    if not text.isascii():
        text = _NON_ASCII.sub(_fold_character, text)
    return text.encode().translate(_FOLDING_TABLE)


def _fold_character(match: re.Match[str]) -> str:
    letter = unicodedata.normalize("NFD", match[0])[0]
    return letter if letter.isascii() else " "


class Lexicon:
    """Phrases of whole words, by category. A "*" at either end of a phrase matches any letters."""

    def __init__(self, sources: Mapping[str, str]) -> None:
        self._sources = sources

    @cached_property
    def _matcher(self) -> tuple[BytesAhoCorasick, list[str]]:
        """The automaton, and the category of each of its patterns."""
        entries = [
            (category, f" {phrase} ".removeprefix(" *").removesuffix("* ").encode())
            for category, source in self._sources.items()
            for phrase in expand_phrases(source)
        ]
        patterns = [pattern for _, pattern in entries]
        automaton = BytesAhoCorasick(patterns, implementation=Implementation.DFA)
        return automaton, [category for category, _ in entries]

    def find_phrases(self, folded: bytes) -> list[Phrase]:
        """Return all phrases, even overlapping ones, in the order of their ends."""
        automaton, categories = self._matcher
        matches = automaton.find_matches_as_indexes(b" %b " % folded, overlapping=True)
        if not matches:
            return []
        return [(categories[index], start, end - 2) for index, start, end in matches]
