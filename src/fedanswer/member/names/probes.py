"""Describes a name by index terms, so that a kernel can find the passages that may mention it."""

import re
from array import array
from collections.abc import Iterator
from typing import NamedTuple

from fedanswer.member.names.alignment import Name
from fedanswer.member.names.keys import (
    COST_SHIFT,
    DOUBTFUL_COST,
    MAJOR_SHIFT,
    MAX_KEY_LENGTH,
    MAX_PROBE_WORDS,
    PARTICLES,
    RARE_ONLY_FLAG,
    hash_sound,
    hash_spelling,
)
from fedanswer.member.names.people import PersonName
from fedanswer.member.names.terms import has_spelling_term
from fedanswer.member.names.variants import (
    CLOSE,
    EXACT,
    MINOR,
    get_initial,
    list_edit_terms,
)

_WHOLE = 1 | 1 << MAJOR_SHIFT
_MAX_ACRONYM_LENGTH = 4
_PARTICLES = re.compile(f"({'|'.join(sorted(PARTICLES, key=len, reverse=True))}){{2}}(?=...)")


class NameProbe(NamedTuple):
    """A candidate has an anchor word, and a partner word near it.

    `word_fields` is the number of words; bitmaps of the anchors, the partners and the words that
    cannot be missing; and the initials, whose byte i is the first letter that matches word i, or 0.
    """

    word_fields: tuple[int, int, int, int, int]
    needs_phrase: bool  # Whether a record in lower case lacks the term of one of the words.
    terms: "array[int]"
    flags: "array[int]"


def _list_splits(key: str, is_person: bool) -> Iterator[tuple[str, str]]:
    """Yield two parts of each way to write `key` with spaces. The second selects the passages."""
    for size in range(1, len(key) - 1):
        minor, major = sorted((key[:size], key[size:]), key=len)
        yield minor, major
    if match := _PARTICLES.match(key):  # "van der Berg"
        yield match[1], key[match.end() :]
    if not is_person and 1 < len(key) <= _MAX_ACRONYM_LENGTH:  # "K.T.R."
        yield key[0], key[-1]


def create_probe(name: Name) -> NameProbe | None:
    """Return the probe of `name`, or None if the index has no name term for its words."""
    indexes = [index for index in name.core if has_spelling_term(name.keys[index])]
    del indexes[MAX_PROBE_WORDS - 1 : -1]
    bits = {index: 1 << position for position, index in enumerate(indexes)}
    is_person = isinstance(name, PersonName)
    initials = [i for i in indexes if len(name.keys[i]) == 1 and is_person]
    if len(initials) == len(indexes):
        return None
    anchors, partners = name.list_required_groups(indexes)
    if set(anchors) <= set(initials):
        anchors, partners = partners, anchors
    is_unfiltered = anchors == partners or set(partners) <= set(initials)

    entries = [
        (hash_spelling(key), words * _WHOLE | MINOR << COST_SHIFT)
        for key, span in name.joined_keys.items()
        if len(span) > 1
        and len(key) <= MAX_KEY_LENGTH
        and (words := sum(bits.get(index, 0) for index in span))
    ]
    terms, all_flags = array("Q"), array("Q")
    for index, bit in bits.items():
        key = name.keys[index]
        for synonym, cost in (name.list_synonyms(index) | {key: EXACT}).items():
            entries.append((hash_spelling(synonym), bit * _WHOLE | cost << COST_SHIFT))
        for minor, major in _list_splits(key, is_person):
            entries.append((hash_spelling(minor), bit | MINOR << COST_SHIFT))
            is_compound = not is_person and (len(minor) > 2 or len(key) <= _MAX_ACRONYM_LENGTH)
            is_usual = (is_compound or minor in PARTICLES) and not is_unfiltered
            flags = bit << MAJOR_SHIFT | RARE_ONLY_FLAG * (not is_usual)
            entries.append((hash_spelling(major), flags | MINOR << COST_SHIFT))
        if len(key) > 1 and name.allows_misspelling(index):
            entries.append(
                (hash_sound(key), bit * _WHOLE | RARE_ONLY_FLAG | DOUBTFUL_COST << COST_SHIFT)
            )
            edit_terms = list_edit_terms(key)
            terms.frombytes(edit_terms.tobytes())
            all_flags += array("Q", [bit * _WHOLE | RARE_ONLY_FLAG | CLOSE << COST_SHIFT]) * len(
                edit_terms
            )
    terms.extend([term for term, _ in entries])
    all_flags.extend([flags for _, flags in entries])
    return NameProbe(
        (
            len(indexes),
            sum(bits[index] for index in anchors),
            sum(bits[index] for index in partners),
            sum(bits.get(index, 0) for index in name.list_required_indexes()),
            sum(get_initial(name.keys[index]) << 8 * indexes.index(index) for index in initials),
        ),
        not all(has_spelling_term(name.keys[index], index in initials) for index in indexes),
        terms,
        all_flags,
    )
