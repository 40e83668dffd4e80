"""Turns a batch of plans into a reply, with any engine."""

from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from operator import itemgetter

import numpy as np

from fedanswer.errors import ProtocolError
from fedanswer.protocol.answer import Outcome
from fedanswer.protocol.search import BatchShape, Filter, Records, get_plans_dtype, get_reply_dtype
from fedanswer.retrieval.arrays import get_workspace
from fedanswer.retrieval.embeddings import EmbeddingModel
from fedanswer.retrieval.engine import Engine, Search, create_selection
from fedanswer.retrieval.hybrid import add_semantic_search
from fedanswer.retrieval.kernels.layout import ABSENT, MAX_TOP_K, Array
from fedanswer.retrieval.kernels.query import PlanColumns, count_passages
from fedanswer.retrieval.kernels.reply import SPAN_FIELD_COUNT, ReplyColumns, fill_passages
from fedanswer.retrieval.optional_identifiers import add_pattern_search
from fedanswer.retrieval.segment import read_scattered_records
from fedanswer.retrieval.snapshot import Snapshot

# Below this size a query costs less than handing it to another thread.
MIN_PARALLEL_PASSAGES = 500_000
# Queries times passages. Smaller tasks spend their time waiting for the GIL.
PASSAGES_PER_TASK = 12_000_000
# A query whose terms have more postings than this is ranked by its rarest terms. It allows any 128
# terms at 20 million passages, and any plan below 5 million.
MAX_RANKING_WORK = 20_000_000
# A query whose phrase checks cost more than this, in units of about a nanosecond, is truncated.
MAX_PHRASE_WORK = 100_000_000

_UNKNOWN_FILTERS = ~np.uint32(sum(Filter))
_OUTCOMES = np.array([Outcome.TRUNCATED, Outcome.CONTRIBUTED], np.uint8)
_get_plan_fields = itemgetter(*PlanColumns._fields[:-3])
_get_reply_fields = itemgetter(*ReplyColumns._fields)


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
        plans: Records,
        is_active: Array,
        deadline: float,
        keywords: Sequence[str] = (),
    ) -> Records:
        """Return the reply to the active `plans`."""
        if not 1 <= shape.top_k <= MAX_TOP_K:
            raise ProtocolError("malformed_plan", f"top_k={shape.top_k} is not 1 to {MAX_TOP_K}.")
        reply = np.zeros((), get_reply_dtype(shape))
        # The copy is aligned and writable, so the kernels are compiled for one set of types.
        plans = np.ndarray((), get_plans_dtype(shape), bytearray(plans.tobytes()))
        additions = reply["passage_frequencies"], MAX_RANKING_WORK, MAX_PHRASE_WORK
        columns = PlanColumns._make(_get_plan_fields(plans) + additions)
        if np.count_nonzero(columns.filters):
            is_unsupported = is_active & (columns.filters & _UNKNOWN_FILTERS != 0)
            reply["outcomes"][is_unsupported] = Outcome.UNSUPPORTED_FILTER
            is_active = is_active & ~is_unsupported
        query_indexes = np.arange(shape.query_count)[is_active]
        if (malformed := count_passages(snapshot.table, columns, query_indexes)) != ABSENT:
            message = f"Plan {malformed} has invalid term_offsets or term_identifiers."
            raise ProtocolError("malformed_plan", message)

        selection, engine = create_selection(shape.query_count, shape.top_k), self._engine
        search = Search(snapshot, columns, float(deadline), selection)
        if np.count_nonzero(plans["is_identifier_optional"]):
            engine = add_pattern_search(engine, plans["is_identifier_optional"])
        if self._model and keywords:
            engine = add_semantic_search(engine, self._model, keywords, reply["similarities"])
        if snapshot.passage_count < MIN_PARALLEL_PASSAGES and not self._model:
            engine(search, query_indexes)
        else:
            self._search_in_parallel(engine, search, query_indexes)

        self._fill_passages(search, ReplyColumns._make(_get_reply_fields(reply)))
        reply["passage_count"], reply["total_length"] = (
            snapshot.passage_count,
            snapshot.total_length,
        )
        reply["held_identifiers"] = selection.held_identifiers
        reply["outcomes"][query_indexes] = _OUTCOMES.take(selection.is_complete[query_indexes])
        return reply

    def close(self) -> None:
        """Stop the shared threads."""
        self._helpers.shutdown()

    def _search_in_parallel(self, engine: Engine, search: Search, query_indexes: Array) -> None:
        """Search the queries with the fewest terms first, so a deadline truncates the costliest.

        A helper task runs a few queries and then queues its successor behind the tasks of other
        batches, which shares the threads in round-robin order.
        """
        order = np.argsort(np.diff(search.plans.term_offsets)[query_indexes], kind="stable")
        ordered, passage_count = query_indexes[order], search.snapshot.passage_count
        size = (
            1
            if self._model
            else max(1, PASSAGES_PER_TASK // max(passage_count, MIN_PARALLEL_PASSAGES, 1))
        )
        pending = deque(ordered[start : start + size] for start in range(0, len(ordered), size))
        tasks: deque[Future[None]] = deque()

        def search_next() -> bool:
            try:
                indexes = pending.popleft()
            except IndexError:
                return False
            engine(search, indexes)
            return bool(pending)

        def run_task() -> None:
            if search_next():
                tasks.append(self._helpers.submit(run_task))

        for _ in range(min(self._helper_count, len(pending) - 1)):
            tasks.append(self._helpers.submit(run_task))
        while search_next():
            pass
        while tasks:
            if not (task := tasks.popleft()).cancel():
                task.result()

    def _fill_passages(self, search: Search, reply: ReplyColumns) -> None:
        snapshot, passages = search.snapshot, search.selection.passages
        spans, kinds = np.empty((passages.size, SPAN_FIELD_COUNT), np.int64), self._kinds_by_type
        span_count = fill_passages(
            snapshot.table, kinds, search.plans, passages, reply, spans, get_workspace()
        )
        rows = spans[:span_count].tolist()
        records = read_scattered_records([(snapshot.views[row[2]].segment, row[3]) for row in rows])
        for (query_index, slot, _, _, offset, size), record in zip(rows, records, strict=True):
            reply.texts[query_index, slot, :size] = np.frombuffer(record, np.uint8, size, offset)
