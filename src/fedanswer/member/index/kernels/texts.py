"""Copies passages' text from a segment's records into a reply, without the GIL."""

from fedanswer.common.protocol.search import PASSAGE_TEXT_BYTES
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    copy_bytes,
    create_zstd_context,
    decompress_block,
    get_columns,
    get_fields,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import INDEX_MASK, Array, Struct


@subroutine
def prefetch_text(segment: Struct, document: int, offset: int, size: int) -> None:
    """Start loading `size` bytes at `offset` in the record of `document`, if uncompressed."""
    if not segment.is_compressed:
        columns = get_columns(segment)
        start = columns.record_offsets[document] + offset
        for position in range(start, start + size + 63, 64):
            prefetch_line(get_pointer(columns.records, position))


@subroutine
def _find_block(segment: Struct, document: int) -> int:
    first_documents, low, high = get_columns(segment).block_document_offsets, 0, segment.block_count
    while high - low > 1:
        middle = (low + high) // 2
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
    result = decompress_block(workspace.zstd_context, target, len(workspace.block), source, size)
    return bool(result >= 0)


@subroutine
def copy_texts(batch: Array, segments: Array, workspace: Struct) -> bool:
    """Copy each text whose block decompresses into the workspace, and return whether all did."""
    fields, is_complete = get_fields(batch), True
    for row in range(fields.query_count * fields.top_k):
        if not fields.text_sizes[row]:
            continue
        segment = segments[fields.passages[row] >> 32]
        columns = get_columns(segment)
        document = columns.passage_documents[fields.passages[row] & INDEX_MASK]
        records, offset = columns.records, columns.record_offsets[document]
        if segment.is_compressed:
            block = _find_block(segment, document)
            if not _load_block(workspace, segment, block):
                is_complete = False
                continue
            records = get_pointer(workspace.block, 0)
            offset -= columns.record_offsets[columns.block_document_offsets[block]]
        text = get_pointer(records, offset + fields.text_offsets[row])
        copy_bytes(
            get_pointer(fields.texts, row * PASSAGE_TEXT_BYTES), text, fields.text_sizes[row]
        )
        fields.text_sizes[row] = 0
    return is_complete
