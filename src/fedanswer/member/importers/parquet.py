"""Parquet tables: one document per row."""

import copy
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from itertools import chain, islice
from typing import Any

import pyarrow  # type: ignore[import-untyped]
import pyarrow.compute  # type: ignore[import-untyped]
from pyarrow import types
from pyarrow.parquet import ParquetFile  # type: ignore[import-untyped]

from fedanswer.member.importers.headers import MAX_HEADER_ROW, Cells, find_header
from fedanswer.member.importers.row_filter import Block, HashedRow, RowFilter
from fedanswer.member.importers.source import Rows, Source, report_damage
from fedanswer.member.importers.tables import read_table

BATCH_ROW_COUNT = 1024
_VALUE_BYTES = 8  # The least memory that a decoded value takes.
_BUFFER_BYTES = 2**20
_MAX_EXPANDED_VALUE_BYTES = 2**16
_UNFILTERED_ROW_COUNT = MAX_HEADER_ROW + 1
_BYTES = pyarrow.large_binary()
_STRING_TYPES = _BYTES, pyarrow.binary(), pyarrow.string(), pyarrow.large_string()
_FIXED_WIDTH_CHECKS = (
    types.is_integer,
    types.is_floating,
    types.is_decimal,
    types.is_timestamp,
    types.is_date,
)


def read_rows(source: Source) -> Rows:
    stream = source.open_random_access()
    with report_damage("Parquet"):
        metadata = ParquetFile(stream).metadata
        groups = map(metadata.row_group, range(metadata.num_row_groups))
        chunks = [group.column(index) for group in groups for index in range(group.num_columns)]
        source.budget.charge_bytes(
            sum(
                max(each.total_uncompressed_size, _VALUE_BYTES * each.num_values) for each in chunks
            )
        )
        # A dictionary keeps one copy of a repeated value, until its expansion has been charged.
        paths = {chunk.path_in_schema for chunk in chunks if chunk.has_dictionary_page}
        open_file = partial(
            ParquetFile, stream, metadata=metadata, buffer_size=_BUFFER_BYTES, pre_buffer=False
        )
        paths -= _find_short_columns(open_file(read_dictionary=sorted(paths)), paths)
        file = open_file(read_dictionary=sorted(paths))
        header = file.schema_arrow.names
        find_header([[header]], source)
        copy_source = replace(source, budget=copy.copy(source.budget))
        row_filter = RowFilter[tuple[int, Cells]](source, [*map(str, file.schema_arrow.types)])
        rows = _read_cells(source, file, row_filter, is_preview=False)
        reread_rows = _read_cells(copy_source, file, row_filter, is_preview=True)
        yield from read_table(source, header, rows, (), reread_rows, row_filter=row_filter)


def _find_short_columns(file: Any, paths: set[str]) -> set[str]:
    """Return the columns of `paths` whose stored dictionaries cannot make a batch large.

    Reading one as a dictionary would collect all of a row group's texts in memory.
    """
    names = [name for name in file.schema_arrow.names if name in paths]
    short_names = set(names)
    for index in range(file.num_row_groups if names else 0):
        for batch in islice(file.iter_batches(1, [index], names, use_threads=False), 1):
            for name, column in zip(batch.schema.names, batch.columns, strict=True):
                if types.is_dictionary(column.type) and column.type.value_type in _STRING_TYPES:
                    lengths = pyarrow.compute.binary_length(column.dictionary)
                    # After a null, the reader may not have loaded the dictionary.
                    length = pyarrow.compute.max(lengths).as_py()
                    if length is None or length > _MAX_EXPANDED_VALUE_BYTES:
                        short_names.discard(name)
    return short_names


def _read_cells(
    source: Source,
    file: Any,
    row_filter: RowFilter[tuple[int, Cells]],
    is_preview: bool,
) -> Iterator[tuple[int, Cells]]:
    """The first rows are read before `read_table` activates `row_filter`."""
    batches = _read_batches(source, file)
    for number, batch in batches:
        size = max(_UNFILTERED_ROW_COUNT + 1 - number, 0)
        yield from enumerate(_convert_batch(source, batch.slice(0, size)), number)
        if size < len(batch):
            batches = chain([(number + size, batch.slice(size))], batches)
            break
    if not row_filter.is_active or (is_preview and not row_filter.has_known_rows):
        for number, batch in batches:
            yield from enumerate(_convert_batch(source, batch), number)
        return
    filter_rows = row_filter.preview_rows if is_preview else row_filter.filter_rows
    for (number, cells), row_hash in filter_rows(_encode_batch(source, *each) for each in batches):
        (row := HashedRow(cells)).row_hash = row_hash
        yield number, row


