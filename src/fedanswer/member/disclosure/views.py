"""A text with edits, in which masking reads one syntax for all layouts. It is never shown."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from typing import NamedTuple

from fedanswer.member.disclosure.shapes import Mask


class Edit(NamedTuple):
    """`replacement` stands for text[start:end]."""

    start: int
    end: int
    replacement: str


class View:
    """`text` is `source` with `edits`. Of those that overlap, only the first applies."""

    def __init__(self, source: str, edits: Iterable[Edit]) -> None:
        self._source = source
        self._edits: list[Edit] = []
        self._starts: list[int] = []  # Of each replacement in `text`.
        self._ends: list[int] = []
        pieces, end, length = [], 0, 0
        for edit in sorted(edits):
            if edit.start >= end:
                pieces += [source[end : edit.start], edit.replacement]
                self._edits.append(edit)
                self._starts.append(length + edit.start - end)
                end, length = edit.end, self._starts[-1] + len(edit.replacement)
                self._ends.append(length)
        self.text = "".join([*pieces, source[end:]])

    def restore_masks(self, masks: list[Mask]) -> list[Mask]:
        """Return the `masks` of `text` with the offsets and the separators of the source."""
        return [mask for mask in map(self._restore_mask, masks) if mask.start < mask.end]

    def is_edited(self, mask: Mask) -> bool:
        """Return whether an edit replaces a part of `mask`, whose offsets are the source's."""
        stop = bisect_left(self._edits, (mask.end,))
        nearby = self._edits[max(0, stop - 2) : stop]
        return any(edit.end > max(edit.start, mask.start) for edit in nearby)

    def _restore_mask(self, mask: Mask) -> Mask:
        first, stop = bisect_right(self._starts, mask.start), bisect_left(self._starts, mask.end)
        start, end = mask.start, mask.end
        if first:
            start = self._edits[first - 1].end + max(0, start - self._ends[first - 1])
        if stop:
            last, excess = self._edits[stop - 1], end - self._ends[stop - 1]
            end = last.end + excess if excess > 0 else last.start
        pieces: list[str] = []
        rest = mask.replacement
        for edit in (each for each in self._edits[first:stop] if each.replacement):
            before, found, after = rest.partition(edit.replacement)
            if found:
                pieces, rest = [*pieces, before, self._source[edit.start : edit.end]], after
        return mask._replace(start=start, end=end, replacement="".join([*pieces, rest]))
