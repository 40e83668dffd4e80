"""Finds each condition in a candidate's record, and grades the record."""

import numpy as np

from fedanswer.common.protocol.cells import SPELLING_BYTES
from fedanswer.common.protocol.grades import Reason
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.forward import count_term, count_tokens, decode_passage
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    find_lowest_bit,
    get_address,
    get_columns,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, UNQUOTED
from fedanswer.member.index.kernels.names.layout import NO_MATCH, UNCONFIRMED
from fedanswer.member.index.kernels.names.people import has_person
from fedanswer.member.index.kernels.names.words import split_words
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.checks import has_prefix, has_spelling, is_same_city
from fedanswer.member.index.kernels.subjects.conditions import (
    ADDRESS_CHECK,
    NAME_CHECK,
    NO_CHECK,
    PHRASE_CHECK,
    PREFIX_CHECK,
)
from fedanswer.member.index.kernels.subjects.exclusions import is_excluded_mention
from fedanswer.member.index.kernels.subjects.grades import compute_recency, compute_strength
from fedanswer.member.index.kernels.subjects.layout import (
    ANY_OWNER,
    BIRTH_DATE,
    DOUBTFUL,
    EXCLUDED,
    HAS_MASKED_NAME,
    MAX_RESTORED_BYTES,
    OF_PARTY,
    PLAIN,
    REQUIRED,
    ROUTING_NUMBER,
    UNOWNED,
)
from fedanswer.member.index.kernels.subjects.mentions import grade_mention, match_text
from fedanswer.member.index.kernels.subjects.qualifiers import (
    ROUTING_NUMBER_SHARE,
    compare_qualifier,
    find_own_accounts,
    get_role,
)
from fedanswer.member.index.kernels.subjects.short_numbers import has_only_bare_number
from fedanswer.member.index.kernels.subjects.unquoted import (
    has_spelled_chunk,
    hides_spelling,
    limit_phrase_range,
)
from fedanswer.member.index.kernels.supplied_values import restore_words
from fedanswer.member.index.kernels.texts import load_record, locate_masked_text, locate_spellings
from fedanswer.member.text.checks import (
    ADDRESS_FIELD_COUNT,
    CITY_FIELD,
    EMPTY_ADDRESS_FIELD,
    HOUSE_NUMBER_FIELD,
    OMITTED_GROUP_MARKER,
    STREET_START_FIELD,
)

# What `grade_record` finds. Only an exclusion or a conflicting qualifier makes a record REMOVED.
UNMATCHED, REMOVED, MATCHED = range(3)

_DOUBTFUL, _PARTIAL = Reason.DOUBTFUL_QUALIFIER.value, Reason.PARTIAL_IDENTIFIER.value
_NEAR_DATE = Reason.NEAR_BIRTH_DATE.value
_PASSAGE_WORK, _TOKEN_WORK, _DECOMPRESSION_WORK, _SENTENCE_WORK = 500, 3, 20_000, 1500
_BYTE_WORK = 5
_UNQUOTED_SCORE = -(1 << 32)  # Below that of any quotable sentence.
_MIN_PHRASE_MARGIN = 64  # Bytes beside a sentence, besides two for each letter of the phrase.


@subroutine
def _count_pattern_terms(workspace: Struct, start: int, stop: int) -> int:
    """Weights are not used, because an import changes them, and so would change the pages."""
    query, count = workspace.query, 0
    for column in range(query.term_count):
        count += count_term(workspace.passage, query.term_indexes[column], start, stop) > 0
    return count


@subroutine
def _score_sentence(workspace: Struct, condition: Struct, sentence: int) -> int:
    """The first part's best hit has the most pattern terms. Another part's is nearest to that."""
    passage, first = workspace.passage, workspace.subject.conditions[0]
    if passage.flags[sentence] & UNQUOTED:
        return _UNQUOTED_SCORE
    if condition.part_bit > 1 and first.cost < NO_MATCH:
        return int(-abs(passage.text_offset + passage.text_offsets[sentence] - first.hit.start))
    offsets = passage.token_offsets
    return _count_pattern_terms(workspace, offsets[sentence], offsets[sentence + 1])


