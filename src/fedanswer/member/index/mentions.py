"""The terms of a batch's mentions and qualifiers, and a segment's name dictionary."""

from collections.abc import Mapping, Sequence

import numpy as np

from fedanswer.member.index.arrays import build_vocabulary, compute_offsets, get_workspace
from fedanswer.member.index.kernels.layout import ABSENT, MAX_DAY, Array
from fedanswer.member.index.kernels.names import dictionary
from fedanswer.member.index.kernels.names.mentions import Mentions, find_mentions
from fedanswer.member.index.kernels.names.words import INITIAL_MASK
from fedanswer.member.index.kernels.subjects.qualifiers import (
    OFFSET,
    QUALIFIER_COLUMNS,
    TERM,
    list_qualifiers,
)
from fedanswer.member.index.qualifier_owners import QualifierOwners

_CODES_PER_BUCKET = 4
_ENTRY_BLOCK_SIZE = 1 << 12


def analyze_mentions(
    text: bytes, document_starts: Array, sentence_starts: Array, values: Array
) -> tuple[Mentions, Array, Array]:
    """Return the mentions in `text`, and the offsets and terms that index them and its qualifiers.

    The starts are byte offsets, and end with the size of `text`.
    """
    source, capacity = np.frombuffer(text, np.uint8), len(text) // 2 + 1
    arguments = source, document_starts, sentence_starts
    # The parts of a long run overlap, and a sentence mark may precede each word.
    terms, offsets = np.empty((2, capacity + 1), np.int64)
    texts, markers = np.empty(4 * len(text), np.uint8), np.empty((capacity, 2), np.int64)
    offsets[0] = 0
    mentions = Mentions(terms, offsets, texts)
    count = find_mentions(*arguments, mentions, markers, get_workspace()["aligner"])
    mentions = Mentions(
        terms[:count].copy(), offsets[: count + 1].copy(), texts[: offsets[count]].copy()
    )
    markers = markers[:count]
    owners = QualifierOwners(text, document_starts, values, mentions, markers)
    owners.unmark_impersonal_fields()
    qualifiers = np.empty((capacity, len(QUALIFIER_COLUMNS)), np.int64)
    qualifiers = qualifiers[: list_qualifiers(*arguments, values, markers, qualifiers)]
    pairs = np.empty((count + len(qualifiers), 2), np.int64)
    pairs[:count, 0], pairs[:count, 1] = markers[:, 1], mentions.terms
    pairs[count:, 0], pairs[count:, 1] = owners.list_markers(qualifiers), qualifiers[:, TERM]
    starts = np.concatenate([markers[:, 0], qualifiers[:, OFFSET]])
    return mentions, starts.repeat(2), pairs.reshape(-1).view(np.uint64)


def build_name_dictionary(
    sources: Sequence[Mentions], columns: Mapping[str, Array]
) -> dict[str, Array]:
    """Return the dictionary of the mentions in `sources` that are terms of `columns`."""
    mentions = Mentions(
        np.concatenate([source.terms.view(np.int64) for source in sources]),
        compute_offsets(np.concatenate([np.diff(source.text_offsets) for source in sources])),
        np.concatenate([source.texts for source in sources]),
    )
    slots, hashes = columns["term_slots"], columns["term_hashes"]
    offsets, texts = np.zeros(len(hashes) + 1, np.int32), np.empty_like(mentions.texts)
    dictionary.copy_texts(mentions, slots, hashes, np.full(len(hashes), ABSENT), offsets, texts)
    words, entries = _list_entries(offsets, texts, _order_mentions(offsets, columns))

    # The words of one sound are looked up together, so their entries are adjacent.
    sound_codes, groups = build_vocabulary(words[:, dictionary.SOUND_KEY].astype(np.uint64))
    order, entry_counts = np.argsort(sound_codes), words[:, dictionary.KEY_COUNT].copy()
    bounds = compute_offsets(np.bincount(groups, entry_counts, len(order))[order])
    ranges, grouped_entries = np.empty((len(order), 2), np.int32), np.empty_like(entries)
    ranges[order, 0], ranges[order, 1] = bounds[:-1], bounds[1:]
    dictionary.group_entries(groups, entry_counts, entries, ranges[:, 0].copy(), grouped_entries)
    dictionary.sort_entries(bounds, grouped_entries, np.zeros(INITIAL_MASK + 1, np.int64), entries)

    # Two words can have one sound code and different affixes.
    codes, owners = (
        words[:, : dictionary.KEY_COUNT].reshape(-1),
        groups.repeat(dictionary.KEY_COUNT),
    )
    codes, owners = codes[codes != 0], owners[codes != 0]
    pairs, indexes = build_vocabulary((codes * 0x9E3779B1 + owners).view(np.uint64))
    rows = np.empty(len(pairs), np.int64)
    rows[indexes] = np.arange(len(indexes))
    rows = rows[np.argsort(codes[rows])]
    bucket_count = len(rows) // _CODES_PER_BUCKET + 1
    buckets = (codes[rows] >> dictionary.KEY_SHIFT) * bucket_count >> dictionary.KEY_BITS
    return {
        "mention_offsets": offsets,
        "mention_texts": texts[: offsets[-1]],
        "name_buckets": compute_offsets(np.bincount(buckets, minlength=bucket_count)),
        "name_codes": codes[rows],
        "name_ranges": ranges[owners[rows]],
        "name_entries": entries,
    }


def _order_mentions(offsets: Array, columns: Mapping[str, Array]) -> Array:
    """Return the terms that have a text: those with bitmaps, and then the newest first."""
    terms = np.flatnonzero(np.diff(offsets))
    days, passage_days = np.empty_like(terms), columns["passage_days"].astype(np.int32)
    dictionary.fill_last_days(
        terms, columns["posting_offsets"], columns["postings"], passage_days, days
    )
    days[terms < len(columns["bitmap_offsets"]) - 1] = MAX_DAY
    return terms[np.argsort(-days, kind="stable")]


def _list_entries(offsets: Array, texts: Array, terms: Array) -> tuple[Array, Array]:
    """Return the `words` and `entries` of `list_entries` for all `terms`."""
    word_blocks = [np.empty((0, dictionary.KEY_COUNT + 1), np.int64)]
    entry_blocks = [np.empty(0, np.int64)]
    while len(terms):
        words = np.empty((_ENTRY_BLOCK_SIZE, dictionary.KEY_COUNT + 1), np.int64)
        entries = np.empty(_ENTRY_BLOCK_SIZE, np.int64)
        term_count, word_count, entry_count = dictionary.list_entries(
            offsets, texts, terms, words, entries, get_workspace()["aligner"]
        )
        terms = terms[term_count:]
        word_blocks.append(words[:word_count].copy())
        entry_blocks.append(entries[:entry_count])
    return np.concatenate(word_blocks), np.concatenate(entry_blocks)
