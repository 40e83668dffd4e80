"""Finds the phrases and names of one condition in a decoded passage.

A condition is addressed by its offset in the program. `matcher.term_indexes` has the same offsets.
"""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.forward import count_term, count_tokens
from fedanswer.member.index.kernels.intrinsics import (
    count_bits,
    find_lowest_bit,
    get_columns,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import (
    ABSENT,
    MAX_CONDITION_HITS,
    MAX_HITS,
    NAME_BUCKET_COUNT,
    Array,
    Struct,
)
from fedanswer.member.index.kernels.programs import (
    ANCHOR_WORDS,
    CONDITION_HEADER_SIZE,
    COST_UNIT,
    ENTRY_COUNT,
    INITIALS,
    PARTNER_WORDS,
    REQUIRED_WORDS,
    SIZE,
    WORD_COUNT,
)
from fedanswer.member.names.keys import (
    COST_SHIFT,
    DOUBTFUL_COST,
    INITIAL_MASK,
    INITIAL_SHIFT,
    MAJOR_SHIFT,
    PART_COUNT,
)

_MAX_NAME_DISTANCE = 96  # In tokens, which include the other terms of an adjacent sentence.
_ANCHOR_WORK = 300
_MAX_FURTHER_WORDS = 3  # Possible names between the words of a name.


@subroutine
def _find_sentence(passage: Struct, position: int) -> int:
    sentence = 0
    while position >= passage.token_offsets[sentence + 1]:
        sentence += 1
    return sentence


@subroutine
def _add_hit(workspace: Struct, number: int, cost: int, first: int, last: int) -> None:
    """Record that condition `number` holds in the sentences from `first` to `last`."""
    matcher, passage = workspace.matcher, workspace.passage
    if matcher.costs[number] == ABSENT or cost < matcher.costs[number]:
        matcher.costs[number] = cost
    elif matcher.hit_counts[number] >= MAX_CONDITION_HITS:
        return
    if matcher.hit_count == MAX_HITS:
        matcher.remaining_work = -1
        return
    hit = workspace.hits[matcher.hit_count]
    hit.condition, hit.cost = number, cost
    hit.start = passage.text_offset + passage.text_offsets[first]
    hit.stop = passage.text_offset + passage.text_offsets[last + 1]
    matcher.hit_counts[number] += 1
    matcher.hit_count += 1


@subroutine
def get_phrase_offset(program: Array, condition: int) -> int:
    """Return the offset of the first phrase of `condition`."""
    return int(condition + CONDITION_HEADER_SIZE + 2 * program[condition + ENTRY_COUNT])


@subroutine
def match_phrases(workspace: Struct, program: Array, condition: int, number: int) -> None:
    """Add a hit for each sentence that has the consecutive terms of a phrase of `condition`."""
    passage, start = workspace.passage, get_phrase_offset(program, condition)
    tokens, token_count = get_pointer(passage.tokens, 0), count_tokens(passage)
    for offset in range(start, condition + program[condition + SIZE]):
        if program[offset]:
            continue
        phrase, length = get_pointer(workspace.matcher.term_indexes, start), offset - start
        start = offset + 1
        if phrase[0] == ABSENT or not count_term(passage, phrase[0], 0, token_count):
            continue
        for sentence in range(passage.sentence_count):
            last = passage.token_offsets[sentence + 1] - length
            for position in range(passage.token_offsets[sentence], last + 1):
                matched = 0
                while matched < length and tokens[position + matched] == phrase[matched]:
                    matched += 1
                if matched == length:
                    _add_hit(workspace, number, 0, sentence, sentence)
                    break


@subroutine
def _find_entry(matcher: Struct, entry: int, term: int) -> int:
    """Return the first entry for `term` in the hash chain from `entry`, or ABSENT."""
    while entry != ABSENT and matcher.term_indexes[entry] != term:
        entry = matcher.next_entries[entry]
    return entry


@subroutine
def _apply_flags(matcher: Struct, flags: int) -> bool:
    """Lower the costs of the word parts in `flags`, and return whether one fell."""
    is_lowered, cost = False, flags >> COST_SHIFT
    parts = flags & (1 << PART_COUNT) - 1
    while parts:
        part, parts = find_lowest_bit(parts), parts & parts - 1
        if cost < matcher.part_costs[part]:
            matcher.part_costs[part], is_lowered = cost, True
    return is_lowered


@subroutine
def _apply_neighbours(
    workspace: Struct,
    hashes: Array,
    program: Array,
    target: tuple[int, int],
    anchor: int,
    step: int,
) -> int:
    """Apply the name terms on one side of token `anchor`, and return the farthest that helped.

    `target` is the condition's offset and number.
    """
    matcher, passage, (condition, number) = workspace.matcher, workspace.passage, target
    first_entries = get_pointer(matcher.first_entries, number * NAME_BUCKET_COUNT)
    word_count, initials = program[condition + WORD_COUNT], program[condition + INITIALS]
    sentence, farthest, word_distance = _find_sentence(passage, anchor), anchor, 0
    stop = max(-1, min(anchor + step * _MAX_NAME_DISTANCE, count_tokens(passage)))
    for position in range(anchor + step, stop, step):
        term = passage.tokens[position]
        term_hash = np.int64(hashes[term])
        if term_hash >= 0:
            continue
        initial = term_hash >> INITIAL_SHIFT & INITIAL_MASK
        word_distance += initial != 0
        # A sound term belongs to the spelling term before it.
        distance = word_distance + (initial == 0 and step < 0)
        if distance == 0:
            continue
        if distance >= word_count + _MAX_FURTHER_WORDS:
            break
        is_inside = (
            passage.token_offsets[sentence] <= position < passage.token_offsets[sentence + 1]
        )
        penalty = max(distance - word_count + 1, 0) + (not is_inside) << COST_SHIFT
        # The farther a word is, the closer its spelling must be.
        max_cost = DOUBTFUL_COST - 1 if is_inside else 0
        max_cost = COST_UNIT if is_inside and distance <= word_count else max_cost
        entry = _find_entry(matcher, first_entries[term & NAME_BUCKET_COUNT - 1], term)
        while entry != ABSENT:
            flags = program[entry + program[condition + ENTRY_COUNT]]
            if flags >> COST_SHIFT <= max_cost and _apply_flags(matcher, flags + penalty):
                farthest = position
            entry = _find_entry(matcher, matcher.next_entries[entry], term)
        for word in range(word_count if initial and initials and max_cost == COST_UNIT else 0):
            flags = (1 | 1 << MAJOR_SHIFT) << word | penalty + (
                DOUBTFUL_COST * (step > 0) << COST_SHIFT
            )
            if initials >> 8 * word & INITIAL_MASK == initial and _apply_flags(matcher, flags):
                farthest = position
    return farthest


@subroutine
def _match_anchor(
    workspace: Struct,
    hashes: Array,
    program: Array,
    target: tuple[int, int],
    anchor: int,
    flags: int,
) -> None:
    """Add a hit if the term at `anchor`, which has `flags`, and those near it can be the name."""
    matcher, (condition, number) = workspace.matcher, target
    for part in range(PART_COUNT):
        matcher.part_costs[part] = COST_UNIT
    _apply_flags(matcher, flags)
    matcher.remaining_work -= _ANCHOR_WORK
    if not np.int64(hashes[workspace.passage.tokens[anchor]]) >> INITIAL_SHIFT & INITIAL_MASK:
        anchor = max(anchor - 1, 0)
    first = _apply_neighbours(workspace, hashes, program, target, anchor, -1)
    last = _apply_neighbours(workspace, hashes, program, target, anchor, 1)
    words = cost = omission_cost = 0
    for word in range(program[condition + WORD_COUNT]):
        word_cost = max(matcher.part_costs[word], matcher.part_costs[MAJOR_SHIFT + word])
        if word_cost < COST_UNIT:
            words, cost = words | 1 << word, cost + word_cost
        else:
            omission_cost += 1 if 0 < word < program[condition + WORD_COUNT] - 1 else DOUBTFUL_COST
    needs_partner = program[condition + ANCHOR_WORDS] != program[condition + PARTNER_WORDS]
    is_lone = omission_cost > 0 and count_bits(words) == 1
    if (is_lone and (needs_partner or cost > 1)) or program[condition + REQUIRED_WORDS] & ~words:
        return
    if words & program[condition + ANCHOR_WORDS] and words & program[condition + PARTNER_WORDS]:
        cost += omission_cost
        passage = workspace.passage
        _add_hit(
            workspace, number, cost, _find_sentence(passage, first), _find_sentence(passage, last)
        )


@subroutine
def match_name(
    workspace: Struct, segment: Struct, program: Array, condition: int, number: int
) -> None:
    """Add a hit wherever an anchor word and a partner word of the probe are close together."""
    matcher, tokens = workspace.matcher, get_pointer(workspace.passage.tokens, 0)
    first_entries = get_pointer(matcher.first_entries, number * NAME_BUCKET_COUNT)
    for position in range(count_tokens(workspace.passage)):
        entry = first_entries[tokens[position] & NAME_BUCKET_COUNT - 1]
        while entry != ABSENT:
            is_close = 0 <= matcher.costs[number] < DOUBTFUL_COST
            if is_close and matcher.hit_counts[number] >= MAX_CONDITION_HITS:
                return
            flags = program[entry + program[condition + ENTRY_COUNT]]
            is_anchor = flags >> MAJOR_SHIFT & program[condition + ANCHOR_WORDS]
            if is_anchor and matcher.term_indexes[entry] == tokens[position]:
                hashes = get_columns(segment).term_hashes
                _match_anchor(workspace, hashes, program, (condition, number), position, flags)
            entry = matcher.next_entries[entry]
