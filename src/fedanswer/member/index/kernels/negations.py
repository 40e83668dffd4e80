"""Marks the chunks that a sentence negates. `forms` marks the labels of a form's fields."""

from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.text import chunks as flag

NEGATION_SCOPE_CHUNKS = 14
_MAX_ITEM_CHUNKS, _MAX_LIST_CHUNKS = 3, 24  # Of the list after a negation.


@kernel
def mark_negations(flags: Array, sentence_offsets: Array, is_negated: Array) -> None:
    """Mark the chunks after a negation in its clause, and the chunks of a dismissed clause."""
    for sentence in range(len(sentence_offsets) - 1):
        clause_start, stop = sentence_offsets[sentence], sentence_offsets[sentence + 1]
        scope_end = 0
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
            if current & flag.COMMA and is_negated[index] and _continues_list(flags, index, stop):
                scope_end = index + 1 + NEGATION_SCOPE_CHUNKS
            elif current & flag.CLAUSE_END:
                clause_start, scope_end = index + 1, 0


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
