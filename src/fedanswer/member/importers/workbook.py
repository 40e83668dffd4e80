"""Excel workbooks. Each worksheet is a table with its own header."""

import re
import warnings
import zipfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from datetime import date, datetime
from functools import partial
from itertools import chain, compress, count, islice, repeat, zip_longest
from operator import attrgetter, is_not
from string import digits
from typing import Any, NamedTuple, cast
from xml.parsers import expat

import openpyxl
from lxml import etree  # type: ignore[import-untyped]
from openpyxl.packaging.relationship import get_dependents, get_rels_path
from openpyxl.utils import column_index_from_string, get_column_letter, range_boundaries
from openpyxl.utils.datetime import WINDOWS_EPOCH, from_excel
from openpyxl.utils.escape import unescape
from openpyxl.xml.constants import ARC_WORKBOOK, DRAWING_NS, REL_NS, SHEET_MAIN_NS

from fedanswer.member.importers.colors import Color
from fedanswer.member.importers.columns import find_layout
from fedanswer.member.importers.content import LinkedText, format_link
from fedanswer.member.importers.dates import SPREADSHEET_SERIAL
from fedanswer.member.importers.headers import (
    MAX_HEADER_ROW,
    Cells,
    GroupEnd,
    MergedHeading,
    find_header,
)
from fedanswer.member.importers.marking_columns import ImpliedValue
from fedanswer.member.importers.marking_words import normalize_name
from fedanswer.member.importers.markings import (
    UNMARKED,
    Marking,
    has_own_label,
    read_cover_marking,
    read_legends,
    read_name_marking,
)
from fedanswer.member.importers.numbers import FormattedNumber
from fedanswer.member.importers.properties import read_office_marking
from fedanswer.member.importers.rows import find_row_layout
from fedanswer.member.importers.source import (
    InputError,
    RowError,
    Rows,
    Source,
    mark_rows,
    report_damage,
)
from fedanswer.member.importers.tables import read_table
from fedanswer.member.importers.workbook_styles import (
    CellStyles,
    can_show_white_text,
    read_run_colors,
    read_shared_run_colors,
)

# openpyxl streams worksheets, but keeps the other parts, such as shared strings, in memory.
MAX_RESIDENT_BYTES = 2**30

_LITERAL_IN_FORMAT = re.compile(r"[^0#?,.@]")
_MAX_UNTRIMMED_CELLS = 256
_MAX_EXACT_NUMBER = 10**15
_ROW_TAG, _COLUMN_TAG = f"{SHEET_MAIN_NS} row", f"{SHEET_MAIN_NS} col"
_CELL_TAG, _FORMULA_TAG, _VALUE_TAG, _INLINE_TAG = (
    f"{SHEET_MAIN_NS} {name}" for name in ("c", "f", "v", "is")
)
_FORMULA_CAUSE = "a formula has no saved result; open and save the file in a spreadsheet program"
_MARGINS_TAG, _EXTENSIONS_TAG = f"{SHEET_MAIN_NS} headerFooter", f"{SHEET_MAIN_NS} extLst"
_RULE_TAG = f"{SHEET_MAIN_NS} cfRule"
_CONDITIONAL_FORMAT_TAG = f"{SHEET_MAIN_NS} conditionalFormatting"
_MERGE_TAG, _LINK_TAG = f"{SHEET_MAIN_NS} mergeCell", f"{SHEET_MAIN_NS} hyperlink"
_DARK_TABLE = re.compile(r'\A(?=.*"TableStyleDark[1-7]").*?\sref="([A-Z\d:]+)"', re.S)
_LINK_FORMULA = re.compile(r'^HYPERLINK\("([^"]+)" ?[,)]', re.IGNORECASE)
_MARGIN_CODE = re.compile(r'&(?:"[^"]*"|K.{6}|\d+|[A-Z])|_x000[ADad]_')


