"""Whether the new records of an import may be stored or retracted ones under other IDs."""

from collections import Counter
from collections.abc import Sequence
from functools import cached_property
from operator import attrgetter

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.sources import DEFAULT_SOURCE, SourceMode
from fedanswer.member.compat.row_text import normalize_words
from fedanswer.member.index.types import KEYLESS_FLAG
from fedanswer.member.ingest.blocking import (
    find_repeated_texts,
    get_legacy_stem,
    group_retracted_stems,
    list_retracted_files,
    list_retracted_rows,
    list_row_ids,
)
from fedanswer.member.ingest.changes import UNMARKED, Outcome, get_marking_level
from fedanswer.member.ingest.planning import BatchPlan
from fedanswer.member.ingest.tracker import ImportTracker
from fedanswer.member.storage.identity_keys import compute_source_key


def count_keyless_rows(tracker: ImportTracker, sources: Sequence[str]) -> int:
    counts = tracker.collection.store.count_by_source()
    return sum(counts[compute_source_key(name) | KEYLESS_FLAG] for name in set(sources))


class KeylessReview:
    """Follows one import of `source`. Without a `mode`, stored rows are never deleted.

    Only a snapshot shows that a retracted file or key has vanished. A new file may then be its
    edit, and a new key with its text is that record. An earlier release's retraction has only a
    file's stem, so in any mode a new file with that stem may be its edit.
    """

    def __init__(self, tracker: ImportTracker, source: str, mode: SourceMode | None) -> None:
        self._tracker, self._source, self._has_mode = tracker, source, mode is not None
        self._store = tracker.collection.store
        self._has_earlier_rows = count_keyless_rows(tracker, [source, DEFAULT_SOURCE, ""]) > 0
        self._has_earlier_rows |= tracker.recovery is not None
        self._present_ids: set[str] = set()
        self._row_counts, self._new_counts = Counter[str](), Counter[str]()
        self._marked_count = 0
        state = tracker.sources.get_state(source)
        self._replaces_rows = self._has_new_files = bool(state and state.withheld_count)
        self._detects_moves = mode == "snapshot" or self._replaces_rows
        self._has_files = False
        self._same_stem_ids: set[str] = set()
        self._present_texts: set[int] = set()
        self._repeated_texts: dict[str, int] = {}  # Of new keys that have a retracted text.

    @cached_property
    def _retracted_ids(self) -> set[str]:
        return list_retracted_rows(self._store, self._source)

    @cached_property
    def _retracted_files(self) -> set[str]:
        return list_retracted_files(self._store, self._source) if self._detects_moves else set()

    @cached_property
    def _retracted_stems(self) -> dict[str | None, set[str]]:
        return group_retracted_stems(self._store)

    def _list_same_stem_ids(self, change: Document) -> set[str]:
        stems = map(get_legacy_stem, change.alias_ids if change.identity == "path" else ())
        return {name for stem in stems for name in self._retracted_stems.get(stem, ())}

    @property
    def has_rows(self) -> bool:
        return bool(self._row_counts)

    def count_rows(self, changes: Sequence[Document]) -> None:
        identities = _collect_identities(changes)
        if "content" in identities:
            self._row_counts.update(item.origin for item in changes if item.identity == "content")
        self._has_files |= "path" in identities

    def needs_review(self, changes: Sequence[Document]) -> bool:
        """Return whether `add_plan` must see `changes` before they are committed."""
        may_repeat = self._detects_moves and self._store.retractions.has_rows
        if not (may_repeat or self._repeated_texts or self._store.retractions.has_rows):
            changes = () if _collect_identities(changes) == {"key"} else changes
        return may_repeat or any(map(self.is_suspect, changes))

    def is_suspect(self, change: Document) -> bool:
        """Return whether `change`, if it is new, must wait for the end of the input.

        A stream has no end to wait for, so only a marking or a retraction delays its rows.
        """
        if change.identity == "path":
            return bool(self._retracted_files or self._list_same_stem_ids(change))
        if change.id in self._repeated_texts:
            return True
        if change.identity != "content":  # Its table may have gained a key.
            is_file_row = change.identity == "key" and bool(change.origin)
            has_rows = self._has_earlier_rows or self._replaces_rows
            return is_file_row and has_rows and bool(self._retracted_ids)
        can_wait = bool(change.origin) or get_marking_level(change) != UNMARKED
        is_undeclared = not self._has_mode and self._has_earlier_rows and can_wait
        return is_undeclared or bool(self._retracted_ids)

    def add_plan(self, changes: Sequence[Document], plan: BatchPlan) -> None:
        self._replaces_rows |= plan.replaced_row_count > 0
        has_retracted = Outcome.RETRACTED in plan.outcomes
        for change, outcome in zip(changes, plan.outcomes, strict=True) if has_retracted else ():
            if outcome is Outcome.RETRACTED:
                self._present_ids.update(list_row_ids(change), [change.id])
                if change.identity == "path":
                    self._present_ids.update(change.alias_ids, change.former_ids)
                self._present_texts.add(_hash_words(change))
        new_changes = [changes[index] for index in plan.new_indexes]
        if self._detects_moves and self._store.retractions.has_rows:
            keyed = [item for item in new_changes if item.identity in ("key", "legacy")]
            repeated = find_repeated_texts(self._store, keyed)
            is_withheld = self._tracker.sources.is_key_withheld  # An edit does not release it.
            repeated += (item for item in keyed if is_withheld(self._source, item.id))
            self._repeated_texts |= {item.id: _hash_words(item) for item in repeated}
        for change in new_changes:
            self._has_new_files |= change.identity == "path"
            self._same_stem_ids |= self._list_same_stem_ids(change)
            if change.identity == "content":
                self._new_counts[change.origin] += 1
                self._marked_count += get_marking_level(change) != UNMARKED

    def count_vanished_rows(self) -> int:
        """Return the number of retracted records that a new one may continue."""
        ids = self._retracted_ids if self._new_counts or self._replaces_rows else set()
        ids = ids | self._same_stem_ids | (self._retracted_files if self._has_new_files else set())
        is_confirmed = self._tracker.sources.is_absence_confirmed
        row_count = sum(not is_confirmed(self._source, name) for name in ids - self._present_ids)
        return row_count + len(set(self._repeated_texts.values()) - self._present_texts)

    def find_ambiguity(self) -> str | None:
        """Return why an import without a mode cannot add its new rows."""
        if self._has_mode or not self._new_counts:
            return None
        if self._marked_count and self._has_earlier_rows:
            return f"marked_count={self._marked_count} of them are marked and match no stored row"
        for origin, new_count in self._new_counts.items():
            earlier_count = self._tracker.sources.get_row_count(self._source, origin)
            if (gone_count := earlier_count - self._row_counts[origin] + new_count) > 0:
                return f"their file lacks row_count={gone_count} rows that it had before"
        if vanished_count := self.count_vanished_rows():
            return f"the input lacks row_count={vanished_count} retracted rows"
        return None

    def record_result(self, has_added_rows: bool, confirms_absence: bool) -> None:
        sources = self._tracker.sources
        for origin, row_count in self._row_counts.items() if has_added_rows else ():
            if origin and not self._has_mode:
                sources.set_row_count(self._source, origin, row_count)
        for name in self._repeated_texts:
            sources.set_key_withheld(self._source, name, not has_added_rows)
        if not (confirms_absence or self._present_ids):
            return
        file_ids = self._retracted_files | self._same_stem_ids if self._has_files else set()
        for name in self._retracted_ids | file_ids:
            if confirms_absence or name in self._present_ids:
                sources.set_absence_confirmed(self._source, name, name not in self._present_ids)


def _collect_identities(changes: Sequence[Document]) -> set[str]:
    return set(map(attrgetter("identity"), changes))


def _hash_words(document: Document) -> int:
    return hash(normalize_words(document.text))
