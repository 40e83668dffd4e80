"""Decides whether aligned words name the asked person, and how many people they would fit."""

import numpy as np

from fedanswer.common.protocol.grades import Reason
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import cast_address, count_bits
from fedanswer.member.index.kernels.names.layout import CLOSE, LOOSE, MINOR, NO_MATCH
from fedanswer.member.index.kernels.names.parsing import INITIAL_SHARE
from fedanswer.member.index.kernels.names.spellings import (
    compare_spellings,
    measure_plain_distance,
    sum_neighbour_shares,
)
from fedanswer.member.index.kernels.names.words import (
    combine_flags,
    find_row,
    get_flags,
    get_length,
    get_row_flags,
    hash_letters,
    have_same_letters,
    is_probable_name,
)
from fedanswer.member.index.kernels.structs import Struct
from fedanswer.member.names import flags as flag

# Words that a record may have inside a person's name.
_PLAIN_PROSE = flag.PROSE | flag.NON_NAME
IGNORED = flag.PARTICLE | flag.HONORIFIC | flag.GENERATION | flag.NAME_LABEL

_MIN_LONE_MISSPELLED_LENGTH = 7
_MAX_ADJACENT_NAMES = 3
_LEADING_APOSTROPHE = flag.SPACE | flag.QUOTE | flag.APOSTROPHE  # "Ali 'Awad"
_MAX_ALIAS_LABEL_WORDS = 3  # "a.k.a."
_VARIANT, _INCOMPLETE = Reason.VARIANT_SPELLING.value, Reason.INCOMPLETE_NAME.value


@subroutine
def is_transliteration(asked: Struct, found: Struct) -> bool:
    """Return whether two words differ only in how they write a letter such as "ü"."""
    is_ascii = asked.end - asked.start == asked.length and found.end - found.start == found.length
    return not is_ascii and not measure_plain_distance(asked, found)


@subroutine
def get_synonym_cost(name: Struct, index: int, found: Struct) -> int:
    """Return the cost of `found` as a listed variant of word `index`, or NO_MATCH."""
    for number in range(name.synonym_count):
        synonym = name.synonyms[number]
        if synonym.hash == found.hash and synonym.index == index:
            return int(synonym.cost)
    return NO_MATCH


@subroutine
def is_known_variant(name: Struct, text: Struct, link: Struct) -> bool:
    """Return whether `link` is a nickname or differs only in silent and equivalent letters."""
    asked, found = name.words[link.index], text.words[link.start]
    is_listed = get_synonym_cost(name, link.index, found) < NO_MATCH
    return is_listed or not measure_plain_distance(asked, found)


@subroutine
def _differs_in_gender(asked: Struct, found: Struct) -> bool:
    """Return whether only one of two given names ends in "a", as "Casimira" and "Gabriella" do."""
    left, right = cast_address(asked.address, np.uint8), cast_address(found.address, np.uint8)
    if right[found.length - 1] == ord("a"):
        left, right, asked, found = right, left, found, asked
    ending = right[found.length - 1]
    if left[asked.length - 1] != ord("a") or ending == ord("a") or ending == ord("h"):
        return False
    return bool(found.length + (ending != ord("o")) <= asked.length)


@subroutine
def compare_personal_word(name: Struct, index: int, found: Struct) -> int:
    """Return the cost of the different word `found` in the role of word `index`."""
    asked = name.words[index]
    is_inner_initial = found.length == 1 and name.first < index < name.last  # "V." for "Van"
    if not (name.core >> index & 1 or is_inner_initial) or found.flags & flag.HONORIFIC:
        return NO_MATCH
    if asked.length == 1 or (found.length == 1 and index != name.last):
        if found.flags & flag.NON_NAME or not have_same_letters(asked.address, found.address, 1):
            return NO_MATCH
        return MINOR if name.first < index < name.last else LOOSE
    if name.count == 1 and asked.length < _MIN_LONE_MISSPELLED_LENGTH:
        return CLOSE if is_transliteration(asked, found) else NO_MATCH
    if name.count > 1 and count_bits(name.core & ~name.initials) < 2:
        return NO_MATCH
    cost = compare_spellings(asked, found)
    if cost == CLOSE and index == name.first < name.last and _differs_in_gender(asked, found):
        return LOOSE
    return cost if name.count > 1 or cost == CLOSE else NO_MATCH


