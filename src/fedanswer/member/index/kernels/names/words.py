"""Splits UTF-8 text into transliterated words, and looks them up in the name table."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import cast_address, prefetch_line
from fedanswer.member.index.kernels.names.layout import MAX_TEXT_LETTERS, MAX_TEXT_WORDS
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.names import flags as flag

# A signature has four bits for the class of each of a word's first letters, and then zeros.
SIGNATURE_LETTERS = 9
SIGNATURE_BITS = 4 * SIGNATURE_LETTERS
SIGNATURE_MASK, INITIAL_MASK = (1 << SIGNATURE_BITS) - 1, 15

_LETTER_CLASSES = (
    "a0",
    "e1",
    "iyj",
    "o2",
    "uw",
    "bp3",
    "ckqx",
    "d4",
    "fv5",
    "gh6",
    "l7",
    "mn",
    "r8",
    "sz",
    "t9",
)
_CLASS_NUMBERS = np.array(
    [
        sum(n for n, letters in enumerate(_LETTER_CLASSES, 1) if chr(code) in letters)
        for code in range(256)
    ],
    np.int8,
)
_MAX_LEGAL_FORM_WORDS = 6
_SHOWN_CARD_DIGITS = 4
_MIN_STEM_LENGTH = 3
_AGENT_ENDINGS = tuple(int.from_bytes(ending) for ending in (b"er", b"or", b"ee"))
# A surname's share of people over its share of text: typically 100, and 5 for "Merchant".
_MIN_NAME_RATIO = 10


@subroutine
def extend_hash(state: int, address: int, length: int) -> int:
    """Return the `state` of a hash after the `length` bytes at `address`."""
    letters, value = cast_address(address, np.uint8), np.uint64(state)
    for index in range(length):
        value = (value + np.uint64(letters[index])) * np.uint64(flag.HASH_MULTIPLIER)
    return int(np.int64(value))


@subroutine
def finish_hash(state: int) -> int:
    """Return the positive hash of `state`."""
    return int(np.int64(np.uint64(state) >> np.uint64(1)) | 1)


@subroutine
def hash_letters(address: int, length: int) -> int:
    """Return a positive hash of the `length` bytes at `address`."""
    return finish_hash(extend_hash(0, address, length))


@subroutine
def prefetch_row(table: int, digest: int) -> None:
    """Prefetch the first row that `find_row` reads."""
    prefetch_line(cast_address(table + (digest >> flag.ROW_SHIFT) * flag.ROW_BYTES, np.uint8))


@subroutine
def find_row(table: int, digest: int) -> int:
    """Return the address of the row with the hash `digest`, or else of an empty row."""
    slot = digest >> flag.ROW_SHIFT
    while True:
        row = table + slot * flag.ROW_BYTES
        stored = cast_address(row, np.int64)[0]
        if not stored or stored == digest:
            return row
        slot = slot + 1 & flag.ROW_COUNT - 1


@subroutine
def get_row_flags(row: int) -> int:
    """Return the flags of the word in `row`."""
    return int(cast_address(row, np.uint32)[flag.ROW_FLAGS] & (1 << flag.SYNONYM_SHIFT) - 1)


@subroutine
def compute_signature(address: int, length: int) -> int:
    """Return the signature of the `length` letters at `address`."""
    letters, signature = cast_address(address, np.uint8), 0
    for index in range(min(length, SIGNATURE_LETTERS)):
        signature |= _CLASS_NUMBERS[letters[index]] << 4 * index
    return signature


@subroutine
def have_same_letters(left: int, right: int, length: int) -> bool:
    """Return whether the `length` bytes at two addresses are equal."""
    for index in range(length):
        if cast_address(left, np.uint8)[index] != cast_address(right, np.uint8)[index]:
            return False
    return True


@subroutine
def _read_character(table: int, source: Array, position: int, stop: int) -> tuple[int, int]:
    """Return the table's entry for the character at `position`, and the next position."""
    code, position = int(np.int64(source[position])), position + 1
    if code >= 0xC0:
        end = min(position + 1 + (code >= 0xE0) + (code >= 0xF0), stop)
        code &= 0x3F >> end - position
        while position < end:
            code, position = code << 6 | source[position] & 0x3F, position + 1
    entries = cast_address(table + flag.CHARACTERS_OFFSET, np.int64)
    return entries[min(code, flag.LAST_CHARACTER)], position


