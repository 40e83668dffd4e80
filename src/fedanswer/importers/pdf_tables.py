"""The cells of a PDF's tables whose columns are no further apart than words are.

Rules show where a cell ends. So does a gap without a drawn space, if a nearby line has one too.
"""

from bisect import bisect
from collections import defaultdict
from collections.abc import Iterable
from functools import reduce
from itertools import pairwise
from statistics import median

from fedanswer.importers.pdf_lines import (
    LIST_MARKER,
    MAX_LINE_PITCH,
    MIN_COLUMN_GAP,
    Line,
    find_lines,
    group_by_baseline,
    is_code,
    is_prose,
    join_wrapped_text,
    split_at_gaps,
)
from fedanswer.importers.pdf_rules import TOLERANCE, Rule, Rules, group_rules
from fedanswer.importers.pdf_words import PageText, Word, join_words
from fedanswer.importers.source import Reading
from fedanswer.member.text.grids import GENERIC_HEADING, CellKind, classify_cell, is_header

MAX_COLUMNS = 100
MAX_GRID_CELLS = 20_000
MAX_HEADER_LINES = 5

_MIN_CELL_GAP = 0.12  # Ems.
_MAX_MISALIGNMENT = 0.1  # Points.

Span = tuple[int, int, int, int]  # The first row and column of a cell, and the last ones.


def find_page_lines(page: PageText, page_number: int, reading: Reading) -> list[Line]:
    if reading < Reading.CURRENT:
        return find_lines(page.words, page.box, page_number)
    words, ruled_rows = _mark_cell_starts(page.words, page.rules.vertical), []
    for rules in group_rules(page.rules):
        if rows := _read_ruled_rows(words, rules):
            used = {word for row in rows for word in row.words}
            words = [word for word in words if word not in used]
            ruled_rows += rows
    return find_lines(words, page.box, page_number, ruled_rows)


def _list_lines(words: list[Word]) -> list[list[Word]]:
    return [sorted(line, key=lambda word: word.left) for line in group_by_baseline(words)]


def _mark_cell_starts(words: list[Word], vertical_rules: list[Rule]) -> list[Word]:
    lines, rules = _list_lines(words), sorted(vertical_rules)
    starts = _find_column_starts(lines) if _draws_spaces(lines) else set()
    offsets = [rule.offset for rule in rules]
    for left, right in (pair for line in lines for pair in pairwise(line)) if rules else ():
        if any(  # A highlight is no higher than its line, and a rule joins several.
            rule.covers(right.middle) and rule.end - rule.start > 2 * right.height
            for rule in rules[bisect(offsets, left.right) : bisect(offsets, right.left)]
        ):
            starts.add(right)
    return [word._replace(starts_cell=True) if word in starts else word for word in words]


