"""Turns the parts and exclusions of a subject into conditions."""

import numpy as np

from fedanswer.common.protocol.grades import Omission, Reason
from fedanswer.common.protocol.plans import PART_KINDS
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    copy_bytes,
    count_bits,
    get_fields,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import ABSENT
from fedanswer.member.index.kernels.names.layout import MAX_NAME_WORDS
from fedanswer.member.index.kernels.names.parsing import is_organization, parse_name
from fedanswer.member.index.kernels.names.probes import create_probes
from fedanswer.member.index.kernels.names.words import (
    find_row,
    get_row_flags,
    hash_letters,
    read_words,
    split_words,
)
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.checks import copy_letters
from fedanswer.member.index.kernels.subjects.grades import MAX_QUOTED_NAMESAKES
from fedanswer.member.index.kernels.subjects.layout import (
    ANY_OWNER,
    BIRTH_DATE,
    EXCLUDED,
    MAX_CONDITION_TERMS,
    REQUIRED,
    ROUTING_NUMBER,
)
from fedanswer.member.index.kernels.subjects.qualifiers import (
    BIRTH_DATE_SHARE,
    ROUTING_NUMBER_SHARE,
    read_digits,
)
from fedanswer.member.index.kernels.subjects.short_numbers import is_short_number
from fedanswer.member.index.kernels.subjects.spacings import write_spacings
from fedanswer.member.index.kernels.subjects.terms import (
    ARGUMENT_OFFSET,
    ARGUMENT_SIZE,
    CHECK,
    HEADER_SIZE,
    PLAIN_PHRASE,
    TERM_COUNT,
)
from fedanswer.member.index.kernels.subjects.unquoted import has_stop_word
from fedanswer.member.names import flags as flag
from fedanswer.member.text.checks import TextCheck
from fedanswer.member.text.lookups import OPTIONAL_LOOKUP

NO_CHECK, NAME_CHECK = TextCheck.NONE.value, TextCheck.NAME.value
ADDRESS_CHECK, PREFIX_CHECK = TextCheck.ADDRESS.value, TextCheck.PREFIX.value
PHRASE_CHECK = TextCheck.PHRASE_SPELLING.value

_NAME, _PERSON, _BIRTH_DATE, _ROUTING_NUMBER = map(
    PART_KINDS.index, ("name", "person", "birth_date", "routing_number")
)
# The share of people that a part fits by chance. Any other kind is unique.
_SHARES = {
    **dict.fromkeys(("last_four", "card_last_four", "prefix"), 1e-4),
    **dict.fromkeys(("amount", "ip_range"), 1e-3),
    "phrase": 1e-2,
}
_CHANCE_SHARES = np.array([_SHARES.get(kind, 0.0) for kind in PART_KINDS])
_LAST_FOUR_KINDS, _PARTIAL_KINDS, _ACCOUNT_KINDS, _QUOTING_KINDS = (
    sum(1 << PART_KINDS.index(kind) for kind in kinds)
    for kinds in (
        ("last_four", "card_last_four"),
        ("last_four", "card_last_four", "prefix", "ip_range"),
        ("identifier", "account", "last_four"),
        # Repeated lookups of these, or of any checked text, would spell out an unquoted record.
        ("phrase", "prefix", "ip_range", "address"),
    )
)
_FREE_TEXT_KINDS = sum(1 << PART_KINDS.index(kind) for kind in ("phrase", "prefix", "ip_range"))
_MIN_SPLIT_LETTERS = 3
_MASKED_VALUES = Omission.MASKED_VALUES.value
_PARTIAL_IDENTIFIER = Reason.PARTIAL_IDENTIFIER.value
_DISCLOSURE_MODE, _WORK_LIMIT = Omission.DISCLOSURE_MODE.value, Omission.WORK_LIMIT.value


@subroutine
def _append_term(condition: Struct, term: int) -> None:
    condition.terms[condition.term_count].hash = term
    condition.term_count += 1


@subroutine
def _append_words(condition: Struct, word_terms: Array, start: int, stop: int) -> None:
    for index in range(start, stop):
        term = word_terms[2 * condition.name.sources[index]]
        if term:
            _append_term(condition, term)


@subroutine
def _add_phrase(
    condition: Struct, word_terms: Array, start: int, stop: int, first: int, second: int
) -> None:
    """Add the name's words, with up to two terms in place of those from `start` to `stop`."""
    name, count = condition.name, condition.term_count
    if count + MAX_NAME_WORDS + 3 > MAX_CONDITION_TERMS:
        return
    _append_words(condition, word_terms, name.first, start)
    for term in (first, second):
        if term:
            _append_term(condition, term)
    _append_words(condition, word_terms, stop, name.last + 1 - (start == stop and first != 0))
    _append_term(condition, 0)
    if condition.term_count - count <= min(count_bits(name.core), 2):
        condition.term_count = count


