"""Collects the best matching records of each subject of a query."""

import sys
import time
from collections.abc import Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from fedanswer.common.protocol.grades import Grade, Reason
from fedanswer.common.protocol.query import MAX_SUBJECTS
from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.kernels import programs
from fedanswer.member.index.kernels.layout import (
    INDEX_MASK,
    MAX_CANDIDATES,
    MAX_PROGRAM_SIZE,
    Array,
)
from fedanswer.member.index.kernels.subjects import find_records, score_candidates
from fedanswer.member.index.records import SIZE_BYTES
from fedanswer.member.index.search import Search
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.index.subjects.candidates import CandidateList
from fedanswer.member.index.subjects.compiling import CONFLICT_COST, CompiledSubject
from fedanswer.member.index.subjects.grading import (
    MAX_QUOTED_NAMESAKES,
    Evidence,
    Hit,
    RecordText,
    grade_record,
)
from fedanswer.member.names.keys import DOUBTFUL_COST
from fedanswer.member.names.variants import list_frequent_names

# In units of about a nanosecond. A query that needs more is truncated.
MAX_SUBJECT_WORK, MAX_QUERY_WORK = 200_000_000, 800_000_000
MAX_CONFIRMATIONS = MAX_CANDIDATES // MAX_SUBJECTS
# Beyond these two limits, a subject keeps the records that it has.
MAX_REORDERING_WORK = 2_000_000
MAX_DOUBTFUL_REJECTIONS = 12
MIN_SAMPLED_PASSAGES = 200_000  # Searched even for a name that is too common to be quoted.
MAX_CACHED_HITS = 16 * MAX_CONFIRMATIONS  # Of one request.

_COMMON_NAME = Reason.COMMON_NAME.value


class TruncationError(Exception):
    """The deadline or a limit stopped the search before it could tell whether a subject is held."""


class Record(NamedTuple):
    """A document that matches a subject. `score` is the weight of the pattern's terms in it."""

    document: int
    day: int
    score: int
    evidence: Evidence

    @property
    def is_common_name(self) -> bool:
        return bool(self.evidence.reasons & _COMMON_NAME)


class _Request(NamedTuple):
    subject: CompiledSubject
    records: dict[int, Record | None]  # By document. None is a rejected candidate.
    order: int
    capacity: int
    is_sampled: bool

    @property
    def cache_key(self) -> tuple[int, int, bool]:
        return self.order, self.capacity, self.is_sampled


