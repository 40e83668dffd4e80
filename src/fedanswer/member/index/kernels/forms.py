"""Marks a field's label as negated unless its value affirms it (journal/doubt-lowers-a-grade.md).

A *cell* is a run of chunks that ends at punctuation, a divider, a tab, a line break or a box. It is
a label if a colon or question mark ends it, or if it has a box.
"""

from fedanswer.member.index.kernels.analysis import Chunks
from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.kernels.negations import NEGATION_SCOPE_CHUNKS
from fedanswer.member.text import chunks as flag

_MAX_LABEL_CHUNKS = 4  # A longer cell is prose, unless its value denies it.
_MIN_STATEMENT_WORDS = 2  # A value of this many words states a fact, and so affirms its label.
_AFFIRMED, _UNSTATED, _DENIED = range(3)
_BOX = flag.EMPTY_BOX | flag.MARKED_BOX


@subroutine
def _skip_dividers(flags: Array, index: int, stop: int) -> int:
    while index < stop and flags[index] & flag.DIVIDER:
        index += 1
    return index


@subroutine
def _find_cell_end(text: Array, chunks: Chunks, start: int, stop: int) -> int:
    for index in range(start + 1, stop):
        previous, current = chunks.flags[index - 1], chunks.flags[index]
        # The "]" of "[ ]" is a divider, and so is the empty chunk of "Kiting : No".
        is_divided = current & (flag.DIVIDER | flag.COLON) == flag.DIVIDER and not previous & _BOX
        is_divided |= current & _BOX != 0
        if is_divided or previous & flag.CLAUSE_END or text[chunks.starts[index] - 1] < ord(" "):
            return index
    return stop


@subroutine
def _classify_value(text: Array, chunks: Chunks, start: int, stop: int) -> int:
    """Return _AFFIRMED, _UNSTATED or _DENIED for the chunks from `start` to the next label."""
    flags, combined, word_count, end = chunks.flags, 0, 0, start
    while end < min(stop, start + NEGATION_SCOPE_CHUNKS) and not flags[end] & flag.COLON:
        combined |= flags[end]
        word_count += -1 if flags[end] & flag.NEGATION else not flags[end] & flag.DIVIDER
        end += 1
    if end == start or combined & _BOX:
        step = 1 if combined and flags[start] & _BOX else -1
        for index in range(start, end):
            if flags[index] & flag.MARKED_BOX:  # Its option decides: "Yes [ ] No [x]".
                is_denied = (
                    start <= index + step < end and flags[index + step] & flag.NEGATIVE_REPLY
                )
                return _DENIED if is_denied else _AFFIRMED
        return _UNSTATED
    if flags[start] & flag.RULE and start + 1 < end and flags[start + 1] & flag.OUT:
        return _DENIED
    if flags[start] & flag.NEGATIVE_REPLY:
        precedes_label = end < stop and flags[end] & flag.COLON != 0
        is_number_sign = start + 1 < len(flags) and flags[start + 1] & flag.VALUE != 0  # "No. 4471"
        if precedes_label or _find_cell_end(text, chunks, start, stop) == start + 1:
            return _AFFIRMED if is_number_sign and _has_period(text, chunks, start) else _DENIED
    is_stated = flags[start] & (flag.POSITIVE_REPLY | flag.FINDING) or combined & flag.VALUE
    return _AFFIRMED if is_stated or word_count >= _MIN_STATEMENT_WORDS else _UNSTATED


@subroutine
def _has_period(text: Array, chunks: Chunks, index: int) -> bool:
    return bool(chunks.flags[index] & flag.CLAUSE_END and text[chunks.ends[index]] == ord("."))


@subroutine
def _is_presupposed(text: Array, chunks: Chunks, start: int, end: int) -> bool:
    """Return whether a label asks for a detail: "Was the theft online?", "Theft reported?"."""
    for index in range(start, end):
        if chunks.flags[index] & flag.DEFINITE:
            return True
    last = chunks.ends[end - 1]
    is_participle = last > 1 and text[last - 2] | 32 == ord("e") and text[last - 1] | 32 == ord("d")
    return bool(is_participle and not chunks.flags[end - 1] & flag.FINDING)


