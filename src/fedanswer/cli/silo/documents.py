"""Retract documents, and resolve citations to them."""

import sys
from typing import Annotated

import typer

from fedanswer.cli.silo.options import ConfigPath, JsonFlag
from fedanswer.cli.silo.output import escape_for_terminal, print_json
from fedanswer.common.errors import UsageError
from fedanswer.member.silo.admin.client import SiloAdmin

MAX_PRINTED_IDS = 20


def retract_documents(
    config: ConfigPath,
    document_ids: Annotated[list[str] | None, typer.Argument(metavar="[DOCUMENT_ID]...")] = None,
    from_file: Annotated[
        typer.FileText | None,
        typer.Option(encoding="utf-8-sig", help="A UTF-8 file with one ID per line, or -."),
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Retract documents permanently. Exit code 0 is the acknowledgment."""
    if not document_ids and from_file is None:
        raise UsageError("invalid_argument", "Pass at least one DOCUMENT_ID, or --from-file")
    try:
        listed_ids = list(filter(None, map(str.strip, from_file or ())))
    except UnicodeDecodeError:
        raise UsageError("invalid_encoding", "--from-file is not valid UTF-8") from None
    unique_ids = dict.fromkeys([*(document_ids or ()), *listed_ids])
    result = SiloAdmin.from_config(config).retract_documents(unique_ids)
    if as_json:
        print_json(result)
        return
    unknown_count = len(result.unknown_ids)
    print(f"{len(unique_ids) - unknown_count:,} retracted, {unknown_count:,} unknown")
    for document_id in result.unknown_ids[:MAX_PRINTED_IDS]:
        print(f"{document_id!r} is unknown, and is now blocked from import.", file=sys.stderr)
    if unknown_count > MAX_PRINTED_IDS:
        print("More IDs are unknown; --json lists all of them.", file=sys.stderr)


def resolve_references(
    config: ConfigPath,
    references: Annotated[list[str], typer.Argument(metavar="REFERENCE...")],
    as_json: JsonFlag = False,
) -> None:
    """Print the document ID of each citation's reference, retracted or not."""
    document_ids = SiloAdmin.from_config(config).resolve_references(references)
    if as_json:
        print_json(document_ids)
    else:
        print("\n".join(map(escape_for_terminal, document_ids)))