@subroutine
def _set_hit(workspace: Struct, condition: Struct, first: int, last: int, score: int) -> None:
    passage, hit = workspace.passage, condition.hit
    hit.start = passage.text_offset + passage.text_offsets[first]
    hit.stop = passage.text_offset + passage.text_offsets[min(last + 1, passage.sentence_count)]
    hit.score, hit.passage = score, workspace.subject.record.passage


@subroutine
def _may_lower_party_cost(workspace: Struct, condition: Struct, sentence: int, cost: int) -> bool:
    return bool(workspace.passage.flags[sentence] & OF_PARTY and cost < condition.party_cost)


@subroutine
def _has_party_sentence(passage: Struct) -> bool:
    flags = 0
    for sentence in range(passage.sentence_count):
        flags |= passage.flags[sentence]
    return bool(flags & OF_PARTY)


@subroutine
def _copy_spelling(record: Struct, source: Array, start: int, stop: int) -> None:
    """Copy the whole characters that fit, with each run of whitespace as one space."""
    size = 0
    for position in range(start, stop):
        byte = max(source[position], np.uint8(ord(" ")))
        if size + (byte >= 0xC0) + (byte >= 0xE0) + (byte >= 0xF0) >= SPELLING_BYTES:
            break
        if byte > ord(" ") or record.spelling[size - 1] > ord(" "):
            record.spelling[size], size = byte, size + 1
    for position in range(size, SPELLING_BYTES):
        record.spelling[position] = 0


@subroutine
def _offer_mention(workspace: Struct, condition: Struct, source: Array, sentence: int) -> bool:
    """Keep `aligner.best` if it is the name's best. Return whether it owns the next birth date."""
    subject, text, mention = workspace.subject, workspace.aligner.text, workspace.aligner.best
    first, last = text.words[mention.start], text.words[mention.stop - 1]
    condition.is_whole |= mention.is_whole
    if condition.role == EXCLUDED and not is_excluded_mention(subject, condition, text, mention):
        return False
    first_sentence = min(sentence + first.sentence, workspace.passage.sentence_count - 1)
    if _may_lower_party_cost(workspace, condition, first_sentence, mention.cost):
        condition.party_cost = mention.cost
    score = _score_sentence(workspace, condition, first_sentence)
    difference = mention.cost - condition.cost + (mention.share - condition.share)
    if difference < 0 or (not difference and score > condition.hit.score):
        condition.cost, condition.share, condition.reasons = (
            mention.cost,
            mention.share,
            mention.reasons,
        )
        _set_hit(workspace, condition, first_sentence, sentence + last.sentence, score)
        if condition.part_bit == subject.spelled_part:
            is_hidden = hides_spelling(workspace.passage, first_sentence, sentence + last.sentence)
            _copy_spelling(subject.record, source, first.start, 0 if is_hidden else last.end)
    return condition.role == REQUIRED and not has_person(text, mention.stop, text.count)


@subroutine
def _match_mentions(workspace: Struct, segments: Array, segment: Struct, number: int) -> None:
    subject, passage, condition = (
        workspace.subject,
        workspace.passage,
        workspace.subject.conditions[number],
    )
    sentence, condition.is_whole = 0, False
    for position in range(1, count_tokens(passage)):
        marker, term = passage.tokens[position - 1], passage.tokens[position]
        if marker != subject.person_marker and marker != subject.mention_marker:
            continue
        if (
            number == subject.driver
            and subject.has_all_mentions
            and not subject.matched_mentions[term >> 6 & 63] >> (term & 63) & 1
        ):
            continue
        while position >= passage.token_offsets[sentence + 1]:
            sentence += 1
        if grade_mention(workspace, condition.name, segments, segment, term):
            source = get_columns(segment).mention_texts
            if _offer_mention(workspace, condition, source, sentence):
                workspace.owner_parts[position] |= condition.part_bit


@subroutine
def _continues_word(byte: int) -> bool:
    """Return whether `byte` is an ASCII letter or digit, or is inside a UTF-8 character."""
    is_letter = ord("a") <= byte | 0x20 <= ord("z")
    return bool(is_letter or ord("0") <= byte <= ord("9") or byte & 0xC0 == 0x80)