class SheetView(NamedTuple):
    """What openpyxl omits from a worksheet's rows.

    `formula_indexes` has the columns of each row whose formulas were saved without a result.
    `merged_ranges` has the column index and last row of each merge of rows, by its first row.
    `links` has the column index and the target of each hyperlink, by row.
    `merged_columns` has the column indexes of each merge of columns, by its first row.
    `read_cells` adds the columns of each row whose values are concealed to `concealed_indexes`.
    `filled_ranges` has the references of dark tables and of rules that can show white text.
    `run_colors` has the colors of the parts of a cell's text, by its row and column index.
    """

    hidden_row_numbers: set[int]
    hidden_column_indexes: list[range]
    margin_texts: list[str]
    formula_indexes: dict[int, list[int]]
    merged_ranges: dict[int, list[tuple[int, int]]]
    links: dict[int, list[tuple[int, str]]]
    merged_columns: dict[int, list[range]]
    concealed_indexes: dict[int, set[int]]
    filled_ranges: list[str]
    run_colors: dict[tuple[int, int], set[Color]]

    def is_column_hidden(self, index: int) -> bool:
        return any(index in indexes for indexes in self.hidden_column_indexes)


def read_rows(source: Source) -> Rows:
    with open_worksheets(source) as worksheets:
        is_empty = source.is_snapshot and not any(map(_has_cells, worksheets))
        marking = _read_cover(source, worksheets[0]) if len(worksheets) > 1 else UNMARKED
        for number, worksheet in enumerate(worksheets, 1):
            sheet_source = replace(source, sheet_number=number)
            sheet_source.section = f"sheet {number}" if len(worksheets) > 1 else ""
            try:
                yield from mark_rows(_read_worksheet(sheet_source, worksheet), marking)
            except InputError as error:
                yield sheet_source.reject_row(None, error)
    if is_empty:
        source.check_empty_file()
    with zipfile.ZipFile(source.stream) as archive:
        if any(name.startswith("xl/comments") for name in archive.namelist()):
            cause = "the comments of cells are not read; move them to a column, or delete them"
            yield source.reject_row(None, InputError("unsupported_format", cause))


def _has_cells(worksheet: Any) -> bool:
    with suppress(InputError):  # The sheet's reader reports it.
        return any(read_cells(worksheet))
    return True


def _read_cover(source: Source, worksheet: Any) -> Marking:
    """Return the marking that a first sheet without a table of records gives its workbook."""
    rows: list[tuple[int, Cells]] = []
    try:
        rows += islice(read_cells(worksheet), MAX_HEADER_ROW)
        _find_header_index(replace(source, is_attachment=False), rows)
    except InputError:
        marking = read_cover_marking(cells for _, cells in rows)
        if any(marking):
            name = "restricted" if marking.is_restricted else "a SAR"
            source.add_notice("marked_table", f"the first sheet marks every record as {name}")
        return marking
    return UNMARKED


@contextmanager
def open_worksheets(source: Source) -> Iterator[list[Any]]:
    with report_damage("xlsx"):
        source.stream = source.open_random_access()
        _check_size(source)
        # Its warnings concern formatting, and some of them quote cell values.
        warnings.filterwarnings("ignore", module="openpyxl")
        with closing(openpyxl.load_workbook(source.stream, read_only=True, data_only=True)) as book:
            if not book.worksheets:
                cause = "no sheet is readable; save Strict Open XML as an Excel Workbook"
                raise InputError("unsupported_format", cause)
            yield book.worksheets


