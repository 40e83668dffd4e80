"""Reads the values of one cell of a list."""

import re
from contextlib import suppress
from datetime import UTC, datetime
from typing import cast

from fedanswer.common.protocol.query import MAX_PART_LENGTH, Part, PartKind
from fedanswer.importers import DateOrder
from fedanswer.importers.dates import parse_timestamp
from fedanswer.importers.fields import ROUNDED_NUMBER
from fedanswer.importers.source import InputError
from fedanswer.member.disclosure import normalize_text
from fedanswer.member.screening.columns import NAME_PART_ROLES, NAME_ROLES, Role
from fedanswer.member.screening.results import Notice
from fedanswer.member.text.layout import MIN_CARD_LENGTH
from fedanswer.member.text.lookups import has_masked_shape
from fedanswer.member.text.scanner.codes import MIN_WALLET_LENGTH
from fedanswer.member.text.values import Value, find_values

MIN_IDENTIFIER_LENGTH = 5  # A shorter number beside another is a year, a branch or a count.
MAX_SERIAL_DATE_LENGTH = 5
MIN_BIRTH_YEAR = 1901  # Databases write 1900-01-01 or 0001-01-01 for an unknown date.

# The parts that are searched, and what the asker must know about the rest of the cell.
Reading = tuple[list[Part], Notice | None]

# "Null", "Na" and "Nan" are also names, so their letter case counts.
_PLACEHOLDER = re.compile(
    r"[\W_]*(?:(?:NULL|null|NA|na|NaN|nan|NaT|NIL|nil|\\N|0[-0 ./()]*"
    r"|(?i:n[/.]a|none|unk|unknown|tbd|not (?:known|available|applicable|provided)))[\W_]*)?"
)
_NAME_SEPARATOR = re.compile(r"[;|]|\(?\b(?:[af]ka|dba|DBA|(?i:[af][/.]k[/.]a|d[/.]b[/.]a))\b[.:]?")
# These also occur within one name: "De La Cruz, Maria Elena".
_AMBIGUOUS_SEPARATOR = re.compile(r"[\n,/&]| (?:and|or) ", re.IGNORECASE)
_FORMATTED_INTEGER = re.compile(r"(?:\d{1,3}(?:,\d{3})+|\d+)(?:\.0)?")
_ENCLOSING_CHARACTERS = "'\"=<>"  # A spreadsheet or a mail client adds them.
_YEAR = re.compile(r"(?<!\d)\d{4}(?!\d)")


def read_cell(cell: str, role: Role, date_order: DateOrder | None) -> Reading:
    """Return the reading of a `cell` that is not empty."""
    if len(cell) > MAX_PART_LENGTH:
        return [], Notice("rejected", f"The cell has more than {MAX_PART_LENGTH} characters")
    if _PLACEHOLDER.fullmatch(cell):
        return [], Notice("ignored", f'"{cell}" is read as an empty cell')
    if role == "birth_date":
        return _read_birth_dates(cell, date_order)
    if role == "routing_number":
        return _read_routing_number(cell)
    if ROUNDED_NUMBER.fullmatch(cell):
        return [], Notice("rejected", f"A spreadsheet has rounded {cell}; export it as text")
    if role not in (*NAME_ROLES, "subject"):
        return _read_identifiers(normalize_text(cell), cast(PartKind, role))
    if not _is_identifier(cell):
        names = [" ".join(cell.split())] if role in NAME_PART_ROLES else _split_names(cell)
        return [Part("organization" if role == "organization" else "name", n) for n in names], None
    if role == "subject":
        return _read_identifiers(normalize_text(cell), "identifier")
    return [], Notice("rejected", "The cell is a number or an e-mail address, and not a name")


def _is_identifier(cell: str) -> bool:
    """Return whether `cell` is a code, unlike the name `Studio 540 LLC`."""
    digit_count = sum(map(str.isdigit, cell))
    is_code = digit_count >= 3 and (" " not in cell or sum(map(str.isalpha, cell)) < digit_count)
    return is_code or "@" in cell or not any(map(str.isalpha, cell))


