"""Turns a batch of plans into a reply."""

from concurrent.futures import ThreadPoolExecutor, wait

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.policy import DEFAULT_PEOPLE_PER_MEMBER
from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.kernels.plans import HAS_IMPORTED_SINCE
from fedanswer.member.index.kernels.search import (
    CORRUPT_SEGMENT,
    FROM_COSTLIEST,
    LIST_FINDINGS,
    PREPARE,
    SEARCH,
    UNACCOUNTED_FINDING,
    search_batch,
)
from fedanswer.member.index.lookups import encode_lookups
from fedanswer.member.index.record_flags import mark_edited_records, mark_party_attributes
from fedanswer.member.index.search import Search
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.vectors.table import load_word_table
from fedanswer.member.vectors.tags import load_tag_table

# Queries times passages: about 5 ms. A batch waits for every thread that it uses, and a hypervisor
# may stop any of them (journal/silo-latency.md).
PASSAGES_PER_THREAD = 30_000_000


class Searcher:
    """Searches in the calling thread, helped by `thread_count - 1` shared threads."""

    def __init__(self, is_quoting: bool, thread_count: int, sends_roles: bool = False) -> None:
        self._sends_roles = sends_roles
        self.population = DEFAULT_PEOPLE_PER_MEMBER
        self.word_table = load_word_table()
        self._is_quoting, self._helper_count = is_quoting, thread_count - 1
        self._helpers = ThreadPoolExecutor(max(self._helper_count, 1), "search")

    def search_batch(self, snapshot: Snapshot, search: Search, deadline: float) -> None:
        """Fill the reply and the findings of the active queries of `search`."""
        search.start(snapshot, deadline, self.population, self._is_quoting)
        lookups = encode_lookups(search)
        helper_count = search.query_count * snapshot.passage_count // PASSAGES_PER_THREAD
        if helper_count and (
            count := min(helper_count, search.query_count - 1, self._helper_count)
        ):
            self._run_stages(search, PREPARE)
            self._share_search(search, count)
            self._run_stages(search, LIST_FINDINGS)
        else:
            self._run_stages(search, PREPARE | SEARCH | LIST_FINDINGS)
        del lookups  # The kernel has read them by address.
        if search.flags & HAS_IMPORTED_SINCE:
            mark_edited_records(search)
        if self._sends_roles and any(search.copy_bytes("record_counts")):
            mark_party_attributes(search)

    def close(self) -> None:
        """Stop the shared threads."""
        self._helpers.shutdown()

    def _share_search(self, search: Search, helper_count: int) -> None:
        """Each thread claims queries until none is left. One that starts later is not awaited."""
        stages = SEARCH | FROM_COSTLIEST
        tasks = [
            self._helpers.submit(self._run_stages, search, stages) for _ in range(helper_count)
        ]
        try:
            self._run_stages(search, SEARCH)
        finally:
            started_tasks = [task for task in tasks if not task.cancel()]
            wait(started_tasks)
        for task in started_tasks:
            task.result()

    def _run_stages(self, search: Search, stages: int) -> None:
        snapshot = search.snapshot
        tables = snapshot.table, snapshot.saturations, self.word_table, load_tag_table()
        result = search_batch(search.batch, *tables, get_workspace(), stages)
        if result == CORRUPT_SEGMENT:
            raise ProtocolError("corrupt_segment", "A record or its index is corrupt.")
        if result == UNACCOUNTED_FINDING:
            raise ProtocolError("unaccounted_finding", "A reply reveals more than it can charge.")
