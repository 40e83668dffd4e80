"""Reads a table of accounts, other identifiers or names as subjects."""

import os
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from datetime import date
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.query import MAX_PART_LENGTH, Part, Query, Subject
from fedanswer.common.selection import Candidate, Selection, resolve_selection
from fedanswer.member.importers import DateOrder
from fedanswer.member.importers.lists import ListFile, Table, clean_cell
from fedanswer.member.importers.numbers import FormattedNumber
from fedanswer.member.importers.source import InputError
from fedanswer.member.query import parse_question, prepare_query
from fedanswer.member.screening.cells import NESTED_DATA, read_cell
from fedanswer.member.screening.columns import (
    NAME_PART_ROLES,
    Role,
    Row,
    find_header,
    find_role,
    is_next_header,
    is_private_heading,
    is_unknown_header,
    may_hide_subject,
)
from fedanswer.member.screening.held import list_doubtful_parts
from fedanswer.member.screening.identifiers import TAX_ID_DIGITS, Reading
from fedanswer.member.screening.names import PARTY_SEPARATOR, is_company, read_names
from fedanswer.member.screening.parties import Field, list_fields
from fedanswer.member.screening.reports import read_report
from fedanswer.member.screening.results import Notice
from fedanswer.member.text.lookups import OPTIONAL_LOOKUPS, REQUIRED_LOOKUP, classify_lookup

MAX_ROWS = 200_000
MAX_ROWS_WITH_HEADER = MAX_ROWS + 1
SAMPLED_CELL_COUNT = 5  # Of a column with an unknown heading.

_MAIDEN_NAME_HEADING = re.compile(r"(?!.*m[ou](?:ther|m)).*maiden.*", re.IGNORECASE)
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
    """Each silo charges `lookup_count` lookups, and `optional_lookup_count` for masked values.

    `candidates` may be notes or passwords, and are sent only if they are selected.
    """

    columns: list[Column]
    subject_count: int
    lookup_count: int
    optional_lookup_count: int
    candidates: list[Candidate]


@dataclass
class SubjectList:
    items: list[ListedItem] = field(default_factory=list)
    columns: list[Column] = field(default_factory=list)
    doubtful_parts: dict[int, Part] = field(default_factory=dict)  # By the index of their item.

    def list_candidates(self) -> list[Candidate]:
        kinds = {part.value: part.kind for part in self.doubtful_parts.values()}
        return [Candidate(number, *item) for number, item in enumerate(kinds.items(), 1)]

    def apply_selection(self, select: Selection | None) -> "SubjectList":
        """Return the list with a notice in place of each candidate that is not selected."""
        candidates = self.list_candidates()
        numbers, texts = resolve_selection("none" if select is None else select, candidates)
        if texts:
            raise RefusalError("invalid_request", f"Invalid select: {texts[0]!r} is no candidate")
        unselected = {each.text: each.number for each in candidates if each.number not in numbers}
        items = self.items.copy()
        for index, part in self.doubtful_parts.items():
            if number := unselected.get(part.value):
                reason = f"Candidate {number} may be a note or a password. Select it to search it"
                notice = Notice("rejected" if select is None else "ignored", reason)
                items[index] = items[index]._replace(content=notice)
        return replace(self, items=items)

    def index_subjects(self) -> dict[bytes, Subject]:
        """Return the distinct subjects in the list's order, by their encoding."""
        contents = (item.content for item in self.items)
        return {encode_message(each): each for each in contents if isinstance(each, Subject)}

    def create_preview(self) -> ListPreview:
        subjects = self.index_subjects().values()
        counts = Counter(classify_lookup(part) for each in subjects for part in each.list_parts())
        columns = [column for column in self.columns if column.cell_count]
        lookup_counts = counts[REQUIRED_LOOKUP], sum(counts[each] for each in OPTIONAL_LOOKUPS)
        return ListPreview(columns, len(subjects), *lookup_counts, self.list_candidates())


def create_subject_list(
    source: str | os.PathLike[str] | Iterable[Subject],
    date_order: DateOrder | None = None,
    select: Selection | None = None,
) -> SubjectList:
    """Return the list in the file `source`, or one with a row for each of its subjects."""
    if isinstance(source, str | os.PathLike):
        return read_subject_list(
            ListFile.read(Path(source), MAX_ROWS_WITH_HEADER), date_order, select
        )
    return SubjectList([ListedItem(*item) for item in enumerate(map(_check_subject, source), 1)])


