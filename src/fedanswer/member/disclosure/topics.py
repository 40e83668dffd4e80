"""The topic model: how likely a sentence is to touch a restricted topic without naming it.

It is a logistic regression over word stems, concepts and pairs of each. A screening model over
single words first discards most sentences, at one table lookup a word. Both are fitted at first use
and cached. journal/disclosure-topics.md has the alternatives.
"""

import json
import math
from functools import cache
from itertools import repeat

from fedanswer.member.cache import map_cached_file
from fedanswer.member.disclosure.concepts import (
    BANK_CONCEPTS,
    EVIDENCE_CONCEPTS,
    MAX_CACHED_WORDS,
    TOPICS,
    Concepts,
    find_concepts,
    has_strong_concept,
    is_undecided,
    list_words,
)
from fedanswer.member.disclosure.features import (
    INTERCEPT,
    list_features,
    list_word_features,
    stem_word,
)
from fedanswer.member.disclosure.rules import hash_built_in_rules

DECISION_LOG_ODDS = -1.0  # In doubt, withhold: this is a probability of 27%.
SCREENING_LOG_ODDS = -3.5
# Apart from names and one typing error, words that no example has suggest another subject.
UNKNOWN_WORD_LOG_ODDS = -1.0
MAX_NAME_WORDS = 4
LONE_CONCEPT_LOG_ODDS = -1.0  # For "paperwork" or "government" without other evidence.
WINDOW_WORDS = 40  # Words that are further apart in a long sentence are unrelated.

_TOPIC_FEATURES = frozenset(map(str.upper, TOPICS))


def map_topic_model() -> memoryview:
    """Return the coefficients as JSON. The first call on a machine fits them, in seconds."""

    def encode_coefficients() -> bytes:
        from fedanswer.member.disclosure.fitting import fit_models, read_examples  # Loads numpy.

        return json.dumps(fit_models(read_examples())).encode()

    return map_cached_file(f"topics-{hash_built_in_rules()[:16]}.json", encode_coefficients)


@cache
def _load_coefficients() -> dict[str, dict[str, float]]:
    return dict(json.loads(bytes(map_topic_model())))


def _sum_coefficients(model: str, features: list[str]) -> float:
    # `sum` rounds differently from Python 3.12 on, and a score can equal a threshold.
    return math.fsum(map(_load_coefficients()[model].get, features, repeat(0.0)))


class _ScreeningScores(dict[bytes, float]):
    """Each folded word's contribution to the screening model."""

    def __missing__(self, word: bytes) -> float:
        if len(word) > 4 and word.isdigit():
            return self[b"0"]
        if len(self) >= MAX_CACHED_WORDS:
            self.clear()
        features = list_word_features(word)
        is_topic_name = not _TOPIC_FEATURES.isdisjoint(features)
        score = self[word] = math.inf if is_topic_name else _sum_coefficients("screening", features)
        return score


_get_screening_score = _ScreeningScores().__getitem__


def score_words(words: list[str], concepts: Concepts, sentence: str) -> float:
    """Return log odds, shifted so that `words` of `sentence` are restricted from 0."""
    if not is_undecided(concepts):
        return -math.inf if concepts.isdisjoint(TOPICS) else math.inf
    is_strong = has_strong_concept(concepts)
    known_stems = _load_coefficients()["sentence"]
    unknown_count = len(words) - sum(map(known_stems.__contains__, map(stem_word, words)))
    name_count = min(MAX_NAME_WORDS, sum(map(str.istitle, sentence.split()[1:])))
    if not is_strong and concepts.isdisjoint(BANK_CONCEPTS):
        name_count = 0
    penalty = UNKNOWN_WORD_LOG_ODDS * max(0, unknown_count - name_count - 1)
    if not is_strong and len(concepts & EVIDENCE_CONCEPTS) == 1:
        penalty += LONE_CONCEPT_LOG_ODDS
    log_odds = _sum_coefficients("sentence", list_features(words, concepts))
    return log_odds + penalty - DECISION_LOG_ODDS


def score_sentence(folded_words: list[bytes], sentence: str, prior: float = 0) -> float:
    """Return `prior` plus the best `score_words` of the windows that pass the screening model."""
    if len(folded_words) > WINDOW_WORDS:
        step = WINDOW_WORDS // 2
        starts = range(0, len(folded_words) - step, step)
        return max(
            score_sentence(folded_words[start : start + WINDOW_WORDS], sentence, prior)
            for start in starts
        )
    intercept = _load_coefficients()["screening"][INTERCEPT] + prior
    if intercept + math.fsum(map(_get_screening_score, folded_words)) < SCREENING_LOG_ODDS:
        return -math.inf
    words = list_words(b" ".join(folded_words))
    return prior + score_words(words, find_concepts(words), sentence)


def choose_topic(concepts: Concepts) -> str:
    """Return the topic that `concepts` name, or else the one with most of them."""
    return max(TOPICS, key=lambda topic: (topic in concepts, len(TOPICS[topic] & concepts)))
