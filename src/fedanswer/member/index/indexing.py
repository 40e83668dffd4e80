"""Builds a segment's index columns from decoded passages. Imports and merges share this code."""

import numpy as np

from fedanswer.member.index.arrays import (
    build_vocabulary,
    compute_offsets,
    create_slots,
    get_workspace,
)
from fedanswer.member.index.kernels import indexing as kernels
from fedanswer.member.index.kernels.dictionary import fill_slots
from fedanswer.member.index.kernels.forward import (
    FORWARD_PADDING_BYTES,
    Passages,
    decode_segment,
    encode_passages,
)
from fedanswer.member.index.kernels.layout import (
    BITMAP_SPARSITY,
    LENGTH_CLASS_COUNT,
    MAX_SEGMENT_PASSAGES,
    MAX_TERM_BITMAPS,
    TILE_PASSAGES,
    Array,
)
from fedanswer.member.index.kernels.pairs import (
    MIN_PAIRED_PASSAGES,
    PAIR_ROWS_PER_TOKEN,
    write_pairs,
)
from fedanswer.member.index.snapshot import LENGTH_CLASS_LIMITS, Snapshot
from fedanswer.member.index.tag_columns import build_tag_columns

MIN_BITMAP_PASSAGES = 128  # In a small segment, a bitmap is added as fast as these postings.
_MAX_VARINT_BYTES = 5


def decode_passages(snapshot: Snapshot) -> tuple[Array, Passages]:
    """Return the vocabulary and all passages of `snapshot`, deleted ones included.

    Documents are numbered consecutively over the segments.
    """
    sources = [view.segment.columns for view in snapshot.views]
    vocabulary, term_map = build_vocabulary(np.concatenate([c.term_hashes for c in sources]))
    sentence_count = sum(int(columns.totals[1]) for columns in sources)
    passages = Passages(
        documents=np.concatenate([c.passage_documents for c in sources], dtype=np.int64),
        days=np.empty(snapshot.passage_count, np.int64),
        text_offsets=np.empty(snapshot.passage_count, np.int64),
        sentence_offsets=np.zeros(snapshot.passage_count + 1, np.int64),
        sentence_sizes=np.empty(sentence_count, np.int32),
        sentence_negations=np.empty(sentence_count, np.int64),
        sentence_flags=np.empty(sentence_count, np.uint8),
        token_offsets=np.zeros(sentence_count + 1, np.int32),
        tokens=np.empty(snapshot.total_length, np.int32),
    )
    row = document_count = 0
    for index, columns in enumerate(sources):
        decode_segment(snapshot.table[index:], term_map, passages, row, get_workspace())
        count = len(columns.passage_documents)
        passages.documents[row : row + count] += document_count
        passages.days[row : row + count] = columns.passage_days[:count]
        row, document_count = row + count, document_count + len(columns.digests)
        term_map = term_map[len(columns.term_hashes) :]
    return vocabulary, passages


