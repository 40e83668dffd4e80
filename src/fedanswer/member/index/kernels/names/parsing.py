"""Reads an asked name as a person's or an organization's, and estimates how many share it."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    copy_bytes,
    count_bits,
    get_address,
)
from fedanswer.member.index.kernels.names.layout import (
    CLOSE,
    LOOSE,
    MAX_NAME_WORDS,
    MAX_SYNONYMS,
    MAX_WORD_LETTERS,
    MINOR,
)
from fedanswer.member.index.kernels.names.words import (
    combine_flags,
    count_legal_words,
    get_flags,
    get_length,
    hash_letters,
    split_words,
)
from fedanswer.member.index.kernels.structs import Struct
from fedanswer.member.names import flags as flag

INITIAL_SHARE = 0.07
ORGANIZATIONS_PER_PERSON = 0.1
# Words that fit a greater share of organizations do not identify one without the rest of its name.
MAX_DISTINCTIVE_SHARE = 1e-5
MIN_SUFFICIENT_WORDS = 3  # Of an organization, without its rarest word.

# The census omits rare names and predates many frequent ones, which written English reveals.
_MIN_GIVEN_NAME_SHARE, _MIN_SURNAME_SHARE = 1e-5, 2e-7
_PEOPLE_PER_WORD_FREQUENCY, _MAX_INFERRED_SHARE = 40, 3e-4
_ORGANIZATIONS_PER_WORD_FREQUENCY, _MIN_WORD_SHARE, _MAX_WORD_SHARE = 20, 1e-8, 0.03


@subroutine
def _count_legal_prefix(text: Struct, start: int, stop: int) -> int:
    """Return the number of words in a legal form that precedes a name, as "PJSC" does."""
    count, flags = count_legal_words(text, start, stop - 1, 1), get_flags(text, start)
    is_word = get_length(text, start) < 3 or flags & (flag.ORDINARY | flag.CENSUS_NAME) != 0
    return count if count > 2 or (count == 1 and not is_word) else 0


@subroutine
def is_organization(text: Struct) -> bool:
    """Return whether the name in `text` is more probably an organization's than a person's."""
    count, last = text.count, text.words[text.count - 1]
    if combine_flags(text, 0, count) & (flag.AMPERSAND | flag.HAS_DIGIT):
        return True
    is_surname = cast_address(last.row, np.float32)[flag.SURNAME_SHARE] > 0
    legal_count = count_legal_words(text, 1, count, -1)
    if legal_count:  # "Minh Ky" and "Lopez, S. A." are people.
        is_initial = last.length == 1 and last.flags & flag.SPACE != 0
        is_name = is_surname and not last.flags & flag.NON_NAME
        return bool(count - legal_count > 1 or not (is_name or is_initial))
    if _count_legal_prefix(text, 0, count) or (last.flags & flag.ABBREVIATION and not is_surname):
        return True
    is_given = get_length(text, 0) == 1 or get_flags(text, 0) & flag.GIVEN_NAME != 0
    for index in range(1, 0 if is_given and count <= 2 + is_surname else count):
        flags = get_flags(text, index)
        is_short = get_length(text, index) == 2 and not flags & flag.CONNECTOR
        is_personal = flags & (flag.PARTICLE | flag.HONORIFIC | flag.GENERATION) != 0
        if flags & flag.NON_NAME and not (is_personal or (is_short and flags & flag.TITLE_CASE)):
            return True
    return False


@subroutine
def _append_word(name: Struct, text: Struct, source: int, optional_flags: int) -> None:
    index, address = name.count, np.int64(name.letters.ctypes.data)
    if index:
        address = name.words[index - 1].address + name.words[index - 1].length
    name.words[index] = text.words[source]
    word = name.words[index]
    word.length = min(word.length, MAX_WORD_LETTERS + 1)
    copy_bytes(cast_address(address, np.uint8), cast_address(word.address, np.uint8), word.length)
    word.address, name.sources[index], name.variant_shares[index] = address, source, -1
    name.core |= (not word.flags & optional_flags) << index
    name.initials |= (word.length == 1) << index
    name.count += 1


@subroutine
def _complete_core(name: Struct) -> None:
    if count_bits(name.core) < 2:
        name.core = (1 << name.count) - 1
    name.first, name.last = MAX_NAME_WORDS, 0
    for index in range(name.count):
        if name.core >> index & 1:
            name.first, name.last = min(name.first, index), index


@subroutine
def _parse_person(name: Struct, text: Struct) -> None:
    comma = given_count = 0
    for index in range(text.count - 1, 0, -1):
        flags = get_flags(text, index)
        if flags & flag.GENERATION:
            name.generation = text.words[index].hash
        elif flags & flag.COMMA and not flags & flag.DEGREE:
            comma = index
    for position in range(text.count):
        index = (comma + position) % text.count
        given_count = given_count if index else name.count
        suffixes = flag.GENERATION | flag.DEGREE | flag.VALUE_LABEL if index else 0
        is_last_chance = position == text.count - 1 and not name.count
        if is_last_chance or not get_flags(text, index) & (flag.HONORIFIC | suffixes):
            _append_word(name, text, index, flag.PARTICLE)
    name.core |= 1 << name.count - 1  # "Le" is also a surname.
    _complete_core(name)
    name.share = 1.0
    for index in range(name.count):
        shares = cast_address(name.words[index].row, np.float32)
        given_share, surname_share = shares[flag.GIVEN_NAME_SHARE], shares[flag.SURNAME_SHARE]
        is_surname = index >= given_count if comma else surname_share > 0 or not given_share
        is_surname &= index > name.first and (name.core & ~name.initials) >> index & 1 != 0
        is_surname |= index == name.last
        name.anchors |= is_surname << index
        share = max(
            max(given_share, surname_share),  # The question may have the words in another order.
            _MIN_SURNAME_SHARE if is_surname else _MIN_GIVEN_NAME_SHARE,
            min(shares[flag.WORD_SHARE] * _PEOPLE_PER_WORD_FREQUENCY, _MAX_INFERRED_SHARE),
        )
        name.shares[index] = INITIAL_SHARE if name.initials >> index & 1 else share
        name.share *= name.shares[index] if name.core >> index & 1 else 1.0


@subroutine
def _estimate_organization_share(word: Struct) -> float:
    if word.flags & flag.FREQUENT_LEGAL_FORM:
        return _MAX_WORD_SHARE
    shares = cast_address(word.row, np.float32)
    share = min(shares[flag.WORD_SHARE] * _ORGANIZATIONS_PER_WORD_FREQUENCY, _MAX_WORD_SHARE)
    if word.flags & flag.WORD_CHARACTER == flag.HAS_DIGIT:
        share = _MAX_WORD_SHARE * 0.1 ** float(word.length)
    name_share = max(shares[flag.GIVEN_NAME_SHARE], shares[flag.SURNAME_SHARE])
    return float(max(share, name_share, _MIN_WORD_SHARE))


@subroutine
def _parse_organization(name: Struct, text: Struct) -> None:
    """A legal form counts only after a single word that is not distinctive."""
    is_article = get_flags(text, 0) & flag.CONNECTOR != 0 and get_length(text, 0) == 3
    start, stop = 1 if text.count > 1 and is_article else 0, text.count
    while count_legal_words(text, start + 1, stop, -1):
        stop -= count_legal_words(text, start + 1, stop, -1)
    name.has_legal_form = stop < text.count
    prefix_count = _count_legal_prefix(text, start, stop - name.has_legal_form)
    start, name.has_legal_form = start + prefix_count, name.has_legal_form | (prefix_count > 0)
    is_lone = stop - start == 1
    if is_lone and _estimate_organization_share(text.words[start]) > MAX_DISTINCTIVE_SHARE:
        stop = text.count
    for index in range(start, stop):
        _append_word(name, text, index, flag.PARTICLE | flag.CONNECTOR | flag.FREQUENT_LEGAL_FORM)
    _complete_core(name)
    name.share, rarest, second = ORGANIZATIONS_PER_PERSON, -1, -1
    for index in range(name.count):
        share = name.shares[index] = _estimate_organization_share(name.words[index])
        if name.core >> index & 1:
            name.share *= share
            if rarest < 0 or share < name.shares[rarest]:
                rarest, second = index, rarest
            elif second < 0 or share < name.shares[second]:
                second = index
    name.rarest, name.anchors = rarest, 1 << rarest
    if count_bits(name.core) > MIN_SUFFICIENT_WORDS:
        name.anchors |= 1 << second


@subroutine
def _add_synonyms(name: Struct, text: Struct, index: int, has_nicknames: bool) -> None:
    """Add the spellings, nicknames or abbreviations of word `index`. This overwrites `text`."""
    number = cast_address(name.words[index].row, np.uint32)[flag.ROW_FLAGS] >> flag.SYNONYM_SHIFT
    bounds = cast_address(text.table + flag.SYNONYM_BOUNDS_OFFSET, np.int64)
    strings, cost = cast_address(text.table + flag.STRINGS_OFFSET, np.uint8), CLOSE
    split_words(text, strings, bounds[number], bounds[number + 1])
    for position in range(text.count):
        word = text.words[position]
        if word.flags & flag.COLON and name.is_person and not has_nicknames:
            return
        if word.flags & (flag.DIVIDER | flag.TERMINATOR):
            cost = MINOR if word.flags & flag.DIVIDER else LOOSE
        if name.is_person == (cost != MINOR) and name.synonym_count < MAX_SYNONYMS:
            synonym = name.synonyms[name.synonym_count]
            synonym.hash = hash_letters(word.address, word.length)
            synonym.address, synonym.length = get_address(strings, word.start), word.length
            synonym.index, synonym.cost = index, cost
            name.synonym_count += 1


@subroutine
def parse_name(name: Struct, text: Struct) -> None:
    """Fill `name`, whose `is_person` is set, from 1 to MAX_NAME_WORDS words. Overwrite `text`."""
    name.count = name.core = name.initials = name.anchors = 0
    name.generation = name.synonym_count = 0
    for slot in range(len(name.misspellings)):
        name.misspellings[slot] = 0
    if name.is_person:
        _parse_person(name, text)
    else:
        _parse_organization(name, text)
    # The question may have the surname first, without a comma.
    is_inverted = name.words[name.last].flags & ~name.words[0].flags & flag.GIVEN_NAME != 0
    is_inverted &= count_bits(name.core & ~name.initials) > 1
    for index in range(name.count):
        if not name.is_person or name.core >> index & 1:
            _add_synonyms(name, text, index, index != name.last or is_inverted)
