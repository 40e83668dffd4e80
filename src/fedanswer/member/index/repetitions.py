"""Keep an earlier release's file, which an upgrade asks to import again, from reverting changes.

Unlike `superseded`, this needs no review of the file, but knows only when a document arrived.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import compress

from fedanswer.common.protocol.document import DERIVED_ID_SUFFIX, Document
from fedanswer.importers.marking_words import get_marking
from fedanswer.member.index.content_keys import ROW_ID
from fedanswer.member.index.kernels.layout import INDEX_MASK
from fedanswer.member.index.outdated import read_stored_documents
from fedanswer.member.index.row_text import normalize_words
from fedanswer.member.index.store import DocumentStore, ImportPlan


@dataclass(frozen=True)
class Repetition:
    """An import of files that were last modified at `modified_at_s`.

    `is_own_version` tells whether an earlier import of these files stored a document at its
    arrival time, and
    `is_later_source` whether an `outdated_source` was imported after them.
    """

    modified_at_s: float
    is_own_version: Callable[[Document, int], bool]
    is_later_source: Callable[[str], bool]
    replaced_ids: set[str] = field(default_factory=set)  # A later row may replace those again.

    def find_kept_ids(self, store: DocumentStore, plan: ImportPlan) -> set[str]:
        """Return the IDs whose stored version is newer than the one that `plan` would write."""
        is_replacing = plan.is_changed & plan.was_stored
        is_replacing[:1] = plan.was_stored[:1]  # It dates its batch, even if it is unchanged.
        documents = list(compress(plan.documents, is_replacing.tolist()))
        stored = read_stored_documents(store, [item.id for item in documents], plan.snapshot)
        locations, _ = store.find_documents(plan.snapshot, plan.references[is_replacing])
        kept_ids = set()
        for document, location in zip(documents, locations.tolist(), strict=True):
            arrival_times = plan.snapshot.views[location >> 32].segment.arrival_times
            arrival_time_s = int(arrival_times[location & INDEX_MASK])
            if self._is_kept(stored[document.id], document, arrival_time_s):
                kept_ids.add(document.id)
        kept_ids.intersection_update(compress(plan.document_ids, plan.is_changed.tolist()))
        self.replaced_ids.update(
            set(compress(plan.document_ids, plan.is_changed.tolist())) - kept_ids
        )
        return kept_ids

    def _is_kept(self, stored: Document, document: Document, arrival_time_s: int) -> bool:
        is_file = DERIVED_ID_SUFFIX.search(stored.id) and not ROW_ID.fullmatch(stored.id)
        if stored.outdated_source:
            return not is_file and self.is_later_source(stored.outdated_source)
        if int(self.modified_at_s) > arrival_time_s or stored.id in self.replaced_ids:
            return False
        if self.is_own_version(stored, arrival_time_s):
            return False
        marking = get_marking(document)
        if marking.combine(get_marking(stored)) != marking:
            return True
        if is_file:  # Only another reading changes its text.
            return False
        if normalize_words(stored.text) != normalize_words(document.text):
            return True
        keeps_title = (stored.title or "") in (document.title or "")
        keeps_fields = keeps_title and stored.created_at in (None, document.created_at)
        return marking == get_marking(stored) and not keeps_fields
