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
    inputs = np.empty((query_count, 1 + len(features), passage_count), np.float32)
    inputs[:, 0] = 1
    for index, values in enumerate(features, 1):
        inputs[:, index] = values
    return inputs


@cache
def load_model(has_word_vectors: bool, has_cues: bool) -> Model:
    """Return the model that is fitted to such replies and patterns."""
    lines = parameters.TABLES[has_word_vectors, has_cues].strip().splitlines()
    table = np.array([line.split()[1:] for line in lines], np.float32)
    inputs, units = table[:-OUTPUT_COUNT].T, table[-OUTPUT_COUNT:, OUTPUT_COUNT:]
    return Model(inputs[OUTPUT_COUNT:].copy(), np.hstack([inputs[:OUTPUT_COUNT], units]))
