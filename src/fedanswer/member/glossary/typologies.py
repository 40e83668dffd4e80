"""Reads `typologies.txt`, and finds the typologies that a pattern names or describes."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import cache
from pathlib import Path
from typing import NamedTuple

from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.text.words import stem_word

MIN_DESCRIPTION_WORDS, MIN_SPECIFIC_WORDS = 3, 2  # The others may be GENERIC_STEMS.
MAX_DESCRIPTION_WORDS = 16  # A longer pattern is a narrative, and leaves too little room for cues.
MAX_TYPOLOGIES = 3
MIN_NARRATIVE_WORDS = 6  # Of one typology. A long text has fewer by chance.
MIN_DESCRIPTION_WEIGHT = 12  # Of the cues among a pattern's words: about three ordinary words.
MAX_UNEXPLAINED_SHARE = 0.5  # Of a pattern's weight. Otherwise it is mostly about something else.
# With more weight outside them, several typologies are only parts of one scheme, and a record of
# any part would have a tag.
MAX_UNEXPLAINED_WEIGHT = 24
MIN_WORD_FREQUENCY = 1e-7

# These do not distinguish one typology from another.
GENERIC_STEMS = frozenset(
    map(
        stem_word,
        """fraud fraudulent fraudster scam scammer scheme attack ring victim suspected confirmed
        attempted possible found customer member client people bank account money funds payment
        paid get got use make via new told tell ask say send""".split(),  # noqa: SIM905
    )
)


class Typology(NamedTuple):
    """An entry of the glossary. `stems` are those of all its words."""

    names: tuple[frozenset[str], ...]
    cues: tuple[str, ...]
    stems: frozenset[str]


@cache
def load_typologies() -> list[Typology]:
    """Return the entries of the glossary."""
    typologies = []
    for entry in Path(__file__).with_suffix(".txt").read_text().split("\n\n"):
        if not entry.startswith("#"):
            first_line, _, rest = entry.partition("\n")
            names = tuple(frozenset(map(stem_word, name.split())) for name in first_line.split(","))
            cues, _, description = (part.split() for part in rest.partition("~"))
            stems = frozenset(map(stem_word, cues + description)).union(*names)
            typologies.append(Typology(names, tuple(cues), stems))
    return typologies


@cache
def _index_typologies() -> tuple[dict[str, int], dict[str, list[tuple[int, frozenset[str]]]]]:
    """Return the bitmap of the typologies that have each stem, and each name by one stem."""
    bitmaps, names = defaultdict[str, int](int), defaultdict(list)
    for index, typology in enumerate(load_typologies()):
        for stem in typology.stems:
            bitmaps[stem] |= 1 << index
        for name in typology.names:
            names[min(name - GENERIC_STEMS or name)].append((1 << index, name))
    return dict(bitmaps), dict(names)


@cache
def load_typology_names() -> frozenset[frozenset[str]]:
    """Return the stems of every name in the glossary."""
    return frozenset(name for typology in load_typologies() for name in typology.names)


def shares_typology(word: str, other_words: Iterable[str]) -> bool:
    """Return whether an entry of the glossary has a form of `word` and one of `other_words`."""
    bitmaps, stems = _index_typologies()[0], set(map(stem_word, other_words)) - GENERIC_STEMS
    return any(bitmaps.get(stem_word(word), 0) & bitmaps.get(stem, 0) for stem in stems)


def _list_candidates(stems: frozenset[str]) -> list[Typology]:
    """Return the typologies that have a name in `stems`, or enough of them for a description."""
    bitmaps, names = _index_typologies()
    selected, by_count = 0, [-1] + [0] * MIN_SPECIFIC_WORDS  # Those with at least i of `stems`.
    for stem in stems - GENERIC_STEMS or stems:
        bitmap = bitmaps.get(stem, 0)
        for count in range(MIN_SPECIFIC_WORDS, 0, -1):
            by_count[count] |= by_count[count - 1] & bitmap
        for bit, name in names.get(stem, ()):
            if name <= stems:
                selected |= bit
    selected |= by_count[-1]
    candidates = []
    while selected:
        candidates.append(load_typologies()[(selected & -selected).bit_length() - 1])
        selected &= selected - 1
    return candidates


def _compute_weight(word: str) -> float:
    """Return about the IDF of `word` among short passages of general English."""
    return -math.log(30 * max(get_frequencies(word).word, MIN_WORD_FREQUENCY))


def list_typology_words(words: Sequence[str]) -> list[str]:
    """Return those of a narrative's `words` that belong to the typology with the most of them."""
    bitmaps, groups = _index_typologies()[0], defaultdict[int, list[str]](list)
    for word in words:
        bitmap = 0 if (stem := stem_word(word)) in GENERIC_STEMS else bitmaps.get(stem, 0)
        while bitmap:
            groups[bitmap & -bitmap].append(word)
            bitmap &= bitmap - 1
    best = max(groups.values(), key=len, default=[])
    return best if len(best) >= MIN_NARRATIVE_WORDS else []


def find_typologies(words: Sequence[str]) -> list[Typology]:
    """Return the typology that `words` name or describe best, and any others that they name."""
    if len(words) > MAX_DESCRIPTION_WORDS:
        return []
    words_by_stem = {stem_word(word): word for word in words}
    stems = frozenset(words_by_stem)
    if not (candidates := _list_candidates(stems)):
        return []
    weights = {stem: _compute_weight(word) for stem, word in words_by_stem.items()}
    unexplained = specific_stems = stems - GENERIC_STEMS or stems

    def sum_weights(selected_stems: Iterable[str]) -> float:
        return math.fsum(map(weights.__getitem__, selected_stems))

    def compute_score(typology: Typology) -> float:
        shared = typology.stems & unexplained
        names = [name for name in typology.names if name <= stems and name & shared]
        if names:
            return sum_weights(shared) + MIN_DESCRIPTION_WEIGHT + max(map(len, names))
        if selected or len(shared) < MIN_SPECIFIC_WORDS:
            return 0
        shared = typology.stems & stems
        return sum_weights(shared) if len(shared) >= MIN_DESCRIPTION_WORDS else 0

    selected: list[Typology] = []
    while unexplained and len(selected) < MAX_TYPOLOGIES:
        best = max(candidates, key=compute_score)
        if compute_score(best) < MIN_DESCRIPTION_WEIGHT:
            break
        selected.append(best)
        unexplained -= best.stems
    max_weight = MAX_UNEXPLAINED_SHARE * sum_weights(specific_stems)
    if len(selected) > 1:
        max_weight = min(max_weight, MAX_UNEXPLAINED_WEIGHT)
    return selected if sum_weights(unexplained) <= max_weight else []
