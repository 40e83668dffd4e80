"""Fits the tag table to labelled notes.

Both models are logistic regressions on a text's distinct terms. A term shares its weights with
the terms that have close word vectors, so the table also covers words that no note has.
"""

from collections.abc import Iterable, Sequence
from itertools import islice
from pathlib import Path
from random import Random

import numpy as np

from benchmarks.quality.pattern_sizes import SIZES, load_filler
from benchmarks.quality.planted import CorpusBuilder
from benchmarks.quality.tag_examples import (
    NO_TYPOLOGY,
    Note,
    Terms,
    analyze_texts,
    sample_glossary,
)
from fedanswer.member.glossary.typologies import load_typologies
from fedanswer.member.index.kernels.dictionary import fill_slots
from fedanswer.member.index.kernels.layout import ABSENT
from fedanswer.member.text.terms import hash_key, hash_word
from fedanswer.member.vectors import tags
from fedanswer.member.vectors.model import HUB_DIGEST
from fedanswer.member.vectors.table import UNLISTED_WORD, VECTOR_SCALE, load_word_table

MIN_NEIGHBOR_COSINE = 0.35
VECTOR_WEIGHT = 0.5  # Of a term's vector, beside its closeness to each term of the notes.
SENTENCE_TERM_COUNT = 20
TYPICAL_RARITY = 70
ROUTINE_COPY_COUNT = 3
TOPIC_DECAY, INCIDENT_DECAY = 3e-7, 2e-5
# An incident also occurs in samples of its terms, each beside some terms of another text.
SAMPLE_COUNT, SAMPLED_SHARE, OTHER_TERM_COUNT = 8, 0.55, 8
# Doubt about the incident should lower a score only near the log odds at which it clears a passage.
INCIDENT_SCALE, CLEARED_INCIDENT = 2, -0.5
STEP_COUNT, BATCH_SIZE, LEARNING_RATE = 1200, 256, 0.5
CONTEXT_COMPLAINT_COUNT = 200
COMPLAINT_COUNT = 75_000
SAMPLED_COMPLAINT_COUNT = 3500  # At random, and again of those that the first fit tags.


class TermSpace:
    """The table's terms, and the features of each."""

    def __init__(self, anchors: Iterable[int]) -> None:
        words = load_word_table(HUB_DIGEST)[0]
        word_rows = {term: row for row, term in enumerate(words["terms"].tolist()) if term}
        cues = {hash_word(cue) for typology in load_typologies() for cue in typology.cues}
        anchors = sorted(cues | (word_rows.keys() & set(anchors)))
        self.terms = list(dict.fromkeys([*anchors, *word_rows]))[: tags.TAG_TERM_COUNT]
        self.rows = {term: row for row, term in enumerate(self.terms)}
        rows = [word_rows.get(term, UNLISTED_WORD) for term in self.terms]
        vectors = words["vectors"][rows] / np.float32(VECTOR_SCALE)
        closeness = vectors @ vectors[: len(anchors)].T - np.float32(MIN_NEIGHBOR_COSINE)
        closeness = np.maximum(closeness, 0) / np.float32(1 - MIN_NEIGHBOR_COSINE)
        np.fill_diagonal(closeness, 1)
        closeness **= 2
        closeness /= np.maximum(np.linalg.norm(closeness, axis=1, keepdims=True), 1)
        self.features = np.hstack([closeness, np.float32(VECTOR_WEIGHT) * vectors])
        # Function words mark a writer's style, and no topic.
        is_content = (words["norms"][rows] > 0) | np.isin(rows, UNLISTED_WORD)
        rarities = np.minimum(words["rarities"][rows] / np.float32(TYPICAL_RARITY), 1.2)
        self.topic_scales = (is_content * rarities)[:, None]

    def sum_rows(self, matrix: np.ndarray, texts: Sequence[Iterable[int]]) -> np.ndarray:
        """Return the sum of the rows of `matrix` for each text, with the kernel's scaling."""
        sums = np.empty((len(texts), matrix.shape[1]), np.float32)
        for total, terms in zip(sums, texts, strict=True):
            rows = sorted({self.rows[term] for term in terms if term in self.rows})
            total[:] = matrix[rows].sum(axis=0) / (len(rows) + tags.PRIOR_TERM_COUNT) ** 0.5
        return sums


def train_softmax(
    inputs: np.ndarray, labels: np.ndarray, class_count: int, decay: float
) -> tuple[np.ndarray, float]:
    """Return the weights and the shared bias, by Adam. Label -1 is a class whose logit is 0."""
    generator = np.random.default_rng(0)
    weights, bias = np.zeros((inputs.shape[1], class_count), np.float32), -np.log(class_count)
    mean, variance = np.zeros_like(weights), 0.0
    for step in range(STEP_COUNT):
        rows = generator.integers(len(inputs), size=BATCH_SIZE)
        batch = inputs[rows]
        odds = np.exp(np.minimum(batch @ weights + np.float32(bias), 60))
        errors = odds / (1 + odds.sum(axis=1, keepdims=True))
        errors -= labels[rows, None] == np.arange(class_count)
        gradient = batch.T @ (errors / BATCH_SIZE) + np.float32(decay) * weights
        # One variance for all weights keeps rare terms from outgrowing frequent ones.
        variance += (float(np.vdot(gradient, gradient)) / gradient.size - variance) / min(
            step + 1, 100
        )
        mean += (gradient - mean) / 10
        rate = LEARNING_RATE * (1 - step / STEP_COUNT)
        weights -= np.float32(0.1 * rate / variance**0.5) * mean
        bias -= rate * errors.sum() / BATCH_SIZE
    return weights, float(bias)


