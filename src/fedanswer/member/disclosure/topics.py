"""The topic model: words evoke concepts, and a topic is a weighted sum of distinct concepts.

topics.toml holds the concepts and weights, and journal/disclosure-topics.md the alternatives.
"""

from functools import lru_cache

from rapidfuzz.distance import OSA
from rapidfuzz.process import extractOne

from fedanswer.member.disclosure.lexicon import Lexicon, fold_text, read_data

THRESHOLD = 10
MAX_CACHED_WORDS = 200_000
MIN_CORRECTED_LENGTH = 5
MIN_TWO_EDIT_LENGTH = 8

Concepts = frozenset[str]

_MODEL = read_data("topics.toml")
_LEXICON = Lexicon(_MODEL["concepts"])
_WEIGHTS: dict[str, dict[str, int]] = _MODEL["topics"]
_SPELLING: dict[str, list[bytes]] = {
    name: words.encode().split() for name, words in _MODEL["spelling"].items()
}


class _CanonicalWords(dict[bytes, bytes]):
    """Maps a word to its corrected spelling and a space, or to nothing if it is skipped."""

    def __missing__(self, word: bytes) -> bytes:
        if word.isdigit():
            return word + b" "
        if len(self) >= MAX_CACHED_WORDS:
            self.clear()
        self[word] = b"" if word in _SPELLING["skipped"] else _correct_spelling(word) + b" "
        return self[word]


def _correct_spelling(word: bytes) -> bytes:
    if len(letters := word.strip(b"0123456789")) >= 3:  # As in "SAR4471".
        word = letters
    if len(word) < MIN_CORRECTED_LENGTH or word in _SPELLING["uncorrected"]:
        return word
    nearest = extractOne(word, _SPELLING["corrected"], scorer=OSA.distance, score_cutoff=2)
    if nearest is None or nearest[0][0] != word[0]:
        return word
    return nearest[0] if nearest[1] <= 1 or len(nearest[0]) >= MIN_TWO_EDIT_LENGTH else word


_get_canonical_word = _CanonicalWords().__getitem__


def _find_phrases(text: str) -> list[tuple[str, int, int]]:
    if not text.isascii():
        from anyascii import anyascii

        text = anyascii(text)
    return _LEXICON.find_phrases(b"".join(map(_get_canonical_word, fold_text(text).split())))


def find_concepts(text: str) -> Concepts:
    """Return the concepts of `text`, except those of words that an ordinary phrase explains."""
    phrases = _find_phrases(text)
    explained = {
        offset
        for concept, start, end in phrases
        if concept == "ordinary"
        for offset in range(start, end)
    }
    return frozenset(
        [
            concept
            for concept, start, end in phrases
            if concept in _WEIGHTS or explained.isdisjoint((start, end - 1))
        ]
    )


def may_have_topic(text: str) -> bool:
    """Return False only if no part of `text` can reach THRESHOLD. This is the fast path."""
    return _can_reach_threshold(frozenset([phrase[0] for phrase in _find_phrases(text)]))


@lru_cache(maxsize=65_536)
def _can_reach_threshold(concepts: Concepts) -> bool:
    return any(
        topic in concepts or sum([max(0, weights.get(each, 0)) for each in concepts]) >= THRESHOLD
        for topic, weights in _WEIGHTS.items()
    )


def score_topic(topic: str, concepts: Concepts) -> int:
    """Return the evidence for `topic`. Nothing outweighs the concept that has the topic's name."""
    score = sum([_WEIGHTS[topic].get(concept, 0) for concept in concepts])
    return max(score, 0) + 2 * THRESHOLD if topic in concepts else score


@lru_cache(maxsize=65_536)
def find_best_topic(concepts: Concepts) -> tuple[int, str]:
    """Return the highest score of any topic, and that topic."""
    return max((score_topic(topic, concepts), topic) for topic in _WEIGHTS)
