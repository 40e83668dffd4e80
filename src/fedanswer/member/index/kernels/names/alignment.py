"""Aligns the words of an asked name with a text's, and keeps the best reading."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import cast_address, count_bits
from fedanswer.member.index.kernels.names.layout import CLOSE, EXACT, LOOSE, MINOR, NO_MATCH
from fedanswer.member.index.kernels.names.organizations import (
    compare_organization_word,
    evaluate_organization,
)
from fedanswer.member.index.kernels.names.people import (
    IGNORED,
    compare_personal_word,
    evaluate_person,
    get_synonym_cost,
    is_transliteration,
)
from fedanswer.member.index.kernels.names.spellings import compare_spellings, measure_plain_distance
from fedanswer.member.index.kernels.names.words import get_flags, have_same_letters, join_letters
from fedanswer.member.index.kernels.structs import Struct
from fedanswer.member.names import flags as flag

MAX_JOINED_WORDS = 4
# Ordinary words that a record may have inside a name.
INNER_WORD = IGNORED | flag.CONNECTOR | flag.AND | flag.LEGAL_FORM

_MAX_SKIPPED_WORDS = 4
_MIN_ENGLISH_WORD_SHARE = 3e-6
_MIN_RESPELLED_JOIN_LENGTH = 6


@subroutine
def _compare_word(name: Struct, index: int, found: Struct) -> int:
    if name.words[index].hash == found.hash:
        return EXACT
    if found.flags & flag.VALUE_LABEL or (found.flags & flag.PROSE and found.length > 1):
        return NO_MATCH
    if name.is_person:
        cost = compare_personal_word(name, index, found)
    else:
        cost = compare_organization_word(name, index, found)
    return min(cost, get_synonym_cost(name, index, found))


@subroutine
def _link_joined_words(aligner: Struct, name: Struct, index: int, used: int, link: Struct) -> None:
    """Improve `link` if its words are those from `index` on, with the spaces elsewhere."""
    text, last, position = aligner.text, index, link.start
    asked, found = name.words[index], text.words[position]
    asked_length, found_length = asked.length, found.length
    while max(last - index, position - link.start) < MAX_JOINED_WORDS - 1:
        if asked_length < found_length and last + 1 < name.count and not used >> last + 1 & 1:
            last += 1
            added_length = name.words[last].length
            asked_length += added_length
        elif asked_length > found_length and position + 1 < text.count:
            position += 1
            if text.words[position].hash == asked.hash:  # "M." is no part of "M. Marchetti".
                return
            added_length = text.words[position].length
            found_length += added_length
        else:
            return
        cost, difference = NO_MATCH, abs(asked_length - found_length)
        if not difference and have_same_letters(asked.address, found.address, asked_length):
            cost = MINOR
        elif (
            link.cost == NO_MATCH
            and difference <= min(2, added_length - 2)
            and asked_length >= _MIN_RESPELLED_JOIN_LENGTH
            and not get_flags(text, position) & flag.PROSE
        ):
            if last == index:
                cost = compare_spellings(asked, join_letters(aligner, found.address, found_length))
            elif position == link.start:
                cost = compare_spellings(join_letters(aligner, asked.address, asked_length), found)
            cost = CLOSE + MINOR if cost == CLOSE else NO_MATCH
        if cost < NO_MATCH and cost <= link.cost:
            link.index, link.asked = index, (2 << last) - (1 << index)
            link.stop, link.cost = position + 1, cost


@subroutine
def _link_word(aligner: Struct, name: Struct, position: int, used: int, link: Struct) -> bool:
    """Fill `link` with the cheapest one from word `position` to words that are not `used`."""
    found = aligner.text.words[position]
    link.start, link.stop, link.cost = position, position + 1, NO_MATCH
    for index in range(name.count):
        if found.costs[index] < link.cost and not used >> index & 1:
            link.index, link.asked, link.cost = index, 1 << index, found.costs[index]
    for index in range(name.count if link.cost else 0):
        if not used >> index & 1 and have_same_letters(name.words[index].address, found.address, 1):
            _link_joined_words(aligner, name, index, used, link)
    return bool(link.cost < NO_MATCH)


@subroutine
def _is_in_english_text(word: Struct) -> bool:
    """Return whether `word` is English, even if it is also a name, as "Merchant" is."""
    share = cast_address(word.row, np.float32)[flag.WORD_SHARE]
    return bool(word.flags & flag.ENGLISH != 0 or share >= _MIN_ENGLISH_WORD_SHARE)


@subroutine
def _limit_typing_errors(aligner: Struct, name: Struct) -> None:
    """Make the mention LOOSE if it has several edits beyond nicknames and transliterations.

    For a name of one word, only a legal form confirms that an English word is its variant.
    """
    mention, edit_count = aligner.mention, 0
    mention.misspelling = -1
    has_legal_form = get_flags(aligner.text, mention.stop - 1) & flag.LEGAL_FORM != 0
    for number in range(aligner.link_count if mention.cost < LOOSE else 0):
        link = aligner.links[number]
        asked, found = name.words[link.index], aligner.text.words[link.start]
        is_lone = name.core == 1 << link.index and link.stop - link.start == 1
        if link.cost and is_lone and _is_in_english_text(found) and not has_legal_form:
            edit_count += 0 if is_transliteration(asked, found) else 2
        if link.cost < CLOSE or get_synonym_cost(name, link.index, found) == link.cost:
            continue
        if count_bits(link.asked) + link.stop - link.start > 2:
            edit_count += 2
        elif not is_transliteration(asked, found):
            distance = measure_plain_distance(asked, found)
            shared_flags = asked.flags & found.flags
            if not shared_flags & (flag.ORDINARY | (0 if distance else flag.CENSUS_NAME)):
                edit_count, mention.misspelling = edit_count + max(distance, 1), link.start
    if edit_count > 1:
        mention.cost, mention.misspelling = LOOSE, -1


@subroutine
def match_name(aligner: Struct, name: Struct) -> bool:
    """Fill `aligner.best` with the best mention of `name` in `aligner.text`, if it has one."""
    text, mention, best = aligner.text, aligner.mention, aligner.best
    for position in range(text.count):
        found = text.words[position]
        for index in range(name.count):
            found.costs[index] = _compare_word(name, index, found)
            # The middle name of "Edwina Wilton Wilmore" is no spelling of the surname after it.
            is_adjacent = position > 0 and found.flags & flag.ADJACENT != 0
            if is_adjacent and found.costs[index] == EXACT and name.is_person:
                previous = text.words[position - 1].costs
                previous[index] = EXACT if previous[index] == EXACT else NO_MATCH
    best.cost = NO_MATCH
    for start in range(text.count):  # The greedy alignment from each word, and its prefixes.
        position = end = start
        used = count = 0
        while position < text.count and position <= end + (_MAX_SKIPPED_WORDS if count else 0):
            link, found = aligner.links[count], text.words[position]
            if _link_word(aligner, name, position, used, link):
                position, end, used, count = link.stop, link.stop, used | link.asked, count + 1
            elif found.flags & (flag.PROSE | INNER_WORD) == flag.PROSE and found.length > 1:
                break
            else:
                position += 1
        for link_count in range(count, 0, -1):
            aligner.link_count = link_count
            if not (
                evaluate_person(aligner, name)
                if name.is_person
                else evaluate_organization(aligner, name)
            ):
                continue
            _limit_typing_errors(aligner, name)
            if mention.cost + mention.share < best.cost + best.share:  # Shares are below 1.
                aligner.best = mention
            if best.cost == EXACT:
                return True
    return bool(best.cost < NO_MATCH)
