"""Finds every phrase of a lexicon in one pass over a text."""

import re
import tomllib
import unicodedata
from collections.abc import Iterator, Mapping
from functools import lru_cache
from importlib.resources import files
from itertools import product
from typing import Any

from ahocorasick_rs import BytesAhoCorasick, Implementation

Phrase = tuple[str, int, int]  # Category, start and end.

_NON_ASCII = re.compile("[^\\x00-\\x7f]")
_FOLDING_TABLE = bytes(
    ord(chr(code).lower()) if code < 128 and chr(code).isalnum() else 32 for code in range(256)
)


def read_data(file_name: str) -> dict[str, Any]:
    """Return the content of one of this package's TOML files."""
    return tomllib.loads(files(__package__).joinpath(file_name).read_text("utf-8"))


@lru_cache(maxsize=1)  # Withholding and masking fold the same text.
def fold_text(text: str) -> bytes:
    """Return one byte per character: a lower-case ASCII letter, a digit, or else a space."""
    if not text.isascii():
        text = _NON_ASCII.sub(_fold_character, text)
    return text.encode().translate(_FOLDING_TABLE)


def _fold_character(match: re.Match[str]) -> str:
    letter = unicodedata.normalize("NFD", match[0])[0]
    return letter if letter.isascii() else " "


def expand_phrases(source: str) -> Iterator[str]:
    """Yield the comma-separated phrases of `source`. "a|b_c d" stands for "a d" and "b c d"."""
    for entry in filter(str.strip, source.split(",")):
        choices = [word.split("|") for word in re.sub(r"\s+\|", "|", entry).split()]
        for words in product(*choices):
            yield " ".join(words).replace("_", " ")


class Lexicon:
    """Phrases of whole words, by category. A "*" at either end of a phrase matches any letters."""

    def __init__(self, sources: Mapping[str, str]) -> None:
        entries = [
            (category, f" {phrase} ".removeprefix(" *").removesuffix("* ").encode())
            for category, source in sources.items()
            for phrase in expand_phrases(source)
        ]
        self._categories = [category for category, _ in entries]
        patterns = [pattern for _, pattern in entries]
        self._automaton = BytesAhoCorasick(patterns, implementation=Implementation.DFA)

    def find_phrases(self, folded: bytes) -> list[Phrase]:
        """Return all phrases, even overlapping ones, in the order of their ends."""
        matches = self._automaton.find_matches_as_indexes(b" %b " % folded, overlapping=True)
        categories = self._categories
        return [(categories[index], start, end - 2) for index, start, end in matches]
