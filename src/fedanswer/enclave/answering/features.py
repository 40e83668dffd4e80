"""The pattern model's inputs (journal/pattern-decision.md).

Given the term statistics, another silo's passages enter only `corroboration`, which they can only
raise. The model is monotone in it, so no passage can demote another member's.
"""

import math
from functools import cached_property
from typing import Generic, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.cells import (
    CLEARED_TAG_SCORE,
    MAX_PHRASE_DISTANCE,
    MIN_TAG_LOG_ODDS,
    TAG_SCORE_SCALE,
)
from fedanswer.common.protocol.replies import Records
from fedanswer.enclave.answering.statistics import (
    MAX_FITTED_PASSAGE_COUNT,
    MAX_PASSAGE_COUNT,
    PRIOR_PASSAGE_COUNT,
    Floats,
    TermStatistics,
    Totals,
    read_terms,
)

Value = TypeVar("Value")
Bitmaps = NDArray[np.uint32]

TYPICAL_IDF = 6
UNRELATED_SIMILARITY = 0.35
RELATED_SIMILARITY = 0.55
SYNONYM_SIMILARITY = 0.8
MAX_SURPRISAL = 3
MAX_FITTED_SILO_COUNT = 120
CONCENTRATION_BOUNDS = (1.5, 12)  # A lower one is noise.
KNOWN_TERM_FREQUENCY = 3  # A missing term counts half if this many passages hold it.
FULL_SUPPORT_WEIGHT = 2  # Of the other terms with which a passage fully corroborates a term.
BM25_K1, BM25_B = 1.2, 0.75
MIN_TAGGED_LENGTH = 14  # A shorter passage has a topic, but does not say what happened.
MIN_CUE_IDF = 2  # A word that over one passage in seven holds is no evidence.


class Features(NamedTuple, Generic[Value]):
    """Arrays that broadcast to [query, passage]. A term's weight grows with its rarity."""

    similarity: Value  # The cosine of the pattern and the best sentence.
    sentence_coverage: Value  # The share of that sentence that is close to some term.
    coverage: Value  # The share of the weight that close words cover.
    covered_weight: Value
    covered_rarity: Value  # The same by rarity in general English alone.
    covered_run: Value  # The weight of the best run of consecutive terms.
    phrase_weight: Value  # Of consecutive terms that are also close together in the passage.
    corroboration: Value  # The weight of its terms that occur mostly together with other terms.
    concentration: Value  # Of the terms in its silo.
    bm25: Value
    surprisal: Value  # The IDF of its terms. At 1, about one passage holds them all by chance.
    exclusivity: Value  # High if only a few passages hold one of its terms.
    cue_count: Value  # The cues of the pattern's typology that it holds (journal/cue-weight.md).
    cue_surprisal: Value  # Their IDF, over the logarithm of the consortium's passages.
    tag_surprisal: Value  # Its score for that typology, over the same (journal/typology-tags.md).
    is_cleared: Value  # Its tag shows routine business or a cleared alert on that topic.
    negated_weight: Value  # The IDF of the words and cues that it negates, if there are cues.
    missing_term: Value  # The weight of the heaviest term that it lacks, and other passages hold.
    missing_share: Value  # The share of the squared weights in all such terms.
    missing_run: Value  # The weight of the worst run of consecutive terms.
    missing_part: Value  # The weight of the phrases that it lacks, times its literalness.
    length: Value
    literalness: Value  # The share of its covered weight that is in phrases.
    pattern_weight: Value
    term_count: Value
    unknown_share: Value  # Of the weight, in terms that no silo holds.
    familiarity: Value  # How much more frequent the terms are here than in general English.
    passage_count: Value
    silo_count: Value