def _split_names(cell: str) -> list[str]:
    names = []
    for text in _NAME_SEPARATOR.split(cell):
        pieces = list(filter(str.strip, _AMBIGUOUS_SEPARATOR.split(text)))
        names += [text, *pieces] if all(" " in piece.strip() for piece in pieces) else [text]
    names = [" ".join(name.split()).strip(" ,") for name in names if any(map(str.isalnum, name))]
    return list(dict.fromkeys(name if "(" in name else name.rstrip(")") for name in names))


def _read_identifiers(text: str, kind: PartKind) -> Reading:
    parts, notice = [], None
    for piece in re.split(r"[;|]" if kind == "address" else r"[\n;|]|, ", text):
        piece = " ".join(piece.split()).strip(_ENCLOSING_CHARACTERS)
        if _FORMATTED_INTEGER.fullmatch(piece):
            piece = piece.replace(",", "").removesuffix(".0")
        if _PLACEHOLDER.fullmatch(piece):
            continue
        values = find_values(piece)
        if any(value.kind == "last_four" for value in values):
            notice = Notice("rejected", "The cell has only the last digits of a number")
            parts += _convert_values(piece, values, kind)
        elif found := _select_identifiers(piece, values, kind):
            parts += found
        else:
            label = Part(kind, piece).label
            notice = Notice("rejected", f'"{label}" is no {kind.replace("_", " ")}')
    return parts, notice if parts else notice or Notice("ignored", "The cell is read as empty")


def _select_identifiers(text: str, values: list[Value], kind: PartKind) -> list[Part]:
    """Return the `values` of `text`, or all of it if it is one code, as `KH 6902387` is."""
    digit_count = sum(map(str.isdigit, text))
    if kind == "card" and digit_count < MIN_CARD_LENGTH:
        return []
    parts = _convert_values(text, values, kind)
    is_one_code = (parts and not re.search("[ ,/&]", text)) or (
        len(parts) == 1 and has_masked_shape(text)
    )
    if is_one_code or not (parts or kind == "address"):
        is_readable = parts or digit_count or kind == "identifier"  # A user name has no digit.
        return [Part(parts[0].kind if parts else kind, text)] if is_readable else []
    return parts


def _convert_values(text: str, values: list[Value], kind: PartKind) -> list[Part]:
    parts = []
    for value in values:
        source = text[value.start : value.end]
        if value.kind == "address":
            parts.append(Part("address", source))
        elif value.kind in ("email", "url", "ip", "handle"):
            parts.append(Part("identifier", source))
        elif kind != "address" and len(value.readings[0]) >= MIN_IDENTIFIER_LENGTH:
            parts.append(Part(kind, source))
        elif len(value.readings[0]) >= MIN_WALLET_LENGTH:
            parts.append(Part("identifier", source))
    return parts


def _read_routing_number(cell: str) -> Reading:
    digits = re.sub(r"\.0$|\D", "", cell)
    if 7 <= len(digits) <= 9:  # A spreadsheet drops leading zeros.
        return [Part("routing_number", digits.zfill(9))], None
    return [], Notice("ignored", f'The account is searched without the routing number "{cell}"')


def _read_birth_dates(cell: str, date_order: DateOrder | None) -> Reading:
    """A wrong date would exclude the person's records, so an unclear one gives at most a year."""
    values = find_values(f"DOB: {normalize_text(cell)}")
    readings = [each.readings for each in values if "date" in each.kind and "-" in each.readings[0]]
    if not readings and len(cell) == MAX_SERIAL_DATE_LENGTH and cell.isdigit():
        with suppress(InputError):
            readings = [[parse_timestamp(cell, date_order).date().isoformat()]]
    dates, notice = [each[-1 if date_order == "dmy" else 0] for each in readings], None
    if date_order is None and any(len(set(each)) > 1 for each in readings):
        dates = [each[:4] for each in dates]
        message = f"Only the year of {cell} is compared. It may be month/day or day/month"
        notice = Notice("rejected", f"{message}; set --date-order to mdy or dmy")
    elif not dates and len(years := _YEAR.findall(cell)) == 1:
        dates = years
        if years != [cell]:
            notice = Notice("ignored", f'Only the year of the birth date "{cell}" is compared')
    this_year = datetime.now(UTC).year
    if not (dates and all(MIN_BIRTH_YEAR <= int(each[:4]) <= this_year for each in dates)):
        return [], Notice("ignored", f'The name is searched without the birth date "{cell}"')
    return [Part("birth_date", each) for each in dates], notice
