"""The term that joins the two sides of a cut in a long sentence, so that a phrase can span it."""

from collections.abc import Iterable

import numpy as np

from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.text.chunks import list_word_terms
from fedanswer.member.text.terms import hash_key

_CONTEXT_BYTES = 80  # On each side, in which stop words may separate the two terms.


def hash_cut(left_term: int, right_term: int) -> int:
    """Return the term of a cut between two word terms."""
    return hash_key(f"cut:{left_term}:{right_term}")


def list_cut_terms(text: bytes, cuts: Array, sentence_bounds: Array) -> tuple[Array, Array]:
    """Return the offsets and terms of `cuts`. All offsets are ascending bytes of `text`."""
    offsets, terms = [], []
    indexes = sentence_bounds.searchsorted(cuts).tolist()
    for cut, index in zip(cuts.tolist(), indexes, strict=True):
        start = max(cut - _CONTEXT_BYTES, sentence_bounds[index - 1])
        stop = min(cut + _CONTEXT_BYTES, sentence_bounds[index])
        left = _find_terms(reversed(_split_chunks(text[start:cut])))
        right = _find_terms(_split_chunks(text[cut:stop]))
        if left and right:
            offsets.append(cut)
            terms.append(hash_cut(left[-1], right[0]))
    return np.array(offsets, np.int64), np.array(terms, np.uint64)


def _split_chunks(text: bytes) -> list[str]:
    return text.decode(errors="ignore").split()  # A bound can divide a character.


def _find_terms(chunks: Iterable[str]) -> list[int]:
    """Return the terms of the first of `chunks` that has any."""
    return next(filter(None, map(list_word_terms, chunks)), [])
