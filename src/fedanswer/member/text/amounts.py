"""Amounts of money. The currency is not part of an amount's value."""

import re
from decimal import Decimal

from fedanswer.member.text.lexicon import parse_words
from fedanswer.member.text.words import join_alternatives

_CURRENCY_CODES = parse_words(
    "usd eur gbp cad aud nzd chf jpy cny rmb hkd sgd inr mxn brl aed ngn zar sek nok dkk pln btc "
    "eth usdt"
)
CURRENCY_WORDS = _CURRENCY_CODES | parse_words("dollar dollars euro euros pounds pesos bucks")
SCALE_EXPONENTS = {"k": 3, "thousand": 3, "m": 6, "mm": 6, "million": 6, "billion": 9}

_SYMBOL = "[$€£¥₹₦₩₽]"
_SCALE = r"(?:k|mm?|\ (?:thousand|million|billion))"
_SUFFIX = rf"(?:\ ?(?:{join_alternatives(CURRENCY_WORDS)}\b|{_SYMBOL})(?!\ ?\d|[a-z]))"
_GROUPED = (
    r"\d{1,3}(?:[,']\d{2,3}){0,5}[,']\d{3}(?:\.\d{1,8})?|\d{1,3}(?:[. ]\d{3}){1,5},\d\d?(?!\d)"
)
_NUMBER = (
    rf"(?:{_GROUPED}|\d{{1,3}}(?:\.\d{{3}}){{2,5}}"
    r"|(?<!\$)\d{1,3}(?:\ \d{3}){1,2}(?![-\ ]?\d)"
    rf"|\d{{1,15}}(?:\.\d{{1,18}}|,\d\d?)?)"
)
_END = r"(?![a-z\d]|[-./:]\d|[-.][a-z]{1,4}[-.\d]|-[a-z]{1,2}\b)"  # A code would continue.
AMOUNT_PATTERN = rf"""(?:
      {_SYMBOL}\ ?{_NUMBER}{_SCALE}?(?![a-z\d]){_SUFFIX}?
    | (?=\d)(?:
          (?:{_GROUPED}|0\.\d{{1,18}}|\d{{1,15}}[.,]\d\d?){_SCALE}?(?:{_SUFFIX}|{_END})
        | (?<!\d{{3}}\ )(?:\d{{1,3}}(?:[. ]\d{{3}}){{1,2}}|\d{{1,7}}(?:\.\d{{1,18}})?){_SUFFIX}
        | (?<!\d\ )\d{{1,3}}(?:k|\ (?:thousand|million|billion))(?:{_SUFFIX}|{_END}))
    | {join_alternatives(_CURRENCY_CODES)}\ ?(?!\d{{8}}|\d{{4}}\ \d{{4}}){_NUMBER}{_SCALE}?{_END}
)"""

_FIELDS = re.compile(
    rf"(\d(?:[\d,.' ]*?\d)??)(?:([.,])(\d+))?(?![,.' ]?\d)"
    rf" ?({join_alternatives(SCALE_EXPONENTS)}\b)?"
)
_DECIMAL_POINT_CURRENCY = re.compile(r"btc|eth|\d(?:k|m| [tmb])")


def parse_amount(text: str) -> str:
    """Return the value of a match of AMOUNT_PATTERN, without separators and trailing zeros."""
    text = text.lower()
    integer, separator, fraction, scale = _FIELDS.findall(text)[0]
    # Three digits after the last separator are a group of thousands, as in "9.500 EUR".
    is_group = len(fraction) == 3 and (
        separator == ","
        or not (integer == "0" or "," in integer or _DECIMAL_POINT_CURRENCY.search(text))
    )
    if not integer.isdigit():
        integer = "".join(filter(str.isdigit, integer))
    value = integer + fraction if is_group else f"{integer}.{fraction.rstrip('0')}".rstrip(".")
    return f"{Decimal(value).scaleb(SCALE_EXPONENTS[scale]):f}" if scale else value
