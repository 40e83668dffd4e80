"""Measure labelled patterns among bank notes alone, where writing style identifies no record.

The filler is the records and hard negatives of other labelled sets. A filler record whose own
question reaches one of the pattern's typologies is neither right nor wrong.
"""

import argparse
from collections.abc import Iterable, Sequence
from pathlib import Path
from random import Random

from msgspec.structs import replace

from benchmarks.quality.in_process import read_question
from benchmarks.quality.pattern_ranking import measure_ranking
from benchmarks.quality.pattern_sizes import (
    PATTERN_DIRECTORY,
    Pattern,
    load_patterns,
    measure_patterns,
    search_members,
)
from fedanswer.member.glossary.typologies import Typology, find_typologies

FILLER_SETS = ("b", "e", "f", "g", "h", "../unseen/patterns")  # The tag table has not seen these.
MEMBER_COUNT = 120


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
    filler += routine_notes
    Random(0).shuffle(filler)
    labels = [(_find_typologies(other), other.records) for other in others]
    results = []
    for pattern in patterns:
        typologies = _find_typologies(pattern)
        ignored = [text for others, texts in labels if others & typologies for text in texts]
        results.append(replace(pattern, ignored=pattern.ignored + ignored))
    return results, filler


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern_file", type=Path, help="a JSON list of `Pattern` objects")
    parser.add_argument("--routine-notes", type=Path, help="further filler, one note on each line")
    parser.add_argument("--show-errors", action="store_true", help="print each wrong full match")
    arguments = parser.parse_args()
    notes = arguments.routine_notes.read_text().splitlines() if arguments.routine_notes else []
    patterns, filler = add_filler(load_patterns(arguments.pattern_file), notes)
    results = search_members(patterns, filler, MEMBER_COUNT, len(filler) // MEMBER_COUNT)
    figures = measure_patterns(patterns, *results, arguments.show_errors)
    print(f"members={MEMBER_COUNT} {figures} {measure_ranking(patterns, *results)}")


if __name__ == "__main__":
    main()
