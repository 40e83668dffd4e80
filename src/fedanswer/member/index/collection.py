"""A silo's documents and their index, behind one blocking, thread-safe interface."""

import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Self, get_args

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.document import Disclosure, Document, DocumentType
from fedanswer.common.protocol.search import BatchShape, PassageKind, Records, locate_query_fields
from fedanswer.member.index.building import DOCUMENT_TYPES, SegmentBuilder
from fedanswer.member.index.engine import load_engine
from fedanswer.member.index.importing import Importer
from fedanswer.member.index.kernels.layout import ABSENT
from fedanswer.member.index.merging import Merger
from fedanswer.member.index.searching import Searcher
from fedanswer.member.index.store import DocumentStore, report_storage_errors
from fedanswer.member.index.types import (
    DEFAULT_ENGINE,
    CollectionStatistics,
    EngineName,
    ImportBatch,
    ImportCounts,
)
from fedanswer.member.index.warm_up import load_indexing_kernels, prepare_kernels
from fedanswer.member.index.workers import WorkerPool

_REPEATED_SEARCH_TIMEOUT_S = 1.0
_MIN_PRELOADING_PASSAGES = 500_000  # A smaller silo saves the memory of the indexing kernels.


class Collection:
    """The documents in `directory`. Every write is durable and visible to searches on return.

    The constructor returns ready to search: checksums are verified, kernels are loaded, and each
    index that is corrupt or was built with other settings has been rebuilt.
    """

    def __init__(
        self,
        directory: Path,
        reference_key: bytes,
        disclosures: Mapping[DocumentType, Disclosure],
        engine: EngineName = DEFAULT_ENGINE,
        embedding_model: str | None = None,
        thread_count: int = 1,
    ) -> None:
        _check_choice("engine", engine, EngineName)
        for name in DOCUMENT_TYPES:
            _check_choice(f"disclosures[{name!r}]", disclosures.get(name), Disclosure)
        is_quotable = [disclosures[name] == "excerpt" for name in DOCUMENT_TYPES]
        kinds = np.where(is_quotable, PassageKind.EXCERPT, PassageKind.MATCH_ONLY).astype(np.uint8)
        builder = SegmentBuilder(
            directory.absolute() / "segments",
            frozenset(name for name in DOCUMENT_TYPES if disclosures[name] == "exclude"),
            embedding_model,
            has_tantivy_index=engine == "tantivy",
        )
        with report_storage_errors(), ExitStack() as stack:
            prepare_kernels(engine, has_embeddings=builder.model is not None)
            directory.mkdir(0o700, parents=True, exist_ok=True)
            enter = stack.enter_context
            self._store = enter(closing(DocumentStore(directory, reference_key, builder)))
            workers = enter(closing(WorkerPool()))
            self._merger = enter(closing(Merger(self._store, workers, thread_count)))
            self._importer = Importer(self._store, workers, self._merger.wait_for_merges)
            searcher = Searcher(load_engine(engine), kinds, builder.model, thread_count)
            self._searcher = enter(closing(searcher))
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
        return self._store.snapshot.passage_count

    @property
    def retraction_version(self) -> int:
        """A number that increases before a call that retracts a document returns."""
        return self._store.retraction_version

    def search(
        self,
        shape: BatchShape,
        plans: Records | bytes,
        is_active: NDArray[np.bool_] | bytearray,
        deadline: float,
        keywords: Sequence[str] = (),
    ) -> Records:
        """Return the reply to a batch. The fields of inactive queries are zero.

        A query that is unfinished at `deadline`, a value of `time.monotonic()`, is TRUNCATED and
        has no passages. `keywords` holds each plan's text, and matters only to an embedding model.
        """
        snapshot = self._store.snapshot
        return self._searcher.search_batch(snapshot, shape, plans, is_active, deadline, keywords)

    def remove_retracted(
        self, shape: BatchShape, plans: Records, reply: Records, keywords: Sequence[str] = ()
    ) -> None:
        """Search again each query of `reply` that holds a document retracted since its search.

        Merely clearing the slot could report "no match" for a query that other documents match.
        """
        while True:
            is_stale = reply["kinds"] != PassageKind.PADDING
            references = reply["references"][is_stale].view("<u4")
            is_stale[is_stale] = self._store.snapshot.find_documents(references)[0] == ABSENT
            is_active = is_stale.any(axis=1)
            if not is_active.any():
                return
            deadline = time.monotonic() + _REPEATED_SEARCH_TIMEOUT_S
            fresh = self.search(shape, plans, is_active, deadline, keywords)
            for query_index in np.flatnonzero(is_active).tolist():
                for name, index in locate_query_fields(plans, reply, query_index):
                    reply[name][index] = fresh[name][index]
            for name in ("passage_count", "total_length"):
                reply[name] = max(reply[name], fresh[name])

    def add_documents(
        self, documents: Sequence[Document], import_token: bytes | None = None
    ) -> ImportCounts:
        """Insert or replace `documents` by ID and record `import_token`, atomically."""
        return self._importer.import_batch(ImportBatch(documents, import_token))

    def import_batches(
        self, batches: Iterable[ImportBatch], process_count: int
    ) -> Iterator[ImportCounts]:
        """Add each batch as `add_documents` does, in order, with analysis in worker processes."""
        return self._importer.import_batches(batches, process_count)

    @report_storage_errors()
    def get_import_tokens(self) -> set[bytes]:
        """Return the token of every committed import."""
        return self._store.get_import_tokens()

    @report_storage_errors()
    def retract_documents(self, document_ids: Sequence[str]) -> list[str]:
        """Delete documents, block their later import, and return the IDs that were never stored."""
        return self._store.retract_documents(document_ids)

    @report_storage_errors()
    def replay_retractions(self, document_ids: Sequence[str], tokens: Sequence[bytes]) -> None:
        """Retract `document_ids`, and record the `tokens` of the ledger segments that hold them."""
        self._store.retract_documents(document_ids, tokens)

    def get_retraction_tokens(self) -> set[bytes]:
        """Return the tokens of the replayed segments whose retractions are intact."""
        return self._store.retractions.get_tokens()

    def find_retracted(self, document_ids: Sequence[str]) -> list[str]:
        """Return those of `document_ids` that are retracted."""
        return self._store.find_retracted(document_ids)

    def get_reference(self, document_id: str) -> bytes:
        """Return the opaque reference of `document_id`, which depends only on `reference_key`."""
        return self._store.get_reference(document_id)

    @report_storage_errors()
    def resolve_references(self, references: Sequence[bytes]) -> list[str | None]:
        """Return the document ID of each live or retracted reference, or None."""
        return self._store.resolve_references(references)

    def get_statistics(self) -> CollectionStatistics:
        """Return the current counts."""
        return self._store.get_statistics()

    @report_storage_errors()
    def compact(self) -> None:
        """Merge small segments, and remove retracted and replaced text from the disk."""
        self._merger.compact_segments()

    @report_storage_errors()
    def rebuild_index(self) -> None:
        """Analyze every stored document again. Searches and writes continue meanwhile."""
        self._merger.rebuild_index()

    @report_storage_errors()
    def write_backup(self, output_directory: Path) -> None:
        """Write a consistent copy, which can be opened as a collection's `directory`."""
        self._store.write_backup(output_directory)


def _check_choice(name: str, value: str | None, literal: object) -> None:
    if value not in get_args(literal):
        raise UsageError("invalid_config", f"{name}={value!r} is not one of {get_args(literal)}.")
