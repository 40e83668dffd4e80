"""Finds the header rows of a list, and the role that each heading gives its column."""

import re
from collections.abc import Sequence
from functools import lru_cache
from itertools import chain, repeat
from typing import Literal, cast, get_args

from fedanswer.member.disclosure import find_redactions, normalize_text
from fedanswer.member.importers.tables import MAX_HEADER_ROW
from fedanswer.member.labels.grids import CellKind, classify_cell, is_bare_label
from fedanswer.member.labels.phrases import get_heading_kind
from fedanswer.member.screening.names import has_proper_name, is_prose

# Each is a kind of `labels.toml`, except "subject", whose cells are names or identifiers.
Role = Literal[
    "subject",
    "name",
    "organization",
    "given_name",
    "middle_name",
    "surname",
    "birth_date",
    "routing_number",
    "account",
    "phone",
    "identifier",
    "address",
    "card",
    "tax_id",
    "identity_document",
]
Row = Sequence[str]

NAME_PART_ROLES: tuple[Role, ...] = ("given_name", "middle_name", "surname")
NAME_ROLES: tuple[Role, ...] = ("name", "organization", *NAME_PART_ROLES)
# A failed formula in any language, or a column that is too narrow for its number.
SPREADSHEET_ERROR = re.compile(r"#(?:N/?[ADV]|GETTING_DATA|\S{3,12}[!?]|#{2,})|Err:\d{3}")

_COMPARED_ROW_COUNT = 8
_SUBJECT_HEADING = re.compile(r"\W*subjects?[\W\d]*", re.IGNORECASE)
# "Suspect ID" numbers a party, whereas "Account ID" is the account.
_KEY_SUFFIX = re.compile(r"(?:numbers?|num|nbr|nos?|nr|ids?)[\W\d_]*$", re.IGNORECASE)
# In "Notes on customer" and "Name on card", the first words say what the column holds.
_PREPOSITION = re.compile(
    r"[ _](?:about|by|for|from|of|on|re|regarding|to|with)[ _]", re.IGNORECASE
)
_NOTES_HEADING = re.compile(
    r"(?:\b|_)(?:notes?|comments?|remarks?|memos?|narratives?|observations?|descriptions?|reasons?"
    r"|summary|findings|information|info|details)\W*$",
    re.IGNORECASE,
)
_SECRET_KINDS = ("pin", "password", "security_answer", "diagnosis")


@lru_cache(maxsize=4096)
def find_role(heading: str) -> Role | None:
    """Return how the cells under `heading` are searched, or None if they are not."""
    if _SUBJECT_HEADING.fullmatch(heading):
        return "subject"
    if _is_restricted_key(heading) or SPREADSHEET_ERROR.fullmatch(heading):
        return None
    role = _find_last_role(heading)
    for match in _PREPOSITION.finditer(heading) if role else ():
        start = heading[: match.start()]
        if _NOTES_HEADING.search(start):
            return None
        first_role = _find_last_role(start)
        if first_role and not (first_role in NAME_ROLES and role in NAME_ROLES):
            return first_role
    alternatives = re.split(r"/| or ", heading)[:-1]  # "Account/Loan Number"
    roles = [_find_last_role(each) for each in alternatives if _KEY_SUFFIX.search(heading)]
    return role or next((each for each in roles if each and each not in NAME_ROLES), None)


def is_private_heading(heading: str) -> bool:
    """Return whether `heading` is that of notes or secrets."""
    start = _PREPOSITION.split(heading)[0]
    is_private = _NOTES_HEADING.search(start) or get_heading_kind(heading) in _SECRET_KINDS
    return bool(is_private) and _is_bare_heading(start) and not find_role(heading)


def may_hide_subject(heading: str, cell: str) -> bool:
    """Return whether `cell` may be a subject whose `heading` is unknown, and no row's own key."""
    if _is_restricted_key(heading):
        return True
    if get_heading_kind(heading) or (_PREPOSITION.search(heading) and is_private_heading(heading)):
        return False
    key = re.search(r"(?:#|ID|Id|\b(?i:id|no|number))\W*$", heading.replace("_", " "))
    is_long_value = re.search(r"\w@\w", cell) or re.fullmatch(r"\W*(?:\d\W*){7,}", cell)
    return not key or bool(key.start() and is_long_value)