class RecordFinder:
    """The subject search of one query. It stops at `pool_size` records of each subject."""

    def __init__(self, search: Search, query_index: int, population: int, pool_size: int) -> None:
        self._search, self._query_index = search, query_index
        self._population, self._pool_size = population, pool_size
        plan = search.plans.plans[query_index]
        # With more subjects, their newest records fill the page.
        self._is_ranked = (
            bool(plan.is_ranking_only and plan.terms)
            and len(plan.subjects) < search.plans.shape.top_k
        )
        self._is_dated = bool(plan.since or plan.until or plan.imported_since)
        self._remaining_confirmations = MAX_CONFIRMATIONS + 2 * pool_size * len(plan.subjects)

    def list_records(self, subjects: Sequence[CompiledSubject]) -> list[list[Record]]:
        """Return the records of each of `subjects`.

        A subject has records of a common name only if it has no others.
        """
        requests = first_requests = [
            _Request(
                subject,
                {},
                programs.BY_SPELLING,
                self._pool_size * (1 + subject.reads_text),
                self._is_common(subject),
            )
            for subject in subjects
        ]
        while requests:
            requests = [
                following
                for request, candidates in self._find_candidates(requests)
                for following in self._confirm_candidates(request, candidates)
            ]
        found = [list(filter(None, request.records.values())) for request in first_requests]
        return [[r for r in records if not r.is_common_name] or records for records in found]

    def _is_common(self, subject: CompiledSubject) -> bool:
        """Return whether a large silo need only count the records that lack a qualifier."""
        is_large = self._search.snapshot.passage_count > MIN_SAMPLED_PASSAGES
        return is_large and self._population * subject.bare_name_share > MAX_QUOTED_NAMESAKES

    def _find_candidates(self, requests: list[_Request]) -> list[tuple[_Request, CandidateList]]:
        """Return the requests that have candidates, from the cache or else from one kernel call."""
        snapshot = self._search.snapshot
        results = list(map(self._get_cached_candidates, requests))
        missed = [index for index, candidates in enumerate(results) if candidates is None]
        all_rows = self._run_programs([requests[index] for index in missed], snapshot.table)
        for index, rows in zip(missed, all_rows, strict=True):
            if len(rows) or self._is_cacheable(requests[index]):
                all_hits = get_workspace()["hits"][0]
                results[index] = candidates = CandidateList.from_workspace(snapshot, rows, all_hits)
                self._cache_candidates(requests[index], candidates)
        return [
            (request, candidates)
            for request, candidates in zip(requests, results, strict=True)
            if candidates and len(candidates.rows)
        ]

    def _is_cacheable(self, request: _Request) -> bool:
        """Return whether the candidates are costly to find, and depend only on the subject."""
        depends_on_query = self._is_dated or request.order == programs.BY_SCORE
        return request.subject.reads_text and not depends_on_query

    def _cache_candidates(self, request: _Request, candidates: CandidateList) -> None:
        is_finished = time.monotonic() < self._search.deadline
        if is_finished and self._is_cacheable(request) and len(candidates.hits) <= MAX_CACHED_HITS:
            request.subject.cached_candidates[request.cache_key] = candidates

    def _get_cached_candidates(self, request: _Request) -> CandidateList | None:
        cached, snapshot = (
            request.subject.cached_candidates.get(request.cache_key),
            self._search.snapshot,
        )
        if cached is None or not self._is_cacheable(request):
            return None
        candidates = cached.move_to_snapshot(snapshot)
        if candidates and candidates is not cached:
            is_added = [key not in cached.segment_keys for key in snapshot.segment_keys]
            [rows] = self._run_programs([request], snapshot.table[is_added])
            if len(rows):
                return None
            self._cache_candidates(request, candidates)
        return candidates

    def _run_programs(self, requests: list[_Request], table: Array) -> Iterator[Array]:
        """Yield each request's rows of `workspace.candidates`, from the segments of `table`."""
        if not requests:
            return
        max_work = min(MAX_SUBJECT_WORK, MAX_QUERY_WORK // len(requests))
        encoded = [
            subject.encode_program(
                min(capacity, MAX_CONFIRMATIONS),
                order,
                max_work if order == programs.BY_SPELLING else MAX_REORDERING_WORK,
                MIN_SAMPLED_PASSAGES if is_sampled else sys.maxsize,
            )
            for subject, _, order, capacity, is_sampled in requests
        ]
        if max(map(len, encoded)) > 8 * MAX_PROGRAM_SIZE:
            raise TruncationError
        content, workspace = np.frombuffer(bytearray().join(encoded), np.int64), get_workspace()
        find_records(
            self._search.batch, self._query_index, content, list_frequent_names(), table, workspace
        )
        rows, values, offset, stop = workspace["candidates"][0], content.data, 0, 0
        for request in requests:
            if values[offset + programs.MAX_WORK] < 0 and request.order == programs.BY_SPELLING:
                raise TruncationError
            start, stop = stop, stop + values[offset + programs.CAPACITY]
            yield rows[start:stop]
            offset += values[offset + programs.SIZE]

    def _confirm_candidates(self, request: _Request, candidates: CandidateList) -> list[_Request]:
        """Add the confirmed `candidates` to the request's records, and return further requests."""
        records, is_finished = self._grade_candidates(request, candidates)
        for condition in request.subject.conditions:
            if condition.name:  # The subject stays cached, and must not keep the records' text.
                condition.name.clear_caches()
        is_complete = len(candidates.rows) < min(request.capacity, MAX_CONFIRMATIONS)
        if request.order != programs.BY_SPELLING or (is_complete and not is_finished):
            return []
        if request.is_sampled:
            return [] if records else [request._replace(is_sampled=False)]
        max_capacity = min(8 * self._pool_size, MAX_CONFIRMATIONS) if records else MAX_CONFIRMATIONS
        if not is_finished and request.capacity < max_capacity:
            return [request._replace(capacity=max_capacity)]
        if not (is_finished or records):
            raise TruncationError
        if len(records) < self._pool_size or records[-1].is_common_name:
            return []
        # Records remain, and the newest or the most relevant may be among them.
        orders = [programs.BY_SCORE] * self._is_ranked
        if request.subject.has_name and records[-1].evidence.grade == Grade.MATCH:
            orders.append(programs.BY_DATE)
        return [
            request._replace(order=order, capacity=self._search.plans.shape.top_k)
            for order in orders
        ]

    def _grade_candidates(
        self, request: _Request, candidates: CandidateList
    ) -> tuple[list[Record], bool]:
        """Return the records among the first `candidates`, and whether later ones are needless."""
        records: list[Record] = []
        rejection_count = 0
        batch, snapshot, workspace = self._search.batch, self._search.snapshot, get_workspace()
        score_candidates(
            batch, self._query_index, candidates.rows, candidates.hits, snapshot.table, workspace
        )
        rows, all_hits = workspace["candidates"][0, : len(candidates.rows)], workspace["hits"][0]
        for row, mentions in zip(rows.tolist(), candidates.mentions, strict=True):
            _, document, day, cost, score, first_hit, hit_count = row
            # The remaining candidates are as common, and are counted only for lack of others.
            is_needless = records and records[-1].is_common_name and not records[0].is_common_name
            if is_needless and request.order == programs.BY_SPELLING:
                return records, True
            if document not in request.records:
                self._remaining_confirmations -= 1
                if self._remaining_confirmations < 0 or time.monotonic() > self._search.deadline:
                    raise TruncationError
                hits = list(map(Hit._make, all_hits[first_hit : first_hit + hit_count].tolist()))
                text = RecordText(partial(_read_text, snapshot, document), mentions)
                evidence = grade_record(request.subject, hits, text, self._population)
                request.records[document] = evidence and Record(
                    document, day, score + evidence.hits[0].score, evidence
                )
            if record := request.records[document]:
                records.append(record)
            else:
                rejection_count += (
                    cost >= CONFLICT_COST or cost % programs.COST_UNIT >= DOUBTFUL_COST
                )
            if len(records) >= self._pool_size or rejection_count >= MAX_DOUBTFUL_REJECTIONS:
                return records, True
        return records, False


def _read_text(snapshot: Snapshot, document: int) -> tuple[memoryview, int]:
    [record] = snapshot.views[document >> 32].segment.read_records([document & INDEX_MASK])
    offset = SIZE_BYTES + int.from_bytes(record[:SIZE_BYTES], "little")
    return record[offset:], offset
