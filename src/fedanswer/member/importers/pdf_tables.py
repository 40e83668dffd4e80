"""The cells of a PDF's tables whose columns are no further apart than words are.

Rules show where a cell ends. So does a gap without a drawn space, if a nearby line has one too.
"""

import math
from bisect import bisect
from itertools import pairwise

from fedanswer.member.importers.pdf_grids import list_lines, read_ruled_rows
from fedanswer.member.importers.pdf_lines import (
    LIST_MARKER,
    MAX_LINE_PITCH,
    MIN_COLUMN_GAP,
    Line,
    find_lines,
    is_code,
    is_prose,
    split_at_gaps,
)
from fedanswer.member.importers.pdf_rules import group_rules
from fedanswer.member.importers.pdf_words import PageText, Word, join_words
from fedanswer.member.importers.source import ReaderVersion
from fedanswer.member.labels.grids import (
    GENERIC_HEADING,
    CellKind,
    classify_cell,
    is_bare_label,
    is_header,
)

MAX_COLUMNS = 100
MAX_HEADER_LINES = 5
MAX_ROW_LINES = 12

_MIN_CELL_GAP = 0.12  # Ems.
_MAX_MISALIGNMENT = 0.02  # Points.

Gap = tuple[Word, Word]  # The words on its sides.


def find_page_lines(page: PageText, page_number: int, reader_version: ReaderVersion) -> list[Line]:
    if reader_version == ReaderVersion.RELEASE_0_3:
        return find_lines(page.words, page.box, page_number)
    words, ruled_rows = _mark_cell_starts(page, page_number), []
    for rules in group_rules(page.rules):
        if rows := read_ruled_rows(words, rules):
            used = {word for row in rows for word in row.words}
            words = [word for word in words if word not in used]
            ruled_rows += rows
    return find_lines(words, page.box, page_number, ruled_rows)


def _mark_cell_starts(page: PageText, page_number: int) -> list[Word]:
    words, rules = page.words, sorted(page.rules.vertical)
    lines = list_lines(words)
    starts = _find_column_starts(lines, page_number > 1) if _draws_spaces(lines) else set()
    offsets = [rule.offset for rule in rules]
    for left, right in (pair for line in lines for pair in pairwise(line)) if rules else ():
        if any(  # A highlight is no higher than its line, and a rule joins several.
            rule.covers(right.middle) and rule.end - rule.start > 2 * right.height
            for rule in rules[bisect(offsets, left.right) : bisect(offsets, right.left)]
        ):
            starts.add(right)
    return [word._replace(starts_cell=True) if word in starts else word for word in words]


def _find_column_starts(lines: list[list[Word]], may_continue: bool) -> set[Word]:
    """Return each word after a narrow gap without a space that a nearby line's gap overlaps.

    A change of font leaves such a gap too, so only rows count that are below a header, start with
    different labels, or are at the top of a page that `may_continue` a table.
    """
    gaps = [[pair for pair in pairwise(line) if _is_empty_gap(*pair)] for line in lines]
    has_prose = [_has_sentence(line) for line in lines]
    starts = set()
    is_heading = [_has_headings(line, pairs) for line, pairs in zip(lines, gaps, strict=True)]
    labels = [_get_row_label(line, pairs) for line, pairs in zip(lines, gaps, strict=True)]
    header_gaps: list[Gap] = []
    last_row = 0 if may_continue else -math.inf
    for index, line in enumerate(lines):
        others = {*range(max(index - 2, 0), min(index + 3, len(lines)))} - {index}
        is_row = index - last_row <= MAX_ROW_LINES or (
            labels[index] and {labels[other] for other in others} - {"", labels[index]}
        )
        if not is_heading[index] and not (gaps[index] and is_row):
            continue
        last_row = index
        header_gaps = gaps[index][:MAX_COLUMNS] if is_heading[index] else header_gaps
        fits_header = 2 < len(gaps[index]) <= len(header_gaps) and all(
            any(_overlaps_gap(gap, other) for other in header_gaps) for gap in gaps[index]
        )
        for left, right in gaps[index][:MAX_COLUMNS]:
            is_item = left is line[0] and LIST_MARKER.fullmatch(left.text)
            if is_item or right.left - left.right >= MIN_COLUMN_GAP * right.height:
                continue
            if (
                (fits_header and not is_heading[index])
                or any(
                    abs(b.left - right.left) < _MAX_MISALIGNMENT
                    if has_prose[index] + has_prose[other] > is_heading[other]
                    else _overlaps_gap((left, right), (a, b))
                    for other in others
                    for a, b in gaps[other][:MAX_COLUMNS]
                )
                or any(  # The headings of the columns to its left are on another line.
                    is_heading[other] and right.left <= lines[other][0].left + 1 < right.right
                    for other in others
                )
            ):
                starts.add(right)
    return starts


