"""The per-word loops of analysis. `member.text.chunks` defines chunks and their flags."""

from typing import NamedTuple

import numpy as np

from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.dictionary import find_term_slot
from fedanswer.member.index.kernels.layout import ABSENT, LABEL_TERM_MASK, MAX_PASSAGE_TOKENS, Array
from fedanswer.member.index.kernels.negations import NEGATION_SCOPE_CHUNKS
from fedanswer.member.text import chunks as flag

MAX_SENTENCE_BYTES = 500
# How the words of a chunk are indexed. OMITTED_WORDS overrides LABEL_WORDS.
SEARCHED_WORDS, LABEL_WORDS, OMITTED_WORDS = range(3)
_MAX_CHUNK_BYTES = 400


class Chunks(NamedTuple):
    """The chunks of a UTF-8 text. `starts` has one more element, the length of the text."""

    starts: Array
    ends: Array  # Before any final punctuation.
    flags: Array
    entries: Array  # A hash of the bytes, which `intern_chunks` replaces by an index in the table.


@kernel
def split_chunks(text: Array, seed: int, sentence_offsets: Array, chunks: Chunks) -> int:
    """Fill `chunks` and return their count. Convert `sentence_offsets` from bytes to chunks.

    All long numbers get the hash 0, because their analysis is the same.
    """
    count = 0
    for sentence in range(len(sentence_offsets) - 1):
        position, limit = sentence_offsets[sentence], sentence_offsets[sentence + 1]
        sentence_offsets[sentence] = count
        while position < limit:
            start = end = position
            state = digest = seed
            digit_count, has_words = 0, False
            while position < limit and text[position] > ord(" "):
                byte = text[position]
                if position - start >= _MAX_CHUNK_BYTES and byte & 0xC0 != 0x80:
                    break
                position += 1
                state = (state ^ byte) * 0x2545F4914F6CDD1D
                state ^= state >> 32 & 0xFFFFFFFF
                has_words |= byte >= ord("@") or byte == ord("(")
                digit_count += ord("0") <= byte <= ord("9")
                if byte > ord("?") or not _is_final_punctuation(byte):
                    end, digest = position, state
            chunks.starts[count], chunks.ends[count] = start, end
            chunks.flags[count] = _classify_punctuation(text[end]) if end < position else 0
            is_number = digit_count > flag.MAX_WORD_DIGITS and not has_words
            chunks.entries[count] = 0 if is_number else digest
            count += 1
            position += position < limit and text[position] <= ord(" ")
    chunks.starts[count], sentence_offsets[-1] = len(text), count
    return count


@subroutine
def _classify_punctuation(byte: int) -> int:
    is_colon = byte == ord(":") or byte == ord("?")
    return flag.CLAUSE_END | flag.COMMA * (byte == ord(",")) | flag.COLON * is_colon


@subroutine
def _is_final_punctuation(byte: int) -> bool:
    is_pause = byte == ord(",") or ord(":") <= byte <= ord(";")
    return is_pause or byte == ord(".") or byte == ord("!") or byte == ord("?")


@kernel
def intern_chunks(entries: Array, slots: Array, hashes: Array, count: int, firsts: Array) -> int:
    """Replace `entries` by their indexes in `hashes`, to which new ones are appended from `count`.

    Return the number of new hashes, and write the first chunk of each to `firsts`.
    """
    new_count = 0
    for index in range(len(entries)):
        slot = find_term_slot(slots, len(slots), hashes, entries[index])
        if slots[slot] == ABSENT:
            slots[slot], hashes[count + new_count] = count + new_count, entries[index]
            firsts[new_count] = index
            new_count += 1
        entries[index] = slots[slot]
    return new_count


@kernel
def mark_values(chunks: Chunks, starts: Array, ends: Array) -> None:
    """Flag the chunks that overlap the values, whose byte offsets `starts` ascend."""
    index = 0
    for row in range(len(starts)):
        while chunks.starts[index + 1] <= starts[row]:
            index += 1
        last = index
        while chunks.starts[last] < ends[row]:
            chunks.flags[last] |= flag.VALUE
            last += 1