class PassageGroup:
    """The released passages of some queries. A passage's index is `slot * silo_count + silo`.

    `features` and `slot_counts` are [query, silo]. `ranks[query, term]` indexes a plan's
    `word_counts[query]` terms in the question's order, then its cues, and is padded with -1. The
    term axis of the attributes has `width` items, and cues count as padding. Late silos are graded
    beside the `earlier` ones.
    """

    def __init__(
        self,
        features: Records,
        slot_counts: NDArray[np.uint8],
        statistics: TermStatistics,
        ranks: NDArray[np.intp],
        word_counts: NDArray[np.intp],
        width: int,
        earlier: Totals | None = None,
    ) -> None:
        self._earlier = earlier
        statistics = earlier.add_late_statistics(statistics) if earlier else statistics
        self._slots, self._ranks, self._columns = features["slots"], ranks, np.maximum(ranks, 0)
        _, silo_count, self._top_k = self._slots.shape
        self._silo_count = earlier.silo_count if earlier else silo_count
        slots = np.arange(self._top_k, dtype=np.uint8)[:, None]
        self.is_released = (slots < slot_counts[:, None]).reshape(len(ranks), -1)
        self._all_statistics = statistics
        self.statistics = TermStatistics(*(each[:, :width] for each in statistics))
        self._is_cue = ranks >= word_counts[:, None]
        self.has_cues = bool(self._is_cue.any())
        self._is_term = ((ranks >= 0) & ~self._is_cue)[:, :width]
        self.term_bits = self._is_term * np.uint32(1) << self._columns[:, :width].astype(np.uint32)
        self.idfs = self.statistics.compute_idfs(MAX_FITTED_PASSAGE_COUNT) * self._is_term
        self.weights = self.idfs * self.statistics.rarities / TYPICAL_IDF**2
        self._pair_weights = np.minimum(self.weights[:, 1:], self.weights[:, :-1])
        self.max_phrase_weights = np.log1p(self._pair_weights.sum(axis=1, keepdims=True))
        # [query, term, passage]
        frequencies = self._read_terms("term_frequencies", ranks.shape[1])
        self._is_held = (frequencies > 0).astype(np.float32)
        self.term_frequencies = frequencies[:, :width].astype(np.float32)
        self.term_similarities = self._read_terms("term_similarities", width).astype(np.float32)
        self.term_similarities *= self.is_released[:, None] / np.float32(255)
        self._closeness = np.maximum(self.term_similarities - UNRELATED_SIMILARITY, 0)
        self._closeness *= 1 / (1 - UNRELATED_SIMILARITY)
        self._covered_weights = sum_terms(self.weights, self._closeness)
        self._lengths = self.read_slots("lengths").astype(np.float32)
        # The three features that also order the records of subjects.
        self.bm25 = self._compute_bm25(self._lengths)
        self.similarity = self.read_slots("similarities") / np.float32(255)
        self.coverage = self._covered_weights / self.weights.sum(axis=1, keepdims=True)

    def read_slots(self, name: str) -> Records:
        """Return a feature of each [query, passage]."""
        column: Records = self._slots[name].swapaxes(1, 2).reshape(self.is_released.shape)
        return column

    def _read_terms(self, name: str, width: int) -> NDArray[np.uint8]:
        values = read_terms(self._slots[name], self._columns[:, :width])
        return values.reshape(*values.shape[:2], -1)

    @cached_property
    def _positions(self) -> NDArray[np.int8]:
        return self._read_terms("term_positions", self.weights.shape[1]).view(np.int8)

    @cached_property
    def tag_scores(self) -> Floats:
        """The log odds that each passage reports the cues' typology, less MIN_TAG_LOG_ODDS."""
        if not self.has_cues:
            return np.zeros((1, 1), np.float32)
        scores: Floats = self.read_slots("tag_scores") / np.float32(TAG_SCORE_SCALE)
        return scores * (self.is_released & (self._lengths >= MIN_TAGGED_LENGTH))

    @property
    def is_short_report(self) -> NDArray[np.bool_]:
        """Whether each passage has a probable tag, but is too short for `tag_scores`."""
        is_probable = self.read_slots("tag_scores") >= -MIN_TAG_LOG_ODDS * TAG_SCORE_SCALE
        is_short_report: NDArray[np.bool_] = is_probable & (self._lengths < MIN_TAGGED_LENGTH)
        return is_short_report

    @cached_property
    def is_cleared(self) -> NDArray[np.bool_]:
        if not self.has_cues:
            return np.zeros((1, 1), bool)
        is_cleared: NDArray[np.bool_] = self.read_slots("tag_scores") == CLEARED_TAG_SCORE
        return is_cleared

    def compute_features(self) -> Features[Floats]:
        statistics, weights, similarities = self.statistics, self.weights, self.term_similarities
        total_weights = weights.sum(axis=1, keepdims=True)
        term_counts = self._is_term.sum(axis=1, keepdims=True, dtype=np.float32)
        shares = weights / total_weights
        closeness, covered_weights = self._closeness, self._covered_weights
        is_literal = (similarities > SYNONYM_SIMILARITY).astype(np.float32)
        literal_weights = sum_terms(weights, is_literal)
        covered_runs, missing_runs = self._weigh_runs()
        phrase_weights = sum_terms(self._pair_weights, self._find_phrases(closeness))
        literalness = phrase_weights / (covered_weights + 0.5)
        missing_phrases = self._weigh_missing_phrases(closeness)
        known_shares = statistics.frequencies / (statistics.frequencies + KNOWN_TERM_FREQUENCY)
        known_squares = (weights * known_shares)[..., None] ** 2
        missing_squares = (1 - is_literal) * known_squares
        concentrations = np.log(statistics.compute_concentrations().clip(*CONCENTRATION_BOUNDS))
        # Unlike the weights, these two grow with the consortium, as chance matches do.
        # `passage_counts` caps the largest silo, whose passages are the best of all its own.
        searched_counts = np.maximum(statistics.passage_counts, statistics.silo_counts[:, 0])
        log_counts = np.tile(np.log(searched_counts + PRIOR_PASSAGE_COUNT), self._top_k)
        idfs = self._all_statistics.compute_idfs(MAX_PASSAGE_COUNT) * (self._ranks >= 0)
        is_held = self._is_held[:, : weights.shape[1]]
        surprisals = sum_terms(idfs[:, : weights.shape[1]] * self._is_term, is_held) / log_counts
        cue_counts, cue_weights, negated_weights = self._weigh_cues(
            np.maximum(idfs - MIN_CUE_IDF, 0)
        )
        rarities = statistics.rarities * self._is_term / TYPICAL_IDF
        return Features(
            similarity=self.similarity,
            sentence_coverage=self.read_slots("sentence_coverages") / np.float32(255),
            coverage=self.coverage,
            covered_weight=np.log1p(covered_weights),
            covered_rarity=np.log1p(sum_terms(rarities, closeness)),
            covered_run=np.log1p(covered_runs),
            phrase_weight=np.log1p(phrase_weights),
            corroboration=np.log1p(self._weigh_corroboration(is_literal, literal_weights)),
            concentration=np.tile(sum_terms(shares, concentrations), self._top_k),
            bm25=self.bm25,
            surprisal=np.minimum(surprisals, MAX_SURPRISAL),
            exclusivity=np.tanh(sum_terms((2 - 2 * known_shares) * self._is_term, is_held)),
            cue_count=cue_counts,
            cue_surprisal=cue_weights / log_counts,
            tag_surprisal=self.tag_scores / log_counts,
            is_cleared=self.is_cleared.astype(np.float32),
            negated_weight=negated_weights / log_counts,
            missing_term=np.sqrt(missing_squares.max(axis=1)),
            missing_share=missing_squares.sum(axis=1) / (known_squares.sum(axis=1) + 0.1),
            missing_run=np.log1p(missing_runs * (term_counts / total_weights)),
            missing_part=missing_phrases * literalness,
            length=np.log1p(self._lengths),
            literalness=literalness,
            pattern_weight=np.log(total_weights),
            term_count=np.log(term_counts),
            unknown_share=(shares / (1 + statistics.frequencies)).sum(axis=1, keepdims=True),
            familiarity=(shares * (statistics.rarities - self.idfs)).sum(axis=1, keepdims=True),
            passage_count=np.minimum(log_counts, math.log(MAX_FITTED_PASSAGE_COUNT)),
            silo_count=np.full((1, 1), math.log(min(self._silo_count, MAX_FITTED_SILO_COUNT))),
        )

    def get_totals(self) -> Totals:
        """Call this after `compute_features`."""
        statistics = self._all_statistics.select_queries(np.arange(len(self._ranks)))
        return Totals(statistics, self._support_counts, self._silo_count)

    def _weigh_cues(self, weights: Floats) -> list[Floats]:
        """Return the count and the weight of a passage's cues, and its negated terms' weight."""
        if not self.has_cues:
            return [np.zeros((1, 1), np.float32)] * 3
        negated_terms = self.read_slots("negated_terms") | self.read_slots("denied_terms")
        bits = np.uint32(1) << self._columns.astype(np.uint32)
        is_negated = (negated_terms[:, None] & bits[..., None] > 0).astype(np.float32)
        cue_weights = weights * self._is_cue
        sums = np.stack([np.sign(cue_weights), cue_weights], axis=1) @ self._is_held
        return [*sums.swapaxes(0, 1) * self.is_released, sum_terms(weights, is_negated)]

    def _weigh_runs(self) -> tuple[Floats, Floats]:
        """Return the largest sum, and the negated smallest, over runs of consecutive terms."""
        gains = self.term_similarities - RELATED_SIMILARITY
        gains *= self.weights[..., None]
        total, lowest, highest, best, worst = np.zeros((5, *self.is_released.shape), np.float32)
        for gain in gains.swapaxes(0, 1):
            total += gain
            np.maximum(best, total - np.minimum(lowest, total, out=lowest), out=best)
            np.maximum(worst, np.maximum(highest, total, out=highest) - total, out=worst)
        return best, worst

    def _find_phrases(self, closeness: Floats) -> Floats:
        """Return the closeness of each pair of consecutive terms, or 0 if its words are apart."""
        distances = np.abs(self._positions[:, 1:] - self._positions[:, :-1])
        is_near = (distances > 0) & (distances <= MAX_PHRASE_DISTANCE)
        phrases: Floats = np.minimum(closeness[:, 1:], closeness[:, :-1]) * is_near
        return phrases

    def test_adjacency(self, is_equal: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Return whether all consecutive terms that a passage holds are close together in it."""
        is_apart = self._find_phrases(is_equal.astype(np.float32)) == 0
        is_adjacent: NDArray[np.bool_] = ~(is_apart & is_equal[:, 1:] & is_equal[:, :-1]).any(
            axis=1
        )
        return is_adjacent

    def test_closed_gaps(self, is_equal: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Return whether a passage lacks a term, and its two neighbours are adjacent there."""
        positions = self._positions
        is_gap = is_equal[:, :-2] & ~is_equal[:, 1:-1] & is_equal[:, 2:]
        is_closed: NDArray[np.bool_] = is_gap & (positions[:, 2:] - positions[:, :-2] == 1)
        return np.asarray(is_closed.any(axis=1))

    def _weigh_missing_phrases(self, closeness: Floats) -> Floats:
        """A paraphrase lacks scattered words. Another scheme lacks a phrase that occurs elsewhere.

        The words of such a phrase have similar frequencies.
        """
        left, right = self.statistics.frequencies[:, :-1], self.statistics.frequencies[:, 1:]
        weights = self._pair_weights * np.minimum(left, right)
        weights /= np.maximum(left, right) + KNOWN_TERM_FREQUENCY
        absences = 1 - np.maximum(closeness[:, 1:], closeness[:, :-1])
        return np.sqrt(sum_terms(weights**2, absences**2))

    def _weigh_corroboration(self, is_literal: Floats, literal_weights: Floats) -> Floats:
        """Weigh each term by the share of its passages that are released with other terms."""
        supports = np.minimum(
            literal_weights[:, None] - self.weights[..., None], FULL_SUPPORT_WEIGHT
        )
        supports *= is_literal
        counts = np.vecdot(supports, supports) / FULL_SUPPORT_WEIGHT**2
        counts += self._earlier.support_counts if self._earlier else 0
        self._support_counts = counts
        shares = np.minimum(counts / (self.statistics.frequencies + 2), 1)
        return sum_terms(self.weights * shares, is_literal)

    def _compute_bm25(self, lengths: Floats) -> Floats:
        """Return each passage's BM25 score as a share of the maximum."""
        saturations = BM25_K1 * (1 - BM25_B + BM25_B * lengths / self.statistics.mean_lengths)
        impacts = self.term_frequencies / (self.term_frequencies + saturations[:, None])
        return sum_terms(self.idfs / self.idfs.sum(axis=1, keepdims=True), impacts)


def sum_terms(weights: Floats, values: Floats) -> Floats:
    """Return the sum over terms of `weights[query, term] * values[query, term, :]`."""
    total: Floats = (weights[:, None] @ values)[:, 0]
    return total
