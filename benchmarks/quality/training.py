"""Projected gradient descent (Adam) for the monotone pattern model."""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from fedanswer.enclave.answering.features import Features
from fedanswer.enclave.answering.model import OUTPUT_COUNT, Model

HIDDEN_UNIT_COUNT = 14
STEP_COUNT = 8000
BATCH_SIZE = 1024
RESAMPLING_STEP_COUNT = 1000
MIN_SAMPLED_ERROR = 0.005
LEARNING_RATE = 0.03
WEIGHT_DECAY, DISTILLATION_DECAY = 5e-5, 1e-6
OUTPUT_WEIGHTS = (4, 1)  # The outputs share the hidden units, and a match matters more.

_DECREASING = """missing_term missing_share missing_run missing_part length is_cleared
    negated_weight silo_count"""
_UNCONSTRAINED = "literalness pattern_weight term_count unknown_share familiarity passage_count"
# The sign of each feature's effect on both outputs, or 0 if it may have either.
FEATURE_SIGNS = Features(
    *(
        -1 if name in _DECREASING.split() else name not in _UNCONSTRAINED.split()
        for name in Features._fields
    )
)


class Examples(NamedTuple):
    """Pairs of a question and a member. A member's log-odds are those of its best passage."""

    inputs: np.ndarray  # [example, slot, input]
    is_covered: np.ndarray  # [example, slot]: the passage has a cue, or a word close to some term.
    labels: np.ndarray  # [example, output]: the probability of a holder.
    weights: np.ndarray  # [example, output]
    shares: np.ndarray  # [example, model]: of its weights, in the models without and with cues.

    def select_rows(self, rows: np.ndarray) -> "Examples":
        return Examples(*(column[rows] for column in self))

    def select_model(self, has_cues: bool) -> "Examples":
        selected = self.select_rows(self.shares[:, int(has_cues)] > 0)
        return selected._replace(weights=selected.weights * selected.shares[:, [int(has_cues)]])


def join_examples(parts: Iterable[Examples]) -> Examples:
    return Examples(*map(np.concatenate, zip(*parts, strict=True)))


def _compute_errors(model: Model, examples: Examples) -> np.ndarray:
    """Return the derivative of the weighted logistic loss by each [output, example, slot]."""
    inputs = examples.inputs.reshape(-1, examples.inputs.shape[2])
    log_odds = model.compute_log_odds(inputs.T).reshape(OUTPUT_COUNT, *examples.is_covered.shape)
    slots = np.where(examples.is_covered, log_odds, -np.inf).argmax(axis=2, keepdims=True)
    probabilities = (1 + np.tanh(np.take_along_axis(log_odds, slots, axis=2) / 2)) / 2
    errors = np.zeros_like(log_odds)
    residuals = (probabilities - examples.labels.T[..., None]) * examples.weights.T[..., None]
    np.put_along_axis(errors, slots, residuals, axis=2)
    return errors


def _sample_batches(
    model: Model, examples: Examples, generator: np.random.Generator
) -> Iterator[Examples]:
    """Yield STEP_COUNT unbiased batches that favor the examples that `model` now gets wrong."""
    for _ in range(STEP_COUNT // RESAMPLING_STEP_COUNT):
        priorities = np.abs(_compute_errors(model, examples)).sum(axis=(0, 2), dtype=float)
        priorities += MIN_SAMPLED_ERROR * examples.weights.sum(axis=1)
        shares = priorities / priorities.sum()
        for rows in generator.choice(len(shares), (RESAMPLING_STEP_COUNT, BATCH_SIZE), p=shares):
            batch = examples.select_rows(rows)
            yield batch._replace(
                weights=batch.weights / np.float32(BATCH_SIZE * shares[rows, None])
            )


def _compute_gradients(model: Model, examples: Examples) -> Model:
    """Return the gradients of the weighted logistic loss."""
    inputs = examples.inputs.reshape(-1, examples.inputs.shape[2])
    errors = _compute_errors(model, examples).reshape(OUTPUT_COUNT, -1)
    activations = np.tanh(inputs @ model.hidden.T)
    hidden_errors = errors.T @ model.outputs[:, inputs.shape[1] :] * (1 - activations**2)
    return Model(hidden_errors.T @ inputs, np.hstack([errors @ inputs, errors @ activations]))


def train_model(examples: Examples, seed: int = 0, decay: float = WEIGHT_DECAY) -> Model:
    """Return a model whose parameters have FEATURE_SIGNS."""
    generator, weights = np.random.default_rng(seed), examples.weights * OUTPUT_WEIGHTS
    totals = weights.sum(axis=1)
    sample = examples.inputs[generator.choice(len(totals), 100_000, p=totals / totals.sum()), 0, 1:]
    standardization = np.diag([1, *(1 / (sample.std(axis=0) + 0.01))]).astype(np.float32)
    standardization[1:, 0] = -sample.mean(axis=0) * standardization.diagonal()[1:]
    examples = examples._replace(
        inputs=examples.inputs @ standardization.T,
        weights=(weights / totals.sum()).astype(np.float32),
    )
    signs = Model(
        np.float32([0, *FEATURE_SIGNS]), np.float32([0, *FEATURE_SIGNS, *[1] * HIDDEN_UNIT_COUNT])
    )
    hidden = generator.normal(0.1 * signs.hidden, 0.2, (HIDDEN_UNIT_COUNT, len(signs.hidden)))
    model = Model(hidden.astype(np.float32), np.tile(0.1 * signs.outputs, (OUTPUT_COUNT, 1)))
    moments = [np.zeros((2, *matrix.shape)) for matrix in model]
    for step, batch in enumerate(_sample_batches(model, examples, generator)):
        gradients = _compute_gradients(model, batch)
        for matrix, gradient, sign, moment in zip(model, gradients, signs, moments, strict=True):
            gradient[:, 1:] += decay * matrix[:, 1:]
            moment[0] += 0.1 * (gradient - moment[0])
            moment[1] += 0.01 * (gradient**2 - moment[1])
            matrix -= (
                LEARNING_RATE * (1 - step / STEP_COUNT) * moment[0] / (moment[1] ** 0.5 + 1e-8)
            )
            matrix[matrix * sign < 0] = 0
    for matrix in model:
        matrix[:, : len(standardization)] @= standardization
    return model


def distil_models(examples: Examples, models: Sequence[Model], anchors: Examples) -> Model:
    """Return one model that predicts the mean log odds of `models`, and the labels of `anchors`."""
    inputs = examples.inputs.reshape(-1, examples.inputs.shape[2]).T
    log_odds = sum(model.compute_log_odds(inputs) for model in models) / len(models)
    log_odds = np.reshape(log_odds, (OUTPUT_COUNT, *examples.is_covered.shape))
    labels = (1 + np.tanh(np.where(examples.is_covered, log_odds, -np.inf).max(axis=2).T / 2)) / 2
    return train_model(
        join_examples([examples._replace(labels=labels), anchors]), decay=DISTILLATION_DECAY
    )


def format_model(model: Model) -> str:
    """Return the table that `load_model` reads."""
    names, input_count = ["bias", *Features._fields, "match", "possible"], model.hidden.shape[1]
    inputs, units = np.hsplit(model.outputs, [input_count])
    units = np.pad(units, [(0, 0), (OUTPUT_COUNT, 0)])
    table = np.vstack([np.vstack([inputs, model.hidden]).T, units])
    return "\n".join(
        f"{name:17}" + "".join(f" {value:z7.3f}" for value in row)
        for name, row in zip(names, table, strict=True)
    )