def fit_topics(
    space: TermSpace, notes: Sequence[Note], texts: Sequence[Terms], complaints: Sequence[Terms]
) -> tuple[np.ndarray, float]:
    """Return each term's weight for each typology. A cleared alert has its typology's topic."""
    random, features = Random(0), space.features * space.topic_scales
    routine = [t for t, note in zip(texts, notes, strict=True) if note.typology == NO_TYPOLOGY]
    others = routine * 10 + list(complaints[: 10 * len(routine)])
    examples = list(sample_glossary(random, others))
    for terms, note in zip(texts, notes, strict=True):
        examples.append((list(terms), note.typology))
        for _ in range(SAMPLE_COUNT * note.is_incident):
            sample = random.sample(list(terms), int(len(terms) * SAMPLED_SHARE))
            examples.append(
                (sample + list(random.choice(others))[:OTHER_TERM_COUNT], note.typology)
            )
    examples += [(list(terms), NO_TYPOLOGY) for terms in routine * 5]
    # The kernel also scores single sentences.
    complaints = [
        *complaints,
        *(dict(islice(terms.items(), SENTENCE_TERM_COUNT)) for terms in complaints),
    ]
    rows = np.arange(SAMPLED_COMPLAINT_COUNT) * (len(complaints) // SAMPLED_COMPLAINT_COUNT)
    for _ in range(2):
        examples += [(list(complaints[row]), NO_TYPOLOGY) for row in rows]
        inputs = space.sum_rows(features, [terms for terms, _ in examples])
        labels = np.array([label for _, label in examples])
        weights, bias = train_softmax(inputs, labels, len(load_typologies()), TOPIC_DECAY)
        weights = features @ weights
        rows = space.sum_rows(weights, complaints).max(axis=1).argsort()[-len(rows) :]
    return weights, bias


def fit_incidents(
    space: TermSpace, notes: Sequence[Note], texts: Sequence[Terms], complaints: Sequence[Terms]
) -> tuple[np.ndarray, float]:
    """Return each term's weight when it is affirmed, and when it is negated.

    Each note also occurs beside a routine one or a complaint, whose words must not clear an
    incident.
    """
    random, pairs = Random(0), list(zip(texts, notes, strict=True))
    routine = [terms for terms, note in pairs if note.typology == NO_TYPOLOGY]
    routine += analyze_texts([each.text for each in CorpusBuilder("tuning", 1, 200).silos[0]])
    routine += complaints[:CONTEXT_COMPLAINT_COUNT]
    pairs = [(terms, note) for terms, note in pairs if note.typology != NO_TYPOLOGY]
    # Reviews name their typology more often than records do, but a name alone clears nothing.
    for index, typology in enumerate(load_typologies()):
        for name in typology.names[:2]:
            pairs.append((dict.fromkeys(map(hash_key, sorted(name)), False), Note("", index, True)))
    pairs += [
        (random.choice(routine) | terms, note)
        for terms, note in pairs * ROUTINE_COPY_COUNT
        if note.text
    ]
    texts = [terms for terms, _ in pairs]
    features = np.pad(space.features, [(0, 0), (0, 1)], constant_values=0)
    differences = np.pad(space.features, [(0, 0), (0, 1)], constant_values=1)
    inputs = np.hstack(
        [space.sum_rows(features, texts), np.zeros((len(texts), features.shape[1]), "f4")]
    )
    for row, terms in zip(inputs, texts, strict=True):
        negated = [space.rows[term] for term in terms if terms[term] and term in space.rows]
        term_count = len(terms.keys() & space.rows.keys()) + tags.PRIOR_TERM_COUNT
        row[features.shape[1] :] = differences[negated].sum(axis=0) / term_count**0.5
    labels = np.array([note.is_incident - 1 for _, note in pairs])
    weights, bias = train_softmax(inputs, labels, 1, INCIDENT_DECAY)
    affirmed, difference = np.split(weights, 2)
    affirmed = features @ affirmed
    weights = np.hstack([affirmed, affirmed + differences @ difference])
    return INCIDENT_SCALE * weights, INCIDENT_SCALE * (bias - CLEARED_INCIDENT)


def load_complaints(data_directory: Path) -> list[Terms]:
    """Return passages that `pattern_sizes` does not use, and that name no typology."""
    unused = load_filler(data_directory)[max(count * size for count, size in SIZES[:2]) :]
    names = [set(map(hash_key, name)) for each in load_typologies() for name in each.names[:1]]
    texts = analyze_texts(unused[:COMPLAINT_COUNT])
    return [terms for terms in texts if not any(name <= terms.keys() for name in names)]


def fit_table(notes: Sequence[Note], complaints: Sequence[Terms]) -> np.ndarray:
    """Return one TAG_TABLE_DTYPE record."""
    texts = analyze_texts([note.text for note in notes])
    space = TermSpace(term for terms in texts for term in terms)
    table = np.zeros((), tags.TAG_TABLE_DTYPE)
    incidents, table["incident_bias"] = fit_incidents(space, notes, texts, complaints)
    topics, table["topic_bias"] = fit_topics(space, notes, texts, complaints)
    weights = np.rint(tags.WEIGHT_SCALE * np.hstack([incidents, topics])).clip(-127, 127)
    table["weights"][:, : weights.shape[1]] = weights
    table["terms"], table["slots"] = space.terms, ABSENT
    fill_slots(table["terms"], table["slots"])
    for tag, typology in enumerate(load_typologies(), tags.FIRST_TAG):
        rows = [space.rows[hash_word(cue)] for cue in typology.cues]
        table["cue_tags"][rows, tag // 64] |= np.int64(1) << tag % 64
    return table
