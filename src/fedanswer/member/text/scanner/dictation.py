"""Numbers as a call transcript writes them: "double four, uh, twenty-one, K as in kilo"."""

from fedanswer.member.text import layout
from fedanswer.member.text.layout import Word, Workspace
from fedanswer.member.text.scanner.characters import (
    ZERO,
    count_digits,
    equals_literal,
    has_literal,
    is_letter,
    is_upper,
    is_word_character,
    precedes_digit,
    skip_any,
)
from fedanswer.member.text.scanner.codes import (
    MAX_GROUP_LENGTH,
    MIN_PHONE_LENGTH,
    add_code_keys,
    add_partial_keys,
)
from fedanswer.member.text.scanner.output import (
    add_key,
    add_value,
    append_character,
    append_code,
    append_integer,
)

_MAX_ITEM_COUNT = 41
_MAX_PAUSE_WORDS = 4
_MAX_INTERJECTION_WORDS = 5  # "Agent: uh huh", and "Caller:".
_MAX_QUANTITY = 10**12
_SPOKEN = layout.NUMBER_WORD | layout.MULTIPLIER | layout.REPETITION


def _is_word(scan: Workspace, index: int, literal: bytes) -> bool:
    return equals_literal(scan.text, scan.words[index].start, scan.words[index].end, literal)


def _is_separate(scan: Workspace, word: Word) -> bool:
    before, after = scan.text[word.start - 1], scan.text[word.end]
    is_clitic = before in b"'" and is_letter(scan.text[word.start - 2])
    has_clitic = after in b"'" and is_letter(scan.text[word.end + 1])
    return not (is_word_character(before) or is_word_character(after) or is_clitic or has_clitic)


def _is_next(scan: Workspace, index: int, flags: int) -> bool:
    """Return whether word `index` has one of `flags`, and directly follows the word before it."""
    if index >= scan.word_count or not scan.words[index].flags & flags:
        return False
    end = scan.words[index - 1].end
    return scan.words[index].start == end + 1 and scan.text[end] in b" -"


def is_number_word(scan: Workspace, index: int) -> bool:
    """Return whether word `index` is a number, unlike those of "one moment" and "at once"."""
    word = scan.words[index]
    if not word.flags & layout.NUMBER_WORD or not _is_separate(scan, word):
        return False
    if word.flags & layout.FUNCTION_WORD:
        neighbors = scan.words[index + 1].flags | (scan.words[index - 1].flags if index else 0)
        return neighbors & layout.SPANISH != 0
    return not _is_next(scan, index + 1, layout.TIME_UNIT)


def read_digit_group(scan: Workspace, index: int) -> int:
    """Append the digits of "4471", "double four" or "treinta y dos", which starts at word `index`.

    Return the index of the next word, which is `index` if there is no such group.
    """
    words, first, count = scan.words, index, 1
    if words[index].flags & layout.REPETITION:
        is_short = words[index + 1].end - words[index + 1].start <= 2
        if _is_next(scan, index + 1, layout.NUMBER_WORD | (layout.DIGITS if is_short else 0)):
            count, index = words[index].number, index + 1
    word, number = words[index], words[index].number
    if not (word.flags & layout.DIGITS or is_number_word(scan, index)):
        return first
    index += 1
    while number >= 20 and number % 10 == 0 and number % 100 != 10:
        following = index + (word.flags & layout.SPANISH != 0 and _is_word(scan, index, b"y"))
        if not _is_next(scan, following, layout.NUMBER_WORD):
            break
        if not 0 < words[following].number < (10 if number % 100 else 100):
            break
        number, index = number + words[following].number, following + 1
    for _ in range(count):
        if word.flags & layout.DIGITS:
            append_code(scan, word.start, word.end)
        else:
            append_integer(scan, number, 1)
    while _is_next(scan, index, layout.MULTIPLIER):
        for _ in range(words[index].number):
            append_character(scan, ZERO)
        index += 1
    return index


