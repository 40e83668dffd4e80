"""Reads a segment's records without the GIL."""

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    create_zstd_context,
    decompress_block,
    get_columns,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import Array, Struct

_SIZE_BYTES = 4
_MAX_INTERPOLATIONS = 10
_MAX_PREFETCHED_BYTES = 4096


@subroutine
def _find_block(segment: Struct, document: int) -> int:
    """Interpolate, which reads few cache lines, and then bisect in case that has not sufficed."""
    first_documents, low, high = get_columns(segment).block_document_offsets, 0, segment.block_count
    step_count = 0
    while high - low > 1:
        middle, step_count = (low + high) // 2, step_count + 1
        if step_count <= _MAX_INTERPOLATIONS:
            document_count = first_documents[high] - first_documents[low]
            offset = (document - first_documents[low]) * (high - low) // document_count
            middle = low + max(offset, 1)
        low, high = (middle, high) if first_documents[middle] <= document else (low, middle)
    return low


@subroutine
def _load_block(workspace: Struct, segment: Struct, block: int) -> bool:
    if not workspace.zstd_context:
        memory = workspace.zstd_memory
        workspace.zstd_context = create_zstd_context(get_pointer(memory, 0), len(memory))
    columns, target = get_columns(segment), get_pointer(workspace.block, 0)
    source = get_pointer(columns.records, columns.block_offsets[block])
    size = columns.block_offsets[block + 1] - columns.block_offsets[block]
    for offset in range(0, min(size, _MAX_PREFETCHED_BYTES), 64):
        prefetch_line(get_pointer(source, offset))
    result = decompress_block(workspace.zstd_context, target, len(workspace.block), source, size)
    return bool(result >= 0)


@subroutine
def load_record(workspace: Struct, segment: Struct, document: int) -> tuple[Array, bool]:
    """Return a pointer to the record of `document`, and whether its block is readable."""
    columns = get_columns(segment)
    offset = columns.record_offsets[document]
    if not segment.is_compressed:
        return get_pointer(columns.records, offset), True
    block = _find_block(segment, document)
    offset -= columns.record_offsets[columns.block_document_offsets[block]]
    return get_pointer(workspace.block, offset), _load_block(workspace, segment, block)


@subroutine
def read_integer(record: Array, start: int, size: int) -> int:
    """Return the little-endian integer of `size` bytes at `start`."""
    number = 0
    for index in range(size):
        number |= record[start + index] << 8 * index
    return int(number)


@subroutine
def locate_spellings(record: Array, segment: Struct, document: int) -> tuple[int, int]:
    """Return the bounds in `record` of its table of spellings, which the table's size follows."""
    offsets = get_columns(segment).record_offsets
    stop = int(offsets[document + 1] - offsets[document]) - _SIZE_BYTES
    return max(stop - read_integer(record, stop, _SIZE_BYTES), 0), stop


@subroutine
def locate_masked_text(record: Array, segment: Struct, document: int) -> tuple[int, int]:
    """Return the bounds in `record` of the masked text, which follows the size and the document."""
    start = _SIZE_BYTES + read_integer(record, 0, _SIZE_BYTES)
    return start, locate_spellings(record, segment, document)[0]
