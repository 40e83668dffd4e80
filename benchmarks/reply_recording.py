"""Records the replies of a national roster to its mix of queries, with and without full excerpts.

Each silo is built, searched and deleted in turn. `benchmarks.composition` reads the result.
"""

import argparse
import math
import os
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from fedanswer.common.protocol.fanout import REPLY_HEADER
from fedanswer.common.protocol.plans import create_plan, encode_plans
from fedanswer.common.protocol.query import Query
from fedanswer.common.protocol.replies import PlanBatch, ReplyTable
from fedanswer.member.index.search import Search
from fedanswer.member.query import parse_question
from fedanswer.member.storage.collection import Collection
from fedanswer.member.vectors.model import HUB_DIGEST
from fedanswer.member.vectors.table import load_word_table
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.national import NationalTraffic, create_national_consortium
from fedanswer.workload.questions import Question, create_question

TOP_K, SIZE_DIVISOR = 3, 10_000
_REPLY_FILES = {True: "full.bin", False: "compact.bin"}

_get_consortium = cache(create_national_consortium)


class Recording(NamedTuple):
    """The last query asks for the widely held account."""

    kinds: list[str]
    queries: list[Query]
    silo_count: int

    def create_batch(self, start: int = 0, stop: int | None = None) -> PlanBatch:
        return PlanBatch(list(map(create_plan, self.queries[start:stop])), TOP_K)


def read_recording(directory: Path) -> Recording:
    return msgspec.json.decode((directory / "queries.json").read_bytes(), type=Recording)


def read_table(directory: Path, has_full_excerpts: np.typing.NDArray[np.bool_]) -> ReplyTable:
    """Return the replies to all queries of the first `len(has_full_excerpts)` silos."""
    recording = read_recording(directory)
    table = ReplyTable(recording.create_batch().size_classes, TOP_K, has_full_excerpts)
    replies = {
        is_full: np.memmap(directory / name, mode="r").reshape(recording.silo_count, -1)
        for is_full, name in _REPLY_FILES.items()
    }
    for row, is_full in enumerate(has_full_excerpts.tolist()):
        if not table.store_reply(row, replies[is_full][row].data):
            raise ValueError(f"directory={directory} was recorded with another layout of replies")
    return table


def list_questions(consortium: Consortium, count: int) -> list[Question]:
    """Return the questions of a recording."""
    arrivals = NationalTraffic(consortium, 1000).generate_arrivals(range(consortium.silo_count))
    questions = [arrival.question for arrival in islice(arrivals, count - 1)]
    return [*questions, create_question(consortium, "wide_account", 0)]


def create_query(question: Question) -> Query:
    return question.query or parse_question(question.text, select=question.select)


def _record_silo(options: argparse.Namespace, plans: bytes, index: int) -> None:
    consortium = _get_consortium(options.seed, options.silo_count, options.text_file, SIZE_DIVISOR)
    documents = consortium.generate_documents(index, consortium.document_counts[index])
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        Collection(Path(directory), index.to_bytes(32)) as collection,
    ):
        collection.add_documents(list(documents))
        collection.set_population(sum(consortium.document_counts))
        collection.set_word_table(load_word_table(HUB_DIGEST))
        for has_full_excerpts, name in _REPLY_FILES.items():
            search = Search(plans, TOP_K)
            search.set_full_excerpts(has_full_excerpts)
            collection.run_search(search, math.inf)
            reply = search.encode_reply(0)[REPLY_HEADER.size :]
            with (options.directory / name).open("r+b") as file:
                os.pwrite(file.fileno(), reply, index * len(reply))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--text-file", type=Path, required=True, help="real complaints")
    parser.add_argument("--silo-count", type=int, default=2700)
    parser.add_argument("--query-count", type=int, default=256, choices=range(2, 257), metavar="N")
    parser.add_argument("--process-count", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    consortium = _get_consortium(options.seed, options.silo_count, options.text_file, SIZE_DIVISOR)
    questions = list_questions(consortium, options.query_count)
    queries = list(map(create_query, questions))
    recording = Recording([each.kind for each in questions], queries, options.silo_count)
    options.directory.mkdir(parents=True)
    (options.directory / "queries.json").write_bytes(msgspec.json.encode(recording))
    for name in _REPLY_FILES.values():
        (options.directory / name).touch()
    record_silo = partial(_record_silo, options, encode_plans(recording.create_batch().plans))
    with ProcessPoolExecutor(options.process_count) as pool:
        list(pool.map(record_silo, range(options.silo_count), chunksize=8))


if __name__ == "__main__":
    main()
