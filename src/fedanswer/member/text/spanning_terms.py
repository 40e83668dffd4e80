"""Auxiliary terms that span several chunks: dictated values, and names with a gap.

Array operations on the chunks' flags select a few spans, and only those are read as text. Each
function returns terms, and for each term a chunk of its sentence.
"""

import re
from collections.abc import Callable, Iterable, Iterator

import numpy as np

from fedanswer.member.text import records
from fedanswer.member.text.chunk_cache import Indices, Values
from fedanswer.member.text.chunks import Chunks, Mask
from fedanswer.member.text.dictation import parse_quantity, transcribe_groups
from fedanswer.member.text.lexicon import COMPOUNDS
from fedanswer.member.text.normalization import (
    NAME_FIELDS,
    join_spelled_addresses,
    normalize_text,
    parse_name_fields,
)
from fedanswer.member.text.terms import (
    AUXILIARY_BIT,
    combine_name_terms,
    get_indexed_keys,
    get_ordinary_name_keys,
    hash_key,
    hash_word,
)
from fedanswer.member.text.tokens import Token, scan_tokens

MIN_DICTATED_DIGITS = 7

_INITIALS = re.compile(rb"\W?(?:\w\s+&\s+\w|[a-z]\s+and\s+[a-z])", re.IGNORECASE)
_DICTATION_LINK = re.compile(rb" (?:((?<!\d )as in|(?<=\b[A-Z] )for) \w+|and then(?= ))")


def list_spanning_terms(
    chunks: Chunks, sentence_offsets: Indices, dictations: tuple[Indices, Indices]
) -> list[tuple[Values, Indices]]:
    """Return the terms of each kind, with their chunks."""
    is_last = _mark_sentence_ends(sentence_offsets)
    separators = np.flatnonzero(chunks.has_flag(records.ADDRESS_SEPARATOR))
    sentences = np.unique(np.searchsorted(sentence_offsets, separators, "right"))
    addresses = sentence_offsets[sentences - 1], sentence_offsets[sentences] - 1
    fields = np.flatnonzero(chunks.has_flag(records.NAME_FIELD))
    fields = fields[:-1][(np.diff(fields) <= 6) & (np.diff(chunks.fields[fields]) == 0)]
    is_part = chunks.has_flag(records.COMPOUND_PART)
    compounds = np.flatnonzero(is_part[:-1] & is_part[1:] & ~is_last[:-1])
    return [
        _analyze_spans(chunks, compounds, compounds + 1, _hash_compound),
        _analyze_spans(chunks, *addresses, _hash_spelled_addresses),
        _analyze_spans(chunks, *dictations, _hash_dictation),
        _analyze_spans(chunks, *_find_name_pairs(chunks, is_last), _hash_name_pairs),
        _analyze_spans(chunks, *chunks.get_windows(fields, 1, 9), _hash_name_fields),
        _analyze_middle_names(chunks, is_last),
        _analyze_spaced_initials(chunks),
    ]


def _mark_sentence_ends(sentence_offsets: Indices) -> Mask:
    is_last = np.zeros(sentence_offsets[-1], np.bool_)
    is_last[sentence_offsets[1:] - 1] = True
    return is_last


def _analyze_spans(
    chunks: Chunks, firsts: Indices, lasts: Indices, hash_text: Callable[[str], Iterable[int]]
) -> tuple[Values, Indices]:
    terms, term_chunks = [], []
    for first, (start, end) in zip(firsts.tolist(), chunks.get_spans(firsts, lasts), strict=True):
        for term in hash_text(normalize_text(chunks.searchable[start:end].decode())):
            terms.append(term | AUXILIARY_BIT)
            term_chunks.append(first)
    return np.array(terms, np.uint64), np.array(term_chunks, np.int64)


def _hash_tokens(text: str, tokens: list[Token]) -> Iterator[int]:
    positional, auxiliary = get_indexed_keys(text, tokens)
    return (hash_key(key) for key in positional + auxiliary if len(key) > 3)