@subroutine
def _do_boxes_lead(flags: Array, first: int, stop: int) -> bool:
    """Return whether a sentence's boxes precede their labels, unlike those of "Kiting [ ]"."""
    first, last = _skip_dividers(flags, first, stop), stop - 1
    while last > first and flags[last] & flag.DIVIDER:
        last -= 1
    return bool(first >= stop or flags[first] & _BOX or not flags[last] & _BOX)


@subroutine
def _mark_range(is_negated: Array, start: int, stop: int) -> None:
    for index in range(start, stop):
        is_negated[index] = True


@subroutine
def _is_label_unaffirmed(
    text: Array, chunks: Chunks, cell: tuple[int, int], stop: int, next_stop: int
) -> bool:
    """`cell` has a colon or question mark. If it ends its sentence, the next one has its value."""
    (start, end), flags = cell, chunks.flags
    is_question = text[chunks.ends[end - 1]] == ord("?")
    first = _skip_dividers(flags, end, next_stop)
    stop = stop if first < stop else next_stop
    first += is_question and first < stop and flags[first] & flag.COLON != 0  # A speaker.
    if is_question and first == stop:  # A question without a reply is no field.
        return False
    value = _classify_value(text, chunks, first, stop)
    if value == _AFFIRMED or (value == _DENIED and not is_question):
        return value == _DENIED
    return end - start <= _MAX_LABEL_CHUNKS and not _is_presupposed(text, chunks, start, end)


@subroutine
def _mark_sentence(
    text: Array, chunks: Chunks, first: int, stop: int, next_stop: int, is_negated: Array
) -> None:
    flags, do_boxes_lead = chunks.flags, _do_boxes_lead(chunks.flags, first, stop)
    start = _skip_dividers(flags, first, stop)
    while start < stop:
        end = _find_cell_end(text, chunks, start, stop)
        following, last = _skip_dividers(flags, end, stop), flags[end - 1]
        box = flags[start] if do_boxes_lead else flags[following] if following < stop else 0
        if last & flag.COLON:
            # Nothing shows where the last label of "Type: SIM swap Suspect: N/A" starts.
            is_value = start > first and flags[start - 1] & flag.COLON != 0
            is_value &= text[chunks.ends[end - 1]] == ord(":") and text[
                chunks.starts[start] - 1
            ] == ord(" ")
            cell = max(end - (1 if is_value else NEGATION_SCOPE_CHUNKS), start), end
            if _is_label_unaffirmed(text, chunks, cell, stop, next_stop):
                _mark_range(is_negated, cell[0], end)
        elif box & _BOX:
            if box & flag.EMPTY_BOX and do_boxes_lead:
                _mark_range(is_negated, start, min(start + 2 + _MAX_LABEL_CHUNKS, end))
            elif box & flag.EMPTY_BOX and not last & flag.NEGATIVE_REPLY:  # "Kiting No [ ]"
                _mark_range(is_negated, max(end - _MAX_LABEL_CHUNKS, start), end)
        elif not last & flag.CLAUSE_END and (start == first or flags[start - 1] & flag.CLAUSE_END):
            is_short = end - start <= _MAX_LABEL_CHUNKS  # "Check washing - no"
            if is_short and _classify_value(text, chunks, following, stop) == _DENIED:
                _mark_range(is_negated, start, end)
        start = following


@kernel
def mark_unaffirmed_labels(
    text: Array, chunks: Chunks, sentence_offsets: Array, document_offsets: Array, is_negated: Array
) -> None:
    """Mark the labels of "Kiting: N/A", "[ ] Kiting" and "Kiting? No." in `is_negated`."""
    document = 0
    for sentence in range(len(sentence_offsets) - 1):
        first, stop, combined = sentence_offsets[sentence], sentence_offsets[sentence + 1], 0
        while document_offsets[document] < stop:
            document += 1
        for index in range(first, stop):
            combined |= chunks.flags[index]
        if combined & (flag.COLON | flag.NEGATIVE_REPLY | _BOX):
            next_stop = sentence_offsets[sentence + 1 + (stop < document_offsets[document])]
            _mark_sentence(text, chunks, first, stop, next_stop, is_negated)