def _read_item(scan: Workspace, index: int) -> int:
    """Like `read_digit_group`, but also read a letter: "K", "k as in kilo" or "k for kilo"."""
    text, word = scan.text, scan.words[index]
    if index == scan.word_count or not _is_separate(scan, word):
        return index
    if word.flags & layout.DIGITS:
        is_group = word.end - word.start <= 4 and not precedes_digit(text, word.end, b".,/")
        return read_digit_group(scan, index) if is_group else index
    if word.end - word.start > 1:
        return read_digit_group(scan, index)
    end, stop = skip_any(text, word.end, b",", 1), index + 1
    if has_literal(text, end, b" as in ") and is_letter(text[end + 7]):
        stop = index + 4
    elif has_literal(text, end, b" for ") and is_letter(text[end + 5]):
        stop = index + 3
    elif not is_upper(text[word.start]) or text[word.start] in b"IO":
        return read_digit_group(scan, index)
    append_code(scan, word.start, word.end)
    number = scan.words[stop]
    is_near = stop > index + 1 and number.start - scan.words[stop - 1].end <= 2
    if is_near and number.flags & layout.DIGITS and 5 <= number.end - number.start <= 12:
        return read_digit_group(scan, stop)
    return stop


def _is_pause(scan: Workspace, index: int) -> bool:
    """Return whether only the punctuation of a pause precedes word `index`."""
    text, start, end = scan.text, scan.words[index - 1].end, scan.words[index].start
    for _ in range(4):
        if has_literal(text, start, b"..."):
            start += 3
        elif text[start] in b"-, \n[]" or (text[start] in b"." and is_letter(text[start - 1])):
            start += 1
    return start == end and index < scan.word_count


def _skip_pause(scan: Workspace, index: int) -> int:
    """Return the index of the first word after the pause before word `index`, or else 0."""
    for _ in range(_MAX_PAUSE_WORDS):
        if not _is_pause(scan, index):
            break
        is_filler = scan.words[index].flags & layout.FILLER != 0
        if _is_word(scan, index, b"and"):
            is_quantity = scan.words[index - 1].flags & layout.MULTIPLIER != 0
            is_filler = is_quantity or _is_word(scan, index + 1, b"then")
        if not is_filler:
            return index
        index += 1
    return 0


def read_dictations(scan: Workspace) -> None:
    """Add each sequence of number words, or of digit groups with pauses between them."""
    index = previous = previous_stop = 0
    while index < scan.word_count:
        word, stop = scan.words[index], index
        is_item = word.flags & (_SPOKEN | layout.DIGITS) != 0 or word.end == word.start + 1
        if is_item and scan.text[word.start - 1] not in b"$.,/+-":
            stop = _read_dictation(scan, index)
        if stop > index + 1 and word.flags & _SPOKEN:
            if previous_stop and _is_interjection(scan, previous_stop, index):
                _join_dictations(scan, previous, previous_stop, index, stop)
            previous, previous_stop = index, stop
        index = max(stop, index + 1)


def _is_interjection(scan: Workspace, start: int, stop: int) -> bool:
    """Return whether these words are a listener's short turn, and the speaker's next label."""
    label_count = 0
    for index in range(start, stop if stop - start <= _MAX_INTERJECTION_WORDS else start):
        label_count += scan.text[scan.words[index].end] in b":"
    return label_count == 2 and scan.text[scan.words[stop - 1].end] in b":"


def _append_items(scan: Workspace, index: int, stop: int) -> None:
    while index < stop:
        index = max(_read_item(scan, index), index + 1)


