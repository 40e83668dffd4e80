"""Compares each selected passage with its pattern, and fills the reply's pattern features.

Sums of vectors are integers, so the features are the same on every CPU.
"""

import math

import numpy as np

from fedanswer.common.protocol.cells import MAX_PHRASE_DISTANCE, RARITY_SCALE
from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.dictionary import find_term_slot
from fedanswer.member.index.kernels.forward import (
    complete_negations,
    count_hits,
    count_tokens,
    decode_passage,
    match_terms,
)
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    find_lowest_bit,
    get_columns,
    get_fields,
    get_pointer,
    multiply_vectors,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, MAX_TERM_WORDS, Array, Struct
from fedanswer.member.index.kernels.query import count_terms, count_words, find_term
from fedanswer.member.vectors.table import DIMENSION_COUNT, SLOT_COUNT, UNLISTED_WORD, VECTOR_SCALE

WINDOW_RADIUS = 2  # Sentences on each side of the best one.
EQUAL_SIMILARITY = 255
MIN_COSINE = 0.25  # Of two words. Nearly all unrelated pairs are below it.
# A weak passage has at most a third of the rarity of the pattern's words, and at most this rarity
# in words and cues. A word that English lacks exceeds that alone (journal/typology-tags.md).
WEAK_SHARE_DIVISOR, MAX_WEAK_RARITY, _NAME_RARITY = 3, 20 * RARITY_SCALE, 11 * RARITY_SCALE
_CACHE_LINE_BYTES = 64
_VECTOR_BIAS = 128  # Makes a pattern's vectors unsigned, as the CPU's byte product requires.
_COMPLETE_SENTENCE = 1 << 16  # Above any sum of rarities.
# A word match packs, in descending priority: the similarity, whether it is in the best sentence,
# the number of its sides on which another term is near, whether it is affirmed, and its position.
_SIMILARITY_SHIFT, _IN_BEST_SENTENCE, _NEIGHBOR, _AFFIRMED = 12, 1 << 11, 1 << 9, 1 << 8


@subroutine
def _find_word(table: Struct, term: int) -> int:
    slots = get_pointer(table.slots, 0)
    row = slots[find_term_slot(slots, SLOT_COUNT, get_pointer(table.terms, 0), term)]
    return UNLISTED_WORD if row == ABSENT else int(row)


@kernel
def find_term_words(tables: Array, terms: Array, words: Array) -> None:
    """Write the word table's row of each of `terms` to `words`."""
    for index in range(len(terms)):
        words[index] = _find_word(tables[0], terms[index])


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
def _multiply_word(pattern: Struct, row: int, vector: Array) -> int:
    return int(multiply_vectors(get_pointer(pattern.word_vectors, row * DIMENSION_COUNT), vector))


@subroutine
def _compare_words(table: Struct, word: int, pattern_word: int, product: int) -> int:
    """Return the cosine of two words as a byte, reduced if `word` is the more common."""
    if product < MIN_COSINE * VECTOR_SCALE**2:
        return 0
    factor = math.sqrt(min(table.rarities[word] / table.rarities[pattern_word], 1.0))
    return min(int(product * factor * (EQUAL_SIMILARITY / VECTOR_SCALE**2)), EQUAL_SIMILARITY - 1)


@subroutine
def _load_vectors(pattern: Struct, table: Struct) -> None:
    """Row `word_count` of `word_vectors` is the bias alone. Cues match only exactly."""
    pattern.vector[:] = 0
    for column in range(pattern.word_count + 1):
        word = pattern.words[column] if column < pattern.word_count else UNLISTED_WORD
        _add_vector(get_pointer(pattern.vector, 0), table, word)
        source = get_pointer(table.vectors, word * DIMENSION_COUNT)
        target = get_pointer(pattern.word_vectors, column * DIMENSION_COUNT)
        for index in range(DIMENSION_COUNT):
            target[index] = source[index] + _VECTOR_BIAS


@subroutine
def _sum_rarities(pattern: Struct, table: Struct, terms: int) -> int:
    total = 0
    while terms:
        total += table.rarities[pattern.words[find_lowest_bit(terms)]]
        terms &= terms - 1
    return total


