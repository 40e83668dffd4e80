"""Lists of document IDs. A retraction is permanent, so the stored IDs decide between readings."""

import re
from collections.abc import Callable, Collection, Iterable
from itertools import chain, zip_longest
from pathlib import Path

from fedanswer.member.importers.columns import check_layout, find_layout
from fedanswer.member.importers.lists import ListFile, Table, clean_cell
from fedanswer.member.importers.marking_columns import is_false_value, is_flag_value
from fedanswer.member.importers.marking_words import normalize_name, split_name
from fedanswer.member.importers.numbers import FormattedNumber
from fedanswer.member.importers.source import InputError
from fedanswer.member.importers.tables import MAX_HEADER_ROW, Cells

FindKnownIds = Callable[[list[str]], set[str]]
NumberedCells = list[tuple[int, object]]

_SEPARATOR = re.compile(r"""[\s,;|'"()\[\]{}]+""")
_RETRACT_HEADING = re.compile(
    r"\b(?:delet|eras|expung|purg|remov|retract|withdraw)(?:e|ed|ion|al|n)?\b", re.I
)
_KEEP_HEADING = re.compile(r"\b(?:keep|retain)\b", re.I)
_POSITIVE_NUMBER = re.compile(r"0*[1-9]\d*")
_PAST_HEADING = re.compile(r"(?:is )?\w+ed", re.I)
_YES_REMARK = re.compile(r"(?<=^yes)\W.*", re.I | re.S)
_KEEP_VALUE = re.compile(r"keep|retain|do(?:no|n)t(?:delete|remove|retract|withdraw)")


def read_id_list(path: Path, find_known_ids: FindKnownIds) -> list[str]:
    """Return the IDs that `path` lists, or raise FedanswerError if it has other stored IDs too."""
    file = ListFile.read(path)
    if file.hidden_rows:
        raise InputError("hidden_cells", f"{path} has hidden or filtered rows; show or delete them")
    lines = [line for line in file.lines if clean_cell(line)]
    cells: list[object] = []
    remainder: list[tuple[int, object]] = []
    for table in file.tables:
        _check_exclusions(table)
        selected, others = _select_cells(table, lines, find_known_ids)
        cells += selected
        remainder += others
    if any(isinstance(cell, FormattedNumber) for cell in cells):
        message = f"A cell format in {path} displays an ID as other text; store IDs as text"
        raise InputError("invalid_document", message)
    cleaned_ids = {str(cell): cleaned for cell in cells if (cleaned := clean_cell(cell))}
    if not cleaned_ids:
        raise InputError("invalid_argument", f"{path} lists no document ID")
    # A stored ID may itself have padding or an unusual dash.
    exact_ids = find_known_ids([text for text, cleaned in cleaned_ids.items() if text != cleaned])
    ids = [text if text in exact_ids else cleaned for text, cleaned in cleaned_ids.items()]
    _check_remainder(ids, remainder, find_known_ids)
    return ids


def _check_exclusions(table: Table) -> None:
    """Raise if a column such as `Retract` or `Action` excludes a row from the retraction."""
    if all(len(row) == 1 for _, row in table):
        return
    numbers = [
        number
        for number, row in table[1:]
        if any(_KEEP_VALUE.fullmatch(normalize_name(cell)) for cell in row)
    ]
    for start, (_, header) in enumerate(table[:MAX_HEADER_ROW], 1):
        for index, heading in enumerate(map(split_name, map(clean_cell, header))):
            is_title = not any(header[1:])
            if not is_title and (_KEEP_HEADING.search(heading) or _RETRACT_HEADING.search(heading)):
                body = [(number, row) for number, row in table[start:] if row != header]
                numbers += _list_excluded_rows(body, index, heading)
    if numbers:
        message = (
            f"A column excludes row {min(numbers)} from the retraction; delete the rows to keep, "
            "or that column to retract every row"
        )
        raise InputError("ambiguous_column", message)


def _list_excluded_rows(body: Table, column: int, heading: str) -> list[int]:
    """Return the rows whose flag is set below `Keep`, or is not set below `Retract`."""
    values = {number: clean_cell(row[column]) if column < len(row) else "" for number, row in body}
    values = {number: _YES_REMARK.sub("", value) for number, value in values.items()}
    flags = {n: not is_false_value(value) for n, value in values.items() if is_flag_value(value)}
    if _KEEP_HEADING.search(heading):
        return [number for number, is_set in flags.items() if is_set]
    is_counter = all(map(_POSITIVE_NUMBER.fullmatch, values.values()))
    is_pending = _PAST_HEADING.fullmatch(heading) and all(map(is_false_value, values.values()))
    if is_counter or is_pending or not flags:  # `IsDeleted` is false until the rows are retracted.
        return []
    return [number for number in values if not flags.get(number)]