def _hash_spelled_addresses(text: str) -> Iterator[int]:
    text = join_spelled_addresses(text)
    return _hash_tokens(text, [t for t in scan_tokens(text) if t.kind in ("email", "url", "ip")])


def _hash_compound(text: str) -> list[int]:
    key = "".join(filter(str.isalpha, text.lower()))
    return [hash_key(key)] if key in COMPOUNDS else []


def _hash_dictation(text: str) -> Iterator[int]:
    text = f"{' '.join(transcribe_groups(text))}; {parse_quantity(text)}"
    return _hash_tokens(text, scan_tokens(text))


def _mark_dictation_words(chunks: Chunks, is_last: Mask) -> Mask:
    """Return for each chunk whether it is like "double", or in "K as in kilo" or "12 and then"."""
    is_word = chunks.has_flag(records.DICTATION_WORD)
    may_start = (chunks.ends - chunks.starts <= 2) & ~chunks.has_flag(records.STOP_WORD)
    may_start |= chunks.has_flag(records.DIGIT_COUNT)
    starts = np.flatnonzero((may_start & ~is_last)[:-1] & chunks.has_flag(records.STOP_WORD)[1:])
    for index, offset in zip(starts.tolist(), chunks.ends[starts].tolist(), strict=True):
        if match := _DICTATION_LINK.match(chunks.searchable, offset):
            is_word[index + (not match[1]) : index + 1 + match[0].count(b" ")] = True
    return is_word


def find_dictations(
    chunks: Chunks, continues_run: Mask, sentence_offsets: Indices
) -> tuple[Indices, Indices]:
    """Return the chunk ranges of numbers that commas or words such as "double" interrupt."""
    is_last = _mark_sentence_ends(sentence_offsets)
    is_word = _mark_dictation_words(chunks, is_last)
    members = np.flatnonzero(is_word | chunks.has_flag(records.DIGIT_COUNT))
    headers, is_word = chunks.headers[members], is_word[members]
    digit_counts = headers & records.DIGIT_COUNT
    is_group = (digit_counts <= 4) | is_word
    is_scale = headers & records.SCALE_WORD != 0
    # A transcript writes a pause as an ellipsis, or between two digit words as a period.
    is_digit_word = (digit_counts == 1) & (chunks.ends[members] - chunks.starts[members] > 2)
    is_pause = np.frombuffer(chunks.searchable, np.uint8)[chunks.ends[members[:-1]] - 2] == ord(".")
    is_pause |= is_digit_word[1:] & is_digit_word[:-1]
    is_pause &= np.diff(chunks.fields[members]) == 0
    is_linked = np.zeros(len(members) + 1, np.bool_)
    is_linked[1:-1] = (
        (np.diff(members) <= 1 + is_scale[:-1])  # "hundred and five"
        & (is_pause | ~(is_last[members[:-1]] | is_last[members[1:] - 1]))
        & (is_word[1:] | (headers[1:] & records.JOINS_LEFT != 0))
        & (is_word[1:] | is_word[:-1] | (is_group[1:] & is_group[:-1]))
    )
    firsts, lasts = np.flatnonzero(~is_linked[:-1]), np.flatnonzero(~is_linked[1:])
    weights = np.add.reduceat(digit_counts + 2 * is_word + 4 * is_scale, firsts)
    is_interrupted = np.logical_or.reduceat(
        is_linked[:-1] & (is_word | ~continues_run[members]), firsts
    )
    is_selected = is_interrupted & (weights >= MIN_DICTATED_DIGITS)
    return members[firsts[is_selected]], members[lasts[is_selected]]


