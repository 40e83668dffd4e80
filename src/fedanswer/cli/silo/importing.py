"""Import files into a running silo."""

import sys
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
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
from fedanswer.cli.silo.options import ConfigPath, JsonFlag
from fedanswer.cli.silo.output import open_output, print_json
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import DERIVED_ID_SUFFIX
from fedanswer.importers import (
    RejectedRow,
    get_total_bytes,
    read_documents,
)
from fedanswer.member.index.types import ImportCounts
from fedanswer.member.silo.admin.client import SiloAdmin
from fedanswer.member.spreadsheets import create_csv_writer

MAX_PRINTED_REJECTIONS = 20


def _print_rejection(message: str, rejection_count: int, overflow_message: str) -> None:
    if rejection_count <= MAX_PRINTED_REJECTIONS:
        print(message, file=sys.stderr)
    elif rejection_count == MAX_PRINTED_REJECTIONS + 1:
        print(f"{overflow_message}; --report FILE lists all of them.", file=sys.stderr)


class _RejectionReport:
    """Prints the first rejected rows, and writes all of them to an optional CSV file."""

    def __init__(self, resources: ExitStack, path: Path | None) -> None:
        self.row_count = 0
        self._notice_counts: Counter[str] = Counter()
        file = resources.enter_context(open_output(path)) if path else None
        self._write_row = create_csv_writer(file, RejectedRow.__struct_fields__) if file else None

    def add_row(self, row: RejectedRow) -> None:
        self.row_count += 1
        if self._write_row:
            self._write_row(msgspec.structs.astuple(row))
        _print_rejection(f"Rejected {row}", self.row_count, "More rows were rejected")

    def add_blocked_id(self, document_id: str) -> None:
        """Name a skipped document, since a mistyped retraction also blocks its ID."""
        message = f"id={document_id!r} was retracted or repeats a retracted record, and is skipped"
        if DERIVED_ID_SUFFIX.search(document_id):
            message += "; if it is another record, import it with an ID of your own"
        self._add_notice("retracted", message, "More IDs were retracted")

    def add_withheld_party_id(self, document_id: str) -> None:
        message = (
            f"id={document_id!r} names its parties only in withheld text, so they cannot be found; "
            "supply them with --column name=COLUMN or in its title"
        )
        self._add_notice("withheld_parties", message, "More records have only withheld parties")

    def add_file_notice(self, notice: RejectedRow) -> None:
        self._add_notice(notice.code, str(notice), f"More files have the notice {notice.code}")

    def _add_notice(self, code: str, message: str, overflow_message: str) -> None:
        self._notice_counts[code] += 1
        if self._write_row:
            self._write_row(("", None, code, message))
        _print_rejection(message, self._notice_counts[code], overflow_message)


@contextmanager
def _show_progress(total_bytes: int | None) -> Iterator[Callable[[int], object]]:
    if not sys.stderr.isatty():
        yield lambda byte_count: None
        return
    from rich.console import Console
    from rich.progress import Progress, TransferSpeedColumn

    columns = (*Progress.get_default_columns(), TransferSpeedColumn())
    with Progress(*columns, console=Console(stderr=True), transient=True) as progress:
        yield partial(progress.advance, progress.add_task("Importing", total=total_bytes))


def _format_counts(counts: dict[str, int]) -> str:
    return ", ".join(f"{count:,} {key.removesuffix('_count')}" for key, count in counts.items())


def _predict_counts(
    admin: SiloAdmin, run_import: Callable[..., ImportCounts]
) -> ImportCounts | None:
    """Return None, before any file is read, if the silo cannot be asked."""
    try:
        cause = "" if admin.get_status().boot_counter else "The silo waits for its ledger"
    except (FedanswerError, OSError) as error:
        cause = str(error)
    if not cause:
        return run_import(is_dry_run=True)
    print(f"The records are not compared with the stored ones. {cause}", file=sys.stderr)
    return None


def import_files(
    config: ConfigPath,
    files: FilesArgument,
    file_format: FormatOption = None,
    column: ColumnOption = None,
    default_type: TypeOption = None,
    date_order: DateOrderOption = None,
    encoding: EncodingOption = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Report, but store nothing.")] = False,
    report: Annotated[Path | None, typer.Option(help="A new CSV file of rejected rows.")] = None,
    process_count: Annotated[
        int | None, typer.Option(min=1, max=256, help="Default: import_process_count.")
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Insert or replace documents by ID, and return when they are searchable.

    Valid rows are imported even if others are rejected, and the exit code is then 1. To resume an
    interrupted import, repeat the command.
    """
    admin = SiloAdmin.from_config(config)
    options = create_import_options(file_format, column, default_type, date_order, encoding)
    with _show_progress(get_total_bytes(files)) as report_progress, ExitStack() as resources:
        rejections = _RejectionReport(resources, report)
        run_import = partial(
            admin.import_files,
            files,
            options,
            report_rejection=rejections.add_row,
            report_progress=report_progress,
            process_count=process_count,
            report_blocked=rejections.add_blocked_id,
            report_withheld_parties=rejections.add_withheld_party_id,
            report_notice=rejections.add_file_notice,
        )
        if not dry_run:
            counts = run_import()._asdict()
        elif prediction := _predict_counts(admin, run_import):
            print(f"The import would give: {_format_counts(prediction._asdict())}", file=sys.stderr)
            counts = {"valid_count": sum(prediction)}
        else:
            counts = {"valid_count": 0}
            for row in read_documents(files, options, report_progress, rejections.add_file_notice):
                if isinstance(row, RejectedRow):
                    rejections.add_row(row)
                else:
                    counts["valid_count"] += 1
    counts["rejected_count"] = rejections.row_count
    if as_json:
        print_json(counts)
    else:
        print(_format_counts(counts))
    raise typer.Exit(1 if rejections.row_count else 0)
