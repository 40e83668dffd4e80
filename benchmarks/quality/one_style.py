"""Puts labelled patterns among bank notes alone, where writing style identifies no record.

The filler is routine notes, and the records of other labelled sets. A filler record whose own
question reaches one of the pattern's typologies is neither right nor wrong.
"""

from collections.abc import Iterable, Sequence
from random import Random

from msgspec.structs import replace

from benchmarks.quality.in_process import read_question
from benchmarks.quality.pattern_sizes import (
    PATTERN_DIRECTORY,
    Pattern,
    load_patterns,
)
from fedanswer.member.glossary.typologies import Typology, find_typologies

FILLER_SETS = ("g", "../unseen/patterns")  # The tag table is not fitted to these.
ROUTINE_NOTE_PATH = PATTERN_DIRECTORY / "routine_notes.txt"


def _find_typologies(pattern: Pattern) -> set[Typology]:
    return set(find_typologies(read_question(pattern.question).pattern.split()))


def add_filler(
    patterns: Sequence[Pattern],
    routine_notes: Sequence[str],
    set_names: Iterable[str] = FILLER_SETS,
) -> tuple[list[Pattern], list[str]]:
    """Return `patterns` with their `ignored` texts, and the filler in a fixed random order."""
    others = [
        other
        for name in set_names
        for other in load_patterns(PATTERN_DIRECTORY / f"{name}.json")
        if other not in patterns
    ]
    filler = [text for other in others for text in other.records + other.other_records]
    filler += [*ROUTINE_NOTE_PATH.read_text().splitlines(), *routine_notes]
    Random(0).shuffle(filler)
    labels = [(_find_typologies(other), other.records) for other in others]
    results = []
    for pattern in patterns:
        typologies = _find_typologies(pattern)
        ignored = [text for others, texts in labels if others & typologies for text in texts]
        results.append(replace(pattern, ignored=pattern.ignored + ignored))
    return results, filler
