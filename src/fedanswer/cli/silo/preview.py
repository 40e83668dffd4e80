"""Show documents as other members could see them."""

import json
import sys
from functools import partial
from itertools import groupby
from typing import TYPE_CHECKING, Annotated, NamedTuple

import typer

from fedanswer.cli.silo.file_options import (
    ColumnOption,
    DateOption,
    DateOrderOption,
    EncodingOption,
    FilesArgument,
    FormatOption,
    SourceOption,
    TypeOption,
    create_import_options,
)
from fedanswer.cli.silo.options import ConfigPath
from fedanswer.common.config import read_config
from fedanswer.common.protocol.document import Document
from fedanswer.member.silo.admin.client import SiloAdmin
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.spreadsheets import escape_for_terminal

if TYPE_CHECKING:
    from fedanswer.member.disclosure import Disclosed

_QUOTED, _UNQUOTED, _IF_MATCHED = "|~?"
_Line = tuple[str, str]  # One of those prefixes, and the text.
_HEADINGS = {
    "excerpt": "searchable and quotable",
    "match_only": "searchable, never quoted",
    "exclude": "not searched, because its type is excluded",
}


class _Preview(NamedTuple):
    id: str
    mode: str
    text: str
    unquoted_text: str
    rules: list[dict[str, str]]


def preview_files(
    config: ConfigPath,
    files: FilesArgument,
    source: SourceOption = None,
    file_format: FormatOption = None,
    column: ColumnOption = None,
    default_type: TypeOption = None,
    date_order: DateOrderOption = None,
    encoding: EncodingOption = None,
    default_date: DateOption = None,
    show_removed: Annotated[
        bool, typer.Option("--show-removed", help="Also print the text that each rule removed.")
    ] = False,
    as_json: Annotated[
        bool, typer.Option("--json", help="Print one JSON line a document.")
    ] = False,
) -> None:
    """Print each document as other members could see it, and each rule that applied.

    A line after `~` is never quoted, and a column after `?` is quoted only if it matched.
    Nothing is imported, and the silo need run only for --source. The exit code is 1 if a row is
    rejected.
    """
    from fedanswer.member.disclosure import disclose_document
    from fedanswer.member.importers import RejectedRow, read_documents

    settings = read_config(config, SiloConfig).disclosure
    mode, rules, excluded_types = settings.mode, settings.rules, settings.excluded_types

    def create_preview(document: Document) -> tuple[_Preview, list[_Line]]:
        if document.type in excluded_types:
            return _Preview(document.id, "exclude", "", "", []), []
        disclosed = disclose_document(document, rules)
        applied = [
            {"action": "withheld" if each.is_withheld else "masked", "rule": each.rule}
            | ({"removed": each.text} if show_removed else {})
            for each in disclosed.redactions
        ]
        unquoted_rules = dict.fromkeys(span.rule for span in disclosed.unquoted_spans)
        applied += [{"action": "unquoted", "rule": rule} for rule in unquoted_rules]
        lines = _list_lines(disclosed)
        text = "\n".join(line for prefix, line in lines if prefix != _UNQUOTED)
        unquoted_text = "\n".join(line for prefix, line in lines if prefix == _UNQUOTED)
        return _Preview(document.id, mode, text, unquoted_text, applied), lines

    options = create_import_options(
        file_format, column, default_type, date_order, encoding, default_date
    )
    if source is not None:
        options = SiloAdmin.from_config(config).get_reader_options(source).override_with(options)
    exit_code = 0
    for row in read_documents(files, options, report_notice=partial(print, file=sys.stderr)):
        if isinstance(row, RejectedRow):
            print(f"Rejected {row}", file=sys.stderr)
            exit_code = 1
        elif as_json:
            print(json.dumps(create_preview(row)[0]._asdict()))
        else:
            print(_format_preview(*create_preview(row)))
    raise typer.Exit(exit_code)


def _list_lines(disclosed: "Disclosed") -> list[_Line]:
    prefixes = {each.start: _IF_MATCHED for each in disclosed.field_spans if not each.is_quotable}
    prefixes |= {each.start: _UNQUOTED for each in disclosed.unquoted_spans}
    lines = []
    for prefix, run in groupby(disclosed.sentence_spans, lambda s: prefixes.get(s[0], _QUOTED)):
        spans = list(run)
        lines += [(prefix, line) for line in disclosed.text[spans[0][0] : spans[-1][1]].split("\n")]
    return lines


def _format_preview(preview: _Preview, text_lines: list[_Line]) -> str:
    is_empty = not text_lines and preview.mode != "exclude"
    lines = [f"{preview.id}: {'nothing is searchable' if is_empty else _HEADINGS[preview.mode]}"]
    lines += [f"  {prefix} {line}" for prefix, line in text_lines]
    lines += [f"  {': '.join(rule.values())}" for rule in preview.rules]
    return "\n".join(map(escape_for_terminal, lines))