@subroutine
def _is_weak(pattern: Struct, table: Struct, terms: int) -> bool:
    """Return whether the bitmap `terms` is too little of the pattern for the enclave to list it."""
    words = (1 << pattern.word_count) - 1
    word_rarity, rarity = _sum_rarities(pattern, table, terms & words), 0
    if word_rarity * WEAK_SHARE_DIVISOR > _sum_rarities(pattern, table, words):
        return False
    while terms:
        term_rarity = table.rarities[pattern.words[find_lowest_bit(terms)]]
        rarity += term_rarity * (2 if term_rarity >= _NAME_RARITY else 1)
        terms &= terms - 1
    return bool(rarity <= MAX_WEAK_RARITY)


@subroutine
def _find_terms(batch: Array, workspace: Struct, table: Struct, row: int, first_cell: int) -> None:
    """Write the matched passage's term frequencies, best sentence and strongest denial."""
    fields, pattern, passage = get_fields(batch), workspace.pattern, workspace.passage
    best_rarity, best_denied_rarity, words = 0, 0, (1 << pattern.word_count) - 1
    count_hits(passage, get_pointer(fields.term_frequencies, first_cell), pattern.term_count, 255)
    token_terms = get_pointer(pattern.token_terms, 0)
    fields.best_sentences[row] = negated_terms = 0
    for position in range(count_tokens(passage)):
        token_terms[position] = 0
    for index in range(passage.hit_count):
        hit = passage.hits[index]
        sentence, token_terms[hit.position] = hit.sentence, hit.terms
        offset = hit.position - passage.token_offsets[sentence]
        negated_terms |= int(np.int64(hit.terms)) * (
            passage.negations[sentence] >> min(offset, 63) & 1
        )
        if index + 1 < passage.hit_count and passage.hits[index + 1].sentence == sentence:
            continue
        held_terms = int(np.int64(passage.sentence_terms[sentence]))
        rarity = _sum_rarities(pattern, table, held_terms)
        rarity += _COMPLETE_SENTENCE * (held_terms & words == words)
        if rarity > best_rarity:
            best_rarity, fields.best_sentences[row] = rarity, sentence
        rarity = _sum_rarities(pattern, table, negated_terms & words)
        if rarity > best_denied_rarity:
            best_denied_rarity, fields.denied_terms[row] = rarity, negated_terms
        negated_terms = 0


@subroutine
def _match_sentence(workspace: Struct, table: Struct, sentence: int, is_best: bool) -> int:
    """Update the closest word to each term, and return the sentence's mean word similarity."""
    pattern, passage, matches = workspace.pattern, workspace.passage, workspace.pattern.matches
    covered_rarity, total_rarity, previous_column, previous_match = 0, 0, 0, 0
    first_token = passage.token_offsets[sentence]
    for offset in range(passage.token_offsets[sentence + 1] - first_token):
        columns = np.int64(pattern.token_terms[first_token + offset])
        word = pattern.token_words[first_token + offset]
        # Function words, and the terms of names and identifiers, count only if they are asked for.
        if not (table.norms[word] or columns):
            continue
        is_affirmed = ~passage.negations[sentence] >> min(offset, 63) & 1
        details = is_best * _IN_BEST_SENTENCE | is_affirmed * _AFFIRMED | pattern.position & 255
        best_similarity = _match_vectors(pattern, table, word, details)
        while columns:
            column, columns = find_lowest_bit(columns), columns & columns - 1
            match = EQUAL_SIMILARITY << _SIMILARITY_SHIFT | details
            if column < pattern.word_count:
                if previous_match and 0 < (match - previous_match) & 255 <= MAX_PHRASE_DISTANCE:
                    match, previous_match = match + _NEIGHBOR, previous_match + _NEIGHBOR
                    matches[previous_column] = max(matches[previous_column], previous_match)
                previous_column, previous_match, best_similarity = column, match, EQUAL_SIMILARITY
            matches[column] = max(matches[column], match)
        covered_rarity += best_similarity * table.rarities[word]
        total_rarity += table.rarities[word]
        pattern.position += 1
    return covered_rarity // max(total_rarity, 1)


@subroutine
def _match_vectors(pattern: Struct, table: Struct, word: int, details: int) -> int:
    """Offer `word` as the closest to each of the pattern's, and return its highest similarity."""
    if not (table.has_vectors and table.norms[word]):
        return 0
    if details & _IN_BEST_SENTENCE:
        _add_vector(get_pointer(pattern.sentence_vector, 0), table, word)
    vector, best_similarity = get_pointer(table.vectors, word * DIMENSION_COUNT), 0
    bias = _multiply_word(pattern, pattern.word_count, vector)
    for column in range(pattern.word_count):
        product = _multiply_word(pattern, column, vector) - bias
        similarity = _compare_words(table, word, pattern.words[column], product)
        match = similarity << _SIMILARITY_SHIFT | details
        pattern.matches[column] = max(pattern.matches[column], match)
        best_similarity = max(best_similarity, similarity)
    return best_similarity