def read_cells(
    worksheet: Any, view: SheetView | None = None, *, keeps_errors: bool = False
) -> Iterator[tuple[int, Cells]]:
    """Yield the rows that are not empty, with their numbers.

    With `view`, errors and the lower cells of a merge are an ImpliedValue instead of None.
    If `keeps_errors`, an error is its text, such as #REF!.
    """
    # Some exporters declare dimensions that omit rows.
    worksheet.reset_dimensions()
    merges: dict[int, tuple[int, ImpliedValue]] = {}  # The last row and the value, by column.
    styles = CellStyles(view.filled_ranges if view else ())
    for number, row in enumerate(map(_trim_row, worksheet.iter_rows()), 1):
        cells = [
            ImpliedValue(cell.value)
            if view and cell.data_type == "e"
            else _get_value(cell, keeps_errors)
            for cell in row
        ]
        if view and (
            indexes := {
                index
                for index, cell in enumerate(row)
                if cells[index]
                and styles.is_concealed(cell, view.run_colors.get((number, index), ()))
            }
        ):
            view.concealed_indexes[number] = indexes
        merges = {index: merge for index, merge in merges.items() if number <= merge[0]}
        for index, (_, value) in merges.items():
            cells += [None] * (index + 1 - len(cells))
            cells[index] = cells[index] or value
        for index, last_number in view.merged_ranges.get(number, ()) if view else ():
            if index < len(cells) and (first := cells[index]) is not None:
                is_implied = isinstance(first, ImpliedValue)
                merges[index] = (
                    last_number,
                    cast(ImpliedValue, first) if is_implied else ImpliedValue(first),
                )
        for index, target in view.links.get(number, ()) if view else ():
            if index < len(cells) and type(text := cells[index]) is str:
                cells[index] = linked = LinkedText(text.strip())
                linked.link = format_link(text, target)
        if any(cells):
            if worksheet.sheet_state != "visible":
                raise InputError("hidden_sheet", "the sheet is hidden; unhide it to import it")
            yield number, cells


def _trim_row(row: Sequence[Any]) -> Sequence[Any]:
    """A row that is formatted to the sheet's edge has 16,384 cells."""
    if len(row) <= _MAX_UNTRIMMED_CELLS:
        return row
    values = list(map(attrgetter("value"), row))
    return row[: max(compress(count(1), map(is_not, values, repeat(None))), default=0)]


def _list_relationships(worksheet: Any) -> Iterable[Any]:
    archive = worksheet.parent._archive
    path = get_rels_path(worksheet._worksheet_path)  # type: ignore[no-untyped-call]
    return get_dependents(archive, path) if path in archive.namelist() else ()


def _read_text_boxes(worksheet: Any) -> list[str]:
    """Return the paragraphs of the shapes that are drawn on `worksheet`."""
    archive = worksheet.parent._archive
    parser = etree.XMLParser(resolve_entities=False)
    return [
        text
        for item in _list_relationships(worksheet)
        if item.Type.endswith("/drawing")
        for paragraph in etree.fromstring(archive.read(item.target), parser).iter(
            f"{{{DRAWING_NS}}}p"
        )
        if (
            text := "".join(
                each.text or "" for each in paragraph.iter(f"{{{DRAWING_NS}}}t")
            ).strip()
        )
    ]


def _list_dark_tables(worksheet: Any) -> list[str]:
    """Return the references of the tables whose style fills their rows with a dark color."""
    paths = (item.target for item in _list_relationships(worksheet) if item.Type.endswith("/table"))
    archive = worksheet.parent._archive
    tables = (archive.read(path).decode() for path in paths if path in archive.namelist())
    return [match[1] for match in map(_DARK_TABLE.search, tables) if match]


