"""Composition of whole batches, from random replies."""

import numpy as np
import pytest

from fedanswer.common.protocol.plans import create_plan
from fedanswer.common.protocol.query import Query
from fedanswer.common.protocol.replies import ReplyTable
from fedanswer.enclave.answering.compose import compose_findings
from fedanswer.member.index.reply_columns import PlanColumns
from tests.answers.replies import create_random_table
from tests.answers.test_composition import create_query
from tests.support import expect_error, profile_calls

QUERIES = [
    create_query(1),
    Query(pattern="courier cash bail"),
    create_query(5, pattern="courier cash", is_ranking_only=True),
    create_query(1, pattern="gift card", is_ranking_only=True),
    create_query(64, pattern="bail"),
    Query(pattern="mule account", cues=["recruiter", "commission"]),
    Query(pattern="romance", cues=[f"cue{index}" for index in range(20)]),
    Query(pattern="gift card payment"),
]


def create_batch(queries):
    return PlanColumns(list(map(create_plan, queries)), top_k=3)


@pytest.mark.parametrize("silo_count", [1, 7, 130])
@pytest.mark.parametrize("max_byte", [2, 3, 255])
def test_section_gives_the_findings_of_the_whole_batch(silo_count, max_byte):
    batch = create_batch(QUERIES)
    table = create_random_table(batch, silo_count, max_byte)
    findings = compose_findings(QUERIES, batch, table, table.get_outcomes())
    leaves = np.arange(0, silo_count, 2), np.arange(1, silo_count, 2)
    for start, stop in [*((index, index + 1) for index in range(len(QUERIES))), (2, 7)]:
        part = create_batch(queries := QUERIES[start:stop])
        root = ReplyTable(part.size_classes, part.top_k, table.has_full_excerpts)
        for rows in leaves:
            root.store_section(rows, content := table.encode_section(start, stop, rows))
            assert len(content) == table.get_size(start, stop, rows)
        assert compose_findings(queries, part, root, root.get_outcomes()) == findings[start:stop]
    with expect_error("malformed_message"):
        root.store_section(leaves[0], content + b"\0")


def test_function_calls_do_not_grow_with_the_silos():
    def count_calls(silo_count):
        batch, events = create_batch(QUERIES), []
        table = create_random_table(batch, silo_count, 3)
        with profile_calls(lambda _frame, event, _argument: events.append(event)):
            compose_findings(QUERIES, batch, table, table.get_outcomes())
        return len(events)

    max_count = count_calls(2000)  # Only the subject findings that could fit are decoded.
    assert count_calls(2700) <= 1.01 * max_count
