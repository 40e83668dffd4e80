"""Retract documents, and resolve citations to them."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from fedanswer.cli.silo.options import ConfigPath, JsonFlag
from fedanswer.cli.silo.output import print_json
from fedanswer.common.errors import UsageError
from fedanswer.member.silo.admin.client import SiloAdmin
from fedanswer.member.spreadsheets import escape_for_terminal

MAX_PRINTED_IDS = 20


def retract_documents(
    config: ConfigPath,
    document_ids: Annotated[list[str] | None, typer.Argument(metavar="[DOCUMENT_ID]...")] = None,
    from_file: Annotated[
        Path | None, typer.Option(help="IDs as lines, a table or a JSON array; or - for stdin.")
    ] = None,
    allow_unknown: Annotated[
        bool, typer.Option("--allow-unknown", help="Succeed even if an ID is not stored.")
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Retract documents permanently. Exit code 0 is the acknowledgment.

    An unknown ID gives exit code 1, and is blocked from import. The others are retracted.
    """
    if not document_ids and from_file is None:
        raise UsageError("invalid_argument", "Pass at least one DOCUMENT_ID, or --from-file")
    admin = SiloAdmin.from_config(config)
    listed_ids = _read_listed_ids(admin, from_file) if from_file else []
    unique_ids = dict.fromkeys([*(document_ids or ()), *listed_ids])
    result = admin.retract_documents(unique_ids)
    unknown_count = len(result.unknown_ids)
    if as_json:
        print_json(result)
    else:
        print(f"{len(unique_ids) - unknown_count:,} retracted, {unknown_count:,} unknown")
        for document_id in result.unknown_ids[:MAX_PRINTED_IDS]:
            print(f"{document_id!a} is unknown, and is now blocked from import.", file=sys.stderr)
        if unknown_count > MAX_PRINTED_IDS:
            print("More IDs are unknown; --json lists all of them.", file=sys.stderr)
    raise typer.Exit(1 if unknown_count and not allow_unknown else 0)


def _read_listed_ids(admin: SiloAdmin, path: Path) -> list[str]:
    # Other commands start faster without these.
    from fedanswer.importers.columns import find_layout
    from fedanswer.importers.id_lists import read_id_list

    unknown_texts: set[str] = set()

    def find_known_ids(texts: list[str]) -> set[str]:
        known_ids = admin.find_known_ids(texts)
        unknown_texts.update(text for text in texts if text not in known_ids)
        return known_ids

    ids = read_id_list(path, find_known_ids)
    # The list was read as if these were no IDs, which a recovering silo may not know.
    omitted = unknown_texts.difference(ids)
    if text := next((each for each in omitted if "id" not in find_layout([each], ()).indexes), ""):
        admin.find_known_ids([text], must_be_complete=True)
    return ids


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