@subroutine
def _derive_flags(flags: int, first_entry: int, length: int) -> int:
    case, separator = flags & (flag.HAS_LOWER | flag.HAS_UPPER), flags & flag.SEPARATOR
    if case == flag.HAS_LOWER:
        flags |= flag.LOWER_CASE
    if case == flag.HAS_UPPER:
        flags |= flag.UPPER_CASE
    if first_entry & (flag.HAS_UPPER | flag.HAS_UNCASED) and (
        case != flag.HAS_UPPER or length == 1
    ):
        flags |= flag.TITLE_CASE
    if separator & (flag.PERIOD | flag.SPACE | flag.COMMA) == flag.PERIOD | flag.SPACE:
        flags |= flag.FULL_STOP
    if separator == flag.SPACE or separator == flag.HYPHEN:
        flags |= flag.ADJACENT
    return flags | (flag.NON_NAME if flags & flag.HAS_DIGIT else 0)


@subroutine
def split_words(text: Struct, source: Array, position: int, stop: int) -> int:
    """Fill `text` from the bytes of `source`, and return the position at which it became full.

    A possessive ending is dropped. So are the digits that a masked card shows, which only a
    charged lookup may confirm.
    """
    table, base = text.table, np.int64(text.letters.ctypes.data)
    letters = cast_address(base, np.uint8)
    strings = cast_address(table + flag.STRINGS_OFFSET, np.uint8)
    count = size = flags = sentence = 0
    while position < stop and count < MAX_TEXT_WORDS and size < MAX_TEXT_LETTERS // 2:
        first_entry, following = _read_character(table, source, position, stop)
        if not first_entry & flag.WORD_CHARACTER:
            is_mark = source[position] == flag.SENTENCE_MARK
            flags |= 0 if is_mark else first_entry
            position, sentence = following, sentence + is_mark
            continue
        start, end, first_letter, apostrophe = position, position, size, -1
        while position < stop and size < MAX_TEXT_LETTERS - flag.MAX_CHARACTER_LETTERS:
            if ord("a") <= source[position] <= ord("z"):
                letters[size], flags = source[position], flags | flag.HAS_LOWER
                size, position, end = size + 1, position + 1, position + 1
                continue
            entry, following = _read_character(table, source, position, stop)
            if entry & flag.APOSTROPHE and position == end:
                apostrophe, position = size, following
                continue
            is_boundary = position > start and (entry | first_entry) & flag.UNSPACED != 0
            if entry and (is_boundary or not entry & flag.WORD_CHARACTER):
                break
            for index in range(entry >> flag.LETTER_COUNT_SHIFT & flag.MAX_CHARACTER_LETTERS):
                letters[size] = strings[(entry >> flag.LETTER_OFFSET_SHIFT) + index]
                size += 1
            flags |= entry & (flag.WORD_CHARACTER | flag.UNSPACED)
            position = end = following
        if apostrophe == size - 1 >= first_letter + 2 and letters[apostrophe] == ord("s"):
            size, flags = size - 1, flags | flag.POSSESSIVE
        position, length = end, size - first_letter
        if flags & flag.ASTERISK and first_entry & flag.HAS_DIGIT and length >= _SHOWN_CARD_DIGITS:
            flags, size = flag.TERMINATOR, first_letter
        elif length:
            word = text.words[count]
            word.flags = _derive_flags(flags, first_entry, length)
            word.address, word.length = base + first_letter, length
            word.start, word.end, word.sentence = start, end, sentence
            count, flags = count + 1, 0
        else:
            flags &= flag.SEPARATOR
    text.count = count
    return position


@subroutine
def look_up_word(table: int, word: Struct) -> None:
    """Fill the hash, signature and row of `word`, and add the row's flags."""
    word.hash = hash_letters(word.address, word.length)
    letters, letter_set = cast_address(word.address, np.int8), 0
    for index in range(word.length):
        letter_set |= 1 << (letters[index] & 31)
    word.signature, word.letter_set = compute_signature(word.address, word.length), letter_set
    _read_row(table, word)


