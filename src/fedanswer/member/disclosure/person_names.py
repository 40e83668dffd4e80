"""Finds a common given name before a common surname."""

import re

from fedanswer.member.names.frequencies import get_frequencies

MAX_PAIR_COUNT = 8
MIN_NAME_SHARE = 1e-5

_CAPITALIZED_PAIR = re.compile(r"\b(?=([A-Z][a-z]+) ([A-Z][a-z]+))")


def list_person_names(text: str) -> list[str]:
    """Return the names among the first `MAX_PAIR_COUNT` pairs of capitalized words in `text`."""
    return [
        f"{first} {last}"
        for first, last in _CAPITALIZED_PAIR.findall(text)[:MAX_PAIR_COUNT]
        if min(get_frequencies(first.lower()).given_name, get_frequencies(last.lower()).surname)
        >= MIN_NAME_SHARE
    ]
