"""Parquet tables: one document per row."""

from pyarrow.parquet import ParquetFile  # type: ignore[import-untyped]

from fedanswer.importers.source import Rows, Source, report_damage
from fedanswer.importers.tables import find_header, read_table

BATCH_ROW_COUNT = 1024


def read_rows(source: Source) -> Rows:
    with report_damage("Parquet"):
        file = ParquetFile(source.stream)
        header = file.schema_arrow.names
        find_header([[header]], source.options)
        rows = (
            row
            for batch in file.iter_batches(BATCH_ROW_COUNT)
            for row in zip(*(column.to_pylist() for column in batch.columns), strict=True)
        )
        yield from read_table(source, header, enumerate(rows, 1))