@subroutine
def _follows_alias_label(text: Struct, index: int) -> bool:
    for start in range(max(index - _MAX_ALIAS_LABEL_WORDS, 0), index):
        address = text.words[start].address
        row = find_row(text.table, hash_letters(address, text.words[index].address - address))
        if get_row_flags(row) & flag.ALIAS_LABEL:
            return True
    return False


@subroutine
def _are_personal_names(text: Struct, index: int) -> bool:
    """Return whether word `index` and the one before it are probably someone's name."""
    left, right = get_flags(text, index - 1), get_flags(text, index)
    separator = right & flag.SEPARATOR
    if (left | right) & (flag.HAS_DIGIT | flag.VALUE_LABEL) or get_length(text, index) == 1:
        return False
    if (left | right) & flag.LOWER_CASE:
        is_surname = right & (flag.ADJACENT | flag.NON_NAME | flag.NEEDS_CAPITAL) == flag.ADJACENT
        return is_surname and left & right & flag.LOWER_CASE != 0 and left & flag.GIVEN_NAME != 0
    if separator == flag.SPACE | flag.COMMA | flag.DIVIDER:
        return right & flag.GIVEN_NAME != 0
    if get_length(text, index - 1) == 1 or left & flag.HONORIFIC:
        is_adjacent = separator & ~flag.PERIOD == flag.SPACE
        return is_adjacent and not right & flag.NON_NAME
    # A name can be an ordinary word, as "Hope" is.
    mask = flag.NON_NAME | flag.CENSUS_NAME
    are_names = flag.NON_NAME not in (left & mask, right & mask, left & right & flag.NON_NAME)
    return separator == flag.SPACE and (are_names or left & flag.GIVEN_NAME != 0)


@subroutine
def has_person(text: Struct, start: int, stop: int) -> bool:
    """Return whether the words from `start` to `stop` name a person, other than by an alias."""
    is_alias = False
    for index in range(start, stop):
        is_alias &= get_flags(text, index) & flag.ADJACENT != 0
        is_alias |= _follows_alias_label(text, index)
        if index > start and not is_alias and _are_personal_names(text, index):
            return True
    return False


@subroutine
def _is_given_or_initial(text: Struct, index: int) -> bool:
    return get_length(text, index) == 1 or get_flags(text, index) & flag.GIVEN_NAME != 0


@subroutine
def _skip_given_name(text: Struct, index: int, stop: int) -> int:
    """Return the index after the given name at `index` and its initial, or `stop + 1` for none."""
    if index >= stop or get_flags(text, index) & (flag.NON_NAME | flag.HONORIFIC | flag.AND):
        return stop + 1
    return index + 1 + int(index + 1 < stop and get_length(text, index + 1) == 1)


@subroutine
def _is_couple(text: Struct, left: Struct, right: Struct) -> bool:
    """Return whether two people share the surname: "Jose & Ana Munoz", "MUNOZ, ANA OR JOSE"."""
    index, stop, is_inverted = left.stop, right.start, left.index > right.index
    if is_inverted:
        index = _skip_given_name(text, index, stop)
    elif index < stop and get_length(text, index) == 1:
        index += 1
    is_joined = index <= stop and get_flags(text, index) & (flag.AND | flag.AMPERSAND) != 0
    while index < stop and get_flags(text, index) & flag.AND:  # "and/or"
        index += 1
    return is_joined and stop == (index if is_inverted else _skip_given_name(text, index, stop))


@subroutine
def _is_slashed_couple(text: Struct, left: Struct, right: Struct) -> bool:
    """Return whether two links are the ends of "Jose/Ana Munoz", which may also be two fields."""
    index, separator = left.stop, get_flags(text, left.stop) & flag.SEPARATOR
    is_divided = separator & ~flag.SPACE == flag.DIVIDER and left.index < right.index
    is_divided &= get_flags(text, right.start) & flag.ADJACENT != 0
    # A line break has both flags too, but no space on each side.
    gap = text.words[index].start - text.words[index - 1].end
    is_divided &= gap == (len(" / ") if separator & flag.SPACE else 1)
    return bool(is_divided and right.start == _skip_given_name(text, index, right.start))


