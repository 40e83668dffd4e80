"""Reads the identifiers in a cell, and accounts for the text that remains."""

import re
from contextlib import suppress

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.query import Part, PartKind
from fedanswer.member.disclosure import find_redactions
from fedanswer.member.disclosure.shapes import CARD_LENGTHS, has_card_checksum
from fedanswer.member.query import parse_question
from fedanswer.member.screening.names import has_proper_name
from fedanswer.member.screening.results import Notice
from fedanswer.member.text.lookups import has_masked_shape
from fedanswer.member.text.scanner.codes import MIN_WALLET_LENGTH
from fedanswer.member.text.values import Value, find_values

MIN_IDENTIFIER_LENGTH = 5  # A shorter number beside another is a year, a branch or a count.
MAX_EXACT_DIGITS = 15  # A spreadsheet replaces the later digits of a number with zeros.
MIN_TAX_ID_DIGITS, TAX_ID_DIGITS = 7, 9  # An SSN starts with at most two zeros.

# The parts that are searched, and what the asker must know about the rest of the cell.
Reading = tuple[list[Part], Notice | None]

# "Null", "Na" and "Nan" are also names, so their letter case counts.
_PLACEHOLDER = re.compile(
    r"[\W_]*(?:(?:NULL|null|NA|na|NaN|nan|NaT|NIL|nil|\\N|0[-0 ./()]*"
    r"|(?i:n[/.]a|none|unk|unknown|tbd|not (?:known|available|applicable|provided)))[\W_]*)?"
)
_FORMATTED_INTEGER = re.compile(r"(\d{1,3}(?:,\d{3})+|\d+)(?:\.0+)?|(\d{1,3}(?:\.\d{3})+|\d+),00")
_DOTTED_INTEGER = re.compile(r"\d{1,3}(?:\.\d{3}){2,}")
_ENCLOSING_CHARACTERS = "'\"=<>"  # A spreadsheet or a mail client adds them.
_MASKED_CHARACTERS = re.compile(
    r"[*\u2022#?]{2}|\w[*\u2022]\w|\.{3}\w|\d\.\*"
    # An "x" is also a letter of an e-mail address, a wallet or a user name.
    r"|^(?=.*\d)[\W\dxX]*[xX]{2}[\W\dxX]*$|^[^@]*(?:\d[ -]?XXXX|XXXX[ -]?\d)[^@]*$"
)
_IP_RANGE = re.compile(r"(?:\d+\.){3}\d+/\d+|[\da-f:]*:[\da-f:]*/\d+", re.IGNORECASE)
_IPV4_RANGE = re.compile(
    r"(?:\d+\.){2}(?:\d+\.\d+ ?(?:-|to|through) ?(?!\d+\.\d+\.\d{4})[\d.]+|[\d.]*x[x.]*)", re.I
)
# A core system adds a product code or a routing number. An IBAN is longer after its two letters.
_AFFIXED_ACCOUNT = re.compile(
    r"(?![A-Z]{2}\d{13})(?:[A-Z]{1,4}[-#]?|\d{9}[-:])?(\d{7,})"
    r"(?:-?[A-Z]{1,3}|[- ]?[A-Z]{1,3}\d{1,4})?",
    re.IGNORECASE,
)
# "Chase-5501288170", "CA-D1234567" and "415-555-0133-Home".
_LABELLED_NUMBER = re.compile(
    r"(?:[A-Za-z_]{2,}[-:])?(?P<number>[A-Z]?\d(?:[-.]?\d){6,})(?:-[A-Za-z]+)?"
)
_ADJACENT_NUMBERS = re.compile(r"\d{7,}(?:[ /]+\d{7,})+")
# "415-555-0133/0134" lists two lines of one exchange.
_PHONE_LINES = re.compile(r"((?:\+?1[ .-]?)?\(?\d{3}\)?[ .-]?\d{3}[ .-])(\d{4}(?: ?/ ?\d{4})+)")
# The scanner joins these as one code: "mule77 / mule78", "IG/mule77".
_JOINED_USER_NAMES = re.compile(r"[A-Za-z]\w*(?: ?/ ?[a-z][a-z_.]+\d\w*)+")
_URL_PATH = re.compile(r"\.[a-z]{2,}[/?]")
_YEAR = re.compile(r"\b(?:19|20)\d\d\b")


def is_placeholder(cell: str) -> bool:
    return _PLACEHOLDER.fullmatch(cell) is not None


def read_identifier_text(text: str, kind: PartKind) -> tuple[Reading, str]:
    """Return the reading of one item of a cell, and the text beside its identifiers."""
    text = " ".join(text.split()).strip(_ENCLOSING_CHARACTERS)
    if match := _FORMATTED_INTEGER.fullmatch(text):
        text = re.sub(r"\D", "", match[1] or match[2])
    elif kind == "account" and _DOTTED_INTEGER.fullmatch(text):
        text = text.replace(".", "")
    if kind == "identifier" and _IP_RANGE.fullmatch(text):
        return ([Part("ip_range", text)], None), ""
    if kind == "identifier" and _IPV4_RANGE.fullmatch(text):
        return _read_ip_range(text), ""
    values = find_values(text)
    if any(value.kind == "last_four" for value in values):
        notice = Notice("rejected", "The cell has only the last digits of a number")
        return (_check_parts(_convert_values(text, values, kind)[0])[0], notice), ""
    if _MASKED_CHARACTERS.search(text) and not _URL_PATH.search(text):
        return ([], Notice("rejected", "The value is partly masked, and matches only whole")), ""
    if kind == "account" and (match := _AFFIXED_ACCOUNT.fullmatch(text)):
        return ([Part(kind, each) for each in dict.fromkeys((text, match[1]))], None), ""
    parts, remainder = _select_identifiers(text, values, kind)
    if not parts:
        label = Part(kind, text).label
        return ([], Notice("rejected", f'"{label}" is no {kind.replace("_", " ")}')), ""
    return _check_parts(parts), remainder


