"""Replies to a batch: each query's cell, and then, with full excerpts, each query's extension.

No cell depends on another query, so the replies to a range of queries are two slices.
"""

from collections.abc import Sequence
from functools import cache
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.cells import SIZE_CLASSES, get_size_class, list_cell_layouts
from fedanswer.common.protocol.plans import Plan
from fedanswer.common.protocol.policy import Policy

Records = NDArray[Any]
Rows = NDArray[np.intp] | slice | None  # None selects all.

# A larger roster has full excerpts only for its largest members (journal/compact-replies.md).
MAX_SMALL_ROSTER_MEMBERS, FULL_EXCERPT_MEMBER_COUNT = 256, 64
MIN_EXCESS_PLAN_BYTES = 128

# What a plan of each size class usually needs, with its asker and its purpose.
_PLAN_CAPACITIES = [
    56 + 20 * capacity + 3 * terms.word_count + 7 * terms.term_count * terms.is_graded
    for terms, capacity in SIZE_CLASSES
]


class PlanBatch:
    """Plans, and the public values that determine the size of their replies."""

    def __init__(self, plans: Sequence[Plan], top_k: int) -> None:
        self.plans, self.top_k = plans, top_k
        self.size_classes = bytes(map(get_size_class, plans))


def compute_plan_padding(size_classes: bytes, content_size: int) -> int:
    """Return the bytes that pad the encoded plans, askers and purposes of a batch together.

    Their size is the sum of the classes' capacities, and a power of two more if they exceed that.
    """
    excess = content_size - sum(map(_PLAN_CAPACITIES.__getitem__, size_classes))
    if excess <= 0:
        return -excess
    return max(MIN_EXCESS_PLAN_BYTES, 1 << (excess - 1).bit_length()) - excess


def get_full_excerpt_mask(policy: Policy) -> NDArray[np.bool_]:
    """Return whether each member's replies have extensions. Ties in size are in roster order."""
    if "full_excerpt_mask" not in (cached := vars(policy)):
        mask = np.full(len(policy.members), len(policy.members) <= MAX_SMALL_ROSTER_MEMBERS)
        order = np.argsort(np.negative(policy.member_sizes), kind="stable")
        mask[order[:FULL_EXCERPT_MEMBER_COUNT]] = True
        mask.flags.writeable, cached["full_excerpt_mask"] = False, mask
    result: NDArray[np.bool_] = cached["full_excerpt_mask"]
    return result


@cache
def _list_sizes(top_k: int) -> tuple[list[int], list[int]]:
    layouts = list_cell_layouts(top_k)
    return [each.size for each in layouts], [each.extension_size for each in layouts]


def compute_reply_size(size_classes: bytes, top_k: int) -> int:
    """Return the size of a reply with full excerpts."""
    return sum(sum(map(sizes.__getitem__, size_classes)) for sizes in _list_sizes(top_k))


