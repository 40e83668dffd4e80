"""Finds the columns of a text report that has none of the delimiters of CSV."""

import re
from collections.abc import Sequence

from fedanswer.member.importers.lists import Table
from fedanswer.member.importers.source import InputError
from fedanswer.member.importers.tables import MAX_HEADER_ROW
from fedanswer.member.labels.grids import is_header
from fedanswer.member.screening.columns import find_role

_MARKUP = re.compile(r"<(?:table|tr|html|!doctype|\?xml)\b", re.IGNORECASE)
_ALIGNED_CELL = re.compile(r"\S+(?: \S+)*")


def read_report(lines: Sequence[str]) -> Table | None:
    """Return the rows of `lines` if spaces align their header, or `~` or `^` delimits it.

    Raises:
        InputError: if the text is HTML or XML.
    """
    numbered_lines = [(number, line) for number, line in enumerate(lines, 1) if line.strip()]
    first_lines = [line for _, line in numbered_lines[:MAX_HEADER_ROW]]
    if (
        first_lines
        and first_lines[0].lstrip().startswith("<")
        and _MARKUP.search("".join(first_lines))
    ):
        raise InputError("unsupported_format", "The list is HTML or XML; save it as xlsx or CSV")
    for header in first_lines:
        if _is_list_header(re.split(r"[\t;|,]", header)):
            break
        for delimiter in "~^":
            if _is_list_header(header.split(delimiter)):
                return [(number, line.split(delimiter)) for number, line in numbered_lines]
        has_columns = sum(len(_ALIGNED_CELL.findall(line)) > 1 for line in first_lines) > 1
        is_one_heading = not has_columns and find_role(header)  # "Account  Number"
        if _is_list_header(_ALIGNED_CELL.findall(header)) and not is_one_heading:
            spans = [match.span() for match in _ALIGNED_CELL.finditer(header)]
            return [(number, _align_cells(line, spans)) for number, line in numbered_lines]
    return None


def _is_list_header(cells: list[str]) -> bool:
    cells = [cell.strip(' "') for cell in cells]
    return is_header(cells) and any(map(find_role, cells))


def _align_cells(line: str, spans: list[tuple[int, int]]) -> list[str]:
    """Put each text under the one heading that it overlaps, or else in a surplus cell."""
    cells: list[list[str]] = [[] for _ in range(len(spans) + 1)]
    for match in _ALIGNED_CELL.finditer(line):
        indexes = [
            i for i, (start, end) in enumerate(spans) if start < match.end() and match.start() < end
        ]
        if not indexes:  # It continues a cell, or is a short one under a centred heading.
            indexes = [i for i, (start, _) in enumerate(spans) if start <= match.start()][-1:]
            indexes = indexes if indexes and cells[indexes[0]] else []
        cells[indexes[0] if len(indexes) == 1 else -1].append(match[0])
    texts = list(map(" ".join, cells))
    return texts if texts[-1] else texts[:-1]