def read_sheet_view(worksheet: Any) -> SheetView:
    """Parse the worksheet again, because openpyxl discards these elements when it streams."""
    view = SheetView(set(), [], [], {}, {}, {}, {}, {}, _list_dark_tables(worksheet), {})
    shared_colors, inline_indexes = read_shared_run_colors(worksheet.parent), count()
    inline_colors = read_run_colors(worksheet.parent._archive, worksheet._worksheet_path, "is")
    targets = {item.Id: item.Target for item in _list_relationships(worksheet)}
    formula: list[str] = []
    rule_ranges: list[str] = []
    row_number = column_number = 0
    cell_type, has_formula, texts = "", False, list[str]()
    # A library that cannot calculate saves no result, or 0 and a request to calculate.
    is_uncalculated = b'fullCalcOnLoad="1"' in worksheet.parent._archive.read(ARC_WORKBOOK)

    def handle_end(tag: str) -> None:
        if tag in (_VALUE_TAG, _INLINE_TAG):
            parser.CharacterDataHandler, colors = None, None
            if tag == _INLINE_TAG:
                colors = inline_colors.get(next(inline_indexes))
            elif shared_colors and cell_type == "s" and texts:
                colors = shared_colors.get(int("".join(texts)))
            if colors:
                view.run_colors[row_number, column_number - 1] = colors
        elif tag == _FORMULA_TAG:
            parser.CharacterDataHandler = None
            for target in _LINK_FORMULA.findall("".join(formula)):
                view.links.setdefault(row_number, []).append((column_number - 1, target))
            formula.clear()
        elif tag == _CELL_TAG:
            has_result = (texts != ["0"] or not is_uncalculated) if texts else cell_type == "str"
            if has_formula and not has_result:
                view.formula_indexes.setdefault(row_number, []).append(column_number - 1)

    def handle_element(tag: str, attributes: dict[str, str]) -> None:
        nonlocal row_number, column_number, cell_type, has_formula, texts
        if tag == _CELL_TAG:
            letters = attributes.get("r", "").rstrip(digits)
            column_number = column_index_from_string(letters) if letters else column_number + 1
            cell_type, has_formula, texts = attributes.get("t", ""), False, []
        elif tag in (_VALUE_TAG, _INLINE_TAG):
            parser.CharacterDataHandler = texts.append
        elif tag == _FORMULA_TAG:
            has_formula, parser.CharacterDataHandler = True, formula.append
        elif tag == _LINK_TAG and (target := targets.get(attributes.get(f"{REL_NS} id"))):
            column, number, _, _ = range_boundaries(attributes["ref"])
            view.links.setdefault(number or 1, []).append(((column or 1) - 1, target))
        elif tag == _ROW_TAG:
            column_number = 0
            row_number = int(float(attributes.get("r", row_number + 1)))
            if _is_hidden(attributes, "ht"):
                view.hidden_row_numbers.add(row_number)
        elif tag == _COLUMN_TAG and _is_hidden(attributes, "width"):
            view.hidden_column_indexes.append(
                range(int(attributes["min"]) - 1, int(attributes["max"]))
            )
        elif tag == _MERGE_TAG:
            column, first_number, end, last_number = range_boundaries(attributes["ref"])
            if column and first_number and end and end > column:
                view.merged_columns.setdefault(first_number, []).append(range(column - 1, end))
            if column and first_number and last_number and last_number > first_number:
                view.merged_ranges.setdefault(first_number, []).append((column - 1, last_number))
        elif tag == _CONDITIONAL_FORMAT_TAG:
            rule_ranges[:] = attributes.get("sqref", "").split()
        elif tag == _RULE_TAG and can_show_white_text(worksheet.parent, attributes.get("dxfId")):
            view.filled_ranges.extend(rule_ranges)
            rule_ranges.clear()
        elif tag == _MARGINS_TAG:  # It follows all cells.
            parser.CharacterDataHandler = view.margin_texts.append
        elif tag == _EXTENSIONS_TAG:
            parser.CharacterDataHandler = None

    parser = expat.ParserCreate(namespace_separator=" ")
    parser.StartElementHandler, parser.EndElementHandler = handle_element, handle_end
    with worksheet._get_source() as stream:
        parser.ParseFile(stream)
    return view


def _is_hidden(attributes: dict[str, str], size_name: str) -> bool:
    return attributes.get("hidden") in ("1", "true") or float(attributes.get(size_name, 1)) == 0


