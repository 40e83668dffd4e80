"""Show what the silo is doing, what is wrong with it, and whom it trusts."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fedanswer.cli.silo.options import ConfigPath, JsonFlag
from fedanswer.cli.silo.output import print_json
from fedanswer.common.config import read_config
from fedanswer.member.silo.admin.client import SiloAdmin
from fedanswer.member.silo.admin.control_changes import resolve_directories
from fedanswer.member.silo.admin.messages import POSSIBLE_COPY_ADVICE, SourceStatus
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.spreadsheets import escape_for_terminal


def _print_fields(fields: dict[str, object]) -> None:
    for name, value in fields.items():
        if value not in ("", None):
            print(escape_for_terminal(f"  {name.replace('_', ' '):<28} {value}"))


def _describe_source(source: SourceStatus) -> str:
    updated_at = datetime.fromtimestamp(source.updated_at_s, UTC)
    details = (
        f"{source.document_count:,} documents",
        source.mode,
        source.updated_at_s and f"updated {updated_at:%Y-%m-%d %H:%M} UTC",
        source.is_overdue and "overdue",
        source.withheld_count and f"{source.withheld_count:,} new rows need --confirm-new-rows",
    )
    return ", ".join(str(item) for item in details if item)


def print_status(config: ConfigPath, as_json: JsonFlag = False) -> None:
    """Print the state of a running silo, and what it waits for."""
    status = SiloAdmin.from_config(config).get_status()
    if as_json:
        print_json(status)
        return
    print(f"{status.member}: {status.state}")
    _print_fields(
        {
            "waiting for": status.waiting_for,
            "last batch failed": status.batch_error,
            "desk": status.desk_problem,
            "documents": f"{status.document_count:,} ({status.disk_bytes / 2**20:,.1f} MiB)",
            **{f"source {item.name}": _describe_source(item) for item in status.sources},
            "retracted": f"{status.retracted_count:,}",
            "daily limit": f"{status.daily_limit:,} passages per investigator",
            "policy version": status.policy_version,
            "registered until": datetime.fromtimestamp(status.registered_until_s, UTC).date(),
            "vetoed": ", ".join(status.vetoed_measurements),
            **{f"{link.role} {link.address}": link.error or "verified" for link in status.links},
        }
    )
    if status.outdated_count:
        print(f"{status.outdated_count:,} documents are not searched until you import these again:")
        print("\n".join(f"  {item}" for item in sorted(map(str, status.outdated_imports))))
    if status.possible_copy_count:
        print(f"{status.possible_copy_count:,} rows are not searched. {POSSIBLE_COPY_ADVICE}:")
        print("\n".join(f"  {name!a}" for name in status.possible_copy_ids))


def print_metrics(config: ConfigPath) -> None:
    """Print the Prometheus metrics, for a host that may not listen on a port."""
    print(SiloAdmin.from_config(config).get_metrics(), end="")


def diagnose_silo(config: ConfigPath, as_json: JsonFlag = False) -> None:
    """Name what is wrong and how to fix it. Exits with 1 if anything is."""
    from fedanswer.member.silo.admin.doctor import run_checks

    findings = list(run_checks(resolve_directories(read_config(config, SiloConfig))))
    if as_json:
        print_json(findings)
    else:
        for finding in findings:
            verdict = "FAIL" if finding.problem else "WARN" if finding.warning else "ok"
            print(f"{verdict:<5}{finding.check}")
            _print_fields({"problem": finding.problem or finding.warning, "fix": finding.fix})
    raise typer.Exit(int(any(finding.problem for finding in findings)))


def inspect_attestation(
    config: ConfigPath,
    evidence_file: Annotated[
        Path | None, typer.Argument(help="An attestation document. Default: every live enclave's.")
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Verify and explain attestation evidence. Exits with 1 if this silo would refuse any."""
    from fedanswer.member.silo.admin.inspection import inspect_enclaves

    reports = inspect_enclaves(resolve_directories(read_config(config, SiloConfig)), evidence_file)
    if as_json:
        print_json(reports)
    else:
        for report in reports:
            fields = msgspec.structs.asdict(report)
            verdict = "REFUSED" if report.refusal else "accepted"
            print(escape_for_terminal(f"{fields.pop('source')}: {verdict}"))
            _print_fields(fields)
    raise typer.Exit(int(any(report.refusal for report in reports)))