def _find_column_starts(lines: list[list[Word]]) -> set[Word]:
    """Return each word after a narrow gap without a space that a nearby line's gap overlaps."""
    gaps = [[pair for pair in pairwise(line) if _is_empty_gap(*pair)] for line in lines]
    has_prose = [is_prose(join_words(line).text) for line in lines]
    starts = set()
    is_heading = [is_header([word.text for word in line]) for line in lines]
    for index, line in enumerate(lines):
        others = {*range(max(index - 2, 0), min(index + 3, len(lines)))} - {index}
        for left, right in gaps[index][:MAX_COLUMNS]:
            is_item = left is line[0] and LIST_MARKER.fullmatch(left.text)
            if is_item or right.left - left.right >= MIN_COLUMN_GAP * right.height:
                continue
            if (
                any(
                    abs(b.left - right.left)
                    < _MAX_MISALIGNMENT  # A change of font leaves such a gap.
                    if has_prose[index] and has_prose[other]
                    else a.right < right.left and left.right < b.left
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


class _Grid:
    """The columns and rows between `rules`. Rows are counted, and `ys` negated, from the top."""

    def __init__(self, rules: Rules) -> None:
        self._vertical = rules.vertical
        self._horizontal = [rule._replace(offset=-rule.offset) for rule in rules.horizontal]
        self.xs = _list_edges(self._vertical, [x for rule in rules.horizontal for x in rule[1:]])
        self.ys = _list_edges(self._horizontal, [-y for rule in rules.vertical for y in rule[1:]])

    def find_span(self, row: int, column: int) -> Span:
        """Return the cell that has the given position, as far as no rule divides it."""
        x, y = sum(self.xs[column : column + 2]) / 2, sum(self.ys[row : row + 2]) / 2
        first_row, last_row = _find_extent(self.ys, row, self._horizontal, x)
        first_column, last_column = _find_extent(self.xs, column, self._vertical, -y)
        return first_row, first_column, last_row, last_column


def _list_edges(rules: list[Rule], ends: list[float]) -> list[float]:
    """The `ends` of the crossing rules bound a table that has no outer border."""
    edges: list[float] = []
    for offset in sorted([min(ends), max(ends), *(rule.offset for rule in rules)]):
        if not edges or offset - edges[-1] > 2 * TOLERANCE:
            edges.append(offset)
    return edges


def _find_extent(
    edges: list[float], index: int, rules: list[Rule], coordinate: float
) -> tuple[int, int]:
    indexes = [bisect(edges, rule.offset) - 1 for rule in rules if rule.covers(coordinate)]
    first = max((each for each in indexes if each <= index), default=0)
    return first, min((each for each in indexes if each > index), default=len(edges) - 1) - 1


def _read_ruled_rows(words: list[Word], rules: Rules) -> list[Line]:
    """Return the rows of the table that `rules` draw, or none if its cells have further layout."""
    grid = _Grid(rules)
    xs, ys = grid.xs, grid.ys
    if len(xs) < 3 or len(xs) * len(ys) > MAX_GRID_CELLS:
        return []
    spans: dict[tuple[int, int], Span] = {}
    cells: dict[Span, list[Word]] = defaultdict(list)
    for word in words:
        if ys[0] < -word.middle < ys[-1]:
            if not xs[0] < (center := (word.left + word.right) / 2) < xs[-1]:
                return []
            position = bisect(ys, -word.middle) - 1, bisect(xs, center) - 1
            if position not in spans:
                spans[position] = grid.find_span(*position)
            cells[spans[position]].append(word)
    cells = _divide_unruled_cells(cells, xs)
    lines = {span: _list_lines(each) for span, each in cells.items()}
    if not _has_plain_cells(lines, grid):
        return []
    return _build_rows(lines)


def _divide_unruled_cells(cells: dict[Span, list[Word]], xs: list[float]) -> dict[Span, list[Word]]:
    """Divide a row whose rules cannot be seen, such as a dark header, at the other rows' rules."""
    results: dict[Span, list[Word]] = defaultdict(list)
    for span, words in cells.items():
        runs = [run for line in _list_lines(words) for run in split_at_gaps(line)]
        columns = [
            {bisect(xs, x) - 1 for x in (run[0].left + TOLERANCE, run[-1].right - TOLERANCE)}
            for run in runs
        ]
        if max(map(len, columns)) == 1 < len(set.union(*columns)):
            for run, [column] in zip(runs, columns, strict=True):
                results[span[0], column, span[2], column] += run
        else:
            results[span] += words
    return results


def _has_plain_cells(cells: dict[Span, list[list[Word]]], grid: _Grid) -> bool:
    """Return whether each of `cells` is one value, and not a form or several rows without rules."""
    positions = [
        (row, column)
        for top, left, bottom, right in cells
        for row in range(top, bottom + 1)
        for column in range(left, right + 1)
    ]
    if len(set(positions)) < len(positions) or len({span[1] for span in cells}) < 2:
        return False
    rows: dict[int, list[list[str]]] = defaultdict(list)
    for span, lines in cells.items():
        left, right = grid.xs[span[1]] - 2 * TOLERANCE, grid.xs[span[3] + 1] + 2 * TOLERANCE
        if any(
            len(split_at_gaps(line)) > 1 or line[0].left < left or line[-1].right > right
            for line in lines
        ):
            return False
        rows[span[0]].append([join_words(line).text for line in lines])
    has_header = any(is_header([" ".join(texts) for texts in row]) for row in rows.values())
    for row in rows.values():
        stacks = [texts for texts in row if len(texts) > 1]
        has_inner_label = any(classify_cell(texts[0]) >= CellKind.HEADING for texts in stacks)
        if (has_inner_label and not has_header) or _has_several_records(row):
            return False
    return True


def _has_several_records(row: list[list[str]]) -> bool:
    """`row` has the lines of each cell. Its records would fill each cell with several lines."""
    code_counts = [sum(map(is_code, texts)) for texts in row]
    return max(code_counts) > 1 and 2 * sum(len(texts) > 1 for texts in row) > len(row)


def _build_rows(cells: dict[Span, list[list[Word]]]) -> list[Line]:
    texts = {
        span: reduce(join_wrapped_text, (join_words(line).text for line in lines))
        for span, lines in cells.items()
    }
    columns = sorted({span[1] for span in cells})
    rows = []
    for row_index, row in enumerate(sorted({span[0] for span in cells})):
        ruled_cells: dict[int, str | None] = dict.fromkeys(columns, "")
        spans = sorted((s for s in cells if s[0] <= row <= s[2]), key=lambda span: span[1])
        for span in spans:
            ruled_cells |= {column: None for column in columns if span[1] < column <= span[3]}
            ruled_cells[span[1]] = texts[span]
        words = [word for span in spans if span[0] == row for word in _flatten(cells[span])]
        own = [w for span in spans if span[0] == span[2] for w in _flatten(cells[span])] or words
        boxes = [join_words(_flatten(cells[span]))._replace(text=texts[span]) for span in spans]
        middles = [word.middle for word in own]
        line = Line(words, boxes, max(middles), min(middles), median(w.height for w in words))
        line.ruled_cells, line.row_index = list(ruled_cells.values()), row_index
        rows.append(line)
    return rows


def _flatten(lines: Iterable[list[Word]]) -> list[Word]:
    return [word for line in lines for word in line]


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
        if len(results) - start > 1 and (header := _join_headings(results[start:], line)):
            results[start:] = [header]
        results.append(line)
    return results


def _is_header_part(line: Line, below: Line | None) -> bool:
    is_close = not below or below.measure_pitch(line) <= 2 * MAX_LINE_PITCH
    kinds = [classify_cell(cell.text) for cell in line.cells]
    is_heading = CellKind.VALUE not in kinds and max(kinds) >= CellKind.HEADING
    return is_close and is_heading and not line.ruled_cells


def _join_headings(lines: list[Line], row: Line) -> Line | None:
    """Return a heading for each cell of `row`, unless `lines` leave one without."""
    if len(lines[-1].cells) == len(row.cells) and not any(
        GENERIC_HEADING.fullmatch(cell.text) for cell in lines[-1].cells
    ):
        return None  # The last line is the whole header, below a title.
    headings: list[list[Word]] = [[] for _ in row.cells]
    for line in lines:
        for cell in line.cells:
            distances = [
                max(each.left - cell.right, cell.left - each.right, 0) for each in row.cells
            ]
            for index, distance in enumerate(distances):
                headings[index] += [cell] * (distance == min(distances))
    if not all(headings):
        return None
    for left, right in pairwise(headings):  # A centered heading may be above only one column.
        for own, other in ((left, right), (right, left)):
            is_generic = len(own) == 1 < len(other) and GENERIC_HEADING.fullmatch(own[0].text)
            own[:0] = other[:1] if is_generic and other[0].middle > own[0].top else []
    cells = [each[-1]._replace(text=join_words(each).text) for each in headings]
    if any(left.right > right.left for left, right in pairwise(cells)):
        return None
    if not is_header([cell.text for cell in cells]):
        return None
    first, last = lines[0], lines[-1]
    return Line([], cells, last.first, last.last, last.height, last.page_number, first.position)
