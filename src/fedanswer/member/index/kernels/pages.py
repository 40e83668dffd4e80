"""Derives the keys of a batch's pages, and remembers them (`member.silo.release.page_history`)."""

import numpy as np

from fedanswer.common.protocol.pages import PAGE_TOKEN_BYTES
from fedanswer.member.index.kernels.compiler import short_kernel
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    get_address,
    get_fields,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import ABSENT, Array
from fedanswer.member.index.kernels.libraries import hash_bytes
from fedanswer.member.index.kernels.strings import hash_string, locate_string, open_array
from fedanswer.member.index.kernels.structs import define_struct

PAGE_MASK = 0xFF
PAGE_DTYPE = define_struct(
    digest="u4",  # 0 if the query released nothing.
    token="<u4",
    is_closed="?",  # It was continued, or had a notice.
)


@short_kernel
def record_pages(
    batch: Array,
    askers: bytes,
    tokens: bytes,
    multiplier: int,
    keys: Array,
    pages: Array,
    first_row: int,
) -> None:
    """Fill `page_keys` and, unless `first_row` is ABSENT, `keys` and `pages` from that row on.

    A key is the page's number under PAGE_MASK, and a hash of the asker and the rest of the plan.
    The secret `multiplier` keeps one asker from choosing another's key.
    """
    fields, stop = get_fields(batch), open_array(askers)[0]
    for index in range(fields.query_count):
        start, stop = locate_string(askers, stop)
        offset = fields.plan_offsets[index] + 1  # The page is the first byte.
        size = fields.plan_offsets[index + 1] - offset
        key = np.int64(hash_bytes(get_address(fields.plan_bytes, offset), size))
        key += hash_string(askers, start, stop, multiplier)
        fields.page_keys[index] = key & ~PAGE_MASK | fields.page_numbers[index]
        if first_row != ABSENT:
            keys[first_row + index], page = fields.page_keys[index], pages[first_row + index]
            address = get_address(get_pointer(tokens, 0), index * PAGE_TOKEN_BYTES)
            page.digest, page.is_closed = fields.page_digests[index], False
            page.token = cast_address(address, np.uint32)[0]