def _find_stored_texts(
    cells: Iterable[object], find_known_ids: FindKnownIds, ignored_ids: Collection[str] = ()
) -> set[str]:
    """Return the texts of those `cells` that are a stored ID, or have one among their words."""
    spellings = {}
    for text in {str(cell) for cell in cells if cell}:
        words = _SEPARATOR.split(cleaned := clean_cell(text))
        is_list = all(map(str.isdecimal, filter(None, words)))
        # In a remark, a short number is a count or a part of a date.
        words = [word for word in words if is_list or not word.isdecimal() or len(word) > 4]
        spellings[text] = {text, cleaned, *words}.difference([""])
    candidates = {text for each in spellings.values() for text in each if text not in ignored_ids}
    known_ids = find_known_ids(list(candidates))
    return {text for text, each in spellings.items() if not known_ids.isdisjoint(each)}


def _check_remainder(
    ids: list[str], remainder: NumberedCells, find_known_ids: FindKnownIds
) -> None:
    """Raise if the list holds a stored ID besides `ids`, in another cell or within one of them."""
    listed_ids = set(ids)
    stored = _find_stored_texts((cell for _, cell in remainder), find_known_ids, listed_ids)
    if numbers := [number for number, cell in remainder if str(cell) in stored]:
        message = (
            f"Row {numbers[0]} has a stored ID outside the column of IDs; put the IDs to retract "
            "in one column, and delete the others"
        )
        raise InputError("ambiguous_column", message)
    compound_ids = {each for each in ids if _SEPARATOR.search(each)}
    compound_ids -= find_known_ids(list(compound_ids))
    if stored := _find_stored_texts(compound_ids, find_known_ids, listed_ids):
        message = f"{len(stored)} cells have a stored ID among other text; list one ID per line"
        raise InputError("ambiguous_column", message)


def _select_cells(
    table: Table, lines: list[str], find_known_ids: FindKnownIds
) -> tuple[Cells, NumberedCells]:
    """Return the cells that are IDs, and the remaining ones."""

    def has_known_id(cells: Iterable[object]) -> bool:
        texts = {text for cell in cells if cell for text in (str(cell), clean_cell(cell))}
        return bool(find_known_ids(list(texts)))

    rows = [cells for _, cells in table]
    for index, cells in enumerate(rows[:MAX_HEADER_ROW]):
        layout = find_layout(cells, ())
        if "id" in layout.indexes and not has_known_id(chain(*rows[: index + 1])):
            [column] = check_layout(layout, ()).indexes["id"]
            body = [(number, row) for number, row in table[index:] if row != cells]
            ids, remainder = _split_column(body, column, _find_counters(cells, body))
            return ids, [(n, cell) for n, row in table[:index] for cell in row] + remainder
    all_cells = [cell for row in rows for cell in row]
    if len(all_cells) == len(rows):
        return all_cells, []
    if has_known_id(set(lines).difference(map(str, all_cells))):  # An ID has a delimiter.
        return lines, []
    if len(rows) == 1:
        return all_cells, []
    stored = _find_stored_texts(all_cells, find_known_ids)
    columns = {i for row in rows for i, cell in enumerate(row) if str(cell) in stored}
    if len(columns) == 1:
        return _split_column(table, columns.pop())[0], []
    message = f"{len(columns)} columns hold stored IDs; add a header that names one of them id"
    raise InputError("ambiguous_column", message)


def _split_column(
    table: Table, column: int, ignored_columns: Collection[int] = ()
) -> tuple[Cells, NumberedCells]:
    remainder = [
        (number, cell)
        for number, row in table
        for index, cell in enumerate(row)
        if cell and index != column and index not in ignored_columns
    ]
    return [row[column] for _, row in table if column < len(row)], remainder


def _find_counters(header: Cells, body: Table) -> list[int]:
    """Return the columns that number the rows, which small numeric IDs would match by chance."""
    columns = zip_longest(*(row for _, row in body))
    return [
        index
        for index, (name, cells) in enumerate(zip(header, columns, strict=False))
        if not normalize_name(name).endswith("id")
        and any(all(str(cell) == str(n) for n, cell in enumerate(cells, start)) for start in (0, 1))
    ]