def build_index(
    references: Array, vocabulary: Array, passages: Passages, rows: Array
) -> dict[str, Array]:
    """Return the index columns of the `rows` of `passages`, whose tokens are overwritten."""
    if len(rows) > MAX_SEGMENT_PASSAGES:
        raise RuntimeError(f"passage_count={len(rows)} exceeds {MAX_SEGMENT_PASSAGES}.")
    lengths = np.diff(passages.token_offsets[passages.sentence_offsets])[rows]
    classes = np.searchsorted(LENGTH_CLASS_LIMITS[1:-1], lengths, "right").astype(np.uint8)
    order = rows[np.argsort(classes, kind="stable")]
    days = np.append(passages.days[order], np.zeros(-len(order) % TILE_PASSAGES, np.int64))
    columns = _invert_passages(vocabulary, passages, order, word_count=len(days) // 64)
    columns |= build_tag_columns(columns["term_hashes"], passages, order)

    token_count, sentence_count = lengths.sum(), np.diff(passages.sentence_offsets)[rows].sum()
    value_count = token_count + 3 * sentence_count + 2 * len(order)
    forward = np.zeros(_MAX_VARINT_BYTES * value_count + FORWARD_PADDING_BYTES, np.uint8)
    forward_offsets = np.zeros(len(order) + 1, np.int32)
    encode_passages(passages, order, forward_offsets, forward)
    return columns | {
        "reference_slots": _build_slots(references[:, 0].astype(np.uint64)),
        "totals": np.array([token_count, sentence_count]),
        "passage_documents": passages.documents[order],
        "passage_days": days,
        "class_offsets": compute_offsets(np.bincount(classes, minlength=LENGTH_CLASS_COUNT)),
        "pair_bitmaps": _build_pair_filter(passages, order, int(token_count), len(days) // 64),
        "forward_offsets": forward_offsets,
        "forward": forward[: forward_offsets[-1] + FORWARD_PADDING_BYTES],
        "next_passages": _link_passages(passages.documents[order], passages.text_offsets[order]),
    }


def _build_pair_filter(
    passages: Passages, order: Array, token_count: int, word_count: int
) -> Array:
    is_paired = len(order) >= MIN_PAIRED_PASSAGES
    row_count = PAIR_ROWS_PER_TOKEN * token_count // len(order) if is_paired else 0
    bitmaps = np.zeros((row_count, word_count), np.int64)
    write_pairs(passages, order if row_count else order[:0], np.zeros(row_count, np.int64), bitmaps)
    return bitmaps


def _link_passages(documents: Array, text_offsets: Array) -> Array:
    """Return each passage's successor in its document's text. The last links to the first."""
    if len(documents) == 1:
        return np.zeros(1, np.int64)
    text_order = np.lexsort((text_offsets, documents))
    firsts = np.flatnonzero(np.diff(documents[text_order], prepend=-1))
    successors = np.empty_like(text_order)
    successors[text_order] = np.roll(text_order, -1)
    successors[text_order[np.roll(firsts, -1) - 1]] = text_order[firsts]
    return successors


def _build_slots(keys: Array) -> Array:
    slots = create_slots(len(keys))
    fill_slots(keys, slots)
    return slots


def _invert_passages(
    vocabulary: Array, passages: Passages, order: Array, word_count: int
) -> dict[str, Array]:
    """Renumber terms by descending frequency, drop unused ones, and return their columns."""
    frequencies = np.zeros(len(vocabulary), np.int8)
    level_counts = np.zeros((len(vocabulary), MAX_TERM_BITMAPS + 1), np.int32)
    kernels.count_levels(passages, order, frequencies, level_counts)
    passage_frequencies = level_counts[:, 0].copy()
    ranking = np.argsort(-passage_frequencies, kind="stable")
    ranking = ranking[: np.count_nonzero(passage_frequencies)]
    term_map = np.zeros(len(vocabulary), np.int32)
    term_map[ranking] = np.arange(len(ranking))
    kernels.map_tokens(passages.tokens, term_map)

    min_count = max(MIN_BITMAP_PASSAGES, len(order) // BITMAP_SPARSITY)
    frequent_terms = ranking[: np.count_nonzero(passage_frequencies >= min_count)]
    bitmap_counts = (level_counts[frequent_terms, :-1] >= min_count).sum(axis=1)
    posting_counts = passage_frequencies[ranking]
    posting_counts[: len(frequent_terms)] = level_counts[frequent_terms, bitmap_counts]
    bitmap_offsets = compute_offsets(bitmap_counts, np.int32)
    posting_offsets = compute_offsets(posting_counts, np.int32)
    bitmaps = np.zeros((bitmap_offsets[-1], word_count), np.int64)
    postings, cursors = np.empty(posting_offsets[-1], np.int32), posting_offsets.copy()
    kernels.write_postings(passages, order, frequencies, bitmap_offsets, bitmaps, cursors, postings)
    return {
        "term_slots": _build_slots(vocabulary[ranking]),
        "term_hashes": vocabulary[ranking],
        "passage_frequencies": passage_frequencies[ranking],
        "bitmap_offsets": bitmap_offsets,
        "bitmaps": bitmaps,
        "posting_offsets": posting_offsets,
        "postings": postings,
    }
