"""One batch of plans, as the buffer in which kernels search it and write its reply."""

import math
import struct
from collections.abc import Iterable
from functools import cached_property

import numpy as np

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.fanout import REPLY_HEADER
from fedanswer.common.protocol.plans import PART_KINDS, decode_plans
from fedanswer.common.protocol.query import Part
from fedanswer.common.protocol.replies import Records
from fedanswer.member.index.kernels.batch import (
    AXIS_PARAMETERS,
    COLUMNS,
    FIELD_DTYPES,
    FIRST_STATE_FIELD,
    HEADER_INDEXES,
)
from fedanswer.member.index.kernels.cells import pack_cells
from fedanswer.member.index.kernels.layout import ABSENT, MAX_TOP_K, Array
from fedanswer.member.index.kernels.plans import (
    MALFORMED,
    UNCLASSIFIED,
    count_lookups,
    unpack_plans,
)
from fedanswer.member.index.reply_columns import (
    REPLY_COLUMNS,
    BatchShape,
    PlanColumns,
    get_reply_dtype,
)
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.index.types import FINDING_BYTES
from fedanswer.member.text.lookups import classify_lookup
from fedanswer.member.text.terms import hash_word

# The work limit of each subject, in units of about a nanosecond. It grows with the silo.
BASE_WORK_LIMIT, WORK_LIMIT_PER_PASSAGE = 6_000_000, 2

_BYTE, _COUNT = np.dtype(np.uint8), np.dtype(np.int64)
_OFFSET = struct.Struct("i")
_NO_BUFFER = np.empty(0, _BYTE)
_FIELD_AXES = {name: axes for name, _, axes in COLUMNS}
_ITEM_SIZES = {name: dtype.itemsize for name, dtype in FIELD_DTYPES.items()}
_MAX_DEADLINE = 1e12


