"""Reads a table of accounts, other identifiers or names as subjects."""

import os
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from datetime import date
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.query import MAX_PART_LENGTH, Part, Query, Subject
from fedanswer.importers import DateOrder
from fedanswer.importers.lists import ListFile, Table, clean_cell
from fedanswer.importers.source import InputError
from fedanswer.member.query import parse_question, prepare_query
from fedanswer.member.screening.cells import read_cell
from fedanswer.member.screening.columns import (
    NAME_PART_ROLES,
    Role,
    Row,
    find_header,
    find_role,
    is_next_header,
)
from fedanswer.member.screening.results import Notice
from fedanswer.member.text.labels import get_heading_kind
from fedanswer.member.text.lookups import OPTIONAL_LOOKUP, REQUIRED_LOOKUP, classify_lookup

MAX_ROWS = 200_000
SAMPLED_CELL_COUNT = 5  # Of a column with an unknown heading.

_MISSING_HEADER = "The list needs a header that names a column such as account, name or birth date"


class ListedItem(NamedTuple):
    """A subject of a row, or a notice about one of its cells. Only a workbook has sheets."""

    row_number: int
    content: Subject | Notice
    sheet_number: int | None = None


class Column(msgspec.Struct):
    """How one column is read from `first_row` on. With no `role`, nothing of it is sent."""

    sheet: int | None
    first_row: int
    number: int
    heading: str
    role: Role | None
    cell_count: int = 0
    unread_count: int = 0

    @property
    def label(self) -> str:
        return f'Column {self.number} "{self.heading}"' if self.heading else f"Column {self.number}"


class ListPreview(msgspec.Struct, frozen=True):
    """Each silo charges `lookup_count` lookups, and `optional_lookup_count` for masked values."""

    columns: list[Column]
    subject_count: int
    lookup_count: int
    optional_lookup_count: int


@dataclass
class SubjectList:
    items: list[ListedItem] = field(default_factory=list)
    columns: list[Column] = field(default_factory=list)

    def index_subjects(self) -> dict[bytes, Subject]:
        """Return the distinct subjects in the list's order, by their encoding."""
        contents = (item.content for item in self.items)
        return {encode_message(each): each for each in contents if isinstance(each, Subject)}

    def create_preview(self) -> ListPreview:
        subjects = self.index_subjects().values()
        counts = Counter(classify_lookup(part) for each in subjects for part in each.list_parts())
        columns = [column for column in self.columns if column.cell_count]
        return ListPreview(columns, len(subjects), counts[REQUIRED_LOOKUP], counts[OPTIONAL_LOOKUP])


def create_subject_list(
    source: str | os.PathLike[str] | Iterable[Subject], date_order: DateOrder | None = None
) -> SubjectList:
    """Return the list in the file `source`, or one with a row for each of its subjects."""
    if isinstance(source, str | os.PathLike):
        return read_subject_list(ListFile.read(Path(source), MAX_ROWS), date_order)
    return SubjectList([ListedItem(*item) for item in enumerate(map(_check_subject, source), 1)])


def read_subject_list(file: ListFile, date_order: DateOrder | None = None) -> SubjectList:
    """Return each of a row's names with its birth date, and each of its identifiers, as a subject.

    Raises:
        FedanswerError: if the list is empty, or has several columns and no known header.
    """
    result = SubjectList()
    for number, table in enumerate(file.tables, 1):
        _TableReader(result, number if file.is_workbook else None, date_order).read_table(table)
    if result.items and not result.columns:
        raise InputError("missing_column", _MISSING_HEADER)
    if not result.items:
        raise InputError("invalid_argument", "The list has no subject")
    return result


