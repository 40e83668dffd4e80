"""A cache of chunk records that is probed with array operations.

A Python dictionary waits for each memory access in turn, whereas a gather overlaps them
(journal/analyzer-speed.md). Keys are the chunks' own bytes, so a hit is never a hash collision.
"""

import threading
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from fedanswer.member.text.records import (
    CLAUSE_END,
    DIGIT_COUNT,
    FLAGGED_WORDS,
    TERMINATOR,
    analyze_chunk,
)
from fedanswer.member.text.terms import TERM_BIT, hash_plain_words
from fedanswer.member.text.tokens import MAX_GROUP_LENGTH

Indices = NDArray[np.int64]
Values = NDArray[np.uint64]

KEY_BYTES = 16
MIN_SLOT_BITS = 12
MAX_SLOT_BITS = 20  # 32 MiB.
MAX_DICTIONARY_SIZE = 20_000

# A row holds a key in two values, then the header, then the only term or zero.
_LOW, _HIGH, _HEADER, _TERM = range(4)
# Row n fills the bytes of a key after the first n with 0xFF, which UTF-8 never contains. Longer
# chunks all get the key of the empty chunk, which is never stored.
_PADDINGS = np.frombuffer(
    b"".join(bytes(length).ljust(KEY_BYTES, b"\xff") for length in [*range(KEY_BYTES + 1), 0]),
    "<u8",
).reshape(-1, 2)
_MULTIPLIERS = (np.uint64(0x9E3779B97F4A7C15), np.uint64(0xC2B2AE3D27D4EB4F))


def decode_records(records: Iterable[bytes]) -> tuple[Values, Indices, Values]:
    """Return the headers of `records`, their term counts and their concatenated terms."""
    values = np.frombuffer(b"".join(records), "<u8")
    is_header = values < TERM_BIT
    positions = np.flatnonzero(is_header)
    return values[positions], np.diff(positions, append=len(values)) - 1, values[~is_header]


def _analyze_words(keys: Values, lengths: Indices) -> tuple[NDArray[np.bool_], Values]:
    """Return which `keys` are plain lower-case words, and the header and term of each of those.

    The result equals `analyze_chunk`'s. Most new chunks are such words until the table is warm.
    """
    data = keys.view(np.uint8)
    endings = data[np.arange(len(data)), np.minimum(lengths, KEY_BYTES) - 1]
    headers = (endings == ord(".")) * TERMINATOR + (endings == ord(",")) * CLAUSE_END
    is_letter = data - np.uint8(ord("a")) < 26
    letter_counts = is_letter.argmin(axis=1)
    is_word = (letter_counts == lengths - (headers != 0)) & (letter_counts >= MAX_GROUP_LENGTH)
    words = np.where(is_letter[is_word], data[is_word], ord(" ")).tobytes().decode().split()
    terms = np.fromiter(hash_plain_words(words), np.uint64, len(words))
    values = np.column_stack([headers[is_word].astype(np.uint64), terms])
    is_word[is_word] = is_plain = ~np.fromiter(map(FLAGGED_WORDS.__contains__, words), np.bool_)
    return is_word, values[is_plain]


class _RecordDictionary(dict[bytes, bytes]):
    """Holds the chunks that do not fit a row, and those that repeat within their first batch."""

    def __missing__(self, chunk: bytes) -> bytes:
        if len(self) >= MAX_DICTIONARY_SIZE:
            self.clear()
        record = self[chunk] = analyze_chunk(chunk)
        return record


class ChunkCache:
    """A growing two-choice hash table of short chunks with at most one term. It is thread-safe."""

    def __init__(self) -> None:
        self._slot_bits = MIN_SLOT_BITS
        self._rows = np.zeros((1 << MIN_SLOT_BITS, 4), np.uint64)
        self._inserted_count = 0
        self._dictionary = _RecordDictionary()
        self._lock = threading.Lock()

    def analyze_chunks(
        self, text: bytes, starts: Indices, ends: Indices
    ) -> tuple[NDArray[np.uint32], Values, Indices]:
        """Return the headers of the chunks `text[start:end]`, their terms, and each term's chunk.

        The terms of one chunk are in order, but the chunks are not.
        """
        windows = np.ndarray(len(text), f"V{KEY_BYTES}", text + bytes(KEY_BYTES), strides=(1,))
        keys = windows[starts].view("<u8").reshape(-1, 2)
        keys |= _PADDINGS.take(ends - starts, axis=0, mode="clip")
        with self._lock:
            rows, misses = self._probe_rows(keys, 0)
            rows[misses], second_misses = self._probe_rows(keys.take(misses, axis=0), 1)
            misses = misses[second_misses]
            is_word, values = _analyze_words(keys.take(misses, axis=0), (ends - starts)[misses])
            words, misses = misses[is_word], misses[~is_word]
            rows[words] = np.column_stack([keys.take(words, axis=0), values])
            self._insert_rows(rows.take(words, axis=0))
            slices = map(slice, starts[misses].tolist(), ends[misses].tolist())
            records = map(self._dictionary.__getitem__, map(text.__getitem__, slices))
            headers, term_counts, terms = decode_records(records)
            only_terms = np.append(terms, np.uint64(0))[
                np.cumsum(term_counts) * term_counts.astype(np.bool_) - 1
            ]
            new_rows = np.column_stack([keys.take(misses, axis=0), headers, only_terms])
            fits = (term_counts <= 1) & (ends[misses] - starts[misses] <= KEY_BYTES)
            # Most long numbers occur once, and would only evict words.
            self._insert_rows(new_rows[fits & (headers & DIGIT_COUNT < 9)])
        rows[misses, _HEADER], rows[misses, _TERM] = headers, 0
        hits = np.flatnonzero(rows[:, _TERM] != 0)
        return (
            rows[:, _HEADER].astype(np.uint32),
            np.concatenate([rows[:, _TERM][hits], terms]),
            np.concatenate([hits, np.repeat(misses, term_counts)]),
        )

    def _get_slots(self, keys: Values, choice: int) -> Indices:
        hashes = keys[:, _HIGH] * _MULTIPLIERS[1 - choice]
        hashes += keys[:, _LOW]
        hashes ^= hashes >> np.uint64(32)
        hashes *= _MULTIPLIERS[choice]
        hashes >>= np.uint64(64 - self._slot_bits)
        return hashes.view(np.int64)

    def _probe_rows(self, keys: Values, choice: int) -> tuple[Values, Indices]:
        """Return the row in each key's slot, and the indices of the keys that are not there."""
        rows = self._rows.take(self._get_slots(keys, choice), axis=0)
        differs = (rows[:, _LOW] != keys[:, _LOW]) | (rows[:, _HIGH] != keys[:, _HIGH])
        return rows, np.flatnonzero(differs | (rows[:, _LOW] == 0))

    def _insert_rows(self, rows: Values) -> None:
        """Store `rows`. A first choice is never evicted, so frequent words need only one probe."""
        if self._inserted_count * 4 > len(self._rows) and self._slot_bits < MAX_SLOT_BITS:
            rows = np.concatenate([rows, self._rows[self._rows[:, _LOW] != 0]])
            self._slot_bits = min((self._inserted_count * 8).bit_length(), MAX_SLOT_BITS)
            self._rows = np.zeros((1 << self._slot_bits, 4), np.uint64)
        slots = self._get_slots(rows, 0)
        slots = np.where(self._rows[slots, _LOW] == 0, slots, self._get_slots(rows, 1))
        slots, distinct = np.unique(slots, return_index=True)
        self._rows[slots] = rows[distinct]
        self._inserted_count += len(slots)
