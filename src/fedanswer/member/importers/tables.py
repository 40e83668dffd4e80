"""Row conversion for delimited files, worksheets and Parquet tables."""

from collections.abc import Callable, Iterable, Iterator
from itertools import chain, islice, takewhile, zip_longest
from typing import Any

from msgspec.structs import force_setattr, replace

from fedanswer.common.protocol.document import Change, Document, Restriction
from fedanswer.member.importers.attached_tables import read_attached_table
from fedanswer.member.importers.columns import Layout, check_layout, find_layout
from fedanswer.member.importers.content import LinkedText, append_texts, list_links
from fedanswer.member.importers.fields import is_blank
from fedanswer.member.importers.headers import (
    MAX_HEADER_ROW,
    Cells,
    HeaderTracker,
    complete_header,
    has_narrative,
    merge_subheadings,
)
from fedanswer.member.importers.keys import report_replacement
from fedanswer.member.importers.known_rows import create_full_read_error
from fedanswer.member.importers.marking_cells import read_cell_marking
from fedanswer.member.importers.marking_columns import ImpliedValue, is_flag_value, unwrap_value
from fedanswer.member.importers.markings import (
    OWN_LABEL,
    UNMARKED,
    Marking,
    has_own_label,
    is_print_detail,
    is_restricting_legend,
    read_footer_marking,
    read_row_marking,
)
from fedanswer.member.importers.row_filter import HashedRow, RowFilter
from fedanswer.member.importers.rows import (
    RowLayout,
    convert_row,
    find_row_layout,
    read_restriction,
)
from fedanswer.member.importers.source import InputError, Rows, Source, check_text_length, mark_rows

__all__ = ["MAX_HEADER_ROW", "Cells"]

NumberedRow = tuple[int, Cells | InputError]
CheckHeader = Callable[[Cells], object]

_MARKING_VALUES = (
    "attorney-client",
    "do not share",
    "false",
    "privileged",
    "restricted",
    "sar",
    "suspicious activity report",
    "true",
    "yes",
)


class PartialRow(list[object]):
    """The cells of a last line that has no line break, so that its file may be cut off."""


def read_table(
    source: Source,
    header: Cells,
    rows: Iterable[NumberedRow],
    preamble: Iterable[Cells] = (),
    reread_rows: Iterable[NumberedRow] = (),
    check_header: CheckHeader = lambda header: None,
    row_filter: RowFilter[Any] | None = None,
) -> Rows:
    """Convert the `rows` below `header`. `reread_rows` repeats them, and `row_filter` feeds both.

    `check_header` raises if the table below a header cannot be imported.
    A legend among those, or in the `preamble` above the header, marks every record.
    """
    preamble = [*preamble]
    label_marking = Marking(is_restricted=_has_title_label(preamble, header))
    header, preamble, rows, header_number = _read_whole_header(source, header, preamble, iter(rows))
    reread_rows = (row for row in reread_rows if row[0] > header_number)
    titles = [" ".join(str(cell) for cell in cells if cell) for cells in preamble]
    layout = find_layout(header, source.options.column_map)
    check_header(header)
    side_marking, rows = _read_side_legend(header, rows)
    title_marking = side_marking.combine(label_marking, *map(read_row_marking, preamble))
    has_records = "text" in layout.indexes or layout.labels
    if row_filter and has_records and not _list_group_indexes(header):
        row_filter.activate(
            [(cell, getattr(cell, "__dict__", None)) for cell in header], title_marking
        )
    tracker = HeaderTracker(layout, source.options.column_map)
    legend_numbers = {legend: n for n, _, legend in _find_legends(tracker, reread_rows)}
    if tracker.layout is not layout:  # The table has further headers.
        source.section = source.section or "table"
    legend_numbers.pop(UNMARKED, None)
    marking = title_marking.combine(*legend_numbers)
    if row_filter and (tracker.layout is not layout or marking != title_marking):
        row_filter.deactivate(invalidates_preview=tracker.layout is not layout)
    if source.is_attachment:
        return mark_rows(read_attached_table(source, titles, header, rows), marking)
    if title_marking.is_sar:
        source.add_notice("marked_table", "a title marks every record as a SAR")
    for legend, number in legend_numbers.items():
        name = "restricted" if legend.is_restricted else "a SAR"
        source.add_notice(
            "marked_table", f"the legend in row {number} marks every record as {name}"
        )
    rows = _remove_legends(source, layout, rows, marking.combine(source.marking))
    if has_records:
        records = mark_rows(_read_records(source, header, rows, check_header, row_filter), marking)
        return chain(_reject_skipped_table(source, preamble), records)
    return mark_rows(_read_transposed_records(source, header, rows), marking)


