"""A retracted record that returns under another key or path, or with its Message-ID."""

import time

import pytest

from fedanswer.common.protocol.document import Document, Field
from tests.support import expect_error

SNAPSHOT = {"source": "cases", "mode": "snapshot"}
RETRACTED, OTHER, NEW = (f"Account 7110005{number} received a wire." for number in range(3))


def list_texts(machine):
    return sorted(machine.read_texts().values())


def is_stale(machine):
    return machine.imports.sources.has_stale_source(time.time())


@pytest.mark.parametrize("new_fields", [(), (Field("Account", "71100059"),)])
@pytest.mark.parametrize("old_fields", [(), (Field("Account", "71100059"),)])
def test_new_key_with_a_vanished_retracted_text_waits(machine, old_fields, new_fields):
    rows = [Document("K1", RETRACTED, fields=old_fields), Document("K2", OTHER)]
    machine.import_documents("a", rows, **SNAPSHOT)
    machine.retract_documents(["K1"])
    rows = [Document("N1", RETRACTED, fields=new_fields), Document("N2", OTHER)]
    for _ in range(2):
        with expect_error("confirmation_required"):
            machine.import_documents("a", rows, source="cases")
        assert (list_texts(machine), is_stale(machine)) == ([OTHER], True)
    machine.import_documents("a", rows, source="cases", confirms_new_rows=True)
    machine.import_documents("a", rows, source="cases")
    assert (list_texts(machine), is_stale(machine)) == ([RETRACTED, OTHER], False)


@pytest.mark.parametrize(
    "rows",
    [
        [Document("K3", NEW)],
        [Document("K3", RETRACTED), Document("K1", RETRACTED)],
        [Document("K3", RETRACTED, fields=(Field("Account", "71100058"),))],
    ],
    ids=["other_text", "retracted_key_is_present", "other_account"],
)
def test_other_record_with_a_key_does_not_wait(machine, rows):
    retracted = Document("K1", RETRACTED, fields=(Field("Account", "71100059"),))
    machine.import_documents("a", [retracted], **SNAPSHOT)
    machine.retract_documents(["K1"])
    assert machine.import_documents("a", rows, source="cases", batch_size=1).added_count == 1


def test_new_file_waits_only_once_a_retracted_one_has_vanished(machine, tmp_path):
    (directory := tmp_path / "notes").mkdir()
    (directory / "a.txt").write_text(RETRACTED)
    machine.import_path(directory, **SNAPSHOT)
    machine.retract_documents(["a.txt"])
    (directory / "b.txt").write_text(OTHER)
    machine.import_path(directory, source="cases")
    (directory / "a.txt").rename(directory / "c.txt").write_text(f"{RETRACTED} Closed.")
    machine.start_silo()
    for mode in ("upsert", "snapshot"):
        with expect_error("confirmation_required"):
            machine.import_path(directory, source="cases", mode="snapshot")
        with expect_error("confirmation_required"):
            machine.import_path(directory, source="cases", mode=mode)
        assert (list_texts(machine), is_stale(machine)) == ([OTHER], True)
    (directory / "c.txt").unlink()
    machine.import_path(directory, source="cases", confirms_new_rows=True)
    (directory / "d.txt").write_text(NEW)
    machine.import_path(directory, source="cases")
    assert (list_texts(machine), is_stale(machine)) == ([OTHER, NEW], False)


def test_second_copy_of_a_retracted_message_is_blocked(machine, tmp_path):
    (directory := tmp_path / "mail").mkdir()
    message = f"Subject: Wire\nMessage-ID: <7@b.example>\n\n{RETRACTED}\n"
    (directory / "a.eml").write_text(message)
    machine.import_path(directory)
    machine.retract_documents(["7@b.example"])
    (directory / "b.eml").write_text(f"{message}Scanned by the gateway.\n")
    assert (machine.import_path(directory).retracted_count, list_texts(machine)) == (2, [])
