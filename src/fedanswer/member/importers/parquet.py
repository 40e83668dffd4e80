"""Parquet tables: one document per row."""

import copy
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import pyarrow  # type: ignore[import-untyped]
import pyarrow.compute  # type: ignore[import-untyped]
from pyarrow import types
from pyarrow.parquet import ParquetFile  # type: ignore[import-untyped]

from fedanswer.member.importers.headers import Cells, find_header
from fedanswer.member.importers.source import Rows, Source, report_damage
from fedanswer.member.importers.tables import read_table

BATCH_ROW_COUNT = 1024
_VALUE_BYTES = 8  # The least memory that a decoded value takes.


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
        file = ParquetFile(stream, metadata=metadata, read_dictionary=sorted(paths))
        header = file.schema_arrow.names
        find_header([[header]], source)
        copy_source = replace(source, budget=copy.copy(source.budget))
        rows, reread_rows = (
            enumerate(_read_cells(each, file), 1) for each in (source, copy_source)
        )
        yield from read_table(source, header, rows, (), reread_rows)


def _read_cells(source: Source, file: Any) -> Iterator[Cells]:
    for batch in file.iter_batches(BATCH_ROW_COUNT):
        source.budget.charge_bytes(sum(map(_measure_expansion, batch.columns)))
        yield from zip(*(_convert_column(source, column) for column in batch.columns), strict=True)


def _measure_expansion(column: Any) -> int:
    """Return the bytes of the values to which the dictionaries of `column` expand."""
    if types.is_dictionary(column.type) and not types.is_primitive(column.type.value_type):
        lengths = pyarrow.compute.binary_length(column.dictionary).take(column.indices)
        return int(pyarrow.compute.sum(lengths).as_py() or 0)
    if types.is_struct(column.type):
        return sum(map(_measure_expansion, column.flatten()))
    return _measure_expansion(column.values) if types.is_nested(column.type) else 0


def _convert_column(source: Source, column: Any) -> list[object]:
    values = column.cast(_get_readable_type(column.type), safe=False).to_pylist(
        maps_as_pydicts="lossy"
    )
    encoding = source.options.encoding or "utf-8"
    return [
        value.decode(encoding, "surrogateescape") if type(value) is bytes else value
        for value in values
    ]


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
