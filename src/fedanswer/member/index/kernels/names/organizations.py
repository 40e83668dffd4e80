"""Decides whether aligned words name the asked organization."""

import numpy as np

from fedanswer.common.protocol.grades import Reason
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import cast_address, count_bits
from fedanswer.member.index.kernels.names.layout import CLOSE, LOOSE, MINOR, NO_MATCH
from fedanswer.member.index.kernels.names.parsing import (
    MAX_DISTINCTIVE_SHARE,
    MIN_SUFFICIENT_WORDS,
    ORGANIZATIONS_PER_PERSON,
)
from fedanswer.member.index.kernels.names.spellings import compare_spellings
from fedanswer.member.index.kernels.names.words import (
    count_legal_words,
    get_flags,
    get_length,
    have_same_letters,
    is_agent_noun,
    is_probable_name,
)
from fedanswer.member.index.kernels.structs import Struct
from fedanswer.member.names import flags as flag
from fedanswer.member.names.table import hash_key_letters
from fedanswer.member.text.lexicon import MONTHS, parse_words

_MIN_ABBREVIATION_LENGTH = 3
_MAX_CODE_LENGTH = 4  # In capitals, a word as short as "BNF" is a wire's field tag.
_CONNECTORS = flag.PARTICLE | flag.CONNECTOR
_NON_LEADING_WORD = flag.CONNECTOR | flag.FREQUENT_LEGAL_FORM | flag.VALUE_LABEL | flag.ALIAS_LABEL
# A party's role, a statement's entry type and a day have a capital inside a sentence too.
_LABELS = parse_words(
    """accountholder affiliate agent applicant assignee attn beneficiary bene benef biller business
    cardholder claimant client complainant consignee counterparty creditor cust customer debtor
    defendant employer entity firm guarantor landlord mbr member merchant messrs mule name orig
    originator owner party petitioner plaintiff principal re recipient ref respondent subject
    subsidiary supplier suspect tenant vendor victim
    ach authorized billpay charge check checkcard credit debit deposit fedwire fraudulent incoming
    invoice memo outgoing paid pay payment payroll pmt purchase recurring refund return reversal
    transfer unauthorized wire withdrawal xfer
    monday tuesday wednesday thursday friday saturday sunday"""
)
_LABEL_HASHES = np.array(sorted(map(hash_key_letters, _LABELS.union(MONTHS))), np.int64)
_DIVIDES_WORDS = flag.SEPARATOR & ~(flag.SPACE | flag.HYPHEN | flag.AMPERSAND)
_VARIANT, _INCOMPLETE = Reason.VARIANT_SPELLING.value, Reason.INCOMPLETE_NAME.value


@subroutine
def _abbreviates(short: Struct, full: Struct) -> bool:
    """Return whether `short` starts `full`, or is no word and has its letters in order: "TRDG"."""
    if not _MIN_ABBREVIATION_LENGTH <= short.length < full.length or full.flags & flag.HAS_DIGIT:
        return False
    if not have_same_letters(
        short.address, full.address, short.length if short.flags & flag.ENGLISH else 1
    ):
        return False
    letters, count = cast_address(short.address, np.uint8), 0
    for index in range(full.length):
        count += (
            count < short.length and letters[count] == cast_address(full.address, np.uint8)[index]
        )
    return bool(count == short.length)


@subroutine
def compare_organization_word(name: Struct, index: int, found: Struct) -> int:
    """Return the cost of the different word `found` in the role of word `index`."""
    asked = name.words[index]
    # Payment fields shorten the ordinary words after the first.
    is_shortened = asked.flags & flag.ENGLISH != 0 and _abbreviates(found, asked)
    is_shortened |= found.flags & flag.ENGLISH != 0 and _abbreviates(asked, found)
    max_cost = LOOSE if is_shortened and index > name.first else NO_MATCH
    if asked.length < (6 if name.count == 1 else 4 if name.count <= MIN_SUFFICIENT_WORDS else 2):
        return max_cost
    shorter = min(asked.length, found.length)
    longer = cast_address(asked.address if asked.length > shorter else found.address, np.uint8)
    is_plural = abs(asked.length - found.length) == 1 and longer[shorter] == ord("s")
    if is_plural and have_same_letters(asked.address, found.address, shorter):
        return MINOR
    cost = compare_spellings(asked, found)
    if cost < NO_MATCH and asked.flags & found.flags & flag.ENGLISH:
        # "Rail" and "Mail" are different words, unlike "Organisation" and "Organization".
        size = 4 if asked.sound == found.sound else 6
        if size > shorter or not have_same_letters(asked.address, found.address, size):
            return max_cost
    return cost if cost <= LOOSE else max_cost


