"""A retraction reaches the same copies in any order of imports and deletions."""

import asyncio
import threading
from itertools import count, product
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pytest

from fedanswer.member.silo.ledger.retraction_groups import RetractionGroups
from fedanswer.member.storage import record_copies
from tests.ingest.copy_forms import FORMS, PHONE, is_copy, remove_copy_keys, write_form

TEXT = "Account 71100050 received a wire."
TIMEOUT_S = 60


def import_form(machine, directory, name, number):
    """Return the ID that it adds."""
    ids = machine.read_documents().keys()
    machine.import_path(write_form(directory, name, number), source=name, mode="append")
    [document_id] = machine.read_documents().keys() - ids
    return document_id


@pytest.mark.parametrize("is_bulk", [False, True])
@pytest.mark.parametrize("state", ["live", "deleted", "deleted_by_0_5_0"])
def test_retraction_reaches_each_form_of_a_copy(machine, tmp_path, state, is_bulk):
    pairs = [(original, name) for original, name in product(FORMS, FORMS) if original != name]
    ids = {}
    for number, pair in zip(count(1000), pairs, strict=False):
        ids[pair] = [import_form(machine, tmp_path, name, number) for name in pair]
    original_ids = [original_id for original_id, _ in ids.values()]
    machine.delete_documents(original_ids if state != "live" else [])
    for original_id in original_ids if state == "deleted_by_0_5_0" else ():
        remove_copy_keys(machine, original_id)
    expected_pairs = [pair for pair in pairs if is_copy(FORMS[pair[1]], FORMS[pair[0]])]
    assert [p for p in pairs if machine.select_copies(ids[p][0], ids[p][1:])] == expected_pairs
    for batch in [original_ids] if is_bulk else ([name] for name in original_ids):
        machine.retract_documents(batch)
    texts = machine.read_texts()
    assert [pair for pair in pairs if ids[pair][1] not in texts] == expected_pairs


@pytest.mark.parametrize("original", FORMS)
@pytest.mark.parametrize("is_deleted", [False, True])
def test_release_log_covers_a_deleted_copy(machine, tmp_path, original, is_deleted):
    """Without the values, a tombstone with the same key counts even if its fields differed."""
    ids = {name: import_form(machine, tmp_path, name, 1000) for name in FORMS}
    original_id = ids.pop(original)
    machine.delete_documents([*ids.values(), *[original_id] * is_deleted])
    covered_ids = machine.select_copies(original_id, list(ids.values()))
    for name, document_id in ids.items():
        form, original_form = FORMS[name], FORMS[original]
        if form.is_keyed and original_form.is_keyed:
            form = form._replace(phone="")
        assert (document_id in covered_ids) == is_copy(form, original_form), name


@pytest.mark.parametrize("original", ["column", "text"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_retraction_reaches_a_copy_whose_text_has_the_fields(
    machine, import_file, original, is_deleted
):
    files = {
        "column": ("a.csv", f"Notes,Phone\n{TEXT},{PHONE}\n"),
        "text": ("b.txt", f"{TEXT}\n\n{PHONE}"),
    }
    [original_id] = import_file(*files.pop(original), source="original")
    assert len(import_file(*files.popitem()[1], source="copy")) == 2
    machine.delete_documents([original_id] * is_deleted)
    machine.retract_documents([original_id])
    assert machine.read_texts() == {}


@pytest.mark.parametrize("is_deleted", [False, True])
def test_retraction_of_a_key_reads_no_other_key_with_its_text(machine, import_file, is_deleted):
    import_file("a.csv", "id,Notes\n" + "".join(f"{n},{TEXT}\n" for n in [*range(20), "007"]))
    machine.delete_documents(["7"] * is_deleted)
    with patch.object(record_copies, "_select_copies", wraps=record_copies._select_copies) as spy:
        machine.retract_documents(["7"])
    assert {item.id for call in spy.call_args_list for item in call.args[2]} == {"007"}
    assert len(machine.read_texts()) == 19


async def test_other_retractions_commit_during_a_scan(machine, import_file):
    table = f"id,Notes\n7,{TEXT}\n8,The branch opened.\n"
    await asyncio.to_thread(import_file, "a.csv", table, source="cases")
    await asyncio.to_thread(import_file, "b.txt", TEXT, source="files")
    await asyncio.to_thread(machine.delete_documents, ["7"])
    remove_copy_keys(machine, "7")
    has_started, may_continue = threading.Event(), threading.Event()
    scan_copies = record_copies._scan_copies

    def pause_scan(store, snapshot, records):
        if any(item.tombstone for item in records):
            has_started.set()
            may_continue.wait()
        return scan_copies(store, snapshot, records)

    ledger = SimpleNamespace(append_entries=AsyncMock())
    groups = RetractionGroups(ledger, machine.collection, pytest.fail)
    with patch.object(record_copies, "_scan_copies", pause_scan):
        scan = asyncio.create_task(groups.retract_documents(["7"]))
        try:
            assert await asyncio.to_thread(has_started.wait, TIMEOUT_S)
            assert await asyncio.wait_for(groups.retract_documents(["8"]), TIMEOUT_S) == []
            assert list(machine.read_texts()) == ["b.txt"]
        finally:
            may_continue.set()
        assert await scan == []
    assert machine.read_texts() == {}


RECURRING_ID_GAP = pytest.mark.xfail(strict=True, reason="Its copy key is that of its Message-ID")


@pytest.mark.parametrize("text", [TEXT, pytest.param(TEXT.upper(), marks=RECURRING_ID_GAP)])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_retraction_reaches_a_copy_whose_message_id_recurred(machine, tmp_path, text, is_deleted):
    (directory := tmp_path / "inbox").mkdir()
    for index, (number, body) in enumerate([(7, "The branch opened."), (7, text), (8, TEXT)]):
        message = f"Subject: Wire\nMessage-ID: <{number}@b.example>\n\n{body}\n"
        (directory / f"{index}.eml").write_text(message)
    machine.import_path(directory, source="inbox", mode="snapshot")
    machine.delete_documents(["8@b.example"] * is_deleted)
    machine.retract_documents(["8@b.example"])
    assert list(machine.read_texts()) == ["7@b.example"]