@subroutine
def _find_token_words(
    workspace: Struct, table: Struct, segment: Struct, start: int, stop: int
) -> None:
    """Find the words of tokens `start` to `stop`, and start loading their vectors."""
    tokens = get_pointer(workspace.passage.tokens, 0)
    words = get_pointer(workspace.pattern.token_words, 0)
    term_words = cast_address(segment.term_words_address, np.uint16)
    for position in range(start, stop):
        if tokens[position] < MAX_TERM_WORDS:
            words[position] = term_words[tokens[position]]
        else:
            words[position] = _find_word(table, get_columns(segment).term_hashes[tokens[position]])
    for position in range(start, stop if table.has_vectors else start):
        vector = get_pointer(table.vectors, words[position] * DIMENSION_COUNT)
        for offset in range(0, DIMENSION_COUNT, _CACHE_LINE_BYTES):
            prefetch_line(get_pointer(vector, offset))


@subroutine
def _describe_window(
    batch: Array, workspace: Struct, table: Struct, segment: Struct, row: int, first_cell: int
) -> None:
    """Write the features of the best sentence, and each term's closest word near it."""
    fields, pattern = get_fields(batch), workspace.pattern
    pattern.matches[:], pattern.sentence_vector[:], pattern.position = 0, 0, 0
    best, offsets = fields.best_sentences[row], workspace.passage.token_offsets
    start = max(best - WINDOW_RADIUS, 0)
    stop = min(best + WINDOW_RADIUS + 1, workspace.passage.sentence_count)
    _find_token_words(workspace, table, segment, offsets[start], offsets[stop])
    for sentence in range(start, stop):
        coverage = _match_sentence(workspace, table, sentence, sentence == best)
        fields.sentence_coverages[row] += coverage * (sentence == best)
    vectors = get_pointer(pattern.vector, 0), get_pointer(pattern.sentence_vector, 0)
    fields.similarities[row] = int(255 * _compute_cosine(*vectors))
    for column in range(pattern.term_count):
        match = pattern.matches[column]
        fields.term_similarities[first_cell + column] = match >> _SIMILARITY_SHIFT
        fields.term_positions[first_cell + column] = match & 255
        if match >> _SIMILARITY_SHIFT and not match & _AFFIRMED:
            fields.negated_terms[row] |= 1 << column


@subroutine
def fill_pattern_features(
    batch: Array, query_index: int, segments: Array, table: Struct, workspace: Struct
) -> None:
    """Fill the pattern features and `best_sentences` of a query's selected passages.

    A weak passage after the first keeps a length of 0 and no features, so it is never listed.
    """
    fields, pattern = get_fields(batch), workspace.pattern
    start = fields.term_offsets[query_index]
    if not fields.terms[start]:
        return
    pattern.term_count = count_terms(batch, query_index)
    pattern.word_count = count_words(batch, query_index)
    has_vectors = False
    for column in range(pattern.term_count):
        pattern.words[column] = _find_word(table, fields.terms[start + column])
        fields.term_rarities[start + column] = table.rarities[pattern.words[column]]
    for slot in range(fields.top_k):
        row, first_cell = query_index * fields.top_k + slot, slot * fields.term_count + start
        if fields.passages[row] == ABSENT:
            break
        segment = segments[fields.passages[row] >> 32]
        decode_passage(workspace.passage, segment, fields.passages[row] & INDEX_MASK)
        if not slot or fields.passages[row] >> 32 != fields.passages[row - 1] >> 32:
            for column in range(pattern.term_count):
                pattern.term_indexes[column] = find_term(segment, fields.terms[start + column])
        term_indexes = get_pointer(pattern.term_indexes, 0)
        terms = match_terms(workspace.passage, term_indexes, pattern.term_count)
        is_optional = slot > 0 and not (fields.kinds[row] or fields.tag_scores[row])
        if is_optional and _is_weak(pattern, table, terms):
            continue
        complete_negations(workspace.passage, segment, fields.passages[row] & INDEX_MASK)
        fields.lengths[row] = count_tokens(workspace.passage)
        _find_terms(batch, workspace, table, row, first_cell)
        if not fields.kinds[row]:  # A subject's record is only ranked by the pattern.
            if not has_vectors:
                _load_vectors(pattern, table)
            has_vectors = True
            _describe_window(batch, workspace, table, segment, row, first_cell)
