"""Whether the new rows of an import may be edits of rows that have no key."""

from collections import Counter
from collections.abc import Sequence
from functools import cached_property

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.sources import DEFAULT_SOURCE
from fedanswer.member.index.identity_keys import compute_source_key
from fedanswer.member.index.types import KEYLESS_FLAG
from fedanswer.member.ingest.blocking import list_retracted_rows, list_row_ids
from fedanswer.member.ingest.changes import UNMARKED, Outcome, get_marking_level
from fedanswer.member.ingest.planning import BatchPlan
from fedanswer.member.silo.imports import ImportTracker


def count_keyless_rows(tracker: ImportTracker, sources: Sequence[str]) -> int:
    counts = tracker.collection.store.count_by_source()
    return sum(counts[compute_source_key(name) | KEYLESS_FLAG] for name in set(sources))


class KeylessReview:
    """Follows one import of `source`. Unless it `has_mode`, stored rows are never deleted."""

    def __init__(self, tracker: ImportTracker, source: str, has_mode: bool) -> None:
        self._tracker, self._source, self._has_mode = tracker, source, has_mode
        self._has_earlier_rows = count_keyless_rows(tracker, [source, DEFAULT_SOURCE, ""]) > 0
        self._has_earlier_rows |= tracker.recovery is not None
        self._present_ids: set[str] = set()
        self._row_counts, self._new_counts = Counter[str](), Counter[str]()
        self._marked_count = 0
        state = tracker.sources.get_state(source)
        self._replaces_rows = bool(state and state.withheld_count)

    @cached_property
    def _retracted_ids(self) -> set[str]:
        return list_retracted_rows(self._tracker.collection.store, self._source)

    @cached_property
    def _unconfirmed_ids(self) -> set[str]:
        is_confirmed = self._tracker.sources.is_absence_confirmed
        return {name for name in self._retracted_ids if not is_confirmed(self._source, name)}

    @property
    def has_rows(self) -> bool:
        return bool(self._row_counts)

    def count_rows(self, changes: Sequence[Document]) -> None:
        self._row_counts.update(item.origin for item in changes if item.identity == "content")

    def is_suspect(self, change: Document) -> bool:
        """Return whether `change`, if it is new, must wait for the end of the input.

        A stream has no end to wait for, so only a marking or a retraction delays its rows.
        """
        if change.identity != "content":  # Its table may have gained a key.
            is_file_row = change.identity == "key" and bool(change.origin)
            has_rows = self._has_earlier_rows or self._replaces_rows
            return is_file_row and has_rows and bool(self._retracted_ids)
        can_wait = bool(change.origin) or get_marking_level(change) != UNMARKED
        is_undeclared = not self._has_mode and self._has_earlier_rows and can_wait
        return is_undeclared or bool(self._retracted_ids)

    def add_plan(self, changes: Sequence[Document], plan: BatchPlan) -> None:
        self._replaces_rows |= plan.replaced_row_count > 0
        for change, outcome in zip(changes, plan.outcomes, strict=True):
            if outcome is Outcome.RETRACTED:
                self._present_ids.update(list_row_ids(change))
        for change in (changes[index] for index in plan.new_indexes):
            if change.identity == "content":
                self._new_counts[change.origin] += 1
                self._marked_count += get_marking_level(change) != UNMARKED

    def count_vanished_rows(self) -> int:
        """Return the number of retracted rows of which a new row may be an edit."""
        if not (self._new_counts or self._replaces_rows):
            return 0
        return len(self._unconfirmed_ids - self._present_ids)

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
        for name in self._retracted_ids if confirms_absence or self._present_ids else ():
            if confirms_absence or name in self._present_ids:
                sources.set_absence_confirmed(self._source, name, name not in self._present_ids)
