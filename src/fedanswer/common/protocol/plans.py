"""Plans: all that a silo learns of a query (P8).

A plan carries text and no hashes, so the enclave needs no analyzer, and each silo enforces its own
rules on what it looks up (journal/query-formats.md).
"""

import struct
from collections.abc import Iterable
from datetime import date
from io import BytesIO
from typing import get_args

import msgspec

from fedanswer.common.protocol.query import Part, PartKind, Query

PART_KINDS: tuple[PartKind, ...] = get_args(PartKind)
# `page`; the flags; and the numbers of terms, cues and subjects.
PLAN_HEADER = struct.Struct("5B")
IS_RANKING_ONLY, SEARCHES_MASKED_VALUES, HAS_FILTERS = 1, 2, 4
PLAN_FILTERS = struct.Struct("<III")  # The ordinals of `since` and `until` or 0; `imported_since`.
LONG_STRING = 0x80  # From this size on, a string's size has two bytes, of which the first has it.


class SubjectPlan(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`Subject.list_parts()` and `Subject.list_exclusions()`."""

    parts: tuple[Part, ...]
    exclusions: tuple[Part, ...] = ()


class Plan(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One query. `terms` are the pattern's words and `cues` its typology's, each in sorted order.

    Records of `subjects` come first. Unless `is_ranking_only`, the best records for `terms` fill
    the remaining passage slots. Page n skips the records of the n - 1 pages before it.
    """

    subjects: tuple[SubjectPlan, ...] = ()
    terms: tuple[str, ...] = ()
    is_ranking_only: bool = False
    since: date | None = None
    until: date | None = None
    page: int = 1
    cues: tuple[str, ...] = ()
    searches_masked_values: bool = True
    imported_since: int = 0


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


def encode_plan(plan: Plan) -> bytes:
    """Return PLAN_HEADER, any PLAN_FILTERS, the terms, the cues and the subjects.

    A subject is its numbers of parts and of exclusions, and then each one's kind and value. A
    string is its size, and then its UTF-8. Silos read all this in compiled code.
    """
    filters = b""
    if plan.since or plan.until or plan.imported_since:
        since, until = (day.toordinal() if day else 0 for day in (plan.since, plan.until))
        filters = PLAN_FILTERS.pack(since, until, plan.imported_since)
    flags = IS_RANKING_ONLY * plan.is_ranking_only | HAS_FILTERS * bool(filters)
    flags |= SEARCHES_MASKED_VALUES * plan.searches_masked_values
    header = PLAN_HEADER.pack(plan.page, flags, len(plan.terms), len(plan.cues), len(plan.subjects))
    items = [header, filters, *map(_encode_string, plan.terms + plan.cues)]
    for subject in plan.subjects:
        items.append(bytes([len(subject.parts), len(subject.exclusions)]))
        for part in subject.parts + subject.exclusions:
            items += bytes([PART_KINDS.index(part.kind)]), _encode_string(part.value)
    return b"".join(items)


def encode_plans(plans: Iterable[Plan]) -> bytes:
    """Return the value of `SearchBatch.plans`."""
    return b"".join(map(encode_plan, plans))


def decode_plans(content: bytes) -> list[Plan]:
    """Invert `encode_plans`. `content` must be valid."""
    read, plans = BytesIO(content).read, []

    def read_string() -> str:
        size = read(1)[0]
        return read(size if size < LONG_STRING else size - LONG_STRING << 8 | read(1)[0]).decode()

    def read_parts(count: int) -> tuple[Part, ...]:
        return tuple([Part(PART_KINDS[read(1)[0]], read_string()) for _ in range(count)])

    while header := read(PLAN_HEADER.size):
        page, flags = header[:2]
        filters = read(PLAN_FILTERS.size) if flags & HAS_FILTERS else bytes(PLAN_FILTERS.size)
        *days, imported_since = PLAN_FILTERS.unpack(filters)
        since, until = (date.fromordinal(day) if day else None for day in days)
        terms, cues = (tuple([read_string() for _ in range(count)]) for count in header[-3:-1])
        subjects = tuple([SubjectPlan(*map(read_parts, read(2))) for _ in range(header[-1])])
        options = page, cues, bool(flags & SEARCHES_MASKED_VALUES), imported_since
        plans.append(Plan(subjects, terms, bool(flags & IS_RANKING_ONLY), since, until, *options))
    return plans


def _encode_string(text: str) -> bytes:
    size = len(content := text.encode())
    return (
        size.to_bytes() if size < LONG_STRING else (LONG_STRING << 8 | size).to_bytes(2)
    ) + content
