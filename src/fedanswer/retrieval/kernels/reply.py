"""Fills a reply's passage slots from the selection of any engine."""

from typing import NamedTuple

from fedanswer.protocol.search import (
    PASSAGE_SENTENCES,
    PASSAGE_TEXT_BYTES,
    REFERENCE_BYTES,
    PassageKind,
)
from fedanswer.retrieval.kernels.compiler import kernel, subroutine
from fedanswer.retrieval.kernels.forward import count_tokens, decode_passage, find_phrase
from fedanswer.retrieval.kernels.intrinsics import (
    count_bits,
    find_in_range,
    find_lowest_bit,
    get_columns,
    get_pointer,
    prefetch_line,
)
from fedanswer.retrieval.kernels.layout import ABSENT, INDEX_MASK, Array, Struct
from fedanswer.retrieval.kernels.query import PlanColumns, bind_query, load_query
from fedanswer.text.analysis import SentenceFlag

SPAN_FIELD_COUNT = 6
_EXCERPT, _MATCH_ONLY = PassageKind.EXCERPT.value, PassageKind.MATCH_ONLY.value
_UNQUOTABLE = SentenceFlag.UNQUOTABLE.value


class ReplyColumns(NamedTuple):
    """Views of the fields of a reply record that describe passages."""

    passage_identifiers: Array
    lengths: Array
    sentence_ends: Array
    kinds: Array
    term_frequencies: Array
    term_sentences: Array
    references: Array
    texts: Array


@subroutine
def _locate_terms(passage: Struct, query: Struct, frequencies: Array) -> None:
    """Write each column's frequency and sentence bitmap, and each sentence's weight."""
    token_count = count_tokens(passage)
    for sentence in range(passage.sentence_count):
        passage.sentence_weights[sentence] = 0
    for column in range(query.term_count):
        term, frequency, sentences, sentence = query.term_indexes[column], 0, 0, 0
        for first in range(0, token_count, 64):
            bits = find_in_range(get_pointer(passage.tokens, first), term, term)
            while bits and first + find_lowest_bit(bits) < token_count:
                while first + find_lowest_bit(bits) >= passage.token_offsets[sentence + 1]:
                    sentence += 1
                if not sentences >> sentence & 1:
                    passage.sentence_weights[sentence] += query.weights[column]
                frequency, sentences = frequency + 1, sentences | 1 << sentence
                bits &= bits - 1
        frequencies[column], passage.term_sentences[column] = min(frequency, 255), sentences
    for first_column in range(query.term_count):
        if query.phrase_ends[first_column]:
            sentences = find_phrase(passage, query, first_column)
            for column in range(first_column, query.phrase_ends[first_column]):
                passage.term_sentences[column] = sentences


@subroutine
def _measure_window(passage: Struct, query: Struct, start: int, stop: int) -> tuple[int, int]:
    """Return the identifiers and the distinct terms' weight of sentences `start` to `stop`."""
    identifiers, weight = 0, 0
    for column in range(query.term_count):
        if passage.term_sentences[column] & (1 << stop) - (1 << start):
            weight += query.weights[column]
            if query.phrase_ends[column]:
                identifiers |= 1 << query.identifiers[column]
    return identifiers, weight


@subroutine
def _choose_window(passage: Struct, query: Struct) -> tuple[int, int]:
    """Return the best range of quotable, contiguous sentences that fits a slot.

    Identifiers count first. Then the weight of distinct terms counts, plus that of the best
    single sentence, which the answer will quote.
    """
    best_start, best_stop, best_key, stop = 0, 0, -1, 0
    for start in range(passage.sentence_count):
        if passage.sentence_flags[start] & _UNQUOTABLE:
            continue
        stop = max(stop, start + 1)
        while (
            stop < min(passage.sentence_count, start + PASSAGE_SENTENCES)
            and not passage.sentence_flags[stop]
            and passage.text_offsets[stop + 1] - passage.text_offsets[start] <= PASSAGE_TEXT_BYTES
        ):
            stop += 1
        identifiers, weight = _measure_window(passage, query, start, stop)
        sentence_weight = 0
        for sentence in range(start, stop):
            sentence_weight = max(sentence_weight, passage.sentence_weights[sentence])
        key = count_bits(identifiers) << 32 | weight + sentence_weight
        if key > best_key:
            best_start, best_stop, best_key = start, stop, key
        if stop == passage.sentence_count:
            break
    return best_start, best_stop