class Search:
    """`batch` is the buffer that kernels take. Raises ProtocolError if a plan is not valid."""

    snapshot: Snapshot
    deadline = -math.inf  # A value of `time.monotonic()`.

    def __init__(self, encoded_plans: bytes, top_k: int) -> None:
        is_valid = 1 <= top_k <= MAX_TOP_K
        size = unpack_plans(_NO_BUFFER, encoded_plans, top_k) if is_valid else MALFORMED
        if size == MALFORMED:
            raise ProtocolError("malformed_plan", f"The plans, with top_k={top_k}, are not valid")
        self._encoded_plans, self._content = encoded_plans, bytearray(size)
        self._header = memoryview(self._content).cast("q")
        self._fields: dict[str, Array] = {}
        self._is_started = False
        self.batch: Array = np.ndarray(size, _BYTE, self._content)
        unpack_plans(self.batch, encoded_plans, top_k)
        self.query_count = self._header[HEADER_INDEXES["query_count"]]
        if other_count := self.get_scalar("other_word_count"):
            for column in self.get_field("other_words")[:other_count].tolist():
                self.get_field("terms")[column] = hash_word(self._decode_string("word", column))
        if self.get_scalar("unclassified_count"):
            lookups = self.get_field("part_lookups")
            for index in np.flatnonzero(lookups == UNCLASSIFIED).tolist():
                lookups[index] = classify_lookup(self.decode_part(index))
            count_lookups(self.batch)

    @cached_property
    def plans(self) -> PlanColumns:
        """The plans as objects, which cost more than a small silo's whole search."""
        return PlanColumns(decode_plans(self._encoded_plans), self.get_parameter("top_k"))

    def start(self, snapshot: Snapshot, deadline: float, population: int, is_quoting: bool) -> None:
        """Set the parameters of a search, and discard the results of any earlier one."""
        header = self._header
        if self._is_started:
            self.batch[header[HEADER_INDEXES[FIRST_STATE_FIELD]] :] = 0
        self.snapshot, self.deadline, self._is_started = snapshot, deadline, True
        header[HEADER_INDEXES["deadline_us"]] = int(min(deadline, _MAX_DEADLINE) * 1e6)
        work_limit = BASE_WORK_LIMIT + WORK_LIMIT_PER_PASSAGE * snapshot.passage_count
        header[HEADER_INDEXES["work_limit"]] = work_limit
        header[HEADER_INDEXES["population"]] = population
        header[HEADER_INDEXES["is_quoting"]] = is_quoting

    def set_full_excerpts(self, has_full_excerpts: bool) -> None:
        """Call this before the search. By default the reply has full excerpts."""
        self._header[HEADER_INDEXES["is_compact"]] = not has_full_excerpts

    def decode_part(self, index: int) -> Part:
        """Return the part or exclusion with `index` on the part axis."""
        kind = PART_KINDS[self._content[self._header[HEADER_INDEXES["part_kinds"]] + index]]
        return Part(kind, self._decode_string("part", index))

    def get_parameter(self, name: str) -> int:
        """Return the value of one of PARAMETER_NAMES."""
        return self._header[HEADER_INDEXES[name]]

    def get_field(self, name: str) -> Array:
        """Return a writable view of a field of the plans, the working state or the reply."""
        if name not in self._fields:
            shape = [
                axis if isinstance(axis, int) else self.get_parameter(AXIS_PARAMETERS[axis])
                for axis in _FIELD_AXES[name]
            ]
            if name.endswith("_offsets"):
                shape[0] += 1
            offset = self._header[HEADER_INDEXES[name]]
            self._fields[name] = np.ndarray(shape, FIELD_DTYPES[name], self._content, offset)
        return self._fields[name]

    def copy_counts(self, name: str) -> Array:
        """Return a copy of a field that has an int64 for each query."""
        start, count = self._header[HEADER_INDEXES[name]], self.query_count
        return np.ndarray(count, _COUNT, self._content[start : start + _COUNT.itemsize * count])

    def copy_findings(self) -> bytearray:
        """Return the findings of the active queries, in the format of `decode_findings`."""
        start = self._header[HEADER_INDEXES["findings"]]
        return self._content[start : start + self.get_scalar("findings_size")]

    def copy_bytes(self, name: str) -> bytearray:
        """Return a copy of a field that has one element for each query."""
        start = self._header[HEADER_INDEXES[name]]
        return self._content[start : start + _ITEM_SIZES[name] * self.query_count]

    def restrict_queries(self, refused_indexes: Iterable[int], shape_counts: Array) -> None:
        """Deactivate refused queries. Only those with `shape_counts` search shape-masked values."""
        for index in refused_indexes:
            self.get_field("is_active")[index] = False
        start = self._header[HEADER_INDEXES["shape_lookup_counts"]]
        if not self._content.startswith(shape_counts.data, start):
            is_paid = shape_counts == self.get_field("shape_lookup_counts")
            self.get_field("searches_masked_values")[:] &= is_paid

    def clear_queries(self, outcomes: dict[int, Outcome]) -> None:
        """Erase all that the reply and the findings say about the queries with these indexes."""
        for query_index, outcome in outcomes.items():
            if self.get_field("is_active")[query_index]:
                for name, index in self.plans.locate_query_fields(query_index):
                    self.get_field(name)[index] = 0
            self.get_field("is_active")[query_index] = False
            self.get_field("page_digests")[query_index] = 0
            self.get_field("outcomes")[query_index] = outcome
        rows = self.get_field("findings")[: self.get_scalar("findings_size") // FINDING_BYTES]
        kept = rows[self.get_field("is_active").view(np.bool_)[rows[:, 0]]]
        rows[: len(kept)], self.get_field("findings_size")[()] = kept, kept.size

    def get_reply(self) -> Records:
        """Return a view of the reply's columns."""
        dtype = get_reply_dtype(BatchShape(*map(self.get_parameter, BatchShape._fields)))
        return np.ndarray(
            (), dtype, self._content, self._header[HEADER_INDEXES[REPLY_COLUMNS[0][0]]]
        )

    def encode_reply(self, batch_id: int) -> memoryview:
        """Return the payload of the reply."""
        return self._pack_cells(batch_id, ABSENT)

    def encode_blank_reply(self, batch_id: int, outcome: Outcome) -> memoryview:
        """Return a payload of the same size, which holds only `outcome` for every query."""
        return self._pack_cells(batch_id, outcome.value)

    def _pack_cells(self, batch_id: int, blank_outcome: int) -> memoryview:
        payload = bytearray(REPLY_HEADER.size + pack_cells(self.batch, _NO_BUFFER, ABSENT))
        REPLY_HEADER.pack_into(payload, 0, batch_id)
        pack_cells(self.batch, np.frombuffer(payload, _BYTE, -1, REPLY_HEADER.size), blank_outcome)
        return memoryview(payload)

    def get_scalar(self, name: str) -> int:
        """Return the value of an int64 field without axes."""
        return self._header[self._header[HEADER_INDEXES[name]] // _COUNT.itemsize]

    def _decode_string(self, axis: str, index: int) -> str:
        start, stop = (
            _OFFSET.unpack_from(self._content, self._header[HEADER_INDEXES[name]] + 4 * index)[0]
            for name in (f"{axis}_starts", f"{axis}_stops")
        )
        return self._encoded_plans[start:stop].decode(errors="replace")
