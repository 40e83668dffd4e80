"""Decides from its shape whether a part of a query can reach a masked value, and so is charged."""

import re

from fedanswer.common.protocol.query import MASKED_KINDS, Part

NO_LOOKUP = 0
# It can reach a value that is masked only for its shape. Without budget, it searches the rest.
OPTIONAL_LOOKUP = 1
# It asks for a masked value. Without budget, its query is refused.
REQUIRED_LOOKUP = 2

CARD_LENGTHS = range(13, 20)
TAX_ID_LENGTH = 9

_MEDICARE_NUMBER = r"[1-9][L][L0-9][0-9][- ]?[L][L0-9][0-9][- ]?[L]{2}[0-9]{2}".replace(
    "L", "AC-HJKMNP-RT-Y"
)
# Brazilian CPF and CNPJ, British NINO, Indian PAN, Italian fiscal code and US Medicare number.
PRINTED_DOCUMENT_NUMBER = re.compile(
    r"(?<![\w-])(?:\d{2,3}\.\d{3}\.\d{3}(?:/\d{4})?-\d\d|[A-Z]{2}(?: \d\d){3} [A-D]"
    r"|[A-Z]{3}[PCHFT][A-Z]\d{4}[A-Z]|[A-Z]{6}\d\d[A-Z]\d\d[A-Z]\d{3}[A-Z]"
    rf"|(?P<medicare>{_MEDICARE_NUMBER}))(?!-?\w)"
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
_MIN_MASKED_LENGTH = 8
# An amount, an IP address or a URL.
_OTHER_KIND = re.compile(
    r"^\$|^(?:\d{1,3}\[?\.\]?){3}\d{1,3}(?::\d+)?$|::|://|\w\w\.[a-z]{2,}(?:/|$)"
)
# Leading zeros do not count. Nor does a telephone's country code, unless it is North America's.
_MASKED_NUMBER = re.compile(r"0*[1-9](?:\d{8}|\d{12,18})|\d{9}|\d{13,19}")
_MASKED_NATIONAL_NUMBER = re.compile(r"(?:00|011)?[2-9]\d\d?0?\d{9}")
# A record masks such a field even beside other groups: "483920174 01".
_MASKED_FIELD = re.compile(
    r"(?<![\w-])(?:\d{9}|\d\d-\d{7})(?![\w-])|(?<!\d)\d{3}\D\d\d\D\d{4}(?!\d)"
)


def canonicalize_value(value: str) -> str:
    """Return the letters and digits of `value` in lower case, as masked values are indexed."""
    return (value if value.isalnum() else "".join(filter(str.isalnum, value))).lower()


def has_masked_shape(value: str) -> bool:
    """Return whether the unlabelled `value` could be a card, tax ID or identity number."""
    if PRINTED_DOCUMENT_NUMBER.fullmatch(value.upper()):
        return True
    is_other_kind = value.startswith("+") or _OTHER_KIND.search(value)
    return not is_other_kind and _MASKED_SHAPE.fullmatch(canonicalize_value(value)) is not None


def classify_lookup(part: Part) -> int:
    """Return NO_LOOKUP, OPTIONAL_LOOKUP or REQUIRED_LOOKUP."""
    kind, value = part.kind, part.value
    if kind not in ("identifier", "account", "phone"):
        return REQUIRED_LOOKUP if kind in MASKED_KINDS else NO_LOOKUP
    code = canonicalize_value(value)
    if len(code) < _MIN_MASKED_LENGTH or "@" in value:
        return NO_LOOKUP
    if has_masked_shape(value):
        return REQUIRED_LOOKUP if kind == "identifier" else OPTIONAL_LOOKUP
    if _OTHER_KIND.search(value):
        return NO_LOOKUP
    is_phone = kind == "phone" or "+" in value
    is_masked = _MASKED_NUMBER.fullmatch(code) or _MASKED_FIELD.search(value)
    is_masked = is_masked or (_MASKED_NATIONAL_NUMBER.fullmatch(code) if is_phone else None)
    return OPTIONAL_LOOKUP if is_masked else NO_LOOKUP
