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
_RESTRICTED_TERM_REASON = (
    "The name has a restricted term, so a record's sentences with it may be withheld."
)

_SHORT_AMOUNT = re.compile(r"\D*(?:[1-9]\d{2,5}|[1-9]\d{0,2},\d{3})(?:\.00)?\D*")
_SHORT_NUMBER = re.compile(r"(?<![\d,.$])\d{3,6}(?![,.]?\d)")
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
        return PASSWORD_REASON if part.value.isascii() and part.value.isalpha() else None
    if part.kind in ("last_four", "prefix"):
        return _PARTIAL_VALUE_REASON
    is_short = part.kind == "amount" and _SHORT_AMOUNT.fullmatch(part.value)
    is_short = is_short or (part.kind == "phrase" and _SHORT_NUMBER.search(part.value))
    return SHORT_NUMBER_REASON if is_short else None