@subroutine
def _prefetch_passages(segments: Array, passages: Array, query_index: int) -> None:
    for slot in range(passages.shape[1]):
        location = passages[query_index, slot]
        if location != ABSENT:
            columns, index = get_columns(segments[location >> 32]), location & INDEX_MASK
            document = columns.passage_documents[index]
            prefetch_line(get_pointer(columns.references, 3 * document))
            prefetch_line(get_pointer(columns.document_types, document))
            prefetch_line(get_pointer(columns.record_offsets, document))
            for offset in range(0, 192, 64):
                prefetch_line(get_pointer(columns.forward, columns.forward_offsets[index] + offset))


@kernel
def fill_passages(
    segments: Array,
    kinds_by_type: Array,
    plans: PlanColumns,
    passages: Array,
    reply: ReplyColumns,
    spans: Array,
    workspaces: Array,
) -> int:
    """Fill the slots of the selected `passages`, and return the number of `spans` written.

    The caller copies the text of compressed segments. Each such text is one row of `spans`:
    (query, slot, segment, document, offset in the document's record, byte count).
    """
    query, passage, span_count = workspaces[0].query, workspaces[0].passage, 0
    for query_index in range(len(passages)):
        _prefetch_passages(segments, passages, query_index)
    for query_index in range(len(passages)):
        first_column, segment_index = plans.term_offsets[query_index], ABSENT
        for slot in range(passages.shape[1]):
            location = passages[query_index, slot]
            if location == ABSENT:
                break
            if slot == 0:
                load_query(query, segments, plans, query_index)
            if location >> 32 != segment_index:
                segment_index = location >> 32
                bind_query(query, segments[segment_index])
            segment, index = segments[segment_index], location & INDEX_MASK
            decode_passage(passage, segment, index)
            row_offset = slot * len(plans.terms) + first_column
            _locate_terms(passage, query, get_pointer(reply.term_frequencies, row_offset))
            start, stop = _choose_window(passage, query)
            for column in range(query.term_count):
                sentences = (passage.term_sentences[column] & (1 << stop) - 1) >> start
                reply.term_sentences[slot, first_column + column] = sentences
            identifiers, _ = _measure_window(passage, query, 0, passage.sentence_count)
            reply.passage_identifiers[query_index, slot] = identifiers
            reply.lengths[query_index, slot] = count_tokens(passage)

            columns = get_columns(segment)
            document = columns.passage_documents[index]
            for byte in range(REFERENCE_BYTES):
                word = columns.references[3 * document + (byte >> 2)]
                reply.references[query_index, slot, byte] = word >> 8 * (byte & 3)
            kind = kinds_by_type[columns.document_types[document]] if stop else _MATCH_ONLY
            reply.kinds[query_index, slot] = kind
            if kind == _EXCERPT:
                window = query_index, slot, document, start, stop
                _write_text(
                    reply,
                    segment,
                    passage,
                    window,
                    get_pointer(spans, SPAN_FIELD_COUNT * span_count),
                )
                span_count += segment.is_compressed
    return span_count


@subroutine
def _write_text(
    reply: ReplyColumns, segment: Struct, passage: Struct, window: tuple[int, ...], span: Array
) -> None:
    query_index, slot, document, start, stop = window
    size = 0
    for sentence in range(start, stop):
        size = passage.text_offsets[sentence + 1] - passage.text_offsets[start]
        reply.sentence_ends[query_index, slot, sentence - start] = size
    offset, columns = passage.text_offset + passage.text_offsets[start], get_columns(segment)
    if segment.is_compressed:
        span[0], span[1], span[2] = query_index, slot, segment.location >> 32
        span[3], span[4], span[5] = document, offset, size
    else:
        source = get_pointer(columns.records, columns.record_offsets[document] + offset)
        target = get_pointer(reply.texts[query_index, slot], 0)
        for byte in range(size):
            target[byte] = source[byte]
