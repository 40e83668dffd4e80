"""Reduction of an answer's details to the fixed size of its record."""

from bisect import bisect_right
from itertools import accumulate

from msgspec.structs import replace

from fedanswer.common.protocol.findings import Details, compress_details

MIN_EXCERPTS = 3
# Low estimates of compressed sizes. They only save attempts, because the result's size is checked.
CITATION_BYTES = 19
SUBJECT_BYTES = 4
TEXT_RATIO = 0.5
RETRY_FACTOR = 0.95


def compress_to_capacity(details: Details, ranks: list[int], capacity: int) -> bytes:
    """Return as much of `details` as compresses into `capacity` bytes.

    `ranks` has the position of each citation among those of its own silo. Members' later citations
    go first, then the worse excerpts, then the descriptions of subjects, and last the first
    citations of the worst members.
    """
    first_count = ranks.count(0)
    excerpt_sizes = [TEXT_RATIO * len(text) for text in details.excerpts]
    groups: tuple[list[float], ...] = (
        excerpt_sizes[:MIN_EXCERPTS],
        [CITATION_BYTES] * first_count,
        [SUBJECT_BYTES] * len(details.subjects),
        excerpt_sizes[MIN_EXCERPTS:],
        [CITATION_BYTES] * (len(ranks) - first_count),
    )
    ends = list(accumulate(size for group in groups for size in group))
    starts = list(accumulate(map(len, groups), initial=0))
    order = sorted(range(len(ranks)), key=ranks.__getitem__)
    budget = min([capacity, *ends[-1:]])
    while True:
        count = bisect_right(ends, budget)
        best, firsts, subjects, others, laters = (
            min(max(count - start, 0), len(group))
            for start, group in zip(starts, groups, strict=False)
        )
        selected = details
        if count < len(ends):
            selected = _select_details(
                details, sorted(order[: firsts + laters]), best + others, subjects
            )
        if len(compressed := compress_details(selected)) <= capacity:
            return compressed
        # The last group may be far above its estimate, so one step drops no more than that group.
        kept_count = max(start for start in starts if start < count)
        budget = max([budget * RETRY_FACTOR * capacity / len(compressed), *ends[:kept_count]])


def _select_details(
    details: Details, positions: list[int], excerpt_count: int, subject_count: int
) -> Details:
    citations = [
        each if each.excerpt < excerpt_count else replace(each, excerpt=-1)
        for each in map(details.citations.__getitem__, positions)
    ]
    quoted = {citation.excerpt for citation in citations}
    excerpts = [text if index in quoted else "" for index, text in enumerate(details.excerpts)]
    omitted_count = len(details.citations) - len(citations)
    return Details(citations, details.subjects[:subject_count], excerpts, omitted_count)
