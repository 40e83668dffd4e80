"""A retraction, an upgrade and a recovery keep the stored rows that are other records."""

import errno
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.document import Deletion, Document
from fedanswer.member.compat.retraction_keys import encode_item
from fedanswer.member.importers.identity import derive_id
from fedanswer.member.silo.ledger.entries import Retraction, encode_entry
from fedanswer.member.storage import building
from fedanswer.member.storage.content_matching import list_content_keys
from tests.ingest.test_earlier_retractions import retract_as_earlier_release
from tests.support import expect_error

NOTE = "Customer reported an unauthorized ATM withdrawal."
NAMED_NOTE = "Ngozi Okafor reported an unauthorized withdrawal."
TRANSFERS = "Notes,Debit Account,Credit Account,Sender Name,Beneficiary Name,Amount\n"
# The retracted table, and that of the rows which must stay.
DISTINCT_TABLES = {
    "key_without_fields": (f"id,Notes\n7,{NOTE}\n", f"Notes,Account\n{NOTE},48392011\n"),
    "row_without_fields": (f"Notes\n{NOTE}\n", f"Notes,Account\n{NOTE},48392011\n"),
    "padded_key": (
        f"id,Notes,Account\n12,{NOTE},48392010\n",
        f"id,Notes,Account\n0012,{NOTE},48392011\n",
    ),
    "padded_key_with_a_name": (
        f"id,Notes,Account\n12,{NAMED_NOTE},48392010\n",
        f"id,Notes,Account\n0012,{NAMED_NOTE},48392011\n",
    ),
    "returned_transfer": (
        f"{TRANSFERS}{NOTE},48392010,48392011,Ann Lee,Bob Ray,100.00\n",
        f"{TRANSFERS}{NOTE},48392011,48392010,Bob Ray,Ann Lee,100.00\n",
    ),
    "negated_amount": (
        f"{TRANSFERS}{NOTE},48392010,48392011,Ann Lee,Bob Ray,100.00\n",
        f"{TRANSFERS}{NOTE},48392010,48392011,Ann Lee,Bob Ray,-100.00\n",
    ),
}
PRODUCT_NOTE = "Customer disputed a Zelle payment."
DOUBTFUL_TABLES = {
    "named_party": (f"Notes\n{NAMED_NOTE}\n", f"Notes,Account\n{NAMED_NOTE},48392011\n"),
    "product_name": (
        f"id,Notes\n7,{PRODUCT_NOTE}\n",
        f"Notes,Account\n{PRODUCT_NOTE},48392010\n{PRODUCT_NOTE},48392011\n",
    ),
    "title": (f"id,Notes\n7,{NOTE}\n", f"Notes,Title\n{NOTE},Ann Lee\n{NOTE},Bob Ray\n"),
    "time": (f"id,Notes\n7,{NOTE}\n", f"Notes,Date\n{NOTE},2026-03-14\n{NOTE},2026-04-01\n"),
    "finer_time": (
        f"Notes,Date\n{NOTE},2026-03-14\n",
        f"Notes,Date\n{NOTE},2026-03-14 09:30\n{NOTE},2026-03-14 16:05\n",
    ),
}
COPIED_TABLES = {
    "no_fields": (f"id,Notes,Account\n7,{NOTE},48392011\n", f"Notes\n{NOTE}\n"),
    "no_time": (f"id,Notes,Date\n7,{NOTE},2026-03-14\n", f"Notes\n{NOTE}\n"),
    "other_case": (
        f"Notes,Account\n{NOTE},48392011\n",
        f"Notes,Account Number\n{NOTE.upper()},48392011\n",
    ),
    "padded_key": (
        f"id,Notes,Account\n12,{NOTE},48392010\n",
        f"id,Notes,Account\n0012,{NOTE},48392010\n",
    ),
}


@pytest.fixture(params=["retraction", "upgrade"])
def retract_first_table(request, machine, import_file, tmp_path):
    """Return a function that returns the texts that only the second table added."""

    def import_and_retract(first_table, second_table):
        machine.imports._is_upgraded = request.param != "upgrade"
        [document_id] = import_file("a.csv", first_table, source="first")
        texts = import_file("b.csv", second_table, source="second", mode="snapshot")
        del texts[document_id]
        assert texts
        machine.write_backup(tmp_path / "backup")
        if request.param == "upgrade":  # Release 0.5.0 did not look for the copies of a row.
            record = replace(machine.read_documents()[document_id], alias_ids=())
            keys = list_content_keys(record, machine.collection.get_reference)
            entry = Retraction((encode_item(keys, document_id),))
            machine.stores.payloads.append(encode_entry(entry))
            machine.start_silo()
            machine.record_imports()
        else:
            machine.retract_documents([document_id])
        return texts

    return import_and_retract


