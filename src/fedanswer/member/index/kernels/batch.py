"""One buffer that holds a batch's parameters, plans, working state and reply.

Kernels find its fields through the offsets in its header. Passing each field as a numpy array costs
more than a small silo's search (journal/release-path.md).
"""

import struct
from collections import namedtuple
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from fedanswer.common.protocol.search import BatchShape, get_plans_dtype, get_reply_dtype

# The buffer starts with these int64 values, and then has the offset of each of FIELD_DTYPES.
PARAMETER_NAMES = ("deadline_us", "max_ranking_work", "max_phrase_work", *BatchShape._fields)
LIMITS = struct.Struct("3q")


class BatchLayout(NamedTuple):
    """The buffer of one shape. `header` follows LIMITS, and the plans follow `header`."""

    dtype: np.dtype[Any]
    header: bytes
    ranges: dict[str, slice]  # Of the bytes of each part and of each part's fields.
    reply_dtype: np.dtype[Any]


def _define_parts(shape: BatchShape) -> dict[str, np.dtype[Any]]:
    queries, slots = (shape.query_count,), (shape.query_count, shape.top_k)
    state = [
        ("is_active", "u1", queries),
        ("order", "i8", queries),  # The first `order_length` are the queries to search.
        ("order_length", "i8", ()),
        ("claimed_count", "i8", ()),
        ("passages", "i8", slots),  # For each query, locations, best first, and then ABSENT.
        ("text_offsets", "i8", slots),  # From the start of the document's record.
        ("text_sizes", "i4", slots),  # Zero once the text is in the reply.
    ]
    return {
        "plans": get_plans_dtype(shape),
        "state": np.dtype(state, align=True),
        "reply": get_reply_dtype(shape),
    }


FIELD_DTYPES = {
    name: part[name].base
    for part in _define_parts(BatchShape(1, 1, 1)).values()
    for name in part.names or ()
}
# What `get_fields` gives a kernel: the parameters, and a pointer to each field's first element.
Fields = namedtuple("Fields", (*PARAMETER_NAMES, *FIELD_DTYPES))  # type: ignore[misc]


@lru_cache(maxsize=1024)
def get_layout(shape: BatchShape) -> BatchLayout:
    """Return the layout of the buffer of a batch of `shape`."""
    parts = _define_parts(shape)
    dtype = np.dtype([("header", "i8", len(Fields._fields)), *parts.items()], align=True)
    ranges = get_byte_ranges(dtype)
    for name, part in parts.items():
        ranges |= get_byte_ranges(part, ranges[name].start)
    header = np.array([*shape, *(ranges[name].start for name in FIELD_DTYPES)], np.int64)
    return BatchLayout(dtype, header.tobytes(), ranges, parts["reply"])


def get_byte_ranges(dtype: np.dtype[Any], start: int = 0) -> dict[str, slice]:
    """Return the bytes of each field of a `dtype` record that is stored at `start`."""
    return {
        name: slice(start + offset, start + offset + field.itemsize)
        for name, (field, offset, *_) in (dtype.fields or {}).items()
    }