@subroutine
def _split_text(workspace: Struct, segment: Struct, start: int, stop: int) -> None:
    """Fill `aligner.text` with the whole words of the loaded record's masked text in this range."""
    subject, record = workspace.subject, cast_address(workspace.subject.loaded_address, np.uint8)
    first, last = locate_masked_text(record, segment, subject.record.document & INDEX_MASK)
    start, stop = max(start, first), min(stop, last)
    while first < start < stop and _continues_word(record[start]):
        start += 1
    while start < stop < last and _continues_word(record[stop]):
        stop -= 1
    subject.remaining_work -= _SENTENCE_WORK + _BYTE_WORK * (stop - start)
    split_words(workspace.aligner.text, record, start, stop)


@subroutine
def _load_text(workspace: Struct, segment: Struct) -> bool:
    """Set `subject.loaded_address` to the current record, or return False if that is corrupt."""
    subject = workspace.subject
    if subject.loaded_document != subject.record.document:
        source, is_readable = load_record(workspace, segment, subject.record.document & INDEX_MASK)
        if not is_readable:
            subject.is_corrupt, subject.remaining_work = True, -1
            return False
        subject.loaded_document, subject.loaded_address = (
            subject.record.document,
            get_address(source, 0),
        )
        subject.remaining_work -= _DECOMPRESSION_WORK * segment.is_compressed
    return True


@subroutine
def _check_bytes(
    workspace: Struct, condition: Struct, sentence: int, source: Array, start: int, stop: int
) -> bool:
    """Return whether these bytes of `source`, which are `sentence`, pass `condition.check`."""
    text = workspace.aligner.text
    if condition.check == NAME_CHECK:
        is_match = match_text(workspace, condition.name, source, start, stop)
        return is_match and _offer_mention(workspace, condition, source, sentence)
    if workspace.passage.flags[sentence] & UNQUOTED:
        return has_spelled_chunk(condition, text, source, start, stop)
    split_words(text, source, start, stop)
    if condition.check == PREFIX_CHECK:
        return has_prefix(condition, text)
    return has_spelling(condition, text)


@subroutine
def _check_sentence(workspace: Struct, segment: Struct, condition: Struct, sentence: int) -> bool:
    """Return whether the text of `sentence` passes the check of `condition`."""
    subject, passage, text = workspace.subject, workspace.passage, workspace.aligner.text
    if not _load_text(workspace, segment):
        return False
    subject.remaining_work -= _SENTENCE_WORK
    source = cast_address(subject.loaded_address + passage.text_offset, np.uint8)
    start, stop = passage.text_offsets[sentence], passage.text_offsets[sentence + 1]
    if _check_bytes(workspace, condition, sentence, source, start, stop):
        return True
    has_mask = passage.flags[sentence] & HAS_MASKED_NAME and condition.check != PREFIX_CHECK
    if has_mask and stop - start <= MAX_RESTORED_BYTES:
        record = cast_address(subject.loaded_address, np.uint8)
        table = locate_spellings(record, segment, subject.record.document & INDEX_MASK)
        span = passage.text_offset + start, passage.text_offset + stop
        restored = get_pointer(subject.restored_text, 0)
        restore_words(restored, record, span, table, condition)
        if _check_bytes(workspace, condition, sentence, restored, 0, stop - start):
            return True
    if condition.check != PHRASE_CHECK or passage.flags[sentence] & UNQUOTED:
        return False
    margin = 2 * condition.letter_count + _MIN_PHRASE_MARGIN
    offset = passage.text_offset
    bounds = limit_phrase_range(passage, sentence, offset + start - margin, offset + stop + margin)
    _split_text(workspace, segment, bounds[0], bounds[1])
    return has_spelling(condition, text)


@subroutine
def _has_address_fields(
    workspace: Struct, segment: Struct, condition: Struct, position: int
) -> bool:
    """Return whether no field that both addresses have differs. A ZIP code overrides the city."""
    asked, hashes = (
        cast_address(condition.letters.ctypes.data, np.int64),
        get_columns(segment).term_hashes,
    )
    field = min(ADDRESS_FIELD_COUNT, count_tokens(workspace.passage) - position - 1) - 1
    while field >= 0:
        found = np.int64(hashes[workspace.passage.tokens[position + 1 + field]])
        is_compared = found != EMPTY_ADDRESS_FIELD and asked[field] != EMPTY_ADDRESS_FIELD
        is_abbreviated = field == CITY_FIELD and is_same_city(asked[field], int(found))
        if is_compared and found != asked[field] and not is_abbreviated:
            return False
        field -= 1 + (is_compared and field == ADDRESS_FIELD_COUNT - 1)
    return True