def _is_restricted_key(heading: str) -> bool:
    """`BSA Identifier` numbers a restricted filing, whereas `SAR Account` is its subject."""
    is_key = re.search(r"identifiers?[\W\d_]*$", heading, re.IGNORECASE)
    spans = find_redactions(normalize_text(f"{heading}: 1234567")) if is_key else []
    return any(span.is_withheld for span in spans)


def _find_last_role(heading: str) -> Role | None:
    heading = re.sub(r"#(?! ?\d)", " No ", heading)
    kind = get_heading_kind(heading)
    if kind not in get_args(Role) or (kind in NAME_ROLES and _KEY_SUFFIX.search(heading)):
        return None
    return cast(Role, kind)


def find_header(rows: Sequence[Row], is_single_column: bool) -> int | None:
    """Return the index of the first header among the first MAX_HEADER_ROW of `rows`."""
    rows = rows[:MAX_HEADER_ROW]
    if is_single_column:
        if len(rows) > 1 and _is_described_heading(rows[0][0], rows[1][0]):
            return 0
        indexes = (index for index, row in enumerate(rows) if is_next_header(row, ["subject"]))
        return next((index for index in indexes if index == 0 or find_role(rows[index][0])), None)
    scores = list(map(_score_header, rows))
    widths = [sum(map(bool, row)) for row in rows]
    for index, row in enumerate(rows):
        # A later table may have a better score, and a report's fields precede a wider table.
        is_widest = widths[index] >= max(2, *widths[index : index + _COMPARED_ROW_COUNT])
        if is_widest and scores[index][1] and not row[0].endswith(":"):
            return index
    return scores.index(max(scores)) if max(scores) > (0, 0) else None


def is_next_header(row: Row, roles: Sequence[Role | None]) -> bool:
    """Return whether `row`, below a header with `roles`, starts another table.

    `Pan, Wei` and `Boost Mobile` have labels too, so every searched cell must be a bare heading.
    """
    searched = [cell for cell, role in zip(row, roles, strict=False) if cell and role]
    if not (searched and all(map(_is_bare_heading, searched))):
        return False
    is_notes_heading = not any(row[1:]) and is_private_heading(row[0])
    return (is_notes_heading and len(roles) == 1) or _is_possible_header(row)


def is_unknown_header(row: Row, roles: Sequence[Role | None], next_row: Row) -> bool:
    """Return whether `row`, which follows an empty one, has a new heading that fits `next_row`."""
    if any(role and has_proper_name(cell) for cell, role in zip(row, roles, strict=False)):
        return False
    is_new = any(
        find_role(cell) not in (None, role)
        and _is_bare_heading(cell)
        and (_has_value(next_cell) or has_proper_name(next_cell))
        for cell, role, next_cell in zip(row, chain(roles, repeat(None)), next_row, strict=False)
    )
    return is_new and sum(map(bool, row)) > 1 and _is_possible_header(row)


def _is_possible_header(row: Row) -> bool:
    is_note = (is_prose(cell) and not _is_bare_heading(cell) and find_role(cell) for cell in row)
    return _score_header(row) > (0, 0) and not any(is_note)


def _is_bare_heading(cell: str) -> bool:
    cell = re.sub(r"(?<=[a-z])(?=[A-Z])", " ", cell)
    return is_bare_label(cell) or classify_cell(cell) == CellKind.HEADING


def _is_described_heading(cell: str, next_cell: str) -> bool:
    """Return whether a heading with other words, such as `Mule Accounts`, fits the next cell."""
    role = None if _has_value(cell) else find_role(cell)
    if role in NAME_ROLES:
        return cell.lower().endswith(("name", "names"))
    return role == "subject" or (role is not None and _has_value(next_cell))


def _has_value(cell: str) -> bool:
    return bool(re.search(r"\d{3}|\w@\w", cell))


def _score_header(row: Row) -> tuple[int, int]:
    """Return the number of searchable headings, up to 2, and the number of bare headings."""
    cells = list(filter(None, row))
    role_count = 0 if any(map(_has_value, cells)) else sum(bool(find_role(each)) for each in cells)
    return min(role_count, 2), role_count and sum(map(_is_bare_heading, cells))
