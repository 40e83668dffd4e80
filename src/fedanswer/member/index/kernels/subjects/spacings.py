"""`phrase_spacings.create_phrase_lookup` for a plain phrase: one sentence of a few ASCII words."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import cast_address, get_address, get_pointer
from fedanswer.member.index.kernels.libraries import hash_bytes
from fedanswer.member.index.kernels.names.layout import MAX_NAME_WORDS
from fedanswer.member.index.kernels.names.words import (
    find_row,
    get_row_flags,
    hash_letters,
    prefetch_row,
)
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.layout import (
    DIVIDED_PREFIXES,
    MAX_DIVIDED_LETTERS,
    MAX_JOINED_WORDS,
    MAX_RUN_TERMS,
    MAX_SPACINGS,
    MIN_PART_LETTERS,
    MIN_RUN_TERMS,
)
from fedanswer.member.index.kernels.words import hash_folded_word
from fedanswer.member.names import flags as flag
from fedanswer.member.names.table import hash_key_letters
from fedanswer.member.text.chunks import MAX_WORD_DIGITS, list_word_terms
from fedanswer.member.text.lexicon import ABBREVIATIONS

_PREFIX_HASHES = tuple(map(hash_key_letters, DIVIDED_PREFIXES))
# The hash of each abbreviation, its terms, and zeros.
_EXPANSIONS = np.array(
    [
        [hash_key_letters(word), *list_word_terms(word), *[0] * MAX_RUN_TERMS][: MAX_RUN_TERMS + 2]
        for word in sorted(ABBREVIATIONS)
    ],
    np.int64,
)
_CUT_PREFIX = tuple(b"cut")
_ZERO, _NINE = ord("0"), ord("9")


@subroutine
def is_plain_phrase(value: Array, size: int) -> bool:
    """Return whether `value` has only letters, spaces, and either short numbers or , and -."""
    word_count = digit_count = 0
    is_in_word = has_digit = has_punctuation = False
    for index in range(size):
        byte = value[index]
        is_digit, is_mark = _ZERO <= byte <= _NINE, ord(",") <= byte <= ord("-")
        is_word = is_digit or ord("a") <= byte | 0x20 <= ord("z")
        digit_count = digit_count + 1 if is_digit else 0
        if digit_count > MAX_WORD_DIGITS or not (is_word or is_mark or byte == ord(" ")):
            return False
        word_count, is_in_word = word_count + (is_word and not is_in_word), is_word
        has_digit, has_punctuation = has_digit or is_digit, has_punctuation or is_mark
    return word_count <= MAX_NAME_WORDS and not (has_digit and has_punctuation)


@subroutine
def _is_digit(address: int) -> bool:
    return bool(cast_address(address, np.uint8)[0] <= _NINE)


@subroutine
def _count_digits(address: int, length: int) -> int:
    count = 0
    for index in range(length):
        count += _is_digit(address + index)
    return count


@subroutine
def _append_term(run: Struct, term: int) -> None:
    if term and run.count < MAX_RUN_TERMS:
        run.terms[run.count], run.count = term, run.count + 1


@subroutine
def _append_word(workspace: Struct, run: Struct, address: int, length: int) -> None:
    """Append `list_word_terms` of the `length` letters and digits at `address`."""
    if length > MAX_WORD_DIGITS and _count_digits(address, length) == length:
        return
    row = cast_address(
        find_row(workspace.aligner.text.table, hash_letters(address, length)), np.int64
    )
    if not row[0]:
        _append_term(run, hash_folded_word(workspace, cast_address(address, np.uint8), length))
    elif row[1] != flag.SEVERAL_TERMS:
        _append_term(run, row[1])
    else:
        for index in range(len(_EXPANSIONS)):
            for column in range(1, MAX_RUN_TERMS + 1 if _EXPANSIONS[index, 0] == row[0] else 0):
                _append_term(run, _EXPANSIONS[index, column])


@subroutine
def _add_spacing(workspace: Struct, start: int, bounds: tuple[int, int, int, int]) -> Struct:
    """Add the words between the addresses `bounds`, which replace those from word `start` on."""
    state = workspace.spacings
    run, state.run_count = state.runs[state.run_count], state.run_count + 1
    run.start, run.count = start, 0
    for index in range(3):
        if bounds[index] < bounds[index + 1]:
            _append_word(workspace, run, bounds[index], bounds[index + 1] - bounds[index])
    return run


@subroutine
def _is_listed(table: int, start: int, stop: int) -> bool:
    row = find_row(table, hash_letters(start, stop - start))
    return bool(cast_address(row, np.float32)[flag.WORD_SHARE] > 0)


@subroutine
def _is_head(table: int, start: int, stop: int) -> bool:
    if stop - start < MIN_PART_LETTERS:
        return hash_letters(start, stop - start) in _PREFIX_HASHES
    return _is_listed(table, start, stop)


@subroutine
def _divide_word(workspace: Struct, index: int, start: int, stop: int) -> None:
    """Add word `index` as two or three English words, or as its letters and its digits."""
    table, digit_count = workspace.aligner.text.table, _count_digits(start, stop - start)
    if digit_count:
        if digit_count < stop - start:
            run = _add_spacing(workspace, index, (start, start, start, start))
            for end in range(start + 1, stop + 1):
                if end == stop or _is_digit(end) != _is_digit(start):
                    _append_word(workspace, run, start, end - start)
                    start = end
        return
    for middle in range(start + MIN_PART_LETTERS, stop - 1):
        prefetch_row(table, hash_letters(start, middle - start))
        prefetch_row(table, hash_letters(middle, stop - middle))
    is_word = get_row_flags(find_row(table, hash_letters(start, stop - start))) & flag.ENGLISH
    for first in range(start + 1, stop - 1):
        if not _is_head(table, start, first):
            continue
        if _is_listed(table, first, stop):
            _add_spacing(workspace, index, (start, first, stop, stop))
        for second in range(first + 1, first if is_word else stop - 1):
            if _is_head(table, first, second) and _is_listed(table, second, stop):
                _add_spacing(workspace, index, (start, first, second, stop))


@subroutine
def _add_phrase(state: Struct, terms: Array, count: int) -> None:
    """Append `count` terms and a zero to the lookup, unless it has them or they are none."""
    digest = np.int64(hash_bytes(get_address(terms, 0), 8 * count))
    for index in range(state.phrase_count):
        count *= state.digests[index] != digest
    if count:
        state.digests[state.phrase_count], state.phrase_count = digest, state.phrase_count + 1
        for index in range(count + 1):
            state.terms[state.term_count + index] = terms[index] if index < count else 0
        state.term_count += count + 1


@subroutine
def _add_runs(state: Struct, last_run: int, following: Array, following_count: int) -> None:
    """Add the phrases that end with run `last_run` and `following`, after each earlier spacing."""
    terms, depth = get_pointer(state.phrase, 0), 0
    state.path[0] = last_run
    while depth >= 0 and state.remaining_count > 0:
        count = 0
        for level in range(depth, -1, -1):
            run = state.runs[state.path[level]]
            for index in range(run.count):
                terms[count], count = run.terms[index], count + 1
        for index in range(following_count):
            terms[count], count = following[index], count + 1
        start = state.runs[state.path[depth]].start
        if count < MIN_RUN_TERMS and start:
            state.path[depth + 1], depth = state.run_offsets[start - 1], depth + 1
            continue
        _add_phrase(state, terms, min(count, MAX_RUN_TERMS))
        state.remaining_count -= 1
        while depth and (
            state.path[depth] + 1 == state.run_offsets[state.runs[state.path[depth - 1]].start]
        ):
            depth -= 1
        state.path[depth], depth = state.path[depth] + 1, depth or -1


@subroutine
def _hash_cut(state: Struct, left: int, right: int) -> int:
    """Return `sentence_cuts.hash_cut`. Its key is written backwards."""
    key, start = state.key, len(state.key)
    for term in (right, left):
        number = np.uint64(term)
        while number:
            start -= 1
            key[start], number = np.uint64(_ZERO) + number % np.uint64(10), number // np.uint64(10)
        key[start - 1], start = ord(":"), start - 1
    start -= len(_CUT_PREFIX)
    for index in range(len(_CUT_PREFIX)):
        key[start + index] = _CUT_PREFIX[index]
    digest = hash_bytes(get_address(get_pointer(key, 0), start), len(key) - start)
    return max(int(np.int64(digest >> np.uint64(1))), 1)


@subroutine
def write_spacings(workspace: Struct) -> int:
    """Write the phrases of `aligner.text` to `workspace.spacings.terms`, and return their size."""
    state, text = workspace.spacings, workspace.aligner.text
    state.term_count = state.phrase_count = count = 0
    own_terms, run = get_pointer(state.own_terms, 0), state.runs[0]
    for index in range(text.count):
        prefetch_row(text.table, hash_letters(text.words[index].address, text.words[index].length))
    for index in range(text.count):
        run.count = 0
        _append_word(workspace, run, text.words[index].address, text.words[index].length)
        for position in range(run.count):
            own_terms[count], count = run.terms[position], count + 1
        state.own_stops[index] = count
    if not count:
        return 0
    _add_phrase(state, own_terms, count)
    first, last, run.count = text.words[0], text.words[text.count - 1], 0
    _append_word(workspace, run, first.address, last.address + last.length - first.address)
    _add_phrase(state, get_pointer(run.terms, 0), run.count)
    for index in range(1, count):
        run.terms[0] = _hash_cut(state, own_terms[index - 1], own_terms[index])
        _add_phrase(state, get_pointer(run.terms, 0), 1)
    state.remaining_count, state.run_count = MAX_SPACINGS - (count - 1), 0
    for index in range(text.count):
        word, state.run_offsets[index] = text.words[index], state.run_count
        stop = word.address + word.length
        _add_spacing(workspace, index, (word.address, stop, stop, stop))
        for start in range(max(index + 1 - MAX_JOINED_WORDS, 0), index):
            _add_spacing(workspace, start, (text.words[start].address, stop, stop, stop))
        if word.length <= MAX_DIVIDED_LETTERS:
            _divide_word(workspace, index, word.address, stop)
        following = get_pointer(own_terms, state.own_stops[index])
        for number in range(state.run_offsets[index] + 1, state.run_count):
            _add_runs(state, number, following, min(count - state.own_stops[index], MAX_RUN_TERMS))
        if state.remaining_count <= 0:
            break
    return int(state.term_count)