@subroutine
def _has_field_term(
    workspace: Struct, segment: Struct, condition: Struct, field: int, start: int, stop: int
) -> bool:
    """Return whether a token from `start` to `stop` is `field` of the asked address."""
    passage, hashes = workspace.passage, get_columns(segment).term_hashes
    term = cast_address(condition.letters.ctypes.data, np.int64)[field]
    for position in range(start, stop):
        if np.int64(hashes[passage.tokens[position]]) == term:
            return True
    return False


@subroutine
def _is_bare_number(
    workspace: Struct, segment: Struct, condition: Struct, sentence: int, position: int
) -> bool:
    """The first of a number's terms is its own. Any other is that of an amount."""
    passage, text = workspace.passage, workspace.aligner.text
    if not condition.is_short_number or passage.tokens[position] != condition.terms[0].index:
        return False
    if not _load_text(workspace, segment):
        return True
    source = cast_address(workspace.subject.loaded_address + passage.text_offset, np.uint8)
    split_words(text, source, passage.text_offsets[sentence], passage.text_offsets[sentence + 1])
    workspace.subject.remaining_work -= _SENTENCE_WORK
    return has_only_bare_number(text, condition.number)


@subroutine
def _omits_group(workspace: Struct, segment: Struct, position: int) -> bool:
    """Return whether the term at token `position` stands for only a part of an identifier."""
    if not position:
        return False
    previous = get_columns(segment).term_hashes[workspace.passage.tokens[position - 1]]
    return bool(np.int64(previous) == OMITTED_GROUP_MARKER)


@subroutine
def _offer_phrase(
    workspace: Struct, segment: Struct, condition: Struct, sentence: int, position: int
) -> None:
    """Keep the phrase at token `position` if it passes its check and is the condition's best."""
    if condition.is_free_text and workspace.passage.flags[sentence] & UNQUOTED:
        return
    if condition.check == NAME_CHECK:
        is_open = not condition.is_whole and condition.cost > 0
        is_open |= _may_lower_party_cost(workspace, condition, sentence, 0)
        if is_open and _check_sentence(workspace, segment, condition, sentence):
            workspace.owner_parts[position] |= condition.part_bit
        return
    score = _score_sentence(workspace, condition, sentence)
    is_untyped = condition.check == ADDRESS_CHECK and _has_field_term(
        workspace, segment, condition, STREET_START_FIELD, position, position + 1
    )
    is_bare = _is_bare_number(workspace, segment, condition, sentence, position)
    is_partial = _omits_group(workspace, segment, position)
    cost = UNCONFIRMED if is_untyped or is_bare or is_partial else 0
    is_best = cost < condition.cost or (cost == condition.cost and score > condition.hit.score)
    is_party = _may_lower_party_cost(workspace, condition, sentence, cost)
    if not (is_best or is_party):
        return
    if is_untyped:  # If the words start a parsed address, its fields decide.
        start, stop = (
            workspace.passage.token_offsets[sentence],
            workspace.passage.token_offsets[sentence + 1],
        )
        is_parsed = _has_field_term(workspace, segment, condition, HOUSE_NUMBER_FIELD, start, stop)
        is_match = condition.role == REQUIRED and not is_parsed
    elif is_partial:  # It may be another identifier than an excluded one.
        is_match = condition.role == REQUIRED
    elif condition.check == ADDRESS_CHECK:
        is_match = _has_address_fields(workspace, segment, condition, position)
    else:
        is_match = condition.check == NO_CHECK or _check_sentence(
            workspace, segment, condition, sentence
        )
    if is_match and is_party:
        condition.party_cost = cost
    if is_match and is_best:
        condition.cost, condition.reasons = cost, _PARTIAL if cost else 0
        _set_hit(workspace, condition, sentence, sentence, score)


