"""Compares each selected passage with its pattern, and fills the reply's pattern features.

Sums of vectors are integers, so the features are the same on every CPU.
"""

import math

import numpy as np

from fedanswer.common.protocol.replies import MAX_PHRASE_DISTANCE
from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.dictionary import find_term_slot
from fedanswer.member.index.kernels.forward import count_tokens, decode_passage
from fedanswer.member.index.kernels.intrinsics import (
    find_in_range,
    find_lowest_bit,
    get_columns,
    get_fields,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, Array, Struct
from fedanswer.member.vectors.table import DIMENSION_COUNT, SLOT_COUNT, UNLISTED_WORD, VECTOR_SCALE

WINDOW_RADIUS = 2  # Sentences on each side of the best one.
EQUAL_SIMILARITY = 255
MIN_COSINE = 0.25  # Of two words. Nearly all unrelated pairs are below it.
_CACHE_LINE_BYTES = 64
# A word match packs, in descending priority: the similarity, whether it is in the best sentence,
# the number of its sides on which another term is near, whether it is affirmed, and its position.
_SIMILARITY_SHIFT, _IN_BEST_SENTENCE, _NEIGHBOR, _AFFIRMED = 12, 1 << 11, 1 << 9, 1 << 8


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
    if product < MIN_COSINE * VECTOR_SCALE**2:
        return 0
    factor = math.sqrt(min(table.rarities[word] / table.rarities[pattern_word], 1.0))
    return min(int(product * factor * (EQUAL_SIMILARITY / VECTOR_SCALE**2)), EQUAL_SIMILARITY - 1)


@subroutine
def _load_pattern(pattern: Struct, table: Struct, terms: Array, capacity: int) -> None:
    pattern.term_count = 0
    pattern.vector[:] = 0
    for column in range(capacity):
        if terms[column]:
            pattern.terms[column] = terms[column]
            pattern.words[column] = word = _find_word(table, terms[column])
            pattern.term_count += 1
            _add_vector(get_pointer(pattern.vector, 0), table, word)


@subroutine
def _sum_rarities(pattern: Struct, table: Struct, terms: int) -> int:
    total = 0
    while terms:
        total += table.rarities[pattern.words[find_lowest_bit(terms)]]
        terms &= terms - 1
    return total


@subroutine
def _count_terms(frequencies: Array, terms: int) -> None:
    while terms:
        column = find_lowest_bit(terms)
        frequencies[column] += frequencies[column] < 255
        terms &= terms - 1


@subroutine
def _find_terms(
    batch: Array, workspace: Struct, table: Struct, term_hashes: Array, row: int, first_cell: int
) -> None:
    """Write the decoded passage's term frequencies, best sentence and strongest denial."""
    fields, pattern, passage = get_fields(batch), workspace.pattern, workspace.passage
    best_rarity, best_denied_rarity = -1, 0
    for sentence in range(passage.sentence_count):
        held_terms, negated_terms, first_token = 0, 0, passage.token_offsets[sentence]
        for offset in range(passage.token_offsets[sentence + 1] - first_token):
            term = term_hashes[passage.tokens[first_token + offset]]
            terms = find_in_range(get_pointer(pattern.terms, 0), term, term)
            terms &= (1 << pattern.term_count) - 1
            held_terms |= terms
            negated_terms |= terms * (passage.negations[sentence] >> min(offset, 63) & 1)
            _count_terms(get_pointer(fields.term_frequencies, first_cell), terms)
        rarity = _sum_rarities(pattern, table, held_terms)
        if rarity > best_rarity and not fields.has_typology_cues[row]:
            best_rarity, fields.best_sentences[row] = rarity, sentence
        rarity = _sum_rarities(pattern, table, negated_terms)
        if rarity > best_denied_rarity:
            best_denied_rarity, fields.denied_terms[row] = rarity, negated_terms


@subroutine
def _match_sentence(
    workspace: Struct, table: Struct, term_hashes: Array, sentence: int, is_best: bool
) -> int:
    """Update the closest word to each term, and return the sentence's mean word similarity."""
    pattern, passage, matches = workspace.pattern, workspace.passage, workspace.pattern.matches
    covered_rarity, total_rarity, previous_column, previous_match = 0, 0, 0, 0
    first_token = passage.token_offsets[sentence]
    for offset in range(passage.token_offsets[sentence + 1] - first_token):
        term = term_hashes[passage.tokens[first_token + offset]]
        word, best_similarity = _find_word(table, term), 0
        has_vector = table.has_vectors != 0 and table.norms[word] != 0
        is_affirmed = ~passage.negations[sentence] >> min(offset, 63) & 1
        details = is_best * _IN_BEST_SENTENCE | is_affirmed * _AFFIRMED | pattern.position & 255
        for column in range(pattern.term_count):
            if term == pattern.terms[column]:
                match = EQUAL_SIMILARITY << _SIMILARITY_SHIFT | details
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
        if has_vector and is_best:
            _add_vector(get_pointer(pattern.sentence_vector, 0), table, word)
        # Function words, and the terms of names and identifiers, count only if they are asked for.
        if table.norms[word] or best_similarity:
            covered_rarity += best_similarity * table.rarities[word]
            total_rarity += table.rarities[word]
            pattern.position += 1
    return covered_rarity // max(total_rarity, 1)


@subroutine
def _prefetch_vectors(
    passage: Struct, table: Struct, term_hashes: Array, start: int, stop: int
) -> None:
    """Overlap the cache misses of the words in sentences `start` to `stop`."""
    for position in range(passage.token_offsets[start], passage.token_offsets[stop]):
        word = _find_word(table, term_hashes[passage.tokens[position]])
        for offset in range(0, DIMENSION_COUNT * table.has_vectors, _CACHE_LINE_BYTES):
            prefetch_line(get_pointer(table.vectors, word * DIMENSION_COUNT + offset))


@subroutine
def _describe_window(
    batch: Array, workspace: Struct, table: Struct, term_hashes: Array, row: int, first_cell: int
) -> None:
    """Write the features of the best sentence, and each term's closest word near it."""
    fields, pattern = get_fields(batch), workspace.pattern
    pattern.matches[:], pattern.sentence_vector[:], pattern.position = 0, 0, 0
    best = fields.best_sentences[row]
    stop = min(best + WINDOW_RADIUS + 1, workspace.passage.sentence_count)
    _prefetch_vectors(workspace.passage, table, term_hashes, max(best - WINDOW_RADIUS, 0), stop)
    for sentence in range(max(best - WINDOW_RADIUS, 0), stop):
        coverage = _match_sentence(workspace, table, term_hashes, sentence, sentence == best)
        fields.sentence_coverages[row] += coverage * (sentence == best)
    vectors = get_pointer(pattern.vector, 0), get_pointer(pattern.sentence_vector, 0)
    fields.similarities[row] = int(255 * _compute_cosine(*vectors))
    for column in range(pattern.term_count):
        match = pattern.matches[column]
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
            term_hashes = get_columns(segment).term_hashes
            _find_terms(batch, workspace, table, term_hashes, row, first_cell)
            _describe_window(batch, workspace, table, term_hashes, row, first_cell)
