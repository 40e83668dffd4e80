"""Header detection and row conversion for delimited files and worksheets."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import zip_longest

from fedanswer.common.protocol.document import Document
from fedanswer.importers.attached_tables import read_attached_table
from fedanswer.importers.columns import Layout, check_layout, find_layout
from fedanswer.importers.fields import build_document, is_blank, register_document
from fedanswer.importers.markings import UNMARKED, Marking, read_footer_marking, read_legends
from fedanswer.importers.source import InputError, Rows, Source, mark_rows

MAX_HEADER_ROW = 50

Cells = Sequence[object]
NumberedRow = tuple[int, Cells | InputError]


def find_header(readings: Sequence[Sequence[Cells]], source: Source) -> tuple[int, int]:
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
            if "text" in fields and (is_certain or starts_table):
                ranks[reading_index, index] = (len(fields), width > 1, -index)
                if is_certain and width > 1:
                    break  # Later rows are records.
    if not ranks:
        for reading_index, rows in enumerate(readings):
            for index, cells in enumerate(rows):
                first_column = [row[0] for row in rows[index:] if any(row[1:])]
                headers = (cells, first_column) if any(cells[1:]) else ()
                if any(find_layout(header, options.column_map).labels for header in headers):
                    return reading_index, index
                if headers:
                    break
        raise InputError(
            "missing_column",
            f"no header with a text column in the first {MAX_HEADER_ROW} rows; "
            "set --column text=COLUMN",
        )
    return max(ranks, key=ranks.__getitem__)


def _find_widest_row(readings: Sequence[Sequence[Cells]]) -> tuple[int, int]:
    """An attached table need not have a text column. A header may leave one cell empty."""
    widths = [[sum(not is_blank(cell) for cell in cells) for cells in rows] for rows in readings]
    best = max(widths, key=lambda counts: (sum(count > 1 for count in counts), sum(counts)))
    min_width = max(best) - (max(best) > 2)
    return widths.index(best), next(i for i, width in enumerate(best) if width >= min_width)


def read_table(
    source: Source,
    header: Cells,
    rows: Iterable[NumberedRow],
    preamble: Iterable[Cells] = (),
    reread_rows: Iterable[NumberedRow] = (),
) -> Rows:
    """Convert the `rows` below `header`. `reread_rows` repeats them, unless they are from a pipe.

    A legend among those, or in the `preamble` above the header, marks every record.
    """
    titles = [" ".join(str(cell) for cell in cells if cell) for cells in preamble]
    layout = find_layout(header, source.options.column_map)
    legend_numbers = {_read_legend(layout, row): number for number, row in reread_rows}
    legend_numbers.pop(UNMARKED, None)
    title_marking = read_legends(titles)
    marking = title_marking.combine(*legend_numbers)
    if source.is_attachment:
        return mark_rows(read_attached_table(source, titles, header, rows), marking)
    if title_marking.is_sar:
        source.add_notice("marked_table", "a title marks every record as a SAR")
    for legend, number in legend_numbers.items():
        name = "restricted" if legend.is_restricted else "a SAR"
        source.add_notice(
            "marked_table", f"the legend in row {number} marks every record as {name}"
        )
    is_transposed = not ("text" in layout.indexes or layout.labels)
    read_records = _read_transposed_records if is_transposed else _read_records
    rows = _remove_legends(layout, rows, marking.combine(source.marking))
    return mark_rows(read_records(source, header, rows), marking)


def _read_legend(layout: Layout, row: Cells | InputError) -> Marking:
    if isinstance(row, InputError) or len(values := [*filter(None, row)]) != 1:
        return UNMARKED
    is_text = row.index(values[0]) in layout.indexes.get("text", ())
    return read_footer_marking(str(values[0]).strip(), may_be_record=is_text)


def _remove_legends(
    layout: Layout, rows: Iterable[NumberedRow], marking: Marking
) -> Iterator[NumberedRow]:
    """Omit each row that is a legend, and stop at one that the table's `marking` lacks."""
    for number, row in rows:
        if (legend := _read_legend(layout, row)) == UNMARKED:
            yield number, row
        elif marking.combine(legend) != marking:
            raise InputError(
                "ambiguous_layout",
                f"the legend in row {number} was read too late to mark the rows above it, and the "
                "rows below it are not imported; move it above the header, and import them again",
            )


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


def _read_records(source: Source, header: Cells, rows: Iterable[NumberedRow]) -> Rows:
    """Skip empty rows and repetitions of the header."""
    options = source.options
    layout = check_layout(find_layout(header, options.column_map), options.column_map)
    source.report_unused_columns(layout.unused_names)
    header = _trim_cells(header)
    unnamed_indexes = layout.list_unnamed_indexes()
    for row_number, row in rows:
        try:
            if isinstance(row, InputError):
                raise row
            cells = _trim_cells(row)
            if cells and cells != header:
                if unnamed_indexes:
                    _report_unnamed_columns(source, unnamed_indexes, cells)
                yield _convert_row(source, layout, cells)
        except InputError as error:
            yield source.reject_row(row_number, error)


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


def _convert_row(source: Source, layout: Layout, cells: list[object]) -> Document:
    column_count = len(layout.names)
    if len(cells) > column_count:
        raise InputError(
            "malformed_row", f"the row has {len(cells)} cells and the header has {column_count}"
        )
    fields = layout.select_fields(cells + [None] * (column_count - len(cells)))
    document = build_document(fields, source.options, None if "id" in fields else "row")
    return register_document(source, layout, document)