@subroutine
def _match_phrases(workspace: Struct, segment: Struct, condition: Struct) -> None:
    passage, terms, stop = workspace.passage, condition.terms, -1
    while stop + 1 < condition.term_count:
        start = stop = stop + 1
        while terms[stop].hash:
            stop += 1
        if start == stop or terms[stop - 1].index == ABSENT:
            continue
        if not count_term(passage, terms[start].index, 0, count_tokens(passage)):
            continue
        workspace.subject.remaining_work -= count_tokens(passage)
        for sentence in range(passage.sentence_count):
            last = passage.token_offsets[sentence + 1] - (stop - start)
            for position in range(passage.token_offsets[sentence], last + 1):
                offset = start
                while (
                    offset < stop
                    and passage.tokens[position + offset - start] == terms[offset].index
                ):
                    offset += 1
                if offset == stop:
                    _offer_phrase(workspace, segment, condition, sentence, position)


@subroutine
def _offer_qualifier(
    workspace: Struct, term: int, sentence: int, owner_parts: int, is_plain: bool
) -> None:
    """Compare the qualifier `term`, which the record gives `owner_parts`, with those asked."""
    subject = workspace.subject
    for number in range(subject.condition_count):
        condition = subject.conditions[number]
        is_owned = condition.owner_parts & (owner_parts | ANY_OWNER)
        if condition.qualifier_role != get_role(term) or not is_owned:
            continue
        share, reasons, is_equal = compare_qualifier(condition, term)
        is_contradiction = is_equal if condition.role == EXCLUDED else share == 1
        if is_contradiction:
            is_certain = is_plain and condition.owner_parts != ANY_OWNER
            condition.ownership = max(condition.ownership, PLAIN if is_certain else DOUBTFUL)
        elif condition.role != EXCLUDED and share < condition.share:
            condition.cost, condition.share = 0, share
            condition.reasons, condition.is_whole = reasons, is_equal
            _set_hit(workspace, condition, sentence, sentence, 0)


@subroutine
def _match_qualifiers(workspace: Struct, segment: Struct, name_parts: int) -> int:
    """`name_parts` and the result are the bits of the last person before and after the passage."""
    subject, passage, marker = workspace.subject, workspace.passage, ABSENT - 1
    for sentence in range(passage.sentence_count):
        for position in range(passage.token_offsets[sentence], passage.token_offsets[sentence + 1]):
            is_plain = marker == subject.qualifier_marker
            if workspace.owner_parts[position] or marker == subject.person_marker:
                name_parts = int(workspace.owner_parts[position])
            elif is_plain or marker == subject.doubtful_marker:
                term = int(np.int64(get_columns(segment).term_hashes[passage.tokens[position]]))
                is_date = get_role(term) == BIRTH_DATE
                subject.has_routing_number |= not is_date
                owner_parts = name_parts if is_date else find_own_accounts(subject, term)
                _offer_qualifier(workspace, term, sentence, owner_parts, is_plain)
            marker = passage.tokens[position]
    return name_parts


@subroutine
def _match_passage(workspace: Struct, segments: Array, segment: Struct, index: int) -> None:
    subject, record = workspace.subject, workspace.subject.record
    decode_passage(workspace.passage, segment, index)
    record.passage, token_count = segment.location | index, count_tokens(workspace.passage)
    subject.remaining_work -= _PASSAGE_WORK + _TOKEN_WORK * token_count * (
        1 + subject.condition_count
    )
    for position in range(token_count if subject.reads_qualifiers else 0):
        workspace.owner_parts[position] = 0
    for number in range(subject.condition_count):
        condition = subject.conditions[number]
        if condition.check == NAME_CHECK:
            _match_mentions(workspace, segments, segment, number)
        is_open = not condition.is_whole or (
            condition.check == NAME_CHECK and _has_party_sentence(workspace.passage)
        )
        if condition.qualifier_role != BIRTH_DATE and is_open:
            _match_phrases(workspace, segment, condition)
    first = subject.conditions[find_lowest_bit(subject.required_parts)]
    if first.cost < NO_MATCH and first.hit.passage == record.passage:
        record.score = _count_pattern_terms(workspace, 0, token_count)


@subroutine
def _find_first_passage(workspace: Struct, segment: Struct, index: int) -> int:
    """Only a birth date needs the order of the text. Otherwise any fixed start will do."""
    following, offset = get_columns(segment).next_passages, -1
    if not workspace.subject.reads_qualifiers:
        first, other = index, following[index]
        while other != index:
            first, other = min(first, other), following[other]
        return first
    while following[index] != index:
        decode_passage(workspace.passage, segment, index)
        if workspace.passage.text_offset < offset:
            break
        index, offset = following[index], workspace.passage.text_offset
    return index


