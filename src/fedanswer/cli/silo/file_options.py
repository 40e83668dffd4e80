"""The options of the commands that read documents from files."""

from pathlib import Path
from typing import Annotated

import typer

from fedanswer.common.protocol.document import DocumentType
from fedanswer.member.importers import FileFormat, ImportOptions, parse_column_map
from fedanswer.member.importers.options import RecordDateOrder

FilesArgument = Annotated[list[Path], typer.Argument(help="Files, directories, or - for stdin.")]
FormatOption = Annotated[
    FileFormat | None, typer.Option("--format", help="Default: by file name suffix.")
]
ColumnOption = Annotated[list[str] | None, typer.Option(metavar="FIELD=COLUMN", help="Repeatable.")]
TypeOption = Annotated[
    DocumentType | None, typer.Option("--type", help="For rows that state no type.")
]
DateOrderOption = Annotated[RecordDateOrder | None, typer.Option(help="For dates like 03/04/26.")]
EncodingOption = Annotated[str | None, typer.Option(help="Of text files that are not Unicode.")]
DateOption = Annotated[
    str | None,
    typer.Option("--date", help="For undated records: YYYY-MM-DD, or the file's path or modified."),
]
SourceOption = Annotated[
    str | None, typer.Option(metavar="NAME", help="It remembers its mode and options.")
]


def create_import_options(
    file_format: FileFormat | None,
    columns: list[str] | None,
    default_type: DocumentType | None,
    date_order: RecordDateOrder | None,
    encoding: str | None,
    default_date: str | None,
) -> ImportOptions:
    return ImportOptions(
        file_format=file_format,
        column_map=parse_column_map(columns or []),
        default_type=default_type,
        date_order=date_order,
        encoding=encoding,
        default_date=default_date,
    )
