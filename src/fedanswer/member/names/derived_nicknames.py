"""Nicknames for the given names that the public table lacks (journal/derived-nicknames.md)."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping

from fedanswer.member.names.frequencies import Frequencies

_MIN_NAME_LENGTH, _MIN_NAME_SHARE = 6, 2e-5
_MAX_SPELLING_DISTANCE = 2
_MIN_STEM_LENGTH, _MIN_OMITTED_LENGTH = 3, 2
_MAX_NICKNAME_SHARE = 1e-3  # A name as frequent as "Mary" is rarely short for an unlisted one.

Nicknames = Mapping[str, Collection[str]]


def list_derived_nicknames(
    nicknames: Nicknames, frequencies: Mapping[str, Frequencies]
) -> dict[str, set[str]]:
    """Link each given name without `nicknames` to its probable ones, in both directions."""
    names = [
        key
        for key, value in frequencies.items()
        if len(key) >= _MIN_NAME_LENGTH and value.given_name >= _MIN_NAME_SHARE
        if key not in nicknames
    ]
    links = defaultdict(set)
    pairs = *_pair_spellings(names, nicknames), *_pair_prefixes(names, nicknames, frequencies)
    for name, nickname in pairs:
        links[name].add(nickname)
        links[nickname].add(name)
    return links


def _pair_spellings(names: list[str], nicknames: Nicknames) -> Iterator[tuple[str, str]]:
    """Pair a name with the nicknames of its other spellings: "terrence" with "terry"."""
    from rapidfuzz.distance import OSA

    formal_names = defaultdict(list)
    for name in (name for name in nicknames if len(name) >= _MIN_NAME_LENGTH):
        formal_names[_get_sound(name)].append(name)
    for name in names:
        for formal_name in formal_names[_get_sound(name)]:
            if OSA.distance(formal_name, name) <= _MAX_SPELLING_DISTANCE:
                yield from ((name, nickname) for nickname in nicknames[formal_name])


def _pair_prefixes(
    names: list[str], nicknames: Nicknames, frequencies: Mapping[str, Frequencies]
) -> Iterator[tuple[str, str]]:
    """Pair a name with the nicknames of others that start like it: "jacquelyn" with "jackie"."""
    nicknames_by_stem = defaultdict(set)
    for formal_name, items in nicknames.items():
        for nickname in items:
            stem = re.sub("(?<=...)(ie|ei|i)$", "", _normalize_letters(nickname))
            is_rare = frequencies.get(nickname, Frequencies()).given_name <= _MAX_NICKNAME_SHARE
            if is_rare and stem in _list_stems(formal_name) and not nickname.endswith("a"):
                nicknames_by_stem[stem].add(nickname)
    for name in names:
        for stem in _list_stems(name):
            yield from ((name, each) for each in nicknames_by_stem[stem] if len(each) < len(name))


def _list_stems(name: str) -> list[str]:
    letters = _normalize_letters(name)
    lengths = range(_MIN_STEM_LENGTH, len(letters) - _MIN_OMITTED_LENGTH + 1)
    return [letters[:length] for length in lengths]


def _normalize_letters(name: str) -> str:
    """Return `name` with one spelling for each of the sounds "k", "f" and "i", and none doubled."""
    name = re.sub("c(?![eiyh])|q", "k", name).replace("ph", "f").replace("y", "i")
    return re.sub(r"(.)\1+", r"\1", name)


def _get_sound(name: str) -> str:
    """Return `name` without the differences between its usual spellings. Its ending stays."""
    name = re.sub("ch|ck|c(?![eiy])", "k", name).replace("ph", "f")
    return re.sub(r"(.)\1+", r"\1", re.sub(r"(?<=.)[aeiouy](?=.)", "", name))
