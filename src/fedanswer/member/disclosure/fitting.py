"""Fits the topic model to the labelled texts in examples/, deterministically, in seconds."""

from collections.abc import Iterator, Sequence
from hashlib import shake_128
from importlib.resources import files
from itertools import cycle
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.member.disclosure import concepts
from fedanswer.member.disclosure.classifier.layout import SCORE_UNIT, WEIGHT_SLOT_COUNT
from fedanswer.member.disclosure.classifier.scoring import INTERCEPT, ORDERED_PAIRS, get_concept_key
from fedanswer.member.disclosure.classifier.words import MAX_STEM_KEY
from fedanswer.member.disclosure.sentences import extract_features
from fedanswer.member.labels.phrases import expand_phrases
from fedanswer.member.native.hash_table import Entry, find_slot

ITERATION_COUNT = 150
INITIAL_STEP_SIZE = 0.2
MOMENTUM = 0.8
# Each iteration omits this share of the word features, because new text has few of an example's.
DROPOUT_RATE = 0.4
LONE_CUE_WEIGHT = 0.15
WORD_VARIANCE, CONCEPT_VARIANCE, ORDERED_PAIR_VARIANCE = 5.0, 1.0, 0.3
MAX_FEATURE_COUNT = WEIGHT_SLOT_COUNT * 3 // 4
MIN_WEIGHT = 3  # Many pairs weigh less, and would only lengthen the table's probes.

_OTHER_PROCEEDING = concepts.encode_concepts("other_proceeding")


class Example(NamedTuple):
    text: str
    is_restricted: bool
    weight: float = 1.0


def read_examples() -> dict[str, list[str]]:
    """Return the model-labelled texts of each file. Only "restricted" ones are withheld."""
    directory = files(__package__).joinpath("examples")
    return {
        name: directory.joinpath(f"{name}.txt").read_text("utf-8").splitlines()
        for name in ("restricted", "ordinary", "scams", "customers", "general")
    }


def fit_model(texts: dict[str, list[str]]) -> dict[int, int]:
    """Return the weight of each feature.

    Each note also occurs beside ordinary facts, so that no fact excuses a restricted statement.
    A weak cue alone is an ordinary example, so that unfamiliar text is not restricted by default.
    """
    facts = cycle(list(filter(_is_plain_fact, texts["ordinary"])))
    examples = [
        Example(text, False, LONE_CUE_WEIGHT)
        for cue in _list_weak_cues()
        for text in (cue, f"{cue} {next(facts)}")
    ]
    for name, sentences in texts.items():
        is_restricted = name == "restricted"
        partners = cycle(reversed(sentences)) if name in ("customers", "general") else facts
        for text in sentences:
            variants = f"{text} {next(partners)}", f"{next(partners).rstrip('.')}, {text}"
            examples.append(Example(text, is_restricted))
            examples += [Example(each, is_restricted, 1 / len(variants)) for each in variants]
    return _fit_regression([extract_features(example.text)[1] for example in examples], examples)


def encode_weights(weights: dict[int, int]) -> bytes:
    """Return the slots of `Workspace.weights`."""
    # A stem stays whatever its weight, because its presence makes a word known.
    weights = {
        key: weight
        for key, weight in weights.items()
        if abs(weight) >= MIN_WEIGHT or key < MAX_STEM_KEY
    }
    if len(weights) > MAX_FEATURE_COUNT:
        raise ValueError(f"feature_count={len(weights)} needs a larger WEIGHT_SLOT_COUNT")
    slots = (Entry * WEIGHT_SLOT_COUNT)()
    for key, weight in weights.items():
        entry = find_slot(slots, WEIGHT_SLOT_COUNT, key)
        entry.key, entry.number = key, weight
    return bytes(slots)


def _list_weak_cues() -> Iterator[str]:
    """Yield the single words of the topical concepts that have no positive prior."""
    for name, bit in concepts.BITS.items():
        if (concepts.TOPICAL & ~concepts.STRONG) >> bit & 1:
            phrases = expand_phrases(concepts.DATA["concepts"][name])
            yield from (phrase.rstrip("*") for phrase in phrases if " " not in phrase)


def _is_plain_fact(text: str) -> bool:
    excluded = concepts.TOPICAL | concepts.IMPOSTOR | _OTHER_PROCEEDING
    return not extract_features(text)[0] & excluded


def _fit_regression(rows: list[list[int]], examples: Sequence[Example]) -> dict[int, int]:
    """Maximize the posterior under normal priors, with dropout, by AdaGrad with momentum."""
    keys, columns = np.unique([key for row in rows for key in row], return_inverse=True)
    lengths = np.array(list(map(len, rows)))
    row_starts = np.cumsum(lengths) - lengths
    labels, weights = np.array([example[1:] for example in examples], float).T
    priors = {
        get_concept_key(concepts.BITS[name], concepts.BITS[name]): mean
        for name, mean in concepts.DATA["priors"].items()
    }
    means = np.array([priors.get(key, 0) for key in keys.tolist()], float)
    variances = np.select(
        [keys < INTERCEPT, keys < ORDERED_PAIRS],
        [WORD_VARIANCE, CONCEPT_VARIANCE],
        ORDERED_PAIR_VARIANCE,
    )
    masks = _generate_dropout_masks(keys[columns] < INTERCEPT)
    values, velocity, squares = means.copy(), np.zeros(len(keys)), np.full(len(keys), 0.01)
    for step_size in np.linspace(INITIAL_STEP_SIZE, 0, ITERATION_COUNT, endpoint=False):
        is_kept = next(masks)
        scores = np.add.reduceat(values[columns] * is_kept, row_starts)
        errors = (weights * ((1 + np.tanh(scores / 2)) / 2 - labels)).repeat(lengths)
        gradient = np.bincount(columns, errors * is_kept) + (values - means) / variances
        squares += gradient**2
        velocity = MOMENTUM * velocity - step_size * gradient / np.sqrt(squares)
        values += velocity
    return dict(zip(keys.tolist(), np.rint(SCORE_UNIT * values).astype(int).tolist(), strict=True))


def _generate_dropout_masks(is_droppable: NDArray[np.bool_]) -> Iterator[NDArray[np.bool_]]:
    """Yield which entries each iteration keeps. The masks are equal on every platform."""
    noise = np.frombuffer(shake_128().digest(len(is_droppable) + ITERATION_COUNT), np.uint8)
    is_kept = noise >= 256 * DROPOUT_RATE
    for offset in range(ITERATION_COUNT):
        yield is_kept[offset : offset + len(is_droppable)] | ~is_droppable
