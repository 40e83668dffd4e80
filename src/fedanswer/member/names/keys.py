"""The spelling key of a word, and the hash under which its frequencies are stored."""

import re

from anyascii import anyascii

# South and East Asian scripts, whose transliterations merge different names.
EXACT_SCRIPT = re.compile(r"[\u0900-\u109f\u1780-\u17ff\u3040-\u9fff\uac00-\ud7af]")

# Articles, prepositions and patronymic prefixes, which records omit, join or separate.
PARTICLES = frozenset(
    re.findall(
        r"\w+", "al el ul ad ibn bin bint da das de del della den der di do dos du la las le los"
    )
) | {"mac", "mc", "san", "st", "ten", "ter", "van", "vom", "von", "y"}

_HASH_MODULUS = 3_518_319_173  # A prime that is far from every power of 256.
_POSSESSIVE = re.compile(r"(?<=\w\w)'s$")
_NON_ALPHANUMERIC = re.compile(r"[^a-z0-9]+")


def get_spelling_key(word: str) -> str:
    """Return `word` transliterated to lower-case ASCII letters and digits."""
    if word.isascii() and word.isalnum():
        return word.lower()
    return _NON_ALPHANUMERIC.sub("", _POSSESSIVE.sub("", anyascii(word).lower()))


def hash_spelling(key: str) -> int:
    """Return the hash of a non-empty spelling key."""
    return (ord(key[0]) & 31) << 58 | len(key) << 34 | int.from_bytes(key.encode()) % _HASH_MODULUS