def _has_title_label(preamble: list[Cells], header: Cells) -> bool:
    """Directly above the header or its next column, a label may be a column's heading."""
    if not preamble:
        return False
    *rows, last_row = preamble
    if OWN_LABEL in last_row[len(_trim_cells(header)) + 1 :]:
        rows.append(last_row)
    return any(has_own_label(row, max_cell_count=2) for row in rows)


def _read_side_legend(
    header: Cells, rows: Iterator[NumberedRow]
) -> tuple[Marking, Iterator[NumberedRow]]:
    """A legend after a gap at the header's end names no column, unless `rows` have values."""
    *others, gap, last = "-", "-", *_trim_cells(header)
    if not (is_blank(gap) and " " in str(last) and is_restricting_legend(str(last))):
        return UNMARKED, rows
    first_rows = list(islice(rows, MAX_HEADER_ROW))
    records = (row for _, row in first_rows if not isinstance(row, InputError))
    has_values = any(len(_trim_cells(row)) >= len(others) for row in records)
    return Marking(is_restricted=not has_values), chain(first_rows, rows)


def _reject_skipped_table(source: Source, preamble: Iterable[Cells]) -> Rows:
    """Name the records that a later header has outranked. A text file has them as a note."""
    rows = [] if source.path.lower().removesuffix(".gz").endswith(".txt") else list(preamble)
    for index, cells in enumerate(rows):
        text_indexes = find_layout(cells, source.options.column_map).indexes.get("text", ())
        if any(
            not str(cells[i]).endswith(":") and has_narrative(rows[index + 1 :], i)
            for i in text_indexes
        ):
            cause = "a table above the header is not read; move it to a file of its own"
            yield source.reject_row(index + 1, InputError("ambiguous_layout", cause))
            return


def _read_whole_header(
    source: Source, header: Cells, preamble: list[Cells], rows: Iterator[NumberedRow]
) -> tuple[Cells, list[Cells], Iterator[NumberedRow], int]:
    """Join a header of two rows. The last result is the number of a row that it takes, or 0."""
    column_map = source.options.column_map
    first_rows = list(islice(rows, MAX_HEADER_ROW if preamble else 1))
    if preamble:
        records = [row for _, row in first_rows if not isinstance(row, InputError) and any(row)]
        header, preamble[-1] = complete_header(header, preamble[-1], column_map, records)
    for number, row in first_rows[:1]:
        if not isinstance(row, InputError) and (
            merged := merge_subheadings(header, row, column_map)
        ):
            return merged, preamble, chain(first_rows[1:], rows), number
    return header, preamble, chain(first_rows, rows), 0


def _read_legend(layout: Layout, row: Cells) -> Marking:
    """A legend is alone in its row but for a page number, or is where a record has its ID."""
    values = {i: text for i, cell in enumerate(row) if cell and (text := str(cell).strip())}
    text_indexes = layout.indexes.get("text", ())
    if len(values) > 1:
        key_indexes = layout.key_indexes
        has_fields = any(index in values for index in (*key_indexes, *text_indexes, *layout.labels))
        keys = [values.get(index, "") for index in (key_indexes if has_fields else values)]
        if any(" " in key and is_restricting_legend(key) for key in keys):
            return Marking(is_restricted=True)
        values = dict(islice((pair for pair in values.items() if not is_print_detail(pair[1])), 2))
    if len(values) != 1:
        return UNMARKED
    [(index, text)] = values.items()
    return read_footer_marking(text, may_be_record=index in text_indexes)


def _is_plain_record(layout: Layout, row: Cells) -> bool:
    """Rule out nearly every row cheaply: it has a text, and an ID or a date that is no legend."""
    indexes, has_key = layout.indexes, False
    if len(row) < len(layout.names) or "text" not in indexes:
        return False
    for index in layout.key_indexes:
        key = str(row[index] or "").strip()
        if " " in key and is_restricting_legend(key):
            return False
        has_key = has_key or (
            key != "" and index not in indexes["text"] and not is_print_detail(key)
        )
    text = str(row[indexes["text"][0]] or "").strip()
    return has_key and text != "" and not is_print_detail(text)


def _find_legends(
    tracker: HeaderTracker, rows: Iterable[NumberedRow]
) -> Iterator[tuple[int, Cells | InputError, Marking]]:
    for number, row in rows:
        if isinstance(row, InputError) or tracker.advance_to_row(row):
            yield number, row, UNMARKED
        else:
            layout = tracker.layout
            yield (
                number,
                row,
                UNMARKED if _is_plain_record(layout, row) else _read_legend(layout, row),
            )