@subroutine
def _count_inner_names(text: Struct, left: Struct, right: Struct) -> int:
    """Return the further names between two links, or NO_MATCH if another word is there."""
    start, stop, count = left.stop, right.start, 0
    if _is_couple(text, left, right) or _is_slashed_couple(text, left, right):
        return 0
    for index in range(start, stop):
        flags = get_flags(text, index)
        is_particle = flags & flag.LOWER_CASE and get_flags(text, index + 1) & flag.PERIOD  # "v.d."
        if flags & IGNORED & ~flag.HONORIFIC or (is_particle and get_length(text, index) == 1):
            continue
        is_name = flags & flag.TITLE_CASE and get_length(text, index) == 2  # "Tal Or Levin"
        if (
            flags & (flag.HONORIFIC | flag.VALUE_LABEL)
            or (flags & flag.AND and not is_name)
            or flags & ~get_flags(text, stop) & flag.LOWER_CASE
            or flags & (flag.NON_NAME | flag.TITLE_CASE) == flag.NON_NAME
        ):
            return NO_MATCH
        count += not flags & flag.QUOTE  # A nickname.
    return count


@subroutine
def _get_order_cost(name: Struct, text: Struct, left: Struct, right: Struct) -> int:
    """Return the cost of the order of two links, or NO_MATCH if punctuation separates them."""
    if combine_flags(text, left.stop, right.start) & flag.NAME_LABEL:
        return 0
    flags, has_inner_name = 0, False
    for index in range(left.start + 1, right.stop):
        is_abbreviation = get_length(text, index - 1) == 1 or get_flags(text, index - 1) & IGNORED
        flags |= get_flags(text, index) & ~(flag.FULL_STOP if is_abbreviation else 0)
        has_inner_name |= left.stop <= index < right.start and not get_flags(text, index) & IGNORED
    if flags & (flag.TERMINATOR | flag.COLON | flag.FULL_STOP):
        return NO_MATCH
    if _is_couple(text, left, right) and not get_flags(text, right.start) & flag.DIVIDER:
        return 0 if left.index < right.index else LOOSE  # It may be a list of three people.
    if _is_slashed_couple(text, left, right):
        return LOOSE
    if flags & flag.AMPERSAND:
        return NO_MATCH
    if left.index < right.index:  # With a divider, the question may have the surname first.
        return (NO_MATCH if has_inner_name else CLOSE) if flags & flag.DIVIDER else 0
    is_rotation = right.index <= name.first and left.asked & name.anchors != 0
    is_initial = get_length(text, right.start) == 1 or name.initials & left.asked != 0
    if flags & flag.DIVIDER or (is_rotation and is_initial and not has_inner_name):  # "SMITH J"
        return 0
    return CLOSE if is_rotation else LOOSE


@subroutine
def _is_prose(aligner: Struct, first: Struct, last: Struct) -> bool:
    """Return whether a linked word is in its ordinary sense: "banks will", "a Smith"."""
    text, has_prose, is_exact = aligner.text, False, True
    is_mixed = (get_flags(text, first.start) ^ get_flags(text, last.stop - 1)) & flag.LOWER_CASE
    for number in range(aligner.link_count):
        link = aligner.links[number]
        flags = get_flags(text, link.start)
        if is_mixed and link.cost >= LOOSE and flags & flag.LOWER_CASE:
            return True
        is_initial = get_length(text, link.start) == 1 and get_flags(text, link.stop) & flag.PERIOD
        if link.stop - link.start == 1 and not is_initial:
            has_prose |= flags & (flag.PROSE | flag.PARTICLE) == flag.PROSE
            is_exact &= not (link.cost and flags & flag.ORDINARY)
    for index in range(first.start + 1, last.stop):
        is_exact &= get_flags(text, index) & flag.LOWER_CASE != 0
    is_in_order = first.index <= last.index or get_flags(text, last.stop - 1) & flag.COMMA != 0
    return has_prose and not (is_in_order and is_exact)


