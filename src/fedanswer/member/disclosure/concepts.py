"""Reads a sentence as canonical words, and as the concepts of concepts.toml that they evoke."""

from functools import lru_cache
from itertools import groupby

from fedanswer.member.disclosure.lexicon import Lexicon, Phrase, read_data
from fedanswer.member.text.labels import expand_phrases

MAX_CACHED_WORDS = 200_000
MIN_CORRECTED_LENGTH = 5
MIN_TWO_EDIT_LENGTH = 8

Concepts = frozenset[str]

_DATA = read_data("concepts.toml")
_LEXICON = Lexicon(_DATA["concepts"])
TOPICS: dict[str, Concepts] = {
    topic: frozenset(names.split()) for topic, names in _DATA["topics"].items()
}
_OUTSIDER_PHRASES = Lexicon(
    {name: _DATA["concepts"][name] for name in ("consumer", "consumer_credit", "threat")}
)
_COMMON_WORDS = frozenset(_DATA["spelling"]["common"].split())
PRIORS: dict[str, float] = {name.upper(): mean for name, mean in _DATA["priors"].items()}
_STRONG_CONCEPTS = frozenset(name for name, mean in _DATA["priors"].items() if mean > 0)
_TOPICAL_CONCEPTS = frozenset[str]().union(*TOPICS.values())
EVIDENCE_CONCEPTS = _TOPICAL_CONCEPTS.union(_DATA["groups"]["supporting"].split())
BANK_CONCEPTS = frozenset(_DATA["groups"]["bank"].split())
_SPELLING: dict[str, set[bytes]] = {
    name: set(words.encode().split()) for name, words in _DATA["spelling"].items()
}


_CORRECTIONS_BY_INITIAL = {
    initial: list(words)
    for initial, words in groupby(sorted(_SPELLING["corrected"]), lambda word: word[:1])
}


def _choose_cue(phrase: str) -> str:
    """Return the longest uncommon word, since skipped words may interrupt `phrase` in a text."""
    words = [
        word for word in phrase.split() if len(word) > 2 and word.rstrip("*") not in _COMMON_WORDS
    ]
    return max(words, key=len, default=phrase).replace(" ", "_")


def _list_cues() -> set[str]:
    """Return a word of each topical phrase, and the beginnings of misspelled words."""
    sources = [_DATA["concepts"][concept] for concept in _TOPICAL_CONCEPTS.union(TOPICS)]
    cues = {_choose_cue(phrase) for phrase in expand_phrases(",".join(sources))}
    cues.update(_DATA["spelling"]["cues"].split())
    prefixes = tuple(cue[:-1] for cue in cues if cue.endswith("*"))
    return {cue for cue in cues if cue.endswith("*") or not cue.startswith(prefixes)}


_CUES = Lexicon(
    {"cue": ",".join(_list_cues())} | {name: _DATA["concepts"][name] for name in TOPICS}
)


@lru_cache(maxsize=MAX_CACHED_WORDS)
def _get_canonical_word(word: bytes) -> str:
    """Return `word` with its spelling corrected, or "" if it is skipped."""
    return "" if word in _SPELLING["skipped"] else _correct_spelling(word).decode()


def _correct_spelling(word: bytes) -> bytes:
    if len(letters := word.strip(b"0123456789")) >= 3:  # As in "SAR4471".
        word = letters
    if len(word) < MIN_CORRECTED_LENGTH or word in _SPELLING["uncorrected"]:
        return word
    if not (choices := _CORRECTIONS_BY_INITIAL.get(word[:1])):
        return word
    import rapidfuzz  # A question without a cue does not need it.

    scorer = rapidfuzz.distance.OSA.distance
    nearest = rapidfuzz.process.extractOne(word, choices, scorer=scorer, score_cutoff=2)
    if nearest is None:
        return word
    return nearest[0] if nearest[1] <= 1 or len(nearest[0]) >= MIN_TWO_EDIT_LENGTH else word


def list_words(folded: bytes) -> list[str]:
    """Return the canonical words of a result of `fold_text`."""
    return list(filter(None, map(_get_canonical_word, folded.split())))


def find_cues(folded: bytes) -> list[Phrase]:
    """Return the terms that name a topic, and as "cue" the words whose sentences need a score."""
    return _CUES.find_phrases(folded)


def has_strong_concept(concepts: Concepts) -> bool:
    """Return whether one of `concepts` has a positive prior, and so can stand alone."""
    return not concepts.isdisjoint(_STRONG_CONCEPTS)


def list_weak_cues() -> list[str]:
    """Return the single words of the topical concepts that have no positive prior."""
    names = sorted(_TOPICAL_CONCEPTS - _STRONG_CONCEPTS)
    phrases = expand_phrases(",".join(_DATA["concepts"][name] for name in names))
    return [phrase.rstrip("*") for phrase in phrases if " " not in phrase]


def find_outsider_offsets(folded: bytes) -> list[int]:
    """Return the ends of the phrases that customers and scam callers use, and staff rarely do."""
    return [end for _, _, end in _OUTSIDER_PHRASES.find_phrases(folded)]


def is_undecided(concepts: Concepts) -> bool:
    """Return whether `concepts` suggest a topic without naming one, so that the model decides."""
    return concepts.isdisjoint(TOPICS) and not concepts.isdisjoint(_TOPICAL_CONCEPTS)


def find_concepts(words: list[str]) -> Concepts:
    """Return the concepts of `words`, except those of words that an ordinary phrase explains."""
    phrases = _LEXICON.find_phrases(" ".join(words).encode())
    if not phrases:
        return frozenset()
    explained: set[int] = set()
    for concept, start, end in phrases:
        if concept == "ordinary":
            explained.update(range(start, end))
    return frozenset(
        [
            concept if concept in TOPICS or explained.isdisjoint((start, end - 1)) else "ordinary"
            for concept, start, end in phrases
        ]
    )
