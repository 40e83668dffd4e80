"""Show documents as other members could see them."""

import json
import sys
from pathlib import Path
from typing import Annotated, NamedTuple

import typer

from fedanswer.cli.silo.options import ConfigPath
from fedanswer.common.config import read_config
from fedanswer.common.protocol.document import Document, DocumentType
from fedanswer.importers import (
    DateOrder,
    FileFormat,
    ImportOptions,
    RejectedRow,
    parse_column_map,
    read_documents,
)
from fedanswer.member.silo.config import SiloConfig

_HEADINGS = {
    "excerpt": "searchable and quotable",
    "match_only": "searchable, never quoted",
    "exclude": "not searched, because its type is excluded",
}


class _Preview(NamedTuple):
    id: str
    mode: str
    text: str
    rules: list[dict[str, str]]


def preview_files(
    config: ConfigPath,
    files: Annotated[list[Path], typer.Argument(help="Files, directories, or - for stdin.")],
    file_format: Annotated[
        FileFormat | None, typer.Option("--format", help="Default: by file name suffix.")
    ] = None,
    column: Annotated[
        list[str] | None, typer.Option(metavar="FIELD=COLUMN", help="Repeatable.")
    ] = None,
    default_type: Annotated[
        DocumentType | None, typer.Option("--type", help="For rows that state no type.")
    ] = None,
    date_order: Annotated[DateOrder | None, typer.Option(help="For dates like 03/04/26.")] = None,
    encoding: Annotated[str, typer.Option(help="Of text files.")] = "utf-8-sig",
    show_removed: Annotated[
        bool, typer.Option("--show-removed", help="Also print the text that each rule removed.")
    ] = False,
    as_json: Annotated[
        bool, typer.Option("--json", help="Print one JSON line a document.")
    ] = False,
) -> None:
    """Print each document as other members could see it, and each rule that applied.

    Nothing is imported, and the silo need not run. The exit code is 1 if a row is rejected.
    """
    from fedanswer.member.disclosure import disclose_document

    settings = read_config(config, SiloConfig).disclosure
    mode, rules, excluded_types = settings.mode, settings.rules, settings.excluded_types

    def create_preview(document: Document) -> _Preview:
        if document.type in excluded_types:
            return _Preview(document.id, "exclude", "", [])
        disclosed = disclose_document(document, rules)
        applied = [
            {"action": "withheld" if each.is_withheld else "masked", "rule": each.rule}
            | ({"removed": each.text} if show_removed else {})
            for each in disclosed.redactions
        ]
        return _Preview(document.id, mode, disclosed.text, applied)

    options = ImportOptions(
        file_format=file_format,
        column_map=parse_column_map(column or []),
        default_type=default_type,
        date_order=date_order,
        encoding=encoding,
    )
    exit_code = 0
    for row in read_documents(files, options):
        if isinstance(row, RejectedRow):
            print(f"Rejected {row}", file=sys.stderr)
            exit_code = 1
        elif as_json:
            print(json.dumps(create_preview(row)._asdict()))
        else:
            print(_format_preview(create_preview(row)))
    raise typer.Exit(exit_code)


def _format_preview(preview: _Preview) -> str:
    is_empty = not preview.text and preview.mode != "exclude"
    lines = [f"{preview.id}: {'nothing is searchable' if is_empty else _HEADINGS[preview.mode]}"]
    lines += [f"  | {line}" for line in preview.text.splitlines()]
    lines += [f"  {': '.join(rule.values())}" for rule in preview.rules]
    # A control character in a document must not act on the terminal.
    return "\n".join(line if line.isprintable() else repr(line)[1:-1] for line in lines)
