"""Keep the files of an earlier release, which an upgrade asks to import again, in their order.

A file is *repeated* if that release imported its path and it has not been modified since. However
often it is imported, its rows rank where the ledger has its last import before the upgrade: they
replace the versions of that file and of earlier ones. Every other version is kept and reported,
also one whose origin the ledger cannot tell. See journal/upgrade-repetitions.md.
"""

import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import accumulate, compress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedanswer.common.protocol.document import DERIVED_ID_SUFFIX, INPUT_FIELDS, Document
from fedanswer.importers.marking_words import get_marking
from fedanswer.member.index.arrays import get_prefixes
from fedanswer.member.index.content_keys import ROW_ID
from fedanswer.member.index.importing import decode_documents
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, Array
from fedanswer.member.index.outdated import read_stored_documents
from fedanswer.member.index.row_text import normalize_words
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.index.store import DocumentStore, ImportPlan
from fedanswer.member.silo.admin.file_spans import FileSpan
from fedanswer.member.silo.admin.messages import list_source_roots
from fedanswer.member.silo.earlier_readings import (
    PARAGRAPH_SEPARATOR,
    BatchTimes,
    Neighbors,
    ReadingHistory,
    is_extension,
    list_words,
)
from fedanswer.member.silo.imports import ImportTracker
from fedanswer.member.silo.legacy_imports import (
    Rank,
    SourceOrder,
    VersionOrigins,
    compute_batch_digest,
    list_fingerprints,
    list_last_parts,
)
from fedanswer.member.silo.recorded_origins import (
    RecordedOrigin,
    decode_origin,
    encode_origin,
    merge_origins,
)

# A ledger entry names the import's whole source instead of more paths than this.
MAX_RECORDED_ORIGINS = 64
# Of each segment, only this many arrival times date the ledger's batches. Each takes two reads.
MAX_SAMPLED_TIMES = 4096
# Of an old file under an unknown name, which the earlier release may or may not have imported.
UNKNOWN_RANK: Rank = (sys.maxsize, 0), ()


class RepeatedFile(NamedTuple):
    """The earlier release knew the file as `original_path`, unless it has `UNKNOWN_RANK`.

    If it `is_moved`, other files may have had that path after it. It `is_unordered` if its rank is
    unknown, or if it may precede other sources that rank before that path.
    """

    original_path: Path
    rank: Rank
    modified_at_s: float
    is_moved: bool
    is_unordered: bool


class _StoredVersion(NamedTuple):
    """`recorded` is empty unless a repetition wrote it. Before 0.3.0, the time was 0."""

    document: Document
    arrival_time_s: int
    recorded: RecordedOrigin
    is_unconfirmed: bool
    is_lost: bool  # If so, an earlier release's version may have arrived again.


class Repetition:
    """What the batches of one import of `source` share."""

    def __init__(self, tracker: ImportTracker, source: str) -> None:
        self.tracker, self.source = tracker, source
        self.origins_by_arrival_time: dict[int, str] = {}  # Of large batches.
        self.import_times: dict[RepeatedFile, int] = {}  # Those of `RepeatedBatch`, of any batch.

    @cached_property
    def order(self) -> SourceOrder:
        return SourceOrder(self.tracker.legacy_entries)

    @cached_property
    def origins(self) -> VersionOrigins:
        return VersionOrigins(self.tracker.legacy_entries, self.order)

    @cached_property
    def history(self) -> ReadingHistory:
        return ReadingHistory(self.tracker.legacy_entries, self.order)

    @cached_property
    def _root_indexes(self) -> dict[Path, int]:
        roots = list_source_roots(self.source)
        return {self.order.find_original_path(root) or root: i for i, root in enumerate(roots)}

    def create_batch(self, encoded: bytes, spans: Sequence[FileSpan]) -> "RepeatedBatch | None":
        """Return None unless one of `spans` is of a repeated file."""
        if not self.tracker.last_arrival_s:
            return None
        files = [file for span in spans for file in [self._find_file(span)] * span.document_count]
        return RepeatedBatch(self, decode_documents(encoded), files) if any(files) else None

    def get_batch_times(self, store: DocumentStore) -> BatchTimes:
        """The tracker keeps the result, because repetitions replace the documents that show it."""
        if self.tracker.batch_times is None:
            arrivals = _sample_arrivals(store, self.tracker.last_arrival_s)
            self.tracker.batch_times = self.history.compute_batch_times(arrivals)
        return self.tracker.batch_times

    def is_not_later(self, source: str, file: RepeatedFile) -> bool:
        return self.order.find_source_rank(source) <= file.rank

    def has_file(self, source: str, file: RepeatedFile) -> bool:
        return self.order.has_path(source, file.original_path)

    def repeats_later_files(self, source: str, file: RepeatedFile) -> bool:
        """Return whether `source` has `file`, and this import goes on to all its later files."""
        position = self._find_position(file.original_path)
        return self.has_file(source, file) and all(
            self._find_position(root) >= position
            for root in list_source_roots(source)
            if (self.order.find_rank(root) or file.rank) > file.rank
        )

    def _find_position(self, path: Path) -> tuple[int, tuple[str, ...]]:
        indexes = (self._root_indexes.get(each, -1) for each in (path, *path.parents))
        return (index := max(indexes)), list_last_parts(path) if index >= 0 else ()

    def _find_file(self, span: FileSpan) -> RepeatedFile | None:
        if span.modified_at_s >= self.tracker.last_arrival_s + 1:
            return None
        original_path = self.order.find_original_path(path := Path(span.path)) or path
        rank = self.order.find_rank(original_path) or UNKNOWN_RANK
        is_moved = original_path != path
        is_interleaved = is_moved and original_path in self.order.interleaved_roots
        is_unordered = is_interleaved or rank == UNKNOWN_RANK
        return RepeatedFile(original_path, rank, span.modified_at_s, is_moved, is_unordered)


