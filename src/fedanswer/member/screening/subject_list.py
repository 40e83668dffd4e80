"""Reads a table of accounts, other identifiers or names as subjects."""

import re
from collections.abc import Iterator
from datetime import UTC, date, datetime
from itertools import zip_longest
from typing import NamedTuple, cast

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.query import Part, PartKind, Query, Subject, validate_query
from fedanswer.importers import DateOrder
from fedanswer.importers.dates import parse_timestamp
from fedanswer.importers.fields import ROUNDED_NUMBER
from fedanswer.importers.lists import ListFile, Table, clean_cell
from fedanswer.importers.markings import normalize_name
from fedanswer.importers.source import InputError
from fedanswer.importers.tables import MAX_HEADER_ROW

MAX_ROWS = 200_000

# A column's role, which is a PartKind for an identifier, and the pattern of its normalized name.
_NAME_ROLES = {
    "name": "(?:full)?name|person|suspect|customer|beneficiary|payee|accountholder",
    "organization": "(?:company|business|organi[sz]ation|entity)(?:name)?",
    "given_name": "(?:first|given|fore)name|first",
    "middle_name": "middle(?:name|initial)?",
    "surname": "(?:last|family|sur)name|last",
    "birth_date": "dob|dateofbirth|birthdate|birthday|born",
}
_IDENTIFIER_ROLES = {
    "account": "(?:bank)?(?:account|acct|acc)|dda",
    "phone": "(?:tele)?phone|mobile|cell",
    "card": "card|pan",
    "tax_id": "ssn|tin|itin|ein|taxid",
    "identifier": "identifier|iban|wallet(?:address)?|email(?:address)?|ip(?:address)?|url|device",
}
_ROLE_PATTERNS = {
    role: re.compile(
        f"(?:subject|suspect|customer|beneficiary|payee|counterparty)?(?:{pattern})"
        "(?:number|num|nbr|no)?s?"
    )
    for role, pattern in (
        _NAME_ROLES | _IDENTIFIER_ROLES | {"routing_number": "routing|aba|rtn", "any": "subject"}
    ).items()
}


class ListedSubject(NamedTuple):
    """A subject of row `row_number`, or with None, a row that `error` says cannot be searched."""

    row_number: int
    subject: Subject | None
    error: str = ""


def read_subject_list(file: ListFile, date_order: DateOrder | None = None) -> list[ListedSubject]:
    """Return each row's name with its birth date, and each of its identifiers, as a subject.

    Raises:
        FedanswerError: if the list is empty, too long, or has several columns and no known header.
    """
    if sum(map(len, file.tables)) > MAX_ROWS:
        raise InputError("too_large", f"The list has more than {MAX_ROWS} rows")
    items = [item for table in file.tables if table for item in _read_table(table, date_order)]
    if not items:
        raise InputError("invalid_argument", "The list has no subject")
    return items


def _find_role(cell: str) -> str | None:
    name = normalize_name(cell)
    return next((role for role, each in _ROLE_PATTERNS.items() if each.fullmatch(name)), None)


def _infer_role(value: str) -> str:
    return "identifier" if re.search(r"\d{3}|@", value) else "name"


def _read_table(table: Table, date_order: DateOrder | None) -> Iterator[ListedSubject]:
    rows = [(number, [clean_cell(cell) for cell in cells]) for number, cells in table]
    candidates = [[_find_role(cell) for cell in cells] for _, cells in rows[:MAX_HEADER_ROW]]
    roles = max(candidates, key=lambda each: len(set(each) - {None}))
    if any(roles):
        index = candidates.index(roles)
        rows = [row for row in rows[index:] if row[1] != rows[index][1]]
    elif any(any(cells[1:]) for _, cells in rows):
        message = "The list needs a header that names a column such as account, name or birth date"
        raise InputError("missing_column", message)
    else:
        roles = ["any"]
    for number, cells in rows:
        try:
            if any(cells[len(roles) :]):
                raise InputError("malformed_row", "The row has more cells than the header")
            values = [
                (_infer_role(cell) if role == "any" else role, cell)
                for role, cell in zip_longest(roles, cells)
                if role and cell
            ]
            subjects = _create_subjects(values, date_order)
            validate_query(Query(subjects=subjects))
            yield from (ListedSubject(number, subject) for subject in subjects)
        except FedanswerError as error:
            yield ListedSubject(number, None, error.message)


def _create_subjects(values: list[tuple[str, str]], date_order: DateOrder | None) -> list[Subject]:
    fields, subjects = dict(values), []
    name_parts = filter(None, map(fields.get, ("given_name", "middle_name", "surname")))
    names = [value for role, value in values if role == "name"] or [" ".join(name_parts)]
    for name in filter(None, names):
        if text := fields.get("birth_date"):
            birth_date = _parse_birth_date(text, date_order)
            subjects.append(Subject(name=name, name_kind="person", birth_date=birth_date))
        else:
            subjects.append(Subject(name=name))
    for role, value in values:
        if ROUNDED_NUMBER.fullmatch(value):
            message = f"A spreadsheet has rounded {value}; export the column as text"
            raise InputError("malformed_row", message)
        if role == "organization":
            subjects.append(Subject(name=value, name_kind="organization"))
        elif role in _IDENTIFIER_ROLES:
            parts = [Part(cast(PartKind, role), value)]
            if role == "account" and "routing_number" in fields:
                parts.append(Part("routing_number", fields["routing_number"].zfill(9)))
            subjects.append(Subject(identifiers=parts))
    if not subjects:
        raise InputError("malformed_row", "The row has no name and no identifier")
    return subjects


def _parse_birth_date(text: str, date_order: DateOrder | None) -> date:
    try:
        birth_date = parse_timestamp(text, date_order).date()
    except InputError as error:
        message = error.message.replace("created_at", f"The birth date {text}")
        raise InputError(error.code, message) from None
    is_future = birth_date > datetime.now(UTC).date()  # Its year had two digits.
    return birth_date.replace(year=birth_date.year - 100) if is_future else birth_date
