"""With constant term statistics, one silo's passages lower no grade of another member.

`test_hostile_replies.py` bounds the shift of the statistics.
"""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.quality.in_process import TOP_K
from benchmarks.quality.training import FEATURE_SIGNS
from benchmarks.reply_records import read_cells
from fedanswer.common.protocol.cells import RARITY_SCALE
from fedanswer.common.protocol.grades import Grade, PassageKind
from fedanswer.common.protocol.plans import create_plan
from fedanswer.common.protocol.query import Query
from fedanswer.enclave.answering.model import load_model
from fedanswer.enclave.answering.patterns import grade_patterns
from fedanswer.member.index.reply_columns import PlanColumns, get_reply_dtype

pytestmark = pytest.mark.parametrize("is_vector_model", [False, True])

ALL_TERMS = 2**32 - 1
# A passage is (bitmap of terms, their similarity, distance between them, length, cosine).
TERM_BITMAPS = st.integers(0, ALL_TERMS) | st.sampled_from([0o7, 0o70, 0o77, 0o770, ALL_TERMS])
BYTES = st.integers(0, 255)
PASSAGES = st.tuples(TERM_BITMAPS, BYTES, BYTES, st.integers(0, 400), BYTES)
HONEST_PASSAGES = st.tuples(
    TERM_BITMAPS, st.just(255), st.integers(1, 3), st.integers(20, 90), BYTES
)


def grade_passages(term_count, silos, passage_frequency, is_vector_model):
    query = Query(pattern=" ".join(f"word{index:02}" for index in range(term_count)))
    batch = PlanColumns([create_plan(query)], TOP_K)
    replies = np.zeros(len(silos), get_reply_dtype(batch.shape))
    replies["passage_count"], replies["total_length"] = 10_000, 500_000
    replies["passage_frequencies"], replies["term_rarities"] = passage_frequency, 7 * RARITY_SCALE
    for reply, passages in zip(replies, silos, strict=True):
        for slot, (bitmap, similarity, distance, length, cosine) in enumerate(passages):
            columns = np.flatnonzero(bitmap >> np.arange(term_count) & 1)
            reply["kinds"][0, slot] = PassageKind.MATCH_ONLY
            reply["lengths"][0, slot], reply["similarities"][0, slot] = length, cosine
            reply["term_frequencies"][slot, columns] = similarity == 255
            reply["term_similarities"][slot, columns] = similarity
            reply["term_positions"][slot, columns] = distance * columns
    return (
        grade_patterns([query], batch.plans, read_cells(batch, replies), is_vector_model)
        .grades[0]
        .T
    )


@pytest.mark.parametrize("term_count", [3, 9, 32])
@settings(deadline=None, max_examples=150)
@given(
    honest_silos=st.lists(st.lists(HONEST_PASSAGES, max_size=TOP_K), min_size=1, max_size=12),
    hostile_silo=st.lists(PASSAGES | HONEST_PASSAGES, min_size=1, max_size=TOP_K),
    passage_frequency=st.sampled_from([1, 3, 30, 1000]),
)
def test_added_passages_lower_no_grade(
    is_vector_model, term_count, honest_silos, hostile_silo, passage_frequency
):
    before, after = (
        grade_passages(term_count, [first, *honest_silos], passage_frequency, is_vector_model)
        for first in ([], hostile_silo)
    )
    assert (after >= before).all()


@pytest.mark.parametrize("term_count", [3, 9, 32])
def test_generated_replies_can_match_and_fail_to_match(is_vector_model, term_count):
    silos = [[(ALL_TERMS, 255, 1, 50, 200)], [(1, 255, 1, 50, 20)]]
    grades = grade_passages(term_count, silos, 1000, is_vector_model)
    assert grades.max(axis=1).tolist() == [Grade.MATCH, Grade.NONE]


@pytest.mark.parametrize("has_cues", [False, True])
def test_parameters_have_the_signs_that_make_the_model_monotone(is_vector_model, has_cues):
    model, signs = load_model(is_vector_model, has_cues), [0, *FEATURE_SIGNS]
    assert FEATURE_SIGNS.corroboration == 1
    assert (model.hidden * signs >= 0).all()
    assert (model.outputs * (signs + [1] * len(model.hidden)) >= 0).all()
