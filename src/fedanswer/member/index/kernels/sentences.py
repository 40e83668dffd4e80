"""The search for a pattern's *best sentence*: the one whose terms have the greatest total weight.

The weight of a passage's terms bounds that of its sentences. So the ranking's scan, with
saturations that ignore length and frequency, finds the only passages that must be decoded.
"""

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.forward import count_term, count_tokens, decode_passage
from fedanswer.member.index.kernels.layout import MAX_RANKING_TERMS, MAX_SCORE, Struct

MIN_SENTENCE_TERMS = 2
_COUNT_MASK = 2 * MAX_RANKING_TERMS - 1
_PASSAGE_WORK = 300  # In the units of `work_limit`, like each token's.


@subroutine
def add_count_bits(query: Struct) -> None:
    """Round the weights, so that the _COUNT_MASK bits of any sum are its number of terms."""
    for column in range(query.term_count):
        weight = query.weights[column] & ~_COUNT_MASK | 1
        query.weights[column] = query.ranking_weights[column] = weight


@subroutine
def weigh_terms(workspace: Struct, start: int, stop: int) -> int:
    """Return the weight of the terms among the decoded tokens `start` to `stop`."""
    query, weight = workspace.query, 0
    for column in range(query.term_count):
        is_held = count_term(workspace.passage, query.term_indexes[column], start, stop) > 0
        weight += query.weights[column] * is_held
    return weight


@subroutine
def weigh_best_sentence(workspace: Struct) -> tuple[int, int]:
    """Return the weight and the term count of the decoded passage's best sentence, or zeros."""
    offsets, best_weight = workspace.passage.token_offsets, 0
    for sentence in range(workspace.passage.sentence_count):
        weight = weigh_terms(workspace, offsets[sentence], offsets[sentence + 1])
        if weight & _COUNT_MASK >= MIN_SENTENCE_TERMS:
            best_weight = max(best_weight, weight)
    return best_weight, best_weight & _COUNT_MASK


@subroutine
def offer_sentences(workspace: Struct, segment: Struct, index: int, max_weight: int) -> None:
    """Keep passage `index` if it has the best sentence. Of equal ones, the lower location wins."""
    collector, location = workspace.collector, segment.location | index
    min_weight = collector.sentence_weight + (location > collector.sentence_passage)
    if max_weight < min_weight or max_weight & _COUNT_MASK < MIN_SENTENCE_TERMS:
        return
    decode_passage(workspace.passage, segment, index)
    weight, _ = weigh_best_sentence(workspace)
    if weight >= min_weight:
        collector.sentence_weight, collector.sentence_passage = weight, location
    token_work = count_tokens(workspace.passage) * workspace.query.term_count
    collector.remaining_work -= _PASSAGE_WORK + token_work
    if collector.remaining_work < 0:
        collector.sentence_weight = MAX_SCORE  # No passage exceeds it, so the scan ends.
