"""Makes a masked number findable that a record and a query divide differently.

Adjacent masked values are a run: "805539 71569380". Whoever knows its other parts could guess one,
so the whole needs a charged lookup unless each part is unguessable. No term depends on a part of
three to six digits: a first or last one is omitted from the term, which gives a possible match.
With any other such part the run has none.

One masked value can also be an account and a further group: "7731 0045 9921 7316". The account
gives a possible match too, but only by a charged lookup: free ones would read a group at a time.
"""

import re
from itertools import product
from string import digits

from fedanswer.member.disclosure.shapes import Mask, has_card_checksum, is_issued_card
from fedanswer.member.disclosure.whole_values import (
    MAX_SPELLING_BYTES,
    create_replacement,
    is_repetition,
    is_unguessable,
    list_whole_terms,
    read_code,
)
from fedanswer.member.text.checks import OMITTED_GROUP_MARKER
from fedanswer.member.text.layout import BANK_CODE_LENGTH, MIN_PIN_LENGTH, MIN_RUN_LENGTH
from fedanswer.member.text.scanner.codes import MIN_WHOLE_LENGTH
from fedanswer.member.text.terms import get_masked_shape_key, hash_key

MAX_RUN_LENGTH = 4
_PIN_LENGTHS = range(MIN_PIN_LENGTH, BANK_CODE_LENGTH + 1)

_SEPARATOR = re.compile(r"[ /:|.,;-]| [/|-] |[,;] ")
_SPACED_NUMBER = re.compile(r"\d+(?: \d+){2,}")
_MAX_NUMBER_LENGTH = 32
_LONG_NUMBER = re.compile(r"\d[\d-]{5,}\d")
_NUMBER = rf"(?<![\w-])(\d[\d-]{{1,{_MAX_NUMBER_LENGTH - 2}}}\d)(?![\w-])"
_NUMBER_BEFORE = re.compile(rf"{_NUMBER}(?:{_SEPARATOR.pattern})\Z")
_NUMBER_AFTER = re.compile(rf"(?:{_SEPARATOR.pattern}){_NUMBER}")


def add_run_terms(text: str, masks: list[Mask], card_starts: set[int]) -> list[Mask]:
    """Return the ordered `masks`, with the terms of the runs that the unlabelled ones form.

    The numbers at `card_starts` have a card's label.
    """
    result, first = list(masks), 0
    for index, mask in enumerate(masks):
        terms = _list_shown_run_terms(text, masks, index) if _is_run_part(text, mask) else []
        terms += [] if mask.start in card_starts else _list_inner_account_terms(text, mask)
        if terms:
            result[index] = mask._replace(terms=(*mask.terms, *terms))
    for last in range(1, len(masks)):
        left, right = masks[last - 1 : last + 1]
        is_adjacent = _SEPARATOR.fullmatch(text, left.end, right.start)
        if not (is_adjacent and _is_run_part(text, left) and _is_run_part(text, right)):
            first = last
        for index in range(max(first, last - MAX_RUN_LENGTH + 1), last):
            result[index : last + 1] = _add_run_terms(text, result[index : last + 1])
    return result


def _may_be_pin(value: str) -> bool:
    return len(value) in _PIN_LENGTHS and value.isdigit()


def _list_inner_account_terms(text: str, mask: Mask) -> list[int]:
    """Return the terms of a spaced number without its first group, and without its last.

    A card has none, even with a wrong, missing or extra digit: its issuer's prefix would shorten a
    guess.
    """
    is_unlabelled = mask.rule == "unlabelled_value" or (mask.rule == "card" and not mask.is_certain)
    if not (is_unlabelled and mask.terms and _SPACED_NUMBER.fullmatch(text, mask.start, mask.end)):
        return []
    groups = text[mask.start : mask.end].split()
    code = "".join(groups)
    cards = map("".join, product((code[:-2], code[:-1], code), digits))
    if has_card_checksum(code) or any(map(is_issued_card, cards)):
        return []
    accounts = [code[len(groups[0]) :]] * _may_be_pin(groups[0])
    accounts += [code[: -len(groups[-1])]] * _may_be_pin(groups[-1])
    return [
        term
        for account in filter(is_unguessable, accounts)
        for term in (OMITTED_GROUP_MARKER, hash_key(get_masked_shape_key(account)))
    ]


def _is_run_part(text: str, mask: Mask) -> bool:
    """A secret of six digits can be a part, because no term depends on them."""
    if mask.rule == "secret":
        return mask.end - mask.start == BANK_CODE_LENGTH and text[mask.start : mask.end].isdigit()
    return mask.rule == "unlabelled_value" or (mask.rule == "tax_id" and not mask.is_certain)


def _list_shown_run_terms(text: str, masks: list[Mask], index: int) -> list[int]:
    """Return the terms that join `masks[index]` to a shown number: "account 71569380/****"."""
    start, end = masks[index][:2]
    if not (_may_be_pin(value := text[start:end]) or _LONG_NUMBER.fullmatch(value)):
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
        if _may_be_pin(left) != _may_be_pin(right):
            parts, omitted_index = [read_code(left), read_code(right)], _may_be_pin(right)
            if _may_be_pin(value) or list_whole_terms(parts[not omitted_index]):
                terms += _list_partial_terms(parts, omitted_index)
    return terms


def _list_partial_terms(parts: list[str], omitted_index: int) -> list[int]:
    """Return the terms of the run `parts`, which depend only on the length of one of them."""
    code = "".join(
        "*" * len(part) if index == omitted_index else part for index, part in enumerate(parts)
    )
    if len(code) < MIN_RUN_LENGTH:
        return []
    return [OMITTED_GROUP_MARKER, hash_key(f"omitted_group:{code}")]


def _add_run_terms(text: str, run: list[Mask]) -> list[Mask]:
    parts = [read_code(text[mask.start : mask.end]) for mask in run]
    written = text[run[0].start : run[-1].end]
    for index in (0, len(run) - 1):
        if _may_be_pin(parts[index]):
            is_searchable = _list_run_terms(parts[:index] + parts[index + 1 :], written)
            if not (is_searchable and (terms := _list_partial_terms(parts, index))):
                return run
            return [each if each is run[index] else _add_terms(text, each, terms) for each in run]
    terms = _list_run_terms(parts, written)
    return [_add_terms(text, mask, terms) for mask in run] if terms else run


def _list_run_terms(parts: list[str], written: str) -> list[int]:
    code = "".join(parts)
    rest = code.replace(max(parts, key=len), "", 1)
    has_pin = any(map(_may_be_pin, (*parts, rest)))
    if has_pin or is_repetition(code, written):
        return []
    if code.isdigit() and len(code) < MIN_WHOLE_LENGTH:  # In a run, leading zeros count.
        return []
    if all(map(is_unguessable, parts)):
        return list_whole_terms(code)
    return [hash_key(get_masked_shape_key(code))]


def _add_terms(text: str, mask: Mask, terms: list[int]) -> Mask:
    size = len(text[mask.start : mask.end].encode())
    mask = mask._replace(terms=(*mask.terms, *terms))
    if size > MAX_SPELLING_BYTES or mask.rule == "tax_id":
        return mask
    own_terms = (*mask.own_terms, *(term for term in terms if term != OMITTED_GROUP_MARKER))
    return mask._replace(replacement=create_replacement(size), own_terms=own_terms)
