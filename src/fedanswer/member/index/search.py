"""One batch of plans, encoded for the kernels, with the snapshot that it searches."""

from datetime import date

import numpy as np

from fedanswer.common.protocol.replies import PlanBatch, Records
from fedanswer.member.index.kernels.batch import get_layout
from fedanswer.member.index.kernels.layout import MAX_DAY, MIN_DAY, Array
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.text.terms import hash_word

_BYTE = np.dtype(np.uint8)
_EPOCH = date(1970, 1, 1)
_MAX_DEADLINE = 1e12


class Search:
    """`batch` is the buffer that kernels take. `deadline` is a value of `time.monotonic()`."""

    __slots__ = ("_fields", "_layout", "batch", "deadline", "plans", "snapshot")

    def __init__(
        self, snapshot: Snapshot, plans: PlanBatch, is_active: Array | bytearray, deadline: float
    ) -> None:
        self.snapshot, self.plans, self.deadline = snapshot, plans, deadline
        self._layout = layout = get_layout(plans.shape)
        self._fields: dict[str, Array] = {}
        pages, days, terms = [], [], [0] * plans.shape.term_count
        for plan, offset in zip(plans.plans, plans.term_offsets, strict=False):
            terms[offset : offset + len(plan.terms)] = map(hash_word, plan.terms)
            pages.append(plan.page if plan.terms and not plan.is_ranking_only else 0)
            # Any filter omits the undated documents, whose day is MIN_DAY.
            days.append((plan.since - _EPOCH).days if plan.since else MIN_DAY + bool(plan.until))
            days.append((plan.until - _EPOCH).days if plan.until else MAX_DAY)
        content, deadline_us = bytearray(layout.size), int(min(deadline, _MAX_DEADLINE) * 1e6)
        offsets = plans.term_offsets + plans.text_offsets
        layout.request.pack_into(
            content, 0, deadline_us, layout.header, *offsets, *pages, *days, *terms
        )
        self.batch: Array = np.ndarray(layout.size, _BYTE, content)
        self.get_field("is_active").data[:] = bytes(is_active)

    def get_field(self, name: str) -> Array:
        """Return a writable view of a field of the plans, the working state or the reply."""
        if name not in self._fields:
            shape, dtype, offset = self._layout.fields[name]
            self._fields[name] = np.ndarray(shape, dtype, self.batch, offset)
        return self._fields[name]

    def get_reply(self) -> Records:
        """Return the reply record."""
        return self.get_field("reply")
