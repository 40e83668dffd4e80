"""Control and review what leaves the silo."""

import math
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import typer

from fedanswer.cli.silo.options import ConfigPath, JsonFlag
from fedanswer.cli.silo.output import open_output, print_json
from fedanswer.common.config import read_config
from fedanswer.member.silo.admin.client import SiloAdmin
from fedanswer.member.silo.admin.control_changes import resolve_directories
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.locks import is_silo_running
from fedanswer.member.spreadsheets import create_csv_writer, escape_for_terminal

Day = Annotated[datetime | None, typer.Option(formats=["%Y-%m-%d"], help="A UTC day, included.")]


def print_usage(
    config: ConfigPath,
    lookups: Annotated[
        bool, typer.Option("--lookups", help="Print lookups of masked values instead.")
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Print the passages charged to each investigator today (UTC)."""
    admin = SiloAdmin.from_config(config)
    usage = admin.get_lookup_usage() if lookups else admin.get_usage()
    if as_json:
        print_json(usage)
        return
    ranked = sorted(usage.items(), key=lambda item: -item[1])
    lines = [f"{count:>10,}  {escape_for_terminal(asker)}" for asker, count in ranked]
    print("\n".join(lines) or f"No {'lookups' if lookups else 'passages'} were charged today.")


def export_release_log(
    config: ConfigPath,
    output: Annotated[Path | None, typer.Option(help="A new file. Default: stdout.")] = None,
    file_format: Annotated[Literal["csv", "jsonl"], typer.Option("--format")] = "csv",
    since: Day = None,
    until: Day = None,
    document: Annotated[
        str | None,
        typer.Option("--document", "--reference", help="Only this document, by ID or reference."),
    ] = None,
    archive: Annotated[
        list[Path] | None,
        typer.Option(exists=True, file_okay=False, help="Holds archived log files. Repeatable."),
    ] = None,
) -> None:
    """Export who asked, when, why, and which documents were found. The silo may be stopped.

    Exits with 1 if a record of those days is missing or damaged, or the document is unknown.
    """
    from fedanswer.member.silo.admin.release_report import report_releases
    from fedanswer.member.silo.release.log import Release

    start_s = since.replace(tzinfo=UTC).timestamp() if since else -math.inf
    end_s = until.replace(tzinfo=UTC).timestamp() if until else math.inf
    end_s += timedelta(days=1).total_seconds()
    settings = resolve_directories(read_config(config, SiloConfig))
    releases = report_releases(settings, start_s, end_s, document, archive or ())
    with open_output(output) as file:
        if file_format == "jsonl":
            file.writelines(msgspec.json.encode(release).decode() + "\n" for release in releases)
            return
        write_row = create_csv_writer(file, Release.__struct_fields__)
        for release in releases:
            fields = msgspec.structs.astuple(release)
            write_row(" ".join(field) if isinstance(field, list) else field for field in fields)


def _report_change(config: Path, message: str) -> None:
    print(message)
    if not is_silo_running(resolve_directories(read_config(config, SiloConfig))):
        notice = "No silo runs here. Other machines learn of the change once this one has started."
        typer.echo(notice, err=True)


def pause_releases(config: ConfigPath) -> None:
    """Release nothing until `resume`, even after a restart. Answers list the silo as missed."""
    SiloAdmin.from_config(config).set_paused(True)
    _report_change(config, "Paused.")


def resume_releases(config: ConfigPath) -> None:
    """Undo `pause`."""
    SiloAdmin.from_config(config).set_paused(False)
    _report_change(config, "Resumed.")


def block_member(
    config: ConfigPath,
    member: str,
    remove: Annotated[bool, typer.Option("--remove", help="Answer the member again.")] = False,
) -> None:
    """Stop answering MEMBER's investigators, at once and without a vote."""
    SiloAdmin.from_config(config).set_block(member, not remove)
    _report_change(config, "Removed the block." if remove else "Blocked.")


def veto_measurement(
    config: ConfigPath,
    measurement: Annotated[str, typer.Argument(help="96 hexadecimal digits.")],
    remove: Annotated[bool, typer.Option("--remove", help="Withdraw the veto.")] = False,
) -> None:
    """Refuse enclaves that run MEASUREMENT, even if the policy approves it."""
    SiloAdmin.from_config(config).set_veto(measurement, not remove)
    _report_change(config, "Removed the veto." if remove else "Vetoed.")
