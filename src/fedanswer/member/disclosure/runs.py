"""Makes a run of adjacent masked values findable as one identifier: "805539 71569380".

Whoever knows the other parts of a run could guess one. So the whole needs a charged lookup unless
each part is unguessable. No term depends on a part of three to six digits: a first or last part of
six is omitted from the term, and with any other such part the run has none.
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
from fedanswer.member.text.layout import BANK_CODE_LENGTH
from fedanswer.member.text.terms import get_masked_shape_key, hash_key

MAX_RUN_LENGTH = 4
_PIN_LENGTHS = range(3, BANK_CODE_LENGTH + 1)

_SEPARATOR = re.compile(r"[ /:|.,-]| [/|-] ")


def add_run_terms(text: str, masks: list[Mask]) -> list[Mask]:
    """Return the ordered `masks` of default-deny, with the terms of the runs that they form."""
    result, first = list(masks), 0
    for last in range(1, len(masks)):
        left, right = masks[last - 1 : last + 1]
        is_adjacent = _SEPARATOR.fullmatch(text, left.end, right.start)
        if not (is_adjacent and left.rule == right.rule == "unlabelled_value"):
            first = last
        for index in range(max(first, last - MAX_RUN_LENGTH + 1), last):
            result[index : last + 1] = _add_run_terms(text, result[index : last + 1])
    return result


def _add_run_terms(text: str, run: list[Mask]) -> list[Mask]:
    parts = [read_code(text[mask.start : mask.end]) for mask in run]
    written = text[run[0].start : run[-1].end]
    for index, prefix in ((0, "after_bank_code"), (len(run) - 1, "before_bank_code")):
        if parts[index].isdigit() and len(parts[index]) == BANK_CODE_LENGTH:
            others = parts[:index] + parts[index + 1 :]
            if not _list_run_terms(others, written):
                return run
            terms = [hash_key(f"{prefix}:{''.join(others)}")]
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
    return mask._replace(replacement=create_replacement(size), own_terms=(*mask.own_terms, *terms))
