import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedanswer.enclave.answering.statistics import sum_robustly
from fedanswer.member.index.reply_columns import BatchShape, get_reply_dtype
from tests.answering.support import (
    ROUTINE_NOTE,
    compose_answers,
    get_grades,
    get_matching_silos,
    search_texts,
)
from tests.answers.replies import create_random_table

HOSTILE_INDEX = 4
FIELD_NAMES = sorted({*get_reply_dtype(BatchShape(1, 1, 1, 1, 1)).names} - {"outcomes"})

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


@pytest.fixture(scope="module")
def batch(has_word_vectors):
    records = [
        "A courier delivered the statement.",
        "An elderly customer gave a courier cash for her grandson's bail. She phoned 4417238890.",
        "The grandson supposedly needed bail, so a courier came.",
        "We closed 4417238890. Elderly victims paid cash bail to a courier for a grandson.",
        "The courier took cash for bail from an elderly man with a grandson. See 4417238890.",
    ]
    return search_texts(
        [[ROUTINE_NOTE] * 20 + [record] for record in records],
        "Who has seen elderly people give a courier cash for a grandson's bail?",
        "Who has seen 4417238890 or jo@x.example?",
        "Who has seen a courier selling asteroid mining shares?",
        has_word_vectors=has_word_vectors,
    )


@settings(deadline=None, max_examples=300)
@given(
    st.dictionaries(
        st.sampled_from(FIELD_NAMES),
        st.binary(min_size=1) | st.sampled_from([b"\0", b"\1", b"\xff"]),
    )
)
def test_one_reply_changes_no_other_members_match(batch, corruptions):
    replies = batch.replies.copy()
    reply_bytes = replies[HOSTILE_INDEX:].view(np.uint8)
    for name, pattern in corruptions.items():
        dtype, offset = replies.dtype.fields[name]
        reply_bytes[offset : offset + dtype.itemsize] = np.resize(list(pattern), dtype.itemsize)
    replies.flags.writeable = False
    answers = compose_answers(batch._replace(replies=replies))
    honest_silos = [get_matching_silos(answer) - {HOSTILE_INDEX} for answer in answers]
    assert honest_silos == [{1, 2, 3}, {1, 3}, set()]
    assert all(
        set(match.identifiers) == {"4417238890"}
        for match in answers[1].matches
        if match.silo != f"bank-{HOSTILE_INDEX}"
    )


@settings(deadline=None, max_examples=100)
@given(
    seed=st.integers(0, 2**32),
    max_byte=st.sampled_from([1, 2, 127, 255]),
    silo_count=st.integers(1, 130),
)
def test_arbitrary_replies_cite_only_silos_that_contributed(batch, seed, max_byte, silo_count):
    table = create_random_table(batch.plans, silo_count, max_byte, seed)
    answers, outcomes = compose_answers(batch, table), table.get_outcomes()
    for answer, query_outcomes in zip(answers, outcomes.T, strict=True):
        assert get_grades(answer).keys() <= set(np.flatnonzero(query_outcomes == 1))


@given(st.lists(st.integers(0, 10**5), min_size=1, max_size=120), st.integers(0, 2**64))
def test_one_silo_adds_no_more_than_the_largest_honest_silo(honest_values, hostile_value):
    total = sum_robustly(np.array([*honest_values, hostile_value], np.float32))
    assert abs(total - sum(honest_values)) <= max(honest_values) + 1
