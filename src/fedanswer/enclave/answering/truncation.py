"""Reduction of an answer's details to the fixed size of its record."""

from collections import Counter
from collections.abc import Iterator

from msgspec.structs import replace

from fedanswer.common.protocol.findings import CitationFinding, Details, compress_details

MIN_EXCERPTS = 3
# No compressed citation is smaller, so more than `capacity / MIN_CITATION_BYTES` are never tried.
MIN_CITATION_BYTES = 18


def rank_citations(citations: list[CitationFinding]) -> list[int]:
    """Return the position of each citation among those of its own silo."""
    counts: Counter[int] = Counter()
    ranks = []
    for citation in citations:
        ranks.append(rank := counts.get(citation.silo, 0))
        counts[citation.silo] = rank + 1
    return ranks


def compress_to_capacity(details: Details, capacity: int) -> bytes:
    """Return as much of `details` as compresses into `capacity` bytes."""
    candidates = (
        compress_details(each)
        for each in _list_reductions(details)
        if len(each.citations) * MIN_CITATION_BYTES <= capacity
    )
    return next(compressed for compressed in candidates if len(compressed) <= capacity)


def _list_reductions(details: Details) -> Iterator[Details]:
    """Yield ever smaller details, ending with none.

    Members' later citations go first, then the worse excerpts, then the descriptions of subjects,
    and last the first citations of the worst members.
    """
    yield details
    ranks = rank_citations(details.citations)
    order = sorted(range(len(ranks)), key=ranks.__getitem__)
    counts = [len(order), len(details.excerpts), len(details.subjects)]
    for index, minimum in ((0, ranks.count(0)), (1, MIN_EXCERPTS), (2, 0), (0, 0)):
        while counts[index] > minimum:
            counts[index] = (counts[index] + minimum) // 2
            yield _select_details(details, sorted(order[: counts[0]]), *counts[1:])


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