@subroutine
def is_distinctive(name: Struct, words: int) -> bool:
    """Return whether these `words` of the name suffice. Numbers and initials are required."""
    missing, whole_count, share = name.core & ~words, count_bits(words & ~name.initials), 1.0
    for index in range(name.count):
        share *= name.shares[index] if words >> index & 1 else 1.0
        if missing >> index & 1 and name.words[index].flags & flag.HAS_DIGIT:
            return False
    return not missing or bool(
        (words >> name.rarest & 1 != 0 or whole_count >= MIN_SUFFICIENT_WORDS)
        and count_bits(missing) <= count_bits(words)
        and (whole_count > 1 or not name.words[name.rarest].flags & flag.ENGLISH)
        and not missing & name.initials
        and share <= MAX_DISTINCTIVE_SHARE
    )


@subroutine
def _follows_prose(text: Struct, index: int) -> bool:
    """Return whether the capitalized run of word `index` starts after a word in lower case.

    In a stored mention, a leading space stands for that word.
    """
    while get_flags(text, index) & flag.ADJACENT:
        if not index or get_flags(text, index - 1) & flag.LOWER_CASE:
            return True
        index -= 1
    return False


@subroutine
def _has_capitalized_prefix(text: Struct, start: int) -> bool:
    """Return whether the word before `start` has a capital that only a name would explain."""
    flags = get_flags(text, start - 1)
    if not start or get_flags(text, start) & _DIVIDES_WORDS:
        return False
    word = text.words[start - 1]
    if flags & (flag.HAS_DIGIT | flag.LOWER_CASE | _NON_LEADING_WORD) or is_agent_noun(text, word):
        return False
    is_label = not flags & flag.TITLE_CASE and word.length <= _MAX_CODE_LENGTH
    for index in range(len(_LABEL_HASHES)):
        is_label |= word.hash == _LABEL_HASHES[index]
    return not is_label and _follows_prose(text, start - 1)


@subroutine
def _has_leading_word(text: Struct, name: Struct, start: int, linked: int) -> bool:
    """Return whether the word before `start` may belong to the name. A capital is no evidence.

    It does if it replaces the name's first word, or is spelled like a name, unlike "Payee".
    """
    flags = get_flags(text, start - 1)
    if not start or get_flags(text, start) & _DIVIDES_WORDS or flags & flag.HAS_DIGIT:
        return False
    if not linked >> name.first & 1:
        return not flags & flag.LOWER_CASE
    is_listed = cast_address(text.words[start - 1].row, np.float32)[flag.WORD_SHARE] > 0
    if flags & flag.LOWER_CASE or (is_listed and not flags & flag.CENSUS_NAME):  # "Orig"
        return False
    is_code = not flags & flag.TITLE_CASE and get_length(text, start - 1) <= _MAX_CODE_LENGTH
    return not is_code and is_probable_name(text, start - 1)


@subroutine
def _is_continued(text: Struct, stop: int) -> bool:
    """Return whether the words after a part of a name may be the rest of another name."""
    for index in range(stop, stop + 2):
        flags = get_flags(text, index)
        if flags & _DIVIDES_WORDS & ~flag.QUOTE:
            break
        if not flags & _CONNECTORS:
            return not flags & flag.LOWER_CASE
    return False


@subroutine
def _count_trailing_words(text: Struct, stop: int) -> tuple[int, int]:
    """Return the numbers of further words of the name, and of words of its legal form."""
    titled_count = 0
    for count in range(min(4, text.count - stop)):
        flags = get_flags(text, stop + count)
        legal_count = count_legal_words(text, stop + count, text.count, 1)
        if legal_count:
            return count, legal_count
        if flags & (_DIVIDES_WORDS | flag.AND | ~get_flags(text, stop - 1) & flag.LOWER_CASE):
            break
        if flags & flag.FUNCTION_WORD and not flags & (_CONNECTORS | flag.TITLE_CASE):
            break
        is_titled = flags & (flag.TITLE_CASE | flag.HAS_DIGIT) == flag.TITLE_CASE
        titled_count += titled_count == count and is_titled
    return titled_count, 0


