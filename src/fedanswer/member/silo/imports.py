"""Record each document's version in the ledger, and compare the disk with it at each boot.

A silo is complete if it has each unretracted document's last recorded version, or that of a later
import that failed. The catalog holds the token of each entry at which the disk was complete, so the
other versions of a disk that has the newest token are later ones. If the disk also had no such
version, the number of the catalog's tokens follows that token. While both are current, a boot has
nothing to compare.
"""

import secrets
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import compress

import numpy as np

from fedanswer.common.errors import FedanswerError
from fedanswer.member.index.arrays import find_sorted, get_prefixes, pack_references
from fedanswer.member.index.collection import Collection
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.types import ANY_VERSION, NO_VERSION
from fedanswer.member.silo.admin.messages import MissingImport
from fedanswer.member.silo.earlier_readings import BatchTimes
from fedanswer.member.silo.import_history import (
    PAIR_BYTES,
    VersionTable,
    create_table,
    encode_pairs,
    list_versions,
    resolve_losses,
    select_chain,
)
from fedanswer.member.silo.import_recovery import Origin, Recovery
from fedanswer.member.silo.ledger import TARGET_ENTRY_BYTES, Import, LedgerState, Versions
from fedanswer.member.silo.legacy_imports import BatchReplay, describe_batches, list_lost_batches

TOKEN_BYTES = 16
MAX_ENTRY_PAIRS = TARGET_ENTRY_BYTES // PAIR_BYTES
# Once one file has completed a recovery, the others that `status` named may still be imported.
LATE_REPETITION_TIMEOUT_S = 3600.0
UNKNOWN_SOURCE = "the imports before release 0.4.0"


def _append_count(token: bytes, token_count: int) -> bytes:
    return token + token_count.to_bytes(8)


def _find_restricted_losses(
    chain: list[Versions], expected: VersionTable, outdated_keys: Array
) -> Array:
    """Return which of `expected` were given up as outdated. No file gives those versions."""
    is_restricted = np.isin(expected.keys, outdated_keys)
    is_restricted &= expected.digests != ANY_VERSION
    has_no_source = np.array([*(entry.source is None for entry in chain), False])
    return np.asarray(is_restricted & has_no_source[expected.entry_indexes])


