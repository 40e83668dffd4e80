"""Collections, plans and checked searches for the retrieval benchmarks."""

import json
from collections.abc import Mapping, Sequence
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.plans import Plan, create_plan
from fedanswer.common.protocol.replies import Records
from fedanswer.member.index.reply_columns import PlanColumns
from fedanswer.member.query import parse_question
from fedanswer.member.storage.collection import Collection
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.questions import DEFAULT_MIX, generate_questions

CONSORTIUM = Consortium(1, 120)
SILO_INDEX = 0


class Query(NamedTuple):
    """A plan, and whether the silo must return a passage for it, if that is known."""

    plan: Plan
    has_match: bool | None = None


class Batch(NamedTuple):
    queries: Sequence[Query]
    plans: PlanColumns
    is_active: np.ndarray


def open_collection(directory: Path, thread_count: int = 1) -> Collection:
    return Collection(directory, bytes(32), thread_count=thread_count)


def generate_queries(count: int, seed: int, mix: Mapping = DEFAULT_MIX) -> list[Query]:
    """Return queries of distinct questions."""
    queries = []
    for question in islice(generate_questions(CONSORTIUM, seed, hot_share=0, mix=mix), count):
        plan = create_plan(parse_question(question.text, select=question.select))
        is_expected = CONSORTIUM.silo_names[SILO_INDEX] in question.expected_silos
        is_known = is_expected or (
            question.is_exact and bool(plan.subjects) and (plan.is_ranking_only or not plan.terms)
        )
        queries.append(Query(plan, is_expected if is_known else None))
    return queries


def pack_batches(queries: Sequence[Query], batch_size: int, top_k: int = 3) -> list[Batch]:
    groups = [queries[start : start + batch_size] for start in range(0, len(queries), batch_size)]
    return [
        Batch(group, PlanColumns([query.plan for query in group], top_k), np.ones(len(group), bool))
        for group in groups
    ]


def count_failures(batch: Batch, reply: Records) -> int:
    """Return the number of queries that are truncated or contradict the planted truth."""
    return sum(
        bool(outcome != Outcome.CONTRIBUTED or query.has_match not in (None, kinds.any()))
        for query, outcome, kinds in zip(
            batch.queries, reply["outcomes"], reply["kinds"], strict=True
        )
    )


def print_result(**fields: object) -> None:
    values = {k: round(v, 3) if isinstance(v, float) else v for k, v in fields.items()}
    print(json.dumps(values), flush=True)