def _check_size(source: Source) -> None:
    with zipfile.ZipFile(source.stream) as archive:
        source.budget.charge_bytes(sum(part.file_size for part in archive.infolist()))
        parts = [part for part in archive.infolist() if "/worksheets/" not in part.filename]
    size = sum(part.file_size for part in parts)
    if size > MAX_RESIDENT_BYTES:
        raise InputError(
            "too_large",
            f"the workbook expands to {size} bytes; the limit is {MAX_RESIDENT_BYTES}; use CSV",
        )


def check_formulas(view: SheetView) -> None:
    if view.formula_indexes:
        raise InputError("malformed_row", f"in row {min(view.formula_indexes)}, {_FORMULA_CAUSE}")


def _read_worksheet(source: Source, worksheet: Any) -> Rows:
    view, text_boxes = read_sheet_view(worksheet), _read_text_boxes(worksheet)
    if any(read_legends([text]) == UNMARKED for text in text_boxes):
        cause = "a text box is not read; move its text to a column, or delete it"
        yield source.reject_row(None, InputError("unsupported_format", cause))
    rows = read_cells(worksheet, view)
    if not (first_rows := list(islice(rows, MAX_HEADER_ROW))):
        check_formulas(view)
        return
    index = _find_header_index(source, first_rows)
    *preamble, header = (cells for _, cells in first_rows[: index + 1])
    if preamble:
        merges = view.merged_columns.get(first_rows[index - 1][0], [])
        preamble[-1] = _mark_groups([cell for cell, _ in zip_longest(preamble[-1], header)], merges)
        if has_own_label(first_rows[index - 1][1], 2) and (
            first_rows[index][0] > first_rows[index - 1][0] + 1
        ):
            preamble.append([])  # Above an empty row, the label heads no column.
    incomplete_numbers = _find_incomplete_rows(source, header, view, first_rows[index][0])
    epoch = worksheet.parent.epoch
    columns = find_row_layout(header, source.options.column_map)
    layout = columns.layout
    date_indexes = layout.indexes.get("created_at", []) if epoch != WINDOWS_EPOCH else []
    text_indexes = range(len(header)) if source.is_attachment else columns.searched_indexes
    hidden_indexes = {i for each in columns.fields if not each.is_quotable for i in each.indexes}
    hidden_indexes = set(filter(view.is_column_hidden, hidden_indexes))
    if not source.is_attachment:
        source.report_unused_columns(f"{header[i]} (hidden)" for i in sorted(hidden_indexes))

    def convert_cells(number: int, cells: Cells) -> Cells | InputError:
        if cells and number in incomplete_numbers:
            incomplete_numbers.remove(number)
            return RowError("malformed_row", _FORMULA_CAUSE, cells)
        if cells and (error := _find_concealment(view, number, cells, text_indexes)):
            return error
        cells = [None if i in hidden_indexes else cell for i, cell in enumerate(cells)]
        return _convert_serials(cells, date_indexes, epoch)

    body = (
        (n, convert_cells(n, row)) for n, row in _mark_gaps(chain(first_rows[index + 1 :], rows))
    )
    reread_rows = _mark_gaps(islice(read_cells(worksheet), index + 1, None))
    margins = [*_MARGIN_CODE.split("".join(view.margin_texts)), *text_boxes]
    label = read_office_marking(worksheet.parent._archive)
    marking = read_name_marking(worksheet.title).combine(read_legends(margins), label)
    check_header = partial(_check_hidden_columns, source, view=view)
    documents = read_table(source, header, body, preamble, reread_rows, check_header)
    yield from mark_rows(documents, marking)
    for number in sorted(incomplete_numbers):  # These have no other value.
        yield source.reject_row(number, InputError("malformed_row", _FORMULA_CAUSE))