class RepeatedBatch:
    """`files` has an element for each of `documents`, which is None unless its file is repeated."""

    def __init__(
        self, repetition: Repetition, documents: list[Document], files: list[RepeatedFile | None]
    ) -> None:
        self._repetition, self._documents = repetition, documents
        self._files: dict[tuple[str, str], RepeatedFile | None] = {}  # By ID and text.
        self._origins: dict[str, RecordedOrigin] = {}  # By ID, if not that of `_get_origin`.
        self._import_times: dict[RepeatedFile, int] = {}  # The last arrival of its unchanged rows.
        self._neighbors: dict[str, Neighbors] = {}  # By ID.
        self._unchanged_files: set[RepeatedFile | None] = set()
        self._batch_origin: str | None = None
        self._batch_times = BatchTimes([], [])
        self._first_arrival_s = math.inf  # Versions without a time arrived before it.
        self.is_selected: list[bool] = []  # Unless an earlier row with its ID outranks it.
        last_files: dict[str, RepeatedFile | None] = {}
        for document, file in zip(documents, files, strict=True):
            # Rows that share a derived ID may be distinct records.
            rival = file if ROW_ID.fullmatch(document.id) else last_files.get(document.id, file)
            self.is_selected.append(_get_rank(rival) <= _get_rank(file))
            if self.is_selected[-1]:
                last_files[document.id] = file
                self._files[document.id, document.text] = self._files["", document.text] = file

    def find_kept_ids(self, store: DocumentStore, plan: ImportPlan) -> set[str]:
        """Return the IDs of `plan` that must keep the version which `store` now has."""
        snapshot, tracker = store.snapshot, self._repetition.tracker
        locations, digests = store.find_documents(snapshot, plan.references)
        is_replacing = (digests != plan.digests) & ~plan.is_retracted & ~plan.selection.is_skipped
        is_read = is_replacing.copy()
        is_read[:1] = is_replacing.any()  # The ledger lists it, and it dates its batch.
        indexes = np.flatnonzero(is_read & (locations != ABSENT))
        ids = [plan.document_ids[index] for index in indexes]
        stored = read_stored_documents(store, ids, snapshot)
        times = _list_arrival_times(snapshot, locations[indexes])
        keys = get_prefixes(plan.references)[indexes]
        is_recent = np.array(times, np.int64) > tracker.last_arrival_s
        origins = np.full(len(keys), None, object)
        origins[is_recent] = tracker.find_origins((keys ^ digests[indexes])[is_recent])
        versions = map(
            _StoredVersion,
            map(stored.__getitem__, ids),
            times,
            (decode_origin(origin or "") for origin in origins),
            *(flags.tolist() for flags in tracker.find_unrecorded(keys)),
        )
        kept_ids, self._origins = set(), {}
        self._batch_origin = self._find_batch_origin(store, plan) if 0 in times else None
        self._first_arrival_s = _find_first_arrival_time(snapshot) if 0 in times else math.inf
        is_unchanged, is_stored = digests == plan.digests, locations != ABSENT
        is_unchanged[indexes] = [
            _has_same_input(stored[name], plan.documents[index])
            for name, index in zip(ids, indexes.tolist(), strict=True)
        ]
        unchanged = compress(plan.documents, is_unchanged.tolist())
        self._date_files(unchanged, _list_arrival_times(snapshot, locations[is_unchanged]))
        if len(indexes):
            self._batch_times = self._repetition.get_batch_times(store)
            self._compare_neighbors(
                compress(plan.documents, is_stored.tolist()),
                _list_arrival_times(snapshot, locations[is_stored]),
                is_unchanged[is_stored].tolist(),
            )
        for index, version in zip(indexes.tolist(), versions, strict=True):
            if not (file := self._get_file(document := plan.documents[index])):
                continue
            origin = self._find_origin(version, file)
            if is_unchanged[index] and not version.document.outdated_source:
                self._origins[document.id] = (
                    RecordedOrigin(origin, int(file.modified_at_s), self._is_provisional(version))
                    if origin
                    else version.recorded
                )
            elif is_replacing[index] and not self._may_replace(version, origin, document, file):
                kept_ids.add(document.id)
            else:
                self._origins[document.id] = self._find_next_origin(version, document, file)
        indexes = np.flatnonzero(is_replacing & ~is_stored)
        is_lost = tracker.find_unrecorded(get_prefixes(plan.references)[indexes])[1]
        for index, is_key_lost in zip(indexes.tolist(), is_lost.tolist(), strict=True):
            if file := self._get_file(document := plan.documents[index]):
                self._origins[document.id] = self._find_first_origin(document, file, is_key_lost)
        return kept_ids

    def assign_recovered_origins(self, plan: ImportPlan) -> None:
        """Call this in place of `find_kept_ids` if a recovery has selected the versions."""
        origins = map(self._repetition.origins.list_sources, list_fingerprints(plan.documents)[0])
        self._origins = {
            document.id: RecordedOrigin(sources[-1], int(file.modified_at_s))
            for document, sources in zip(plan.documents, origins, strict=True)
            if sources and (file := self._get_file(document))
        }

    def find_old_rows(self, documents: list[Document]) -> Array:
        """Return which of `documents` are of files that the earlier release may have had."""
        return np.array([self._get_file(document) is not None for document in documents], np.bool_)

    def find_repeated_rows(self, plan: ImportPlan) -> Array:
        ranks = (_get_rank(self._get_file(document)) for document in plan.documents)
        return np.array([rank != UNKNOWN_RANK for rank in ranks], np.bool_)

    def list_origins(
        self, plan: ImportPlan, is_stored: Array, is_written: Array
    ) -> tuple[tuple[str, bytes], ...]:
        """Return the `repeated_versions` of the ledger entry for the commit of `plan`."""
        indexes: dict[RecordedOrigin, list[int]] = defaultdict(list)
        keys = get_prefixes(plan.references)
        is_unconfirmed = is_stored & self._repetition.tracker.find_unrecorded(keys)[0]
        for index in np.flatnonzero(is_written | is_unconfirmed).tolist():
            file = self._get_file(document := plan.documents[index])
            if file:
                indexes[self._origins.get(document.id) or self._get_origin(file)].append(index)
        indexes.pop(RecordedOrigin(), None)
        groups: dict[str, list[int]] = defaultdict(list)
        merged = merge_origins(indexes, self._repetition.source, MAX_RECORDED_ORIGINS)
        for origin, group in zip(merged, indexes.values(), strict=True):
            groups[encode_origin(origin)] += group
        versions = (keys ^ plan.digests).astype("<u8")
        return tuple((origin, versions[group].tobytes()) for origin, group in groups.items())

    @cached_property
    def _listed_fingerprints(self) -> set[bytes]:
        """All of the batch's, if the ledger has its digest."""
        digests = self._repetition.origins.sources_by_digest
        variants = list_fingerprints(self._documents)
        return {value for v in variants if compute_batch_digest(v) in digests for value in v}

    def _date_files(self, unchanged: Iterable[Document], arrival_times: list[int]) -> None:
        self._import_times, last_arrival_s = {}, self._repetition.tracker.last_arrival_s
        for document, time_s in zip(unchanged, arrival_times, strict=True):
            self._unchanged_files.add(file := self._get_file(document))
            if file and int(file.modified_at_s) <= time_s <= last_arrival_s:
                self._import_times[file] = max(time_s, self._import_times.get(file, 0))
        with self._repetition.tracker.lock:
            times = self._repetition.import_times
            times |= {f: max(t, times.get(f, 0)) for f, t in self._import_times.items()}

    def _compare_neighbors(
        self, documents: Iterable[Document], arrival_times: list[int], is_unchanged: list[bool]
    ) -> None:
        """A row that an earlier repetition has written counts as earlier than all others."""
        last_arrival_s = self._repetition.tracker.last_arrival_s
        rows: dict[RepeatedFile, dict[str, float]] = defaultdict(dict)
        for document, time_s, is_same in zip(documents, arrival_times, is_unchanged, strict=True):
            if (file := self._get_file(document)) and time_s >= int(file.modified_at_s):
                rows[file][document.id] = 0 if is_same and time_s > last_arrival_s else time_s
        self._neighbors = {}
        for times in rows.values():
            counts = Counter(times.values())
            from_first = accumulate(times.values(), min)
            to_last = reversed([*accumulate(reversed(times.values()), min)])
            for (name, own_s), before_s, after_s in zip(
                times.items(), from_first, to_last, strict=True
            ):
                self._neighbors[name] = Neighbors(
                    has_earlier_predecessor=before_s < own_s,
                    has_earlier_successor=after_s < own_s,
                    has_same_time=counts[own_s] > 1,
                )

    def _get_origin(self, file: RepeatedFile) -> RecordedOrigin:
        if file.rank != UNKNOWN_RANK or self._repetition.history.has_unnamed_files:
            return _create_origin(file)
        return RecordedOrigin()

    def _find_first_origin(
        self, document: Document, file: RepeatedFile, is_lost: bool
    ) -> RecordedOrigin:
        """Return the origin of a row whose ID has no version from the earlier release."""
        if is_lost or file.rank != UNKNOWN_RANK or self._is_listed(document):
            return _create_origin(file, is_provisional=True)
        return RecordedOrigin("", 0)

    def _find_next_origin(
        self, version: _StoredVersion, document: Document, file: RepeatedFile
    ) -> RecordedOrigin:
        """Return the origin of a row that replaces `version`, which may be the later one."""
        if (time_s := version.recorded.file_time_s) == 0:
            return self._find_first_origin(document, file, is_lost=False)
        is_legacy = version.arrival_time_s <= self._repetition.tracker.last_arrival_s
        is_marked = _adds_marking(document, version.document)
        is_provisional = (
            self._is_provisional(version)
            or (file.is_moved and is_legacy)
            or (is_marked and self._may_be_later(version, document, file))
        )
        origin = _create_origin(file, is_provisional)
        return origin._replace(file_time_s=max(time_s or 0, int(file.modified_at_s)))

    def _is_provisional(self, version: _StoredVersion) -> bool:
        """Return whether an old file may have a later version that the silo lacks."""
        if version.document.outdated_source or version.recorded.is_provisional:
            return True
        is_legacy = version.arrival_time_s <= self._repetition.tracker.last_arrival_s
        return version.is_lost and (is_legacy or any(version.recorded))

    def _find_batch_origin(self, store: DocumentStore, plan: ImportPlan) -> str | None:
        """Return the source of the ledger's batch that is stored whole under the IDs of `plan`."""
        stored = read_stored_documents(store, plan.document_ids)
        fingerprints, _ = list_fingerprints(list(stored.values()))
        return self._repetition.origins.sources_by_digest.get(compute_batch_digest(fingerprints))

    def _get_file(self, document: Document) -> RepeatedFile | None:
        """The silo may have given `document` another ID."""
        return self._files.get((document.id, document.text), self._files.get(("", document.text)))

    def _is_listed(self, document: Document) -> bool:
        """Return whether the earlier release received this very version."""
        [fingerprint], _ = list_fingerprints([document])
        is_listed = bool(self._repetition.origins.list_sources(fingerprint))
        return is_listed or fingerprint in self._listed_fingerprints

    def _find_origin(self, version: _StoredVersion, file: RepeatedFile) -> str | None:
        """Return the last source that may have supplied `version`. None is later than all."""
        repetition, time_s = self._repetition, version.arrival_time_s
        if source := version.document.outdated_source or version.recorded.source:
            return source
        if time_s > repetition.tracker.last_arrival_s:
            # A crash may have lost the entry of a repetition's last batch.
            return str(file.original_path) if version.is_unconfirmed else None
        [fingerprint], [flat_fingerprint] = list_fingerprints([version.document])
        origins = repetition.origins
        if sources := origins.list_sources(fingerprint) or origins.list_sources(flat_fingerprint):
            if time_s:
                own_path = str(file.original_path)
                repetition.origins_by_arrival_time[time_s] = (
                    own_path if own_path == sources[0] else sources[-1]
                )
            return sources[-1]
        origin = self._batch_origin or repetition.origins_by_arrival_time.get(time_s)
        return origin or origins.last_large_source

    def _may_be_restored(
        self, version: _StoredVersion, document: Document, file: RepeatedFile
    ) -> bool:
        """Return whether `document` has replaced `version` before, and a large batch came later."""
        repetition = self._repetition
        source = repetition.origins.last_large_source
        is_legacy = version.arrival_time_s <= repetition.tracker.last_arrival_s
        if not (source and is_legacy) or version.document.outdated_source:
            return False
        return not repetition.is_not_later(source, file) and self._is_listed(document)

    def _may_be_later(
        self, version: _StoredVersion, document: Document, file: RepeatedFile
    ) -> bool:
        """Return whether a later file, which may have left its path, may have given `version`."""
        if version.arrival_time_s > self._repetition.tracker.last_arrival_s:
            return False
        repetition, time_s = self._repetition, version.arrival_time_s
        if self._import_times.get(file, math.inf) < time_s:
            return True
        if _is_whole_file(version.document):
            return False
        neighbors = self._neighbors.get(document.id, Neighbors())._replace(
            has_unchanged_row=file in self._unchanged_files,
            is_dated=0 < time_s <= repetition.import_times.get(file, 0),
        )
        path = None if file.rank == UNKNOWN_RANK else file.original_path
        min_index = self._batch_times.count_earlier_batches(file.modified_at_s)
        return not repetition.history.is_earlier_reading(
            version.document, document, path, neighbors, min_index
        )

    def _follows_provisional_version(
        self, version: _StoredVersion, document: Document, file: RepeatedFile
    ) -> bool:
        """Return whether `document` is the later one of two versions whose files no rank orders."""
        source, time_s, _ = version.recorded
        if time_s == 0:
            return self._is_listed(document)
        if time_s is None or not self._is_provisional(version):
            return False
        if not file.is_unordered and source not in ("", str(file.original_path)):
            return False
        order, is_certain = self._repetition.history.compare_versions(document, version.document)
        if not is_certain:
            order = int(file.modified_at_s) - time_s or order
        return order > 0 or (order == 0 and not _lifts_marking(document, version.document))

    def _may_unknown_file_replace(
        self, version: _StoredVersion, document: Document, file: RepeatedFile
    ) -> bool:
        if self._is_listed(document):
            return False
        if _adds_marking(document, version.document):
            return True
        if version.arrival_time_s <= self._repetition.tracker.last_arrival_s:
            return not self._may_be_later(version, document, file)
        if not version.recorded.source and version.recorded.file_time_s is not None:
            return version.recorded.file_time_s <= file.modified_at_s
        if version.is_unconfirmed:
            return True
        has_unnamed_files = self._repetition.history.has_unnamed_files
        return not (has_unnamed_files or _lifts_marking(document, version.document))

    def _may_replace(
        self, version: _StoredVersion, origin: str | None, document: Document, file: RepeatedFile
    ) -> bool:
        repetition, stored = self._repetition, version.document
        if (version.arrival_time_s or self._first_arrival_s) < int(file.modified_at_s):
            return True
        if self._follows_provisional_version(version, document, file):
            return True
        if file.rank == UNKNOWN_RANK:
            return bool(stored.outdated_source) or self._may_unknown_file_replace(
                version, document, file
            )
        if origin is None:
            is_marked = version.is_lost and _adds_marking(document, stored)
            return is_marked and not self._is_listed(document)
        marking, stored_marking = get_marking(document), get_marking(stored)
        lifts_marking = _lifts_marking(document, stored)
        last_arrival_s = repetition.tracker.last_arrival_s
        is_later = self._may_be_later(version, document, file)
        if repetition.is_not_later(origin, file):
            if stored.outdated_source or not (
                file.is_unordered or repetition.has_file(origin, file)
            ):
                return not self._may_be_restored(version, document, file)
            if not file.is_moved and version.arrival_time_s > last_arrival_s:
                return True
            if version.recorded.is_provisional or self._is_listed(document):
                return False
            is_later |= (version.recorded.file_time_s or 0) > file.modified_at_s
            return not (
                file.is_moved and (lifts_marking or (is_later and marking == stored_marking))
            )
        is_file = _is_whole_file(stored)
        if stored.outdated_source:
            return is_file or repetition.repeats_later_files(origin, file)
        if version.recorded.source:
            if repetition.repeats_later_files(origin, file):
                return True
            if not repetition.has_file(origin, file):
                return False
        if self._is_listed(document):  # The earlier release stored it, and then `stored`.
            return False
        sources = repetition.origins.list_sources(list_fingerprints([stored])[0][0])
        if str(file.original_path) in sources:
            return True
        if not is_later and repetition.repeats_later_files(origin, file):
            return True
        if lifts_marking:
            return False
        may_be_own = repetition.has_file(origin, file)
        if marking != stored_marking:  # A later file may have the record, and have been misread.
            is_same_text = normalize_words(stored.text) == normalize_words(document.text)
            return is_file or is_same_text or not sources or may_be_own
        if is_file:
            return may_be_own or stored.type == document.type
        # In a large batch with unchanged rows, `document` may be unlisted only because of others.
        is_read_anew = bool(sources) or file not in self._unchanged_files
        is_appended = bool(sources) and is_extension(stored, document, PARAGRAPH_SEPARATOR)
        is_own = is_appended or (is_read_anew and _is_narrower(document, stored))
        return may_be_own and not is_later and is_own


