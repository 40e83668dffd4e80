"""Turns a batch of plans into a reply, with any engine."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import cast

import numpy as np

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.search import BatchShape, Records
from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.embeddings import EmbeddingModel
from fedanswer.member.index.engine import Engine, Search
from fedanswer.member.index.hybrid import CANDIDATE_COUNT, create_semantic_stage
from fedanswer.member.index.kernels.batch import LIMITS, get_layout
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, MAX_TOP_K, Array
from fedanswer.member.index.kernels.query import prepare_batch
from fedanswer.member.index.kernels.reply import fill_passages
from fedanswer.member.index.optional_identifiers import search_with_patterns
from fedanswer.member.index.snapshot import Snapshot

# Queries times passages: about 5 ms. A batch waits for every thread that it uses, and a hypervisor
# may stop any of them (journal/silo-latency.md).
PASSAGES_PER_THREAD = 30_000_000
# A query whose terms have more postings than this is ranked by its rarest terms. It allows any 128
# terms at 20 million passages, and any plan below 5 million.
MAX_RANKING_WORK = 20_000_000
# A query whose phrase checks cost more than this, in units of about a nanosecond, is truncated.
MAX_PHRASE_WORK = 100_000_000
_MAX_DEADLINE = 1e12


class Searcher:
    """Searches in the calling thread, helped by `thread_count - 1` shared threads."""

    def __init__(
        self, engine: Engine, kinds_by_type: Array, model: EmbeddingModel | None, thread_count: int
    ) -> None:
        self._engine, self._kinds_by_type, self._model = engine, kinds_by_type, model
        self._helper_count = thread_count - 1
        self._helpers = ThreadPoolExecutor(max(self._helper_count, 1), "search")

    def search_batch(
        self,
        snapshot: Snapshot,
        shape: BatchShape,
        plans: Records | bytes,
        is_active: Array | bytearray,
        deadline: float,
        keywords: Sequence[str] = (),
    ) -> Records:
        """Return the reply to the active `plans`."""
        if not 1 <= shape.top_k <= MAX_TOP_K:
            raise ProtocolError("malformed_plan", f"top_k={shape.top_k} is not 1 to {MAX_TOP_K}.")
        search, content = _prepare_search(snapshot, shape, plans, is_active, deadline)
        _, _, ranges, reply_dtype = search.layout
        engine, semantic_stage = self._engine, None
        if helper_count := shape.query_count * snapshot.passage_count // PASSAGES_PER_THREAD:
            engine = partial(self._run_on_threads, engine, min(helper_count, shape.query_count - 1))
        if self._model and keywords:
            wide_shape = shape._replace(top_k=max(shape.top_k, CANDIDATE_COUNT))
            candidates, _ = _prepare_search(snapshot, wide_shape, plans, is_active, deadline)
            vectors = self._model.embed_texts(keywords)
            semantic_stage = create_semantic_stage(search, candidates, vectors)
        if any(content[ranges["is_identifier_optional"]]):
            search_with_patterns(engine, search)
        else:
            engine(search)
        if semantic_stage:
            engine(candidates)
            self._run_on_threads(semantic_stage, shape.query_count - 1, search)

        if not fill_passages(search.batch, snapshot.table, self._kinds_by_type, get_workspace()):
            _copy_long_records(search)
        return np.ndarray((), reply_dtype, content, ranges["reply"].start)

    def close(self) -> None:
        """Stop the shared threads."""
        self._helpers.shutdown()

    def _run_on_threads(self, engine: Engine, helper_count: int, search: Search) -> None:
        """A helper that has not started when the last query is claimed is not awaited."""
        helper_count = min(helper_count, self._helper_count)
        tasks = [self._helpers.submit(engine, search) for _ in range(helper_count)]
        engine(search)
        for task in [task for task in tasks if not task.cancel()]:
            task.result()


def _prepare_search(
    snapshot: Snapshot,
    shape: BatchShape,
    plans: Records | bytes,
    is_active: Array | bytearray,
    deadline: float,
) -> tuple[Search, bytearray]:
    """Return a validated search with its statistics filled, and its buffer."""
    _, header, ranges, _ = layout = get_layout(shape)
    deadline_us = int(min(deadline, _MAX_DEADLINE) * 1e6)
    limits = LIMITS.pack(deadline_us, MAX_RANKING_WORK, MAX_PHRASE_WORK)
    content = bytearray(ranges["reply"].stop)
    request = b"".join((limits, header, cast(bytes, plans), cast(bytes, is_active)))
    memoryview(content)[: ranges["is_active"].stop] = request  # Raises if the sizes differ.
    search = Search(snapshot, layout, content, deadline)
    if (malformed := prepare_batch(search.batch, snapshot.table)) != ABSENT:
        message = f"Plan {malformed} has invalid term_offsets or term_identifiers."
        raise ProtocolError("malformed_plan", message)
    return search, content


def _copy_long_records(search: Search) -> None:
    _, state, reply = search.get_parts()
    for slot in zip(*state["text_sizes"].nonzero(), strict=True):
        location, size = int(state["passages"][slot]), state["text_sizes"][slot]
        segment = search.snapshot.views[location >> 32].segment
        [record] = segment.read_records([segment.columns.passage_documents[location & INDEX_MASK]])
        reply["texts"][slot][:size] = np.frombuffer(
            record, np.uint8, size, state["text_offsets"][slot]
        )
