"""The spelling key and the sound key of a word, and the index term of each.

A term has 32 hash bits, so two keys can collide. Terms only select candidates, and each candidate
is then confirmed on its text.
"""

import re
from functools import lru_cache

from anyascii import anyascii

WORD = re.compile(r"[^\W_]+(?:['\u2019`][^\W_]+)*")
MAX_KEY_LENGTH = 31

# Bit 63 marks a name term. Bits 58 to 62 hold the first letter, from 1, or 0 for a sound key.
INITIAL_SHIFT, LENGTH_SHIFT = 58, 34
INITIAL_MASK = 31
NAME_TERM_BITS = 1 << 63 | 1 << 32
HASH_MODULUS = 3_518_319_173  # A prime that is far from every power of 256.

# The flags of a term in a name's probe: a bit for each word whose minor part it can be, the same
# for major parts, and then its cost. A term is both parts of a word that the record does not split.
# With RARE_ONLY_FLAG, a term is ignored in a segment where it is frequent, unless it is a name.
MAX_PROBE_WORDS = 8
PART_COUNT = 2 * MAX_PROBE_WORDS
MAJOR_SHIFT, COST_SHIFT = MAX_PROBE_WORDS, PART_COUNT + 1
RARE_ONLY_FLAG = 1 << PART_COUNT
# Of a candidate that has only a word's sound, or lacks the first or last word.
DOUBTFUL_COST = 4

# Articles, prepositions and patronymic prefixes, which records omit, join or separate.
PARTICLES = frozenset(
    re.findall(
        r"\w+", "al el ul ad ibn bin bint da das de del della den der di do dos du la las le los"
    )
) | {"mac", "mc", "san", "st", "ten", "ter", "van", "vom", "von", "y"}

_SOUND_TERM_LENGTH = 4
_POSSESSIVE = re.compile(r"(?<=\w\w)'s$")
_NON_ALPHANUMERIC = re.compile(r"[^a-z0-9]+")
# Spellings that romanizations use for one consonant. Other letters go through _CONSONANTS.
_DIGRAPHS = {
    **dict.fromkeys(("shch", "tsch", "sch", "tch", "sh", "ch", "sz", "cz", "ts", "tz"), "s"),
    **dict.fromkeys(("dzh", "zh", "dj"), "j"),
    "ce": "se",
    "ci": "si",
    "cy": "sy",
    "chr": "kr",
    "ph": "f",
    "x": "ks",
}
_DIGRAPH = re.compile("|".join(sorted(_DIGRAPHS, key=len, reverse=True)))
_CONSONANTS = str.maketrans("cqgzwveiouy", "kkksffaaaaa", "h")
_REPETITION = re.compile(r"(.)\1+")


@lru_cache(maxsize=1 << 13)
def get_spelling_key(word: str) -> str:
    """Return `word` transliterated to lower-case ASCII letters and digits."""
    if word.isascii() and word.isalnum():
        return word.lower()
    return _NON_ALPHANUMERIC.sub("", _POSSESSIVE.sub("", anyascii(word).lower()))


@lru_cache(maxsize=1 << 12)
def get_sound_key(key: str) -> str:
    """Return the consonants of a spelling key, which most of its transliterations share."""
    sounds = _DIGRAPH.sub(lambda match: _DIGRAPHS[match[0]], key).translate(_CONSONANTS)
    sounds = _REPETITION.sub(lambda match: match[1], sounds)
    return sounds[:1] + sounds[1:].replace("a", "")


def hash_letters(key: str) -> int:
    """Return the value of `key` as a number in base 256, modulo HASH_MODULUS."""
    return int.from_bytes(key.encode()) % HASH_MODULUS


def hash_spelling(key: str) -> int:
    """Return the term of a non-empty spelling key."""
    initial = ord(key[0]) & INITIAL_MASK
    return NAME_TERM_BITS | initial << INITIAL_SHIFT | len(key) << LENGTH_SHIFT | hash_letters(key)


def hash_sound(key: str) -> int:
    """Return the term of the start of the sound key of a spelling key."""
    return NAME_TERM_BITS | hash_letters(get_sound_key(key)[:_SOUND_TERM_LENGTH])
