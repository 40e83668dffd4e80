"""Reads an asked name as a person's or an organization's."""

import re
from collections.abc import Sequence

from fedanswer.common.protocol.query import Part
from fedanswer.member.names.alignment import Name, Word, split_name
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.names.keys import PARTICLES
from fedanswer.member.names.organizations import OrganizationName, count_legal_words
from fedanswer.member.names.people import GENERATIONS, TITLES, PersonName, is_given_name

MAX_NAME_WORDS = 16

# Thai, Japanese, Chinese and Korean, whose transliterations merge different names.
_UNSPACED_SCRIPT = re.compile(r"[\u0e00-\u0e7f\u3040-\u9fff\uac00-\ud7af]")


def parse_name(part: Part) -> Name | None:
    """Return the name in `part`, or None if only its exact words can be searched."""
    words = split_name(part.value)
    if not 0 < len(words) <= MAX_NAME_WORDS or _UNSPACED_SCRIPT.search(part.value):
        return None
    if part.kind == "organization" or (part.kind == "name" and _is_organization(words)):
        return OrganizationName(words)
    return PersonName(words)


def _is_organization(words: Sequence[Word]) -> bool:
    if any("&" in word.separator or not word.key.isalpha() for word in words):
        return True
    count = count_legal_words(words[1:], is_suffix=True)
    if (
        count
        and not get_frequencies(words[-1].key).name >= 1e-5
        and len(words) - count > (count == 2)
    ):
        return True
    if len(words) == 2 and is_given_name(words[0].key):
        return False
    return any(
        len(word.key) > 2
        and word.key not in PARTICLES | TITLES | GENERATIONS
        and (frequencies := get_frequencies(word.key)).is_ordinary
        and frequencies.name < 2e-5
        for word in words[1:]
    )
