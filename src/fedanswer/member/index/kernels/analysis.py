"""The per-word loops of analysis. `member.text.chunks` defines chunks and their flags."""

from typing import NamedTuple

from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.dictionary import find_term_slot
from fedanswer.member.index.kernels.layout import ABSENT, MAX_PASSAGE_TOKENS, Array
from fedanswer.member.text import chunks as flag

MAX_SENTENCE_BYTES = 500
NEGATION_SCOPE_CHUNKS = 14
_MAX_ITEM_CHUNKS, _MAX_LIST_CHUNKS = 3, 24  # Of the list after a negation.
_MAX_LABEL_CHUNKS = 4  # A longer question usually asks about a detail of what it names.
_MAX_CHUNK_BYTES = 400
_NO_BOX, _EMPTY_BOX, _MARKED_BOX = range(3)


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


@kernel
def mark_negations(flags: Array, sentence_offsets: Array, is_negated: Array) -> None:
    """Mark the chunks after a negation in its clause, and the chunks of a dismissed clause."""
    for sentence in range(len(sentence_offsets) - 1):
        clause_start, stop = sentence_offsets[sentence], sentence_offsets[sentence + 1]
        label_start, scope_end = clause_start, 0
        for index in range(clause_start, stop):
            current = flags[index]
            following = flags[index + 1] if index + 1 < stop else 0
            if current & flag.CLAUSE_OPENER:
                clause_start, scope_end = index, 0
            is_negated[index] = index < scope_end
            is_dismissal = current & flag.DISMISSAL != 0 or (
                current & flag.RULE != 0 and following & flag.OUT != 0
            )
            follows_negation = scope_end - index > NEGATION_SCOPE_CHUNKS - 2
            if (is_dismissal and not is_negated[index]) or (
                follows_negation and current & flag.FINDING != 0
            ):
                for earlier in range(max(clause_start, index - NEGATION_SCOPE_CHUNKS), index):
                    is_negated[earlier] = True
                scope_end = index + 1 + NEGATION_SCOPE_CHUNKS
            is_negation = current & flag.NEGATION and not _is_label(
                flags, index, clause_start, following
            )
            is_reply = current & flag.NEGATIVE_REPLY != 0
            if is_negation or (is_reply and following & flag.FOR and not current & flag.CLAUSE_END):
                scope_end = index + 1 + NEGATION_SCOPE_CHUNKS
            is_alone = index == clause_start > label_start and (
                current & flag.CLAUSE_END != 0 or index + 1 == stop
            )
            if is_reply and is_alone and flags[index - 1] & flag.COLON:  # "Check washing: No"
                for earlier in range(max(label_start, index - NEGATION_SCOPE_CHUNKS), index):
                    is_negated[earlier] = True
            if current & flag.COMMA and is_negated[index] and _continues_list(flags, index, stop):
                scope_end = index + 1 + NEGATION_SCOPE_CHUNKS
            elif current & flag.CLAUSE_END:
                label_start, clause_start, scope_end = clause_start, index + 1, 0


@subroutine
def _get_box_state(text: Array, start: int) -> int:
    """Return whether `text` has an _EMPTY_BOX, a _MARKED_BOX or _NO_BOX at `start`."""
    if start + 3 > len(text):
        return _NO_BOX
    first, second, third = text[start], text[start + 1], text[start + 2]
    if first == 0xE2 and second == 0x98 and 0x90 <= third <= 0x92:  # U+2610 to U+2612
        return _EMPTY_BOX if third == 0x90 else _MARKED_BOX
    if first == ord("[") and third == ord("]"):
        return _EMPTY_BOX if second == ord(" ") else _MARKED_BOX
    return _NO_BOX


@subroutine
def _is_field_start(text: Array, start: int, end: int) -> bool:
    """Return whether `text[start:end]` follows a divider of fields, and is not the option "Yes"."""
    if start < 4:
        return False
    if end == start + 3 and text[start] | 0x20 == ord("y") and text[start + 2] | 0x20 == ord("s"):
        return False
    divider, before = text[start - 2], text[start - 3]
    is_ascii = divider == ord("|") or (divider == ord("-") and before == ord(" "))
    # U+2014 and U+2022
    is_unicode = text[start - 4] == 0xE2 and before == 0x80 and (divider == 0x94 or divider == 0xA2)
    is_spaced = text[start - 1] == ord(" ") and (is_ascii or is_unicode)
    return bool(is_spaced or text[start - 1] == ord("\t"))


@subroutine
def _mark_leading_labels(
    text: Array, chunks: Chunks, first: int, stop: int, is_negated: Array
) -> None:
    """Mark the label before each empty box of the chunks `first` to `stop`: "Kiting [ ]"."""
    label_start = first
    for index in range(first + 1, stop):
        state = _get_box_state(text, chunks.starts[index])
        previous_flags = chunks.flags[index - 1]
        is_option = previous_flags & flag.NEGATIVE_REPLY != 0  # "Kiting No [ ] Yes [x]"
        # Nothing shows where the last label of "Type: SIM swap Escalated: [ ]" starts.
        is_value = label_start > first and chunks.flags[label_start - 1] & flag.COLON != 0
        label_size = 1 if is_value and previous_flags & flag.COLON else _MAX_LABEL_CHUNKS
        if state == _EMPTY_BOX and not is_option:
            for earlier in range(max(label_start, index - label_size), index):
                is_negated[earlier] = True
        is_divided = _is_field_start(text, chunks.starts[index], chunks.ends[index])
        if state != _NO_BOX or is_divided or previous_flags & flag.CLAUSE_END:
            label_start = index


