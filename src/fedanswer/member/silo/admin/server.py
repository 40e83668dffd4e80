"""The silo's side of the administration API. Each request runs on its own thread."""

import asyncio
import os
import secrets
import socket
import threading
import time
from collections.abc import Coroutine, Iterator
from concurrent.futures import Future
from contextlib import AbstractAsyncContextManager, contextmanager, suppress
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any, TypeVar, cast

from fedanswer.common.config import PRIVATE_MODE
from fedanswer.common.directories import shorten_socket_path
from fedanswer.common.errors import FedanswerError, RefusalError
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.marking_causes import limit_shown_causes
from fedanswer.common.protocol.sources import SourceSettings
from fedanswer.member.ingest.commands import delete_documents, list_document_ids
from fedanswer.member.ingest.session import ImportSession
from fedanswer.member.silo.admin import messages
from fedanswer.member.silo.admin.authentication import authenticate_client
from fedanswer.member.silo.admin.import_order import ImportOrder, check_connection
from fedanswer.member.silo.admin.status import find_blocker, get_status
from fedanswer.member.silo.admin.threaded_server import THREAD_COUNT, serve_connections
from fedanswer.member.silo.admin.transport import receive_frame, receive_frames, send_frame
from fedanswer.member.silo.backup import check_output_directory, write_backup
from fedanswer.member.silo.controls import AWAIT_IMPORT
from fedanswer.member.silo.desk.records import resolve_references
from fedanswer.member.silo.ledger.durable import APPEND_TIMEOUT_S
from fedanswer.member.silo.service import Silo
from fedanswer.member.storage.identity_keys import get_own_id
from fedanswer.member.storage.importing import decode_documents
from fedanswer.member.storage.retraction_items import find_records, list_copy_references

T = TypeVar("T")

MAX_DEFAULT_PROCESS_COUNT = 12  # One client cannot parse documents faster than they analyze.
MAX_LONG_REQUESTS = THREAD_COUNT * 3 // 4  # The other threads stay free for retractions.
LISTEN_BACKLOG = 4096  # socket.SOMAXCONN is 128 if Python was built against an old glibc.
LIST_TIMEOUT_S = 3600.0  # A client may pass the IDs to a slow consumer.

_UNKNOWN_IDS_MESSAGE = (
    "Nothing was retracted. The list has cells that may be IDs or other text, and the silo does "
    "not know its IDs until it has the imports that `fedanswer silo status` names. List one ID per "
    "line and nothing else, or pass the IDs as arguments"
)


def serve_admin(silo: Silo) -> AbstractAsyncContextManager[None]:
    """Listen on `admin_socket`. The newest process takes the path over, and none removes it."""
    loop = asyncio.get_running_loop()
    path = silo.config.admin_socket
    temporary_path = path.with_name(f".{secrets.token_hex(8)}.sock")
    listener = socket.socket(socket.AF_UNIX)
    with shorten_socket_path(temporary_path) as address:
        listener.bind(address)
    temporary_path.chmod(PRIVATE_MODE)
    listener.listen(LISTEN_BACKLOG)
    temporary_path.replace(path)
    long_requests, order = threading.Semaphore(MAX_LONG_REQUESTS), ImportOrder()
    return serve_connections(
        listener,
        lambda peer: authenticate_client(peer, silo.identity.keys),
        lambda peer, _: _RequestHandler(silo, loop, peer, long_requests, order).handle_request(),
    )


