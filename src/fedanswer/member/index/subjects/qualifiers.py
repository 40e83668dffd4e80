"""Decides which of a record's birth dates and routing numbers belong to the subject.

A record often names several parties, and another party's qualifier is no conflict.
"""

import re
from collections.abc import Sequence
from functools import lru_cache
from itertools import pairwise

from fedanswer.member.disclosure import split_sentences
from fedanswer.member.names.alignment import split_words
from fedanswer.member.names.people import is_given_name
from fedanswer.member.text.scanner.codes import MIN_WHOLE_LENGTH
from fedanswer.member.text.values import Value, find_values
from fedanswer.member.text.words import compact_text

Span = tuple[int, int]

_FIELD_GAP = re.compile(r"\W{1,3}(?:[A-Z]\w*(?: name)?\W{1,3})?")
_LIST_GAP = re.compile(r"(?:[\d\s,&#-]|and\b)*")
_DATE = re.compile(r"(19\d|20[012])\d-(0[1-9]|1[012])-(0[1-9]|[12]\d|3[01])")


@lru_cache(maxsize=64)
def list_near_dates(value: str) -> list[str]:
    """Return the ISO dates that one wrong digit, or a swap of digits or of fields, gives."""
    if not _DATE.fullmatch(value):
        return []
    dates = {f"{value[:5]}{value[8:]}-{value[5:7]}"}
    for index in (2, 3, 5, 6, 8, 9):
        dates.update(f"{value[:index]}{digit}{value[index + 1 :]}" for digit in range(10))
    dates.update(f"{value[:i]}{value[i + 1]}{value[i]}{value[i + 2 :]}" for i in (2, 5, 8))
    return sorted(filter(_DATE.fullmatch, dates - {value}))


def list_own_birth_dates(text: str, mentions: Sequence[Span], follows_subject: bool) -> list[str]:
    """Return the readings of the birth dates in `text` whose last named person is the subject.

    `follows_subject` tells whether the record names the subject in an earlier sentence. A form
    may also have the date in the field before the name.
    """
    values = find_values(text)
    excluded = [*mentions, *[(value.start, value.end) for value in values]]
    people = [(start, True) for start, _ in mentions] + [
        (left.start, False)
        for left, right in pairwise(split_words(text))
        if right.separator in (" ", ", ")
        and not (left.text.islower() or right.text.islower())
        and is_given_name((left if right.separator == " " else right).key)
        and not any(start <= word.start < end for start, end in excluded for word in (left, right))
    ]
    readings: list[str] = []
    for value in values:
        if value.kind == "birth_date":
            is_field = any(_FIELD_GAP.fullmatch(text, value.end, start) for start, _ in mentions)
            earlier = [person for person in people if person[0] < value.start]
            if max(earlier, default=(0, follows_subject or is_field))[1]:
                readings += value.readings
    return readings


def list_own_routing_numbers(text: str, accounts: Sequence[str]) -> list[str]:
    """Return the routing numbers in `text`, except those of an account that is not in `accounts`.

    An element of `accounts` is a whole number or its end.
    """
    values = find_values(text)
    routing_numbers = [value for value in values if value.kind == "routing_number"]
    endings = tuple(compact_text(account)[-4:] for account in accounts)
    numbers = [value for value in values if _is_account(value, endings)]
    own_numbers = [value for value in numbers if value.readings[0].endswith(endings)]
    if not own_numbers:
        return [] if accounts else [value.readings[0] for value in routing_numbers]
    own = []
    for start, end in split_sentences(text):
        local_routing_numbers = [value for value in routing_numbers if start <= value.start < end]
        owners = [value for value in numbers if start <= value.start < end]
        if len(owners) != len(local_routing_numbers):
            owners = [_find_nearest(value, owners or numbers) for value in local_routing_numbers]
        pairs = zip(local_routing_numbers, owners, strict=True)
        own += [
            value.readings[0]
            for value, owner in pairs
            if any(_is_listed(text, owner, number) for number in own_numbers)
        ]
    return own


def _is_account(value: Value, endings: tuple[str, ...]) -> bool:
    reading = value.readings[0]
    if value.kind == "identifier":
        is_unspaced = value.end - value.start == len(reading) > MIN_WHOLE_LENGTH
        return reading.endswith(endings) or (reading.isdigit() and is_unspaced)
    return value.kind in ("account", "last_four")


def _is_listed(text: str, value: Value, other: Value) -> bool:
    """Return whether two accounts are the same or in one list, which shares a routing number."""
    start, end = min(value.end, other.end), max(value.start, other.start)
    return value is other or bool(_LIST_GAP.fullmatch(text, start, end))


def _find_nearest(value: Value, others: Sequence[Value]) -> Value:
    return min(others, key=lambda other: max(other.start - value.end, value.start - other.end))
