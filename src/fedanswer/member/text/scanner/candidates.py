"""Selects the chains that masking must read. Each test is necessary for one of its rules."""

from fedanswer.member.native.structs import Buffer
from fedanswer.member.text import layout
from fedanswer.member.text.layout import (
    MIN_CARD_LENGTH,
    SAME_NUMBER,
    TAX_ID_LENGTH,
    Link,
    Workspace,
)
from fedanswer.member.text.scanner.characters import ZERO, parse_integer
from fedanswer.member.text.scanner.clauses import SENSITIVE_LABELS

_MIN_ISSUED_LENGTH, _MAX_ISSUED_LENGTH = 14, 16


def get_length(link: Link) -> int:
    return link.digit_end - link.digit_start


def has_luhn_checksum(digits: Buffer, start: int, end: int) -> bool:
    total = 0
    for index in range(end - start):
        digit = (digits[end - 1 - index] - ZERO) << index % 2
        total += digit - 9 * (digit > 9)
    return total % 10 == 0


def has_issued_form(digits: Buffer, start: int, end: int) -> bool:
    """Return whether a number has the prefix, length and checksum of a major network's card."""
    length = end - start
    if not _MIN_ISSUED_LENGTH <= length <= _MAX_ISSUED_LENGTH:
        return False
    first, second = digits[start], digits[start + 1]
    if first in b"3":
        has_prefix = (
            (length == 14 and second in b"068")
            or (length == 15 and second in b"47")
            or (length == 16 and second in b"5")
        )
    else:
        has_prefix = length == _MAX_ISSUED_LENGTH and (
            first in b"4"
            or (first in b"2" and second in b"234567")
            or (first in b"5" and second not in b"9")
            or (first in b"6" and second in b"02457")
        )
    return has_prefix and has_luhn_checksum(digits, start, end)


def may_hold_value(scan: Workspace, first: int, stop: int) -> bool:
    """Return whether the chain of links `first` to `stop` may hold a masked value."""
    number_start, number_size, total = first, 0, 0
    for index in range(first, stop):
        link = scan.links[index]
        if link.boundary != SAME_NUMBER:
            number_start, number_size = index, 0
        number_size, total = number_size + get_length(link), total + get_length(link)
        is_labelled = link.label & SENSITIVE_LABELS & ~layout.CARD_LABEL != 0
        if is_labelled or number_size >= MIN_CARD_LENGTH or _starts_card(scan, index, stop):
            return True
        if _ends_tax_id(scan, first, number_start, index):
            return True
    if scan.links[first].label == layout.CARD_LABEL and total >= MIN_CARD_LENGTH:
        return True
    return total > TAX_ID_LENGTH and _has_repetition(scan, first, stop)


def _starts_card(scan: Workspace, first: int, stop: int) -> bool:
    length = 0
    for index in range(first, stop):
        link = scan.links[index]
        if length + get_length(link) > _MAX_ISSUED_LENGTH:
            break
        for offset in range(link.digit_start, link.digit_end):
            scan.key[length] = scan.readings[offset]
            length += 1
        if has_issued_form(scan.key, 0, length):
            return True
    return False


def _ends_tax_id(scan: Workspace, chain_start: int, number_start: int, last: int) -> bool:
    """Return whether nine digits end with link `last`, in one number or in an SSN's layout."""
    first, length = last, get_length(scan.links[last])
    while first > chain_start and length < TAX_ID_LENGTH:
        first -= 1
        length += get_length(scan.links[first])
    count = last + 1 - first
    is_ssn = count == 3 and get_length(scan.links[first + 1]) == 2
    is_ssn = is_ssn and get_length(scan.links[last]) == 4
    is_whole = first == chain_start and (count <= 2 or count == length)
    return length == TAX_ID_LENGTH and (first >= number_start or is_ssn or is_whole)


def _has_repetition(scan: Workspace, first: int, stop: int) -> bool:
    """Return whether a number ends like the one before it, as when a listener reads it back."""
    previous = -1
    for index in range(first, stop):
        if index + 1 < stop and scan.links[index + 1].boundary == SAME_NUMBER:
            continue
        if previous >= 0:
            left, right = scan.links[previous].digit_end, scan.links[index].digit_end
            length = min(get_length(scan.links[previous]), get_length(scan.links[index]))
            left_digits = parse_integer(scan.readings, left - length, left)
            if left_digits == parse_integer(scan.readings, right - length, right):
                return True
        previous = index
    return False
