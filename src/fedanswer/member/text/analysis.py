"""Analysis of documents into passages, masked sentences and terms."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntFlag

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.search import PASSAGE_TEXT_BYTES
from fedanswer.member.text import records
from fedanswer.member.text.chunk_cache import Indices, Values, decode_records
from fedanswer.member.text.chunks import Chunks, Mask, split_chunks
from fedanswer.member.text.filing_subjects import encode_subjects
from fedanswer.member.text.masking import LABEL_DISTANCE, mask_dictation, mask_text
from fedanswer.member.text.normalization import normalize_text
from fedanswer.member.text.sentences import split_sentences
from fedanswer.member.text.spanning_terms import find_dictations, list_spanning_terms
from fedanswer.member.text.synonyms import list_group_terms
from fedanswer.member.text.terms import AUXILIARY_BIT, NAME_BOUNDARY
from fedanswer.member.text.tokens import scan_tokens

# An index that was built with another version must be rebuilt from its documents.
ANALYZER_VERSION = 8
PASSAGE_WORDS = 400
MIN_RUN_DIGITS = 3
MASKING_CONTEXT_WORDS = 4

_ADDRESS = re.compile(r"\w\w[.@_]\w\w")
_BOUNDARY_RECORD = np.array([0, NAME_BOUNDARY], "<u8").tobytes()


class SentenceFlag(IntFlag):
    """How a sentence may be used in an excerpt."""

    DISCONTINUOUS = 1  # In the source it does not directly follow the previous sentence.
    UNQUOTABLE = 2  # It is searchable but never released.


@dataclass(frozen=True, repr=False)
class AnalyzedBatch:
    """The passages of a batch of documents, in order. Item i spans `offsets[i]:offsets[i + 1]`.

    A document may have no passage, and a sentence no term. No sentence exceeds
    PASSAGE_TEXT_BYTES. `text` is masked UTF-8 with trailing whitespace. A filing statement is
    absent, or else blank and unquotable, with only the terms of its subjects.
    """

    passage_documents: NDArray[np.int32]
    passage_sentence_offsets: Indices
    text: NDArray[np.uint8]
    sentence_text_offsets: Indices
    sentence_flags: NDArray[np.uint8]
    terms: NDArray[np.uint64]
    sentence_term_offsets: Indices


def analyze_documents(documents: Sequence[Document]) -> AnalyzedBatch:
    """Return the passages of `documents`. A document's result does not depend on the others."""
    # Field 2d is the title of document d, and field 2d + 1 is its text.
    chunks = split_chunks([field for item in documents for field in (item.title or "", item.text)])
    continues_run, run_digit_counts = _find_runs(chunks)
    offsets, is_filing = split_sentences(chunks, continues_run)
    continues_run[offsets[:-1]] = False
    dictations = find_dictations(chunks, continues_run, offsets)
    masked_source = _mask_source(chunks, run_digit_counts, dictations)

    fields = chunks.fields[offsets[:-1]]
    subjects = _analyze_filing_statements(chunks, run_digit_counts, offsets, is_filing)
    is_kept = ~is_filing
    is_kept[np.searchsorted(offsets, subjects[1])] = True
    has_text = np.zeros(len(documents), np.bool_)
    has_text[fields[is_kept & (fields % 2 == 1)] // 2] = True
    is_kept &= has_text[fields // 2]
    terms, term_chunks = _concatenate_terms(
        *_list_chunk_terms(chunks, continues_run, offsets),
        *list_spanning_terms(chunks, offsets, dictations),
    )
    terms, term_chunks = _concatenate_terms(
        (terms, term_chunks), list_group_terms(terms, term_chunks)
    )
    is_searchable = np.repeat(~is_filing, np.diff(offsets))[term_chunks]
    terms, term_chunks = _concatenate_terms(
        (terms[is_searchable], term_chunks[is_searchable]), subjects
    )
    terms, term_offsets = _sort_terms(terms, term_chunks, offsets, is_kept)
    for start, end in chunks.get_spans(offsets[:-1][is_filing], offsets[1:][is_filing] - 1):
        masked_source[start:end] = b" " * (end - start)

    firsts, limits, fields = offsets[:-1][is_kept], offsets[1:][is_kept], fields[is_kept]
    starts = chunks.starts[firsts]
    ends = np.minimum(
        np.append(chunks.starts, len(chunks.source))[limits], chunks.field_ends[fields]
    )
    ends = np.minimum(ends, starts + PASSAGE_TEXT_BYTES)
    data = np.frombuffer(masked_source, np.uint8)
    while (is_inside_character := data[ends] & 0xC0 == 0x80).any():
        ends -= is_inside_character
    is_break = np.ones(len(starts) + 1, np.bool_)
    is_break[1:-1] = starts[1:] != ends[:-1]
    spans = zip(starts[is_break[:-1]].tolist(), ends[is_break[1:]].tolist(), strict=True)
    is_title = fields % 2 == 0
    sentence_flags = is_break[:-1] * SentenceFlag.DISCONTINUOUS
    sentence_flags += (is_title | is_filing[is_kept]) * SentenceFlag.UNQUOTABLE
    passage_offsets = _split_passages(fields // 2, np.where(is_title, 0, limits - firsts))
    return AnalyzedBatch(
        passage_documents=(fields[passage_offsets[:-1]] // 2).astype(np.int32),
        passage_sentence_offsets=passage_offsets,
        text=np.frombuffer(bytearray().join([masked_source[a:b] for a, b in spans]), np.uint8),
        sentence_text_offsets=_get_offsets(ends - starts),
        sentence_flags=sentence_flags.astype(np.uint8),
        terms=terms,
        sentence_term_offsets=term_offsets,
    )


def _get_offsets(counts: NDArray[np.integer]) -> Indices:
    offsets = np.zeros(len(counts) + 1, np.int64)
    np.cumsum(counts, out=offsets[1:])
    return offsets


def _find_runs(chunks: Chunks) -> tuple[Mask, Indices]:
    """Return for each chunk whether it continues a spaced identifier, and that run's digits."""
    is_bank_code = np.roll(chunks.has_flag(records.IBAN_PREFIX), 1)
    field_starts = chunks.field_offsets[chunks.field_offsets < len(chunks.headers)]
    is_bank_code[field_starts] = False
    is_long = chunks.has_flag(records.LONG_CODE)
    continues_run = (
        np.roll(chunks.has_flag(records.JOINS_RIGHT) | is_bank_code, 1)
        & (chunks.has_flag(records.JOINS_LEFT) | is_bank_code)
        & ~(is_long & np.roll(is_long, 1))
    )
    continues_run[field_starts] = False
    offsets = np.flatnonzero(np.append(~continues_run, True))
    digit_counts = np.diff(_get_offsets(chunks.headers & records.DIGIT_COUNT)[offsets])
    run_digit_counts = np.repeat(digit_counts, np.diff(offsets))
    return continues_run & (run_digit_counts >= MIN_RUN_DIGITS), run_digit_counts


def _analyze_runs(chunks: Chunks, continues_run: Mask) -> tuple[Values, Indices]:
    """Return the terms of each run as a whole, and for each term its run's first chunk."""
    edges = np.flatnonzero(np.diff(continues_run, append=False))
    encoded = []
    for start, end in chunks.get_spans(edges[0::2], edges[1::2]):
        text = normalize_text(" ".join(chunks.searchable[start:end].decode().split()))
        encoded.append(records.encode_record(0, text, scan_tokens(text)))
    _, term_counts, terms = decode_records(encoded)
    return terms, np.repeat(edges[0::2], term_counts)


def _analyze_filing_statements(
    chunks: Chunks, run_digit_counts: Indices, offsets: Indices, is_filing: Mask
) -> tuple[Values, Indices]:
    """Return the terms of the subjects of filing statements, and each statement's first chunk."""
    firsts, ends = offsets[:-1][is_filing], offsets[1:][is_filing]
    encoded, record_chunks = [], []
    for first, end, span in zip(firsts, ends, chunks.get_spans(firsts, ends - 1), strict=True):
        text = chunks.searchable[slice(*span)].decode()
        flags = chunks.headers[first:end] & (records.CAPITALIZED | records.FILING_TRIGGER)
        is_capitalized = flags == records.CAPITALIZED
        has_name = (is_capitalized[1:] & is_capitalized[:-1]).any()
        if has_name or run_digit_counts[first:end].max() > 4 or _ADDRESS.search(text):
            subject_records = list(encode_subjects(text))
            encoded.append(_BOUNDARY_RECORD.join(subject_records))
            record_chunks += [first] * (2 * len(subject_records) - 1)
    _, term_counts, terms = decode_records(encoded)
    return terms, np.repeat(np.array(record_chunks, np.int64), term_counts)


def _mask_source(
    chunks: Chunks, run_digit_counts: Indices, dictations: tuple[Indices, Indices]
) -> bytearray:
    """Return `chunks.source` with card numbers and tax IDs masked."""
    digit_counts = chunks.headers & records.DIGIT_COUNT
    # One chunk of 10 to 12 digits is neither a card number nor an unlabelled tax ID.
    is_selected = (run_digit_counts >= 13) | ((run_digit_counts >= 9) & (digit_counts <= 9))
    # A British National Insurance number is three pairs of digits between letters.
    is_selected |= chunks.has_flag(records.TAX_ID) | ((run_digit_counts == 6) & (digit_counts <= 2))
    is_selected[1:] |= (digit_counts[1:] == 4) & (digit_counts[:-1] == 4)  # "4111, 1111, ..."
    labels = np.flatnonzero(chunks.has_flag(records.MASKING_LABEL))
    firsts, lasts = chunks.get_windows(labels, LABEL_DISTANCE, LABEL_DISTANCE)
    numbers = np.flatnonzero(run_digit_counts >= 6)
    has_number = np.searchsorted(numbers, firsts) < np.searchsorted(numbers, lasts, "right")
    for first, last in zip(firsts[has_number].tolist(), lasts[has_number].tolist(), strict=True):
        is_selected[first : last + 1] = True
    masked = bytearray(chunks.source)
    windows = chunks.get_windows(np.flatnonzero(is_selected), MASKING_CONTEXT_WORDS, 0)
    for start, end in chunks.get_spans(*windows):
        # `end` can be inside a non-ASCII separator, whose bytes "surrogateescape" preserves.
        text = chunks.source[start:end].decode(errors="surrogateescape")
        masked[start:end] = mask_text(text).encode(errors="surrogateescape")
    contexts = np.maximum(
        dictations[0] - MASKING_CONTEXT_WORDS, chunks.field_offsets[chunks.fields[dictations[0]]]
    )
    for context, (start, end) in zip(
        chunks.starts[contexts], chunks.get_spans(*dictations), strict=True
    ):
        prefix = masked[context:start].decode(errors="surrogateescape")
        text = masked[start:end].decode(errors="surrogateescape")
        masked[start:end] = mask_dictation(prefix, text).encode(errors="surrogateescape")
    return masked


def _find_name_boundaries(chunks: Chunks) -> Indices:
    """Return the chunks that start a name directly after another name, stop words aside."""
    words = np.flatnonzero(~chunks.has_flag(records.STOP_WORD))
    headers = np.pad(chunks.headers[words], 2)
    pairs = np.flatnonzero(headers[1:-3] & headers[2:-2] & records.CAPITALIZED)
    before, left, right, after = (headers[pairs + shift] for shift in range(4))
    # "Ana Lopez, Jose Ruiz" is a list, whereas "Customer Lopez, Jose" is one inverted name.
    is_list = (before & left & right & after & records.PROPER != 0) & (
        left & records.CLAUSE_END != 0
    )
    is_list &= (before | right) & (
        records.CLAUSE_END | records.TERMINATOR | records.LINE_LABEL
    ) == 0
    outer_first, outer_last = (words.take(pairs + shift, mode="clip") for shift in (-2, 1))
    is_list &= outer_last - outer_first == 3
    is_list &= np.frombuffer(chunks.searchable, np.uint8)[chunks.starts[words[pairs - 1]]] != ord(
        "("
    )
    is_list &= chunks.fields[outer_first] == chunks.fields[outer_last]
    is_same_field = chunks.fields[words[pairs]] == chunks.fields[words[pairs - 1]]
    follows_stop_word = is_same_field & (words[pairs] - words[pairs - 1] > 1)
    boundaries: Indices = words[pairs[is_list | follows_stop_word]]
    return boundaries


def _concatenate_terms(*sources: tuple[Values, Indices]) -> tuple[Values, Indices]:
    terms, term_chunks = zip(*sources, strict=True)
    return np.concatenate(terms), np.concatenate(term_chunks)


def _list_chunk_terms(
    chunks: Chunks, continues_run: Mask, offsets: Indices
) -> list[tuple[Values, Indices]]:
    """Return the terms of single chunks, runs and name boundaries, and the chunk of each term."""
    boundaries = np.setdiff1d(_find_name_boundaries(chunks), offsets, assume_unique=True)
    is_outside_run = ~(continues_run | np.roll(continues_run, -1))[chunks.term_chunks]
    return [
        (chunks.terms[is_outside_run], chunks.term_chunks[is_outside_run]),
        _analyze_runs(chunks, continues_run),
        (np.full(len(boundaries), NAME_BOUNDARY, np.uint64), boundaries - 1),
    ]


def _sort_terms(
    terms: Values, term_chunks: Indices, offsets: Indices, is_kept: Mask
) -> tuple[Values, Indices]:
    """Return the kept sentences' terms, positional before auxiliary, and their offsets."""
    # Positional terms sort by chunk, and auxiliary terms after the last chunk of their sentence.
    sort_keys = 2 * term_chunks
    auxiliary = np.flatnonzero(terms & AUXILIARY_BIT != 0)
    sort_keys[auxiliary] = (
        2 * offsets[np.searchsorted(offsets, term_chunks[auxiliary], "right")] - 1
    )
    terms[auxiliary] ^= AUXILIARY_BIT
    order = np.argsort(sort_keys << 32 | term_chunks, kind="stable")
    order = order[np.repeat(is_kept, np.diff(offsets))[term_chunks[order]]]
    term_offsets = np.searchsorted(sort_keys[order], 2 * offsets[np.append(is_kept, True)])
    return terms[order], term_offsets


def _split_passages(documents: Indices, word_counts: Indices) -> Indices:
    """Return sentence offsets that divide each document into passages of about equal length."""
    word_offsets = _get_offsets(word_counts)
    document_starts = word_offsets[np.searchsorted(documents, documents)]
    totals = word_offsets[np.searchsorted(documents, documents, "right")] - document_starts
    passages = (word_offsets[:-1] - document_starts) * -(-totals // PASSAGE_WORDS) // totals
    is_start = np.ones(len(documents) + 1, np.bool_)
    is_start[1:-1] = (documents[1:] != documents[:-1]) | (passages[1:] != passages[:-1])
    return np.flatnonzero(is_start)
