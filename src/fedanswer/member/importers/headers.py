"""Find the header among the first rows of a table, and a further header among its records."""

import re
from collections.abc import Collection, Iterable, Sequence
from itertools import chain, filterfalse, takewhile, zip_longest

from fedanswer.member.importers.columns import Layout, find_layout, list_text_names
from fedanswer.member.importers.fields import is_blank
from fedanswer.member.importers.marking_columns import (
    ImpliedValue,
    Subheading,
    find_marking_columns,
    is_false_value,
    is_flag_value,
)
from fedanswer.member.importers.marking_words import find_marking_words, normalize_name, split_name
from fedanswer.member.importers.options import ColumnMap
from fedanswer.member.importers.source import InputError, Source

MAX_HEADER_ROW = 50
MAX_HEADING_LENGTH = 80

Cells = Sequence[object]

_NARRATIVE = re.compile(r"\S \S+ \S+ \S*(?:[.!?]|\d{7})|\w\.$")
_DIGIT = re.compile(r"\d")
_PROSE_ENDING = re.compile(r" \S+ \S+[.!]$")
_REPORT_STAMP = re.compile(r"confidential|internal", re.I)  # Any report's title may have one.
_AUTHORITY = re.compile(
    r"\b(?:aml|attorney|audit|bsa|compliance|counsel|court|enforcement|hr|human resources|legal"
    r"|grand jury|insider|litigation|police|regulator|security|subpoena|whistleblower)\b",
    re.I,
)
_MARKING_DETAIL = re.compile(
    r"\b(?:approv|authori|basis|by\b|code|comment|date|expir|from|ground|level|note|reason|ref"
    r"|scope|since|status|type|until)",
    re.I,
)
_CASE_STATE = re.compile(
    r"\b(?:assigned|blocked|closed|completed?|contacted|escalated|frozen|notified|open|paid"
    r"|recovered|refunded|reimbursed|resolved|reviewed|verified|fraud confirmed|confirmed fraud)\b",
    re.I,
)


def find_header(
    readings: Sequence[Sequence[Cells]], source: Source, excluded: Collection[tuple[int, int]] = ()
) -> tuple[int, int]:
    """Return the indexes of the best reading of a table's first rows, and of its header.

    The header is the first row that names a text column and the most fields. One such name alone
    may also be a title or a value, so that row must be the first of the table's full width.
    """
    if source.is_attachment:
        return _find_widest_row(readings)
    options, ranks = source.options, {}
    for reading_index, rows in enumerate(readings):
        widths = [sum(not is_blank(cell) for cell in cells) for cells in rows]
        for index, (cells, width) in enumerate(zip(rows, widths, strict=True)):
            fields = find_layout(cells, options.column_map).indexes
            # One column fits every reading, so only the first reading may have it.
            has_wider_row = len(cells) > 1 and max(widths[index:]) > 1
            is_title = width == 1 and (has_wider_row or reading_index > 0)
            starts_table = width > max(widths[:index], default=0) and not is_title
            is_certain = len(fields) > 1 or "text" in dict(options.column_map)
            follows_gap = index > 1 and width > 1 and not widths[index - 1]
            follows_property = any(map(_is_property, rows[:index])) and width > 1
            is_candidate = is_certain or starts_table or (follows_gap and follows_property)
            if "text" not in fields or not is_candidate or (reading_index, index) in excluded:
                continue
            is_property = _is_property(cells) and fields == {"text": [0]}
            is_property &= not has_narrative(takewhile(any, rows[index + 1 :]), 0)
            below = [*widths[index + 1 : index + 5], 0, 0, 0, 0]
            is_double_spaced = not below[0] and not below[2] and min(below[1], below[3]) > 1
            has_record = not is_property and (below[0] > 1 or is_double_spaced)
            is_weak = is_property and not is_certain
            ranks[reading_index, index] = (len(fields), width > 1, not is_weak, -index)
            if width > 1 and (is_certain or has_record):
                break  # Later rows are records.
    if not ranks:
        return _find_labelled_table(readings, options.column_map)
    return max(ranks, key=ranks.__getitem__)