def _join_dictations(scan: Workspace, first: int, first_stop: int, second: int, stop: int) -> None:
    """Also index two dictations as one number, unless either is complete by itself."""
    offset = scan.reading_size
    _append_items(scan, first, first_stop)
    middle = scan.reading_size
    _append_items(scan, second, stop)
    end = scan.reading_size
    if max(middle - offset, end - middle) < MIN_PHONE_LENGTH and end - offset > MAX_GROUP_LENGTH:
        start = scan.words[second].start
        value = add_value(scan, layout.IDENTIFIER, start, scan.words[stop - 1].end, offset)
        value.is_tentative = True
        add_code_keys(scan, offset, end, False)


def _read_dictation(scan: Workspace, first: int) -> int:
    """Add the dictation that starts at word `first`, and return the index of the next word."""
    words, offset = scan.words, scan.reading_size
    stop = _read_item(scan, first)
    if stop == first:
        return first
    item_count, second_offset, last_offset = 1, scan.reading_size, offset
    while item_count < _MAX_ITEM_COUNT:
        index, item_offset = _skip_pause(scan, stop), scan.reading_size
        following = _read_item(scan, index) if index else 0
        if following == index:
            break
        stop, last_offset, item_count = following, item_offset, item_count + 1
    start, end, code_end = words[first].start, words[stop - 1].end, scan.reading_size
    is_long = item_count > 1 and code_end - offset > MAX_GROUP_LENGTH
    if is_long and count_digits(scan.readings, offset, code_end):
        is_certain = _is_spoken(scan, first, stop)
        if is_certain or (item_count >= 3 and _has_pause(scan, start, end)):
            value = add_value(scan, layout.IDENTIFIER, start, end, offset)
            value.is_tentative = not is_certain
            add_code_keys(scan, offset, code_end, False)
            if code_end - offset > 8:
                # The first or last word may be prose: "oh, four one five ... one of them".
                add_code_keys(scan, second_offset, code_end, False)
                add_code_keys(scan, offset, last_offset, False)
            if is_certain:
                add_partial_keys(scan, offset, code_end, False)
    quantity = _parse_quantity(scan, first, stop)
    if quantity:
        append_integer(scan, quantity, 1)
        add_value(scan, layout.AMOUNT, start, end, code_end)
        add_key(scan, b"amount:", code_end, scan.reading_size)
    return stop


def _has_pause(scan: Workspace, start: int, end: int) -> bool:
    while start < end and not (scan.text[start] in b"," or has_literal(scan.text, start, b"...")):
        start += 1
    return start < end


def _is_spoken(scan: Workspace, first: int, stop: int) -> bool:
    """Return whether the words are surely one number, unlike "1042, 1043" and "19, 1987"."""
    words, long_word_count, has_digit, has_inner_letter = scan.words, 0, False, False
    start, end = words[first].start, words[stop - 1].end
    for index in range(first, stop):
        if words[index].flags & layout.DIGITS:
            if has_inner_letter and (long_word_count or _has_pause(scan, start, end)):
                return True
            has_digit = True
        else:
            has_inner_letter = has_digit
            long_word_count += words[index].end - words[index].start > 1
    is_phone = stop - first == 3 and end - start == 14 and has_literal(scan.text, start + 3, b", ")
    return long_word_count > 1 or (is_phone and has_literal(scan.text, start + 8, b", "))


def _parse_quantity(scan: Workspace, first: int, stop: int) -> int:
    """Return the value of words such as "nine thousand five hundred", or else 0."""
    total, value, has_multiplier = 0, 0, False
    for index in range(first, stop):
        word = scan.words[index]
        if word.flags & layout.MULTIPLIER:
            value, has_multiplier = max(value, 1), True
            for _ in range(word.number):
                value *= 10
            if word.number > 2:
                total, value = total + value, 0
        elif word.flags & layout.NUMBER_WORD and value % (10 if word.number < 10 else 100) == 0:
            value += word.number
        elif not (word.flags & layout.FILLER or _is_word(scan, index, b"and")):
            return 0
        if total + value >= _MAX_QUANTITY:
            return 0
    return total + value if has_multiplier else 0
