"""New segments that wait on the disk for one commit, and that only their writer reads."""

import time
from collections.abc import Sequence
from typing import Any

import numpy as np

from fedanswer.common.protocol.document import Document
from fedanswer.member.index.arrays import find_sorted, get_prefixes, pack_references
from fedanswer.member.index.kernels.layout import ABSENT, Array
from fedanswer.member.index.records import COMPRESSION_THRESHOLD_BYTES
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.snapshot import SegmentView, Snapshot
from fedanswer.member.storage.merging import choose_merge, has_merge_backlog, measure_sizes
from fedanswer.member.storage.store import DocumentStore, group_locations, list_references


class StagedStore:
    """Reads as `store` would after the commit of `staged`. The caller serializes the changes.

    `segments` is a result of `stage_segments`, which removes the files unless they are committed.
    """

    def __init__(self, store: DocumentStore, segments: list[Segment]) -> None:
        self.staged = Snapshot([])
        self._store, self._segments = store, segments

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    @property
    def snapshot(self) -> Snapshot:
        """A reference may be live twice. A lookup finds the first, which is the staged one."""
        return Snapshot([*self.staged.views, *self._store.snapshot.views])

    def read_by_aliases(self, snapshot: Snapshot, alias_keys: Array) -> dict[int, list[Document]]:
        """Omit the stored documents that staged ones replace."""
        groups = self._store.read_by_aliases(snapshot, alias_keys)
        current = self._store.read_by_ids(snapshot, {d.id for g in groups.values() for d in g})
        return {
            key: [*{d.id: d for d in g if d == current[d.id]}.values()] for key, g in groups.items()
        }

    def list_live_references(self) -> Array:
        references = (list_references([view])[view.is_live] for view in self.staged.views)
        return np.concatenate([pack_references([]), *references])

    def take_segments(self, segments: list[Segment]) -> None:
        """Empty `segments`. Their documents replace the staged ones with their references."""
        for segment in segments:  # A merge would give it the current fingerprint.
            self._store.builder.check_new_segment(segment)
        views = list(map(SegmentView, segments))
        self._segments += segments
        segments.clear()
        locations, _ = self._store.find_documents(self.staged, list_references(views))
        deletions = group_locations(self.staged, locations[locations != ABSENT])
        views += (
            view.delete_documents(deletions.get(view.segment.name, locations[:0]), time.time())
            for view in self.staged.views
        )
        self.staged = Snapshot(views)
        # After the commit, each segment costs every search until it is merged.
        sizes = measure_sizes(views, self.snapshot.views)
        if has_merge_backlog(sizes) and (indexes := choose_merge(sizes, is_idle=True)):
            self._merge_views([views[index] for index in indexes])

    def discard_keys(self, sorted_keys: Array) -> None:
        """Delete the staged documents whose references start with `sorted_keys`."""
        views = []
        for view in self.staged.views:
            is_listed = find_sorted(sorted_keys, get_prefixes(list_references([view])))[0]
            views.append(view.delete_documents(np.flatnonzero(is_listed), time.time()))
        self.staged = Snapshot(views)

    def _merge_views(self, sources: Sequence[SegmentView]) -> None:
        builder = self._store.builder
        views = [view for view in self.staged.views if view not in sources]
        if inputs := [view for view in sources if view.document_count]:
            for view in inputs:  # Kernels do not check the offsets that they read.
                view.segment.verify_mapping()
            is_compressed = self.snapshot.record_bytes > COMPRESSION_THRESHOLD_BYTES
            output = builder.open_segment(builder.merge_segments(Snapshot(inputs), is_compressed))
            self._segments.append(output)
            output.load_index()
            views.append(SegmentView(output))
        self.staged = Snapshot(views)
        for view in sources:
            self._segments.remove(view.segment)
            builder.remove_segment(view.segment.name)