def _remove_legends(
    source: Source, layout: Layout, rows: Iterable[NumberedRow], marking: Marking
) -> Iterator[NumberedRow]:
    """Empty each row that is a legend, and stop at one that the table's `marking` lacks."""
    tracker = HeaderTracker(layout, source.options.column_map)
    for number, row, legend in _find_legends(tracker, rows):
        if legend == UNMARKED:
            yield number, row
        elif marking.combine(legend) != marking:
            raise InputError(
                "ambiguous_layout",
                f"the legend in row {number} was added while the file was read; import it again",
            )
        else:
            yield number, ()


def _read_transposed_records(source: Source, first_row: Cells, rows: Iterable[NumberedRow]) -> Rows:
    """Read a table that has its labels in the first column, and a record in each other one."""
    table = [first_row]
    for _, row in rows:
        if isinstance(row, InputError):
            raise row
        table += [row] if any(row) else []
        if len(table) > MAX_HEADER_ROW:
            break
    header, *records = zip_longest(*table)
    is_complete = len(table) <= MAX_HEADER_ROW and all(header) and len(set(header)) == len(header)
    if not (is_complete and find_layout(header, source.options.column_map).labels):
        raise InputError("missing_column", "no header with a text column; set --column text=COLUMN")
    yield from _read_records(source, header, enumerate(records, 2))


def _read_records(
    source: Source,
    header: Cells,
    rows: Iterable[NumberedRow],
    check_header: CheckHeader = lambda header: None,
    row_filter: RowFilter[Any] | None = None,
) -> Rows:
    """Skip empty rows and repetitions of the header. A further header replaces it."""
    column_map, remaining_rows = source.options.column_map, iter(rows)
    section = source.section
    while header:
        columns = find_row_layout(header, column_map)
        layout = check_layout(columns.layout, column_map)
        source.report_unused_columns(columns.unused_names)
        source.section = section and f"{section} {hash(tuple(layout.names))}"
        names, header = _trim_cells(header), ()
        group_values = dict.fromkeys(_list_group_indexes(names))
        group = None if group_values else _MarkedGroup(source, layout)
        group = group if group and group.is_possible else None
        unnamed_indexes, tracker = layout.list_unnamed_indexes(), HeaderTracker(layout, column_map)
        for row_number, row in remaining_rows:
            if isinstance(row, InputError):
                yield source.reject_row(row_number, row)
                yield from _list_restrictions(source, columns, getattr(row, "rows", ()))
            elif tracker.advance_to_row(cells := _trim_cells(row)) and cells != names:
                if row_filter and row_filter.is_active and row_filter.has_known_rows:
                    raise create_full_read_error("the preview missed a further header")
                row_filter = None  # The rows' hashes cover only the first header.
                check_header(header := row)
                source.add_notice("further_header", f"row {row_number} is read as a header")
                break
            elif cells and cells != names:
                notice_count = source.notice_count
                if unnamed_indexes:
                    _report_unnamed_columns(source, unnamed_indexes, cells)
                try:
                    cells += row[len(cells) : len(layout.names)]
                    if group_values:
                        _fill_group_cells(cells, group_values)
                    if (is_partial := type(row) is PartialRow) or len(cells) != len(layout.names):
                        _check_width(source, columns, cells, is_partial)
                        cells += [None] * (len(layout.names) - len(cells))
                    if group:
                        group.fill_markings(cells)
                    change = _convert_row(source, columns, cells)
                    if (
                        row_filter
                        and type(row) is HashedRow
                        and type(change) is Document
                        and source.notice_count == notice_count
                        and (len(names) == 1 or not tracker.is_at_gap)
                        and not (group and group.is_continued(cells))
                    ):
                        force_setattr(change, "row_hash", row.row_hash)
                    yield from report_replacement(source, row_number, change)
                except InputError as error:
                    yield from source.report_rejection(row_number, error)


def _list_restrictions(
    source: Source, columns: RowLayout, rows: Iterable[Cells]
) -> Iterator[Restriction]:
    for row in rows:
        cells = _trim_cells(row)
        cells += [None] * (len(columns.header) - len(cells))
        if restriction := read_restriction(source, columns, cells[: len(columns.header)]):
            yield restriction


