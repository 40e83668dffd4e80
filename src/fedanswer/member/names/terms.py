"""The auxiliary terms of words that can be part of a name. No name is recognized at import."""

from functools import lru_cache

from fedanswer.member.names.frequencies import Frequencies, find_frequencies
from fedanswer.member.names.keys import (
    MAX_KEY_LENGTH,
    PARTICLES,
    WORD,
    get_spelling_key,
    hash_sound,
    hash_spelling,
)

# An index that was built with another version must be rebuilt.
NAME_TERMS_VERSION = 2

_MIN_CAPITALIZED_SHARE, _MIN_LOWER_CASE_SHARE = 5e-6, 5e-5
_MIN_FUNCTION_WORD_FREQUENCY = 1e-3


def has_spelling_term(key: str, is_capitalized: bool = True) -> bool:
    """Return whether a word with the spelling key `key` is indexed as a possible name."""
    return bool(_list_key_terms(key, is_capitalized))


@lru_cache(maxsize=1 << 12)  # Rare words have few distinct frequencies.
def _choose_terms(frequencies: Frequencies, is_capitalized: bool) -> tuple[bool, bool, bool]:
    """Return whether a word has a spelling term, has one if it is a particle, and has a sound."""
    is_name = frequencies.name >= (
        _MIN_CAPITALIZED_SHARE if is_capitalized else _MIN_LOWER_CASE_SHARE
    )
    has_sound = not frequencies.is_word and (is_capitalized or frequencies.name > 0)
    if frequencies.word >= _MIN_FUNCTION_WORD_FREQUENCY:
        return is_capitalized and is_name, False, has_sound
    return is_capitalized or is_name or not frequencies.is_ordinary, True, has_sound


def _list_key_terms(key: str, is_capitalized: bool) -> list[int]:
    if not key.isalpha() or len(key) > MAX_KEY_LENGTH:
        return []
    term = hash_spelling(key)
    if len(key) == 1:
        return [term] if is_capitalized or key not in "ai" else []
    is_indexed, can_be_particle, has_sound = _choose_terms(find_frequencies(term), is_capitalized)
    if not (is_indexed or (can_be_particle and key in PARTICLES)):
        return []
    return [term, hash_sound(key)] if has_sound and len(key) > 2 else [term]


def list_name_terms(text: str) -> list[int]:
    """Return the name terms of one chunk in order. A sound term follows its spelling term."""
    terms = []
    for word in (text,) if text.isalnum() else WORD.findall(text):
        terms += _list_key_terms(get_spelling_key(word), not word.islower())
    return terms
