"""Vectorized generation of background text, with the term statistics of fraud case notes.

A text averages 100 words: 45 function words, 9 domain words (each in 2% to 41% of the texts), a
Zipf tail of pseudowords, and one account number, phone number and amount. Every word is a
zero-padded cell of CELL_BYTES, so one gather and one `translate` build a whole chunk.
"""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from fedanswer.workload.vocabulary import (
    DOMAIN_WORDS,
    FUNCTION_WORDS,
    ORDINARY_WORDS,
    PSEUDOWORD_COUNT,
    format_pseudoword,
)

CELL_BYTES = 16
MEAN_WORD_COUNT = 100
SAMPLING_TABLE_SIZE = 2**22
# `#` is a random digit. Planted identifiers have other lengths or prefixes, so none collides.
IDENTIFIER_TEMPLATES = (b" 3##########", b" 212-4##-####", b" $1#,###.00")
SENTENCE_STARTS = (". The", ". A", ". They", ". It", ". This", ". Then", ". We", ". There")


@cache
def build_sampling_table() -> tuple[NDArray[np.bytes_], NDArray[np.int32]]:
    """Return all words' cells, and their indexes repeated in proportion to their frequency."""
    function_rates = 1 / np.arange(3, len(FUNCTION_WORDS) + 3)
    function_rates *= 42 / function_rates.sum()
    domain_rates = 0.6 * np.arange(1, len(DOMAIN_WORDS) + 1) ** -0.617
    tail_words = [*ORDINARY_WORDS, *map(format_pseudoword, range(PSEUDOWORD_COUNT))]
    tail_rates = 1 / np.arange(350, len(tail_words) + 350)
    tail_rates *= (MEAN_WORD_COUNT - function_rates.sum() - domain_rates.sum()) / tail_rates.sum()
    rates = np.concatenate([function_rates, domain_rates, tail_rates])
    repeats = np.rint(rates * SAMPLING_TABLE_SIZE / MEAN_WORD_COUNT).astype(np.int64)
    words = [*FUNCTION_WORDS, *DOMAIN_WORDS, *tail_words]
    cells = np.array([f" {word}" for word in words], f"S{CELL_BYTES}")
    return cells, np.repeat(np.arange(len(words), dtype=np.int32), repeats)


def generate_texts(generator: np.random.Generator, text_count: int) -> list[str]:
    """Return `text_count` (at least 1) texts of 60 to 140 words, in sentences of 8 to 22."""
    word_cells, table = build_sampling_table()
    lengths = generator.integers(60, 141, text_count)
    ends = np.cumsum(lengths)
    starts = ends - lengths
    cells = word_cells.take(table.take(generator.integers(0, len(table), ends[-1])))

    boundaries = np.cumsum(generator.integers(8, 23, len(cells) // 8))
    boundaries = boundaries[boundaries < len(cells)]
    cells[boundaries] = generator.choice(np.array(SENTENCE_STARTS, cells.dtype), len(boundaries))
    cells[starts] = b"The"
    cells[ends - 1] = b" again.\n"

    characters = cells.view(np.uint8).reshape(-1, CELL_BYTES)
    for index, template in enumerate(IDENTIFIER_TEMPLATES):
        # Each template has its own range of positions, so two numbers are never adjacent.
        rows = starts + 18 * index + generator.integers(2, 18, text_count)
        cells[rows] = template
        columns = np.flatnonzero(np.frombuffer(template, np.uint8) == ord("#"))
        digits = generator.integers(ord("0"), ord("9") + 1, (text_count, len(columns)))
        characters[rows[:, None], columns] = digits
    return str(cells.tobytes().translate(None, b"\0"), "ascii").splitlines()