@subroutine
def _find_contradiction(subject: Struct) -> int:
    """Return the greatest `ownership` of the contradictions that no alternative resolves.

    Qualifiers of one part are alternatives, as the two readings of 02/11/1984 are.
    """
    ownership = UNOWNED
    for number in range(subject.condition_count):
        condition = subject.conditions[number]
        is_open = condition.ownership > ownership
        for index in range(subject.condition_count if is_open else 0):
            other = subject.conditions[index]
            is_alternative = other.role == condition.role != EXCLUDED
            is_alternative &= other.owner_parts == condition.owner_parts
            is_open &= not (is_alternative and other.share < 1)
        ownership = condition.ownership if is_open else ownership
    return ownership


@subroutine
def _combine_conditions(subject: Struct, recency: int) -> int:
    """Complete `subject.record` from the conditions' hits, and return what `grade_record` does."""
    record, name_share, birth_share, routing_share = subject.record, 1.0, 1.0, 1.0
    record.parts = record.hit_count = cost = reasons = near_parts = equal_parts = 0
    record.party_parts, is_excluded = 0, False
    for number in range(subject.condition_count):
        condition = subject.conditions[number]
        is_found, role = condition.cost < NO_MATCH, condition.role
        if role == ROUTING_NUMBER and is_found and not subject.has_routing_number:
            condition.share, condition.is_whole = ROUTING_NUMBER_SHARE, True  # It has no label.
        if role == REQUIRED:
            if not is_found:
                return UNMATCHED
            cost, name_share = max(cost, condition.cost), name_share * condition.share
            reasons |= condition.reasons
            if condition.party_cost <= condition.cost:
                record.party_parts |= condition.part_bit
        elif role == EXCLUDED or condition.share == 1:
            is_excluded |= is_found and role == EXCLUDED
            continue
        elif role == ROUTING_NUMBER:
            routing_share = condition.share
        else:
            birth_share = min(birth_share, condition.share)
            near_parts |= condition.owner_parts if condition.reasons else 0
            equal_parts |= condition.owner_parts if condition.is_whole else 0
        record.parts |= condition.part_bit if role == REQUIRED or condition.is_whole else 0
        if not record.hit_count:
            record.passage = condition.hit.passage
            record.score += max(condition.hit.score, 0)
        record.hits[2 * record.hit_count] = condition.hit.start
        record.hits[2 * record.hit_count + 1] = condition.hit.stop
        record.hit_count += 1
    ownership = _find_contradiction(subject)
    reasons |= _NEAR_DATE if near_parts & ~equal_parts else 0
    reasons |= _DOUBTFUL if ownership == DOUBTFUL else 0
    strength, record.reasons = compute_strength(
        subject, cost, name_share, birth_share * routing_share, record.parts, reasons
    )
    record.key = strength | recency
    return REMOVED if is_excluded or ownership == PLAIN else MATCHED


@subroutine
def grade_record(workspace: Struct, segments: Array, segment: Struct, index: int) -> int:
    """Fill `subject.record` for the document of passage `index`. Return whether it is MATCHED."""
    subject, record, columns = workspace.subject, workspace.subject.record, get_columns(segment)
    record.document = segment.location | columns.passage_documents[index]
    record.score = record.spelling[0] = subject.has_routing_number = 0
    subject.loaded_document = ABSENT
    for number in range(subject.condition_count):
        condition = subject.conditions[number]
        condition.cost, condition.share, condition.reasons, condition.is_whole = NO_MATCH, 1.0, 0, 0
        condition.ownership, condition.party_cost = UNOWNED, NO_MATCH
    first = passage = _find_first_passage(workspace, segment, index)
    owner_parts, is_finished = 0, False
    while not is_finished:
        # A single condition can hold only in the passages that are candidates.
        is_candidate = workspace.candidates[passage >> 6] >> (passage & 63) & 1
        if is_candidate or subject.condition_count > 1 or not subject.has_all_mentions:
            _match_passage(workspace, segments, segment, passage)
        if subject.reads_qualifiers:
            owner_parts = _match_qualifiers(workspace, segment, owner_parts)
        passage = columns.next_passages[passage]
        is_finished = passage == first
    return _combine_conditions(subject, compute_recency(segment, index))
