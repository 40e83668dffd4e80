"""Loads each group of kernels by running it on minimal input. As a program, fills their cache."""

import math
import sys
import tempfile
from pathlib import Path
from typing import cast

import msgspec
import numpy as np

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.search import REFERENCE_BYTES, Plan, pack_plans
from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.building import SegmentBuilder
from fedanswer.member.index.engine import Engine, Search, load_engine
from fedanswer.member.index.kernels.compiler import fill_cache
from fedanswer.member.index.kernels.nearest import search_nearest
from fedanswer.member.index.searching import Searcher
from fedanswer.member.index.snapshot import SegmentView, Snapshot
from fedanswer.member.index.store import pack_references
from fedanswer.member.index.types import EngineName

_REFERENCES = pack_references([bytes(REFERENCE_BYTES)])


def prepare_kernels(engine: EngineName, has_embeddings: bool) -> None:
    """Compile what this machine has not compiled, and load the kernels on the query path."""
    query_groups = (engine, "reply", *["nearest"] * has_embeddings)
    fill_cache(__name__, (*query_groups, "indexing"))
    for group in query_groups:
        _run_group(group)


def load_indexing_kernels() -> None:
    """Load the kernels of merges, whose first use would otherwise hold the GIL under load."""
    with tempfile.TemporaryDirectory() as directory:
        builder = SegmentBuilder(Path(directory))
        encoded = msgspec.msgpack.encode(Document("1", "One passage."))
        segment = builder.open_segment(builder.build_segment([encoded], _REFERENCES, False))
        builder.merge_segments(Snapshot([SegmentView(segment)]), False)


def _run_group(group: str) -> None:
    if group == "indexing":
        load_indexing_kernels()
    elif group == "reply":
        Snapshot([]).find_documents(_REFERENCES)
        _run_engine(lambda _: None)
    else:
        _run_engine(_search_nearest if group == "nearest" else load_engine(cast(EngineName, group)))


def _search_nearest(search: Search) -> None:
    search_nearest(search.batch, search.snapshot.table, 0, np.zeros(1, np.int8), get_workspace())


def _run_engine(engine: Engine) -> None:
    shape, plans = pack_plans([Plan(terms=(1,))], top_k=1)
    searcher = Searcher(engine, np.zeros(1, np.uint8), None, thread_count=1)
    searcher.search_batch(Snapshot([]), shape, plans, np.ones(1, np.bool_), math.inf)


if __name__ == "__main__":
    _run_group(sys.argv[1])
