"""Turns a batch of plans into a reply."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.policy import DEFAULT_PEOPLE_PER_MEMBER
from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.kernels.findings import list_findings
from fedanswer.member.index.kernels.patterns import fill_pattern_features
from fedanswer.member.index.kernels.query import prepare_batch
from fedanswer.member.index.kernels.reply import fill_passages
from fedanswer.member.index.kernels.scoring import rank_passages
from fedanswer.member.index.kernels.subjects.search import search_all_subjects
from fedanswer.member.index.lookups import encode_lookups
from fedanswer.member.index.search import Search
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.vectors.table import load_word_table

# Queries times passages: about 5 ms. A batch waits for every thread that it uses, and a hypervisor
# may stop any of them (journal/silo-latency.md).
PASSAGES_PER_THREAD = 30_000_000


class Searcher:
    """Searches in the calling thread, helped by `thread_count - 1` shared threads."""

    def __init__(self, is_quoting: bool, thread_count: int) -> None:
        self.population = DEFAULT_PEOPLE_PER_MEMBER
        self.word_table = load_word_table()
        self._is_quoting, self._helper_count = is_quoting, thread_count - 1
        self._helpers = ThreadPoolExecutor(max(self._helper_count, 1), "search")

    def search_batch(self, snapshot: Snapshot, search: Search, deadline: float) -> None:
        """Fill the reply and the findings of the active queries of `search`."""
        search.start(snapshot, deadline, self.population, self._is_quoting)
        plans = search.plans
        prepare_batch(search.batch, snapshot.table, get_workspace())
        self._run_on_threads(_rank_patterns, search, len(plans.plans))
        if search.get_parameter("part_count"):
            lookups = encode_lookups(search)
            self._run_on_threads(_search_subjects, search, len(plans.plans))
            del lookups
        fill_pattern_features(search.batch, snapshot.table, self.word_table, get_workspace())
        if not fill_passages(search.batch, snapshot.table, self._is_quoting, get_workspace()):
            raise ProtocolError("corrupt_segment", "A block of records fails its checksum.")
        if not list_findings(search.batch, snapshot.table):
            raise ProtocolError("unaccounted_finding", "A reply reveals more than it can charge.")

    def close(self) -> None:
        """Stop the shared threads."""
        self._helpers.shutdown()

    def _run_on_threads(
        self, stage: Callable[[Search], None], search: Search, query_count: int
    ) -> None:
        """`stage` claims queries until none is left. A thread that starts later is not awaited."""
        work = query_count * search.snapshot.passage_count
        helper_count = min(work // PASSAGES_PER_THREAD, query_count - 1, self._helper_count)
        if helper_count <= 0:
            stage(search)
            return
        tasks = [self._helpers.submit(stage, search) for _ in range(helper_count)]
        stage(search)
        for task in [task for task in tasks if not task.cancel()]:
            task.result()


def _rank_patterns(search: Search) -> None:
    rank_passages(search.batch, search.snapshot.table, search.snapshot.saturations, get_workspace())


def _search_subjects(search: Search) -> None:
    if not search_all_subjects(search.batch, search.snapshot.table, get_workspace()):
        raise ProtocolError("corrupt_segment", "A block of records fails its checksum.")
