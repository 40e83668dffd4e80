"""`fedanswer silo`. Commands import their heavy dependencies only when they run."""

from collections.abc import Callable

from fedanswer.cli.application import create_app
from fedanswer.cli.silo import (
    credentials,
    diagnostics,
    documents,
    importing,
    lifecycle,
    maintenance,
    preview,
    releases,
)

app = create_app("Run and administer a member's silo.")

_COMMANDS: dict[str, Callable[..., None]] = {
    "init": lifecycle.initialize_member,
    "join": lifecycle.join_consortium,
    "renew": lifecycle.renew_registration,
    "rotate-key": lifecycle.rotate_key,
    "run": lifecycle.run_in_foreground,
    "standby-status": lifecycle.print_standby_status,
    "switch-over": lifecycle.switch_to_standby,
    "status": diagnostics.print_status,
    "doctor": diagnostics.diagnose_silo,
    "metrics": diagnostics.print_metrics,
    "import": importing.import_files,
    "preview": preview.preview_files,
    "list": documents.list_documents,
    "delete": documents.delete_documents,
    "retract": documents.retract_documents,
    "resolve": documents.resolve_references,
    "usage": releases.print_usage,
    "export-log": releases.export_release_log,
    "pause": releases.pause_releases,
    "resume": releases.resume_releases,
    "block": releases.block_member,
    "veto": releases.veto_measurement,
    "inspect-attestation": diagnostics.inspect_attestation,
    "issue": credentials.issue_credential,
    "revoke": credentials.revoke_credential,
    "backup": maintenance.back_up_silo,
    "restore": maintenance.restore_silo,
    "compact": maintenance.compact_documents,
    "prepare-upgrade": maintenance.prepare_upgrade,
    "accept-loss": maintenance.accept_loss,
}
for _name, _function in _COMMANDS.items():
    app.command(_name)(_function)
