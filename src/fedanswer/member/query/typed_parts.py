"""Refuses a typed part that no record can match as written, although its words can be searched."""

import re
from contextlib import suppress

from msgspec import UNSET

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.query import MASKED_KINDS, Part, Query
from fedanswer.member.query.resolver import resolve_query
from fedanswer.member.query.tokens import Question
from fedanswer.member.text.words import compact_text

_NUMBER_KINDS = {"identifier", "account", "phone"}  # A silo reads their last four digits.
_WHOLE_KINDS = {*_NUMBER_KINDS, "name", "card", "tax_id", "identity_document"}
_MAX_LABEL_WORDS = 4  # "card ending in 1111"
# A label, a mask or a list before digits. Other values need no parser.
_COMPOUND_VALUE = re.compile(r"(?:[A-Za-z#:,;] |[*\u2022]|[xX]{3}|\.{3})[- A-Z]?\d{3}")


def check_typed_parts(query: Query) -> None:
    """An exclusion that matches nothing hides no holder, so it is not checked."""
    if query.imported_since is not UNSET:  # A stored watch must still search its other subjects.
        return
    for part in (part for subject in query.subjects for part in subject.list_parts()):
        if (remedy := _find_remedy(part)) and part not in _list_parsed_parts(query.question):
            message = f'The {part.kind} "{part.label}" cannot be searched as written.'
            raise RefusalError("invalid_question", f"{message} {remedy}")


def _find_remedy(part: Part) -> str | None:
    if part.kind in ("card", "tax_id") and re.fullmatch(r"\d{4}", part.value):
        return "Give the whole number, or use the kind card_last_four for a card."
    if part.kind not in _WHOLE_KINDS or not _COMPOUND_VALUE.search(part.value):
        return None
    parsed = _list_parsed_parts(part.value)
    kinds = {each.kind for each in parsed}
    if compact_text(part.value) in (compact_text(each.value) for each in parsed):
        return None
    is_truncated = kinds == {"card_last_four"} or (
        kinds == {"last_four"} and part.kind not in _NUMBER_KINDS
    )
    if is_truncated and part.value[-4:].isdigit() and len(part.value.split()) <= _MAX_LABEL_WORDS:
        return f"Give only its last four digits, with the kind {min(kinds)}."
    if len(parsed) == 1 and kinds <= MASKED_KINDS:
        return f"Give it without its label, with the kind {min(kinds)}."
    is_list = len(parsed) > 1 and part.kind != "name" and re.search("[,;] ", part.value)
    return "Give each value as a part of its own." if is_list else None


def _list_parsed_parts(text: str) -> list[Part]:
    with suppress(RefusalError):
        subjects = resolve_query(Question(text), select="all").subjects
        return [part for each in subjects for part in each.list_parts()]
    return []