def has_narrative(rows: Iterable[Cells], index: int) -> bool:
    """Return whether a cell of column `index` is a record's text, and no label or title."""
    return any(index < len(row) and _NARRATIVE.search(str(row[index])) for row in rows)


def _is_property(cells: Cells) -> bool:
    """Return whether `cells` may be a report's label and value, such as `Description:,Fraud`."""
    values = [cell for cell in cells if not is_blank(cell)]
    return len(values) == 2 or (len(values) > 2 and str(values[0]).endswith(":"))


def _find_labelled_table(
    readings: Sequence[Sequence[Cells]], column_map: ColumnMap
) -> tuple[int, int]:
    for reading_index, rows in enumerate(readings):
        for index, cells in enumerate(rows):
            first_column = [row[0] for row in rows[index:] if any(row[1:])]
            headers = (cells, first_column) if any(cells[1:]) else ()
            if any(find_layout(header, column_map).labels for header in headers):
                return reading_index, index
            if headers:
                break
    raise InputError(
        "missing_column",
        f"no header with a text column in the first {MAX_HEADER_ROW} rows; "
        "set --column text=COLUMN",
    )


def _find_widest_row(readings: Sequence[Sequence[Cells]]) -> tuple[int, int]:
    """An attached table need not have a text column. A header may leave one cell empty."""
    widths = [[sum(not is_blank(cell) for cell in cells) for cells in rows] for rows in readings]
    best = max(widths, key=lambda counts: (sum(count > 1 for count in counts), sum(counts)))
    min_width = max(best) - (max(best) > 2)
    return widths.index(best), next(i for i, width in enumerate(best) if width >= min_width)


class GroupEnd(str):
    """An empty cell to the right of a workbook's merged cell, which ends that heading's group."""


class MergedHeading(str):
    """A workbook's cell that is merged over the columns of its group."""


def complete_header(
    header: Cells, above: Cells, column_map: ColumnMap, records: Sequence[Cells]
) -> tuple[Cells, Cells]:
    """Return `header` with the headings of the row `above` for its gaps, and that row's rest.

    `records` are the first rows below `header`.
    """
    is_header_row = sum(not is_blank(cell) for cell in above) > 1
    is_indented = bool(above) and is_blank(above[0])
    flags = set(chain(*find_marking_columns(above))) if is_header_row else set()
    cells, rest = list(header), list(above)
    for index, cell in enumerate(above):
        own = cells[index] if index < len(cells) else None
        if is_blank(own) and (index in flags or isinstance(own, ImpliedValue)):
            cells += [None] * (index + 1 - len(cells))
            cells[index], rest[index] = cell or getattr(own, "value", None), None
    has_groups = (is_header_row or is_indented) and not any(map(is_flag_value, above))
    return (_attach_groups(cells, above, column_map, records) if has_groups else cells), rest


def _attach_groups(
    header: Cells, groups: Cells, column_map: ColumnMap, records: Sequence[Cells]
) -> Cells:
    """Give each unused column of `header` the nearest heading of `groups` at or before its index.

    Without a merge, a heading's span is unknown, and it may be a word of a title. Its flags are
    then the columns that name an authority, and the others up to one of other values in `records`.
    """
    unused_names = find_layout(header, column_map).unused_names
    cells, group, is_merged, is_in_span = list(header), "", False, False
    for index, (cell, heading) in enumerate(zip_longest(header, groups[: len(header)])):
        if cell not in unused_names or isinstance(heading, GroupEnd):  # A field ends one too.
            group = ""
        elif not is_blank(heading):
            is_group = _is_heading(heading) and heading != cell
            group = str(heading) if is_group and not str(heading).endswith(":") else ""
            is_merged = isinstance(heading, MergedHeading)
            is_in_span = any(find_marking_words(group)) or not _REPORT_STAMP.search(group)
        if group:
            name = split_name(str(cell))
            is_member = is_merged or bool(_AUTHORITY.search(name))
            if not (is_member or _MARKING_DETAIL.search(name)):
                is_in_span &= not _has_other_values(records, index)
            is_flag = is_member or (is_in_span and not _CASE_STATE.search(name))
            cells[index] = Subheading(str(cell), group, is_flag)
    return cells