class _TableReader:
    """Adds the columns and items of one sheet to `result`."""

    def __init__(self, result: SubjectList, sheet: int | None, order: DateOrder | None) -> None:
        self._result = result
        self._sheet = sheet
        self._date_order = order
        self._columns: list[Column] = []

    def read_table(self, table: Table) -> None:
        rows = [(number, row) for number, cells in table if any(row := [*map(clean_cell, cells)])]
        if not rows:
            return
        is_single_column = not any(any(cells[1:]) for _, cells in rows)
        header_index = find_header([cells for _, cells in rows], is_single_column)
        if is_single_column:
            self._start_columns(rows[0][0], [""], ["subject"])
        if header_index is not None:
            for number, cells in rows[:header_index]:
                self._read_title(number, cells)
            (number, header), *rows = rows[header_index:]
            self._start_columns(number + 1, header, map(find_role, header))
        for number, cells in rows:
            if not self._columns:
                self._add_item(number, Notice("rejected", _MISSING_HEADER))
            elif cells == [column.heading for column in self._columns]:
                continue
            elif is_next_header(cells, [column.role for column in self._columns]):
                self._start_columns(number + 1, cells, map(find_role, cells))
            else:
                self._read_row(number, cells)

    def _start_columns(self, first_row: int, header: Row, roles: Iterable[Role | None]) -> None:
        self._columns = [
            Column(self._sheet, first_row, number, heading, role)
            for number, (heading, role) in enumerate(zip(header, roles, strict=True), 1)
        ]
        self._result.columns += self._columns

    def _add_item(self, row_number: int, content: Subject | Notice) -> None:
        self._result.items.append(ListedItem(row_number, content, self._sheet))

    def _read_title(self, number: int, cells: Row) -> None:
        """Read a row above the first header. A report's title or author must not be sent."""
        has_subject = any(map(_is_subject, cells))
        if has_subject and self._columns:
            self._read_row(number, cells)
        else:
            is_data = has_subject and sum(map(bool, cells)) > 1
            message = "The row is above the header, and is not searched"
            self._add_item(number, Notice("rejected" if is_data else "ignored", message))

    def _read_row(self, number: int, cells: Row) -> None:
        if any(cells[len(self._columns) :]):  # Its cells may be under the wrong headings.
            self._add_item(number, Notice("rejected", "The row has more cells than the header"))
            return
        parts: defaultdict[Role, list[list[Part]]] = defaultdict(list)
        notices = []
        for column, cell in zip(self._columns, [*cells, *[""] * len(self._columns)], strict=False):
            column.cell_count += bool(cell)
            if column.role:
                found, notice = (
                    read_cell(cell, column.role, self._date_order) if cell else ([], None)
                )
                parts[column.role].append(found)
            else:
                notice = _check_unsearched_cell(column, cell)
            if notice:
                column.unread_count += 1
                notices.append(Notice(notice.status, f"{column.label}: {notice.reason}"))
        contents: list[Subject | Notice] = [*_create_subjects(parts), *notices]
        for content in contents or [Notice("rejected", "The row has no name and no identifier")]:
            self._add_item(number, content)


def _check_unsearched_cell(column: Column, cell: str) -> Notice | None:
    """Return one notice for a column of names or identifiers whose heading is unknown."""
    is_sampled = cell and column.cell_count <= SAMPLED_CELL_COUNT and not column.unread_count
    is_key = re.search(r"(?:#|ID|Id|\b(?i:id|no|number))\W*$", column.heading.replace("_", " "))
    if is_sampled and not is_key and not get_heading_kind(column.heading) and _is_subject(cell):
        remedy = "Name it account, phone or name to search it, or reference to omit it"
        return Notice("rejected", f"The heading is unknown, so no row's cell is searched. {remedy}")
    return None


def _is_subject(cell: str) -> bool:
    """Return whether `cell`, asked as a question, is one name or identifier and nothing else."""
    try:
        subjects = parse_question(cell[:MAX_PART_LENGTH]).subjects
    except RefusalError:
        return False
    return [part.value for subject in subjects for part in subject.list_parts()] == [cell]


def _check_subject(subject: Subject) -> Subject | Notice:
    try:
        prepare_query(Query(subjects=[subject]))
    except RefusalError as error:
        return Notice("rejected", error.message)
    return subject


def _create_subjects(parts: defaultdict[Role, list[list[Part]]]) -> list[Subject]:
    """Return the distinct subjects of a row. `parts` has those of each column, by role."""
    birth_dates, routing_numbers = (
        [part for cell in parts.pop(role, ()) for part in cell]
        for role in ("birth_date", "routing_number")
    )
    name_cells: Iterable[Sequence[list[Part]]]
    name_cells = zip_longest(*(parts.pop(role, []) for role in NAME_PART_ROLES), fillvalue=[])
    names = [" ".join(part.value for cell in cells for part in cell) for cells in name_cells]
    main_parts = [Part("name", name[:MAX_PART_LENGTH]) for name in names if name]
    main_parts += [part for cells in parts.values() for cell in cells for part in cell]
    accounts = [part for part in main_parts if part.kind == "account"]
    subjects = []
    for part in dict.fromkeys(main_parts):
        if part.kind == "name":
            people = [_create_person(part.value, each) for each in dict.fromkeys(birth_dates)]
            subjects += people or [Subject(name=part.value)]
        elif part.kind == "organization":
            subjects.append(Subject(name=part.value, name_kind="organization"))
        else:
            # Another account's routing number would exclude this one's records.
            is_paired = accounts == [part] and len(routing_numbers) == 1
            subjects.append(Subject(identifiers=[part, *routing_numbers] if is_paired else [part]))
    return subjects


def _create_person(name: str, birth_date: Part) -> Subject:
    if birth_date.value.isdigit():
        return Subject(name=name, name_kind="person", identifiers=[birth_date])
    return Subject(name=name, name_kind="person", birth_date=date.fromisoformat(birth_date.value))