@subroutine
def _read_row(table: int, word: Struct) -> None:
    word.row = find_row(table, word.hash)
    flags = word.flags | get_row_flags(word.row)
    word.flags = flags | (flag.PROSE if flags & flag.ORDINARY and flags & flag.LOWER_CASE else 0)


@subroutine
def read_words(text: Struct, source: Array, position: int, stop: int) -> int:
    """Call `split_words`, and look each word up."""
    position = split_words(text, source, position, stop)
    for index in range(text.count):
        look_up_word(text.table, text.words[index])
    return position


@subroutine
def classify_words(text: Struct, source: Array, position: int, stop: int) -> int:
    """Call `read_words` for words that are not compared, and so need no signatures."""
    position = split_words(text, source, position, stop)
    for index in range(text.count):
        word = text.words[index]
        word.hash = hash_letters(word.address, word.length)
        prefetch_row(text.table, word.hash)
    for index in range(text.count):
        _read_row(text.table, text.words[index])
    return position


@subroutine
def prefetch_words(text: Struct, source: Array, position: int, stop: int) -> None:
    """Call `split_words`, and prefetch the rows that `read_words` will read."""
    split_words(text, source, position, stop)
    for index in range(text.count):
        prefetch_row(text.table, hash_letters(text.words[index].address, text.words[index].length))


@subroutine
def join_letters(aligner: Struct, address: int, length: int) -> Struct:
    """Return the `length` letters at `address` as one word, which the next call overwrites."""
    word = aligner.joined
    word.flags, word.address, word.length = 0, address, length
    look_up_word(aligner.text.table, word)
    return word


@subroutine
def get_flags(text: Struct, index: int) -> int:
    """Return the flags of word `index`. Beyond the text, they are those of a terminator."""
    return int(text.words[index].flags) if 0 <= index < text.count else flag.TERMINATOR


@subroutine
def get_length(text: Struct, index: int) -> int:
    """Return the number of letters of word `index`."""
    return int(text.words[index].length)


@subroutine
def combine_flags(text: Struct, start: int, stop: int) -> int:
    """Return the union of the flags of the words from `start` to `stop`."""
    flags = 0
    for index in range(start, stop):
        flags |= get_flags(text, index)
    return flags


@subroutine
def is_agent_noun(text: Struct, word: Struct) -> bool:
    """Return whether `word` is an English word with the ending of "Remitter" or "Drawee"."""
    letters, size = cast_address(word.address, np.uint8), word.length - 2
    if size < _MIN_STEM_LENGTH:
        return False
    ending = letters[size] << 8 | letters[size + 1]
    is_found = False
    for length in range(size - (letters[size - 1] == letters[size - 2]), size + 2):
        row = find_row(text.table, hash_letters(word.address, length))
        is_found |= get_row_flags(row) & flag.ENGLISH != 0
    return is_found and ending in _AGENT_ENDINGS


@subroutine
def is_probable_name(text: Struct, index: int) -> bool:
    """Return whether word `index` suggests a name by its spelling, whatever its capitals."""
    word = text.words[index]
    shares = cast_address(word.row, np.float32)
    if word.flags & flag.ORDINARY or shares[flag.GIVEN_NAME_SHARE]:
        return not word.flags & flag.ORDINARY
    if not word.flags & flag.FREQUENT_NAME and (
        word.flags & flag.ENGLISH or is_agent_noun(text, word)
    ):
        return False
    return not 0 < shares[flag.SURNAME_SHARE] < _MIN_NAME_RATIO * shares[flag.WORD_SHARE]


@subroutine
def count_legal_words(text: Struct, start: int, stop: int, step: int) -> int:
    """Return the words of the longest legal form that starts a range, or ends it if `step` < 0."""
    for count in range(min(stop - start, _MAX_LEGAL_FORM_WORDS), 0, -1):
        index = start if step > 0 else stop - count
        first, last = text.words[index], text.words[index + count - 1]
        digest = hash_letters(first.address, last.address + last.length - first.address)
        is_prose = count == 1 and first.length == 2 and first.flags & flag.FUNCTION_WORD != 0
        if get_row_flags(find_row(text.table, digest)) & flag.LEGAL_FORM and not is_prose:
            return count
    return 0