def _has_other_values(records: Sequence[Cells], index: int) -> bool:
    """Return whether most `records` have a value that is no flag in column `index`."""
    values = (row[index] for row in records if index < len(row) and not is_blank(row[index]))
    return 2 * sum(not (is_flag_value(v) or is_false_value(v)) for v in values) > len(records)


def merge_subheadings(header: Cells, row: Cells, column_map: ColumnMap) -> Cells | None:
    """Return the whole header if `row`, just below `header`, names marking columns of a group."""
    names = [cell for cell in row if not is_blank(cell)]
    text_indexes = find_layout(header, column_map).indexes.get("text", ())
    has_text = any(index < len(row) and not is_blank(row[index]) for index in text_indexes)
    if has_text or not text_indexes or len(names) < 2 or not all(map(_is_heading, names)):
        return None
    merged = [cell or heading for cell, heading in zip_longest(row, header)]
    merged_header = _attach_groups(merged, header, column_map, ())
    if any(find_marking_columns(row)):
        return merged_header
    # A record without text has values only where the header has names, or has flags.
    has_new_column = any(cell and not heading for cell, heading in zip_longest(row, header))
    marking_indexes = set(chain(*find_marking_columns(merged_header)))
    has_marking = any(cell and index in marking_indexes for index, cell in enumerate(row))
    is_header = has_new_column and has_marking and not any(map(is_flag_value, names))
    return merged_header if is_header else None


class HeaderTracker:
    """Follows the rows below a header, and has the `layout` of the table that they are in."""

    def __init__(self, layout: Layout, column_map: ColumnMap) -> None:
        self._set_layout(layout)
        self._column_map = column_map
        self.is_at_gap = False
        self._is_double_spaced = False  # A gap then separates no tables.

    def _set_layout(self, layout: Layout) -> None:
        self.layout, self._has_record = layout, False
        self._key_indexes = [*layout.indexes.get("id", ()), *layout.indexes.get("text", ())[:1]]

    def advance_to_row(self, cells: Cells) -> bool:
        """Return whether the next row, `cells`, is the header of a table with other columns."""
        values = filterfalse(is_blank, cells)
        is_gap = next(values, None) is None or next(values, None) is None
        follows_gap, self.is_at_gap = self.is_at_gap, is_gap
        if is_gap:
            return False
        if not self._has_record:
            self._has_record, self._is_double_spaced = True, follows_gap
        self._is_double_spaced &= follows_gap
        layout, keys = self.layout, self._key_indexes
        for index in keys:
            if index < len(cells) and _DIGIT.search(str(cells[index])):
                return False
        names = [*filterfalse(is_blank, cells)]
        if not any(_names_text(cell, self._column_map) for cell in names):
            return False
        other = find_layout(cells, self._column_map)
        if "text" not in other.indexes or not all(map(_is_heading, names)):
            return False
        # A record's type or channel may be `Note` too, but not its ID and its text together.
        roles = [(field, i) for field in ("id", "text") for i in layout.indexes.get(field, ())[:1]]
        repeats_roles = bool(keys) and all(i in other.indexes.get(field, ()) for field, i in roles)
        repeats_name = any(a and a == b for a, b in zip(layout.names, other.names, strict=False))
        repeats_name |= other.names[other.indexes["text"][0]] in layout.names
        has_fields = len(other.indexes) > 1 or repeats_name or any(other.markings)
        is_apart = follows_gap and not self._is_double_spaced
        if is_header := has_fields and (is_apart or repeats_roles):
            self._set_layout(other)
        return bool(is_header)


def _names_text(cell: object, column_map: ColumnMap) -> bool:
    """This rules out nearly every record, at far less cost than `find_layout`."""
    is_short = isinstance(cell, str) and len(cell) <= MAX_HEADING_LENGTH
    return is_short and normalize_name(cell) in list_text_names(column_map)


def _is_heading(cell: object) -> bool:
    is_short = isinstance(cell, str) and len(cell) <= MAX_HEADING_LENGTH
    return (
        is_short and not normalize_name(cell)[:1].isdigit() and not _PROSE_ENDING.search(str(cell))
    )