def _read_batches(source: Source, file: Any) -> Iterator[tuple[int, Any]]:
    """Yield each batch with the number of its first row."""
    number = 1
    for batch in file.iter_batches(BATCH_ROW_COUNT):
        source.budget.charge_bytes(sum(map(_measure_expansion, batch.columns)))
        yield number, batch
        number += len(batch)


def _convert_batch(source: Source, batch: Any) -> Iterator[Cells]:
    return zip(*(_convert_column(source, column) for column in batch.columns), strict=True)


def _encode_batch(source: Source, first_number: int, batch: Any) -> Block[tuple[int, Cells]]:
    """Join each row's values, each after its length, so that distinct rows have distinct bytes."""
    parts = []
    for values in map(_encode_column, batch.columns):
        lengths = pyarrow.compute.binary_length(values).fill_null(-1)
        parts += [_encode_column(lengths), values.fill_null(b"")]
    rows = pyarrow.compute.binary_join_element_wise(*parts, pyarrow.scalar(b"", _BYTES))
    _, offsets, content = rows.buffers()

    def select_rows(indexes: list[int]) -> Iterator[tuple[int, Cells]]:
        rows = _convert_batch(source, batch if len(indexes) == len(batch) else batch.take(indexes))
        return zip((first_number + index for index in indexes), rows, strict=True)

    return Block(
        memoryview(content), memoryview(offsets).cast("q")[: len(rows) + 1].tolist(), select_rows
    )


def _encode_column(column: Any) -> Any:
    data_type = column.type
    if types.is_dictionary(data_type):
        return _encode_column(column.dictionary_decode())
    if types.is_boolean(data_type):
        return _encode_column(column.cast(pyarrow.uint8()))
    if any(has_type(data_type) for has_type in _FIXED_WIDTH_CHECKS):
        return column.view(pyarrow.binary(data_type.byte_width)).cast(_BYTES)
    if data_type in _STRING_TYPES:
        return column.cast(_BYTES)
    return pyarrow.array([ascii(value).encode() for value in _list_values(column)], _BYTES)


def _measure_expansion(column: Any) -> int:
    """Return the bytes of the values to which the dictionaries of `column` may have expanded."""
    if column.type in _STRING_TYPES:
        return int(column.nbytes)
    if types.is_dictionary(column.type) and not types.is_primitive(column.type.value_type):
        lengths = pyarrow.compute.binary_length(column.dictionary).take(column.indices)
        return int(pyarrow.compute.sum(lengths).as_py() or 0)
    if types.is_struct(column.type):
        return sum(map(_measure_expansion, column.flatten()))
    return _measure_expansion(column.values) if types.is_nested(column.type) else 0


def _convert_column(source: Source, column: Any) -> list[object]:
    encoding = source.options.encoding or "utf-8"
    return [
        value.decode(encoding, "surrogateescape") if type(value) is bytes else value
        for value in _list_values(column)
    ]


def _list_values(column: Any) -> Any:
    readable = column.cast(_get_readable_type(column.type), safe=False)
    return readable.to_pylist(maps_as_pydicts="lossy")


def _get_readable_type(data_type: Any) -> Any:
    """Return `data_type` with microseconds for nanoseconds, which Python's types cannot hold."""
    if types.is_timestamp(data_type):
        return pyarrow.timestamp("us", data_type.tz)
    if types.is_time64(data_type):
        return pyarrow.time64("us")
    if types.is_duration(data_type):
        return pyarrow.duration("us")
    if types.is_struct(data_type):
        return pyarrow.struct([each.with_type(_get_readable_type(each.type)) for each in data_type])
    if types.is_list(data_type):
        return pyarrow.list_(_get_readable_type(data_type.value_type))
    return data_type