@subroutine
def _count_adjacent_names(
    text: Struct, edge: int, step: int, is_uncertain: bool, is_partial: bool
) -> int:
    """Return the number of names that continue word `edge` in the direction of `step`.

    An unlisted word can be jargon such as "Bene", so it counts only if `is_uncertain`.
    Beside a mention that lacks the first or last name, a name in other capitals counts too.
    """
    count = 0
    for distance in range(1, _MAX_ADJACENT_NAMES + 1):
        index = edge + step * distance
        if not 0 <= index < text.count:
            break
        flags, length, right = get_flags(text, index), get_length(text, index), index + (step < 0)
        separator = get_flags(text, right) & flag.SEPARATOR
        follows_initial = (
            get_length(text, right - 1) == 1 and separator & ~flag.SPACE == flag.PERIOD
        )
        if length == 1:
            is_name = flags & (flag.UPPER_CASE | flag.ORDINARY) == flag.UPPER_CASE
            is_name &= get_flags(text, index + (step > 0)) & flag.SEPARATOR != flag.DIVIDER  # "W/D"
        elif flags & flag.TITLE_CASE or (is_uncertain and flags & flag.UPPER_CASE and length > 4):
            is_name = not flags & flag.NON_NAME and (is_uncertain or flags & flag.CENSUS_NAME != 0)
        else:
            is_name = flags & (flag.CENSUS_NAME | flag.ORDINARY) == flag.CENSUS_NAME
            is_name |= is_uncertain and length > 4 and not flags & (flag.ENGLISH | flag.HAS_DIGIT)
        cases = flag.LOWER_CASE | (
            flag.UPPER_CASE if min(length, get_length(text, edge)) > 1 else 0
        )
        is_name &= not (flags ^ get_flags(text, edge)) & cases
        if is_partial and length > 1 and not flags & (flag.LOWER_CASE | flag.HAS_DIGIT):
            is_name |= not flags & flag.NON_NAME or (step > 0 and flags & flag.CENSUS_NAME != 0)
        is_name &= not flags & (IGNORED | flag.VALUE_LABEL)
        is_name |= separator == flag.HYPHEN and is_uncertain and not flags & flag.HAS_DIGIT
        is_adjacent = get_flags(text, right) & flag.ADJACENT != 0 or follows_initial
        is_adjacent |= is_partial and separator == _LEADING_APOSTROPHE
        if not is_adjacent or not (is_name or flags & flag.PARTICLE):
            break
        count = count if flags & flag.PARTICLE else distance
    return count


@subroutine
def _get_omission_cost(name: Struct, missing: int, before: int, middle: int, after: int) -> int:
    """Return the cost of the words that only one side has, or NO_MATCH if they are in conflict."""
    end_count = (missing >> name.first & 1) + (missing >> name.last & 1)
    lacks_middle = count_bits(missing) > end_count
    if end_count == 2 or (lacks_middle and middle) or (end_count and before + middle + after):
        return NO_MATCH
    cost = (
        LOOSE if end_count or before or (lacks_middle and after) or count_bits(missing) > 2 else 0
    )
    return cost + (CLOSE + MINOR if after else 0) + (MINOR if lacks_middle or middle else 0)


@subroutine
def _get_context_cost(
    aligner: Struct, name: Struct, missing: int, initials: int, inner: int
) -> int:
    """Return the cost of the names around the links, and extend the mention over them."""
    text, mention = aligner.text, aligner.mention
    first, last = aligner.links[0], aligner.links[aligner.link_count - 1]
    is_divided = combine_flags(text, first.start + 1, last.stop) & flag.DIVIDER != 0
    is_inverted = is_divided or first.index > last.index
    is_cased = get_flags(text, last.stop - 1) & flag.TITLE_CASE != 0  # Unlike "ZELLE N KOVAL".
    is_uncertain = missing != 0 or is_inverted or (initials != 0 and is_cased)
    is_partial = missing & (1 << name.first | 1 << name.last) != 0
    before = _count_adjacent_names(text, first.start, -1, is_uncertain, is_partial)
    after = _count_adjacent_names(text, last.stop - 1, 1, is_uncertain, is_partial)
    precedes_given = after > 0 and _is_given_or_initial(text, last.stop)
    # "Wells Fargo Lena Marchetti", "ACCT HOLDER NGUYEN, BAO THANH"
    is_complete = not (is_uncertain and (missing or initials or (after and not precedes_given)))
    if before and is_complete and not _is_given_or_initial(text, first.start - before):
        before = 0
    if before == 1 and not missing and not is_probable_name(text, first.start - 1):
        before = 0  # "Remitter L. Marchetti"
    mention.start, mention.stop = first.start - before, last.stop + after
    mention.reasons |= _INCOMPLETE if missing | initials | before | inner | after else 0
    if name.count == 1:
        return 0
    # "Paolo L. Marchetti" is no "L. Marchetti", nor "Ana Lopez, Jose Ruiz" a "Jose Lopez".
    is_list = is_inverted and (after > 0 or get_flags(text, mention.start) & flag.GIVEN_NAME != 0)
    if before and (is_list or initials & first.asked):
        return NO_MATCH
    if is_divided or (is_inverted and precedes_given):
        inner, after = after, inner
    return _get_omission_cost(name, missing, before, inner, after)