@subroutine
def _add_name_phrases(condition: Struct, table: int, word_terms: Array) -> None:
    """Add the phrases that find a name where nothing marks it as one, as in "clear view talent".

    `word_terms` has two terms for each typed word, or zeros: its own, and with the next joined.
    """
    name = condition.name
    _add_phrase(condition, word_terms, name.first, name.first, 0, 0)
    surname = word_terms[2 * name.sources[name.last]]
    if name.is_person and name.first < name.last and surname:
        _add_phrase(condition, word_terms, name.first, name.first, surname, 0)
    for index in range(name.first, name.last + 1):
        word, source = name.words[index], name.sources[index]
        if index < name.last and name.sources[index + 1] == source + 1:
            _add_phrase(condition, word_terms, index, index + 2, word_terms[2 * source + 1], 0)
        max_size = 0 if name.is_person or name.count == 1 else word.length - _MIN_SPLIT_LETTERS
        for size in range(_MIN_SPLIT_LETTERS, max_size + 1):
            head = find_row(table, hash_letters(word.address, size))
            if get_row_flags(head) & (flag.ENGLISH | flag.CENSUS_NAME):
                tail = find_row(table, hash_letters(word.address + size, word.length - size))
                if get_row_flags(tail) & (flag.ENGLISH | flag.CENSUS_NAME):
                    terms = cast_address(head, np.int64)[1], cast_address(tail, np.int64)[1]
                    _add_phrase(condition, word_terms, index, index + 1, terms[0], terms[1])


@subroutine
def _load_name(workspace: Struct, condition: Struct, kind: int, word_terms: Array) -> None:
    """Read the name in `workspace.aligner.text`."""
    subject, aligner, name = workspace.subject, workspace.aligner, condition.name
    name.is_person = kind == _PERSON or (kind == _NAME and not is_organization(aligner.text))
    condition.word_count = 0
    for index in range(aligner.text.count):
        word = aligner.text.words[index]
        condition.word_hashes[condition.word_count] = word.hash
        condition.word_count += not word.flags & flag.HONORIFIC
    parse_name(name, aligner.text)
    create_probes(aligner, name)
    condition.is_free_text = has_stop_word(name)
    if subject.is_quoting:
        _add_name_phrases(condition, aligner.text.table, word_terms)
    for index in range(0 if subject.is_quoting else name.count):
        if name.core >> index & 1 and name.words[index].flags & (
            flag.NEEDS_CAPITAL | flag.NON_NAME
        ):
            subject.omission = _DISCLOSURE_MODE  # It is searched only where it is marked as a name.
    if condition.role == REQUIRED:
        subject.name_parts |= condition.part_bit
        subject.spelled_part = subject.spelled_part or condition.part_bit
        subject.name_share *= name.share
        subject.has_person |= name.is_person
        subject.is_ambiguous = True
        # Relatives share a surname, and only the asked birth date tells them apart.
        subject.needs_qualifier &= name.count == 1


@subroutine
def _load_value(subject: Struct, condition: Struct, kind: int, value: Array, size: int) -> None:
    number, digit_count = read_digits(value, 0, size)
    if condition.role == REQUIRED:
        subject.value_share *= _CHANCE_SHARES[kind]
        subject.reasons |= _PARTIAL_IDENTIFIER if _PARTIAL_KINDS >> kind & 1 else 0
        subject.is_ambiguous |= _LAST_FOUR_KINDS >> kind & 1
        subject.needs_qualifier = False
        if _ACCOUNT_KINDS >> kind & 1:
            condition.number = number
            subject.account_parts |= condition.part_bit
    elif condition.qualifier_role != REQUIRED and condition.term_count:
        is_date = condition.qualifier_role == BIRTH_DATE
        condition.number = number * 10_000 if is_date and digit_count == 4 else number
        if condition.role != EXCLUDED:
            subject.qualifier_share *= BIRTH_DATE_SHARE if is_date else ROUTING_NUMBER_SHARE


@subroutine
def _bind_qualifiers(subject: Struct) -> None:
    """Give each qualifier to the last name or account before it, or else to all of them.

    An excluded birth date is compared with that of every name.
    """
    last_name = last_account = 0
    for number in range(subject.condition_count):
        condition = subject.conditions[number]
        if condition.part_bit & subject.name_parts and condition.name.is_person:
            last_name = condition.part_bit
        elif condition.part_bit & subject.account_parts and condition.number:
            last_account = condition.part_bit
        if condition.qualifier_role == BIRTH_DATE:
            parts = (0 if condition.role == EXCLUDED else last_name) or subject.name_parts
        else:
            parts = last_account or subject.account_parts
        condition.owner_parts = parts or ANY_OWNER


