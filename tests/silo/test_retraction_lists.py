"""`retract --from-file` while the ledger has only an earlier release's imports, and so no IDs."""

import asyncio
from types import SimpleNamespace

import pytest

from fedanswer.cli.silo.documents import _read_listed_ids
from fedanswer.common.protocol.document import Document
from fedanswer.member.silo.admin.client import SiloAdmin
from fedanswer.member.silo.admin.server import _RequestHandler
from fedanswer.member.silo.ledger.entries import encode_entry
from tests.silo.machines import Machine, Stores, create_legacy_entry
from tests.support import expect_error

DOCUMENTS = [Document(name, "Visit.") for name in ("C-1", "C-2", "Roe, June 2026\u2013002")]


@pytest.fixture
def machine(tmp_path):
    machine = Machine(tmp_path / "collection", Stores())
    machine.stores.payloads.append(encode_entry(create_legacy_entry(b"\1", "a.csv", DOCUMENTS)))
    machine.start_silo()
    yield machine
    machine.stop_silo()


@pytest.fixture
def read_list(machine, tmp_path, monkeypatch):
    (recovered := asyncio.Event()).set()
    silo = SimpleNamespace(
        imports=machine.imports, collection=machine.collection, recovered=recovered
    )
    handler = _RequestHandler(silo, None, None, None, None)
    monkeypatch.setattr(handler, "_run_on_loop", asyncio.run)
    admin = SiloAdmin(SimpleNamespace(member="bank", trust_directory=tmp_path / "trust"))
    monkeypatch.setattr(
        admin, "_send_command", lambda command, _: handler._execute_command(command)
    )

    def write_and_read(content):
        (path := tmp_path / "ids.csv").write_bytes(content.encode())
        return _read_listed_ids(admin, path)

    return write_and_read


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ('"Roe, June 2026\u2013002"\n', [DOCUMENTS[2].id]),
        ("C-1 C-2\n", None),
        ("C-1,C-2\n", ["C-1", "C-2"]),
        ("id,duplicate\nC-1,C-2\n", None),
        ("id,reason\nC-1,Withdrawn\n", ["C-1"]),
    ],
)
def test_list_whose_reading_depends_on_the_ids_is_refused(machine, read_list, content, expected):
    with expect_error("recovery_incomplete"):
        read_list(content)
    machine.import_documents("a.csv", DOCUMENTS)
    if expected:
        assert read_list(content) == expected
    else:
        with expect_error("ambiguous_column"):
            read_list(content)


@pytest.mark.parametrize("content", ["C-1\nC-2\n", "id\r\nC-1\r\nC-2\r\n", "Case ID\nC-1\nC-2"])
def test_plain_list_is_read(read_list, content):
    assert read_list(content) == ["C-1", "C-2"]
