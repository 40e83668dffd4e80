"""Reads `glossary.txt`, and finds the typologies that a pattern names or describes."""

from collections import defaultdict
from collections.abc import Iterable
from functools import cache
from pathlib import Path
from typing import NamedTuple

from fedanswer.member.text.terms import hash_word

MAX_LABEL_TERMS = 12  # A longer pattern is more specific than any typology.
MAX_TYPOLOGIES = 3  # Of a list of alternatives.
MAX_LIST_TERMS = 5  # A pattern with more specific terms describes one scheme, not alternatives.

Terms = frozenset[int]


def hash_words(text: str) -> Terms:
    """Return the terms of the words of `text`."""
    return frozenset(map(hash_word, text.split()))


# These do not distinguish one typology from another.
GENERIC_TERMS = hash_words(
    """fraud fraudulent fraudster scam scammer scheme attack ring victim suspected confirmed
    attempted possible found customer member client people bank account money funds payment paid
    check card get got use make via new fake told tell ask say send"""
)


class WordGroups(NamedTuple):
    """A line of the glossary: the `words` to search for, and the terms of each name or group."""

    words: tuple[str, ...]
    groups: tuple[Terms, ...]


class Typology(NamedTuple):
    """An entry of the glossary. `terms` are those of all its lines."""

    question_names: tuple[Terms, ...]
    record_names: WordGroups
    signatures: tuple[WordGroups, ...]
    terms: Terms

    def is_named_by(self, terms: Terms) -> bool:
        return any(map(terms.issuperset, self.question_names))

    def is_described_by(self, terms: Terms, key_terms: Terms) -> bool:
        """Return whether `terms` have most groups of a signature, and `key_terms` its first."""
        return any(
            key_terms & groups[0] and 2 * sum(map(terms.isdisjoint, groups)) < len(groups)
            for _, groups in self.signatures
        )


def _parse_line(line: str, separator: str) -> WordGroups:
    words_by_term = {hash_word(word): word for word in line.replace(separator, " ").split()}
    return WordGroups(tuple(words_by_term.values()), tuple(map(hash_words, line.split(separator))))


def _join_groups(lines: Iterable[WordGroups]) -> Terms:
    return frozenset(term for line in lines for group in line.groups for term in group)


@cache
def load_typologies() -> list[Typology]:
    """Return the entries of the glossary."""
    typologies = []
    for entry in Path(__file__).with_suffix(".txt").read_text().split("\n\n"):
        if not entry.startswith("#"):
            first_line, *lines = entry.splitlines()
            names = _parse_line(first_line.replace(";", ","), ",")
            record_names = _parse_line(first_line.partition(";")[0], ",")
            signatures = tuple(_parse_line(line, "|") for line in lines)
            terms = _join_groups([names, *signatures])
            typologies.append(Typology(names.groups, record_names, signatures, terms))
    return typologies


@cache
def _index_typologies() -> dict[int, list[int]]:
    """Return the indexes of the typologies that have each term."""
    indexes = defaultdict(list)
    for index, typology in enumerate(load_typologies()):
        key_terms = set(typology.terms - GENERIC_TERMS)
        key_terms.update(min(name) for name in typology.question_names if name <= GENERIC_TERMS)
        for term in key_terms:
            indexes[term].append(index)
    return dict(indexes)


def find_typologies(words: tuple[str, ...]) -> list[Typology]:
    """Return the typologies that `words` name, or else describe, if those explain half of them."""
    if len(words) > MAX_LABEL_TERMS:
        return []
    terms = frozenset(map(hash_word, words))
    typologies, indexes_by_term = load_typologies(), _index_typologies()
    indexes = {index for term in terms for index in indexes_by_term.get(term, ())}
    candidates = [typologies[index] for index in sorted(indexes)]
    candidates.sort(key=lambda typology: len(terms - typology.terms))
    selected = [typology for typology in candidates if typology.is_named_by(terms)]
    specific_terms = terms - GENERIC_TERMS
    unexplained = specific_terms.difference(*(terms & typology.terms for typology in selected))
    for typology in candidates:
        adds_terms = len(unexplained & typology.terms) > len(selected)
        if adds_terms and typology.is_described_by(terms, unexplained):
            selected.append(typology)
            unexplained -= typology.terms
    is_explained = len(specific_terms - unexplained) >= len(unexplained)
    max_count = MAX_TYPOLOGIES if len(specific_terms) <= MAX_LIST_TERMS else 1
    return selected[:max_count] if is_explained else []
