"""Sentence boundaries, and the removal of sentences that are filing statements."""

import numpy as np

from fedanswer.common.protocol.search import PASSAGE_TEXT_BYTES
from fedanswer.member.text import records
from fedanswer.member.text.chunk_cache import Indices
from fedanswer.member.text.chunks import Chunks, Mask
from fedanswer.member.text.filing import find_filing_mentions

MIN_WRAPPED_LINE_BYTES = 45
NEGATION_SCOPE_WORDS = 14
FILING_CONTEXT_WORDS = 12
# Text without sentence punctuation loses this many words on each side of a filing mention.
FILING_STATEMENT_WORDS = 20
MAX_PUNCTUATED_SENTENCE_WORDS = 120


def split_sentences(chunks: Chunks, continues_run: Mask) -> tuple[Indices, Mask]:
    """Return the chunk offsets of all sentences, and for each whether it is a filing statement.

    No sentence exceeds PASSAGE_TEXT_BYTES, trailing whitespace aside. `continues_run` marks the
    chunks that may belong to the same identifier as their predecessor.
    """
    is_start = np.append(_find_sentence_starts(chunks), True)
    is_dropped = _find_filing_statements(chunks, np.flatnonzero(is_start))
    is_start[1:-1] |= is_dropped[1:] != is_dropped[:-1]
    offsets = np.flatnonzero(is_start)
    sizes = chunks.ends[offsets[1:] - 1] - chunks.starts[offsets[:-1]]
    for index in np.flatnonzero(sizes > PASSAGE_TEXT_BYTES):
        is_start[_divide_sentence(chunks, continues_run, offsets[index], offsets[index + 1])] = True
    offsets = np.flatnonzero(is_start)
    return offsets, is_dropped[offsets[:-1]]


def _find_sentence_starts(chunks: Chunks) -> Mask:
    headers = chunks.headers
    is_start = np.zeros(len(headers), np.bool_)
    is_start[1:] = chunks.has_flag(records.TERMINATOR)[:-1]
    is_start[1:] |= chunks.has_flag(records.ABBREVIATION)[:-1] & chunks.has_flag(records.OPENER)[1:]
    is_start[chunks.field_offsets[chunks.field_offsets < len(headers)]] = True

    # A single newline may be a hard wrap, so it needs other evidence to end a sentence.
    newlines = np.flatnonzero(np.frombuffer(chunks.searchable, np.uint8) == ord("\n"))
    lines, newline_counts = np.unique(np.searchsorted(chunks.starts, newlines), return_counts=True)
    lines, newline_counts = lines[lines < len(headers)], newline_counts[lines < len(headers)]
    field_lasts = chunks.field_offsets[chunks.fields[lines] + 1] - 1
    first, second = headers[lines], headers[np.minimum(lines + 1, field_lasts)]
    opens = (first & (records.OPENER | records.LINE_LABEL) != 0) | (
        (first & records.CAPITALIZED != 0) & (second & records.LINE_LABEL != 0)
    )
    line_starts = np.append(0, lines)[:-1]
    is_short = chunks.ends[lines - 1] - chunks.starts[line_starts] < MIN_WRAPPED_LINE_BYTES
    continues_name = headers[lines - 1] & first & records.PROPER != 0
    opens |= is_short & (first & records.CAPITALIZED != 0) & ~continues_name
    incomplete = records.STOP_WORD | records.NEGATION | records.CLAUSE_END | records.LINE_LABEL
    is_complete = (headers[lines - 1] & incomplete == 0) | (first & records.LINE_LABEL != 0)
    is_start[lines[(newline_counts > 1) | (opens & is_complete)]] = True
    return is_start


def _find_filing_statements(chunks: Chunks, offsets: Indices) -> Mask:
    """Return for each chunk whether it is part of a filing statement."""
    is_dropped = np.zeros(len(chunks.headers), np.bool_)
    is_trigger = chunks.has_flag(records.FILING_TRIGGER)
    initials = np.frombuffer(chunks.searchable, np.uint8)[chunks.starts] | 0x20  # In lower case.
    is_trigger |= (initials == ord("r")) & (chunks.ends - chunks.starts <= 2)  # "S A R"
    triggers = np.flatnonzero(is_trigger)
    windows = chunks.get_windows(triggers, FILING_CONTEXT_WORDS, FILING_CONTEXT_WORDS)
    byte_offsets = []
    for start, end in chunks.get_spans(*windows):
        text = chunks.searchable[start:end].decode()
        previous = 0
        for span in find_filing_mentions(text):
            for offset in (span[0], span[1] - 1):
                start += len(text[previous:offset].encode())
                byte_offsets.append(start)
                previous = offset
    mentions = np.searchsorted(chunks.starts, np.array(byte_offsets, np.int64), "right") - 1
    sentences = np.searchsorted(offsets, mentions, "right") - 1
    firsts, ends = offsets[sentences[0::2]], offsets[sentences[1::2] + 1]
    radii = np.where(ends - firsts > MAX_PUNCTUATED_SENTENCE_WORDS, FILING_STATEMENT_WORDS, ends)
    firsts = np.maximum(firsts, mentions[0::2] - radii)
    ends = np.minimum(ends, mentions[1::2] + radii + 1)
    for first, end in zip(firsts.tolist(), ends.tolist(), strict=True):
        is_dropped[first:end] = True
    return is_dropped


def _divide_sentence(chunks: Chunks, continues_run: Mask, first: int, end: int) -> list[int]:
    """Return the chunks before which to cut the oversized sentence of chunks `first:end`.

    In descending priority, a cut avoids an identifier, avoids the scope of a negation, follows a
    comma, and is next to a function word, where it cannot divide a name.
    """
    headers, starts, ends = (a[first:end] for a in (chunks.headers, chunks.starts, chunks.ends))
    previous = np.append(0, headers[:-1])
    negations = np.convolve(previous & records.NEGATION, np.ones(NEGATION_SCOPE_WORDS, np.int64))
    scores = (
        -32 * continues_run[first:end]
        - 16 * (negations[: len(headers)] > 0)
        + 8 * (previous & records.CLAUSE_END != 0)
        - 9 * (previous & headers & records.CAPITALIZED != 0)
        + 2 * (headers & records.FUNCTION_WORD != 0)
        + 1 * ((previous ^ headers) & records.FUNCTION_WORD != 0)
    )
    cuts, cut = [], 0
    max_bytes = PASSAGE_TEXT_BYTES - 4  # Trailing whitespace must fit too.
    while (limit := int(ends.searchsorted(starts[cut] + max_bytes, "right"))) < len(ends):
        earliest = cut + (limit - cut) // 3
        cut = limit - int(scores[limit:earliest:-1].argmax())
        cuts.append(first + cut)
    return cuts
