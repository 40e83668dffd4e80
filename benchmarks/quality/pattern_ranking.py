"""Score a file of labelled patterns: matches, the order of members, and what silos release.

The rows are the sizes of `pattern_sizes` among real complaints, and then bank notes alone.
"""

import argparse
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from benchmarks.quality.in_process import SearchedBatch
from benchmarks.quality.one_style import add_filler
from benchmarks.quality.pattern_sizes import (
    SIZES,
    Pattern,
    load_filler,
    load_patterns,
    measure_patterns,
    search_members,
)
from benchmarks.reply_records import read_cells
from fedanswer.enclave.answering.patterns import grade_patterns

PRECISIONS = (0.78, 0.9)
NOTE_MEMBER_COUNT = 120


def measure_ranking(
    patterns: Sequence[Pattern], batch: SearchedBatch, texts: dict[bytes, str]
) -> str:
    """Return the recall of one threshold for each of PRECISIONS, and of the first ten members."""
    cells = read_cells(batch.plans, batch.replies)
    graded = grade_patterns(batch.queries, batch.plans.plans, cells, batch.has_word_vectors)
    ranked, leading_count = [], 0
    for index, pattern in enumerate(patterns):
        members = []
        for silo in np.flatnonzero(graded.grades[index].any(axis=0)):
            grades, scores = graded.grades[index, :, silo], graded.scores[index, :, silo]
            references = batch.replies["references"][silo, index]
            cited = [
                ((grades[slot], scores[slot]), texts[bytes(references[slot])])
                for slot in np.flatnonzero(grades)
            ]
            true_keys = [key for key, text in cited if text in pattern.records]
            wrong_keys = [key for key, text in cited if text not in pattern.ignored]
            members.append((max(cited)[0], bool(true_keys)))
            if wrong_keys:
                ranked.append((max(true_keys or wrong_keys), bool(true_keys)))
        members.sort(key=lambda member: member[0], reverse=True)
        leading_count += sum(is_holder for _, is_holder in members[:10])
    ranked.sort(key=lambda member: member[0], reverse=True)
    holder_count = sum(len(pattern.records) for pattern in patterns)
    counts = np.cumsum([is_holder for _, is_holder in ranked])
    precisions = counts / np.arange(1, len(counts) + 1)
    figures = {f"recall_at_{p:.0%}": counts[precisions >= p].max(initial=0) for p in PRECISIONS}
    figures["in_first_ten"] = leading_count
    figures["released"] = sum(
        texts.get(bytes(reference)) in pattern.records
        for index, pattern in enumerate(patterns)
        for row in batch.replies["references"][:, index]
        for reference in row
    )
    return " ".join(f"{name}={100 * count / holder_count:.0f}" for name, count in figures.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="public corpora; see docs/quality.md")
    parser.add_argument("pattern_file", type=Path, help="a JSON list of `Pattern` objects")
    parser.add_argument("--routine-notes", type=Path, help="further bank notes, one on each line")
    parser.add_argument("--show-errors", action="store_true", help="print each wrong full match")
    arguments = parser.parse_args()
    patterns, filler = load_patterns(arguments.pattern_file), load_filler(arguments.data_directory)
    notes = arguments.routine_notes.read_text().splitlines() if arguments.routine_notes else []
    note_patterns, notes = add_filler(patterns, notes)
    runs = [("complaints", patterns, filler, *size) for size in SIZES]
    runs.append(("notes", note_patterns, notes, NOTE_MEMBER_COUNT, len(notes) // NOTE_MEMBER_COUNT))
    for name, patterns, filler, member_count, passage_count in runs:
        results = search_members(patterns, filler, member_count, passage_count)
        figures = measure_patterns(patterns, *results, arguments.show_errors)
        size = f"filler={name} members={member_count} passages={passage_count}"
        print(size, figures, measure_ranking(patterns, *results), flush=True)


if __name__ == "__main__":
    main()
