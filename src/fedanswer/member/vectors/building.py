"""A program that reads optional `ModelFiles` as MessagePack, and writes their word table."""

import sys
from typing import Any

import msgspec
import numpy as np
import safetensors.numpy
import wordfreq
from numpy.typing import NDArray
from tokenizers import Tokenizer

from fedanswer.common.protocol.cells import RARITY_SCALE
from fedanswer.member.index.kernels.dictionary import fill_slots
from fedanswer.member.index.kernels.layout import ABSENT
from fedanswer.member.text.lexicon import FUNCTION_WORDS
from fedanswer.member.text.terms import hash_word
from fedanswer.member.vectors.model import ModelFiles
from fedanswer.member.vectors.table import (
    DIMENSION_COUNT,
    UNLISTED_WORD,
    VECTOR_SCALE,
    WORD_COUNT,
    WORD_TABLE_DTYPE,
)

MIN_WORD_FREQUENCY = 1e-7
# A rarity is the IDF among English passages of this many words, with a floor on the rate.
PASSAGE_WORD_COUNT = 30
MIN_PASSAGE_RATE = 1e-5
MEDIAN_NORM = 120


def _sum_vectors(
    files: ModelFiles, frequencies: dict[str, float], rows: dict[str, int]
) -> NDArray[Any]:
    """Return, for each row, the sum of its words' vectors times their frequencies."""
    embeddings = safetensors.numpy.load(files.tensors)["embeddings"][:, :DIMENSION_COUNT]
    tokenizer = Tokenizer.from_buffer(files.tokenizer)
    totals = np.zeros((WORD_COUNT, embeddings.shape[1]))
    for word, row in rows.items():
        tokens = tokenizer.encode(word, add_special_tokens=False).ids
        totals[row] += frequencies[word] * embeddings[tokens].sum(axis=0, dtype=np.float64)
    return totals


def build_word_table(files: ModelFiles | None) -> bytes:
    """Return the table, in which a term stands for all the words that it is the stem of."""
    frequencies = wordfreq.get_frequency_dict("en", "large")  # Most frequent first.
    rows_by_term: dict[int, int] = {}
    rows, totals = {}, np.zeros(WORD_COUNT)
    for word, frequency in frequencies.items():
        if frequency < MIN_WORD_FREQUENCY or len(rows_by_term) == UNLISTED_WORD:
            break
        if word.isascii() and word.isalpha():
            rows[word] = rows_by_term.setdefault(hash_word(word), len(rows_by_term))
            totals[rows[word]] += frequency

    table = np.zeros((), WORD_TABLE_DTYPE)
    table["terms"][: len(rows_by_term)] = list(rows_by_term)
    table["slots"] = ABSENT
    fill_slots(table["terms"][: len(rows_by_term)], table["slots"])
    rates = np.minimum(PASSAGE_WORD_COUNT * totals, 0.5) + MIN_PASSAGE_RATE
    table["rarities"] = np.rint(RARITY_SCALE * np.log1p(1 / rates))
    table["norms"] = totals > 0
    if files:
        vectors = _sum_vectors(files, frequencies, rows)
        lengths = np.linalg.norm(vectors, axis=1)
        vectors *= VECTOR_SCALE / np.where(lengths, lengths, 1)[:, None]
        table["vectors"][:, : vectors.shape[1]] = np.rint(vectors).clip(-127, 127)
        norms = lengths / np.maximum(totals, MIN_WORD_FREQUENCY)
        table["norms"] = np.ceil(MEDIAN_NORM * norms / np.median(norms[norms > 0])).clip(0, 255)
        table["has_vectors"] = True
    table["norms"][[rows[word] for word in FUNCTION_WORDS & rows.keys()]] = 0
    return table.tobytes()


if __name__ == "__main__":
    model_files = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=ModelFiles | None)
    sys.stdout.buffer.write(build_word_table(model_files))
