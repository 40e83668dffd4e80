"""Show documents as other members could see them."""

import json
import sys
from functools import partial
from typing import Annotated, NamedTuple

import typer

from fedanswer.cli.silo.file_options import (
    ColumnOption,
    DateOrderOption,
    EncodingOption,
    FilesArgument,
    FormatOption,
    TypeOption,
    create_import_options,
)
from fedanswer.cli.silo.options import ConfigPath
from fedanswer.common.config import read_config
from fedanswer.common.protocol.document import Document
from fedanswer.importers import (
    RejectedRow,
    read_documents,
)
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.spreadsheets import escape_for_terminal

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
    files: FilesArgument,
    file_format: FormatOption = None,
    column: ColumnOption = None,
    default_type: TypeOption = None,
    date_order: DateOrderOption = None,
    encoding: EncodingOption = None,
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

    options = create_import_options(file_format, column, default_type, date_order, encoding)
    exit_code = 0
    for row in read_documents(files, options, report_notice=partial(print, file=sys.stderr)):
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
    return "\n".join(map(escape_for_terminal, lines))
