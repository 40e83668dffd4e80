"""Lists what a reply reveals about each record, so that it is rechecked, charged and logged."""

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.grades import REFERENCE_BYTES
from fedanswer.common.protocol.query import MAX_PAGE
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    copy_bytes,
    get_address,
    get_columns,
    get_fields,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, Array
from fedanswer.member.index.kernels.libraries import hash_bytes
from fedanswer.member.index.types import FINDING_BYTES, NO_SUBJECT, FindingFlag

_CITED, _BEST, _REMOVED = FindingFlag.CITED.value, FindingFlag.BEST.value, FindingFlag.REMOVED.value
_SKIPPED, _CONTRIBUTED = FindingFlag.SKIPPED.value, Outcome.CONTRIBUTED.value
EMPTY_DIGEST = 1  # Every digest is odd, so 0 can stand for none.


@subroutine
def _add_finding(
    batch: Array, segments: Array, document: int, query_index: int, subject_index: int, flags: int
) -> None:
    fields = get_fields(batch)
    row = get_pointer(fields.findings, fields.findings_size[0])
    row[0], row[1], row[2] = query_index, subject_index, flags
    references = get_columns(segments[document >> 32]).references
    reference = get_pointer(references, 3 * (document & INDEX_MASK))
    copy_bytes(get_pointer(row, FINDING_BYTES - REFERENCE_BYTES), reference, REFERENCE_BYTES)
    fields.findings_size[0] += FINDING_BYTES
    fields.finding_counts[query_index] += flags != _SKIPPED


@subroutine
def _get_document(segments: Array, passage: int) -> int:
    documents = get_columns(segments[passage >> 32]).passage_documents
    return int(passage & ~INDEX_MASK | documents[passage & INDEX_MASK])


@subroutine
def _add_to_digest(digest: int, segments: Array, passage: int) -> int:
    """References are keyed hashes, so their sum identifies a set."""
    document = _get_document(segments, passage) & INDEX_MASK
    return int(digest + 2 * get_columns(segments[passage >> 32]).references[3 * document])


@subroutine
def _compute_page_digests(batch: Array, segments: Array, query_index: int) -> None:
    fields, digest = get_fields(batch), EMPTY_DIGEST
    skipped = get_pointer(fields.skipped_passages, query_index * MAX_PAGE * fields.top_k)
    for rank in range(fields.skipped_counts[query_index]):
        digest = _add_to_digest(digest, segments, skipped[rank])
    fields.skipped_digests[query_index] = digest
    for row in range(query_index * fields.top_k, (query_index + 1) * fields.top_k):
        if fields.passages[row] == ABSENT:
            break
        digest = _add_to_digest(digest, segments, fields.passages[row])
    fields.page_digests[query_index] = digest


@subroutine
def _list_query_findings(batch: Array, segments: Array, query_index: int) -> None:
    fields = get_fields(batch)
    start, subject_count = fields.subject_offsets[query_index], fields.subject_counts[query_index]
    cited_subjects = 0  # A bitmap of those whose best record is on the page.
    for slot in range(fields.top_k):
        passage = fields.passages[query_index * fields.top_k + slot]
        if passage == ABSENT:
            break
        document, has_subject = _get_document(segments, passage), False
        for index in range(subject_count):
            if fields.passage_grades[slot * fields.subject_count + start + index]:
                is_best = document == fields.finding_documents[start + index]
                flags = _CITED | _BEST * is_best
                _add_finding(batch, segments, document, query_index, index, flags)
                cited_subjects, has_subject = cited_subjects | is_best << index, True
        if not has_subject:
            _add_finding(batch, segments, document, query_index, NO_SUBJECT, _CITED)
    for index in range(subject_count):
        best = fields.finding_documents[start + index]
        if best != ABSENT and not cited_subjects >> index & 1:
            flags = _BEST if fields.subject_grades[start + index] else _SKIPPED
            _add_finding(batch, segments, best, query_index, index, flags)
        removed = fields.removed_documents[start + index]
        if removed != ABSENT:
            _add_finding(batch, segments, removed, query_index, index, _REMOVED)
    skipped = get_pointer(fields.skipped_passages, query_index * MAX_PAGE * fields.top_k)
    for rank in range(fields.skipped_counts[query_index]):
        document = _get_document(segments, skipped[rank])
        _add_finding(batch, segments, document, query_index, NO_SUBJECT, _SKIPPED)


@subroutine
def list_findings(batch: Array, segments: Array) -> bool:
    """Fill `findings`. Return False if the reply reveals more than they, or the plans, allow."""
    fields, is_accounted = get_fields(batch), True
    fields.findings_size[0] = 0
    for query_index in range(fields.query_count):
        fields.finding_counts[query_index] = 0
        if fields.is_active[query_index]:
            _list_query_findings(batch, segments, query_index)
            texts, text_size = get_address(fields.texts, fields.text_offsets[query_index]), 0
            for row in range(query_index * fields.top_k, (query_index + 1) * fields.top_k):
                text_size = max(text_size, fields.text_ends[row])
            fields.text_digests[query_index] = hash_bytes(texts, text_size) if text_size else 0
            if fields.outcomes[query_index] == _CONTRIBUTED:
                _compute_page_digests(batch, segments, query_index)
        is_accounted &= fields.finding_counts[query_index] <= fields.max_finding_counts[query_index]
    for column in range(fields.subject_count):
        if fields.subject_grades[column] and fields.finding_documents[column] == ABSENT:
            return False
    return is_accounted
