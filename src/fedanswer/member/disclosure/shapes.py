"""Masks, and the shape of a payment card."""

import re
from typing import Literal, NamedTuple

from fedanswer.member.text.lookups import CARD_LENGTHS

MaskRule = Literal[
    "card", "tax_id", "identity_document", "secret", "health_condition", "member_rule"
]

_ISSUED_CARD = re.compile(
    r"(?:4\d|5[0-8]|2[2-7]|35|6[02457])\d{14}|3[47]\d{13}|3[068]\d{12}", re.ASCII
)


class Mask(NamedTuple):
    """`replacement` stands for text[start:end]. An empty `value` is not searchable.

    Unless `is_certain`, no adjacent label gives the rule, and it may be an account or a telephone.
    """

    start: int
    end: int
    rule: MaskRule
    replacement: str = "****"
    value: str = ""
    is_certain: bool = True


def has_card_checksum(digits: str) -> bool:
    """Return whether `digits` has a payment card's length, first digit and Luhn checksum."""
    if len(digits) not in CARD_LENGTHS or digits[0] == "0":
        return False
    from stdnum import luhn  # Few questions need it, and its import is slow.

    return bool(luhn.is_valid(digits))


def is_issued_card(digits: str) -> bool:
    """Return whether `digits` also has the prefix and length of a major card network."""
    return _ISSUED_CARD.fullmatch(digits) is not None and has_card_checksum(digits)