class _MarkedGroup:
    """A report without arrows may also show its first column and its marking only once a group."""

    def __init__(self, source: Source, layout: Layout) -> None:
        self._source, self._layout = source, layout
        self._indexes = sorted({*chain(*layout.markings)})
        self._first_index = next((i for i, name in enumerate(layout.names) if name), 0)
        self._first_row: list[object] = []

    @property
    def is_possible(self) -> bool:
        return bool(self._indexes) and self._first_index not in self._indexes

    def is_continued(self, cells: list[object]) -> bool:
        return is_blank(cells[self._first_index])

    def fill_markings(self, cells: list[object]) -> None:
        if not self.is_continued(cells):
            self._first_row = cells
        elif self._first_row and all(_is_empty(cells[index]) for index in self._indexes):
            markings = self._layout.markings
            if markings.read_marking(self._first_row) != markings.read_marking(cells) and any(
                markings.read_marking(self._first_row)
            ):
                for index in self._indexes:
                    cells[index] = ImpliedValue(unwrap_value(self._first_row[index]))
                cause = "a row whose first cell and marking are empty has the marking of its group"
                self._source.add_notice_once("marked_group", cause)


def _is_empty(cell: object) -> bool:
    return is_blank(cell) and not isinstance(cell, ImpliedValue)


def _list_group_indexes(header: Cells) -> list[int]:
    """A grouped report starts with the columns that group it, whose names end in an arrow."""
    indexes = (index for index, name in enumerate(header) if not is_blank(name))
    return list(takewhile(lambda i: str(header[i]).endswith(("\u2191", "\u2193")), indexes))


def _fill_group_cells(cells: list[object], group_values: dict[int, object]) -> None:
    """Only a group's first row shows its value. `group_values` has the last one by column."""
    for index, cell in enumerate(cells[: max(group_values, default=-1) + 1]):
        if index not in group_values or isinstance(cell, ImpliedValue):
            continue
        if cell == group_values[index] and len(group_values) == 1 and not is_blank(cell):
            group_values.clear()  # A value that repeats in the next row is sorted, and not grouped.
        elif not is_blank(cell):
            group_values.update({later: None for later in group_values if later > index})
            group_values[index] = cell
        elif (value := group_values[index]) is not None:
            implied = value if isinstance(value, ImpliedValue) else ImpliedValue(value)
            cells[index] = group_values[index] = implied


def _report_unnamed_columns(source: Source, indexes: list[int], cells: Cells) -> None:
    """Report them by position, and only with a value, since exports often have empty columns."""
    source.report_unused_columns(
        f"unnamed column {index + 1}"
        for index in indexes
        if index < len(cells) and not is_blank(cells[index])
    )


def _trim_cells(row: Cells) -> list[object]:
    cells = [cell.strip() if type(cell) is str else cell for cell in row]
    while cells and is_blank(cells[-1]):
        cells.pop()
    return cells


def _check_width(source: Source, columns: RowLayout, cells: list[object], is_partial: bool) -> None:
    """`cells` has no more empty cells than its line. Those that are too many are taken for text."""
    column_count, layout = len(columns.header), columns.layout
    if (surplus := len(cells) - column_count) > 0:
        cause = f"the row has {len(cells)} cells and the header has {column_count}"
        start = min(layout.list_text_indexes(), default=0) + 1
        cells = cells[:start] + cells[start + surplus :]
    elif is_partial and _may_lack_end(columns, cells):
        cause = "the file may end inside this row; if the row is whole, add a line break after it"
        cells = cells[:-1] if _is_cut_value(cells[-1]) else cells
        permissions = layout.markings.permissions  # A cell that is cut off denies nothing.
        cells = cells + [
            "yes" if i in permissions else None for i in range(len(cells), column_count)
        ]
    else:
        return
    error = InputError("malformed_row", cause)
    error.restriction = next(_list_restrictions(source, columns, [cells]), None)
    raise error


def _may_lack_end(columns: RowLayout, cells: list[object]) -> bool:
    """Many programs write no last line break, so a row that shows all its flags is whole."""
    last_index = len(_trim_cells(columns.header)) - 1
    if len(cells) <= last_index:
        return True
    flag_indexes = {*chain(*columns.layout.markings), *columns.changes.list_indexes()}
    is_flag = last_index in flag_indexes or any(
        read_cell_marking(str(columns.header[last_index]), "yes")
    )
    return is_flag and _is_cut_value(cells[last_index])


def _is_cut_value(cell: object) -> bool:
    value = str(cell).lower()
    is_prefix = any(word.startswith(value) and word != value for word in _MARKING_VALUES)
    return is_prefix and not is_flag_value(value)


def _convert_row(source: Source, columns: RowLayout, cells: list[object]) -> Change | None:
    links = []
    if LinkedText in map(type, cells):
        links = list_links(cells[i] for i in columns.layout.list_text_indexes())
        cells = [str(cell) if isinstance(cell, LinkedText) else cell for cell in cells]
    change = convert_row(source, columns, cells)
    if links and isinstance(change, Document):
        check_text_length(len(text := append_texts(change.text, links)))
        return replace(change, text=text)
    return change
