"""A silo's documents and their index, behind one blocking, thread-safe interface."""

import math
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import NamedTuple, Self, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.document import Document, DocumentType
from fedanswer.common.protocol.grades import SiloFlag
from fedanswer.common.protocol.plans import encode_plans
from fedanswer.common.protocol.replies import Records
from fedanswer.member.disclosure import DEFAULT_RULES, DisclosureRules
from fedanswer.member.index.arrays import pack_references
from fedanswer.member.index.kernels.layout import ABSENT, Array
from fedanswer.member.index.reply_columns import PlanColumns
from fedanswer.member.index.search import Search
from fedanswer.member.index.searching import Searcher
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.index.types import (
    CollectionStatistics,
    ImportBatch,
    ImportCounts,
    decode_findings,
)
from fedanswer.member.storage.building import SEGMENT_DIRECTORY_NAME, SegmentBuilder
from fedanswer.member.storage.importing import BatchWriter, DocumentWriter, Importer
from fedanswer.member.storage.merging import Merger
from fedanswer.member.storage.outdated import (
    copy_as_outdated,
    count_outdated_sources,
    restrict_outdated_documents,
)
from fedanswer.member.storage.record_copies import select_unindexed_tombstones
from fedanswer.member.storage.retraction_items import find_records, list_items
from fedanswer.member.storage.scrubbing import Scrubber
from fedanswer.member.storage.store import DocumentStore, report_storage_errors
from fedanswer.member.storage.warm_up import load_indexing_kernels, prepare_kernels
from fedanswer.member.storage.workers import WorkerPool

T = TypeVar("T")

_REPEATED_SEARCH_TIMEOUT_S = 1.0
_MIN_PRELOADING_PASSAGES = 500_000  # A smaller silo saves the memory of the indexing kernels.


class Expansion(NamedTuple):
    """A retraction's further `items`, and the snapshots that it has expanded and deleted from.

    `alias_ids` are the own IDs of the documents that are stored under others. `possible_copy_ids`
    are not retracted, but withheld.
    """

    items: list[str]
    snapshots: list[Snapshot]
    alias_ids: set[str]
    possible_copy_ids: set[str]


class ScanRequiredError(Exception):
    """Only a scan of all documents can find the copies of a record."""