def _find_concealment(
    view: SheetView, number: int, cells: Cells, indexes: Iterable[int]
) -> InputError | None:
    """Return the rejection of row `number` if the sheet hides it or its cells at `indexes`."""
    if number in view.hidden_row_numbers:
        return RowError(
            "hidden_cells", "the row is hidden or filtered; show it to import it", cells
        )
    if not view.concealed_indexes.pop(number, set()).isdisjoint(indexes):
        cause = "a cell's color or format conceals its text; show it, or delete it"
        return RowError("hidden_cells", cause, cells)
    return None


def _mark_groups(cells: list[object], merges: list[range]) -> Cells:
    for merge in merges:
        if merge.start < len(cells) and type(heading := cells[merge.start]) is str:
            cells[merge.start] = MergedHeading(heading)
        if merge.stop < len(cells) and cells[merge.stop] is None:
            cells[merge.stop] = GroupEnd()
    return cells


def _convert_serials(cells: Cells, indexes: list[int], epoch: datetime) -> Cells:
    """A date cell without a date format counts the days since its workbook's `epoch`."""
    if not indexes:
        return cells
    return [
        ImpliedValue(from_excel(float(cell), epoch), cell)
        if index in indexes and isinstance(cell, str) and SPREADSHEET_SERIAL.fullmatch(cell)
        else cell
        for index, cell in enumerate(cells)
    ]


def _mark_gaps(rows: Iterable[tuple[int, Cells]]) -> Iterator[tuple[int, Cells]]:
    """Add one empty row for each gap, which may separate a title or a table from the next table."""
    previous_number = None
    for number, cells in rows:
        if previous_number and number > previous_number + 1:
            yield number - 1, []
        yield (previous_number := number), cells


def _find_header_index(source: Source, first_rows: list[tuple[int, Cells]]) -> int:
    reading = [[*cells, None] if cells else [] for _, cells in _mark_gaps(first_rows)]
    return sum(map(bool, reading[: find_header([reading], source)[1]]))


def _find_incomplete_rows(
    source: Source, header: Cells, view: SheetView, header_number: int
) -> set[int]:
    """Return the rows that lack a formula's result in a column that is imported or marks them."""
    columns = find_row_layout(header, source.options.column_map)
    unused = {index for index, cell in enumerate(header) if str(cell) in columns.unused_names}
    ignored = set() if source.is_attachment else unused.difference(*columns.layout.markings)
    return {
        number
        for number, indexes in view.formula_indexes.items()
        if number >= header_number and not ignored.issuperset(indexes)
    }


def _check_hidden_columns(source: Source, header: Cells, view: SheetView) -> None:
    """A hidden column may identify, date or mark its rows. Only `--column` makes it text."""
    column_map = source.options.column_map
    layout = find_layout(header, column_map)
    indexes = ([] if source.is_attachment else layout.list_text_indexes()) or range(len(header))
    mapped_names = {normalize_name(column) for _, column in column_map if column}
    for index in filter(view.is_column_hidden, indexes):
        if header[index] and layout.names[index] not in mapped_names:
            cause = f"column {get_column_letter(index + 1)} is hidden; unhide or delete it"
            raise InputError("hidden_cells", cause)


def _get_value(cell: Any, keeps_errors: bool = False) -> str | date | None:
    """Return a date, or the text that the spreadsheet displays. An error such as #N/A is empty."""
    value = None if cell.data_type == "e" and not keeps_errors else cell.value
    if value is None or isinstance(value, date):
        return value
    if isinstance(value, str):
        return unescape(value).replace("\r\n", "\n")
    if isinstance(value, int | float) and abs(value) >= _MAX_EXACT_NUMBER:
        return f"{value:E}"  # A spreadsheet keeps only 15 digits.
    if isinstance(value, float) and value.is_integer():
        value = int(value)
    if cell.number_format != "General" and _LITERAL_IN_FORMAT.search(cell.number_format):
        return FormattedNumber(value, cell.number_format)
    is_zero_padded = set(cell.number_format) == {"0"}
    return str(value).zfill(len(cell.number_format) if is_zero_padded else 0)
