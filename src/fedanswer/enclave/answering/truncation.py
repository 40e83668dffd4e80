"""Reduction of an answer's details to the fixed size of its record."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.findings import (
    CITATION_HEADER,
    MIN_EXCERPT_BYTES,
    PackedCitations,
    SubjectFinding,
    compress_details,
)

MIN_EXCERPTS = 3
# A low estimate of a subject's compressed size, which only saves attempts.
MIN_SUBJECT_BYTES = 4
RETRY_FACTOR = 0.95

_EMPTY_DETAILS = compress_details([], [])


def fit_details(
    rows: NDArray[np.uint8],
    ranks: NDArray[np.int8],
    list_subjects: Callable[[int], list[SubjectFinding]],
    excerpts: list[str],
    capacity: int,
    min_excerpts: int,
) -> tuple[bytes, PackedCitations]:
    """Return as much of the details and the packed citations, `rows`, as fits `capacity` bytes.

    `ranks` has the index of each citation among those of its own silo, or -1 if it is the source
    of an excerpt. Members' later citations go first, then the worse excerpts, then the descriptions
    of subjects, and last the first citations of the worst members.
    """
    total_count, row_size = rows.shape
    first_count = int(np.count_nonzero(ranks <= 0)) if total_count else 0
    budget = capacity - first_count * row_size
    if not (subjects := list_subjects(max(budget, 0) // MIN_SUBJECT_BYTES)):
        if not total_count:
            return _EMPTY_DETAILS, PackedCitations(b"", row_size - CITATION_HEADER.size, 0)
        budget = max(budget, MIN_EXCERPT_BYTES)
    while len(compressed := compress_details(subjects, excerpts)) > budget:
        share = budget / len(compressed)
        if len(excerpts) > min_excerpts:
            excerpts = excerpts[: max(int(share * len(excerpts)), min_excerpts)]
        elif subjects:
            subjects = subjects[: int(RETRY_FACTOR * share * len(subjects))]
        elif len(compressed) + np.count_nonzero(ranks < 0) * row_size > capacity and excerpts:
            excerpts = excerpts[:-1]
        else:
            break
    if (count := (capacity - len(compressed)) // row_size) < total_count:
        rows = rows.take(np.sort(ranks.argsort(kind="stable")[:count]), axis=0)
    bitmap_size = row_size - CITATION_HEADER.size
    return compressed, PackedCitations(rows.tobytes(), bitmap_size, total_count - len(rows))
