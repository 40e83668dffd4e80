"""Reads an asked name as a person's or an organization's."""

import re
from collections.abc import Sequence

from fedanswer.common.protocol.query import Part
from fedanswer.member.names.alignment import Name, Word, split_name
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.names.keys import PARTICLES
from fedanswer.member.names.organizations import (
    ABBREVIATED_WORDS,
    OrganizationName,
    count_legal_prefix,
    count_legal_words,
)
from fedanswer.member.names.people import (
    GENERATIONS,
    TITLES,
    PersonName,
    can_be_name,
    is_given_name,
)

MAX_NAME_WORDS = 16

# South and East Asian scripts, whose transliterations merge different names.
_EXACT_SCRIPT = re.compile(r"[\u0900-\u109f\u1780-\u17ff\u3040-\u9fff\uac00-\ud7af]")


def has_exact_script(name: str) -> bool:
    """Return whether `name` matches only by its characters, however they are spaced."""
    return bool(_EXACT_SCRIPT.search(name))


def parse_name(part: Part) -> Name | None:
    """Return the name in `part`, or None if only its exact words can be searched."""
    words = split_name(part.value)
    if not 0 < len(words) <= MAX_NAME_WORDS or has_exact_script(part.value):
        return None
    if part.kind == "organization" or (part.kind == "name" and _is_organization(words)):
        return OrganizationName(words)
    return PersonName(words)


def _is_organization(words: Sequence[Word]) -> bool:
    if any("&" in word.separator or not word.key.isalpha() for word in words):
        return True
    surname_share = get_frequencies(words[-1].key).surname
    if count := count_legal_words(words[1:], is_suffix=True):
        # "Minh Ky" and "Lopez, S. A." are people.
        return len(words) - count > 1 or not (
            (can_be_name(words[-1].key) and surname_share > 0)
            or (len(words[-1].key) == 1 and " " in words[-1].separator)
        )
    if count_legal_prefix(words) or (words[-1].key in ABBREVIATED_WORDS and not surname_share):
        return True
    is_given = len(words[0].key) == 1 or is_given_name(words[0].key)
    if is_given and len(words) <= 2 + (surname_share > 0):
        return False
    return not all(
        word.key in PARTICLES | TITLES | GENERATIONS
        or can_be_name(word.key)
        or (len(word.key) == 2 and word.text.istitle() and word.key != "of")
        for word in words[1:]
    )