def _create_origin(file: RepeatedFile, is_provisional: bool = False) -> RecordedOrigin:
    has_no_source = file.is_unordered if is_provisional else file.rank == UNKNOWN_RANK
    source = "" if has_no_source else str(file.original_path)
    return RecordedOrigin(source, int(file.modified_at_s), is_provisional)


def _is_whole_file(document: Document) -> bool:
    return bool(DERIVED_ID_SUFFIX.search(document.id)) and not ROW_ID.fullmatch(document.id)


def _get_rank(file: RepeatedFile | None) -> Rank:
    return file.rank if file else UNKNOWN_RANK


def _list_arrival_times(snapshot: Snapshot, locations: Array) -> list[int]:
    return [
        int(snapshot.views[location >> 32].segment.arrival_times[location & INDEX_MASK])
        for location in locations.tolist()
    ]


def _sample_arrivals(store: DocumentStore, last_arrival_s: int) -> Iterator[tuple[int, Document]]:
    """Yield each segment's first and last live document of each time up to `last_arrival_s`."""
    snapshot = store.snapshot
    for number, view in enumerate(snapshot.views):
        times = view.segment.arrival_times
        rows = np.flatnonzero((view.is_live != 0) & (times > 0) & (times <= last_arrival_s))
        ends = [
            order[np.unique(times[order], return_index=True)[1][-MAX_SAMPLED_TIMES:]]
            for order in (rows, rows[::-1])
        ]
        rows = np.union1d(*ends)
        documents = store.read_documents(snapshot, number << 32 | rows)
        yield from zip(times[rows].tolist(), documents, strict=True)


def _find_first_arrival_time(snapshot: Snapshot) -> float:
    columns = (view.segment.arrival_times for view in snapshot.views)
    return min((int(times[times > 0].min()) for times in columns if times.any()), default=math.inf)


def _lifts_marking(document: Document, stored: Document) -> bool:
    """A new restriction withholds more than the type `sar` does."""
    if document.is_restricted and not stored.is_restricted:
        return False
    return (marking := get_marking(document)).combine(get_marking(stored)) != marking


def _adds_marking(document: Document, stored: Document) -> bool:
    return get_marking(document) != get_marking(stored) and not _lifts_marking(document, stored)


def _is_narrower(document: Document, stored: Document) -> bool:
    """Return whether `document` has no word that `stored` lacks, and keeps a specific type."""
    return list_words(document) <= list_words(stored) and stored.type in (
        "case_note",
        document.type,
    )


def _has_same_input(stored: Document, document: Document) -> bool:
    return all(getattr(stored, name) == getattr(document, name) for name in INPUT_FIELDS)
