"""How one word of a name can differ between a question and a record."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    count_bits,
    find_in_range,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.names.layout import (
    CLOSE,
    DISTANT,
    LOOSE,
    MAX_EDITED_LENGTH,
    MAX_WORD_LETTERS,
    NO_MATCH,
)
from fedanswer.member.index.kernels.names.signatures import estimate_distance
from fedanswer.member.index.kernels.names.words import (
    INITIAL_MASK,
    extend_hash,
    find_row,
    finish_hash,
    have_same_letters,
    prefetch_row,
)
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.names import flags as flag

_MIN_EDITED_LENGTH = 3
_MIN_TRUNCATED_LENGTH = 5
_SOUND_PREFIX_LENGTH = 4
_A, _C, _D, _E, _F, _H, _J, _K, _L, _P, _R, _S, _T, _X, _Z = b"acdefhjklprstxz"
_SOUNDS = np.frombuffer(bytes.maketrans(b"cqgzwveiouyx", b"kkksffaaaaas"), np.uint8)
_PLAIN_LETTERS = np.frombuffer(bytes.maketrans(b"ycz", b"iks"), np.uint8)
_SOFTENS_C, _SOUNDS_H, _TAKES_UMLAUT = (
    sum(1 << (letter & 31) for letter in letters) for letters in (b"eiyz", b"cps", b"aou")
)


@subroutine
def measure_distance(left: int, left_length: int, right: int, right_length: int) -> int:
    """Return the insertions, deletions, changes and swaps between the letters at two addresses.

    This is Hyyrö's bit-parallel form of the optimal string alignment distance. It reads 64 bytes
    at `left`, which must be in the workspace.
    """
    lefts, rights = cast_address(left, np.uint8), cast_address(right, np.uint8)
    mask, distance = (1 << left_length) - 1, left_length
    positive, negative, diagonal, previous = mask, 0, 0, 0
    for column in range(right_length):
        equal = find_in_range(lefts, rights[column], rights[column]) & mask
        swapped = (~diagonal & equal) << 1 & previous
        diagonal = ((equal & positive) + positive ^ positive | equal | negative | swapped) & mask
        rises = (negative | ~(diagonal | positive) & mask) << 1 | 1
        falls = (diagonal & positive) << 1
        distance += (rises >> left_length & 1) - (falls >> left_length & 1)
        positive, negative, previous = (falls | ~(diagonal | rises)) & mask, rises & diagonal, equal
    return distance


@subroutine
def _get_sound(letter: int, second: int, third: int) -> int:
    """Return the letter that stands for all romanizations of `letter`, before two others."""
    if letter == _C and (_SOFTENS_C >> (second & 31) & 1 or (second == _H and third != _R)):
        return _S
    if letter == _T and (_SOUNDS[second] == _S or (second == _C and third == _H)):
        return _S
    if letter == _D and (second == _J or (second == _Z and third == _H)):
        return _J
    if second == _H and letter == _Z:
        return _J
    return _F if second == _H and letter == _P else int(np.int64(_SOUNDS[letter]))


@subroutine
def describe_sound(word: Struct) -> None:
    """Fill the fields of `word` that most of its transliterations share."""
    if word.flags & flag.HAS_SOUND:
        return
    letters, length = cast_address(word.address, np.int8), min(word.length, MAX_WORD_LETTERS)
    sounds = prefix = sound_count = previous_sound = previous = size = 0
    for index in range(length):
        letter = letters[index]
        second = letters[index + 1] if index + 1 < length else 0
        sound = _get_sound(letter, second, letters[index + 2] if index + 2 < length else 0)
        for part in range(1 + (letter == _X) - (letter == _H)):
            current = _K if letter == _X and not part else sound
            if current != previous_sound and (current != _A or not sound_count):
                sounds, sound_count = (sounds * 131 + current) & (1 << 48) - 1, sound_count + 1
                prefix = sounds if sound_count <= _SOUND_PREFIX_LENGTH else prefix
            previous_sound = current
        is_silent = letter == second or (letter == _C and second == _K)
        if index and letter == _H:
            is_silent |= not _SOUNDS_H >> (previous & 31) & 1
        if index and letter == _E:
            is_silent |= _TAKES_UMLAUT >> (previous & 31) & 1 != 0 or (
                not second and previous != _L
            )
        word.plain_letters[size] = _PLAIN_LETTERS[letter]
        size, previous = size + (not is_silent), letter
    word.flags |= flag.HAS_SOUND
    word.sound, word.sound_prefix, word.plain_length = sounds, prefix, size


@subroutine
def measure_plain_distance(asked: Struct, found: Struct) -> int:
    """Return the edits between two words, apart from silent and equivalent letters."""
    describe_sound(asked)
    describe_sound(found)
    left, right = asked.plain_letters.ctypes.data, found.plain_letters.ctypes.data
    return measure_distance(left, asked.plain_length, right, found.plain_length)


@subroutine
def compare_spellings(asked: Struct, found: Struct) -> int:
    """Return the cost of a typing error or transliteration between two different words."""
    shorter, longer = min(asked.length, found.length), max(asked.length, found.length)
    if (
        not _MIN_EDITED_LENGTH <= longer <= MAX_WORD_LETTERS
        or (asked.flags | found.flags) & flag.HAS_DIGIT
        or 2 * max(estimate_distance(asked.signature, found.signature) - 1, longer - shorter)
        > longer
        or count_bits(asked.letter_set ^ found.letter_set) > min(longer, 6)
    ):
        return NO_MATCH
    distance = measure_distance(asked.address, asked.length, found.address, found.length)
    if 2 * distance > longer:
        return NO_MATCH
    plain_distance = measure_plain_distance(asked, found)
    if not plain_distance:
        return CLOSE
    is_homophone = asked.sound == found.sound
    is_extension = have_same_letters(asked.address, found.address, shorter)
    # "Maria" is more probably another person than an error for "Mario".
    is_other_name = asked.flags & found.flags & flag.FREQUENT_NAME != 0
    has_same_initial = have_same_letters(asked.address, found.address, 1)
    is_respelling = is_homophone and has_same_initial and not is_extension
    if is_other_name and distance > 1 + is_respelling:
        return NO_MATCH
    max_distance = max(1, 2 * longer // 5 if is_homophone else (shorter + 1) // 4)
    if distance > max_distance:
        is_truncated = is_extension and shorter >= _MIN_TRUNCATED_LENGTH
        is_near = plain_distance < max_distance or (plain_distance == 1 and shorter > 4)
        is_mistyped = (
            distance == 2 and longer > 5 and not asked.flags & found.flags & flag.CENSUS_NAME
        )
        if is_truncated or is_near or (is_mistyped and has_same_initial):
            return LOOSE
        return NO_MATCH if (asked.signature ^ found.signature) & INITIAL_MASK else DISTANT
    is_close = 3 * distance < longer and (distance == 1 or is_homophone)
    # Nearly every short name is one edit from another, as "Moyo" is from "Mayo".
    is_other_name |= longer <= 4 and found.flags & flag.CENSUS_NAME != 0
    return CLOSE if is_close and not is_other_name else LOOSE


@subroutine
def _hash_edits(word: Struct, hashes: Array) -> int:
    """Write the hashes of the words that are one edit from `word`, and return their count.

    A hash is a polynomial, in which the last letter's factor is HASH_MULTIPLIER.
    """
    letters, length, count = cast_address(word.address, np.int8), word.length, 0
    for index in range(length + 1):
        head = extend_hash(0, word.address, index)
        # An insertion, a change, a deletion and a swap.
        for removed, added in ((0, 1), (1, 1), (1, 0), (2, 2)):
            if index + removed > length:
                break
            state, size = head, length - index - removed
            for position in range(added):
                letter = _A if added == 1 else letters[index + 1 - position]
                state = (state + letter) * flag.HASH_MULTIPLIER
            state, factor = extend_hash(state, word.address + index + removed, size), 1
            for _ in range(size + 1):
                factor *= flag.HASH_MULTIPLIER
            for offset in range(_Z + 1 - _A if added == 1 else 1):
                hashes[count], count = finish_hash(state + offset * factor), count + 1
    return count


@subroutine
def sum_neighbour_shares(aligner: Struct, word: Struct, column: int) -> float:
    """Return the sum of the table's `column` over the words that are one edit from `word`."""
    if not _MIN_EDITED_LENGTH <= word.length <= MAX_EDITED_LENGTH:
        return 0.0
    table, hashes = aligner.text.table, get_pointer(aligner.edit_hashes, 0)
    census = cast_address(table + flag.CENSUS_FILTER_OFFSET, np.uint8)
    edit_count, count, total = _hash_edits(word, hashes), 0, 0.0
    for index in range(edit_count):  # Each loop overlaps the cache misses of the next.
        prefetch_line(get_pointer(census, hashes[index] >> flag.CENSUS_FILTER_SHIFT + 3))
    for index in range(edit_count):
        hashes[count] = digest = hashes[index]
        bit = digest >> flag.CENSUS_FILTER_SHIFT
        count += census[bit >> 3] >> (bit & 7) & (digest != word.hash)
    for index in range(count):
        prefetch_row(table, hashes[index])
    for index in range(count):
        total += cast_address(find_row(table, hashes[index]), np.float32)[column]
    return total
