"""Plans: all that a silo learns of a query (P8).

A plan carries text and no hashes, so the enclave needs no analyzer, and each silo enforces its own
rules on what it looks up (journal/query-formats.md).
"""

from datetime import date
from typing import Annotated

import msgspec

from fedanswer.common.protocol.query import (
    MAX_PAGE,
    MAX_PATTERN_TERMS,
    MAX_SUBJECT_PARTS,
    MAX_SUBJECTS,
    MAX_TIMESTAMP_S,
    Part,
    Query,
)

Parts = Annotated[tuple[Part, ...], msgspec.Meta(max_length=MAX_SUBJECT_PARTS)]


class SubjectPlan(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`Subject.list_parts()` and `Subject.list_exclusions()`."""

    parts: Parts
    exclusions: Parts = ()


class Plan(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One query. `terms` are the pattern's words and `cues` its typology's, each in sorted order.

    Records of `subjects` come first. Unless `is_ranking_only`, the best records for `terms` fill
    the remaining passage slots. Page n skips the records of the n - 1 pages before it.
    """

    subjects: Annotated[tuple[SubjectPlan, ...], msgspec.Meta(max_length=MAX_SUBJECTS)] = ()
    terms: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_PATTERN_TERMS)] = ()
    is_ranking_only: bool = False
    since: date | None = None
    until: date | None = None
    page: Annotated[int, msgspec.Meta(ge=1, le=MAX_PAGE)] = 1
    cues: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_PATTERN_TERMS)] = ()
    searches_masked_values: bool = True
    imported_since: Annotated[int, msgspec.Meta(ge=0, le=MAX_TIMESTAMP_S)] = 0


def create_plan(query: Query, page: int = 1) -> Plan:
    """Return the plan of a valid `query`. The enclave and the asker's preview both call this."""
    subjects = tuple(
        SubjectPlan(tuple(subject.list_parts()), tuple(subject.list_exclusions()))
        for subject in query.subjects
    )
    return Plan(
        subjects=subjects,
        terms=tuple(sorted(query.pattern.split())),
        is_ranking_only=query.is_ranking_only,
        since=query.since,
        until=query.until,
        page=page,
        cues=tuple(sorted(query.cues or ())),
        searches_masked_values=query.searches_masked_values is not False,
        imported_since=query.imported_since or 0,
    )