@subroutine
def _is_affiliate(text: Struct, index: int) -> bool:
    """Return whether word `index`, before a legal form, makes another registered name.

    It may instead be a city or a payment's purpose, as in "Denver CO" or "PAYROLL CO ID".
    """
    is_state = (
        get_length(text, index + 1) == 2 and get_flags(text, index + 1) & flag.UPPER_CASE != 0
    )
    is_word = get_flags(text, index) & flag.TITLE_CASE != 0 and get_length(text, index) > 1
    return is_word and not is_state


@subroutine
def evaluate_organization(aligner: Struct, name: Struct) -> bool:
    """Fill `aligner.mention` from the links, unless the words around them contradict it."""
    text, mention, links = aligner.text, aligner.mention, aligner.links
    first, last = links[0], links[aligner.link_count - 1]
    linked = inner = cost = 0
    is_reordered = has_prose = is_misspelled = False
    for number in range(aligner.link_count):
        link, previous = links[number], links[max(number - 1, 0)]
        linked, cost = linked | link.asked & name.core, cost + link.cost
        is_reordered |= link.index < previous.index
        is_misspelled |= link.cost >= CLOSE
        for index in range(previous.stop, link.start):
            inner += not get_flags(text, index) & (_CONNECTORS | flag.LEGAL_FORM)
    if not (first.asked & linked and last.asked & linked and is_distinctive(name, linked)):
        return False
    for index in range(first.start, last.stop):
        flags = get_flags(text, index)
        has_prose |= flags & (flag.PROSE | _CONNECTORS) == flag.PROSE
        is_separated = flags & (flag.TERMINATOR | flag.COLON | flag.FULL_STOP) != 0
        if is_separated and index > first.start and get_length(text, index - 1) > 4:
            return False
    missing_count, linked_count = count_bits(name.core & ~linked), count_bits(linked)
    is_altered = missing_count + inner > 0 or is_reordered
    if is_altered and has_prose:
        return False
    before = _has_leading_word(text, name, first.start, linked)
    after, legal_count = _count_trailing_words(text, last.stop)
    if name.has_legal_form and after == 1 and legal_count and _is_affiliate(text, last.stop):
        return False
    extra_count = before + inner + after
    is_replaced = before and not linked >> name.first & 1  # Another leading word is only a doubt.
    is_continued = is_replaced or inner + after > 0
    is_continued |= not legal_count and _is_continued(text, last.stop)
    if missing_count and is_continued and linked_count < MIN_SUFFICIENT_WORDS + missing_count:
        return False
    # A name with another word in place of one, or with only its two ends, is another name.
    lacks_inner = name.core & ~linked & (last.asked - first.asked) != 0 and not is_reordered
    if (missing_count and inner) or (lacks_inner and linked_count < MIN_SUFFICIENT_WORDS):
        return False
    mention.reasons = (_VARIANT if cost else 0) | (
        _INCOMPLETE if missing_count + extra_count else 0
    )
    if is_altered or before or (after and name.has_legal_form):
        cost += LOOSE
    elif after:
        cost += CLOSE
    if is_misspelled and has_prose and not legal_count:  # "zelle payments" may be no name at all.
        cost = max(cost, LOOSE)
    if name.has_legal_form and not before and _has_capitalized_prefix(text, first.start):
        # This evidence is weak, so it lowers a full match and never rejects a possible one.
        before, cost = True, max(cost, LOOSE)
        mention.reasons |= _INCOMPLETE
    mention.cost, mention.share, mention.is_whole = (
        cost,
        ORGANIZATIONS_PER_PERSON,
        not missing_count,
    )
    mention.start, mention.stop = first.start - before, last.stop + after + legal_count
    for index in range(name.count):
        mention.share *= name.shares[index] if linked >> index & 1 else 1.0
    return bool(cost <= LOOSE + CLOSE * (linked_count - 1))
