"""Finds passwords by their shape, whatever words connect them to their label."""

import re
from collections.abc import Iterator

from fedanswer.member.disclosure.shapes import Mask

MAX_LABEL_DISTANCE = 80

# A word with a digit or symbol that is no address, handle, ordinal, hexadecimal code or wallet.
_PASSWORD = (
    r"(?<![\w@$#%!&*.-])(?![@$]|[\da-f]++\b|0x)(?=\S{0,24}?[a-z]{2})(?=[A-Za-z]*+[\d#%&*$@])"
    r"(?P<password>[\w@$#%!&*]{6,24}+)(?![./-]\w)"
)
_TOKEN = re.compile(
    # A password's label ends with its clause, at another value's label, or at a proper noun.
    r"[.?!;]\s|\n|\b(?i:and|but|then|by|via|on|at)\b"
    r"|\b(?i:user\w*|login|id|device|phone|handle|name|alias|e-?mail)\b"
    rf"|{_PASSWORD}|\b[A-Z][a-z]+\b"
)
_BEFORE_LABEL = re.compile(
    rf"{_PASSWORD}[\"']?,? (?:as|is|was|for) (?:an?|the|my|his|her|their)(?: [a-z]+){{0,2}} \Z"
)
_AFTER_USER_NAME = re.compile(
    rf"(?: (?:is|was|are|were|details|info)){{0,2}}[ :=]{{1,3}}"
    rf"[\w.@+-]{{2,64}}(?::| ?/ ?){_PASSWORD}"
)
_IN_URL = re.compile(r"://[^\s/:@]{1,64}:(?P<password>[^\s/]{1,64})@")


def _create_mask(match: re.Match[str]) -> Mask:
    return Mask(*match.span("password"), "secret")


def find_nearby_passwords(text: str, start: int, end: int) -> Iterator[Mask]:
    """Yield the passwords around the label `text[start:end]`."""
    if match := _BEFORE_LABEL.search(text, max(0, start - MAX_LABEL_DISTANCE), start):
        yield _create_mask(match)
    for match in _TOKEN.finditer(text, end, end + 2 * MAX_LABEL_DISTANCE):
        if not match["password"] or match.start() > end + MAX_LABEL_DISTANCE:
            break
        yield _create_mask(match)


def find_paired_password(text: str, end: int) -> Iterator[Mask]:
    """Yield the password of "user / password", after a label such as "login" that ends at `end`."""
    if match := _AFTER_USER_NAME.match(text, end):
        yield _create_mask(match)


def find_url_passwords(text: str) -> Iterator[Mask]:
    """Yield the password of each "scheme://user:password@host"."""
    return map(_create_mask, _IN_URL.finditer(text))