class ImportTracker:
    """Creates the entries for `collection`, which wait in `pending_entries` for the ledger.

    `replay` is set while the disk lacks batches of an earlier release's ledger, and an import then
    holds `replay_lock`. Otherwise `recovery` is set while it lacks versions. An import holds `lock`
    from its last use of `recovery` until `record_batch`, so entries have the order of commits.
    """

    def __init__(self, collection: Collection) -> None:
        self.collection = collection
        self.lock, self.replay_lock = threading.RLock(), threading.Lock()
        self.pending_entries: deque[Versions] = deque()
        self.entry_count = 0
        self.recovery: Recovery | None = None
        self._recovery_user_count = 0
        self._unrepeated_sources: set[str | None] = set()  # Of those that were missing at boot.
        self._incomplete_at_s = 0.0
        self.replay: BatchReplay | None = None
        self.legacy_digests: set[bytes] = set()
        self.legacy_entries: list[Import] = []
        self.last_arrival_s = 0  # Of an earlier release's documents.
        self.batch_times: BatchTimes | None = None  # Of `legacy_entries`, once an import needs it.
        self._repeated_versions: list[tuple[tuple[str, bytes], ...]] = []  # Of each entry.
        self._unrecorded_keys = np.empty(0, np.uint64)  # Of versions that the ledger lacks.
        self._is_unrecorded = np.empty(0, np.bool_)
        self._lost_keys = np.empty(0, np.uint64)  # Those of them that `accept-loss` has recorded.
        self._legacy_sources: list[MissingImport] = []
        self._legacy_ranks: dict[str | None, int] = {}
        self._repeated_sources: frozenset[str] = frozenset()
        self._head_token = self._stored_token = b""
        self._epoch = self._token_count = 0

    def load_ledger(self, state: LedgerState, boot_counter: int) -> None:
        """Call this once, after the ledger's retractions are applied and before any import."""
        entries, tokens = state.get_entries(Versions), self.collection.get_import_tokens()
        chain, legacy_entries = select_chain(entries), state.get_required_imports()
        lost_batches = list_lost_batches(legacy_entries, tokens)
        with self.lock:
            self._epoch = max([boot_counter, *(entry.sequence[0] + 1 for entry in entries)])
            self._token_count, self.legacy_entries = len(tokens), state.get_entries(Import)
            self.last_arrival_s = chain[0].last_arrival_s if chain else 0
            self._repeated_versions = [e.repeated_versions for e in chain if e.repeated_versions]
            if chain and (token := _append_count(chain[-1].token, len(tokens))) in tokens:
                self._head_token, self._stored_token = chain[-1].token, token
            elif chain:
                batches = list_lost_batches(legacy_entries, ())
                self.legacy_digests = {entry.digest for entry in batches}
                self._legacy_sources = describe_batches(batches)
                self._legacy_ranks = {m.source: i for i, m in enumerate(self._legacy_sources)}
                stored_sources = {e.source for e in batches} - {e.source for e in lost_batches}
                self._repeated_sources = frozenset(stored_sources)
                self._head_token = chain[-1].token
                if self._head_token in {token[:TOKEN_BYTES] for token in tokens}:
                    self._stored_token = self._head_token
                self._compare_versions(chain)
                self._finish_recovery()
            elif lost_batches:
                self.replay = BatchReplay(lost_batches)
            elif legacy_entries:
                self.record_baseline()
            else:
                self._compare_versions([])

    @property
    def is_complete(self) -> bool:
        recovery = self.recovery
        return not (self.replay or (recovery and recovery.missing_counts))

    def get_missing_imports(self) -> list[MissingImport]:
        """Return the sources of the missing documents, oldest first. This takes no lock."""
        if replay := self.replay:
            return describe_batches(replay.remaining)
        counts = recovery.missing_counts if (recovery := self.recovery) else {}
        missing = [MissingImport(name, n) for name, n in counts.items() if name is not None]
        if None not in counts:
            return missing
        # The ledger does not say which of an earlier release's imports has a document.
        sources = [m for m in self._legacy_sources if m.source not in self._repeated_sources]
        fallback = self._legacy_sources or [MissingImport(UNKNOWN_SOURCE, counts[None])]
        return [*(sources or fallback), *missing]

    def get_catalog_token(self, token: bytes) -> bytes | None:
        """Return what the next commit stores for the entry `token`. Hold `lock`."""
        if not self.is_complete:
            return None
        return token if self._is_unrecorded.any() else _append_count(token, self._token_count + 1)

    def record_batch(
        self,
        token: bytes,
        origin: Origin,
        import_digest: bytes,
        keys: Array,
        digests: Array,
        is_written: Array,
        replaced_rows: tuple[Array, Array],
        repeated_versions: tuple[tuple[str, bytes], ...],
        is_repeated: Array,
    ) -> int:
        """Add the entry of a commit after which the disk has these versions.

        Even an unchanged batch gets one, which supersedes other disks' failed imports. It has the
        keys and digests `replaced_rows` too, so that a recovery knows them to be older. Return how
        many of the documents were missing. An unchanged row that `is_repeated` from an earlier
        release's file ends no accepted loss. Hold `lock`.
        """
        if stored_token := self.get_catalog_token(token):
            self._stored_token, self._token_count = stored_token, self._token_count + 1
        is_recorded, recovered_count = is_written.copy(), 0
        rank = None if self.is_complete else self.get_legacy_rank(origin.source)
        is_confirming = is_written | ~is_repeated | ~find_sorted(self._lost_keys, keys)[0]
        if self.recovery and rank is not None:
            is_kept = ~self.recovery.defer_versions(keys, digests, rank)
            keys, digests, recovered_count = keys[is_kept], digests[is_kept], int((~is_kept).sum())
            is_confirming = is_confirming[is_kept]
        if recovery := self.recovery:
            is_confirming &= ~recovery.find_repeated_losses(keys, digests, origin, import_digest)
            is_recorded, count = recovery.add_versions(keys, digests, origin)
            recovered_count += count
        is_found, positions = find_sorted(self._unrecorded_keys, keys)
        is_recorded[is_found] |= self._is_unrecorded[positions] & is_confirming[is_found]
        self._is_unrecorded[positions] &= ~is_confirming[is_found]
        is_recorded |= np.isin(keys, replaced_rows[0])
        is_listed = np.isin(replaced_rows[0], keys)
        pairs = encode_pairs(*(column[is_listed] for column in replaced_rows))
        pairs += encode_pairs(keys[is_recorded], digests[is_recorded])
        self._add_entry(token, origin, import_digest, pairs, repeated_versions=repeated_versions)
        return recovered_count

    def record_baseline(self) -> None:
        """Start the chain with the documents on the disk, which has no other writer meanwhile."""
        with self.lock:
            # Releases before 0.3.0 stored no arrival times.
            self.last_arrival_s = self.collection.get_last_arrival_time() or int(time.time()) - 1
            origin = Origin(None, b"", last_arrival_s=self.last_arrival_s)
            self._add_entries(*self.collection.list_versions(), origin)
            self.replay = None
            self._finish_recovery()

    def get_recovery(self, source: str) -> Recovery | None:
        """Return the recovery, if it applies to `source`."""
        with self.lock:
            self._finish_recovery()
            is_applicable = not self.is_complete or source in self._unrepeated_sources
            return self.recovery if is_applicable else None

    @contextmanager
    def use_recovery(self, source: str) -> Iterator[Recovery | None]:
        """Yield the result of `get_recovery`, which lasts until the block ends."""
        with self.lock:
            recovery = self.get_recovery(source)
            self._recovery_user_count += bool(recovery)
        try:
            yield recovery
        finally:
            with self.lock:
                self._recovery_user_count -= bool(recovery)
                self._finish_recovery()

    def find_expected_ids(self, document_ids: list[str]) -> set[str]:
        """Return those of `document_ids` that a recovery knows to have been imported."""
        references = pack_references(map(self.collection.get_reference, document_ids))
        with self.lock:
            if not self.recovery:
                return set()
            digests, _ = self.recovery.find_expected(get_prefixes(references))
        return set(compress(document_ids, (digests != NO_VERSION).tolist()))

    def find_origins(self, versions: Array) -> list[str | None]:
        """Return the source under which `repeated_versions` lists each of `versions`, or None."""
        origins = np.full(len(versions), None, object)
        for groups in self._repeated_versions[:] if len(versions) else ():
            for source, content in groups:
                origins[np.isin(versions, np.frombuffer(content, "<u8"))] = source
        return list(origins)

    def find_unrecorded(self, keys: Array) -> tuple[Array, Array]:
        """Return which of `keys` have a failed import's version, and which an accepted loss."""
        with self.lock:
            is_found, positions = find_sorted(self._unrecorded_keys, keys)
            is_found[is_found] = self._is_unrecorded[positions]
            is_lost = find_sorted(self._lost_keys, keys)[0]
        return is_found & ~is_lost, is_found & is_lost

    def count_legacy_documents(self, source: str) -> int:
        """Return the size of an earlier release's last consecutive imports of `source`."""
        rank = self.get_legacy_rank(source)
        return 0 if rank is None else self._legacy_sources[rank].document_count

    def end_late_repetition(self, source: str) -> None:
        """Once the disk is complete, the next import of `source` is an ordinary one."""
        with self.lock:
            self._unrepeated_sources.discard(source)

    def get_legacy_rank(self, source: str | None) -> int | None:
        """Return the position of an earlier release's last import of `source`."""
        return self._legacy_ranks.get(source)

    def add_repeated_source(self, source: str) -> None:
        """After the last source of an earlier release, record its outdated documents."""
        with self.lock:
            if not self.recovery or source not in self._legacy_ranks:
                return
            self._repeated_sources |= {source}
            if self._repeated_sources.issuperset(self._legacy_ranks):
                self._record_deferred_versions(self.recovery)

    def restrict_outdated_documents(self) -> int:
        """Record the result too, because it satisfies no outdated document on another disk."""
        with self.replay_lock, self.lock:
            self._unrepeated_sources.clear()
            self._finish_recovery()
            keys, digests = self.collection.list_versions()
            outdated_keys = keys[digests == ANY_VERSION]
            document_count = self.collection.restrict_outdated_documents()
            if self.is_complete and not self.recovery:
                keys, digests = self.collection.list_versions()
                is_changed = np.isin(keys, outdated_keys)
                self._add_entries(keys[is_changed], digests[is_changed], Origin(None, b""))
                self._finish_recovery()
        return document_count

    def discard_retracted(self, document_ids: list[str]) -> None:
        """Stop waiting for those of `document_ids` that are retracted."""
        retracted_ids = self.collection.find_retracted(list(set(document_ids)))
        keys = get_prefixes(pack_references(map(self.collection.get_reference, retracted_ids)))
        with self.lock:
            if self.recovery:
                self.recovery.discard_keys(keys)
            self._finish_recovery()

    def accept_loss(self) -> list[MissingImport]:
        """Expect what the disk has instead of the missing documents, and return their sources."""
        with self.replay_lock, self.lock:
            missing = self.get_missing_imports()
            self._unrepeated_sources.clear()
            if self.replay:
                self.record_baseline()
            elif recovery := self.recovery:
                self._record_deferred_versions(recovery)
                losses = list(recovery.list_stored_versions())
                self._add_lost_keys(np.concatenate([self._lost_keys[:0], *(x[0] for x in losses)]))
                for keys, digests, origin in losses:
                    self._add_entries(keys, digests, origin)
                    recovery.add_versions(keys, digests, origin)
            self._finish_recovery()
        return missing

    def _add_lost_keys(self, keys: Array) -> None:
        """The next import of each is recorded even if it is unchanged, and so ends the loss."""
        self._lost_keys = np.union1d(self._lost_keys, keys)
        self._unrecorded_keys = np.union1d(self._unrecorded_keys[self._is_unrecorded], keys)
        self._is_unrecorded = np.ones(len(self._unrecorded_keys), np.bool_)

    def _record_deferred_versions(self, recovery: Recovery) -> None:
        for keys, digests, rank in list(recovery.list_deferred_versions()):
            origin = Origin(self._legacy_sources[rank].source, b"")
            self._add_entries(keys, digests, origin)
            recovery.add_versions(keys, digests, origin)

    def _finish_recovery(self) -> None:
        """Note on the disk that it is complete. If that fails, a boot only expects more imports."""
        if not self.is_complete:
            self._incomplete_at_s = time.monotonic()
        elif time.monotonic() - self._incomplete_at_s > LATE_REPETITION_TIMEOUT_S:
            self._unrepeated_sources.clear()
        if self.is_complete and not (self._recovery_user_count or self._unrepeated_sources):
            self.recovery = None
        token = self._head_token and self.get_catalog_token(self._head_token)
        is_stored = self._stored_token[:TOKEN_BYTES] == self._head_token
        if token and not (is_stored and len(self._stored_token) >= len(token)):
            with suppress(FedanswerError):
                self.collection.add_import_token(token)
                self._stored_token, self._token_count = token, self._token_count + 1

    def _compare_versions(self, chain: list[Versions]) -> None:
        history = list_versions(chain)
        expected, outdated_keys = create_table(*history), history[0][history[1] == ANY_VERSION]
        del history
        if not self._stored_token:
            self._mark_outdated_versions(chain)
        keys, digests = self.collection.list_versions()
        order = np.argsort(keys)
        keys, digests = keys[order], digests[order]
        del order
        is_expected, positions = find_sorted(expected.keys, keys)
        stored_digests = np.full(len(expected.keys), NO_VERSION, np.uint64)
        stored_digests[positions] = digests[is_expected]
        is_expected[is_expected] = stored_digests[positions] == expected.digests[positions]
        self._unrecorded_keys = keys[~is_expected]
        differing_keys = self._unrecorded_keys
        self._is_unrecorded = np.ones(len(self._unrecorded_keys), np.bool_)
        is_given_up = expected.digests == NO_VERSION  # It may be absent, but not be replaced text.
        if (is_lost := resolve_losses(chain, expected, stored_digests)).any():
            self._add_lost_keys(expected.keys[is_lost])
        is_restricted = _find_restricted_losses(chain, expected, outdated_keys)
        expected.digests[is_restricted] = ANY_VERSION
        is_missing = (stored_digests != expected.digests) & ~is_restricted
        is_missing &= ~np.where(stored_digests == NO_VERSION, is_given_up, bool(self._stored_token))
        is_missing[is_missing] = ~self.collection.find_retracted_keys(expected.keys[is_missing])
        if is_missing.any():
            self.recovery = Recovery(chain, expected, is_missing, stored_digests)
            self._unrepeated_sources = {item.source for item in self.get_missing_imports()}
        self._renew_arrival_times(differing_keys)

    def _renew_arrival_times(self, differing_keys: Array) -> None:
        """Another disk may have answered watches without this disk's versions of these keys.

        An earlier release's version keeps its time, which ranks it, unless it was given up.
        """
        is_returned = find_sorted(differing_keys, self._lost_keys)[0]
        if len(differing_keys) and not self._stored_token:
            self.collection.renew_arrival_times(differing_keys, self.last_arrival_s)
            self.collection.renew_arrival_times(self._lost_keys[is_returned], -1)
        if self.is_complete and not is_returned.all():
            # The disk that has those versions lacks this entry when it returns.
            self._add_entry(secrets.token_bytes(TOKEN_BYTES), Origin("", b""), b"", b"")

    def _mark_outdated_versions(self, chain: list[Versions]) -> None:
        """This disk's upgrade may not have seen the files that showed documents to be outdated.

        Only a version that an import has recorded since then stays searchable.
        """
        keys, digests, _ = list_versions(chain)
        if not len(rows := np.flatnonzero(digests == ANY_VERSION)):
            return
        outdated = create_table(keys[rows], digests[rows], rows)
        is_found, positions = find_sorted(outdated.keys, keys)
        rows = np.flatnonzero(is_found)
        rows = rows[rows > outdated.entry_indexes[positions]]
        later_versions = keys[rows] ^ digests[rows]
        keys, digests = self.collection.list_versions()
        is_outdated = np.isin(keys, outdated.keys) & ~np.isin(keys ^ digests, later_versions)
        self.collection.mark_outdated(keys[is_outdated], UNKNOWN_SOURCE)

    def _add_entries(self, keys: Array, digests: Array, origin: Origin) -> None:
        """Add entries that count only all together."""
        for start in range(0, len(keys), MAX_ENTRY_PAIRS):
            part = slice(start, start + MAX_ENTRY_PAIRS)
            token, pairs = secrets.token_bytes(TOKEN_BYTES), encode_pairs(keys[part], digests[part])
            self._add_entry(token, origin, b"", pairs, is_continued=part.stop < len(keys))

    def _add_entry(
        self,
        token: bytes,
        origin: Origin,
        import_digest: bytes,
        pairs: bytes,
        is_continued: bool = False,
        repeated_versions: tuple[tuple[str, bytes], ...] = (),
    ) -> None:
        sequence = self._epoch, self.entry_count
        fields = origin.source, origin.import_token, import_digest, pairs, is_continued
        entry = Versions(token, self._head_token, sequence, *fields, *origin[2:], repeated_versions)
        if repeated_versions:
            self._repeated_versions.append(repeated_versions)
        self.pending_entries.append(entry)
        self._head_token = token
        self.entry_count += 1
