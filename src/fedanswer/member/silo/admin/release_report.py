"""Read the release log for a report, verified against the ledger. The silo may be stopped."""

import math
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.errors import FedanswerError
from fedanswer.member.silo.admin.client import SiloAdmin
from fedanswer.member.silo.admin.fence_check import is_latest_copy
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.ledger.entries import LogAnchor
from fedanswer.member.silo.ledger.files import create_codec, read_local_ledger
from fedanswer.member.silo.release.finding_references import resolve_finding_references
from fedanswer.member.silo.release.log import Release, read_releases
from fedanswer.member.silo.standby.copy_directory import CopyDirectory
from fedanswer.member.storage.references import create_reference_function


def _read_anchors(config: SiloConfig) -> tuple[list[LogAnchor], str]:
    """Ask the silo, or else read the local ledger. Also return why anchors may be missing."""
    with suppress(FedanswerError):
        return SiloAdmin(config).get_log_anchors(), ""
    codec = create_codec(PrivateKeys.read(config.key_file))
    state, is_complete = read_local_ledger(config.ledger_directory, config.trust_directory, codec)
    anchors = state.get_entries(LogAnchor)
    if not is_complete:
        return anchors, "The local ledger is incomplete, so rows may be missing. Start the silo"
    try:
        if is_latest_copy(config):
            return anchors, ""
    except FedanswerError as error:
        return anchors, f"The stores cannot confirm that no standby has released since: {error}"
    return (
        anchors,
        "The silo has run since this copy was written, so rows may be missing. "
        "Export the log on the machine where it ran last, or start it here",
    )


def _require_known_document(
    config: SiloConfig, copy: CopyDirectory, document: str, references: set[str]
) -> None:
    """An empty report must mean that nobody received the document, and not a mistyped name."""
    try:
        if any(SiloAdmin(config).find_document_ids(list(references))):
            return
        cause = f"is neither a document ID nor a reference of member={config.member!r}"
    except FedanswerError:
        releases = read_releases(config.release_log_directory, -math.inf, math.inf, copy=copy)
        if any(references.intersection(release.findings + release.skipped) for release in releases):
            return
        cause = "is in no release. Start the silo to learn whether that document exists"
    raise FedanswerError("not_found", f"{document!r} {cause}")


def report_releases(
    config: SiloConfig,
    start_s: float,
    end_s: float,
    document: str | None = None,
    archive_directories: Sequence[Path] = (),
) -> Iterator[Release]:
    """Yield the releases in the half-open interval, then raise if the report may be incomplete.

    `document`, an ID or a reference, selects the releases of that document.
    """
    keys, directory = PrivateKeys.read(config.key_file), config.release_log_directory
    copy = CopyDirectory(config.get_release_copy_directory(), keys, archive_directories)
    references = set()
    if document is not None:
        key = keys.derive_data_key("reference")
        document = document.encode(errors="replace").decode()
        references = {document.lower(), create_reference_function(key)(document).hex()}
        references = set(resolve_finding_references(directory, list(references), copy))
    (anchors, doubt), is_empty = _read_anchors(config), True
    for release in read_releases(directory, start_s, end_s, anchors, archive_directories, copy):
        if document is None or references.intersection(release.findings + release.skipped):
            is_empty = False
            yield release
    if doubt:
        raise FedanswerError("unverified_release_log", doubt)
    if is_empty and document is not None:
        _require_known_document(config, copy, document, references)
