"""Administer a running silo on the same machine."""

import asyncio
import os
from collections import deque
from collections.abc import (
    AsyncIterable,
    Callable,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, TypeVar, cast

import msgspec
from msgspec.structs import force_setattr

from fedanswer.common.config import read_config
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.protocol.credentials import MAX_REVOCATIONS_PER_MEMBER, Revocation
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.encoding import compute_digest, decode_message, encode_message
from fedanswer.common.protocol.grades import REFERENCE_BYTES
from fedanswer.common.protocol.policy import Measurement
from fedanswer.common.protocol.signatures import Signed
from fedanswer.common.protocol.sources import MAX_SOURCE_LENGTH, SourceMode, SourceSettings
from fedanswer.member.index.types import ImportCounts
from fedanswer.member.silo.admin import messages
from fedanswer.member.silo.admin.call import CallGroup, open_call
from fedanswer.member.silo.admin.control_changes import (
    edit_controls,
    notify_silo,
    resolve_directories,
)
from fedanswer.member.silo.admin.feed import Feed
from fedanswer.member.silo.admin.importing import (
    ImportProbe,
    Reporters,
    import_rows_of_files,
    run_import,
)
from fedanswer.member.silo.admin.messages import MissingImport, RetractionResult, SiloStatus
from fedanswer.member.silo.backup import identify_ancestor
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.controls import AWAIT_IMPORT, BLOCK_PREFIX, PAUSE
from fedanswer.member.silo.ledger.entries import LogAnchor
from fedanswer.member.silo.trust import TrustDirectory

if TYPE_CHECKING:
    from fedanswer.member.importers import ImportOptions, RejectedRow
    from fedanswer.member.importers.known_rows import KnownRows

T = TypeVar("T")
DocumentLike = Document | Mapping[str, Any]

DEFAULT_TIMEOUT_S = 60.0
PROGRAM_LABEL = "import_documents"
MAX_UNFED_DOCUMENTS = 100  # So few need no thread that sends them as a stream.
MAX_CONCURRENT_CALLS = 32
ORIGIN_LENGTH = 16
REMEMBERED_SETTINGS = SourceSettings()


def _convert_strings(name: str, values: Iterable[str], item_type: Any) -> list[str]:
    """Validate the argument `name`. A bare string is refused, not split into characters."""
    try:
        strings = values if isinstance(values, str) else list(values)
        return msgspec.msgpack.decode(encode_message(strings), type=list[item_type])
    except (msgspec.ValidationError, UnicodeError) as error:
        raise UsageError("invalid_argument", f"{name} is invalid: {error}") from None


def read_rows(
    paths: Sequence[str | Path], read_files: Callable[[Iterable[tuple[Path, Path]]], Iterable[T]]
) -> Iterator[T]:
    """Yield the rows of `paths`, with the `origin` of those of regular files."""
    from fedanswer.member.importers.files import list_files

    origin = ""

    def track_files() -> Iterator[tuple[Path, Path]]:
        nonlocal origin
        for root, path in list_files(paths):
            digest = compute_digest(os.fsencode(path.absolute())).hex()[:ORIGIN_LENGTH]
            origin = digest if path.is_file() else ""
            yield root, path

    for row in read_files(track_files()):
        if isinstance(row, Document):  # The reader has just created it.
            force_setattr(row, "origin", origin)
        yield row


def _decode_options(settings: SourceSettings) -> "ImportOptions":
    from fedanswer.member.importers import ImportOptions

    encoded = settings.reader_options
    return decode_message(encoded, ImportOptions) if encoded else ImportOptions()


class SiloAdmin:
    """The blocking client. Each call uses its own connection, so it is safe across threads.

    A call raises FedanswerError with the code `silo_not_running` if no silo listens, and with
    `unavailable` if the silo or the stores do not respond. Every call is safe to repeat.
    """

    def __init__(self, config: SiloConfig, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        self.config = config
        self.member = config.member
        self._timeout_s = timeout_s

    @classmethod
    def from_config(cls, path: str | Path, timeout_s: float = DEFAULT_TIMEOUT_S) -> Self:
        """`timeout_s` does not apply to imports, compaction and backups."""
        return cls(read_config(Path(path), SiloConfig), timeout_s)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        """No connection outlives its call, so there is nothing to close."""

    def get_status(self) -> SiloStatus:
        return self._send_command(messages.GetStatus(), SiloStatus)

    def get_usage(self) -> dict[str, int]:
        """Return the passages charged today (UTC), by MEMBER/INVESTIGATOR."""
        return self._send_command(messages.GetUsage(), dict[str, int])

    def get_lookup_usage(self) -> dict[str, int]:
        """Return the lookups of masked values charged today (UTC), by MEMBER/INVESTIGATOR."""
        return self._send_command(messages.GetUsage(is_of_lookups=True), dict[str, int])

    def get_metrics(self) -> str:
        """Return the metrics in the Prometheus text format."""
        return self._send_command(messages.GetMetrics(), str)

    def import_documents(
        self,
        documents: Iterable[DocumentLike],
        *,
        source: str | None = None,
        mode: SourceMode | None = None,
        max_deleted_percent: float | None = None,
        expected_interval_s: float | None = None,
        confirms_new_rows: bool = False,
        process_count: int | None = None,
        report_blocked: Callable[[str], object] = lambda document_id: None,
        report_withheld_parties: Callable[[str], object] = lambda document_id: None,
    ) -> ImportCounts:
        """Import `documents` into `source`, and return when they are durable and searchable.

        The source remembers `mode`, `max_deleted_percent` and `expected_interval_s`. Until it has
        one of them, other sources may take over its keys. An invalid or rejected document raises
        FedanswerError, and others may be imported. To resume after any failure, repeat the call:
        unchanged documents are not analyzed again. `report_blocked` receives the ID of each
        document that is skipped because it is retracted, and `report_withheld_parties` the ID of
        each one whose parties all occur in withheld text.
        """
        from fedanswer.member.importers import ImportOptions
        from fedanswer.member.importers.records import parse_records  # Other calls start faster so.

        settings = SourceSettings(
            mode=mode,
            max_deleted_percent=max_deleted_percent,
            expected_interval_s=expected_interval_s,
        )
        command = messages.StartImport(
            source or PROGRAM_LABEL, source, settings, confirms_new_rows, process_count
        )
        rejections: deque[RejectedRow] = deque(maxlen=1)
        reporters = Reporters(
            rejections.append, lambda notice: None, report_blocked, report_withheld_parties
        )
        is_stream = not isinstance(documents, Sequence)
        options = self.get_reader_options(source) if source else ImportOptions()
        rows = parse_records(documents, options)
        probe = documents.probe if isinstance(documents, Feed) else None
        counts = run_import(self.config, command, rows, reporters, is_stream, probe=probe)
        for row in rejections:
            message = f"rejected_count={counts.rejected_count} documents, such as: {row.cause}"
            raise messages.IncompleteImportError(row.code, message, counts)
        return counts

    def import_files(
        self,
        paths: Sequence[str | Path],
        options: "ImportOptions | None" = None,
        *,
        source: str | None = None,
        settings: SourceSettings = REMEMBERED_SETTINGS,
        confirms_new_rows: bool = False,
        report_rejection: Callable[["RejectedRow"], object],
        report_progress: Callable[[int], object] = lambda byte_count: None,
        process_count: int | None = None,
        report_blocked: Callable[[str], object] = lambda document_id: None,
        report_withheld_parties: Callable[[str], object] = lambda document_id: None,
        report_notice: Callable[["RejectedRow"], object] = lambda notice: None,
        is_dry_run: bool = False,
    ) -> ImportCounts:
        """Import the valid rows of files and directories, as `import_documents` does.

        A named `source` remembers `options` and `settings`. If `is_dry_run`, store nothing, but
        return, report and raise what the import would.
        """
        from fedanswer.member.importers import ImportOptions, RejectedRow
        from fedanswer.member.importers.files import (
            format_path,
            get_modification_time,
            list_files,
            read_files,
        )
        from fedanswer.member.importers.source import EMPTY_SNAPSHOT_CAUSE

        # A missing path changes no setting.
        empty_paths = [path for path in paths if not any(list_files([path]))]
        remembered = self._get_source_settings(source)
        options = _decode_options(remembered).override_with(options or ImportOptions())
        is_snapshot = (settings.mode or remembered.mode) == "snapshot"
        settings = msgspec.structs.replace(settings, reader_options=encode_message(options))
        is_stream = not all(Path(path).is_file() or Path(path).is_dir() for path in paths)
        label = ", ".join(str(Path(path).absolute()) for path in paths)
        if is_stream and source:  # All pipes have one path, which identifies no earlier import.
            label = source
        label = label.encode(errors="replace").decode()[:MAX_SOURCE_LENGTH]
        command = messages.StartImport(
            label, source, settings, confirms_new_rows, process_count, is_dry_run
        )
        if not is_stream:
            command = msgspec.structs.replace(command, exported_at_s=get_modification_time(paths))

        def read_all_rows(
            known_rows: "KnownRows | None", progress: Callable[[int], object], reporters: Reporters
        ) -> Iterator[Any]:
            arguments = progress, reporters.report_notice, (), self.find_known_ids, known_rows
            names = map(format_path, empty_paths if paths else [label]) if is_snapshot else ()
            yield from (RejectedRow(n, None, "empty_file", EMPTY_SNAPSHOT_CAUSE) for n in names)
            yield from read_rows(
                paths, lambda each: read_files(each, options, *arguments, is_snapshot, probe)
            )

        probe = ImportProbe()
        reporters = Reporters(
            report_rejection, report_notice, report_blocked, report_withheld_parties
        )
        if is_stream:
            rows = read_all_rows(None, report_progress, reporters)
            return run_import(self.config, command, rows, reporters, is_stream, probe=probe)
        return import_rows_of_files(self.config, command, read_all_rows, reporters, report_progress)

    def get_reader_options(self, source: str) -> "ImportOptions":
        """Return the options that `source` remembers, or the defaults."""
        return _decode_options(self._get_source_settings(source))

    def _get_source_settings(self, source: str | None) -> SourceSettings:
        if not source:
            return SourceSettings()
        return self._send_command(messages.GetSourceSettings(source), SourceSettings)

    def delete_documents(self, document_ids: Iterable[str]) -> list[str]:
        """Delete documents until an import restores them. Return the IDs never imported."""
        ids, size = self._parse_ids(document_ids), messages.MAX_REQUEST_IDS
        commands = (
            messages.Delete(ids[start : start + size]) for start in range(0, len(ids), size)
        )
        return [
            n for each in commands for n in self._send_command(each, list[str], has_timeout=False)
        ]

    def _parse_ids(self, document_ids: Iterable[str]) -> list[str]:
        """An import strips a key, but release 0.5.0 stored some with their padding."""
        ids = _convert_strings("document_ids", document_ids, messages.DocumentId)
        padded_ids = [name for name in ids if name != name.strip()]
        known_ids = set(self.find_known_ids(padded_ids) if padded_ids else ())
        return [name if name in known_ids else name.strip() or name for name in ids]

    def list_documents(self, source: str | None = None) -> Iterator[str]:
        """Yield the IDs of the stored documents of `source`, or of all sources, in no order."""
        with open_call(self.config, messages.ListDocuments(source), None) as call:
            while document_ids := call.receive_result(cast(Any, list[str] | None)):
                yield from document_ids

    def retract_documents(self, document_ids: Iterable[str]) -> RetractionResult:
        """Retract permanently. No query that starts after this returns cites these documents."""
        ids = self._parse_ids(document_ids)
        total = RetractionResult([], [])
        for start in range(0, len(ids), messages.MAX_REQUEST_IDS):
            command = messages.Retract(ids[start : start + messages.MAX_REQUEST_IDS])
            result = self._send_command(command, RetractionResult)
            total.unknown_ids.extend(result.unknown_ids)
            total.references.extend(result.references)
            force_setattr(total, "possible_copy_count", result.possible_copy_count)
        return total

    def resolve_references(self, references: Iterable[str]) -> list[str]:
        """Return the ID of each cited document, or raise FedanswerError with `not_found`."""
        strings = _convert_strings("references", references, str)
        document_ids = self.find_document_ids(strings)
        if None in document_ids:
            reference = strings[document_ids.index(None)]
            message = f"reference={reference!r} is not a document of member={self.member!r}"
            if len(reference) > 2 * REFERENCE_BYTES:
                message += ", or the release log of its query is no longer in data/releases/"
            raise FedanswerError("not_found", message)
        return cast(list[str], document_ids)

    def find_document_ids(self, references: list[str]) -> list[str | None]:
        """Return the ID of each cited document, or None for an unknown reference."""
        return self._send_command(messages.Resolve(references), list[str | None])

    def list_copy_references(self, document: str, references: list[str]) -> list[str]:
        """Return the references of the copies of the record with that ID or reference."""
        return self._send_command(messages.ListCopyReferences(document, references), list[str])

    def find_known_ids(self, document_ids: list[str], must_be_complete: bool = False) -> set[str]:
        """Return those of `document_ids` that were imported or retracted.

        If `must_be_complete`, raise `recovery_incomplete` while the silo cannot know that.
        """
        known_ids: set[str] = set()
        for start in range(0, len(document_ids), messages.MAX_REQUEST_IDS):
            command = messages.FindKnownIds(
                document_ids[start : start + messages.MAX_REQUEST_IDS], must_be_complete
            )
            known_ids.update(self._send_command(command, list[str]))
        return known_ids

    def accept_loss(self) -> list[MissingImport]:
        """Serve without the imports that the data directory lacks, and return them."""
        return self._send_command(messages.AcceptLoss(), list[MissingImport])

    def accept_outdated_loss(self) -> int:
        """Keep the outdated documents as restricted ones, and return their number."""
        return self._send_command(messages.AcceptOutdatedLoss(), int, has_timeout=False)

    def accept_ledger_loss(self) -> bool:
        """Accept that the stores lost records, and return whether the ledger stays incomplete.

        The silo is then paused, so that lost retractions can be repeated before it serves.
        """
        status = self.get_status()
        if is_incomplete := bool(status.ledger_error):
            self.set_paused(True)
            self._send_command(messages.AcceptLedgerLoss(), type(None))
        elif status.boot_counter is None:
            message = f"The silo has not read its ledger yet. It waits for {status.waiting_for}"
            raise FedanswerError("unavailable", message)
        self._open_trust_directory().accept_store_loss()
        return is_incomplete

    def get_log_anchors(self) -> list[LogAnchor]:
        """Return what each file of the release log must hold."""
        return self._send_command(messages.GetLogAnchors(), list[LogAnchor])

    def compact_documents(self) -> None:
        """Remove the text of retracted and replaced documents from the disk."""
        self._send_command(messages.Compact(), type(None), has_timeout=False)

    def write_backup(self, output_directory: str | Path) -> None:
        """Write a consistent copy of the data directory to the new `output_directory`."""
        path = Path(output_directory).absolute()
        command = messages.Backup(os.fsencode(path), identify_ancestor(path))
        self._send_command(command, type(None), has_timeout=False)

    def set_paused(self, is_paused: bool) -> None:
        """Stop or resume all releases. Answers list a paused silo as missed."""
        self._change_control(PAUSE, is_paused)

    def accept_empty_collection(self) -> None:
        """Let a new silo contribute without any document. A first import does the same."""
        self._change_control(AWAIT_IMPORT, False)

    def set_veto(self, measurement: str, is_vetoed: bool = True) -> None:
        """Refuse, or accept again, enclaves with `measurement`, whatever the policy approves."""
        [name] = _convert_strings("measurement", [measurement.lower()], Measurement)
        self._change_control(name, is_vetoed)

    def set_block(self, member: str, is_blocked: bool = True) -> None:
        """Stop, or resume, answering `member`. Its answers list this silo as `blocked`."""
        chain = self._open_trust_directory().read_chain(self.config.get_service_id())
        if is_blocked and (member not in chain.current.members_by_name or member == self.member):
            raise UsageError("unknown_silo", f"{member=} is not another member of the roster")
        self._change_control(BLOCK_PREFIX + member, is_blocked)

    def add_revocation(self, revocation: Signed) -> int:
        """Store a member-signed Revocation, and return how many aggregators confirmed it."""
        with edit_controls(config := resolve_directories(self.config)) as controls:
            subjects = {each.subject for each in controls.list_revocations().values()}
            subjects.add(decode_message(revocation.body, Revocation).subject)
            if sum(member == self.member for member, _ in subjects) > MAX_REVOCATIONS_PER_MEMBER:
                message = (
                    f"Nothing was revoked: this member has reached {MAX_REVOCATIONS_PER_MEMBER=}"
                )
                raise FedanswerError("invalid_request", message)
            controls.revocations.add(revocation)
            controls.discard_replaced_revocations()
        return notify_silo(config, self._timeout_s)

    def _change_control(self, name: str, is_set: bool) -> None:
        with edit_controls(config := resolve_directories(self.config)) as controls:
            controls.change_control(name, is_set)
        notify_silo(config, self._timeout_s)
        if not is_set and TrustDirectory(config.trust_directory).read_controls().is_set(name):
            message = f"The silo had a later {name!r} than this command saw. Repeat it to lift that"
            raise FedanswerError("unavailable", message)

    def _open_trust_directory(self) -> TrustDirectory:
        return TrustDirectory(resolve_directories(self.config).trust_directory)

    def _send_command(self, command: Any, result_type: type[T], has_timeout: bool = True) -> T:
        with open_call(self.config, command, self._timeout_s if has_timeout else None) as call:
            return call.receive_result(result_type)


class AsyncSiloAdmin:
    """The asyncio form of SiloAdmin, which documents the methods. Calls may be concurrent."""

    def __init__(self, admin: SiloAdmin) -> None:
        self.member = admin.member
        self._admin = admin
        self._executor = ThreadPoolExecutor(MAX_CONCURRENT_CALLS, "silo-admin")

    @classmethod
    def from_config(cls, path: str | Path, timeout_s: float = DEFAULT_TIMEOUT_S) -> Self:
        return cls(SiloAdmin.from_config(path, timeout_s))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)

    async def get_status(self) -> SiloStatus:
        return await self._run_call(self._admin.get_status)

    async def get_usage(self) -> dict[str, int]:
        return await self._run_call(self._admin.get_usage)

    async def get_lookup_usage(self) -> dict[str, int]:
        return await self._run_call(self._admin.get_lookup_usage)

    async def import_documents(
        self, documents: Iterable[DocumentLike] | AsyncIterable[DocumentLike], **options: Any
    ) -> ImportCounts:
        """`documents` is consumed on the event loop's thread."""
        if isinstance(documents, list | tuple) and len(documents) <= MAX_UNFED_DOCUMENTS:
            copies = [dict(each) if isinstance(each, Mapping) else each for each in documents]
            return await self._run_change(partial(self._admin.import_documents, copies, **options))
        feed = Feed(documents)
        try:
            return await self._run_change(partial(self._admin.import_documents, feed, **options))
        finally:
            feed.close()

    async def retract_documents(self, document_ids: Iterable[str]) -> RetractionResult:
        return await self._run_call(self._admin.retract_documents, document_ids)

    async def delete_documents(self, document_ids: Iterable[str]) -> list[str]:
        return await self._run_change(partial(self._admin.delete_documents, document_ids))

    async def list_documents(self, source: str | None = None) -> list[str]:
        return await self._run_call(lambda: list(self._admin.list_documents(source)))

    async def resolve_references(self, references: Iterable[str]) -> list[str]:
        return await self._run_call(self._admin.resolve_references, references)

    async def accept_loss(self) -> list[MissingImport]:
        return await self._run_call(self._admin.accept_loss)

    async def compact_documents(self) -> None:
        await self._run_call(self._admin.compact_documents)

    async def write_backup(self, output_directory: str | Path) -> None:
        await self._run_call(self._admin.write_backup, output_directory)

    async def set_paused(self, is_paused: bool) -> None:
        await self._run_call(self._admin.set_paused, is_paused)

    async def set_veto(self, measurement: str, is_vetoed: bool = True) -> None:
        await self._run_call(self._admin.set_veto, measurement, is_vetoed)

    async def set_block(self, member: str, is_blocked: bool = True) -> None:
        await self._run_call(self._admin.set_block, member, is_blocked)

    async def _run_change(self, function: Callable[[], T]) -> T:
        """A cancelled call must not commit after a later one."""
        group = CallGroup()
        try:
            return await self._run_call(group.run_function, function)
        finally:
            group.cancel_calls()

    async def _run_call(self, function: Callable[..., T], *arguments: object) -> T:
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._executor, function, *arguments)
