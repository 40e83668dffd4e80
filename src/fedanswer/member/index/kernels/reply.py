"""Fills a reply's passage slots from the selection of any engine."""

from fedanswer.common.protocol.search import (
    PASSAGE_SENTENCES,
    PASSAGE_TEXT_BYTES,
    REFERENCE_BYTES,
    PassageKind,
)
from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.forward import count_tokens, decode_passage, find_phrase
from fedanswer.member.index.kernels.intrinsics import (
    count_bits,
    find_in_range,
    find_lowest_bit,
    get_columns,
    get_fields,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, Array, Struct
from fedanswer.member.index.kernels.query import bind_query, load_query
from fedanswer.member.index.kernels.texts import copy_texts, prefetch_text
from fedanswer.member.text.analysis import SentenceFlag

_EXCERPT, _MATCH_ONLY = PassageKind.EXCERPT.value, PassageKind.MATCH_ONLY.value
_UNQUOTABLE = SentenceFlag.UNQUOTABLE.value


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
def _prefetch_passages(batch: Array, segments: Array) -> None:
    """The second pass reads what the first has prefetched."""
    fields = get_fields(batch)
    for depth in range(2):
        for row in range(fields.query_count * fields.top_k):
            location = fields.passages[row]
            if location == ABSENT:
                continue
            columns, index = get_columns(segments[location >> 32]), location & INDEX_MASK
            if depth == 0:
                prefetch_line(get_pointer(columns.forward_offsets, index))
                document = columns.passage_documents[index]
                prefetch_line(get_pointer(columns.references, 3 * document))
                prefetch_line(get_pointer(columns.document_types, document))
                prefetch_line(get_pointer(columns.record_offsets, document))
            else:
                start = columns.forward_offsets[index]
                for offset in range(start, start + 256, 64):
                    prefetch_line(get_pointer(columns.forward, offset))


@subroutine
def _describe_passage(
    batch: Array, workspace: Struct, query_index: int, slot: int
) -> tuple[int, int]:
    """Write the statistics of the decoded passage, and return the range of sentences to quote."""
    fields, query, passage = get_fields(batch), workspace.query, workspace.passage
    first_column = slot * fields.term_count + fields.term_offsets[query_index]
    _locate_terms(passage, query, get_pointer(fields.term_frequencies, first_column))
    start, stop = _choose_window(passage, query)
    for column in range(query.term_count):
        sentences = (passage.term_sentences[column] & (1 << stop) - 1) >> start
        fields.term_sentences[first_column + column] = sentences
    row = query_index * fields.top_k + slot
    fields.passage_identifiers[row] = _measure_window(passage, query, 0, passage.sentence_count)[0]
    fields.lengths[row] = count_tokens(passage)
    return start, stop


@kernel
def fill_passages(batch: Array, segments: Array, kinds_by_type: Array, workspaces: Array) -> bool:
    """Fill the slots of the selected passages. Return whether all texts are copied."""
    fields, workspace = get_fields(batch), workspaces[0]
    query, passage = workspace.query, workspace.passage
    _prefetch_passages(batch, segments)
    for query_index in range(fields.query_count):
        segment_index = ABSENT
        for slot in range(fields.top_k):
            row = query_index * fields.top_k + slot
            location = fields.passages[row]
            if location == ABSENT:
                break
            if slot == 0:
                load_query(query, segments, batch, query_index)
            if location >> 32 != segment_index:
                segment_index = location >> 32
                bind_query(query, segments[segment_index])
            segment, index = segments[segment_index], location & INDEX_MASK
            decode_passage(passage, segment, index)
            start, stop = _describe_passage(batch, workspace, query_index, slot)

            columns = get_columns(segment)
            document = columns.passage_documents[index]
            for byte in range(REFERENCE_BYTES):
                word = columns.references[3 * document + (byte >> 2)]
                fields.references[row * REFERENCE_BYTES + byte] = word >> 8 * (byte & 3)
            kind = kinds_by_type[columns.document_types[document]] if stop else _MATCH_ONLY
            fields.kinds[row] = kind
            if kind == _EXCERPT:
                offset, size = passage.text_offset + passage.text_offsets[start], 0
                for sentence in range(start, stop):
                    size = passage.text_offsets[sentence + 1] - passage.text_offsets[start]
                    fields.sentence_ends[row * PASSAGE_SENTENCES + sentence - start] = size
                fields.text_offsets[row], fields.text_sizes[row] = offset, size
                prefetch_text(segment, document, offset, size)
    return copy_texts(batch, segments, workspace)