def _find_name_pairs(chunks: Chunks, is_last: Mask) -> tuple[Indices, Indices]:
    """Return the chunk ranges that may hold a name of ordinary words."""
    names = np.flatnonzero(chunks.has_flag(records.ORDINARY_NAME))
    lefts, rights = names[:-1], names[1:]
    has_initial = (rights - lefts == 2) & (chunks.ends[lefts + 1] - chunks.starts[lefts + 1] <= 2)
    has_initial &= chunks.headers[lefts + 1] & records.STOP_WORD == 0
    is_pair = ((rights - lefts == 1) | has_initial) & ~(is_last[lefts] | is_last[rights - 1])
    is_pair &= (chunks.headers[lefts] | chunks.headers[rights]) & records.ORDINARY_GIVEN_NAME != 0
    return lefts[is_pair], rights[is_pair]


def _hash_name_pairs(text: str) -> Iterator[int]:
    return map(hash_key, get_ordinary_name_keys(text, scan_tokens(text)))


def _hash_name_fields(text: str) -> Iterator[int]:
    for match in NAME_FIELDS.finditer(text):
        given, family = (scan_tokens(part)[0].parts for part in parse_name_fields(match))
        yield combine_name_terms(hash_key(given[-1]), hash_key(family[0]))


def _analyze_middle_names(chunks: Chunks, is_last: Mask) -> tuple[Values, Indices]:
    """Return the terms by which "Jose Munoz" finds "Jose Luis Munoz" and "Munoz Jr, Jose"."""
    is_given = chunks.has_flag(records.GIVEN_NAME) & ~is_last
    firsts = np.flatnonzero(is_given[:-1] & is_given[1:])
    suffixes = np.flatnonzero(chunks.has_flag(records.NAME_SUFFIX))
    suffixes = suffixes[~(is_last[suffixes] | is_last[suffixes - 1])]
    couples = np.flatnonzero(is_given[:-2] & is_given[2:])  # "Jose and Ana Munoz"
    couples = couples[
        (chunks.headers[couples + 1] & records.STOP_WORD != 0)
        & ~is_given[couples - 1]
        & ~is_last[couples + 1]
    ]
    conjunctions = [
        chunks.searchable[a:b].lower() for a, b in chunks.get_spans(couples + 1, couples + 1)
    ]
    couples = couples[np.array([word in (b"and", b"or", b"&") for word in conjunctions], np.bool_)]
    givens = np.concatenate([firsts, suffixes + 1, couples])
    families = np.concatenate([firsts + 2, suffixes - 1, couples + 3])
    is_needed = np.zeros_like(is_given)
    is_needed[givens] = is_needed[families] = True
    indices = np.flatnonzero(is_needed[chunks.term_chunks] & (chunks.terms & AUXILIARY_BIT == 0))
    pairs = list(
        zip(chunks.term_chunks[indices].tolist(), chunks.terms[indices].tolist(), strict=True)
    )
    last_terms, first_terms = dict(pairs), dict(reversed(pairs))
    combined = [
        combine_name_terms(last_terms.get(given, 0), first_terms.get(family, 0))
        for given, family in zip(givens.tolist(), families.tolist(), strict=True)
    ]
    return np.array(combined, np.uint64) | np.uint64(AUXILIARY_BIT), givens


def _analyze_spaced_initials(chunks: Chunks) -> tuple[Values, Indices]:
    """Return the term of "J&K" for each "J & K" or "J and K", and its middle chunk."""
    lengths = chunks.ends - chunks.starts
    middles = np.flatnonzero((lengths[2:] == 1) & (lengths[:-2] <= 2) & (lengths[1:-1] <= 3)) + 1
    data = np.frombuffer(chunks.searchable, np.uint8)
    middles = middles[np.isin(data[chunks.ends[middles] - 1], list(b"&dD"))]
    middles = middles[chunks.fields[middles - 1] == chunks.fields[middles + 1]]
    spans = chunks.get_spans(middles - 1, middles + 1)
    middles = middles[
        np.array([bool(_INITIALS.fullmatch(chunks.searchable, *span)) for span in spans], np.bool_)
    ]
    letters = data[chunks.ends[middles[:, None] + [-1, 1]] - 1]
    return np.array([hash_word(pair.tobytes().decode()) for pair in letters], np.uint64), middles
