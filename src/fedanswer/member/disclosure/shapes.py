"""The shapes of searchable masked values, and which parts of a query may look them up."""

import re
from typing import Literal, NamedTuple

from fedanswer.common.protocol.query import MASKED_KINDS, Part

CARD_LENGTHS = range(13, 20)
TAX_ID_LENGTH = 9

MaskRule = Literal[
    "card", "tax_id", "identity_document", "secret", "health_condition", "member_rule"
]

# Brazilian CPF and CNPJ, British NINO in its printed form, Indian PAN and Italian fiscal code.
FOREIGN_TAX_ID = re.compile(
    r"(?<![\w-])(?:\d{2,3}\.\d{3}\.\d{3}(?:/\d{4})?-\d\d|[A-Z]{2}(?: \d\d){3} [A-D]"
    r"|[A-Z]{3}[PCHFT][A-Z]\d{4}[A-Z]|[A-Z]{6}\d\d[A-Z]\d\d[A-Z]\d{3}[A-Z])(?!-?\w)"
)
_ISSUED_CARD = re.compile(
    r"(?:4\d|5[0-8]|2[2-7]|35|6[02457])\d{14}|3[47]\d{13}|3[068]\d{12}", re.ASCII
)
_MASKED_SHAPE = re.compile(
    r"""\d{9} | [1-9]\d{12,18}  # US tax IDs, and cards.
    | [a-z]\d{7,14} | [a-z]{2}\d{7}  # Passports and driver's licenses.
    | [a-z]{2}\d{6}[a-d] | [a-z]{5}\d{4}[a-z] | (?:de|gb)\d{9}  # NINO, PAN and VAT numbers.
    | [a-z]{4}\d\d[01]\d[0-3]\d(?!\d{3})[a-z\d]{3}  # Mexican RFC.
    | [a-z]{6}\d\d[a-z]\d\d[a-z]\d{3}[a-z]  # Italian fiscal code.
    """,
    re.VERBOSE,
)
_DOUBLED_DIGITS = str.maketrans("0123456789", "0246813579")


class Mask(NamedTuple):
    """`replacement` stands for text[start:end]. An empty `value` is not searchable."""

    start: int
    end: int
    rule: MaskRule
    replacement: str = "****"
    value: str = ""


def has_card_checksum(digits: str) -> bool:
    """Return whether `digits` has a payment card's length, first digit and Luhn checksum."""
    if len(digits) not in CARD_LENGTHS or digits[0] == "0":
        return False
    return sum(map(int, digits[::-2] + digits[-2::-2].translate(_DOUBLED_DIGITS))) % 10 == 0


def is_issued_card(digits: str) -> bool:
    """Return whether `digits` also has the prefix and length of a major card network."""
    return _ISSUED_CARD.fullmatch(digits) is not None and has_card_checksum(digits)


def canonicalize_value(value: str) -> str:
    """Return the letters and digits of `value` in lower case, as `MaskedValue.value` has them."""
    return "".join(filter(str.isalnum, value)).lower()


def has_masked_shape(value: str) -> bool:
    """Return whether the unlabelled `value` could be a card, tax ID or identity number."""
    if FOREIGN_TAX_ID.fullmatch(value.upper()):
        return True
    is_other_kind = value.startswith(("+", "$")) or re.fullmatch(r"(\d{1,3}\.){3}\d{1,3}", value)
    return not is_other_kind and _MASKED_SHAPE.fullmatch(canonicalize_value(value)) is not None


def is_masked_lookup(part: Part) -> bool:
    """Return whether `part` searches masked values, and so is charged to the lookup budget."""
    return part.kind in MASKED_KINDS or (part.kind == "identifier" and has_masked_shape(part.value))
