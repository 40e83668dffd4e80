"""One batch of plans, as the buffer in which kernels search it and write its reply."""

import math
import struct
from collections import deque
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.fanout import REPLY_HEADER
from fedanswer.common.protocol.grades import FirstPageState
from fedanswer.common.protocol.plans import PART_KINDS, Plan, decode_plans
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
from fedanswer.member.index.kernels.layout import ABSENT, MAX_TOP_K, MIN_DAY, Array
from fedanswer.member.index.kernels.plans import (
    HAS_OTHER_WORDS,
    HAS_UNCLASSIFIED_PARTS,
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

# A backlog must not cost page faults.
MAX_SPARE_BUFFERS, MAX_SPARE_BUFFER_BYTES = 12, 2**21

_BYTE = np.dtype(np.uint8)
_OFFSET = struct.Struct("i")
_NO_BUFFER = np.empty(0, _BYTE)
_FIELD_AXES = {name: axes for name, _, axes in COLUMNS}
_ITEM_SIZES = {name: dtype.itemsize for name, dtype in FIELD_DTYPES.items()}
_PARAMETERS = struct.Struct("4q")  # `deadline_us`, `work_limit`, `population` and `is_quoting`.
_PARAMETERS_OFFSET = 8 * HEADER_INDEXES["deadline_us"]
_IS_COMPACT, _FINDINGS, _FINDINGS_SIZE = map(
    HEADER_INDEXES.__getitem__, ("is_compact", "findings", "findings_size")
)
_MAX_DEADLINE = 1e12


class _Buffer(NamedTuple):
    """Three views of the same memory."""

    content: memoryview
    words: memoryview
    array: Array


def _create_buffer(size: int) -> _Buffer:
    array = np.empty(size, _BYTE)
    return _Buffer(array.data, array.data.cast("q"), array)


_EMPTY_BUFFER = _create_buffer(8)
_spare_buffers = deque[_Buffer](maxlen=MAX_SPARE_BUFFERS)


class Search:
    """`batch` is the buffer that kernels take. Raises ProtocolError if a plan is not valid.

    `flags` are those of `unpack_plans`, and `column_count` has the padded terms and subjects.
    """

    snapshot: Snapshot
    deadline = -math.inf  # A value of `time.monotonic()`.
    _is_started = False

    def __init__(self, encoded_plans: bytes, top_k: int) -> None:
        try:
            buffer = _spare_buffers.pop()
        except IndexError:
            buffer = _EMPTY_BUFFER
        is_valid = 1 <= top_k <= MAX_TOP_K
        result = unpack_plans(buffer.array, encoded_plans, top_k) if is_valid else None
        if not result or result[0] == MALFORMED:
            raise ProtocolError("malformed_plan", f"The plans, with top_k={top_k}, are not valid")
        if result[0] > len(buffer.content):
            buffer = _create_buffer(result[0] + result[0] // 16 * 8)  # Later batches differ.
            result = unpack_plans(buffer.array, encoded_plans, top_k)
        self._size, self.query_count, self.column_count, self.flags = result
        self._content, self._header, self.batch = self._buffer = buffer
        self.encoded_plans = encoded_plans
        self._fields: dict[str, Array] = {}
        if self.flags & HAS_OTHER_WORDS:
            for column in self.get_field("other_words")[: self.get_field("other_word_count")]:
                self.get_field("terms")[column] = hash_word(self._decode_string("word", column))
        if self.flags & HAS_UNCLASSIFIED_PARTS:
            lookups = self.get_field("part_lookups")
            for index in np.flatnonzero(lookups == UNCLASSIFIED).tolist():
                lookups[index] = classify_lookup(self.decode_part(index))
            count_lookups(self.batch)

    def close(self) -> None:
        """Let the next search reuse the buffer. No view of a field may be used afterwards."""
        if len(self._content) <= MAX_SPARE_BUFFER_BYTES:
            _spare_buffers.append(self._buffer)
        del self._buffer, self._content, self._header, self.batch, self._fields

    @cached_property
    def plans(self) -> PlanColumns:
        """The plans as objects, which cost more than a small silo's whole search."""
        return PlanColumns(decode_plans(self.encoded_plans), self.get_parameter("top_k"))

    def decode_plan(self, query_index: int) -> Plan:
        start, stop = self.get_field("plan_offsets")[query_index : query_index + 2]
        return decode_plans(self.encoded_plans[start:stop])[0]

    def start(self, snapshot: Snapshot, deadline: float, population: int, is_quoting: bool) -> None:
        """Set the parameters of a search, and discard the results of any earlier one."""
        if self._is_started:
            self.batch[self._header[HEADER_INDEXES[FIRST_STATE_FIELD]] : self._size] = 0
        self.snapshot, self.deadline, self._is_started = snapshot, deadline, True
        deadline_us = int(1e6 * (deadline if deadline < _MAX_DEADLINE else _MAX_DEADLINE))
        work_limit = BASE_WORK_LIMIT + WORK_LIMIT_PER_PASSAGE * snapshot.passage_count
        _PARAMETERS.pack_into(
            self._content, _PARAMETERS_OFFSET, deadline_us, work_limit, population, is_quoting
        )

    def set_full_excerpts(self, has_full_excerpts: bool) -> None:
        """Call this before the search. By default the reply has full excerpts."""
        self._header[_IS_COMPACT] = not has_full_excerpts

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

    def copy_findings(self) -> bytes:
        """Return the findings of the active queries, in the format of `decode_findings`."""
        start, words = self._header[_FINDINGS], self._header
        return self._content[start : start + words[words[_FINDINGS_SIZE] >> 3]].tobytes()

    def copy_bytes(self, name: str) -> bytes:
        """Return a copy of the first element for each query of a field."""
        start = self._header[HEADER_INDEXES[name]]
        return self._content[start : start + _ITEM_SIZES[name] * self.query_count].tobytes()

    def clear_queries(self, outcomes: dict[int, Outcome]) -> None:
        """Erase all that the reply and the findings say about the queries with these indexes."""
        for query_index, outcome in outcomes.items():
            if self.get_field("is_active")[query_index]:
                for name, index in self.plans.locate_query_fields(query_index):
                    self.get_field(name)[index] = 0
            self.get_field("is_active")[query_index] = False
            self.get_field("page_digests")[query_index] = 0
            self.get_field("outcomes")[query_index] = outcome
        rows = self.get_field("findings")[: self.get_field("findings_size") // FINDING_BYTES]
        kept = rows[self.get_field("is_active").view(np.bool_)[rows[:, 0]]]
        rows[: len(kept)], self.get_field("findings_size")[()] = kept, kept.size

    def omits_undated_records(self) -> bool:
        """Return whether a query has a date filter, and the searched snapshot an undated record."""
        if not self.snapshot.has_undated_records:
            return False
        start = self._header[HEADER_INDEXES["day_ranges"]] // 8
        return max(self._header[start : start + 2 * self.query_count : 2], default=0) > MIN_DAY

    def mark_undated_omissions(self) -> None:
        """Give the first page of each active query with a date filter its `FirstPageState`."""
        is_marked = (self.get_field("day_ranges")[:, 0] > MIN_DAY) & self.get_field("is_active")
        indexes = np.flatnonzero(is_marked & (self.get_field("page_numbers") == 1))
        states = self.get_field("page_states")
        states[indexes] = np.where(
            states[indexes], FirstPageState.UNDATED_AND_WORK_LIMIT, FirstPageState.UNDATED
        )

    def get_reply(self) -> Records:
        """Return a view of the reply's columns, after zeroing the unused bytes of `texts`."""
        offsets = self.get_field("text_offsets").tolist()
        for index, size in enumerate(self.get_field("text_ends").max(1, initial=0).tolist()):
            self.get_field("texts")[offsets[index] + size : offsets[index + 1]] = 0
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

    def _decode_string(self, axis: str, index: int) -> str:
        start, stop = (
            _OFFSET.unpack_from(self._content, self._header[HEADER_INDEXES[name]] + 4 * index)[0]
            for name in (f"{axis}_starts", f"{axis}_stops")
        )
        return self.encoded_plans[start:stop].decode(errors="replace")
