"""Masks, and the shapes that are masked without a label."""

import re
from typing import Literal, NamedTuple

from fedanswer.member.text.layout import MAX_CARD_LENGTH, MIN_CARD_LENGTH
from fedanswer.member.text.scanner.candidates import has_luhn_checksum

CARD_LENGTHS = range(MIN_CARD_LENGTH, MAX_CARD_LENGTH + 1)

MaskRule = Literal[
    "card", "tax_id", "identity_document", "secret", "health_condition", "member_rule"
]

_MEDICARE_NUMBER = r"[1-9][L][L0-9][0-9][- ]?[L][L0-9][0-9][- ]?[L]{2}[0-9]{2}".replace(
    "L", "AC-HJKMNP-RT-Y"
)
# Brazilian CPF and CNPJ, British NINO, Indian PAN, Italian fiscal code and US Medicare number.
PRINTED_DOCUMENT_NUMBER = re.compile(
    r"(?<![\w-])(?:\d{2,3}\.\d{3}\.\d{3}(?:/\d{4})?-\d\d|[A-Z]{2}(?: \d\d){3} [A-D]"
    r"|[A-Z]{3}[PCHFT][A-Z]\d{4}[A-Z]|[A-Z]{6}\d\d[A-Z]\d\d[A-Z]\d{3}[A-Z]"
    rf"|(?P<medicare>{_MEDICARE_NUMBER}))(?!-?\w)"
)
_ISSUED_CARD = re.compile(
    r"(?:4\d|5[0-8]|2[2-7]|35|6[02457])\d{14}|3[47]\d{13}|3[068]\d{12}", re.ASCII
)


class Mask(NamedTuple):
    """`replacement` stands for text[start:end]. An empty `value` is not searchable.

    Unless `is_certain`, no adjacent label gives the rule, and it may be an account or a telephone.
    `terms` are the exact terms of the values that it may hide by mistake (`exact_terms`).
    `segments` are the masks of its value's uninterrupted parts, if that has several.
    """

    start: int
    end: int
    rule: MaskRule
    replacement: str = "****"
    value: str = ""
    is_certain: bool = True
    segments: tuple["Mask", ...] = ()
    codes: tuple[str, ...] = ()  # The complete numbers that may have formed a card by chance.
    terms: tuple[int, ...] = ()


def canonicalize_value(value: str) -> str:
    """Return the letters and digits of `value` in lower case, as masked values are indexed."""
    return (value if value.isalnum() else "".join(filter(str.isalnum, value))).lower()


def has_card_checksum(digits: str) -> bool:
    """Return whether `digits` has a payment card's length, first digit and Luhn checksum."""
    if len(digits) not in CARD_LENGTHS or digits[0] == "0":
        return False
    return has_luhn_checksum(memoryview(digits.encode()), len(digits))


def is_issued_card(digits: str) -> bool:
    """Return whether `digits` also has the prefix and length of a major card network."""
    return _ISSUED_CARD.fullmatch(digits) is not None and has_card_checksum(digits)