@subroutine
def _mark_unchecked_items(text: Array, chunks: Chunks, offsets: Array, is_negated: Array) -> None:
    """Mark the label of each empty box: "[ ] Check washing [x] Kiting"."""
    for sentence in range(len(offsets) - 1):
        first, last, scope_end = offsets[sentence], offsets[sentence + 1] - 1, 0
        if last < first:
            continue
        # In "Kiting [ ] Check washing [x]", each box follows its label.
        last_state = _get_box_state(text, max(chunks.ends[last] - 3, 0))
        has_final_box = max(last_state, _get_box_state(text, chunks.starts[last])) > _NO_BOX
        is_reversed = has_final_box and _get_box_state(text, chunks.starts[first]) == _NO_BOX
        if is_reversed:
            _mark_leading_labels(text, chunks, first, last + 1, is_negated)
        for index in range(first, first if is_reversed else last + 1):
            state = _get_box_state(text, chunks.starts[index])
            if state != _NO_BOX:
                scope_end = (index + 2 + _MAX_LABEL_CHUNKS) * (state == _EMPTY_BOX)
            is_negated[index] |= index < scope_end
            if chunks.flags[index] & flag.CLAUSE_END:
                scope_end = 0
        if 1 < last - first <= _MAX_LABEL_CHUNKS + 1 and chunks.flags[last] & flag.NEGATIVE_REPLY:
            start = chunks.starts[last - 1]  # "Check washing - no"
            is_dash = text[start] == ord("-") and chunks.ends[last - 1] == start + 1
            for index in range(last - 1, first - 1 if is_dash else last, -1):
                if chunks.flags[index] & flag.CLAUSE_END:
                    break
                is_negated[index] = True


@kernel
def mark_denied_questions(
    text: Array, chunks: Chunks, sentence_offsets: Array, document_offsets: Array, is_negated: Array
) -> None:
    """Mark an unchecked item, and a short question that is then denied: "Check washing? No."."""
    _mark_unchecked_items(text, chunks, sentence_offsets, is_negated)
    flags, document = chunks.flags, 0
    for sentence in range(1, len(sentence_offsets) - 1):
        start, stop = sentence_offsets[sentence], sentence_offsets[sentence + 1]
        while document_offsets[document] < start:
            document += 1
        if start == stop or start == document_offsets[document]:
            continue
        is_alone = flags[start] & flag.CLAUSE_END != 0 or start + 1 == stop
        is_reply = flags[start] & flag.NEGATIVE_REPLY and not flags[start] & flag.COLON
        is_number_sign = start + 1 < stop and flags[start + 1] & flag.VALUE != 0  # "No. 4471"
        if is_alone and is_reply and not is_number_sign and flags[start - 1] & flag.COLON:
            first, is_presupposed = sentence_offsets[sentence - 1], False
            for index in range(first, start):
                is_presupposed |= flags[index] & flag.DEFINITE != 0
                if flags[index] & flag.CLAUSE_END and index + 1 < start:
                    first, is_presupposed = index + 1, False
            end = chunks.ends[start - 1]
            if end > 1 and text[end - 2] | 0x20 == ord("e") and text[end - 1] | 0x20 == ord("d"):
                is_presupposed |= not flags[start - 1] & flag.FINDING  # "SIM swap authorized?"
            is_label = start - first <= _MAX_LABEL_CHUNKS and not is_presupposed
            for index in range(first, start if is_label else first):
                is_negated[index] = True


@subroutine
def _continues_list(flags: Array, comma: int, stop: int) -> bool:
    """Return whether only short items stand between chunk `comma` and an "or"."""
    item_start = comma + 1
    for index in range(item_start, min(stop, item_start + _MAX_LIST_CHUNKS)):
        current = flags[index]
        if current & flag.DISJUNCTION:
            return True
        is_end = current & (flag.CLAUSE_END | flag.COMMA) == flag.CLAUSE_END
        if is_end or current & flag.CLAUSE_OPENER or index - item_start >= _MAX_ITEM_CHUNKS:
            break
        item_start = index + 1 if current & flag.COMMA else item_start
    return False


@subroutine
def _is_label(flags: Array, index: int, clause_start: int, following: int) -> bool:
    """Return whether the negation at `index` is the "no" of "account no 48392017"."""
    follows_label = index > clause_start and flags[index - 1] & flag.LABEL != 0
    return bool(follows_label and following & flag.VALUE != 0)


class TermSources(NamedTuple):
    """The terms of each chunk, by its entry in the table, and those of each sentence's values."""

    entries: Array
    is_negated: Array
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
                row = 2 * sources.entries[index] + group
                for source in range(sources.entry_offsets[row], sources.entry_offsets[row + 1]):
                    if group == 0 and sources.is_negated[index] and count - start < 63:
                        negations[sentence] |= 1 << count - start
                    terms[count] = sources.entry_terms[source]
                    count += 1
        chunk_end = count
        for source in range(sources.value_offsets[sentence], sources.value_offsets[sentence + 1]):
            terms[count], is_new = sources.value_terms[source], True
            for index in range(start, chunk_end):  # A code with letters is also a word.
                is_new &= terms[index] != terms[count]
            count += is_new
        offsets[sentence + 1] = count = min(count, start + MAX_PASSAGE_TOKENS)
