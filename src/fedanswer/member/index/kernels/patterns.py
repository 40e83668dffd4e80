"""Compares each selected passage with its pattern, and fills the reply's pattern features.

Sums of vectors are integers, so the features are the same on every CPU.
"""

import math

import numpy as np

from fedanswer.common.protocol.replies import MAX_PHRASE_DISTANCE
from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.dictionary import find_term_slot
from fedanswer.member.index.kernels.forward import count_tokens, decode_passage
from fedanswer.member.index.kernels.intrinsics import get_columns, get_fields, get_pointer
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, Array, Struct
from fedanswer.member.vectors.table import DIMENSION_COUNT, SLOT_COUNT, UNLISTED_WORD, VECTOR_SCALE

WINDOW_RADIUS = 2  # Sentences on each side of the best one.
EQUAL_SIMILARITY = 255
# A word match packs, in descending priority: the similarity, the number of its sides on which
# another term is near, whether it is affirmed, and its position.
_SIMILARITY_SHIFT, _NEIGHBOR, _AFFIRMED = 11, 1 << 9, 1 << 8


@subroutine
def _find_word(table: Struct, term: int) -> int:
    slots = get_pointer(table.slots, 0)
    row = slots[find_term_slot(slots, SLOT_COUNT, get_pointer(table.terms, 0), term)]
    return UNLISTED_WORD if row == ABSENT else int(row)


@subroutine
def _add_vector(total: Array, table: Struct, word: int) -> None:
    vector, norm = get_pointer(table.vectors, word * DIMENSION_COUNT), table.norms[word]
    for index in range(DIMENSION_COUNT):
        total[index] += norm * vector[index]


@subroutine
def _compute_cosine(left: Array, right: Array) -> float:
    product, left_square, right_square = 0, 1, 1
    for index in range(DIMENSION_COUNT):
        product += left[index] * right[index]
        left_square += left[index] * left[index]
        right_square += right[index] * right[index]
    return max(product, 0) / (math.sqrt(left_square) * math.sqrt(right_square))


@subroutine
def _compare_words(table: Struct, word: int, pattern_word: int) -> int:
    """Return the cosine of two words as a byte, reduced if `word` is the more common."""
    left = get_pointer(table.vectors, word * DIMENSION_COUNT)
    right = get_pointer(table.vectors, pattern_word * DIMENSION_COUNT)
    product = np.int32(0)
    for index in range(DIMENSION_COUNT):
        product = np.int32(product + left[index] * right[index])
    if product <= 0:
        return 0
    factor = math.sqrt(min(table.rarities[word] / table.rarities[pattern_word], 1.0))
    return min(int(product * factor * (EQUAL_SIMILARITY / VECTOR_SCALE**2)), EQUAL_SIMILARITY - 1)


@subroutine
def _load_pattern(pattern: Struct, table: Struct, terms: Array, capacity: int) -> None:
    pattern.term_count = pattern.total_rarity = 0
    pattern.vector[:] = 0
    for column in range(capacity):
        if terms[column]:
            pattern.terms[column] = terms[column]
            pattern.words[column] = word = _find_word(table, terms[column])
            pattern.total_rarity += table.rarities[word]
            pattern.term_count += 1
            _add_vector(get_pointer(pattern.vector, 0), table, word)


@subroutine
def _match_sentence(
    workspace: Struct, table: Struct, term_hashes: Array, sentence: int, frequencies: Array
) -> tuple[float, int, int]:
    """Find the closest word to each term, and add the terms' occurrences to `frequencies`.

    Return the sentence's cosine, its mean word similarity, and a bitmap of the terms it negates.
    """
    pattern, passage = workspace.pattern, workspace.passage
    matches = get_pointer(pattern.matches[sentence], 0)
    for column in range(pattern.term_count):
        matches[column] = 0
    pattern.sentence_vector[:] = 0
    covered_rarity, total_rarity, negated_terms = 0, 0, 0
    previous_column, previous_match = ABSENT, 0
    first_token = passage.token_offsets[sentence]
    for offset in range(passage.token_offsets[sentence + 1] - first_token):
        term = term_hashes[passage.tokens[first_token + offset]]
        word, best_similarity = _find_word(table, term), 0
        has_vector = table.has_vectors != 0 and table.norms[word] != 0
        is_negated = passage.negations[sentence] >> min(offset, 63) & 1
        details = (1 - is_negated) * _AFFIRMED | pattern.position & 255
        for column in range(pattern.term_count):
            if term == pattern.terms[column]:
                match = EQUAL_SIMILARITY << _SIMILARITY_SHIFT | details
                frequencies[column] = min(frequencies[column] + 1, 255)
                negated_terms |= is_negated << column
                if previous_match and 0 < (match - previous_match) & 255 <= MAX_PHRASE_DISTANCE:
                    match, previous_match = match + _NEIGHBOR, previous_match + _NEIGHBOR
                    matches[previous_column] = max(matches[previous_column], previous_match)
                previous_column, previous_match = column, match
            elif has_vector:
                similarity = _compare_words(table, word, pattern.words[column])
                match = similarity << _SIMILARITY_SHIFT | details
            else:
                continue
            matches[column] = max(matches[column], match)
            best_similarity = max(best_similarity, match >> _SIMILARITY_SHIFT)
        if has_vector:
            _add_vector(get_pointer(pattern.sentence_vector, 0), table, word)
        # Function words, and the terms of names and identifiers, count only if they are asked for.
        if table.norms[word] or best_similarity:
            covered_rarity += best_similarity * table.rarities[word]
            total_rarity += table.rarities[word]
            pattern.position += 1
    vectors = get_pointer(pattern.vector, 0), get_pointer(pattern.sentence_vector, 0)
    cosine = _compute_cosine(*vectors) if table.has_vectors else 0.0
    return cosine, covered_rarity // max(total_rarity, 1), negated_terms


