"""Composition of whole batches, from random replies."""

import numpy as np
import pytest

from fedanswer.common.protocol.plans import create_plan
from fedanswer.common.protocol.query import Query
from fedanswer.common.protocol.replies import PlanBatch, get_reply_dtype
from fedanswer.enclave.answering.compose import compose_findings
from tests.answers.test_composition import create_query
from tests.support import profile_calls

QUERIES = [
    create_query(1),
    Query(pattern="courier cash bail"),
    create_query(5, pattern="courier cash", is_ranking_only=True),
    create_query(64, pattern="bail"),
    Query(pattern="mule account", cues=["recruiter", "commission"]),
]


def create_batch(queries):
    return PlanBatch(list(map(create_plan, queries)), top_k=3)


def create_replies(batch, silo_count, max_byte, seed=0):
    generator, dtype = np.random.default_rng(seed), get_reply_dtype(batch.shape)
    replies = generator.integers(0, max_byte + 1, silo_count * dtype.itemsize, np.uint8).view(dtype)
    replies["kinds"] %= 4
    replies["outcomes"] = generator.random(replies["outcomes"].shape) < 0.8
    replies["texts"] = generator.integers(97, 100, replies["texts"].shape)
    return replies


@pytest.mark.parametrize("silo_count", [1, 7, 130])
@pytest.mark.parametrize("max_byte", [2, 3, 255])
def test_findings_do_not_depend_on_the_rest_of_the_batch(silo_count, max_byte):
    batch = create_batch(QUERIES)
    replies = create_replies(batch, silo_count, max_byte)
    findings = compose_findings(QUERIES, batch, replies, replies["outcomes"])
    for index, query in enumerate(QUERIES):
        single = create_batch([query])
        own_replies = np.zeros(silo_count, get_reply_dtype(single.shape))
        for name in ("passage_count", "total_length", "silo_flags"):
            own_replies[name] = replies[name]
        fields = zip(batch.locate_query_fields(index), single.locate_query_fields(0), strict=True)
        for (name, source), (_, target) in fields:
            own_replies[name][:, *target] = replies[name][:, *source]
        expected = compose_findings([query], single, own_replies, own_replies["outcomes"])
        assert [findings[index]] == expected


def test_function_calls_do_not_grow_with_the_silos():
    def count_calls(silo_count):
        batch, events = create_batch(QUERIES), []
        replies = create_replies(batch, silo_count, 3)
        with profile_calls(lambda _frame, event, _argument: events.append(event)):
            compose_findings(QUERIES, batch, replies, replies["outcomes"])
        return len(events)

    max_count = count_calls(2000)  # Only the subject findings that could fit are decoded.
    assert count_calls(2700) <= 1.01 * max_count
