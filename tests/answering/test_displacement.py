"""With constant term statistics, one silo's passages remove no citation of another member.

Only the passages vary here, for questions without identifiers. A reply's statistics can move a
borderline passage across a threshold, and its passages can change the order and the excerpts.
`test_hostile_replies.py` bounds the shift of the statistics, and covers identifiers.
"""

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from benchmarks.quality.in_process import TOP_K, SearchedBatch
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.search import PassageKind, get_reply_dtype, pack_plans
from fedanswer.enclave.answering.chance import compute_chance_scores
from fedanswer.enclave.answering.features import BM25_K1
from fedanswer.enclave.answering.matching import COEFFICIENT_SIGNS, COEFFICIENTS
from fedanswer.enclave.answering.statistics import TermStatistics
from fedanswer.member.text.planning import plan_question
from tests.answering.support import compose_answers

SCHEME = "a gaming forum giveaway, then forged treasury bonds, then pawn shop jewelry"
QUESTIONS = {
    "description": f"Who has seen {SCHEME}?",
    "narrative": f"We saw {SCHEME}. The nephew drove a rented van to the harbor, and his landlord "
    "kept the receipts in a garage.",
    "fact": "When was the treaty of the northern islands signed?",
    "claim": "Aspirin lowers the risk of stroke in adults.",
    "keywords": "w00101 w00202 w00303 w00404",
}
# A passage is (bitmap of terms, term frequency, bitmap of sentences, length, similarity).
TERM_BITMAPS = st.integers(0, 2**20) | st.sampled_from([0o7, 0o70, 0o700, 0o77, 0o770, 2**20 - 1])
BYTES = st.integers(0, 255)
PASSAGES = st.tuples(TERM_BITMAPS, BYTES, BYTES, st.integers(0, 400), BYTES)
HONEST_PASSAGES = st.tuples(TERM_BITMAPS, st.integers(1, 2), st.just(1), st.integers(20, 90), BYTES)


def find_citations(question, silos, passage_frequency):
    planned = plan_question(question)
    shape, plans = pack_plans([planned.plan], TOP_K)
    replies = np.zeros(len(silos), get_reply_dtype(shape))
    replies["outcomes"] = Outcome.CONTRIBUTED
    replies["passage_count"], replies["total_length"] = 10_000, 500_000
    replies["passage_frequencies"] = passage_frequency
    replies["references"] = np.arange(TOP_K)[:, None]
    for reply, passages in zip(replies, silos, strict=True):
        for slot, (bitmap, frequency, sentences, length, similarity) in enumerate(passages):
            columns = [column for column in range(len(planned.words)) if bitmap >> column & 1]
            reply["kinds"][0, slot] = PassageKind.MATCH_ONLY
            reply["lengths"][0, slot], reply["similarities"][0, slot] = length, similarity
            reply["term_frequencies"][slot, columns] = frequency
            reply["term_sentences"][slot, columns] = sentences
    (answer,) = compose_answers(SearchedBatch([planned], shape, plans, replies))
    return {(citation.silo, citation.reference) for citation in answer.citations}


@pytest.mark.parametrize("kind", QUESTIONS)
@settings(deadline=None, max_examples=150)
@given(
    honest_silos=st.lists(st.lists(HONEST_PASSAGES, max_size=TOP_K), min_size=1, max_size=12),
    hostile_silo=st.lists(PASSAGES | HONEST_PASSAGES, min_size=1, max_size=TOP_K),
    passage_frequency=st.sampled_from([1, 3, 30, 1000]),
)
@example([[(0o37, 1, 1, 50, 0)], [(2**20 - 1, 1, 1, 20, 0)]], [(2**20 - 1, 1, 1, 20, 0)], 30)
@example([[(0o3, 1, 1, 50, 0)]] * 10, [(2**20 - 1, 9, 1, 20, 0)] * TOP_K, 1)
def test_added_passages_remove_no_citation(kind, honest_silos, hostile_silo, passage_frequency):
    expected = find_citations(QUESTIONS[kind], [[], *honest_silos], passage_frequency)
    actual = find_citations(QUESTIONS[kind], [hostile_silo, *honest_silos], passage_frequency)
    assert expected <= actual


@pytest.mark.parametrize("kind", QUESTIONS)
def test_generated_replies_can_match_and_fail_to_match(kind):
    silos = [[(2**20 - 1, 1, 1, 50, 0)], [(1, 1, 1, 50, 0)]]
    assert {silo for silo, _ in find_citations(QUESTIONS[kind], silos, 1000)} == {"bank-0"}


@pytest.mark.parametrize("kind", COEFFICIENTS)
def test_coefficients_have_the_signs_that_make_the_decision_monotone(kind):
    assert (np.multiply(COEFFICIENTS[kind], COEFFICIENT_SIGNS) >= 0).all()


@pytest.mark.parametrize("rates", [(0.09, 0.05, 0.01, 0.001), (0.001,) * 4, (0.3, 0.0002)])
def test_chance_score_is_close_to_the_simulated_thirtieth_best_score(rates):
    frequencies = np.random.default_rng(0).poisson(rates, (300_000, len(rates)))
    weights = -np.log(np.float32([rates]))
    counts = np.float32([[len(frequencies)]])
    passage_frequencies = (frequencies > 0).sum(axis=0)[None]
    statistics = TermStatistics(weights, passage_frequencies, None, counts, None, None, None)
    threshold = compute_chance_scores(weights, statistics, 30).item()
    scores = np.sort(frequencies / (frequencies + BM25_K1) @ weights[0] / weights.sum())
    assert scores[-60] - 0.03 <= threshold <= scores[-15]