def check_remainder(text: str) -> Notice | None:
    """Return a notice if `text`, which stands beside an identifier, may hold another subject."""
    if has_proper_name(text) or re.search(r"\d\d", _YEAR.sub("", text)):
        return Notice("rejected", "A name or a short number beside the value is not searched")
    return None


def _read_ip_range(text: str) -> Reading:
    """Return the networks that a question for `text` searches."""
    with suppress(RefusalError):
        parts = [part for each in parse_question(text).subjects for part in each.list_parts()]
        if {part.kind for part in parts} == {"ip_range"}:
            return parts, None
    message = "The IP range cannot be searched, but for its ends; write it in CIDR notation"
    parts = _convert_values(text, find_values(text), "identifier")[0]
    return _check_parts(parts)[0], Notice("rejected", message)


def _select_identifiers(text: str, values: list[Value], kind: PartKind) -> tuple[list[Part], str]:
    """Return the `values` of `text`, or all of it if it is one code, as `KH 6902387` is."""
    if _ADJACENT_NUMBERS.fullmatch(text):
        return [Part(kind, each) for each in (*re.findall(r"\d+", text), text)], ""
    if kind in ("phone", "identifier") and (match := _PHONE_LINES.fullmatch(text)):
        return [Part(kind, match[1] + line) for line in re.findall(r"\d+", match[2])], ""
    if kind == "identifier" and _JOINED_USER_NAMES.fullmatch(text):
        names = [each for each in re.split(" ?/ ?", text) if not each.isalpha()]
        return [Part(kind, each) for each in (*names, text)], ""
    if kind == "card" and (cards := [each for each in find_redactions(text) if each.rule == kind]):
        # The scanner may join a card with the expiry date and the security code that follow it.
        values = [
            Value(*card[:2], "identifier", [text[card.start : card.end]], []) for card in cards
        ]
        return _convert_values(text, values, kind)
    parts, remainder = _convert_values(text, values, kind)
    if len(parts) == 1 and re.fullmatch(r"[A-Za-z]+:", remainder.strip()):  # "user:mule77"
        return parts, remainder
    is_one_code = (len(parts) == 1 and has_masked_shape(text) and not has_proper_name(text)) or (
        parts and not re.search("[ ,/&]", text)
    )
    if is_one_code or not (parts or kind == "address"):
        is_user_name = kind == "identifier" and " " not in text
        is_code = any(map(str.isdigit, remainder)) and text.count(" ") < 3
        is_readable = parts or is_user_name or is_code
        if is_readable and (number := _find_labelled_number(text, kind)):
            return [Part(kind, each) for each in dict.fromkeys((text, number))], ""
        return [Part(parts[0].kind if parts else kind, text)] if is_readable else [], ""
    return parts, remainder


def _find_labelled_number(text: str, kind: PartKind) -> str | None:
    """Under a heading such as `ID`, "CASE-20240012" is one code. "H" marks a home's phone."""
    match = _LABELLED_NUMBER.fullmatch(text.rstrip("CHMW") if kind == "phone" else text)
    if not match or (kind == "identifier" and ":" not in text):
        return None
    is_date_or_amount = re.fullmatch(r"\d{1,4}[-.]\d\d?[-.]\d{2,4}|\d+\.\d\d", match["number"])
    return None if is_date_or_amount else match["number"]


def _convert_values(text: str, values: list[Value], kind: PartKind) -> tuple[list[Part], str]:
    """Return the parts of `values`, and `text` without them and without its dates and amounts."""
    parts, remainder = [], list(text)
    for value in values:
        source = text[value.start : value.end]
        is_detail = value.kind in ("date", "birth_date", "amount") and not source.isdigit()
        if value.kind == "address":
            parts.append(Part("address", source))
        elif value.kind in ("email", "url", "ip", "handle"):
            parts.append(Part("identifier", source))
        elif is_detail and source != text:
            pass
        elif kind != "address" and len(value.readings[0]) >= MIN_IDENTIFIER_LENGTH:
            parts.append(Part(kind, source))
        elif len(value.readings[0]) >= MIN_WALLET_LENGTH:
            parts.append(Part("identifier", source))
        else:
            continue
        remainder[value.start : value.end] = " " * len(source)
    return parts, "".join(remainder)


def _check_parts(parts: list[Part]) -> Reading:
    """Restore the zeros that a spreadsheet drops, and reject what cannot be a whole number."""
    checked, notice = [], None
    for part in parts:
        digits = re.sub(r"\D", "", part.value)
        is_number = not any(map(str.isalpha, part.value))
        if part.kind == "card" and len(digits) not in CARD_LENGTHS:
            notice = Notice("rejected", f'"{part.label}" is no card')
            continue
        if part.kind == "tax_id" and is_number and len(digits) < MIN_TAX_ID_DIGITS:
            notice = Notice("rejected", "The cell has only some digits of a tax ID")
            continue
        if part.kind == "tax_id" and is_number and len(digits) < TAX_ID_DIGITS:
            checked.append(Part("tax_id", digits.zfill(TAX_ID_DIGITS)))
        is_rounded = len(digits) > MAX_EXACT_DIGITS and not int(digits[MAX_EXACT_DIGITS:])
        if part.kind == "card" and is_rounded and not has_card_checksum(digits):
            notice = Notice("rejected", "A spreadsheet has rounded the card; export it as text")
        checked.append(part)
    return checked, notice
