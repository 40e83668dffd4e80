"""Builds a segment's name dictionary, which leads from a word to the mentions that have it.

A *code* is a word's key, its length and its signature. The keys of a word are its
sound, its first letters and its last letters, and most variants of it share one of them. Each code
has a range of *entries*: the term of a mention, and the signature of a nearby word in it.
They are ordered by the class of that word's first letter, and then newest first.
"""

from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.dictionary import find_term_slot, get_first_slot
from fedanswer.member.index.kernels.intrinsics import copy_bytes, find_lowest_bit, get_pointer
from fedanswer.member.index.kernels.layout import ABSENT, FREQUENCY_BITS, MIN_DAY
from fedanswer.member.index.kernels.names.alignment import INNER_WORD
from fedanswer.member.index.kernels.names.mentions import Mentions
from fedanswer.member.index.kernels.names.spellings import describe_sound
from fedanswer.member.index.kernels.names.words import (
    INITIAL_MASK,
    SIGNATURE_BITS,
    hash_letters,
    read_words,
)
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.names import flags as flag

SOUND_KEY, PREFIX_KEY, SUFFIX_KEY = range(3)
KEY_COUNT = 3
LENGTH_MASK = 15
KEY_SHIFT, KEY_BITS = SIGNATURE_BITS + 4, 23
MIN_AFFIX_LETTERS, MAX_AFFIX_LETTERS = 3, 4

_MAX_PARTNER_DISTANCE = 3


@subroutine
def get_affix_length(length: int) -> int:
    """Return the letters in each affix of a word of `length`, or 0 if it has only a sound key."""
    if length <= MIN_AFFIX_LETTERS:
        return 0
    return MIN_AFFIX_LETTERS if length <= 2 * MIN_AFFIX_LETTERS else MAX_AFFIX_LETTERS


@subroutine
def compute_code(word: Struct, key_kind: int, affix_length: int) -> int:
    """Return a code of `word`."""
    if key_kind == SOUND_KEY:
        describe_sound(word)
        key = word.sound_prefix
    else:
        offset = word.length - affix_length if key_kind == SUFFIX_KEY else 0
        key = hash_letters(word.address + offset, affix_length) - key_kind
    code = get_first_slot(key, 1 << KEY_BITS) << KEY_SHIFT
    return int(code | min(word.length, LENGTH_MASK) << SIGNATURE_BITS | word.signature)


@subroutine
def get_last_day(postings: Array, start: int, stop: int, days: Array) -> int:
    """Return the greatest of `days` in a range of `postings`."""
    day = MIN_DAY
    for position in range(start, stop):
        day = max(day, days[postings[position] >> FREQUENCY_BITS])
    return day


@kernel
def fill_last_days(
    terms: Array, offsets: Array, postings: Array, days: Array, output: Array
) -> None:
    """Write the `get_last_day` of each of `terms`."""
    for index, term in enumerate(terms):
        output[index] = get_last_day(
            get_pointer(postings, 0), offsets[term], offsets[term + 1], get_pointer(days, 0)
        )


@kernel
def copy_texts(
    mentions: Mentions, slots: Array, hashes: Array, sources: Array, offsets: Array, texts: Array
) -> None:
    """Fill the `offsets` and `texts` of the terms `hashes`. `sources` starts as all ABSENT."""
    bounds = mentions.text_offsets
    for row in range(len(mentions.terms)):
        if bounds[row] < bounds[row + 1]:
            term = slots[find_term_slot(slots, len(slots), hashes, mentions.terms[row])]
            if term != ABSENT:
                sources[term] = row
    for term, row in enumerate(sources):
        size = 0 if row == ABSENT else bounds[row + 1] - bounds[row]
        copy_bytes(
            get_pointer(texts, offsets[term]), get_pointer(mentions.texts, bounds[row]), size
        )
        offsets[term + 1] = offsets[term] + size


@subroutine
def _write_partners(text: Struct, index: int, entries: Array) -> int:
    """Write the signatures of the words near word `index`, and return their count."""
    word, count = text.words[index], 0
    for step in range(-1, 2, 2):
        position, distance = index + step, 0
        while 0 <= position < text.count and distance < _MAX_PARTNER_DISTANCE:
            other = text.words[position]
            is_prose = distance > 0 and word.flags & other.flags & flag.NON_NAME != 0
            is_rarer = word.length == 1 < other.length and not other.flags & flag.FUNCTION_WORD
            if not (is_prose or is_rarer or other.flags & flag.CONNECTOR):
                entries[count], count = other.signature, count + 1
            is_initial = other.length == 1 < word.length  # "Jose L & Ana M Munoz"
            distance += not (other.flags & INNER_WORD or is_initial)
            position += step
    if not count and word.length > 1:
        entries[0], count = 0, 1
    return count


@kernel
def list_entries(
    offsets: Array, texts: Array, terms: Array, words: Array, entries: Array, aligners: Array
) -> tuple[int, int, int]:
    """Fill `entries`, and a row of `words` with each word's codes or zeros and its entry count.

    Stop before `entries` or the equally long `words` can overflow, and return the numbers of
    `terms`, words and entries.
    """
    text, word_count, entry_count = aligners[0].text, 0, 0
    for term_count, term in enumerate(terms):
        read_words(text, get_pointer(texts, 0), offsets[term], offsets[term + 1])
        if entry_count + text.count * (text.count - 1) + 1 > len(entries):
            return term_count, word_count, entry_count
        for index in range(text.count):
            word = text.words[index]
            if word.flags & (flag.FUNCTION_WORD | flag.FREQUENT_LEGAL_FORM):
                continue
            count = _write_partners(text, index, get_pointer(entries, entry_count))
            for row in range(entry_count, entry_count + count):
                entries[row] |= term << SIGNATURE_BITS
            affix_length = get_affix_length(word.length)
            for key_kind in range(KEY_COUNT):
                has_key = key_kind == SOUND_KEY or affix_length > 0
                words[word_count, key_kind] = (
                    compute_code(word, key_kind, affix_length) if has_key else 0
                )
            words[word_count, KEY_COUNT] = count
            word_count, entry_count = word_count + (count > 0), entry_count + count
    return len(terms), word_count, entry_count


@kernel
def group_entries(
    groups: Array, counts: Array, entries: Array, cursors: Array, output: Array
) -> None:
    """Copy the next `counts[i]` of `entries` to `output`, at the cursor of `groups[i]`."""
    position = 0
    for row, group in enumerate(groups):
        for _ in range(counts[row]):
            output[cursors[group]], position = entries[position], position + 1
            cursors[group] += 1


@kernel
def sort_entries(bounds: Array, entries: Array, cursors: Array, output: Array) -> None:
    """Copy each range of `entries` to `output`, stably sorted by initial. `cursors` is scratch."""
    for group in range(len(bounds) - 1):
        start, initials = bounds[group], 0
        for position in range(start, bounds[group + 1]):
            initial = entries[position] & INITIAL_MASK
            cursors[initial] = cursors[initial] * (initials >> initial & 1) + 1
            initials |= 1 << initial
        while initials:
            initial, initials = find_lowest_bit(initials), initials & initials - 1
            cursors[initial], start = start, start + cursors[initial]
        for position in range(bounds[group], bounds[group + 1]):
            initial = entries[position] & INITIAL_MASK
            output[cursors[initial]] = entries[position]
            cursors[initial] += 1
