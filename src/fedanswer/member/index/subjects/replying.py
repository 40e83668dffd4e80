"""Fills a reply's subject columns, and puts the subjects' records before the pattern's."""

from collections.abc import Sequence

import numpy as np

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.grades import MAX_RECORD_COUNT, Omission, PassageKind
from fedanswer.common.protocol.plans import SubjectPlan
from fedanswer.common.protocol.query import MAX_PAGE, QUALIFIER_KINDS
from fedanswer.common.protocol.replies import MAX_EXCERPT_BYTES, SPELLING_BYTES
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK
from fedanswer.member.index.search import Search
from fedanswer.member.index.subjects.compiling import compile_subject
from fedanswer.member.index.subjects.ordering import (
    Matches,
    choose_excerpt,
    find_best_record,
    get_rank,
    order_documents,
)
from fedanswer.member.index.subjects.records import Record, RecordFinder, TruncationError

# Repeated lookups of these kinds would spell out text that a silo does not quote.
_QUOTING_KINDS = ("phrase", "prefix", "ip_range", "address")


def search_subjects(search: Search, query_index: int, population: int, is_quoting: bool) -> None:
    """Search the subjects of one query whose pattern has been ranked."""
    plan, first_column = search.plans.plans[query_index], search.plans.subject_offsets[query_index]
    subjects = {
        column: compile_subject(subject)
        for column, subject in enumerate(plan.subjects, first_column)
        if is_quoting or not _needs_quoting(subject)
    }
    top_k, compiled = search.plans.shape.top_k, list(subjects.values())
    count = plan.page * top_k
    try:
        finder = RecordFinder(search, query_index, population, MAX_RECORD_COUNT)
        subject_records = finder.list_records(compiled)
        order = order_documents(subject_records, count)
        if MAX_RECORD_COUNT <= len(order) < count:
            # The order of the first records must not change, or pages would overlap.
            finder = RecordFinder(search, query_index, population, MAX_PAGE * top_k)
            order |= order_documents(finder.list_records(compiled), count)
        removed = [
            _find_removed_document(finder, plan.subjects[column - first_column], records)
            for column, records in zip(subjects, subject_records, strict=True)
        ]
    except TruncationError:
        search.get_field("passages")[query_index] = ABSENT
        search.get_field("outcomes")[query_index] = Outcome.TRUNCATED
        return
    for column in range(first_column, first_column + len(plan.subjects)):
        if column not in subjects:
            search.get_field("subject_omissions")[column] = Omission.DISCLOSURE_MODE
    search.get_field("removed_documents")[list(subjects)] = removed
    if any(subject_records):
        page = list(order.values())[count - top_k : count]
        for index, (column, records) in enumerate(zip(subjects, subject_records, strict=True)):
            shown = [item[index] for item in page if index in item]
            if (
                plan.page == 1
                and records
                and max(map(get_rank, records)) not in map(get_rank, shown)
            ):
                shown = records
            if shown:
                _write_subject(search, column, find_best_record(shown), records, is_quoting)
            else:
                records.clear()
        documents = {record.document for records in subject_records for record in records}
        search.get_field("record_counts")[query_index] = min(len(documents), MAX_RECORD_COUNT)
        _write_page(search, query_index, list(order.values())[:count], list(subjects))


def _find_removed_document(finder: RecordFinder, subject: SubjectPlan, kept: list[Record]) -> int:
    """Return the best record that only an exclusion or a qualifier removed, or ABSENT."""
    required = SubjectPlan(tuple(p for p in subject.parts if p.kind not in QUALIFIER_KINDS))
    if required == subject:
        return ABSENT
    documents = {record.document for record in kept}
    [records] = finder.list_records([compile_subject(required)])
    others = [record for record in records if record.document not in documents]
    return find_best_record(others).document if others else ABSENT


def _needs_quoting(subject: SubjectPlan) -> bool:
    return any(part.kind in _QUOTING_KINDS for part in subject.parts + subject.exclusions)


def _write_subject(
    search: Search, column: int, best: Record, records: list[Record], is_quoting: bool
) -> None:
    document, *_, evidence = best
    search.get_field("finding_documents")[column] = document
    count = sum(record.evidence.grade == evidence.grade for record in records)
    search.get_field("subject_grades")[column] = evidence.grade
    search.get_field("subject_reasons")[column] = evidence.reasons
    search.get_field("subject_parts")[column] = evidence.parts
    search.get_field("subject_record_counts")[column] = min(count, MAX_RECORD_COUNT)
    if is_quoting and evidence.spelling:
        spelling = evidence.spelling.encode()[:SPELLING_BYTES].decode(errors="ignore").encode()
        search.get_field("subject_spellings")[column, : len(spelling)] = np.frombuffer(
            spelling, "u1"
        )


def _write_page(
    search: Search, query_index: int, order: list[Matches], columns: Sequence[int]
) -> None:
    """Select the page's part of `order`, best and newest first, and then the pattern's records."""
    plans, top_k = search.plans, search.plans.shape.top_k
    plan = plans.plans[query_index]
    skipped_count = (plan.page - 1) * top_k
    page = order[skipped_count:]
    page.sort(key=lambda matches: max((get_rank(r), r.day) for r in matches.values()), reverse=True)
    text_size = plans.text_offsets[query_index + 1] - plans.text_offsets[query_index]
    locations = []
    for slot, matches in enumerate(page):
        hit, ranges = choose_excerpt(matches, min(text_size // len(page), MAX_EXCERPT_BYTES))
        locations.append(hit.passage)
        is_common = all(record.is_common_name for record in matches.values())
        kind = PassageKind.COMMON_NAME if is_common else PassageKind.EXCERPT
        search.get_field("kinds")[query_index, slot] = kind
        search.get_field("excerpt_ranges")[query_index, slot] = ranges
        for index, record in matches.items():
            search.get_field("passage_grades")[slot, columns[index]] = record.evidence.grade
    if search.get_field("pages")[query_index]:
        cited = {record.document for matches in order for record in matches.values()}
        ranking = search.get_field("rankings")[query_index, : plan.page].ravel().tolist()
        others = [
            item for item in ranking if item != ABSENT and _get_document(search, item) not in cited
        ]
        locations += others[max(skipped_count - len(order), 0) :]
    search.get_field("passages")[query_index] = (locations + [ABSENT] * top_k)[:top_k]


def _get_document(search: Search, passage: int) -> int:
    documents = search.snapshot.views[passage >> 32].segment.columns.passage_documents
    return passage & ~INDEX_MASK | int(documents[passage & INDEX_MASK])
