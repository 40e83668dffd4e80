"""Group the words of a PDF page into lines of cells. Distances are in ems, the text's height.

Most programs draw a table cell by cell, so the order of drawing shows which lines belong to one
cell. Everything else is decided by position, because a form's values may be drawn in any order.
"""

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import reduce
from itertools import pairwise, starmap
from statistics import median

from fedanswer.member.importers.pdf_glyphs import MAX_JOINED_GAP
from fedanswer.member.importers.pdf_words import Box, Word, join_words
from fedanswer.member.importers.source import InputError
from fedanswer.member.labels.grids import CellKind, classify_cell

MIN_COLUMN_GAP = 0.75  # A space of a monospaced font is 0.6.
MAX_LINE_PITCH = 1.6
MIN_PROSE_WORDS = 4

LIST_MARKER = re.compile(r"[^\w\s#]|\(?\w{1,2}[.)]")


@dataclass
class Line:
    """One line of text, or one row of a table, whose lines are at heights `first` to `last`.

    `position` is 0 at the bottom of the page, and 1 at its top. A row of a ruled table also has
    its cells as `ruled_cells`, in which None continues a merged cell, and its `row_index`.
    """

    words: list[Word]
    cells: list[Word]
    first: float
    last: float
    height: float
    page_number: int = 0
    position: float = 0
    ruled_cells: Sequence[str | None] = ()
    row_index: int = 0

    @property
    def text(self) -> str:
        return " ".join(cell.text for cell in self.cells)

    def measure_pitch(self, other: "Line") -> float:
        """Return the distance from `other`. A page break counts as an ordinary line break."""
        if other.page_number != self.page_number:
            return MAX_LINE_PITCH
        distance = max(other.last - self.first, self.last - other.first)
        return 2 * distance / max(self.height + other.height, 1)


class _Stack:
    """Runs of words that were drawn in turn, each just below the one before."""

    def __init__(self, run: list[Word]) -> None:
        self.words, self.runs = list(run), [join_words(run)]
        self.bounds = self.runs[0]

    def add_run(self, run: list[Word], neighbor: "_Stack | None") -> bool:
        """Add `run` if it continues this stack, and does not reach under the one to its left."""
        last, box = self.runs[-1], join_words(run)
        is_below = 0.5 * box.height < last.middle - box.middle <= MAX_LINE_PITCH * box.height
        is_too_wide = neighbor and box.left < neighbor.bounds.right <= self.bounds.left
        if not is_below or is_too_wide or box.left > last.right or last.left > box.right:
            return False
        self.words += run
        self.runs.append(box)
        self.bounds = join_words([self.bounds, box])._replace(text="")
        return True

    def is_beside(self, previous: "_Stack") -> bool:
        """Return whether both are aligned as cells of one row: at the top, middle or bottom."""
        left, right = previous.bounds, self.bounds
        offsets = left.top - right.top, left.middle - right.middle, left.bottom - right.bottom
        return left.right <= right.left and min(map(abs, offsets)) < self.runs[0].height / 3


def find_lines(
    words: list[Word], page_box: Box, page_number: int, ruled_rows: Sequence[Line] = ()
) -> list[Line]:
    """Return the lines of `words`, which are in drawing order, or raise if texts overlap."""
    keyed_lines = [
        (line.first if height is None else height, line)
        for height, rows in _separate_columns(_group_rows(_group_stacks(words)))
        for line in _build_lines(rows)
    ]
    keyed_lines += [(line.first, line) for line in ruled_rows]
    lines = [line for _, line in sorted(keyed_lines, key=lambda item: -item[0])]
    for line in lines:
        line.page_number = page_number
        line.position = (line.first - page_box[1]) / (page_box[3] - page_box[1])
    return lines


def _separate_columns(rows: list[list[_Stack]]) -> list[tuple[float | None, list[list[_Stack]]]]:
    """Return the page's main rows, then each further column with the height at which it is read.

    A column starts where prose that is drawn downward continues above, and to the right.
    """
    groups: list[tuple[float | None, list[list[_Stack]]]] = [(None, rows[:1])]
    gutter = None
    for index, (previous, row) in enumerate(pairwise(rows), 1):
        last, first = previous[-1].runs[-1], row[0].runs[0]
        is_jump = first.left > previous[-1].bounds.right and first.middle > last.top
        sides = rows[max(index - 2, 0) : index], rows[index : index + 2]
        if is_jump and len(previous) == len(row) == 1 and all(map(_has_paragraph, sides)):
            groups.append((last.bottom if gutter is None else groups[-1][0], []))
            gutter = previous[-1].bounds.right
        elif gutter is not None and (
            row[0].bounds.left < gutter or abs(last.middle - first.middle) > 5 * first.height
        ):
            gutter = None
        groups[0 if gutter is None else -1][1].append(row)
    return groups


def _has_paragraph(rows: list[list[_Stack]]) -> bool:
    pairs = (pair for row in rows if len(row) == 1 for pair in pairwise(row[0].runs))
    return any(is_prose(above.text) and above.text[-1] not in ".:?" for above, _ in pairs)


def _build_lines(rows: list[list[_Stack]]) -> list[Line]:
    lines, other_words = [], []
    for row in rows:
        row_words = [word for stack in row for word in stack.words]
        if _is_wrapped_row(row):
            texts = (reduce(join_wrapped_text, (run.text for run in each.runs)) for each in row)
            cells = [each.bounds._replace(text=text) for each, text in zip(row, texts, strict=True)]
            middles, height = [w.middle for w in row_words], median(w.height for w in row_words)
            lines.append(Line([], cells, max(middles), min(middles), height))
        else:
            other_words += row_words
    for group in map(_order_words, group_by_baseline(other_words)):
        middle, height = median(w.middle for w in group), median(w.height for w in group)
        lines.append(
            Line(group, list(map(join_words, split_at_gaps(group))), middle, middle, height)
        )
    lines.sort(key=lambda line: -line.first)
    if sum(starmap(_are_interleaved, pairwise(lines))) > 2:
        raise InputError("ambiguous_layout", "the order of the page's columns is unclear")
    return lines


