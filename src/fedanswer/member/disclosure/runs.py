"""Makes a run of adjacent masked values findable as one identifier: "805539 71569380".

Whoever knows the other parts of a run could guess one. So the whole needs a charged lookup unless
each part is unguessable. It has no term if a part, or the rest beside the longest, may be a PIN.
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
from fedanswer.member.text.terms import get_masked_shape_key, hash_key

MAX_RUN_LENGTH = 4
_PIN_LENGTHS = range(3, 6)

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
            if terms := _list_run_terms(text, masks[index : last + 1]):
                run = result[index : last + 1]
                result[index : last + 1] = [_add_terms(text, mask, terms) for mask in run]
    return result


def _list_run_terms(text: str, run: list[Mask]) -> list[int]:
    parts = [read_code(text[mask.start : mask.end]) for mask in run]
    code = "".join(parts)
    rest = code.replace(max(parts, key=len), "", 1)
    has_pin = any(each.isdigit() and len(each) in _PIN_LENGTHS for each in (*parts, rest))
    if has_pin or is_repetition(code, text[run[0].start : run[-1].end]):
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