class Collection:
    """The documents in `directory`. Every write is durable and visible to searches on return.

    The constructor returns ready to search: checksums are verified, kernels are loaded, and each
    index that is corrupt or was built with other settings has been rebuilt. It empties
    `loaded_segments`, which has the results of `SegmentBuilder.load_index` by name.
    """

    def __init__(
        self,
        directory: Path,
        reference_key: bytes,
        *,
        is_quoting: bool = True,
        excluded_types: frozenset[DocumentType] = frozenset(),
        rules: DisclosureRules = DEFAULT_RULES,
        thread_count: int = 1,
        upgrade_store: Callable[[DocumentStore], None] = lambda store: None,
        loaded_segments: dict[str, Segment] | None = None,
    ) -> None:
        builder = SegmentBuilder(
            directory.absolute() / SEGMENT_DIRECTORY_NAME, excluded_types, rules
        )
        with report_storage_errors(), ExitStack() as stack:
            prepare_kernels()
            enter = stack.enter_context
            store = DocumentStore(directory, reference_key, builder, loaded_segments or {})
            self.store = enter(closing(store))
            upgrade_store(self.store)
            workers = enter(closing(WorkerPool()))
            self._merger = enter(closing(Merger(self.store, workers, thread_count)))
            self._scrubber = enter(closing(Scrubber(self.store)))
            importer = Importer(self.store, workers, self._merger.wait_for_merges)
            self._importer = enter(closing(importer))
            # A SAR has no role, so a citation without one would stand out among the others.
            sends_roles = is_quoting and "sar" in excluded_types
            self._searcher = enter(closing(Searcher(is_quoting, thread_count, sends_roles)))
            if self.passage_count >= _MIN_PRELOADING_PASSAGES:
                with suppress(OSError):  # A full disk must not prevent searches.
                    load_indexing_kernels()
            self._resources = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Stop all threads and worker processes, and release the directory."""
        self._resources.close()

    @property
    def passage_count(self) -> int:
        """The number of indexed passages, including deleted ones that await compaction."""
        return self.store.snapshot.passage_count

    @property
    def retraction_version(self) -> int:
        """A number that increases before a call that retracts a document returns."""
        return self.store.retraction_version

    @property
    def is_damaged(self) -> bool:
        """Whether the collection must be opened again, to verify or map its files anew."""
        segments = [view.segment for view in self.store.snapshot.views]
        has_stale_mapping = any(each.is_damaged or each.maps_deleted_file for each in segments)
        return has_stale_mapping or self.store.retractions.is_damaged

    def set_population(self, population: int) -> None:
        """Grade the rarity of names as in a consortium whose records hold `population` people."""
        self._searcher.population = population

    def set_word_table(self, word_table: Array) -> None:
        """Compare passages with patterns by the vectors of a table from `load_word_table`."""
        self._searcher.word_table = word_table

    def search(
        self, batch: PlanColumns, is_active: NDArray[np.bool_] | bytearray, deadline: float
    ) -> Records:
        """Return the reply that `run_search` gives to `batch`, for callers without budgets."""
        search = Search(encode_plans(batch.plans), batch.top_k)
        search.get_field("is_active")[:] = is_active
        self.run_search(search, deadline)
        return search.get_reply()

    def run_search(self, search: Search, deadline: float) -> None:
        """Fill the reply and the findings of `search`. The fields of inactive queries are zero.

        A query that is unfinished at `deadline`, a value of `time.monotonic()`, is TRUNCATED and
        has no passages.
        """
        self.store.check_mappings(snapshot := self.store.snapshot)
        self._searcher.search_batch(snapshot, search, deadline)
        if snapshot.outdated_count:
            search.get_field("silo_flags")[...] = SiloFlag.OUTDATED
        self.store.check_mappings(snapshot)

    def remove_retracted(self, search: Search) -> None:
        """Repeat `search` while one of its findings is of a document that is now retracted.

        Merely clearing the finding could report "no match" for a query that other documents match.
        """
        while True:
            findings = decode_findings(search.copy_findings())
            references = pack_references(finding.reference for finding in findings)
            if ABSENT not in self.store.find_documents(self.store.snapshot, references)[0]:
                return
            deadline = time.monotonic() + _REPEATED_SEARCH_TIMEOUT_S
            self.run_search(search, max(deadline, search.deadline))

    def add_documents(
        self, documents: Sequence[Document], import_token: bytes | None = None
    ) -> ImportCounts:
        """Insert or replace `documents` by ID and record `import_token`, atomically."""
        return self.import_batch(ImportBatch(documents, import_token))

    def import_batch(self, batch: ImportBatch) -> ImportCounts:
        """Add `batch` as `add_documents` does, with analysis in this process."""
        return self._importer.run_writer(DocumentWriter(self.store, batch, math.inf))

    def import_batches(
        self, batches: Iterable[ImportBatch], process_count: int
    ) -> Iterator[ImportCounts]:
        """Add each batch as `add_documents` does, in order, with analysis in worker processes."""
        return self.run_writers((DocumentWriter(self.store, b, 0) for b in batches), process_count)

    def run_writers(
        self,
        writers: Iterable[BatchWriter[T]],
        process_count: int,
        interrupt_input: Callable[[], object] = lambda: None,
    ) -> Iterator[T]:
        """Analyze the plans of `writers` concurrently, and commit them in order."""
        return self._importer.run_writers(writers, process_count, interrupt_input)

    @report_storage_errors()
    def get_import_tokens(self) -> set[bytes]:
        """Return the token of every committed import."""
        return self.store.get_import_tokens()

    @report_storage_errors()
    def add_import_token(self, token: bytes) -> None:
        self.store.add_import_token(token)

    @report_storage_errors()
    def renew_arrival_times(self, keys: Array, after_s: int) -> None:
        self.store.renew_arrival_times(keys, after_s)

    def get_last_arrival_time(self) -> int:
        """Return by when the newest version had arrived, in Unix seconds, or 0 if unknown."""
        views = self.store.snapshot.views
        times = (int(view.segment.arrival_times.max(initial=0)) for view in views)
        return max(times, default=0)

    def find_retracted_keys(self, keys: Array) -> Array:
        """Return whether each of `keys` is that of a retracted document."""
        return self.store.retractions.find_prefixes(keys)

    @report_storage_errors()
    def expand_retraction(self, document_ids: Sequence[str], may_scan: bool = True) -> Expansion:
        """Return what else a retraction of `document_ids` must block.

        Raise ScanRequiredError if that needs a scan, unless `may_scan`.
        """
        snapshot = self.store.snapshot
        records = find_records(self.store, snapshot, document_ids)
        if not may_scan and select_unindexed_tombstones(records):
            raise ScanRequiredError
        alias_ids = {name for item in records for name in item.alias_ids}
        items, possible_copy_ids = list_items(self.store, snapshot, records)
        return Expansion(items, [snapshot], alias_ids, possible_copy_ids)

    @report_storage_errors()
    def list_late_items(
        self, document_ids: Sequence[str], expansion: Expansion, uses_current_snapshot: bool = False
    ) -> tuple[list[str], set[str]]:
        """Return `list_items` for what was stored between `expansion` and the retraction."""
        first, last = expansion.snapshots[0], expansion.snapshots[-1]
        if {id(view.segment) for view in last.views} <= {id(view.segment) for view in first.views}:
            return [], set()  # Documents were only removed, as by the same request's earlier parts.
        snapshot = self.store.snapshot if uses_current_snapshot else last
        items, ids = list_items(self.store, snapshot, find_records(self.store, last, document_ids))
        return sorted({*items}.difference(expansion.items)), ids - expansion.possible_copy_ids

    @report_storage_errors()
    def retract_documents(
        self, document_ids: Sequence[str], expansion: Expansion | None = None
    ) -> list[str]:
        """Delete documents, block their later import, and return the IDs that were never stored.

        `expansion` is the result of `expand_retraction`, if the caller has it.
        """
        items, snapshots, alias_ids, _ = expansion or self.expand_retraction(document_ids)
        unknown_ids = self.store.retract_documents([*document_ids, *items], (), snapshots.append)
        return list(filter((set(document_ids) - alias_ids).__contains__, unknown_ids))

    @report_storage_errors()
    def replay_retractions(self, document_ids: Sequence[str], tokens: Sequence[bytes]) -> None:
        """Retract `document_ids`, and record the `tokens` of the ledger segments that hold them."""
        self.store.retract_documents(document_ids, tokens)
        self.store.retractions.merge_runs()

    def get_retraction_tokens(self) -> set[bytes]:
        """Return the tokens of the replayed segments whose retractions are intact."""
        return self.store.retractions.get_tokens()

    def find_retracted(self, document_ids: Sequence[str]) -> list[str]:
        """Return those of `document_ids` that are retracted."""
        return self.store.find_retracted(document_ids)

    def get_reference(self, document_id: str) -> bytes:
        """Return the opaque reference of `document_id`, which depends only on `reference_key`."""
        return self.store.get_reference(document_id)

    @report_storage_errors()
    def resolve_references(self, references: Sequence[bytes]) -> list[str | None]:
        """Return the document ID of each live or retracted reference, or None."""
        return self.store.resolve_references(references)

    def get_statistics(self) -> CollectionStatistics:
        """Return the current counts."""
        return self.store.get_statistics()

    @property
    def outdated_count(self) -> int:
        """The number of documents that are not searched until they are imported again."""
        return self.store.snapshot.outdated_count

    def count_outdated_sources(self, max_source_count: int) -> dict[str, int]:
        """Return the number of outdated documents, by the file to import again."""
        return count_outdated_sources(self.store.snapshot, max_source_count)

    def mark_outdated(self, keys: Array, source: str) -> None:
        """Stop searching the documents whose references start with `keys`."""
        for batch in copy_as_outdated(self.store.snapshot, keys, source):
            self.add_documents(batch)

    def restrict_outdated_documents(self) -> int:
        """Turn the outdated documents into restricted ones, and return their number."""
        batches = restrict_outdated_documents(self.store)
        return sum(self.add_documents(batch).updated_count for batch in batches)

    @report_storage_errors()
    def compact(self) -> None:
        """Merge small segments, and remove retracted and replaced text from the disk."""
        self._merger.compact_segments()
        self.store.remove_orphaned_segments()

    @report_storage_errors()
    def rebuild_index(self) -> None:
        """Analyze every stored document again. Searches and writes continue meanwhile."""
        self._merger.rebuild_index()

    @report_storage_errors()
    def scrub_files(self) -> None:
        """Run the hourly pass now. Raise `corrupt_segment` for damage that it cannot repair."""
        self._scrubber.scrub_files(is_full_pass=True)

    @report_storage_errors()
    def write_backup(self, output_directory: Path) -> None:
        """Write a consistent copy, which can be opened as a collection's `directory`."""
        self.store.write_backup(output_directory)