def _are_interleaved(upper: Line, lower: Line) -> bool:
    """Return whether two lines of prose are side by side, on different baselines."""
    left, right, *others = sorted(upper.cells + lower.cells, key=lambda cell: cell.left)
    is_beside = not others and left.right < right.left and lower.measure_pitch(upper) < 1
    return is_beside and is_prose(left.text) and is_prose(right.text)


def _group_stacks(words: list[Word]) -> list[_Stack]:
    stacks: list[_Stack] = []
    for run in _split_runs(words):
        if not (stacks and stacks[-1].add_run(run, stacks[-2] if len(stacks) > 1 else None)):
            stacks.append(_Stack(run))
    return stacks


def _split_runs(words: list[Word]) -> Iterator[list[Word]]:
    start = 0
    for index, (previous, word) in enumerate(pairwise(words), 1):
        if abs(previous.middle - word.middle) > word.height / 3 or word.left < previous.left:
            yield from split_at_gaps(words[start:index])
            start = index
    yield from split_at_gaps(words[start:]) if words else ()


def _group_rows(stacks: list[_Stack]) -> list[list[_Stack]]:
    rows: list[list[_Stack]] = []
    for stack in stacks:
        if rows and stack.is_beside(rows[-1][-1]):
            rows[-1].append(stack)
        else:
            rows.append([stack])
    results: list[list[_Stack]] = []
    for row in rows:  # Paragraphs with no other cell beside them are columns of the page.
        singles = [[stack] for stack in row]
        results += singles if all(_has_paragraph([each]) for each in singles) else [row]
    return results


def _is_wrapped_row(row: list[_Stack]) -> bool:
    """Return False also for the columns of a table or a form that was drawn column by column."""
    line_counts = sorted(len(stack.runs) for stack in row)
    if len(row) == 1 or line_counts[-1] == 1:
        return False
    texts = [[run.text for run in stack.runs] for stack in row]
    is_label = [[classify_cell(text) >= CellKind.HEADING for text in each] for each in texts]
    has_code = any(is_code(text) for each in texts for text in each)
    if is_label[0][-1] and classify_cell(" ".join(texts[0])) < CellKind.HEADING:
        return False  # A title stands just above the first label.
    if not has_code and all(
        classify_cell(" ".join(each)) >= CellKind.HEADING for each in texts[1:]
    ):
        return True
    has_label_column = sum(is_label[0]) > 1 and line_counts[-2] > 1 and not is_prose(texts[1][0])
    has_header = line_counts[0] > 1 and sum(each[0] for each in is_label) > len(row) / 2
    has_code_column = line_counts[-2] > 1 and any(sum(map(is_code, each)) > 1 for each in texts)
    has_inner_colon = any(text.endswith(":") for text in texts[0][:-1])
    return not (has_label_column or has_header or has_code_column or has_inner_colon)


def group_by_baseline(words: list[Word]) -> list[list[Word]]:
    groups: list[list[Word]] = []
    for word in sorted(words, key=lambda word: -word.middle):
        first = groups[-1][0] if groups else None
        if first and first.middle - word.middle < max(first.height, word.height) / 2:
            groups[-1].append(word)
        else:
            groups.append([word])
    return groups


def _order_words(words: list[Word]) -> list[Word]:
    ordered: list[Word] = []
    for word in sorted(words, key=lambda word: word.left):
        max_gap = MAX_JOINED_GAP * word.height
        if not ordered:
            ordered.append(word)
        elif (last := ordered[-1]).text == word.text and word.left - last.left < word.height / 5:
            continue  # Printed twice, for a bold face or a shadow.
        elif min(last.right, word.right) - word.left > word.height:
            raise InputError("ambiguous_layout", "texts overlap, so their order is unclear")
        elif max(abs(word.left - last.right), abs(word.top - last.top)) < max_gap:
            ordered[-1] = join_words([last, word], "")
        else:
            ordered.append(word)
    return ordered


def split_at_gaps(words: list[Word]) -> list[list[Word]]:
    gaps = [(b.left - a.right) / max(a.height, b.height, 1) for a, b in pairwise(words)]
    is_justified = len(gaps) > 2 and max(gaps) < 1.2 * min(gaps)
    is_justified &= not any(word.starts_cell for word in words[1:])
    if is_justified and is_prose(" ".join(word.text for word in words)):
        return [words]
    cells = [words[:1]]
    for gap, (previous, word) in zip(gaps, pairwise(words), strict=True):
        is_item = previous is words[0] and gap < 3 and LIST_MARKER.fullmatch(previous.text)
        is_sentence_gap = gap < 1.3 and previous.text.endswith(".") and len(cells[-1]) > 2
        is_close = gap < MIN_COLUMN_GAP or is_sentence_gap or (is_item and previous.text != "No.")
        if is_close and not word.starts_cell:
            cells[-1].append(word)
        else:
            cells.append([word])
    return cells


def is_prose(text: str) -> bool:
    words = text.split()
    return len(words) >= MIN_PROSE_WORDS and 2 * sum(map(str.islower, words)) >= len(words)


def is_code(text: str) -> bool:
    return text.count(" ") < 2 and classify_cell(text) == CellKind.VALUE


def join_wrapped_text(above: str, text: str) -> str:
    return above + text if above.endswith("-") else f"{above} {text}".strip()