def _overlaps_gap(first: Gap, second: Gap) -> bool:
    return first[0].right < second[1].left and second[0].right < first[1].left


def _has_sentence(line: list[Word]) -> bool:
    """Two lowercase words suffice, because numbers and names may fill the rest of a line."""
    return sum(word.text.rstrip(".,").isalpha() and word.text.islower() for word in line) > 1


def _get_row_label(line: list[Word], gaps: list[Gap]) -> str:
    text = join_words(line[: line.index(gaps[0][1])]).text if gaps else ""
    is_label = classify_cell(text) >= CellKind.HEADING
    return text if is_label and text[0].isupper() and not text.endswith(":") else ""


def _has_headings(line: list[Word], gaps: list[Gap]) -> bool:
    starts = {right for _, right in gaps}
    text = "".join(("\n" if word in starts else " ") + word.text for word in line)
    return is_header(text.strip().split("\n"))


def _draws_spaces(lines: list[list[Word]]) -> bool:
    """Some programs place each word by itself, so a missing space tells nothing."""
    runs = [run for line in lines for run in split_at_gaps(line)]
    unspaced = [run for run in runs if not any(word.follows_space for word in run[1:])]
    if any(is_prose(join_words(run).text) for run in unspaced):
        return False
    return len(unspaced) < len(runs) or any(
        len(line) > 2 and is_header([word.text for word in line]) for line in lines
    )


def _is_empty_gap(left: Word, right: Word) -> bool:
    gap = (right.left - left.right) / max(right.height, 1)
    is_detached = right.starts_object and not right.follows_space
    return gap >= (_MIN_CELL_GAP if is_detached else MIN_COLUMN_GAP)


def merge_header_lines(lines: list[Line]) -> list[Line]:
    """Join the lines of a header without rules, in which some headings stand above several."""
    results: list[Line] = []
    for line in lines:
        start = len(results)
        if len(line.cells) > 2 and any(is_code(cell.text) for cell in line.cells):
            while start > max(len(results) - MAX_HEADER_LINES, 0) and _is_header_part(
                results[start - 1], results[start] if start < len(results) else None
            ):
                start -= 1
        while start < len(results) and _is_title(results[start], line):
            start += 1
        if len(results) - start > 1 and (header := _join_headings(results[start:], line)):
            results[start:] = [header]
        results.append(line)
    return results


def _is_title(line: Line, row: Line) -> bool:
    """A group heading that is alone in its line is a label, to the right of the first column."""
    [cell, *others] = line.cells
    return not others and not (is_bare_label(cell.text) and cell.left > row.cells[0].right)


def _is_header_part(line: Line, below: Line | None) -> bool:
    is_close = not below or below.measure_pitch(line) <= 2 * MAX_LINE_PITCH
    kinds = [classify_cell(cell.text) for cell in line.cells]
    is_heading = CellKind.VALUE not in kinds and max(kinds) >= CellKind.HEADING
    return is_close and is_heading and not line.ruled_cells


def _join_headings(lines: list[Line], row: Line) -> Line | None:
    """Return one heading for each column of `lines`, which are above `row`."""
    columns = [[cell] for cell in lines[-1].cells]  # The headings of each, from the top.
    for line in reversed(lines[:-1]):
        for cell in line.cells:
            below = [each for each in columns if _overlaps(cell, each[-1])]
            left = [each for each in columns if each[-1].right <= cell.left][-1:]
            right = [each for each in columns if cell.right <= each[-1].left][:1]
            if below or not any(_overlaps(cell, each) for each in row.cells):
                # A centered heading may be above only one of its columns, or between them.
                below += (c for c in left + right if len(c) == 1 and _is_generic(c[0]))
            for column in below:
                column.insert(0, cell)
            columns = sorted(columns + [[cell]] * (not below), key=lambda each: each[-1].left)
    cells = [each[-1]._replace(text=join_words(each).text) for each in columns]
    is_needed = len(cells) > len(lines[-1].cells) or any(
        len(each) > 1 and _is_generic(each[-1]) for each in columns
    )
    if not (is_needed and len(cells) >= len(row.cells) and is_header([c.text for c in cells])):
        return None
    first, last = lines[0], lines[-1]
    return Line([], cells, last.first, last.last, last.height, last.page_number, first.position)


def _overlaps(first: Word, second: Word) -> bool:
    return first.left < second.right and second.left < first.right


def _is_generic(heading: Word) -> bool:
    return GENERIC_HEADING.fullmatch(heading.text) is not None
