"""The features of the topic model, which fitting and scoring share."""

from functools import lru_cache
from itertools import combinations, pairwise

from Stemmer import Stemmer  # type: ignore[import-not-found]

from fedanswer.member.disclosure.concepts import (
    MAX_CACHED_WORDS,
    Concepts,
    find_concepts,
    list_words,
)

INTERCEPT = "<intercept>"

# PyStemmer holds the GIL during a call, and without its cache a call keeps no state.
_STEMMER = Stemmer("english", 0)


@lru_cache(maxsize=MAX_CACHED_WORDS)
def stem_word(word: str) -> str:
    return str(_STEMMER.stemWord(word)) if word.isalpha() else "0"


def list_features(words: list[str], concepts: Concepts) -> list[str]:
    """Return a sentence's distinct stems, adjacent stems, concepts and pairs of concepts."""
    stems, names = list(map(stem_word, words)), sorted(map(str.upper, concepts))
    pairs = map(" ".join, [*pairwise(stems), *combinations(names, 2)])
    return list(dict.fromkeys([INTERCEPT, *stems, *names, *pairs]))


def list_word_features(word: bytes) -> list[str]:
    """Return the stem and the concepts of one folded word, for the screening model."""
    words = list_words(word)
    return [*map(stem_word, words), *sorted(map(str.upper, find_concepts(words)))]
