"""A monotone neural network with one hidden layer, and its fitted parameters."""

from functools import cache
from typing import NamedTuple

import numpy as np

from fedanswer.enclave.answering import parameters
from fedanswer.enclave.answering.features import Features
from fedanswer.enclave.answering.statistics import Floats

OUTPUT_COUNT = 2


class Model(NamedTuple):
    """Both matrices have a column for the bias, and then one for each of `Features`.

    `outputs` has a further column for each hidden unit.
    """

    hidden: Floats
    outputs: Floats

    def compute_log_odds(self, inputs: Floats) -> Floats:
        """Map [..., input, passage] to [..., output, passage]: a match, and a possible match."""
        input_count = self.hidden.shape[1]
        log_odds: Floats = self.outputs[:, input_count:] @ np.tanh(self.hidden @ inputs)
        return log_odds + self.outputs[:, :input_count] @ inputs


def stack_inputs(features: Features[Floats]) -> Floats:
    """Return a constant and `features` as [query, input, passage]."""
    query_count, passage_count = features.coverage.shape
    inputs = np.ones((query_count, 1 + len(features), passage_count), np.float32)
    for index, values in enumerate(features, 1):
        inputs[:, index] = values
    return inputs


@cache
def load_model(has_word_vectors: bool) -> Model:
    """Return the model that is fitted to replies with, or without, word vectors."""
    text = parameters.WITH_WORD_VECTORS if has_word_vectors else parameters.WITHOUT_WORD_VECTORS
    table = np.array([line.split()[1:] for line in text.strip().splitlines()], np.float32).T.copy()
    return Model(table[OUTPUT_COUNT:, : 1 + len(Features._fields)], table[:OUTPUT_COUNT])
