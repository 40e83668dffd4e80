"""Makes a run of adjacent masked values findable as one identifier: "805539 71569380".

Whoever knows the other parts of a run could guess one. So the whole needs a charged lookup unless
each part is unguessable. No term depends on a part of three to six digits: a first or last part of
six is omitted from the term, which gives a possible match. With any other such part it has none.
"""

import re

from fedanswer.member.disclosure.shapes import Mask
from fedanswer.member.disclosure.whole_values import (
    MAX_SPELLING_BYTES,
    create_replacement,
    is_repetition,
    is_unguessable,
    list_whole_terms,
    read_code,
)
from fedanswer.member.text.checks import OMITTED_GROUP_MARKER
from fedanswer.member.text.layout import BANK_CODE_LENGTH
from fedanswer.member.text.terms import get_masked_shape_key, hash_key

MAX_RUN_LENGTH = 4
_PIN_LENGTHS = range(3, BANK_CODE_LENGTH + 1)

_SEPARATOR = re.compile(r"[ /:|.,;-]| [/|-] |[,;] ")
_MAX_NUMBER_LENGTH = 32
_LONG_NUMBER = re.compile(r"\d[\d-]{5,}\d")
_NUMBER = rf"(?<![\w-])(\d[\d-]{{4,{_MAX_NUMBER_LENGTH - 2}}}\d)(?![\w-])"
_NUMBER_BEFORE = re.compile(rf"{_NUMBER}(?:{_SEPARATOR.pattern})\Z")
_NUMBER_AFTER = re.compile(rf"(?:{_SEPARATOR.pattern}){_NUMBER}")


def add_run_terms(text: str, masks: list[Mask]) -> list[Mask]:
    """Return the ordered `masks`, with the terms of the runs that those of default-deny form."""
    result, first = list(masks), 0
    for index, mask in enumerate(masks):
        if _is_run_part(text, mask) and (terms := _list_shown_run_terms(text, masks, index)):
            result[index] = mask._replace(terms=(*mask.terms, *terms))
    for last in range(1, len(masks)):
        left, right = masks[last - 1 : last + 1]
        is_adjacent = _SEPARATOR.fullmatch(text, left.end, right.start)
        if not (is_adjacent and _is_run_part(text, left) and _is_run_part(text, right)):
            first = last
        for index in range(max(first, last - MAX_RUN_LENGTH + 1), last):
            result[index : last + 1] = _add_run_terms(text, result[index : last + 1])
    return result


def _is_bank_code(value: str) -> bool:
    return len(value) == BANK_CODE_LENGTH and value.isdigit()


def _is_run_part(text: str, mask: Mask) -> bool:
    """A secret of six digits can be a part, because no term depends on them."""
    if mask.rule == "secret":
        return _is_bank_code(text[mask.start : mask.end])
    return mask.rule == "unlabelled_value"


def _list_shown_run_terms(text: str, masks: list[Mask], index: int) -> list[int]:
    """Return the terms that join `masks[index]` to a shown number: "account 71569380/****"."""
    start, end = masks[index][:2]
    if not (_is_bank_code(value := text[start:end]) or _LONG_NUMBER.fullmatch(value)):
        return []
    min_start = max(masks[index - 1].end if index else 0, start - _MAX_NUMBER_LENGTH - len(" / "))
    max_end = masks[index + 1].start if index + 1 < len(masks) else len(text)
    pairs = []
    if match := _NUMBER_BEFORE.search(text, min_start, start):
        pairs.append((match[1], value))
    if match := _NUMBER_AFTER.match(text, end, max_end):
        pairs.append((value, match[1]))
    terms = []
    for left, right in pairs:
        if _is_bank_code(left) != _is_bank_code(right):
            prefix = "after_bank_code" if _is_bank_code(left) else "before_bank_code"
            code = read_code(right if _is_bank_code(left) else left)
            is_searchable = _is_bank_code(value) or bool(list_whole_terms(code))
            terms += _list_partial_terms(prefix, code) if is_searchable else []
    return terms


def _list_partial_terms(prefix: str, code: str) -> list[int]:
    return [OMITTED_GROUP_MARKER, hash_key(f"{prefix}:{code}")]


def _add_run_terms(text: str, run: list[Mask]) -> list[Mask]:
    parts = [read_code(text[mask.start : mask.end]) for mask in run]
    written = text[run[0].start : run[-1].end]
    for index, prefix in ((0, "after_bank_code"), (len(run) - 1, "before_bank_code")):
        if _is_bank_code(parts[index]):
            others = parts[:index] + parts[index + 1 :]
            if not _list_run_terms(others, written):
                return run
            terms = _list_partial_terms(prefix, "".join(others))
            return [each if each is run[index] else _add_terms(text, each, terms) for each in run]
    terms = _list_run_terms(parts, written)
    return [_add_terms(text, mask, terms) for mask in run] if terms else run


def _list_run_terms(parts: list[str], written: str) -> list[int]:
    code = "".join(parts)
    rest = code.replace(max(parts, key=len), "", 1)
    has_pin = any(each.isdigit() and len(each) in _PIN_LENGTHS for each in (*parts, rest))
    if has_pin or is_repetition(code, written):
        return []
    terms = list_whole_terms(code)
    if not terms or all(map(is_unguessable, parts)):
        return terms
    return [hash_key(get_masked_shape_key(code))]


def _add_terms(text: str, mask: Mask, terms: list[int]) -> Mask:
    size = len(text[mask.start : mask.end].encode())
    mask = mask._replace(terms=(*mask.terms, *terms))
    if size > MAX_SPELLING_BYTES:
        return mask
    own_terms = (*mask.own_terms, *(term for term in terms if term != OMITTED_GROUP_MARKER))
    return mask._replace(replacement=create_replacement(size), own_terms=own_terms)
