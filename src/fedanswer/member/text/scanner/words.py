"""Divides the text into words, and finds them and their phrases in the dictionary."""

from fedanswer.member.native.hash_table import Entry, extend_key, find_slot
from fedanswer.member.text import layout
from fedanswer.member.text.layout import Workspace
from fedanswer.member.text.scanner.characters import (
    is_alphanumeric,
    is_digit,
    is_letter,
    is_lower,
    is_upper,
    skip_digits,
    skip_letters,
)

SLOT_COUNT = 1 << 13
_SPACE = ord(" ")
_MIN_ATTACHED_DIGITS = 3  # A label may touch its number, as in "SSN536228174".


def find_entry(scan: Workspace, key: int) -> Entry:
    """Return the entry of `key`, or else the empty slot in which it would be."""
    return find_slot(scan.dictionary, SLOT_COUNT, key)


def find_word_entry(scan: Workspace, start: int, end: int) -> Entry:
    key = 0
    for index in range(start, end):
        key = extend_key(key, scan.text[index])
    return find_entry(scan, key)


def match_word(scan: Workspace, start: int, flags: int) -> int:
    """Match all the letters at `start`, if they are a word with one of `flags`."""
    end = skip_letters(scan.text, start)
    return end if end > start and find_word_entry(scan, start, end).flags & flags else 0


def find_word(scan: Workspace, offset: int) -> int:
    """Return the index of the first word that ends after `offset`."""
    low, high = 0, scan.word_count
    while low < high:
        middle = (low + high) >> 1
        if scan.words[middle].end <= offset:
            low = middle + 1
        else:
            high = middle
    return low


def count_labels(scan: Workspace, offset: int) -> int:
    """Return the number of labels that end at or before `offset`."""
    return scan.words[find_word(scan, offset)].label_count


def split_words(scan: Workspace) -> None:
    """Fill `scan.words`, and append an empty word at the end of the text."""
    text, length, count, end = scan.text, scan.length, 0, 0
    while end < length:
        start, key, flags = end, 0, 0
        if is_letter(text[end]):
            while is_letter(text[end]):
                key = extend_key(key, text[end])
                end += 1
        elif is_digit(text[end]):
            end, flags = skip_digits(text, end), layout.DIGITS
            key = text[start] if end == start + 1 else 0
        else:
            end += 1
            continue
        word, entry = scan.words[count], find_entry(scan, key)
        word.start, word.end = start, end
        word.flags, word.number = flags | entry.flags, entry.number
        count += 1
    word = scan.words[count]
    word.start, word.end, word.flags, word.number = length, length, 0, 0
    scan.word_count = count


def find_labels(scan: Workspace) -> None:
    """Fill `scan.labels` with the labels that no longer one contains: "zip code", not "code".

    The end of a code, as in "DD-3444-RT", is no label that could keep the next number readable.
    """
    previous_end = ended_count = 0
    for index in range(scan.word_count + 1):
        word = scan.words[index]
        if ended_count < scan.label_count and scan.labels[ended_count].end <= word.start:
            ended_count += 1  # At most one label ends with each word.
        word.label_count = ended_count
        if not word.flags & (layout.ANY_LABEL | layout.PHRASE_PREFIX):
            if scan.text[word.end] in b'=:"':
                _add_compound_label(scan, word.start, word.end, previous_end)
            continue
        if not is_alphanumeric(scan.text[word.start - 1]):
            _read_label(scan, index)
            label = scan.labels[scan.label_count]
            is_suffix = scan.text[word.start - 1] in b"-" and is_digit(scan.text[word.start - 2])
            if label.end > previous_end and not (is_suffix and label.kinds & layout.PUBLIC_LABELS):
                previous_end = label.end
                scan.label_kinds |= label.kinds
                scan.label_count += 1


def _add_compound_label(scan: Workspace, word_start: int, end: int, previous_end: int) -> None:
    """Add the secret's label that ends a field's name in camel case: "newPin", "smsOTP"."""
    text, start = scan.text, end - len(b"pin")
    while start > word_start and not (is_upper(text[start]) and is_lower(text[start - 1])):
        start -= 1
    if start <= max(word_start, previous_end):
        return
    kinds = find_word_entry(scan, start, end).flags & (layout.PIN_LABEL | layout.PASSWORD_LABEL)
    if kinds:
        label = scan.labels[scan.label_count]
        label.start, label.end, label.kinds, label.is_used = word_start, end, kinds, False
        scan.label_kinds |= kinds
        scan.label_count += 1


def _read_label(scan: Workspace, index: int) -> None:
    """Write the longest label that starts at word `index` to the next row, or else an end of 0."""
    text, label, key = scan.text, scan.labels[scan.label_count], 0
    label.start, label.end, label.is_used = scan.words[index].start, 0, False
    while index < scan.word_count:
        end = scan.words[index].end
        for offset in range(scan.words[index].start, end):
            key = extend_key(key, text[offset])
        flags = find_entry(scan, key).flags
        if flags & layout.ANY_LABEL and (
            not is_alphanumeric(text[end]) or skip_digits(text, end) - end >= _MIN_ATTACHED_DIGITS
        ):
            label.end, label.kinds = end, flags & layout.ANY_LABEL
        index += 1
        gap = scan.words[index].start - end
        is_initial = end - scan.words[index - 1].start == 1  # "U.S. Code"
        if not flags & layout.PHRASE_PREFIX or gap > 1 + is_initial:
            return
        if gap:
            key = extend_key(key, _SPACE)