class _RequestHandler:
    def __init__(
        self,
        silo: Silo,
        loop: asyncio.AbstractEventLoop,
        connection: socket.socket,
        long_requests: threading.Semaphore,
        import_order: ImportOrder,
    ) -> None:
        self._silo = silo
        self._loop = loop
        self._connection = connection
        self._long_requests = long_requests
        self._import_order = import_order
        self._append: Future[None] | None = None
        self._has_results = False
        self._skipped_rows = b"", 0
        self._rejected_count: int | None = None  # Until an import's client has sent all its rows.

    def handle_request(self) -> None:
        try:
            request = decode_message(receive_frame(self._connection), messages.Request)
            self._send_result(self._execute_command(request.command))
        except FedanswerError as error:
            if error.code == "storage_failed" and self._silo.replicator:
                is_own_disk = not isinstance(request.command, messages.Backup)
                self._silo.replicator.has_storage_failed |= is_own_disk
            send_frame(self._connection, messages.Response(b"", error.code, error.message))
        except OSError as error:
            send_frame(self._connection, messages.Response(b"", "io_error", str(error)))

    def _send_result(self, result: object) -> None:
        send_frame(self._connection, messages.Response(encode_message(result)))

    def _run_on_loop(self, coroutine: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    @contextmanager
    def _admit_long_request(self) -> Iterator[None]:
        if not self._long_requests.acquire(blocking=False):
            message = f"Concurrent imports, compactions and backups exceed {MAX_LONG_REQUESTS=}"
            raise RefusalError("overloaded", message)
        try:
            yield
        finally:
            self._long_requests.release()

    def _execute_command(self, command: messages.Command) -> object:
        silo, collection = self._silo, self._silo.collection
        match command:
            case messages.GetStatus():
                return self._run_on_loop(get_status(silo))
            case messages.GetUsage(is_of_lookups=is_of_lookups):
                self._run_on_loop(self._wait_for_recovery())
                quota = silo.releaser.quota
                return (quota.get_lookup_usage if is_of_lookups else quota.get_usage)(time.time())
            case messages.GetMetrics():
                from fedanswer.member.silo.admin.monitoring import (
                    format_metrics,  # Loads prometheus_client.
                )

                return self._run_on_loop(format_metrics(silo))
            case messages.GetDirectories():
                directories = silo.config.trust_directory, silo.config.data_directory
                return [os.fsencode(directory.absolute()) for directory in directories]
            case messages.GetLogAnchors():
                self._run_on_loop(self._wait_for_recovery())
                return self._run_on_loop(silo.read_log_anchors())
            case messages.Retract(document_ids):
                silo.imports.admits_retractions.wait()
                is_recovering = silo.imports.recovery is not None
                expected_ids = silo.imports.find_expected_ids(document_ids) if is_recovering else ()
                unknown_ids = self._run_on_loop(silo.retract_documents(document_ids))
                unknown_ids = [item for item in unknown_ids if item not in expected_ids]
                references = [collection.get_reference(item).hex() for item in document_ids]
                copy_count = len(silo.imports.possible_copies.stored_ids)
                return messages.RetractionResult(unknown_ids, references, copy_count)
            case messages.Resolve(references):
                return resolve_references(collection, silo.release_log, references)
            case messages.ListCopyReferences(document, references):
                self._run_on_loop(self._wait_for_recovery())
                return list_copy_references(collection.store, document, references)
            case messages.FindKnownIds(document_ids, must_be_complete):
                self._run_on_loop(self._wait_for_recovery())
                if must_be_complete and silo.imports.replay:
                    raise FedanswerError("recovery_incomplete", _UNKNOWN_IDS_MESSAGE)
                expected_ids = silo.imports.find_expected_ids(document_ids)
                keys = list(map(collection.get_reference, document_ids))
                known_ids = set(filter(None, collection.resolve_references(keys)))
                others = set(document_ids) - known_ids
                records = find_records(collection.store, collection.store.snapshot, others)
                return [*expected_ids, *known_ids, *map(get_own_id, records)]
            case messages.AcceptLoss():
                return self._run_on_loop(self._accept_loss())
            case messages.AcceptLedgerLoss():
                return self._run_on_loop(self._accept_ledger_loss())
            case messages.AcceptOutdatedLoss():
                with self._admit_long_request():
                    return self._accept_outdated_loss()
            case messages.ReloadControls():
                self._run_on_loop(self._reload_controls())
                return self._run_on_loop(silo.aggregators.count_acknowledgments())
            case messages.StartImport():
                admission = self._import_order.admit_import(self._connection, command.source)
                with self._admit_long_request(), admission:
                    self._import_documents(command)
            case messages.Delete(document_ids):
                with self._admit_long_request(), self._import_order.admit_import(self._connection):
                    return self._delete_documents(document_ids)
            case messages.ListDocuments(source):
                with self._admit_long_request():
                    self._list_documents(source)
            case messages.GetSourceSettings(source):
                self._run_on_loop(self._wait_for_recovery())
                state = silo.imports.sources.get_state(source)
                return state.settings if state else SourceSettings()
            case messages.Compact():
                with self._admit_long_request():
                    collection.compact()
            case messages.Backup(output_directory, ancestor):
                with self._admit_long_request():
                    path = Path(os.fsdecode(output_directory))
                    check_output_directory(path, ancestor)
                    write_backup(silo.config, collection, silo.ledger.files, path)
        return None

    async def _wait_for_recovery(self) -> None:
        try:
            await asyncio.wait_for(self._silo.recovered.wait(), APPEND_TIMEOUT_S)
        except TimeoutError:
            blocker = find_blocker(self._silo)
            message = f"The silo waits for {blocker.waiting_for if blocker else 'its ledger'}"
            raise RefusalError("unavailable", message) from None

    async def _accept_loss(self) -> list[messages.MissingImport]:
        await self._wait_for_recovery()
        missing = await asyncio.to_thread(self._silo.imports.accept_loss)
        await self._silo.record_imports()
        return missing

    def _accept_outdated_loss(self) -> int:
        self._run_on_loop(self._wait_for_recovery())
        document_count = self._silo.imports.restrict_outdated_documents()
        self._run_on_loop(self._silo.record_imports())
        return document_count

    async def _accept_ledger_loss(self) -> None:
        ledger = self._silo.ledger
        if ledger.incomplete_cause:
            ledger.session.is_loss_accepted = True
            await self._wait_for_recovery()

    async def _reload_controls(self) -> None:
        try:
            await self._silo.reload_controls()
        except RefusalError as error:
            message = f"The change is in effect here, but a standby would not know it. {error}"
            raise RefusalError(error.code, message) from None

    def _delete_documents(self, document_ids: list[str]) -> list[str]:
        self._run_on_loop(self._wait_for_recovery())
        unknown_ids = delete_documents(self._silo.imports, document_ids)
        self._run_on_loop(self._confirm_changes())
        return unknown_ids

    async def _confirm_changes(self) -> None:
        await self._silo.record_imports()
        await self._silo.releaser.wait_for_releases()

    def _list_documents(self, source: str | None) -> None:
        self._run_on_loop(self._wait_for_recovery())
        self._connection.settimeout(LIST_TIMEOUT_S)
        ids = list_document_ids(self._silo.imports, source)
        while part := list(islice(ids, messages.MAX_BATCH_DOCUMENTS)):
            self._send_result(part)

    def _import_documents(self, command: messages.StartImport) -> None:
        silo = self._silo
        self._run_on_loop(self._wait_for_recovery())
        self._connection.settimeout(None)  # A stream may be idle for any time.
        default_count = min(len(os.sched_getaffinity(0)), MAX_DEFAULT_PROCESS_COUNT)
        process_count = command.process_count or silo.config.import_process_count or default_count
        report_result = partial(self._report_batch, command=command)
        callbacks = self._retract_items, partial(check_connection, self._connection)
        try:
            arguments = silo.imports, command, report_result, process_count
            with ImportSession(*arguments, *callbacks) as session:
                if command.row_cache:
                    self._send_known_rows(session)
                session.import_batches(self._receive_batches(session), self._interrupt_input)
                if self._rejected_count is not None:
                    session.finish_import(self._rejected_count, self._skipped_rows)
        finally:
            if not command.is_dry_run:
                self._run_on_loop(silo.record_imports())
        if self._rejected_count is not None and not command.is_dry_run:
            self._end_first_import()

    def _interrupt_input(self) -> None:
        with suppress(OSError):
            self._connection.shutdown(socket.SHUT_RD)

    def _send_known_rows(self, session: ImportSession) -> None:
        self._send_result((rows := session.load_known_rows()) is not None)
        if rows is not None:
            for start in range(0, len(rows), messages.MAX_REQUEST_IDS):
                self._send_result(rows[start : start + messages.MAX_REQUEST_IDS].tobytes())
            self._send_result(b"")

    def _end_first_import(self) -> None:
        silo = self._silo
        if silo.gate.awaits_import and silo.collection.get_statistics().document_count:
            silo.trust.set_control(AWAIT_IMPORT, False)
            self._run_on_loop(self._reload_controls())

    def _retract_items(self, items: list[str]) -> None:
        self._run_on_loop(self._silo.retract_documents(items))

    def _report_batch(self, result: messages.BatchResult, command: messages.StartImport) -> None:
        """A batch enters the ledger only after its commit, so a crash leaves none missing."""
        if not command.is_dry_run:
            if self._append:  # This bounds the pending entries while the stores are unreachable.
                self._append.result()
            # An import's only batch shares the append at its end.
            if self._has_results or self._rejected_count is None:
                record_imports = self._silo.record_imports()
                self._append = asyncio.run_coroutine_threadsafe(record_imports, self._loop)
            self._has_results = True
        with suppress(ConnectionError):
            self._send_result(result)

    def _receive_batches(self, session: ImportSession) -> Iterator[list[Document]]:
        frame_type = cast(Any, messages.DocumentBatch | tuple[bytes, int] | int | None)
        payloads = receive_frames(self._connection)
        while isinstance(
            frame := decode_message(next(payloads), frame_type), messages.DocumentBatch
        ):
            if frame.is_delayed:
                session.handle_pause()
            yield list(map(limit_shown_causes, decode_documents(frame.documents)))
        if isinstance(frame, tuple):
            self._skipped_rows, frame = frame, decode_message(next(payloads), int)
        self._rejected_count = frame