@pytest.mark.parametrize("name", DISTINCT_TABLES)
def test_distinct_row_is_kept_and_recovered(machine, import_file, retract_first_table, name):
    expected_texts = retract_first_table(*DISTINCT_TABLES[name])
    assert machine.read_texts() == expected_texts
    machine.replace_disk()
    assert import_file("b.csv", DISTINCT_TABLES[name][1], source="second") == expected_texts
    assert machine.imports.is_complete


@pytest.mark.parametrize("name", COPIED_TABLES)
def test_copy_is_removed(machine, retract_first_table, name):
    retract_first_table(*COPIED_TABLES[name])
    assert machine.read_documents() == {}


def read_withheld(machine):
    documents = machine.read_documents()
    assert all(documents[name].is_restricted for name in machine.imports.possible_copies.stored_ids)
    return {name: documents[name].text for name in machine.imports.possible_copies.stored_ids}


@pytest.mark.parametrize("name", DOUBTFUL_TABLES)
@pytest.mark.parametrize("disk", ["kept", "empty", "backup"])
def test_possible_copy_is_withheld_until_a_confirmation(
    machine, import_file, retract_first_table, tmp_path, name, disk
):
    def import_table(**options):
        if disk != "kept":
            machine.replace_disk(tmp_path / "backup" if disk == "backup" else None)
        texts = import_file("b.csv", DOUBTFUL_TABLES[name][1], source="second", **options)
        assert (machine.is_complete, machine.counts.retracted_count) == (True, 0)
        return texts, machine.list_skipped_ids("possible_copy"), machine.has_stale_source

    texts = retract_first_table(*DOUBTFUL_TABLES[name])
    assert (machine.read_texts(), read_withheld(machine)) == ({}, texts)
    for _ in range(2):  # No import has named them yet.
        assert import_table(confirms_new_rows=True) == ({}, sorted(texts), True)
    assert import_table() == ({}, sorted(texts), True)
    assert import_table(confirms_new_rows=True) == (texts, [], False)
    assert import_table() == (texts, [], False)


def test_retraction_of_one_possible_copy_leaves_the_other(
    machine, import_file, retract_first_table
):
    texts = retract_first_table(*(tables := DOUBTFUL_TABLES["product_name"]))
    machine.retract_documents([retracted_id := min(texts)])
    del texts[retracted_id]
    assert import_file("b.csv", tables[1], source="second") == {}
    options = {"source": "second", "confirms_new_rows": True}
    assert import_file("b.csv", tables[1], is_dry_run=True, **options) == {}
    assert import_file("b.csv", tables[1], **options) == texts


@pytest.mark.parametrize("name", DOUBTFUL_TABLES)
def test_backup_from_before_the_retraction_needs_no_import(
    machine, retract_first_table, tmp_path, name
):
    texts = retract_first_table(*DOUBTFUL_TABLES[name])
    machine.replace_disk(tmp_path / "backup")
    for _ in range(2):
        assert machine.is_complete
        assert (machine.read_texts(), read_withheld(machine)) == ({}, texts)
        machine.start_silo()


def test_restriction_that_cannot_be_written_is_noted_until_a_retry(
    machine, import_file, monkeypatch
):
    tables = DOUBTFUL_TABLES["named_party"]
    [document_id] = import_file("a.csv", tables[0], source="first")
    import_file("b.csv", tables[1], source="second")
    with monkeypatch.context() as patch:
        patch.setattr(building, "write_segment", Mock(side_effect=OSError(errno.ENOSPC, "Full")))
        with expect_error("storage_failed"):
            machine.retract_documents([document_id])
        assert machine.imports.has_searchable_copies
        machine.record_imports()
        machine.start_silo()
        assert machine.imports.has_searchable_copies
    machine.imports.withhold_copies()
    assert not machine.imports.has_searchable_copies
    assert [*machine.read_texts()] == [document_id]


def test_open_pipe_updates_the_possible_copies(machine, retract_first_table):
    [name] = retract_first_table(*DOUBTFUL_TABLES["named_party"])
    changes = [Deletion(name), machine.read_documents()[name]]
    run = machine.run_import("-", changes, 1, source="second", mode="append", is_stream=True)
    assert [machine.imports.possible_copies.stored_ids for _ in run] == [[], [name]]


