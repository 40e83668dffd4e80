"""A failed commit ends its import at once, and never completes a new silo's first one."""

import asyncio
import os
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fedanswer import AsyncSiloAdmin, SiloAdmin
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.sources import SourceSettings
from fedanswer.member.silo.admin import importing
from fedanswer.member.silo.admin.call import Call
from fedanswer.member.silo.admin.import_order import ImportOrder
from fedanswer.member.silo.admin.messages import Request
from fedanswer.member.silo.admin.server import _RequestHandler
from tests.silo.machines import Machine, Stores
from tests.support import expect_error

TIMEOUT_S = 120


@pytest.fixture
def silo(tmp_path, monkeypatch):
    """The admin socket's client and handler, around a real collection whose commits can fail."""
    (machine := Machine(tmp_path / "collection", Stores())).start_silo()
    silo = Mock(collection=machine.collection, imports=machine.imports, replicator=None)
    silo.record_imports = silo.reload_controls = silo.recovered.wait = AsyncMock()
    silo.config.import_process_count, silo.admin = 1, SiloAdmin.__new__(SiloAdmin)
    silo.admin.member = "bank"
    silo.admin.config, silo.admin._get_source_settings = None, lambda _: SourceSettings()
    loop, commit_batch = asyncio.new_event_loop(), machine.imports.commit_batch

    def commit_unless_full(plan, *arguments):
        if machine.imports._get_keys([Document("full", "-")])[0] in plan.keys:
            raise FedanswerError("storage_failed", "No space left on device")
        return commit_batch(plan, *arguments)

    @contextmanager
    def open_call(config, command, timeout_s):
        client, server = socket.socketpair()
        handler = _RequestHandler(silo, loop, server, Mock(), ImportOrder())
        with client, server:
            handling = executor.submit(handler.handle_request)
            (call := Call(client)).send_message(Request(command))
            yield call
            handling.exception()

    monkeypatch.setattr(machine.imports, "commit_batch", commit_unless_full)
    monkeypatch.setattr(importing, "open_call", open_call)
    with ThreadPoolExecutor(3) as executor:
        executor.submit(loop.run_forever)
        yield SimpleNamespace(
            admin=silo.admin, trust=silo.trust, executor=executor, machine=machine
        )
        loop.call_soon_threadsafe(loop.stop)
    loop.close()
    machine.stop_silo()


def test_first_import_is_incomplete_if_its_last_batch_fails(silo, monkeypatch):
    monkeypatch.setattr("fedanswer.member.silo.admin.batching.MAX_BATCH_DOCUMENTS", 1)
    documents = [{"id": name, "text": "Paid."} for name in ("first", "full")]
    with expect_error("storage_failed"):
        silo.admin.import_documents(documents)
    silo.trust.set_control.assert_not_called()
    silo.admin.import_documents(documents[:1])
    silo.trust.set_control.assert_called_once()


def test_idle_pipe_reports_a_failed_commit(silo):
    reader, writer = os.pipe()
    with os.fdopen(reader, "rb"), os.fdopen(writer, "wb", buffering=0) as pipe:
        paths = [f"/dev/fd/{reader}"]
        result = silo.executor.submit(silo.admin.import_files, paths, report_rejection=print)
        pipe.write(b'{"id": "full", "text": "Paid."}\n')
        with expect_error("storage_failed"):
            result.result(TIMEOUT_S)


def test_idle_asynchronous_generator_reports_a_failed_commit(silo):
    async def generate_documents():
        yield {"id": "full", "text": "Paid."}
        await asyncio.Event().wait()

    async def run_import():
        async with AsyncSiloAdmin(silo.admin) as admin:
            await asyncio.wait_for(admin.import_documents(generate_documents()), TIMEOUT_S)

    with expect_error("storage_failed"):
        asyncio.run(run_import())


@pytest.mark.xfail(strict=True, reason="A blocked generator holds the calling thread")
def test_idle_generator_reports_a_failed_commit(silo):
    is_resumed = threading.Event()

    def generate_documents():
        yield {"id": "full", "text": "Paid."}
        is_resumed.wait()

    result = silo.executor.submit(silo.admin.import_documents, generate_documents())
    try:
        with expect_error("storage_failed"):
            result.result(3)
    finally:
        is_resumed.set()
