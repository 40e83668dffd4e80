"""The rows of a PDF's table that is drawn with rules."""

from bisect import bisect
from collections import defaultdict
from collections.abc import Iterable
from itertools import groupby, pairwise
from statistics import median

from fedanswer.member.importers.pdf_lines import (
    MAX_LINE_PITCH,
    Line,
    group_by_baseline,
    is_code,
    join_wrapped_text,
    split_at_gaps,
)
from fedanswer.member.importers.pdf_rules import TOLERANCE, Rule, Rules
from fedanswer.member.importers.pdf_words import Word, join_words
from fedanswer.member.labels.grids import CellKind, classify_cell, is_header

MAX_GRID_CELLS = 20_000

Span = tuple[int, int, int, int]  # The first row and column of a cell, and the last ones.


def list_lines(words: list[Word]) -> list[list[Word]]:
    return [sorted(line, key=lambda word: word.left) for line in group_by_baseline(words)]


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


def read_ruled_rows(words: list[Word], rules: Rules) -> list[Line]:
    """Return the rows of the table that `rules` draw, or none if its cells have further layout."""
    grid = _Grid(rules)
    xs, ys = grid.xs, grid.ys
    if len(xs) < 3 or len(xs) * len(ys) > MAX_GRID_CELLS:
        return []
    spans: dict[tuple[int, int], Span] = {}
    cells: dict[Span, list[Word]] = defaultdict(list)
    order: list[Span] = []
    for word in words:
        if ys[0] < -word.middle < ys[-1]:
            if not xs[0] < (center := (word.left + word.right) / 2) < xs[-1]:
                return []
            position = bisect(ys, -word.middle) - 1, bisect(xs, center) - 1
            if position not in spans:
                spans[position] = grid.find_span(*position)
            cells[spans[position]].append(word)
            order.append(spans[position])
    if _is_drawn_by_line(order) and words[0].angle != 180:  # PDFium reorders inverted text.
        return []
    cells = _divide_unruled_cells(cells, xs)
    lines = {span: list_lines(each) for span, each in cells.items()}
    if not _has_plain_cells(lines, grid):
        return []
    return _build_rows(lines)


def _is_drawn_by_line(order: list[Span]) -> bool:
    """Return whether the drawing returns to a cell, as it does for several rows without rules."""
    spans = [span for span, _ in groupby(order)]
    return len(set(spans)) < len(spans)


def _divide_unruled_cells(cells: dict[Span, list[Word]], xs: list[float]) -> dict[Span, list[Word]]:
    """Divide a row whose rules cannot be seen, such as a dark header, at the other rows' rules."""
    results: dict[Span, list[Word]] = defaultdict(list)
    for span, words in cells.items():
        runs = [run for line in list_lines(words) for run in split_at_gaps(line)]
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
    texts = {span: _join_lines(list(map(join_words, lines))) for span, lines in cells.items()}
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
        boxes = [
            join_words(_flatten(cells[span]))._replace(text=" ".join(texts[span].split()))
            for span in spans
        ]
        middles = [word.middle for word in own]
        line = Line(words, boxes, max(middles), min(middles), median(w.height for w in words))
        line.ruled_cells, line.row_index = list(ruled_cells.values()), row_index
        rows.append(line)
    return rows


def _join_lines(lines: list[Word]) -> str:
    paragraphs = [lines[0].text]
    for above, line in pairwise(lines):
        if above.middle - line.middle > MAX_LINE_PITCH * line.height:
            paragraphs.append("")
        paragraphs[-1] = join_wrapped_text(paragraphs[-1], line.text)
    return "\n\n".join(paragraphs)


def _flatten(lines: Iterable[list[Word]]) -> list[Word]:
    return [word for line in lines for word in line]