@subroutine
def _get_variant_share(aligner: Struct, name: Struct, index: int) -> float:
    """Return the share of people who have a close variant of word `index` in its role."""
    if name.variant_shares[index] < 0:
        column = flag.SURNAME_SHARE if name.anchors >> index & 1 else flag.GIVEN_NAME_SHARE
        share = sum_neighbour_shares(aligner, name.words[index], column)
        for number in range(name.synonym_count if column == flag.GIVEN_NAME_SHARE else 0):
            synonym = name.synonyms[number]
            if synonym.index == index:
                share += cast_address(find_row(aligner.text.table, synonym.hash), np.float32)[
                    column
                ]
        name.variant_shares[index] = share
    return float(name.variant_shares[index])


@subroutine
def evaluate_person(aligner: Struct, name: Struct) -> bool:
    """Fill `aligner.mention` from the links, unless the words around them contradict it."""
    text, mention, links = aligner.text, aligner.mention, aligner.links
    first, last = links[0], links[aligner.link_count - 1]
    linked = initials = variants = inner = cost = order_cost = mention.reasons = 0
    has_loose_spelling = has_exact_word = False
    for number in range(aligner.link_count):
        link = links[number]
        linked, cost = linked | link.asked & name.core, cost + link.cost
        has_exact_word |= link.cost < CLOSE or is_known_variant(name, text, link)
        is_single = link.stop - link.start == count_bits(link.asked) == 1
        if is_single and (name.initials & link.asked or get_length(text, link.start) == 1):
            initials |= link.asked
        elif link.cost:
            mention.reasons, variants = _VARIANT, variants | link.asked * (link.cost >= CLOSE)
            has_loose_spelling |= link.cost >= LOOSE
        if number:
            inner += _count_inner_names(text, links[number - 1], link)
            # A name with its family name first has several orders, so only the worst step counts.
            order_cost = max(order_cost, _get_order_cost(name, text, links[number - 1], link))
    cost += order_cost
    if count_bits(linked) < min(name.count, 2) or not linked & name.anchors:
        return False
    if max(inner, cost) >= NO_MATCH or _is_prose(aligner, first, last):
        return False
    if inner and not has_exact_word:  # Two misspellings around another word meet by chance.
        return False
    context_cost = _get_context_cost(aligner, name, name.core & ~linked, initials, inner)
    has_other_names = inner > 0 or mention.stop - mention.start > last.stop - first.start
    if has_other_names and has_loose_spelling and count_bits(linked) <= 2:
        return False  # "Sang-Ho Kim" is no "Song Kim".
    penalized = -1 if context_cost >= LOOSE else name.anchors
    cost += context_cost + (CLOSE if context_cost and variants & penalized else 0)
    lacks_end = ~linked & (1 << name.first | 1 << name.last) != 0
    if lacks_end and 2 * count_bits(linked) < count_bits(name.core) + (~linked >> name.first & 1):
        return False
    # Nothing shows that such words are a name, so only the whole name in its order is a match.
    flags = combine_flags(text, first.start, last.stop)
    if not flags & (flag.HAS_UPPER | flag.HAS_UNCASED | flag.CENSUS_NAME):
        is_inverted = first.index > last.index and not get_flags(text, last.start) & flag.COMMA
        cost += LOOSE if linked != name.core or is_inverted else 0
    for index in range(first.start, last.stop if variants else 0):  # "zelle services" is prose.
        if get_flags(text, index) & (flag.PROSE | flag.NON_NAME | flag.PARTICLE) == _PLAIN_PROSE:
            cost = max(cost, LOOSE)
    for index in range(first.start, last.stop + 1 if name.generation else 0):
        if get_flags(text, index) & flag.GENERATION and text.words[index].hash != name.generation:
            cost += LOOSE
    # Each further word that agrees allows more differences.
    if cost > max(LOOSE + MINOR, LOOSE * count_bits(linked & ~initials) - 2 - 2 * lacks_end):
        return False
    mention.cost, mention.share, mention.is_whole = cost, 1.0, linked == name.core
    for index in range(name.count):
        if initials >> index & 1:
            mention.share *= INITIAL_SHARE
        elif linked >> index & 1:  # A variant is as frequent as all, since any would match.
            variant_share = _get_variant_share(aligner, name, index) if variants else 0.0
            mention.share *= name.shares[index] + variant_share
    return True
