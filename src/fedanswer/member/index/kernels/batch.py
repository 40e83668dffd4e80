"""One buffer that holds a batch's parameters, plans, working state and reply.

Kernels find its fields through the offsets in its header. Passing each field as a numpy array costs
more than a small silo's search (journal/release-path.md).
"""

import struct
from collections import namedtuple
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from fedanswer.common.protocol.query import MAX_PAGE
from fedanswer.common.protocol.replies import BatchShape, get_reply_dtype

# The buffer starts with these int64 values, and then has the offset of each of FIELD_DTYPES.
PARAMETER_NAMES = ("deadline_us", *BatchShape._fields)
# An excerpt joins byte ranges of a record: an optional earlier one, the main one, and a later one.
EXCERPT_RANGE_COUNT = 3


class BatchLayout(NamedTuple):
    """The buffer of one shape. `request` packs the deadline, `header` and the plans' fields."""

    size: int
    header: bytes
    request: struct.Struct
    # The shape, element type and byte offset of each part and of each part's fields.
    fields: dict[str, tuple[tuple[int, ...], np.dtype[Any], int]]


def _define_parts(shape: BatchShape) -> dict[str, np.dtype[Any]]:
    queries, slots = (shape.query_count,), (shape.query_count, shape.top_k)
    plans = [
        ("term_offsets", "i8", (shape.query_count + 1,)),
        ("text_offsets", "i8", (shape.query_count + 1,)),
        ("pages", "i8", queries),  # Zero if the terms only rank the subjects' records.
        ("day_ranges", "i8", (shape.query_count, 2)),  # Inclusive.
        ("terms", "u8", (shape.term_count,)),  # Zero for padding.
    ]
    state = [
        ("is_active", "u1", queries),
        ("order", "i8", queries),  # The first `order_length` are the queries to search.
        ("order_length", "i8", ()),
        ("claimed_count", "i8", ()),
        ("passages", "i8", slots),  # For each query, locations, best first, and then ABSENT.
        # The same for the pattern alone, from the first page to the asked one.
        ("rankings", "i8", (shape.query_count, MAX_PAGE * shape.top_k)),
        ("best_sentences", "i4", slots),  # The centre of an excerpt that has no main range.
        ("excerpt_ranges", "i4", (*slots, 2 * EXCERPT_RANGE_COUNT)),
    ]
    return {
        "plans": np.dtype(plans),
        "state": np.dtype(state, align=True),
        "reply": get_reply_dtype(shape),
    }


FIELD_DTYPES = {
    name: part[name].base
    for part in _define_parts(BatchShape(1, 1, 1, 1, 1)).values()
    for name in part.names or ()
}
# What `get_fields` gives a kernel: the parameters, and a pointer to each field's first element.
Fields = namedtuple("Fields", (*PARAMETER_NAMES, *FIELD_DTYPES))  # type: ignore[misc]


@lru_cache(maxsize=1024)
def get_layout(shape: BatchShape) -> BatchLayout:
    """Return the layout of the buffer of a batch of `shape`."""
    parts = _define_parts(shape)
    dtype = np.dtype([("header", "i8", len(Fields._fields)), *parts.items()], align=True)
    fields = {}
    for part_name, part in parts.items():
        start = get_byte_ranges(dtype)[part_name].start
        fields[part_name] = (part.shape, part, start)
        for name, byte_range in get_byte_ranges(part, start).items():
            fields[name] = (part[name].shape, part[name].base, byte_range.start)
    header = np.array([*shape, *(fields[name][2] for name in FIELD_DTYPES)], np.int64)
    request = struct.Struct(f"q{header.nbytes}s{parts['plans'].itemsize // 8}q")
    return BatchLayout(dtype.itemsize, header.tobytes(), request, fields)


def get_byte_ranges(dtype: np.dtype[Any], start: int = 0) -> dict[str, slice]:
    """Return the bytes of each field of a `dtype` record that is stored at `start`."""
    return {
        name: slice(start + offset, start + offset + field.itemsize)
        for name, (field, offset, *_) in (dtype.fields or {}).items()
    }
