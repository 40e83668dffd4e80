"""The auxiliary terms of words that can be part of a name. No name is recognized at import."""

from functools import lru_cache

from fedanswer.member.names.frequencies import get_frequencies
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
    if not key.isalpha() or len(key) > MAX_KEY_LENGTH:
        return False
    if len(key) == 1:
        return is_capitalized or key not in "ai"
    frequencies = get_frequencies(key)
    is_name = frequencies.name >= (
        _MIN_CAPITALIZED_SHARE if is_capitalized else _MIN_LOWER_CASE_SHARE
    )
    if frequencies.word >= _MIN_FUNCTION_WORD_FREQUENCY:
        return is_capitalized and is_name
    return is_capitalized or is_name or not frequencies.is_ordinary or key in PARTICLES


def has_sound_term(key: str, is_capitalized: bool = True) -> bool:
    """Return whether a word that has a spelling term is also indexed by its sound."""
    frequencies = get_frequencies(key)
    return len(key) > 2 and not frequencies.is_word and (is_capitalized or frequencies.name > 0)


@lru_cache(maxsize=1 << 13)
def _list_word_terms(word: str) -> tuple[int, ...]:
    key, is_capitalized = get_spelling_key(word), not word.islower()
    if not has_spelling_term(key, is_capitalized):
        return ()
    if has_sound_term(key, is_capitalized):
        return hash_spelling(key), hash_sound(key)
    return (hash_spelling(key),)


def list_name_terms(text: str) -> list[int]:
    """Return the name terms of one chunk in order. A sound term follows its spelling term."""
    return [term for word in WORD.findall(text) for term in _list_word_terms(word)]