@subroutine
def _choose_sentence(
    batch: Array, workspace: Struct, table: Struct, segment: Struct, row: int, first_cell: int
) -> None:
    """Write the features of the decoded passage's best sentence and of its strongest denial."""
    fields, pattern = get_fields(batch), workspace.pattern
    frequencies = get_pointer(fields.term_frequencies, first_cell)
    best_score, best_denied_rarity, pattern.position = -1.0, 0, 0
    for sentence in range(workspace.passage.sentence_count):
        cosine, coverage, negated_terms = _match_sentence(
            workspace, table, get_columns(segment).term_hashes, sentence, frequencies
        )
        score, denied_rarity = EQUAL_SIMILARITY * cosine * pattern.total_rarity, 0
        for column in range(pattern.term_count):
            rarity = table.rarities[pattern.words[column]]
            score += rarity * (pattern.matches[sentence, column] >> _SIMILARITY_SHIFT)
            denied_rarity += rarity * (negated_terms >> column & 1)
        if score > best_score:
            best_score, fields.best_sentences[row] = score, sentence
            fields.similarities[row], fields.sentence_coverages[row] = int(255 * cosine), coverage
        if denied_rarity > best_denied_rarity:
            best_denied_rarity, fields.denied_terms[row] = denied_rarity, negated_terms


@subroutine
def _describe_window(batch: Array, workspace: Struct, row: int, first_cell: int) -> None:
    """Write each term's closest word near the best sentence, which wins ties."""
    fields, matches = get_fields(batch), workspace.pattern.matches
    best = fields.best_sentences[row]
    stop = min(best + WINDOW_RADIUS + 1, workspace.passage.sentence_count)
    for column in range(workspace.pattern.term_count):
        match = matches[best, column]
        for sentence in range(max(best - WINDOW_RADIUS, 0), stop):
            if matches[sentence, column] >> _SIMILARITY_SHIFT > match >> _SIMILARITY_SHIFT:
                match = matches[sentence, column]
        fields.term_similarities[first_cell + column] = match >> _SIMILARITY_SHIFT
        fields.term_positions[first_cell + column] = match & 255
        if match >> _SIMILARITY_SHIFT and not match & _AFFIRMED:
            fields.negated_terms[row] |= 1 << column


@kernel
def fill_pattern_features(batch: Array, segments: Array, tables: Array, workspaces: Array) -> None:
    """Fill the pattern features and `best_sentences` of the selected passages."""
    fields, table, workspace = get_fields(batch), tables[0], workspaces[0]
    pattern = workspace.pattern
    for query_index in range(fields.query_count):
        start, stop = fields.term_offsets[query_index], fields.term_offsets[query_index + 1]
        if not fields.is_active[query_index] or not fields.terms[start]:
            continue
        _load_pattern(pattern, table, get_pointer(fields.terms, start), stop - start)
        for column in range(pattern.term_count):
            fields.term_rarities[start + column] = table.rarities[pattern.words[column]]
        for slot in range(fields.top_k):
            row, first_cell = query_index * fields.top_k + slot, slot * fields.term_count + start
            if fields.passages[row] == ABSENT:
                break
            segment = segments[fields.passages[row] >> 32]
            decode_passage(workspace.passage, segment, fields.passages[row] & INDEX_MASK)
            fields.lengths[row] = count_tokens(workspace.passage)
            _choose_sentence(batch, workspace, table, segment, row, first_cell)
            _describe_window(batch, workspace, row, first_cell)
