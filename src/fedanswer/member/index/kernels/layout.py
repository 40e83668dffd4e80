"""The columns of a segment and the working memory of a search thread."""

from typing import Any, NamedTuple

import numpy as np
import zstandard
from numpy.typing import NDArray

from fedanswer.common.protocol.search import MAX_IDENTIFIERS, TERM_CAPACITIES

Array = NDArray[Any]
Struct = Any  # A numpy record, which compiled code passes by address.

MAX_SEGMENT_PASSAGES = 1 << 20
MAX_PASSAGE_TOKENS = 1 << 13
MAX_PASSAGE_SENTENCES = 63
MAX_QUERY_TERMS = TERM_CAPACITIES[-1]
MAX_TOP_K = 64

SENTENCE_FLAG_BITS = 2
FREQUENCY_BITS = 4
MAX_FREQUENCY = (1 << FREQUENCY_BITS) - 1
MAX_TERM_BITMAPS = 6
BITMAP_SPARSITY = 128  # A set of at least one in this many passages is stored as a bitmap.
LENGTH_CLASS_COUNT = 64
SCORE_BITS = 16
MAX_SCORE = (1 << SCORE_BITS) - 1

TILE_WORDS = 8  # One cache line of a bitmap.
TILE_PASSAGES = 64 * TILE_WORDS
CHUNK_TILES = 32  # 32 KiB of scores, which stay in the L1 cache.

ABSENT = -1
# A document or passage of the whole collection is located by `segment_index << 32 | index`.
INDEX_MASK = (1 << 32) - 1


class Columns(NamedTuple):
    """A segment's arrays. Python sees numpy views of the file; kernels see unchecked pointers.

    Documents are numbered in import order, passages by ascending length class, and terms by
    descending passage frequency. An `_offsets` column has one more element than it has ranges.
    """

    # The document store.
    references: Array  # Three uint32 for each document.
    digests: Array  # Of the encoded document, to detect an unchanged import.
    document_types: Array
    record_offsets: Array  # Into the uncompressed record stream.
    records: Array  # That stream, as zstd blocks unless `block_offsets` is empty.
    block_offsets: Array  # Into `records`.
    block_document_offsets: Array
    # Derived from the store.
    reference_slots: Array  # Linear-probing hash table of document indexes.
    totals: Array  # The number of tokens and the number of sentences.
    passage_documents: Array
    passage_days: Array  # Padded to whole tiles.
    class_offsets: Array  # The passages of each length class.
    forward_offsets: Array
    forward: Array  # See `forward.encode_passages`.
    term_slots: Array  # Linear-probing hash table of term indexes.
    term_hashes: Array
    passage_frequencies: Array
    bitmap_offsets: Array  # Only the frequent terms, which come first, have bitmaps.
    bitmaps: Array  # A term's bitmap i marks the passages that hold it more than i times.
    posting_offsets: Array
    postings: Array  # passage << FREQUENCY_BITS | frequency, if above the term's bitmap count.
    embeddings: Array


COLUMN_DTYPES = {name: np.dtype("<i4") for name in Columns._fields} | {
    name: np.dtype(dtype)
    for dtype, names in {
        "u1": ("document_types", "records", "forward"),
        "i1": ("embeddings",),
        "<u4": ("references",),
        "<i8": ("record_offsets", "block_offsets", "class_offsets", "bitmaps"),
        "<u8": ("digests", "term_hashes"),
    }.items()
    for name in names
}


def _define_struct(**fields: Any) -> np.dtype[Any]:
    return np.dtype(list(fields.items()), align=True)


# One row of the segment table, through which a single kernel call reaches every segment.
SEGMENT_DTYPE = _define_struct(
    addresses=("i8", len(Columns._fields)),
    location="i8",  # segment_index << 32.
    passage_count="i8",
    word_count="i8",  # Of each bitmap.
    reference_slot_count="i8",
    term_slot_count="i8",
    frequent_term_count="i8",
    is_compressed="i8",
    block_count="i8",
    live_documents_address="i8",  # One byte for each document.
    live_passages_address="i8",  # A bitmap.
)

HIT_DTYPE = _define_struct(key="i8", passage="i8", document="i8", identifiers="i8")

_SEGMENT_WORDS = MAX_SEGMENT_PASSAGES // 64
_QUERY_BITMAPS = MAX_QUERY_TERMS * MAX_TERM_BITMAPS

WORKSPACE_DTYPE = _define_struct(
    scores=("u2", CHUNK_TILES * TILE_PASSAGES),  # First, so that vector loads are aligned.
    query=_define_struct(
        term_count="i8",
        identifier_count="i8",
        is_dated="i8",
        first_day="i8",
        last_day="i8",
        terms=("u8", MAX_QUERY_TERMS),
        identifiers=("u1", MAX_QUERY_TERMS),
        phrase_ends=("i4", MAX_QUERY_TERMS),  # Non-zero in the first column of each phrase.
        weights=("i4", MAX_QUERY_TERMS),  # Zero for phrase terms.
        term_indexes=("i4", MAX_QUERY_TERMS),  # In the current segment, or ABSENT.
    ),
    passage=_define_struct(
        text_offset="i8",  # From the start of its document's record.
        sentence_count="i8",
        token_offsets=("i4", MAX_PASSAGE_SENTENCES + 1),
        text_offsets=("i4", MAX_PASSAGE_SENTENCES + 1),
        sentence_flags=("i4", MAX_PASSAGE_SENTENCES),
        term_sentences=("i8", MAX_QUERY_TERMS),  # A bitmap for each column of the query.
        sentence_weights=("i4", MAX_PASSAGE_SENTENCES),
        tokens=("i4", MAX_PASSAGE_TOKENS),
    ),
    collector=_define_struct(
        query_index="i8",
        top_k="i8",
        held_identifiers="i8",
        remaining_work="i8",
        hits=(HIT_DTYPE, MAX_TOP_K + MAX_IDENTIFIERS),
    ),
    scorer=_define_struct(
        list_count="i8",
        bitmap_count="i8",
        lists=(_define_struct(cursor="i8", end="i8", weight="i4", level="i4"), MAX_QUERY_TERMS),
        bitmaps=(
            _define_struct(offset="i8", weight="i4", level="i4", increment="i4", bound="i4"),
            _QUERY_BITMAPS + 1,
        ),
    ),
    candidates=_define_struct(
        bitmap=("i8", _SEGMENT_WORDS),  # The passages that hold all terms of some phrase.
        phrase_bitmap=("i8", _SEGMENT_WORDS),
        term_bitmap=("i8", _SEGMENT_WORDS),
        identifiers=("i8", MAX_SEGMENT_PASSAGES),  # Valid only for the passages in `bitmap`.
    ),
    block=("u1", 1 << 20),  # Decompressed records.
    zstd_context="i8",  # Created once, because that runs CPUID, which a hypervisor traps.
    zstd_memory=("u1", zstandard.estimate_decompression_context_size()),  # Aligned to 8 bytes.
)
