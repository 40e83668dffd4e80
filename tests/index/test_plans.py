"""The compiled reading of plans agrees with the enclave's and the analyzer's."""

import math
import string
from contextlib import suppress

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from benchmarks.reply_records import decode_reply
from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.plans import PART_KINDS, Plan, SubjectPlan, encode_plans
from fedanswer.common.protocol.query import QUALIFIER_KINDS, Part
from fedanswer.member.index.reply_columns import PlanColumns
from fedanswer.member.index.search import Search
from fedanswer.member.text.lexicon import WORD_GROUPS
from fedanswer.member.text.terms import hash_word
from tests.index.support import add_texts, open_collection

WORDS = st.one_of(
    st.sampled_from(sorted(WORD_GROUPS)),
    st.text(string.ascii_letters, max_size=64),
    st.text(string.digits, max_size=9),
    st.text("019aeSy", max_size=64),
    st.text(max_size=64),
)
VALUES = st.one_of(st.sampled_from(["Ana Lopez", "5501288170", "536-22-8174"]), st.text())
PARTS = st.builds(Part, st.sampled_from(PART_KINDS), VALUES)


def draw_tuples(elements, max_size):
    return st.lists(elements, max_size=max_size).map(tuple)


PLANS = st.builds(
    Plan,
    subjects=draw_tuples(
        st.builds(SubjectPlan, draw_tuples(PARTS, 8), draw_tuples(PARTS, 2)).filter(
            lambda subject: {part.kind for part in subject.parts} - QUALIFIER_KINDS
        ),
        6,
    ),
    terms=draw_tuples(WORDS, 16),
    is_ranking_only=st.booleans(),
    since=st.none() | st.dates(),
    until=st.none() | st.dates(),
    page=st.integers(1, 10),
    cues=draw_tuples(WORDS, 16),
    searches_masked_values=st.booleans(),
    imported_since=st.integers(0, 2**32 - 1),
)


@pytest.fixture(scope="module")
def small_collection(tmp_path_factory):
    with open_collection(tmp_path_factory.mktemp("collection")) as collection:
        add_texts(collection, note="Ana Lopez, SSN 536-22-8174, wired to account 5501288170.")
        yield collection


@settings(deadline=None)
@given(plans=st.lists(PLANS, min_size=1, max_size=4), top_k=st.integers(1, 10))
@example(plans=[Plan(terms=("Wired", "caf\u00e9", "$9,500", "didn't", "@", "["))], top_k=3)
def test_columns_equal_the_plans(small_collection, plans, top_k):
    search, expected = Search(encode_plans(plans), top_k), PlanColumns(plans, top_k)
    small_collection.run_search(search, math.inf)
    assert search.plans.plans == plans
    for name in ("term_offsets", "subject_offsets", "text_offsets"):
        assert search.get_field(name).tolist() == getattr(expected, name)
    for plan, start in zip(plans, expected.term_offsets, strict=False):
        terms = list(map(hash_word, plan.terms + plan.cues))
        assert search.get_field("terms")[start : start + len(terms)].tolist() == terms
    parts = [p for plan in plans for s in plan.subjects for p in s.parts + s.exclusions]
    assert list(map(search.decode_part, range(search.get_parameter("part_count")))) == parts
    reply = search.get_reply()
    assert all((reply[name] == search.get_field(name)).all() for name in reply.dtype.names)
    assert search.get_field("size_classes").tobytes() == expected.size_classes
    decoded = decode_reply(expected, search.encode_reply(0)[8:])
    for name in (
        "outcomes",
        "kinds",
        "references",
        "text_ends",
        "passage_grades",
        "subject_grades",
    ):
        assert (decoded[name] == reply[name]).all()
    assert len(search.encode_blank_reply(0, Outcome.FAILED)) == len(search.encode_reply(0))


@settings(deadline=None)
@given(plan=PLANS, offset=st.integers(0, 99), noise=st.binary(min_size=1, max_size=3))
def test_damaged_plan_is_rejected_or_searched(small_collection, plan, offset, noise):
    content = bytearray(encode_plans([plan]))
    offset %= len(content)
    content[offset : offset + len(noise)] = noise
    search = None
    with suppress(ProtocolError):
        search = Search(bytes(content), 3)
    if search:
        small_collection.run_search(search, math.inf)
        assert search.get_field("plan_offsets")[-1] == len(content)