@subroutine
def _load_condition(workspace: Struct, condition: Struct, batch: Array, part: int) -> int:
    """Fill `condition`, whose role is set. Return the `Omission` that prevents its search, or 0."""
    fields, subject, text = get_fields(batch), workspace.subject, workspace.aligner.text
    kind, value = fields.part_kinds[part], get_pointer(fields.plan_bytes, fields.part_starts[part])
    size = fields.part_stops[part] - fields.part_starts[part]
    lookup = cast_address(fields.lookup_addresses[part], np.int64)
    terms, term_count = get_pointer(lookup, HEADER_SIZE), lookup[TERM_COUNT]
    argument = cast_address(fields.lookup_addresses[part] + lookup[ARGUMENT_OFFSET], np.uint8)
    condition.check, condition.number, condition.term_count = lookup[CHECK], ABSENT, 0
    condition.is_free_text = _FREE_TEXT_KINDS >> kind & 1
    condition.is_short_number = condition.role == REQUIRED and is_short_number(kind, value, size)
    if condition.check == NAME_CHECK:
        read_words(text, argument, 0, lookup[ARGUMENT_SIZE])
        is_letter = text.count == 1 == text.words[0].length  # Nearly every record may have it.
        if is_letter or not 0 < text.count <= min(MAX_NAME_WORDS, term_count // 2):
            return _WORK_LIMIT
        _load_name(workspace, condition, kind, terms)
        return 0
    if not subject.is_quoting and (condition.check != NO_CHECK or _QUOTING_KINDS >> kind & 1):
        return _DISCLOSURE_MODE
    if fields.part_lookups[part] == OPTIONAL_LOOKUP and not subject.searches_masked_values:
        subject.omission = subject.omission or _MASKED_VALUES
    if condition.check != NO_CHECK and condition.check != ADDRESS_CHECK:
        split_words(text, argument, 0, lookup[ARGUMENT_SIZE])
        copy_letters(condition, text)
    if condition.check == PLAIN_PHRASE:
        condition.check, term_count = PHRASE_CHECK, write_spacings(workspace)
        terms = get_pointer(workspace.spacings.terms, 0)
    if term_count > MAX_CONDITION_TERMS:
        return _WORK_LIMIT
    for index in range(term_count):
        _append_term(condition, terms[index])
    if condition.check == ADDRESS_CHECK:
        copy_bytes(get_pointer(condition.letters, 0), argument, lookup[ARGUMENT_SIZE])
    _load_value(subject, condition, kind, value, size)
    return 0


@subroutine
def load_subject(workspace: Struct, batch: Array, column: int) -> bool:
    """Fill `workspace.subject` from a column of the plans. Return whether it can be searched."""
    fields, subject = get_fields(batch), workspace.subject
    first_part, has_birth_date = fields.part_offsets[column], False
    subject.condition_count = fields.part_offsets[column + 1] - first_part
    subject.name_parts = subject.account_parts = subject.reads_qualifiers = 0
    subject.omission = subject.has_person = subject.is_ambiguous = 0
    subject.reasons = subject.required_parts = subject.qualifier_parts = subject.spelled_part = 0
    subject.name_share = subject.value_share = subject.qualifier_share = 1.0
    subject.needs_qualifier = True
    for number in range(subject.condition_count):
        condition, part = subject.conditions[number], first_part + number
        kind, condition.part_bit = fields.part_kinds[part], 1 << number
        condition.qualifier_role = BIRTH_DATE if kind == _BIRTH_DATE else REQUIRED
        if part >= fields.exclusion_offsets[column]:
            condition.role = EXCLUDED
        elif kind == _BIRTH_DATE or kind == _ROUTING_NUMBER:  # noqa: SIM109
            role = BIRTH_DATE if kind == _BIRTH_DATE else ROUTING_NUMBER
            condition.role = condition.qualifier_role = role
            subject.qualifier_parts |= condition.part_bit
            has_birth_date |= kind == _BIRTH_DATE
        else:
            condition.role = REQUIRED
            subject.required_parts |= condition.part_bit
        subject.reads_qualifiers |= condition.qualifier_role != REQUIRED
        omission = _load_condition(workspace, condition, batch, part)
        if omission:
            subject.omission = omission
            return False
    _bind_qualifiers(subject)
    subject.needs_qualifier &= has_birth_date
    is_common = subject.population * subject.name_share > MAX_QUOTED_NAMESAKES
    subject.is_sampled = is_common and subject.has_person and subject.condition_count == 1
    return bool(subject.required_parts)
