"""Count the generated questions whose answer lacks a planted member, in one process per CPU.

The load generator counts each as a wrong answer, so this checks far more than a data set holds.
"""

import argparse
import math
import os
import tempfile
from collections import Counter
from contextlib import ExitStack
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import numpy as np

from benchmarks.quality.in_process import TOP_K
from benchmarks.retrieval.common import open_collection
from fedanswer.common.protocol.search import get_reply_dtype, pack_plans
from fedanswer.enclave.answering.compose import compose_findings
from fedanswer.member.index.collection import Collection
from fedanswer.member.index.types import DEFAULT_ENGINE
from fedanswer.member.text.planning import plan_question
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.questions import QuestionKind, create_question

BATCH_SIZE = 50
KINDS: tuple[QuestionKind, ...] = ("pattern", "narrative")

_collections: list[Collection] = []  # Inherited by the forked workers.


def index_silo(consortium: Consortium, directory: Path, document_count: int, index: int) -> None:
    with open_collection(directory / str(index), DEFAULT_ENGINE) as collection:
        collection.add_documents(list(consortium.generate_documents(index, document_count)))


def check_batch(consortium: Consortium, kind: QuestionKind, first_serial: int) -> Counter[str]:
    """Return the counts of one batch, and print each question that lacks a member."""
    serials = range(first_serial, first_serial + BATCH_SIZE)
    questions = [create_question(consortium, kind, serial) for serial in serials]
    planned = [plan_question(question.text) for question in questions]
    shape, plans = pack_plans([question.plan for question in planned], TOP_K)
    names, counts = consortium.silo_names, Counter(questions=BATCH_SIZE, incomplete_answers=0)
    replies = np.zeros(len(names), get_reply_dtype(shape))
    for index, collection in enumerate(_collections):
        replies[index] = collection.search(shape, plans, np.ones(BATCH_SIZE, bool), math.inf)
    results = compose_findings(
        planned, shape, plans, replies, replies["outcomes"], names, [0] * BATCH_SIZE
    )
    for serial, question, findings in zip(serials, questions, results, strict=True):
        reported = {names[index] for index in findings.citation_silos}
        counts.update(expected_members=len(question.expected_silos), reported_members=len(reported))
        if missing := question.expected_silos - reported:
            counts["incomplete_answers"] += 1
            print(
                f"{kind} {serial=} lacks {len(missing)} of {len(question.expected_silos)}",
                flush=True,
            )
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--silo-count", type=int, default=120)
    parser.add_argument("--documents-per-silo", type=int, default=1000)
    parser.add_argument("--question-count", type=int, default=50_000, help="of each kind")
    options = parser.parse_args()
    consortium = Consortium(options.seed, options.silo_count)
    create_pool = partial(get_context("fork").Pool, len(os.sched_getaffinity(0)))
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        indexes = range(options.silo_count)
        with create_pool() as pool:
            pool.map(
                partial(index_silo, consortium, directory, options.documents_per_silo), indexes
            )
        for index in indexes:
            collection = open_collection(directory / str(index), DEFAULT_ENGINE)
            _collections.append(stack.enter_context(collection))
        with create_pool() as pool:
            for kind in KINDS:
                serials = range(0, options.question_count, BATCH_SIZE)
                totals: Counter[str] = Counter()
                for counts in pool.map(partial(check_batch, consortium, kind), serials):
                    totals.update(counts)
                print(kind, *[f"{name}={count}" for name, count in totals.items()], flush=True)


if __name__ == "__main__":
    main()