class ReplyTable:
    """The replies of many silos to one batch, a row each. A row of zeros is a TIMEOUT.

    Query q has the columns `cell_offsets[q]:cell_offsets[q + 1]` of `cells`, and likewise of
    `extensions`. That has only the rows with full excerpts, which `extension_rows` maps to it.
    """

    def __init__(
        self, size_classes: bytes, top_k: int, has_full_excerpts: NDArray[np.bool_]
    ) -> None:
        if max(size_classes, default=0) >= len(SIZE_CLASSES):
            raise ProtocolError("malformed_message", f"size_class={max(size_classes)} is unknown")
        self.size_classes, self.top_k = size_classes, top_k
        self.has_full_excerpts = has_full_excerpts
        self.cell_offsets, self.extension_offsets = (
            [0, *accumulate(map(sizes.__getitem__, size_classes))] for sizes in _list_sizes(top_k)
        )
        self.extension_rows = has_full_excerpts.cumsum() - 1
        extension_count = np.count_nonzero(has_full_excerpts)
        self.cells = np.zeros((len(has_full_excerpts), self.cell_offsets[-1]), np.uint8)
        self.extensions = np.zeros((extension_count, self.extension_offsets[-1]), np.uint8)
        self._cell_bytes = self.cells.reshape(-1).data
        self._extension_bytes = self.extensions.reshape(-1).data

    def get_size(self, start: int, stop: int, rows: Rows = None) -> int:
        """Return the size of `encode_section`."""
        is_full = self.has_full_excerpts[_select_rows(rows)]
        cell_size = self.cell_offsets[stop] - self.cell_offsets[start]
        extension_size = self.extension_offsets[stop] - self.extension_offsets[start]
        return len(is_full) * cell_size + int(np.count_nonzero(is_full)) * extension_size

    def store_reply(self, row: int, reply: bytes | memoryview) -> bool:
        """Copy one silo's untrusted reply, or return False if its size is wrong.

        Both sizes are valid, since a silo with another policy must be able to report that.
        """
        size, extension_size = self.cell_offsets[-1], self.extension_offsets[-1]
        if len(reply) == size:
            self._cell_bytes[row * size : (row + 1) * size] = reply
            return True
        if len(reply) != size + extension_size:
            return False
        reply = memoryview(reply)
        self._cell_bytes[row * size : (row + 1) * size] = reply[:size]
        if self.has_full_excerpts[row]:
            start = int(self.extension_rows[row]) * extension_size
            self._extension_bytes[start : start + extension_size] = reply[size:]
        return True

    def encode_section(self, start: int, stop: int, rows: Rows = None) -> bytes:
        """Return the replies of `rows` to the queries `start:stop`, for `store_section`."""
        rows, cells, extensions = _select_rows(rows), self.cell_offsets, self.extension_offsets
        parts = [self.cells[rows, cells[start] : cells[stop]]]
        if len(full_rows := self.extension_rows[rows][self.has_full_excerpts[rows]]):
            parts.append(self.extensions[full_rows, extensions[start] : extensions[stop]])
        return b"".join([np.ascontiguousarray(part).data for part in parts])

    def store_section(self, rows: Rows, content: bytes | memoryview) -> None:
        """Copy what another table encoded for the same silos and all queries of this one."""
        if len(content) != (size := self.get_size(0, len(self.size_classes), rows)):
            message = f"The replies have {len(content)} bytes, and not expected_size={size}"
            raise ProtocolError("malformed_message", message)
        is_full = self.has_full_excerpts[rows := _select_rows(rows)]
        shape = len(is_full), self.cell_offsets[-1]
        self.cells[rows] = np.ndarray(shape, np.uint8, content)
        if len(full_rows := self.extension_rows[rows][is_full]):
            offset, shape = shape[0] * shape[1], (len(full_rows), self.extension_offsets[-1])
            self.extensions[full_rows] = np.ndarray(shape, np.uint8, content, offset)

    def copy_replies(
        self, row: int, query: int, source: "ReplyTable", start: int, stop: int
    ) -> None:
        """Copy the queries `start:stop` of the only row of `source` to `row`, from `query` on."""
        cells = source.cells[0, source.cell_offsets[start] : source.cell_offsets[stop]]
        self.cells[row, self.cell_offsets[query] :][: len(cells)] = cells
        if self.has_full_excerpts[row]:
            offsets, target = source.extension_offsets, self.extensions[self.extension_rows[row]]
            extensions = source.extensions[0, offsets[start] : offsets[stop]]
            target[self.extension_offsets[query] :][: len(extensions)] = extensions

    def select_replies(self, start: int, stop: int, rows: NDArray[np.intp]) -> "ReplyTable":
        """Return a copy of the replies of `rows` to the queries `start:stop`."""
        table = ReplyTable(self.size_classes[start:stop], self.top_k, self.has_full_excerpts[rows])
        table.store_section(None, self.encode_section(start, stop, rows))
        return table

    def view_items(self, dtype: np.dtype[Any]) -> Records:
        """Return the item that starts at each byte of each row of `cells`, by offset and row."""
        row_count, size = self.cells.shape
        shape = size - dtype.itemsize + 1, row_count
        return np.ndarray(shape, dtype, self.cells, strides=(1, size))

    def get_outcomes(self, rows: Rows = None) -> NDArray[np.uint8]:
        """Return a new array of the untrusted outcomes, by row and query."""
        offsets = self.cell_offsets[:-1]
        if isinstance(rows, np.ndarray):
            return self.cells[rows[:, None], offsets]
        return np.ascontiguousarray(self.cells[_select_rows(rows), offsets])


def _select_rows(rows: Rows) -> NDArray[np.intp] | slice:
    return slice(None) if rows is None else rows