@pytest.mark.parametrize("is_dry_run", [False, True])
def test_confirmation_of_new_rows_releases_no_possible_copy(
    machine, import_file, retract_first_table, is_dry_run
):
    texts = retract_first_table(*(tables := DOUBTFUL_TABLES["named_party"]))
    table = f"{tables[1]}A wire left.,48392012\n"
    machine.retract_documents(
        [*import_file("b.csv", table, source="second", confirms_new_rows=True)]
    )
    import_file("b.csv", table, source="second")
    assert machine.list_skipped_ids("possible_copy") == list(texts)
    table = f"{tables[1]}A card was lost.,48392013\n"
    with expect_error("confirmation_required"):
        import_file("b.csv", table, source="second", is_dry_run=is_dry_run)
    new_texts = import_file("b.csv", table, source="second", confirms_new_rows=True)
    assert ([*new_texts.values()], read_withheld(machine)) == (["A card was lost."], texts)
    import_file("b.csv", table, source="second")
    assert import_file("b.csv", table, source="second", confirms_new_rows=True) == texts | new_texts


def test_confirmation_lifts_no_other_marking(machine, import_file):
    import_file("a.csv", f"id,Notes\n7,{PRODUCT_NOTE}\n", source="first")
    table = f"Notes,Account,Privileged\n{PRODUCT_NOTE},48392010,yes\n{PRODUCT_NOTE},48392011,yes\n"
    import_file("b.csv", table, source="second", mode="snapshot")
    machine.retract_documents(["7"])
    table = table.replace("yes", "no", 1)
    assert import_file("b.csv", table, source="second") == {}
    [name] = import_file("b.csv", table, source="second", confirms_new_rows=True)
    assert machine.read_documents()[name].fields[0].value == "48392010"


def test_edit_of_a_possible_copy_waits(machine, import_file, retract_first_table):
    texts = retract_first_table(*(tables := DOUBTFUL_TABLES["named_party"]))
    for _ in range(2):
        with expect_error("confirmation_required"):
            import_file("b.csv", tables[1].replace("an ", "one "), source="second")
        assert (machine.read_texts(), read_withheld(machine)) == ({}, texts)
    import_file("b.csv", "Notes,Account\n", source="second")
    assert (machine.read_documents(), machine.has_stale_source) == ({}, False)


@pytest.mark.parametrize("source", ["second", "third"])
def test_key_releases_no_possible_copy(import_file, retract_first_table, source):
    retract_first_table(*DOUBTFUL_TABLES["named_party"])
    table, options = (
        f"id,Notes,Account\n1,{NAMED_NOTE},48392011\n",
        {"source": source, "mode": "upsert"},
    )
    assert import_file("c.csv", table, **options) == {}
    assert import_file("c.csv", table, confirms_new_rows=True, **options) == {"1": NAMED_NOTE}


def test_row_that_the_disk_lacked_at_the_retraction_is_withheld(machine, import_file, tmp_path):
    first_table, second_table = DOUBTFUL_TABLES["product_name"]
    import_file("a.csv", first_table, source="first")
    machine.write_backup(tmp_path / "backup")
    texts = import_file("b.csv", second_table, source="second", mode="snapshot")
    machine.replace_disk(tmp_path / "backup")
    machine.retract_documents(["7"])
    del texts["7"]
    assert import_file("b.csv", second_table, source="second") == {}
    assert (read_withheld(machine), machine.is_complete) == (texts, True)


@pytest.mark.parametrize("note", [NOTE, NAMED_NOTE])
@pytest.mark.parametrize("loses_disk", [False, True])
def test_copy_without_fields_blocks_no_other_account(machine, import_file, note, loses_disk):
    table = f"Notes,Account\n{note},48392010\n{note},48392011\n{note},\n"
    import_file("a.csv", table, source="notes", mode="snapshot")
    documents = machine.read_documents().values()
    machine.retract_documents([d.id for d in documents for f in d.fields if f.value == "48392010"])
    if loses_disk:
        machine.replace_disk()
    import_file("a.csv", f"{table}{note},48392012\n", source="notes")
    values = [[field.value for field in d.fields] for d in machine.read_documents().values()]
    assert (sorted(values), machine.imports.is_complete) == ([["48392011"], ["48392012"]], True)


@pytest.mark.parametrize("note", [NOTE, NAMED_NOTE])
def test_upgrade_withholds_a_key_with_the_text_of_an_earlier_retraction(machine, import_file, note):
    machine.imports._is_upgraded = False
    table = f"id,Notes,Account\n1,{note},48392011\n"
    texts = import_file("a.csv", table, source="notes", mode="snapshot")
    retract_as_earlier_release(machine, Document(derive_id("row", note, None, None), note))
    assert (machine.read_texts(), read_withheld(machine)) == ({}, texts)
    assert import_file("a.csv", table.replace(".", " again."), source="notes") == {}
    assert import_file("a.csv", table, source="notes", confirms_new_rows=True) == texts
    assert import_file("a.csv", table.replace("011", "012"), source="notes") == texts
    assert machine.read_documents()["1"].fields[0].value == "48392012"
