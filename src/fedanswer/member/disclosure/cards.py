"""Finds track data, and the cards that the scanner reads as codes since other fields adjoin."""

import re
from collections.abc import Iterator

from fedanswer.member.disclosure.shapes import Mask, has_card_checksum, is_issued_card

VISIBLE_CARD_DIGITS = 4
MAX_CODE_LENGTH = 130

_CARD = re.compile(
    r"\d(?<!\d\d)(?:\d{12,18}|\d{3}([ -])(?:\d{4}\1\d{4}\1\d{4}|\d{6}\1\d{4,5}))(?!\d)"
)
# The tag and length of a chip's card number (5A) or track 2 (57), in hexadecimal.
_CHIP_FIELD = re.compile(r"5(?:[Aa]08|71[0-3](?=\d{15,16}[Dd]\d{7}))(\d{16}|\d{15}(?=[DdFf]))")
# The length of field 2 of ISO 8583, alone or after the message's type and its hexadecimal bitmaps.
_MESSAGE_FIELD = re.compile(
    r"(?<![\dA-Fa-f])(?:[01][1-4][0-3][01](?:[\dA-Fa-f]{16}){0,2}16(?=\d{22})|0?16(?=\d{16}\b))"
    r"(\d{16})"
)
_PADDED_CARD = re.compile(r"0(?<![\w.,]0)0*([1-9]\d{14,15})\b")
_ATTACHED_BEFORE = re.compile(r"[A-Za-z][-:]?\Z|\b[A-Za-z]{2}\d\d[ -]?\Z")
_ATTACHED_AFTER = re.compile(r"[-:]?[A-Za-z]|\^")
_LABEL = re.compile(r"(?i)\b(?:card\w*|pan|visa|amex|track ?\d)\b[^\d.\n]{0,24}\Z")
_HASH = re.compile(r"(?i)0x[\da-f]{12,}|[\da-f]{32,}|[\da-f]{8}(?:-[\da-f]{4}){3}-[\da-f]{12}")
_TRACK_TWO = re.compile(r"[Dd]\d{7}")
_IBAN_START = re.compile(r"(?<![A-Za-z\d])[A-Za-z]{2}\d\d")
_IBAN_GROUP = re.compile(r"[ -]?[A-Za-z\d]+")
_MAX_IBAN_LENGTH = 42  # With its spaces.
_MONTH = r"(?:0[1-9]|1[0-2])"
_GAP = r"[ |,;:/]{1,3}"
_NO_AMOUNT = r"(?![.,]\d|(?<=00) (?i:usd|dollars)(?:[.,;]|\n|\Z))"
# Track data, or a security code beside an expiry date, directly after a card.
_SUFFIX = re.compile(
    r"(?:[=D]|\^[^^]{0,30}\^)(\d{7,})"
    rf"|\W{{1,3}}(?:exp\w*\W{{1,3}})?(?!\d\d/\d\d/20[0-3]\d)\d\d[/|]\d{{2,4}}{_GAP}(\d{{3,4}})\b"
    rf"|(?P<gap>{_GAP}){_MONTH}(?:(?P=gap)|-)?(?:20)?[1-4]\d(?P=gap)(\d{{3,4}})\b{_NO_AMOUNT}"
    rf"|{_GAP}(\d{{3,4}}){_GAP}(?:exp\w*\W{{1,3}})?{_MONTH}[/|:-](?:20)?[1-4]\d\b(?![/-]\d)"
    r"|[|:/](\d{3})\b(?![.,]\d)"
    r"|[^.\n]{0,24}?\b(?i:cid|sec|cv|(?:three|3) digits (?:are|were))\W{1,3}(\d{3,4})\b"
)


def find_card_suffix(text: str, end: int) -> Iterator[Mask]:
    """Yield the authentication data after the card that ends at `end`."""
    if match := _SUFFIX.match(text, end):
        yield Mask(*match.span(match.lastindex or 0), "secret")


def find_attached_cards(text: str) -> Iterator[Mask]:
    for match in _CHIP_FIELD.finditer(text):
        if is_issued_card(match[1]):
            yield _create_mask(match, 1, match[1])
            yield from find_card_suffix(text, match.end())
    for match in [*_MESSAGE_FIELD.finditer(text), *_PADDED_CARD.finditer(text)]:
        if is_issued_card(match[1]) and not _is_in_iban(text, *match.span(1)):
            yield _create_mask(match, 1, match[1])._replace(is_certain=False)
    for match in _CARD.finditer(text):
        (start, end), digits = match.span(), re.sub(r"\D", "", match[0])
        window = max(0, start - 40), start
        if not (_ATTACHED_BEFORE.search(text, *window) or _ATTACHED_AFTER.match(text, end)):
            continue
        is_track = text.startswith("^", end)
        is_labelled = has_card_checksum(digits) and _LABEL.search(text, *window)
        if not (is_track or is_labelled or is_issued_card(digits)):
            continue
        if is_track or not (_is_in_hash(text, start, end) or _is_in_iban(text, start, end)):
            yield _create_mask(match, 0, digits)
            yield from find_card_suffix(text, end)


def _create_mask(match: re.Match[str], group: int, digits: str) -> Mask:
    hidden = re.sub(r"\d", "*", match[group][:-VISIBLE_CARD_DIGITS])
    return Mask(*match.span(group), "card", hidden + digits[-VISIBLE_CARD_DIGITS:], digits)


def _is_in_hash(text: str, start: int, end: int) -> bool:
    hashes = _HASH.finditer(text, max(0, start - MAX_CODE_LENGTH), end + MAX_CODE_LENGTH)
    return any(
        each.start() <= start
        and end <= each.end()
        and not (start - each.start() <= 1 and _TRACK_TWO.match(text, end))
        for each in hashes
    )


def _is_in_iban(text: str, start: int, end: int) -> bool:
    """A mistyped IBAN counts too, if it has its country's format and its own check digits."""
    from stdnum import iban  # Few texts need it, and its import is slow.

    for head in _IBAN_START.finditer(text, max(0, start - _MAX_IBAN_LENGTH), start + 2):
        for group in _IBAN_GROUP.finditer(text, head.start(), head.start() + _MAX_IBAN_LENGTH):
            code = text[head.start() : group.end()]
            if group.end() < end or not re.fullmatch(r"[A-Za-z\d -]+", code):
                continue
            if head.end() <= start:
                code = code[:2] + iban.calc_check_digits(code) + code[4:]
            if iban.is_valid(code, check_country=False):
                return True
    return False
