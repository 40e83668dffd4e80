"""The search for a pattern's *best sentence*: the one whose terms have the greatest total weight.

The weight of a passage's terms bounds that of its sentences. So the ranking's scan, with
saturations that ignore length and frequency, finds the only passages that must be decoded.
"""

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.forward import count_tokens, decode_passage, match_terms
from fedanswer.member.index.kernels.intrinsics import (
    find_lowest_bit,
    find_multiple_bits,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import MAX_RANKING_TERMS, MAX_SCORE, Struct

MIN_SENTENCE_TERMS = 2
COUNT_MASK = 2 * MAX_RANKING_TERMS - 1
_PASSAGE_WORK = 300  # In the units of `work_limit`, like each token's.


@subroutine
def add_count_bits(query: Struct) -> None:
    """Round the weights, so that the COUNT_MASK bits of any sum are its number of terms."""
    for column in range(query.term_count):
        query.weights[column] = query.ranking_weights[column] = weigh_terms(query, 1 << column)


@subroutine
def match_query(workspace: Struct) -> int:
    """Call `match_terms` for the bound query and the decoded passage."""
    query = workspace.query
    return match_terms(workspace.passage, get_pointer(query.term_indexes, 0), query.term_count)


@subroutine
def weigh_terms(query: Struct, terms: int) -> int:
    """Return the weight of the bitmap `terms`, rounded as by `add_count_bits`."""
    weights, weight = get_pointer(query.weights, 0), 0
    while terms:
        weight, terms = (
            weight + (weights[find_lowest_bit(terms)] & ~COUNT_MASK | 1),
            terms & terms - 1,
        )
    return weight


@subroutine
def weigh_best_sentence(workspace: Struct) -> tuple[int, int]:
    """Return the weight and the term count of the matched passage's best sentence, or zeros."""
    sentence_terms, best_weight = get_pointer(workspace.passage.sentence_terms, 0), 0
    sentences = find_multiple_bits(sentence_terms)  # Those with MIN_SENTENCE_TERMS.
    while sentences:
        sentence, sentences = find_lowest_bit(sentences), sentences & sentences - 1
        best_weight = max(best_weight, weigh_terms(workspace.query, sentence_terms[sentence]))
    return best_weight, best_weight & COUNT_MASK


@subroutine
def is_promising(collector: Struct, segment: Struct, index: int, weight: int) -> bool:
    """Return whether a sentence of `weight` in passage `index` would be the best so far."""
    is_later = segment.location | index > collector.sentence_passage
    is_heavier = weight >= collector.sentence_weight + is_later
    return bool(is_heavier & (weight & COUNT_MASK >= MIN_SENTENCE_TERMS))


@subroutine
def offer_sentences(workspace: Struct, segment: Struct, index: int, max_weight: int) -> None:
    """Keep passage `index` if it has the best sentence. Of equal ones, the lower location wins."""
    collector = workspace.collector
    if not is_promising(collector, segment, index, max_weight):
        return
    decode_passage(workspace.passage, segment, index)
    match_query(workspace)
    weight, _ = weigh_best_sentence(workspace)
    if is_promising(collector, segment, index, weight):
        collector.sentence_weight, collector.sentence_passage = weight, segment.location | index
    token_work = count_tokens(workspace.passage) * workspace.query.term_count
    collector.remaining_work -= _PASSAGE_WORK + token_work
    if collector.remaining_work < 0:
        collector.sentence_weight = MAX_SCORE  # No passage exceeds it, so the scan ends.
