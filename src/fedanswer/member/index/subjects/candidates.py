"""A subject's best candidates, in a form that later searches reuse (journal/search-cost.md).

Segments are immutable and a deletion is final. So the candidates remain the best as long as all of
them are live, and no segment that was added since has another.
"""

from typing import NamedTuple, Self

import numpy as np

from fedanswer.member.index.kernels.layout import INDEX_MASK, Array
from fedanswer.member.index.snapshot import SegmentKey, Snapshot
from fedanswer.member.names.alignment import Mention

# The best mention and its spelling, by a hit's condition, start and stop.
Mentions = dict[tuple[int, int, int], tuple[Mention, str] | None]


class CandidateList(NamedTuple):
    """`rows` of CANDIDATE_DTYPE, their consecutive `hits`, and the `mentions` read so far in each.

    Locations index `segment_keys`, the segments that were searched. The arrays are never modified.
    """

    segment_keys: tuple[SegmentKey, ...]
    rows: Array
    hits: Array
    mentions: list[Mentions]

    @classmethod
    def from_workspace(cls, snapshot: Snapshot, rows: Array, all_hits: Array) -> Self:
        """Copy `rows`, and those of `all_hits` that they refer to."""
        indexes = [i for *_, start, count in rows.tolist() for i in range(start, start + count)]
        mentions: list[Mentions] = [{} for _ in range(len(rows))]
        return cls(snapshot.segment_keys, rows.copy(), all_hits.take(indexes), mentions)

    def move_to_snapshot(self, snapshot: Snapshot) -> Self | None:
        """Return the candidates at their locations in `snapshot`, or None if one is not live."""
        is_moved = self.segment_keys != snapshot.segment_keys
        shifts = []
        for document in self.rows["document"].tolist():
            index = snapshot.segment_indexes.get(self.segment_keys[document >> 32])
            if index is None or not snapshot.views[index].is_live[document & INDEX_MASK]:
                return None
            shifts.append(index - (document >> 32) << 32)
        if not is_moved:
            return self
        rows, hits = self.rows.copy(), self.hits.copy()
        rows["document"] += np.array(shifts, np.int64)
        hits["passage"] += np.array(shifts, np.int64).repeat(rows["hit_count"])
        return self._replace(segment_keys=snapshot.segment_keys, rows=rows, hits=hits)
