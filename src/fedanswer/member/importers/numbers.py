"""Identifiers that a spreadsheet or a database holds as numbers."""

import re
from decimal import Decimal
from typing import Self

from fedanswer.member.importers.source import InputError

ROUNDED_NUMBER = re.compile(r"\d(?:[.,]\d+)?[Ee]\+\d+")

_DIGIT_FORMAT = re.compile(r'[-0 ()\\"]+')  # Such as 000-00-0000.
_JAVA_DOUBLE = re.compile(r"[1-9]\.\d+E(?:[7-9]|1[0-4])")  # It keeps all its digits.
_MAX_EXACT_FLOAT = 2**53


class FormattedNumber(str):
    """The digits of a spreadsheet cell that displays something else, such as FR-0418 for 418."""

    number_format: str

    def __new__(cls, value: object, number_format: str = "") -> Self:
        number = super().__new__(cls, value)
        number.number_format = number_format
        return number


def restore_digits(cell: object) -> object:
    """Return `cell` with the leading zeros that its format shows, and without a float's `.0`."""
    if isinstance(cell, FormattedNumber) and _DIGIT_FORMAT.fullmatch(cell.number_format):
        return cell.zfill(cell.number_format.count("0"))
    if isinstance(cell, str) and _JAVA_DOUBLE.fullmatch(cell):
        return f"{Decimal(cell):f}"
    return int(cell) if isinstance(cell, float) and cell.is_integer() else cell


def format_number(cell: object) -> object:
    """Return `restore_digits(cell)`, or raise if its last digits are lost."""
    is_rounded = isinstance(cell, str) and ROUNDED_NUMBER.fullmatch(cell)
    if is_rounded or (isinstance(cell, float) and abs(cell) >= _MAX_EXACT_FLOAT):
        cause = "a value is a number that a spreadsheet has rounded; export its column as text"
        raise InputError("invalid_document", cause)
    return restore_digits(cell)
