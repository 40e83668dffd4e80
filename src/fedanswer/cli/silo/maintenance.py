"""Look after the data directory."""

import os
import sys
from pathlib import Path
from typing import Annotated

import typer

from fedanswer.cli.silo.options import ConfigPath
from fedanswer.common.config import read_config
from fedanswer.member.silo.admin.client import SiloAdmin
from fedanswer.member.silo.admin.messages import MissingImport
from fedanswer.member.silo.backup import restore_backup
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.spreadsheets import escape_for_terminal


def back_up_silo(
    config: ConfigPath, output_directory: Annotated[Path, typer.Argument(help="New or empty.")]
) -> None:
    """Copy the documents, ledger and release log of a running silo. Keys are not copied."""
    SiloAdmin.from_config(config).write_backup(output_directory)
    print(f"Wrote {output_directory}. It holds your documents unencrypted.")


def restore_silo(config: ConfigPath, backup_directory: Path) -> None:
    """Restore a backup into a stopped silo. Later retractions and charges stay in force."""
    previous_directory = restore_backup(read_config(config, SiloConfig), backup_directory)
    print("Restored. Start the silo; `fedanswer silo status` names any later import.")
    if previous_directory:
        print(f"The previous documents are in {previous_directory}; delete it when you are done.")


def compact_documents(config: ConfigPath) -> None:
    """Remove the text of retracted and replaced documents from the disk now."""
    SiloAdmin.from_config(config).compact_documents()
    print("Compacted.")


def prepare_upgrade(
    config: ConfigPath,
    process_count: Annotated[
        int | None, typer.Option(min=1, max=256, help="Default: half of the CPUs.")
    ] = None,
) -> None:
    """Build this release's index while an earlier release still serves. Repeat it to catch up."""
    from fedanswer.member.silo import upgrade

    os.nice(5)  # The running silo's searches come first.
    process_count = process_count or max(len(os.sched_getaffinity(0)) // 2, 1)
    result = upgrade.prepare_upgrade(read_config(config, SiloConfig), process_count)
    print(f"Prepared. {result.analyzed_count:,} documents were analyzed.")
    for item in sorted(result.outdated_counts.items()):
        print(f"After the upgrade, import again: {MissingImport(*item)}")
    for source in result.unchecked_sources:
        message = "Not checked for markings, because its files are gone or need options"
        print(f"{message}: {escape_for_terminal(source)}", file=sys.stderr)


def accept_loss(
    config: ConfigPath,
    ledger: Annotated[
        bool,
        typer.Option("--ledger", help="Instead, accept that the stores lost records."),
    ] = False,
    outdated: Annotated[
        bool,
        typer.Option("--outdated", help="Instead, give up the documents that an upgrade outdated."),
    ] = False,
) -> None:
    """Serve without the missing imports that `status` names. They can still be imported later."""
    if outdated:
        document_count = SiloAdmin.from_config(config).accept_outdated_loss()
        print(f"Accepted. {document_count:,} outdated documents are now restricted.")
        return
    if ledger:
        is_paused = SiloAdmin.from_config(config).accept_ledger_loss()
        advice = (
            "The silo is paused. Repeat your retractions, revocations, blocks and vetoes, then run "
            "`fedanswer silo resume`."
        )
        print(f"Accepted. {advice if is_paused else 'The ledger is complete.'}")
        return
    lost_imports = SiloAdmin.from_config(config).accept_loss()
    print(
        "\n".join(f"Accepted the loss of {item}" for item in lost_imports) or "Nothing is missing."
    )
