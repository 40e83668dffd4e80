"""Fits the topic model to the labelled sentences in examples/, deterministically, in seconds."""

from collections.abc import Sequence
from functools import cache
from importlib.resources import files
from itertools import cycle
from typing import NamedTuple

import numpy as np

from fedanswer.member.disclosure.concepts import (
    PRIORS,
    find_concepts,
    is_undecided,
    list_weak_cues,
    list_words,
)
from fedanswer.member.disclosure.features import INTERCEPT, list_features, list_word_features
from fedanswer.member.disclosure.lexicon import fold_text

ITERATION_COUNT = 400
MOMENTUM = 0.95
VARIANT_COUNT = 2
LONE_CUE_WEIGHT = 0.15

Coefficients = dict[str, dict[str, float]]


class Example(NamedTuple):
    text: str
    is_restricted: bool
    weight: float = 1.0


def read_examples() -> dict[str, list[str]]:
    """Return the model-labelled sentences of each file. Only "restricted" ones are withheld."""
    directory = files(__package__).joinpath("examples")
    return {
        name: directory.joinpath(f"{name}.txt").read_text("utf-8").splitlines()
        for name in ("restricted", "ordinary", "customers", "general")
    }


def fit_models(texts: dict[str, list[str]]) -> Coefficients:
    """Return the coefficients of the "screening" and "sentence" models.

    Each note also occurs beside ordinary facts, so that no fact excuses a restricted statement.
    A weak cue alone is an ordinary example, so that unfamiliar text is not restricted by default.
    """
    facts = cycle(list(filter(_is_plain_fact, texts["ordinary"])))
    examples = [
        Example(text, False, LONE_CUE_WEIGHT)
        for cue in list_weak_cues()
        for text in (cue, f"{cue} {next(facts)}")
    ]
    for name, sentences in texts.items():
        is_restricted = name == "restricted"
        partners = cycle(reversed(sentences)) if name in ("customers", "general") else facts
        for text in sentences:
            variants = [f"{text} {next(partners)}" for _ in range(VARIANT_COUNT)]
            examples.append(Example(text, is_restricted))
            examples += [Example(each, is_restricted, 1 / VARIANT_COUNT) for each in variants]
    get_word_features = cache(list_word_features)
    rows: dict[str, list[list[str]]] = {"screening": [], "sentence": []}
    for example in examples:
        folded = fold_text(example.text)
        words = list_words(folded)
        rows["sentence"].append(list_features(words, find_concepts(words)))
        features = [feature for word in folded.split() for feature in get_word_features(word)]
        rows["screening"].append([INTERCEPT, *features])
    return {model: _fit_regression(rows[model], examples) for model in rows}


def _is_plain_fact(text: str) -> bool:
    concepts = find_concepts(list_words(fold_text(text)))
    return not is_undecided(concepts) and "other_proceeding" not in concepts


def _fit_regression(rows: list[list[str]], examples: Sequence[Example]) -> dict[str, float]:
    """Maximize the posterior under unit-variance priors, by gradient descent with momentum."""
    indexes = {name: index for index, name in enumerate(sorted(set().union(*rows)))}
    columns = np.array([indexes[name] for row in rows for name in row])
    lengths = np.array(list(map(len, rows)))
    row_indexes = np.repeat(np.arange(len(rows)), lengths)
    labels, weights = np.array([example[1:] for example in examples], float).T
    means = np.array([PRIORS.get(name, 0.0) for name in indexes], float)
    # A diagonal bound on the Hessian, so that no step diverges.
    steps = 1 / (np.bincount(columns, (weights * lengths / 4)[row_indexes]) + 1)
    values, velocity = means.copy(), np.zeros(len(indexes))
    for _ in range(ITERATION_COUNT):
        probabilities = 1 / (1 + np.exp(-np.bincount(row_indexes, values[columns])))
        errors = weights * (probabilities - labels)
        gradient = np.bincount(columns, errors[row_indexes]) + values - means
        velocity = MOMENTUM * velocity - steps * gradient
        values += velocity
    return dict(zip(indexes, values.round(2).tolist(), strict=True))
