"""What masking and withholding can hide from a query, as of record format 6.

A notice depends only on the query: a silo that reported a hidden value would confirm it (P7). The
expressions are part of the format (P2), so they must not follow later changes of disclosure.
"""

import re

from fedanswer.common.protocol.query import NAME_KINDS, NotSearched, Part, Query

SHORT_NUMBER_REASON = (
    "Where a record gives that number without a label, or as a PIN or one-time code, it is never "
    "found."
)
PASSWORD_REASON = "Where a record may give that word as a password, it is never found."
_PARTIAL_VALUE_REASON = "A value that a record gives without a label is found only whole."
_NAME_DIGITS_REASON = (
    "The name has digits, so it is found only where a record gives it with a legal form, with a "
    "label, or as a payment's party."
)
_RESTRICTED_TERM_REASON = (
    "The name has a restricted term, so a record's sentences with it may be withheld."
)

_WHOLE_AMOUNT = re.compile(r"\D*(?:[1-9]\d{2,}|[1-9]\d{0,2}(?:,\d{3})+)(?:\.00)?\D*")
_NUMBER = re.compile(r"(?<![\d,.$])\d{3,}(?![,.]?\d)")
_CODE = re.compile(r"(?i)(?<![\w$])(?!\d+(?:st|nd|rd|th|[ap]m)\b)(?=\w{4})(?:[a-z]+\d|\d+[a-z])")
_LETTERS_AND_NUMBER = re.compile(r"[A-Za-z]{2,4} ?\d{3,6}|\d{3,6} ?[A-Za-z]{2,4}")
_RESTRICTED_TERM = re.compile(r"(?i)\b(?:sars?|nsls?|fincen|subpoenas?)\b")


def list_disclosure_notices(query: Query) -> list[NotSearched]:
    """Return the notices of the subjects of `query`, except those of accounts and user names."""
    return [
        NotSearched(subject.label, reason)
        for subject in query.subjects
        if not subject.is_partial
        for reason in dict.fromkeys(map(_find_reason, subject.list_parts()))
        if reason
    ]


def _find_reason(part: Part) -> str | None:
    if part.kind in NAME_KINDS:
        if _RESTRICTED_TERM.search(part.value):
            return _RESTRICTED_TERM_REASON
        if _has_maskable_word(part.value):
            return _NAME_DIGITS_REASON
        return PASSWORD_REASON if part.value.isascii() and part.value.isalpha() else None
    if part.kind in ("last_four", "prefix"):
        return _PARTIAL_VALUE_REASON
    if part.kind == "phrase":
        return SHORT_NUMBER_REASON if _has_maskable_word(part.value) else None
    shape = {"amount": _WHOLE_AMOUNT, "identifier": _LETTERS_AND_NUMBER}.get(part.kind)
    return SHORT_NUMBER_REASON if shape and shape.fullmatch(part.value) else None


def _has_maskable_word(value: str) -> bool:
    return bool(_NUMBER.search(value) or _CODE.search(value))