def read_subject_list(
    file: ListFile, date_order: DateOrder | None = None, select: Selection | None = None
) -> SubjectList:
    """Return each of a row's names with its birth date, and each of its identifiers, as a subject.

    Raises:
        FedanswerError: if the list is empty, or has several columns and no known header.
    """
    result = SubjectList()
    report = read_report(file.lines)
    for number, table in enumerate([report] if report else file.tables, 1):
        hidden_numbers = {row for sheet, row in file.hidden_rows if sheet == number}
        sheet = number if file.is_workbook else None
        _TableReader(result, sheet, date_order, hidden_numbers).read_table(table)
    if result.items and not result.columns:
        raise InputError("missing_column", _MISSING_HEADER)
    if not result.items:
        raise InputError("invalid_argument", "The list has no subject")
    return result.apply_selection(select)


class _TableReader:
    """Adds the columns and items of one sheet to `result`."""

    def __init__(
        self,
        result: SubjectList,
        sheet: int | None,
        order: DateOrder | None,
        hidden_numbers: set[int],
    ) -> None:
        self._result = result
        self._sheet = sheet
        self._date_order = order
        self._hidden_numbers = hidden_numbers
        self._columns: list[Column] = []
        self._fields: list[Field] = []

    def read_table(self, table: Table) -> None:
        rows = [(number, row) for number, cells in table if any(row := [*map(_format_cell, cells)])]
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
        previous_number = 0
        for (number, cells), (_, next_cells) in pairwise([*rows, (0, [])]):
            roles = [column.role for column in self._columns]
            follows_gap, previous_number = 0 < previous_number < number - 1, number
            if not self._columns:
                self._add_item(number, Notice("rejected", _MISSING_HEADER))
            elif cells == [column.heading for column in self._columns]:
                continue
            elif is_next_header(cells, roles if any(roles) else ["subject"]):
                self._start_next_table(number, cells, follows_gap)
            elif follows_gap and is_unknown_header(cells, roles, next_cells):
                message = "The row is read as a header, and is not searched. Name its columns"
                self._add_item(number, Notice("rejected", f"{message}, or remove the empty row"))
                self._start_next_table(number, cells, follows_gap)
            else:
                self._read_row(number, cells)

    def _start_next_table(self, number: int, header: Row, follows_gap: bool) -> None:
        """A row of data may look like a header, so only an empty row ends a column of notes."""
        roles = list(map(find_role, header))
        for index, column in enumerate(self._columns[: len(header)]):
            if roles[index] and is_private_heading(column.heading) and not follows_gap:
                message = f"{column.label} is still not sent. Put an empty row above a new header"
                self._add_item(number, Notice("rejected", message))
                header, roles[index] = [*header[:index], column.heading, *header[index + 1 :]], None
        self._start_columns(number + 1, header, roles)

    def _start_columns(self, first_row: int, header: Row, roles: Iterable[Role | None]) -> None:
        roles = list(roles)
        self._fields = list_fields(header, roles)
        used = {index for each in self._fields for index in each.indexes + each.qualifier_indexes}
        self._columns = [
            Column(self._sheet, first_row, index + 1, heading, role if index in used else None)
            for index, (heading, role) in enumerate(zip(header, roles, strict=True))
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
        if number in self._hidden_numbers:
            message = "The row is hidden or filtered, and is not sent. Show or delete it"
            self._add_item(number, Notice("rejected", message))
            return
        if any(cells[len(self._columns) :]):  # Its cells may be under the wrong headings.
            self._add_item(number, Notice("rejected", "The row has more cells than the header"))
            return
        cells = [*cells, *[""] * len(self._columns)]
        parts, notices = [], []
        doubtful: dict[str, Part] = {}
        for column, cell in zip(self._columns, cells, strict=False):
            column.cell_count += bool(cell)
            found, notice = (
                _read_column_cell(column, cell, self._date_order) if cell else ([], None)
            )
            parts.append(found)
            if found and column.role not in NAME_PART_ROLES:
                doubtful |= {part.value: part for part in list_doubtful_parts(cell, found)}
            if notice:
                column.unread_count += 1
                notices.append(Notice(notice.status, f"{column.label}: {notice.reason}"))
        subjects = {encode_message(each): each for each in self._create_subjects(cells, parts)}
        contents = [*subjects.values(), *notices]
        if not contents:
            is_note = all(is_private_heading(column.heading) for column in self._columns)
            message = "A note is not sent" if is_note else "The row has no name and no identifier"
            is_ignored = is_note and not any(map(_is_subject, filter(None, cells)))
            contents.append(Notice("ignored" if is_ignored else "rejected", message))
        for content in contents:
            value = content.list_parts()[0].value if isinstance(content, Subject) else ""
            if value in doubtful:
                self._result.doubtful_parts[len(self._result.items)] = doubtful[value]
            self._add_item(number, content)

    def _create_subjects(self, cells: Row, parts: list[list[Part]]) -> Iterator[Subject | Notice]:
        """Yield the subjects of a row. `parts` has those of each of its `cells`."""
        account_count = len({part for cell in parts for part in cell if part.kind == "account"})
        for indexes, qualifier_indexes in self._fields:
            found = [part for index in indexes for part in parts[index]]
            is_partial = False
            if found and self._columns[indexes[0]].role in NAME_PART_ROLES:
                name = " ".join(part.value for part in found)[:MAX_PART_LENGTH]
                # What is left of a name without one of its cells also matches other people.
                is_partial = not is_company(name) and any(
                    self._columns[index].role != "middle_name" and (cells[index] or " " not in name)
                    for index in indexes
                    if not parts[index]
                )
                names, notice = read_names(name)
                found = [Part("name", each) for each in names]
                yield from filter(None, [notice])
            qualifiers = [part for index in qualifier_indexes for part in parts[index]]
            has_one_party = not any(PARTY_SEPARATOR.search(cells[index]) for index in indexes)
            for index, part in enumerate(found):
                if part.kind == "account":
                    is_owner = account_count == len(qualifiers) == 1
                else:  # A later name of a cell may be another person's.
                    is_owner = part.kind == "name" and index == 0 and has_one_party
                for qualifier in qualifiers if is_owner and qualifiers else [None]:
                    subject = _create_subject(part, qualifier)
                    if is_partial:
                        subject = msgspec.structs.replace(subject, is_partial=True)
                    yield _check_subject(subject) if part.kind == "ip_range" else subject


def _format_cell(cell: object) -> str:
    """A JSON array lists several values. A `FormattedNumber` stays one."""
    if isinstance(cell, list) and not any(isinstance(each, dict | list) for each in cell):
        return "; ".join(map(clean_cell, cell))
    return cell if isinstance(cell, FormattedNumber) else clean_cell(cell).strip("\0 ")


def _read_column_cell(column: Column, cell: str, date_order: DateOrder | None) -> Reading:
    if not column.role:
        return [], _check_unsearched_cell(column, cell)
    parts, notice = read_cell(cell, column.role, date_order)
    is_unlabelled = column.role in ("subject", "identifier")
    if is_unlabelled and isinstance(cell, FormattedNumber) and len(cell) < TAX_ID_DIGITS:
        message = "The cell's format may show more than its number; save the list as CSV"
        notice = Notice("rejected", message)
    return parts, notice


def _check_unsearched_cell(column: Column, cell: str) -> Notice | None:
    """Return one notice for a column of names or identifiers whose heading is unknown."""
    if column.cell_count > SAMPLED_CELL_COUNT or column.unread_count:
        return None
    if NESTED_DATA.match(cell) and not is_private_heading(column.heading):
        return Notice("rejected", "Nested fields are not searched; give each a column of its own")
    if _MAIDEN_NAME_HEADING.fullmatch(column.heading):
        remedy = "Put the whole former name under alias, or name the column reference to omit it"
        return Notice("rejected", f"It may be a security answer, and is not sent. {remedy}")
    if may_hide_subject(column.heading, cell) and _is_subject(cell):
        remedy = "Name it account, phone or name to search it, or reference to omit it"
        return Notice("rejected", f"The heading is unknown, so no row's cell is searched. {remedy}")
    return None


def _is_subject(cell: str) -> bool:
    """Return whether `cell`, asked as a question, is one name or identifier and nothing else."""
    is_amount = re.fullmatch(r"-?[\d,]{1,9}\.\d\d", cell)
    try:
        subjects = parse_question(cell[:MAX_PART_LENGTH], select="all").subjects
    except RefusalError:
        return False
    parts = [part for subject in subjects for part in subject.list_parts()]
    return [part.value for part in parts if part.kind != "amount"] == [cell] and not is_amount


def _check_subject(subject: Subject) -> Subject | Notice:
    if not isinstance(subject, Subject):
        message = f"Invalid subjects: expected Subject objects, got {type(subject).__name__}"
        raise RefusalError("invalid_request", message)
    try:
        prepare_query(Query(subjects=[subject]))
    except RefusalError as error:
        return Notice("rejected", error.message)
    return subject


def _create_subject(part: Part, qualifier: Part | None) -> Subject:
    qualifiers = [qualifier] if qualifier else []
    if part.kind == "organization":
        return Subject(name=part.value, name_kind="organization")
    if part.kind != "name":
        return Subject(identifiers=[part, *qualifiers])
    if not qualifier:
        return Subject(name=part.value)
    if qualifier.value.isdigit():
        return Subject(name=part.value, name_kind="person", identifiers=qualifiers)
    birth_date = date.fromisoformat(qualifier.value)
    return Subject(name=part.value, name_kind="person", birth_date=birth_date)
