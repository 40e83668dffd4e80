"""Keys that make the national and international forms of a telephone number match.

A number with a country code is indexed under its E.164 digits and under a marked national key.
Only a query without a country code searches the marked key, so two numbers that differ in
their country code alone do not match.
"""

import re

# E.164 country codes are prefix-free: 1, 7, these two-digit codes, and otherwise three digits.
_INTERNATIONAL = re.compile(
    r"(?>([17]|2[07]|3[0-469]|4[013-9]|5[1-8]|6[0-6]|8[1246]|9[0-58]|[2-9]\d\d))0?(\d{6,12})"
)
# Without a prefix, only North American and large mobile ranges are told apart from accounts.
_WITHOUT_PREFIX = re.compile(
    r"(?:1[2-9]|447|639|861|91[6-9]|923|234[7-9]|8801)\d{9}|(?:33[67]|614|2547|9665|9715)\d{8}"
)


def split_country_code(digits: str, has_plus: bool) -> tuple[str, str] | None:
    """Return the country code and national number, if `digits` is in international form."""
    if not has_plus:
        if len(digits) >= 12 and digits.startswith(("00", "011")):
            digits = digits[2:] if digits[1] == "0" else digits[3:]
        elif not _WITHOUT_PREFIX.fullmatch(digits):
            return None
    match = _INTERNATIONAL.fullmatch(digits)
    return (match[1], match[2]) if match else None


def list_indexed_phone_keys(digits: str, has_plus: bool) -> list[str]:
    """Return the keys under which `digits` is indexed, besides its own."""
    number = split_country_code(digits, has_plus)
    return [f"number:{''.join(number)}", f"national:{number[1]}"] if number else []


def list_searched_phone_keys(digits: str, has_plus: bool) -> list[str]:
    """Return the keys that a query for `digits` searches, besides its own."""
    number = split_country_code(digits, has_plus)
    if number is None:
        return [f"national:{digits.lstrip('0')}"] if 7 <= len(digits) <= 12 else []
    keys = [f"number:{''.join(number)}"]
    # Without a plus sign, a short national number is usually a zero-padded account's suffix.
    if has_plus or len(number[1]) > 8:
        keys.append(f"number:{number[1]}")
    # Without a plus sign, 11 digits that start with 1 may also be a Chinese national number.
    return keys if has_plus else [*keys, f"national:{digits}"]