@kernel
def divide_sentences(chunks: Chunks, sentence_offsets: Array, output: Array) -> int:
    """Write offsets under which no sentence exceeds MAX_SENTENCE_BYTES, and return their count."""
    count = 0
    for sentence in range(len(sentence_offsets) - 1):
        first, stop = sentence_offsets[sentence], sentence_offsets[sentence + 1]
        while first < stop:
            output[count] = first
            count += 1
            fits = chunks.starts[stop] - chunks.starts[first] <= MAX_SENTENCE_BYTES
            first = stop if fits else _choose_cut(chunks, first)
    output[count] = sentence_offsets[-1]
    return count + 1


@subroutine
def _choose_cut(chunks: Chunks, first: int) -> int:
    """Return the chunk before which to cut the oversized sentence that starts at `first`.

    In descending priority, a cut leaves no short piece, avoids a value, avoids the scope of a
    negation, is between clauses, and is next to a function word, where it divides no name.
    """
    best, best_score, scope_end = first + 1, -1, 0
    index = first + 1
    while chunks.starts[index] - chunks.starts[first] <= MAX_SENTENCE_BYTES:
        left, right = chunks.flags[index - 1], chunks.flags[index]
        if left & flag.NEGATION:
            scope_end = index + NEGATION_SCOPE_CHUNKS
        score = (
            16 * (chunks.starts[index] - chunks.starts[first] > MAX_SENTENCE_BYTES // 3)
            + 8 * (left & (flag.VALUE | flag.LABEL) == 0 or right & flag.VALUE == 0)
            + 4 * (index >= scope_end)
            + 2 * (left & flag.CLAUSE_END != 0 or right & flag.CLAUSE_OPENER != 0)
            + ((left | right) & flag.FUNCTION_WORD != 0)
        )
        if score >= best_score:
            best, best_score = index, score
        index += 1
    return best


class TermSources(NamedTuple):
    """The terms of each chunk, by its entry in the table, and those of each sentence's values."""

    entries: Array
    is_negated: Array
    word_modes: Array  # See SEARCHED_WORDS.
    entry_offsets: Array  # Entry i has word terms from element 2i, and auxiliary ones from 2i + 1.
    entry_terms: Array
    value_offsets: Array
    value_terms: Array


@kernel
def count_terms(sources: TermSources) -> int:
    """Return the capacity that `write_terms` needs."""
    count = len(sources.value_terms)
    for entry in sources.entries:
        count += sources.entry_offsets[2 * entry + 2] - sources.entry_offsets[2 * entry]
    return count


@kernel
def write_terms(
    sources: TermSources, sentence_offsets: Array, terms: Array, offsets: Array, negations: Array
) -> None:
    """Write each sentence's word terms, and then its auxiliary terms, up to MAX_PASSAGE_TOKENS."""
    count = 0
    for sentence in range(len(sentence_offsets) - 1):
        start = count
        for group in range(2):
            for index in range(sentence_offsets[sentence], sentence_offsets[sentence + 1]):
                row, mode = 2 * sources.entries[index] + group, sources.word_modes[index]
                if mode & OMITTED_WORDS:
                    continue
                for source in range(sources.entry_offsets[row], sources.entry_offsets[row + 1]):
                    if group == 0 and sources.is_negated[index] and count - start < 63:
                        negations[sentence] |= 1 << count - start
                    terms[count] = sources.entry_terms[source]
                    terms[count] ^= np.uint64(LABEL_TERM_MASK * (mode == LABEL_WORDS))
                    count += 1
        chunk_end = count
        for source in range(sources.value_offsets[sentence], sources.value_offsets[sentence + 1]):
            terms[count], is_new = sources.value_terms[source], True
            for index in range(start, chunk_end):  # A code with letters is also a word.
                is_new &= terms[index] != terms[count]
            count += is_new
        offsets[sentence + 1] = count = min(count, start + MAX_PASSAGE_TOKENS)
