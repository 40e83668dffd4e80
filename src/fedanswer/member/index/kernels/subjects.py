"""Finds the best records that have the terms of each subject of a query.

In each segment, the rarest required condition gives the passages to check. Every condition is then
evaluated on all passages of such a passage's document, so a conjunction holds within one record.
"""

from fedanswer.member.index.kernels.candidates import bind_condition, mark_candidates, mark_hints
from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.conditions import match_name, match_phrases
from fedanswer.member.index.kernels.forward import count_term, count_tokens, decode_passage
from fedanswer.member.index.kernels.intrinsics import (
    find_lowest_bit,
    get_columns,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import (
    ABSENT,
    INDEX_MASK,
    MAX_SCORE,
    MIN_DAY,
    Array,
    Struct,
)
from fedanswer.member.index.kernels.programs import (
    ABSENT_COST,
    BY_SCORE,
    BY_SPELLING,
    CAPACITY,
    CONDITION_COUNT,
    COST_UNIT,
    ENTRY_COUNT,
    FOUND_COST,
    MAX_WORK,
    ORDER,
    PROGRAM_HEADER_SIZE,
    REJECTION_COST,
    SAMPLE_SIZE,
    SIZE,
    WAIVERS,
)
from fedanswer.member.index.kernels.query import bind_query, load_query
from fedanswer.member.index.kernels.scoring import find_eligible_passages, is_expired

_PASSAGE_WORK = 500
_TOKEN_WORK = 2  # To decode a token, and again for each condition.


@subroutine
def _bind_program(
    matcher: Struct, segment: Struct, program: Array, names: Array
) -> tuple[int, int]:
    """Return the offset of the rarest required condition, and a bound on its passages."""
    condition, rarest, min_count = PROGRAM_HEADER_SIZE, ABSENT, 0
    for number in range(program[CONDITION_COUNT]):
        count = bind_condition(matcher, segment, program, condition, number, names)
        if program[condition + ABSENT_COST] >= REJECTION_COST:
            if not count:
                return condition, 0
            if rarest == ABSENT or count < min_count:
                rarest, min_count = condition, count
        condition += program[condition + SIZE]
    return rarest, min_count


@subroutine
def _sum_weights(workspace: Struct, start: int, stop: int) -> int:
    """Return the weight of the pattern's terms that occur among the tokens `start` to `stop`."""
    query, weight = workspace.query, 0
    for column in range(query.term_count):
        if count_term(workspace.passage, query.term_indexes[column], start, stop):
            weight += query.weights[column]
    return weight


@subroutine
def _match_condition(
    workspace: Struct, segment: Struct, program: Array, condition: int, number: int
) -> None:
    hit_count = workspace.matcher.hit_count
    if program[condition + ENTRY_COUNT]:
        match_name(workspace, segment, program, condition, number)
    if workspace.matcher.hit_count == hit_count:
        match_phrases(workspace, program, condition, number)


@subroutine
def _match_passage(
    workspace: Struct, segment: Struct, program: Array, index: int, is_last: bool
) -> int:
    """Add the hits of passage `index`, and return its score if that orders the candidates."""
    matcher, condition = workspace.matcher, PROGRAM_HEADER_SIZE
    decode_passage(workspace.passage, segment, index)
    token_count, first_hit = count_tokens(workspace.passage), matcher.hit_count
    matcher.remaining_work -= _PASSAGE_WORK + _TOKEN_WORK * token_count
    for number in range(program[CONDITION_COUNT]):
        _match_condition(workspace, segment, program, condition, number)
        matcher.remaining_work -= _TOKEN_WORK * token_count
        is_required = program[condition + ABSENT_COST] >= REJECTION_COST
        if is_last and is_required and matcher.costs[number] == ABSENT:
            return 0
        condition += program[condition + SIZE]
    for hit in range(first_hit, matcher.hit_count):
        workspace.hits[hit].passage = segment.location | index
    is_scored = program[ORDER] == BY_SCORE and first_hit < matcher.hit_count
    return _sum_weights(workspace, 0, token_count) if is_scored else 0


@subroutine
def _match_document(workspace: Struct, segment: Struct, program: Array, index: int) -> int:
    """Add the hits of the document of passage `index`, unmark it, and return its best score."""
    matcher, next_passages, score = workspace.matcher, get_columns(segment).next_passages, 0
    first, sibling = index, next_passages[index]
    while sibling != index:  # The hits that are kept must not depend on `index`.
        first, sibling = min(first, sibling), next_passages[sibling]
    for number in range(program[CONDITION_COUNT]):
        matcher.costs[number], matcher.hit_counts[number] = ABSENT, 0
    sibling, is_last = first, False
    while not is_last:
        is_last = next_passages[sibling] == first
        is_marked = sibling == index or matcher.bitmap[sibling >> 6] >> (sibling & 63) & 1
        matcher.bitmap[sibling >> 6] &= ~(1 << (sibling & 63))
        if is_marked or program[CONDITION_COUNT] > 1:
            score = max(score, _match_passage(workspace, segment, program, sibling, is_last))
        sibling = next_passages[sibling]
    return score


@subroutine
def _sum_costs(matcher: Struct, program: Array) -> int:
    condition, found, cost, spelling_cost = PROGRAM_HEADER_SIZE, 0, 0, 0
    for number in range(program[CONDITION_COUNT]):
        is_found = matcher.costs[number] != ABSENT
        if not found & program[condition + WAIVERS]:
            cost += program[condition + (FOUND_COST if is_found else ABSENT_COST)]
        spelling_cost += max(matcher.costs[number], 0)
        found |= is_found << number
        condition += program[condition + SIZE]
    return cost + min(spelling_cost, COST_UNIT - 1)


@subroutine
def _compute_key(program: Array, cost: int, score: int, day: int) -> int:
    if program[ORDER] != BY_SPELLING:
        cost -= cost % COST_UNIT
    return (
        REJECTION_COST - cost << 48
        | (score if program[ORDER] == BY_SCORE else 0) << 32
        | day - MIN_DAY
    )


@subroutine
def offer_document(
    workspace: Struct, segment: Struct, program: Array, index: int, rows: tuple[int, int]
) -> int:
    """Insert the document of passage `index` among the sorted candidates `rows`, if it ranks.

    Return the new end of those rows. Of equal keys, the first offered wins.
    """
    matcher, candidates, (start, stop) = workspace.matcher, workspace.candidates, rows
    first_hit, columns = matcher.hit_count, get_columns(segment)
    score = _match_document(workspace, segment, program, index)
    cost, day = _sum_costs(matcher, program), columns.passage_days[index]
    key, is_full = _compute_key(program, cost, score, day), stop - start == program[CAPACITY]
    if cost >= REJECTION_COST or (is_full and key <= candidates[stop - 1].key):
        matcher.hit_count = first_hit
        return stop
    row = stop - is_full
    while row > start and key > candidates[row - 1].key:
        candidates[row] = candidates[row - 1]
        row -= 1
    candidate = candidates[row]
    candidate.key, candidate.document = key, segment.location | columns.passage_documents[index]
    candidate.day, candidate.cost = day, cost
    candidate.first_hit, candidate.hit_count = first_hit, matcher.hit_count - first_hit
    return stop + (not is_full)


@subroutine
def _prefetch_passages(
    matcher: Struct, segment: Struct, word: int, depth: int, min_day: int
) -> int:
    """Prefetch for the next marked word below `word`, and return it. Depth 1 reads depth 0's."""
    columns = get_columns(segment)
    word -= 1
    while word >= 0 and not matcher.bitmap[word]:
        word -= 1
    bits = matcher.bitmap[word] if word >= 0 else 0
    while bits:
        index, bits = word * 64 + find_lowest_bit(bits), bits & bits - 1
        if depth == 0:
            prefetch_line(get_pointer(columns.forward_offsets, index))
            prefetch_line(get_pointer(columns.passage_days, index))
            prefetch_line(get_pointer(columns.next_passages, index))
        elif columns.passage_days[index] >= min_day:
            offsets = get_pointer(columns.forward_offsets, index)
            for offset in range(offsets[0], offsets[1] + 63, 64):
                prefetch_line(get_pointer(columns.forward, offset))
    return word


@subroutine
def _search_segment(
    workspace: Struct, segment: Struct, program: Array, rows: tuple[int, int], min_cost: int
) -> int:
    """Offer the marked passages, the latest imported first, and return the new end of `rows`.

    A record without a passage in `matcher.hints` counts as costing at least `min_cost`.
    """
    matcher, days = workspace.matcher, get_columns(segment).passage_days
    next_passages, (start, stop) = get_columns(segment).next_passages, rows
    near_word = far_word = segment.word_count
    for _ in range(4):
        far_word = _prefetch_passages(matcher, segment, far_word, 0, MIN_DAY)
    for _ in range(2):
        near_word = _prefetch_passages(matcher, segment, near_word, 1, MIN_DAY)
    for word in range(segment.word_count - 1, -1, -1):
        if not matcher.bitmap[word]:
            continue
        min_day = MIN_DAY  # Of a passage that will probably be decoded.
        if stop - start == program[CAPACITY] and not workspace.candidates[stop - 1].cost:
            min_day = workspace.candidates[stop - 1].day
        far_word = _prefetch_passages(matcher, segment, far_word, 0, min_day)
        near_word = _prefetch_passages(matcher, segment, near_word, 1, min_day)
        matcher.bitmap[word] &= find_eligible_passages(workspace.query, segment, word)
        while matcher.bitmap[word] and matcher.remaining_work >= 0:
            index = word * 64 + find_lowest_bit(matcher.bitmap[word])
            matcher.bitmap[word] &= matcher.bitmap[word] - 1
            is_hinted = matcher.hints[word] >> (index & 63) & 1 or next_passages[index] != index
            max_key = _compute_key(program, 0 if is_hinted else min_cost, MAX_SCORE, days[index])
            if stop - start < program[CAPACITY] or max_key > workspace.candidates[stop - 1].key:
                stop = offer_document(workspace, segment, program, index, (start, stop))
    return stop


@kernel
def find_records(
    batch: Array,
    query_index: int,
    programs: Array,
    names: Array,
    segments: Array,
    workspaces: Array,
) -> int:
    """Fill `workspace.candidates` for the consecutive `programs`, and return their number.

    A program's CAPACITY becomes the number of its candidates. Its MAX_WORK becomes negative if the
    search did not finish.
    """
    workspace, offset, stop = workspaces[0], 0, 0
    matcher = workspace.matcher
    load_query(workspace.query, batch, query_index)
    matcher.hit_count = 0
    while offset < len(programs):
        program, start = get_pointer(programs, offset), stop
        matcher.remaining_work, searched_count = program[MAX_WORK], 0
        for segment in segments:
            if is_expired(batch) or matcher.remaining_work < 0:
                matcher.remaining_work = -1
                break
            is_full = stop - start == program[CAPACITY]
            is_sampled = is_full and searched_count >= program[SAMPLE_SIZE]
            searched_count += segment.passage_count
            max_key = _compute_key(program, 0, MAX_SCORE, segment.last_day)
            if is_full and max_key <= workspace.candidates[stop - 1].key:
                continue
            if is_sampled and program[CONDITION_COUNT] == 1:
                break
            rarest, count = _bind_program(matcher, segment, program, names)
            if count:
                bind_query(workspace.query, segment)
                mark_candidates(matcher, segment, program, rarest, count)
                min_cost = max(mark_hints(matcher, segment, program), REJECTION_COST * is_sampled)
                stop = _search_segment(workspace, segment, program, (start, stop), min_cost)
        program[CAPACITY], program[MAX_WORK] = stop - start, matcher.remaining_work
        offset += program[SIZE]
    return stop


@kernel
def score_candidates(
    batch: Array, query_index: int, rows: Array, hits: Array, segments: Array, workspaces: Array
) -> None:
    """Copy candidate `rows` and their consecutive `hits` to the workspace, with their scores."""
    workspace, position, bound_index = workspaces[0], 0, ABSENT
    passage = workspace.passage
    load_query(workspace.query, batch, query_index)
    for row in range(len(rows)):
        workspace.candidates[row] = rows[row]
        candidate = workspace.candidates[row]
        candidate.first_hit, candidate.score = position, 0
        for _ in range(candidate.hit_count):
            workspace.hits[position] = hits[position]
            hit, position = workspace.hits[position], position + 1
            hit.score = start = stop = 0
            if not workspace.query.term_count:
                continue
            if hit.passage >> 32 != bound_index:
                bound_index = hit.passage >> 32
                bind_query(workspace.query, segments[bound_index])
            decode_passage(passage, segments[bound_index], hit.passage & INDEX_MASK)
            for bound in range(passage.sentence_count + 1):
                offset = passage.text_offset + passage.text_offsets[bound]
                start = passage.token_offsets[bound] if offset <= hit.start else start
                stop = passage.token_offsets[bound] if offset <= hit.stop else stop
            hit.score = _sum_weights(workspace, start, stop)
            score = _sum_weights(workspace, 0, count_tokens(passage))
            candidate.score = max(candidate.score, score)
