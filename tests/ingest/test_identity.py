"""Across commands, distinct records do not replace each other, and retracted ones do not return."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Document
from fedanswer.member.importers.files import list_files, read_files
from fedanswer.member.importers.identity import derive_id
from fedanswer.member.silo.ledger.entries import encode_entry
from tests.importers import writers
from tests.silo.machines import create_legacy_entry
from tests.support import expect_error

FIRST, SECOND = "Account 71100050 got a wire.", "The caller ordered checks."
MAIL = f"From: ann@bank.example\nSubject: Wire\n\n{FIRST}\n"


@pytest.mark.parametrize("columns", [("Case ID", "Case ID"), ("Note ID", "Call ID")])
def test_inferred_id_replaces_no_other_record(machine, import_file, columns):
    import_file("a.csv", f"{columns[0]},Notes\n7,{FIRST}\n")
    content = f"{columns[1]},Notes\n7,{SECOND}\n8,{SECOND}\n"
    import_file("b.csv", content)
    assert machine.list_skipped_ids("duplicate_id") == ["7"]
    assert {key: each.text for key, each in machine.read_documents().items()} == {
        "7": FIRST,
        "8": SECOND,
    }
    assert import_file("b.csv", content, f"id={columns[1]}") == {"7": SECOND, "8": SECOND}


@pytest.mark.parametrize(
    ("column", "text"), [("Note ID", SECOND), ("Case ID", f"{FIRST} {SECOND}")]
)
def test_corrected_note_and_extended_case_are_replaced(import_file, column, text):
    import_file("a.csv", f"{column},Notes\n7,{FIRST}\n")
    assert import_file("b.csv", f"{column},Notes\n7,{text}\n") == {"7": text}


def test_record_that_was_stored_without_its_id_column_is_unchanged(machine):
    machine.import_documents("a", [Document("7", FIRST)])
    counts = machine.import_documents("a", [Document("7", FIRST, id_column="noteid")])
    assert counts.unchanged_count == 1


def test_rows_that_differ_in_a_further_column_are_kept_and_recovered(machine, import_file):
    files = {
        f"{n}.csv": f"Notes,Description\nCall logged,{text}\n"
        for n, text in enumerate([FIRST, SECOND])
    }
    for _ in range(2):
        stored = [import_file(*file) for file in files.items()][-1]
        assert sorted(stored.values()) == [f"Call logged\n\n{text}" for text in (FIRST, SECOND)]
    machine.replace_disk()
    assert [import_file(*file) for file in files.items()][-1] == stored
    assert machine.list_missing_sources() == []


@pytest.mark.parametrize(
    ("first", "later", "columns"),
    [
        (f"Description\n{FIRST}", f"Comments,Description\nWithdrawn.,{FIRST}", ()),
        (f"Description,Comments\n{FIRST},Open.", f"Comments,Description\nOpen.,{FIRST}", ()),
        (f"Title,Notes,Payee\nWire,{FIRST},Bo Lee", None, ["name=Payee"]),
    ],
)
def test_retracted_row_does_not_return_with_other_columns(
    machine, import_file, first, later, columns
):
    machine.retract_documents(list(import_file("a.csv", first)))
    with suppress(FedanswerError):
        import_file("b.csv", later or first, *columns)
    assert machine.read_texts() == {}


TABLE = f"Reviewed wires\nDate, Description, Amount\n2026-03-01, {FIRST}, 500\n"
PAGE = '<meta charset="iso-8859-1"><p>Jos\xe9 paid.</p>'


@pytest.mark.parametrize(
    ("name", "content", "earlier_id"),
    [
        ("a.txt", TABLE, derive_id("a", TABLE, None, None)),
        ("a.html", PAGE, derive_id("a", "Jos\xe9 paid.", None, None)),
        ("a.eml", f"\n{MAIL}", derive_id("mail", MAIL, None, None)),
    ],
)
def test_retraction_of_an_earlier_release_holds(machine, import_file, name, content, earlier_id):
    machine.retract_documents([earlier_id])
    assert import_file(name, content) == {}


def test_retraction_of_one_piece_of_a_message_covers_the_message(machine, import_file, tmp_path):
    content = (
        f"From ann Mon Mar  2 10:30:00 2026\n{MAIL}\nFrom the branch we heard more.\n{SECOND}\n"
    )
    (path := tmp_path / "a.mbox").write_text(content)
    [document] = read_files(list_files([path]))
    pieces = [Document(each, "Piece.", outdated_source="a.mbox") for each in document.alias_ids]
    machine.collection.add_documents(pieces)
    assert list(import_file("a.mbox", content)) == [pieces[0].id]
    machine.retract_documents([pieces[1].id])
    assert machine.read_documents() == {}


def test_retracted_row_does_not_return_without_a_column_of_equal_priority(machine, import_file):
    machine.retract_documents(list(import_file("a.csv", f"Description,Comments\n{FIRST},Open.")))
    with expect_error("mode_required"):
        import_file("b.csv", f"Description\n{FIRST}")
    assert machine.read_texts() == {}


def test_inferred_id_replaces_no_record_with_an_explicit_id(machine, import_file):
    import_file("a.csv", f"ID,Notes\n7,{FIRST}\n")
    import_file("b.csv", f"Call ID,Notes\n7,{SECOND}\n")
    assert machine.read_documents()["7"].text == FIRST


def test_retraction_of_a_blank_form_blocks_no_filled_copy(machine, import_file):
    def write_form(value):
        return writers.draw_pdf(
            [
                (72, 700, "Account:"),
                lambda canvas: canvas.acroForm.textfield(value=value, x=160, y=695),
            ]
        )

    machine.retract_documents(list(import_file("form.pdf", write_form(""))))
    assert import_file("form.pdf", write_form("")) == {}
    [text] = import_file("filled.pdf", write_form("71100050")).values()
    assert "71100050" in text


def test_restored_document_is_outdated_again_without_its_file(machine, tmp_path):
    documents = [Document("1", FIRST), Document("2", SECOND)]
    machine.collection.add_documents(documents, b"\1")
    machine.stores.payloads.append(encode_entry(create_legacy_entry(b"\1", "a.csv", documents)))
    machine.collection.write_backup(tmp_path / "backup")
    machine.collection.add_documents([Document("1", FIRST, outdated_source="a.csv")])
    machine.start_silo()
    machine.record_imports()
    machine.replace_disk(tmp_path / "backup")
    is_outdated = {
        key: bool(each.outdated_source) for key, each in machine.read_documents().items()
    }
    assert (is_outdated, machine.imports.is_complete) == ({"1": True, "2": False}, True)


def test_retracted_row_without_a_party_blocks_no_stored_row_with_one(machine, import_file):
    header, row = "Notes,Account,Restricted\n", "Rule fired.,71100050"
    [empty_id] = import_file("a.csv", f"{header}Rule fired.,,no\n", "account=Account")
    import_file("c.csv", f"{header}{row},no\n", "account=Account", mode="append")
    machine.retract_documents([empty_id])
    machine.replace_disk()
    assert len(import_file("a.csv", f"{header}{row},no\n", "account=Account")) == 1
    assert machine.list_missing_sources() == []
    assert import_file("a.csv", f"{header}{row},yes\n", "account=Account") == {}


def test_rows_with_one_hash_are_recovered_in_the_other_order(machine, import_file):
    files = [
        (f"{n}.csv", f"Notes,Comments\nRule fired.,{text}\n")
        for n, text in enumerate([FIRST, SECOND])
    ]
    stored = [import_file(*file) for file in files][-1]
    machine.replace_disk()
    assert [import_file(*file) for file in reversed(files)][-1] == stored
    assert machine.list_missing_sources() == []


@pytest.mark.parametrize("title", ["", "Alert"])
def test_retracted_row_without_a_party_blocks_no_new_row_with_one(machine, import_file, title):
    content = f"Title,Notes,Account\n{title},Rule fired.,"
    machine.retract_documents(list(import_file("a.csv", content, "account=Account")))
    assert import_file("b.csv", content) == import_file("b.csv", content, "account=Account") == {}
    assert len(import_file("a.csv", f"{content}71100050", "account=Account", mode="append")) == 1


def test_retraction_of_merged_messages_holds_for_each(machine, import_file):
    """Release 0.3.0 missed a bare separator, and stored both messages under this ID."""
    machine.retract_documents(["mail-196823e774b46c5a8d3f683d"])
    assert import_file("a.mbox", f"From \n{MAIL}\nFrom \n{MAIL.replace(FIRST, SECOND)}") == {}


def test_retraction_of_a_page_whose_hidden_text_was_read_holds(machine, import_file):
    machine.retract_documents(["a-93f7eba23707e4f6c029bc15"])  # Its ID in release 0.3.0.
    page = f'<p>{FIRST}<p><a href="https://a.example/b">Pay</a></p><dialog>{SECOND}</dialog>'
    assert import_file("a.html", page) == {}


def test_retraction_of_a_misread_page_with_a_link_holds(machine, import_file):
    link = "Pay (https://a.example/b)"
    machine.retract_documents([derive_id("a", f"{FIRST} {link}", None, None)])  # As in 0.3.0.
    page = f'<p>{FIRST}<p><a href="https://a.example/b">Pay</a><p style="mso-hide: all">{SECOND}'
    assert import_file("a.html", page) == {}


@pytest.mark.parametrize("name", ["a.html", "a.mbox"])
def test_new_reading_replaces_the_misread_copy_that_no_upgrade_saw(machine, import_file, name):
    link, other = "Pay (https://a.example/b)", MAIL.replace(FIRST, SECOND)
    content = {
        "a.html": '<p>400<sup>1</sup><p><a href="https://a.example/b">Pay</a>',
        "a.mbox": f"From \n{MAIL}\nFrom \n{other}",
    }[name]
    legacy = {  # As release 0.3.0 stored them.
        "a.html": Document(
            derive_id("a", f"4001 {link}", None, None),
            f"4001\n\n{link}",
            alias_ids=(derive_id("a", "4001 Pay", None, None),),
        ),
        "a.mbox": Document("mail-196823e774b46c5a8d3f683d", "Merged.", alias_ids=("1", "2")),
    }[name]
    machine.collection.add_documents([legacy])
    for _ in range(2):
        stored = import_file(name, content)
        assert legacy.text not in stored.values()
        assert len(stored) == 1 + (name == "a.mbox")


def store_legacy_import(machine, source, *documents):
    machine.collection.add_documents(documents, b"\1")
    machine.stores.payloads.append(encode_entry(create_legacy_entry(b"\1", source, documents)))
    machine.start_silo()
    machine.record_imports()


def store_row_of_earlier_release(machine):
    row_id = derive_id("row", "Call logged", None, None)
    store_legacy_import(machine, "a.csv", Document(row_id, f"Call logged\n\n{FIRST}"))


def test_row_of_another_file_replaces_no_row_of_an_earlier_release(machine, import_file):
    store_row_of_earlier_release(machine)
    assert len(import_file("b.csv", f"Notes,Comments\nCall logged,{SECOND}\n")) == 2


MERGED_ID = "mail-196823e774b46c5a8d3f683d"  # Of the first two of MESSAGES, in release 0.3.0.
MERGED = Document(MERGED_ID, f"{FIRST} {SECOND}", alias_ids=("1", "2"))
MESSAGES = [f"From \n{MAIL.replace(FIRST, text)}" for text in (FIRST, SECOND, "It was closed.")]


def store_merged_messages(machine, outdated_source="a.mbox"):
    merged = replace(MERGED, outdated_source=outdated_source)
    store_legacy_import(machine, "a.mbox", merged)


@pytest.mark.parametrize("lost_disk_index", [None, 0, 1])
@pytest.mark.parametrize("is_merged_id_retracted", [False, True])
def test_split_message_is_stored_once_after_its_mailbox_has_grown(
    machine, import_file, lost_disk_index, is_merged_id_retracted
):
    store_merged_messages(machine)
    for index in range(2):
        if index == lost_disk_index:
            machine.replace_disk()
        assert len(import_file("a.mbox", "\n".join(MESSAGES[:2]))) == 2
        assert (machine.imports.is_complete, machine.collection.outdated_count) == (True, 0)
    texts = import_file("a.mbox", "\n".join(MESSAGES))
    first_ids = [key for key, text in texts.items() if FIRST in text]
    assert (len(texts), len(first_ids)) == (3, 1)
    machine.retract_documents([MERGED_ID] if is_merged_id_retracted else first_ids)
    assert len(import_file("a.mbox", "\n".join(MESSAGES))) == 2 - is_merged_id_retracted
    assert not any(FIRST in each.text for each in machine.read_documents().values())


@pytest.mark.parametrize("outdated_source", [None, "a.mbox"])
def test_mailbox_that_grew_before_its_import_replaces_the_merged_messages(
    machine, import_file, outdated_source
):
    store_merged_messages(machine, outdated_source)
    texts = import_file("a.mbox", "\n".join(MESSAGES))
    assert (len(texts), machine.collection.outdated_count) == (3, 0)
    machine.replace_disk()
    assert import_file("a.mbox", "\n".join(MESSAGES)) == texts
    assert machine.imports.is_complete
    machine.retract_documents([MERGED_ID])
    [text] = import_file("a.mbox", "\n".join(MESSAGES)).values()
    assert text.endswith("It was closed.")


def test_import_counts_only_the_messages_of_a_split_mailbox(machine, tmp_path):
    def import_messages(message_count):
        (path := tmp_path / "a.mbox").write_text("\n".join(MESSAGES[:message_count]))
        return machine.import_documents("a.mbox", list(read_files(list_files([path]))))[:4]

    store_merged_messages(machine)
    assert [import_messages(2), import_messages(2)] == [(2, 0, 0, 0), (0, 0, 2, 0)]
    machine.replace_disk()
    assert [import_messages(2), import_messages(3)] == [(2, 0, 0, 0), (1, 0, 2, 0)]


@pytest.mark.parametrize("outdated_source", [None, "a.mbox"])
@pytest.mark.parametrize("text", [FIRST, SECOND])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_backup_with_merged_messages_quotes_no_retracted_one(
    machine, import_file, tmp_path, outdated_source, text, is_restarted
):
    machine.collection.add_documents([MERGED])
    machine.collection.write_backup(tmp_path / "backup")
    store_merged_messages(machine, outdated_source)
    texts = import_file("a.mbox", "\n".join(MESSAGES[:2]))
    machine.retract_documents([key for key in texts if text in texts[key]])
    machine.replace_disk(tmp_path / "backup")
    machine.accept_loss()
    if is_restarted:
        machine.start_silo()
    assert (machine.imports.is_complete, machine.read_texts()) == (True, {})
    assert len(import_file("a.mbox", "\n".join(MESSAGES[:2]), mode="append")) == 1
    assert machine.collection.outdated_count == 0


@pytest.mark.parametrize("outdated_source", [None, "a.eml"])
def test_split_message_replaces_its_whole_copy_with_a_former_id(machine, outdated_source):
    whole_id, flat_id, *ids = (f"mail-{digit * 24}" for digit in "1234")
    whole = Document(whole_id, f"{FIRST} {SECOND}", alias_ids=(flat_id,))
    store_legacy_import(machine, "a.eml", replace(whole, outdated_source=outdated_source))
    fields = {"alias_ids": (flat_id,), "former_ids": (whole_id,)}
    parts = [
        Document(ids[0], FIRST, linked_ids=(ids[1],), **fields),
        Document(ids[1], SECOND, is_restricted=True, linked_ids=(ids[0],), **fields),
    ]
    for _ in range(2):
        machine.import_documents("a.eml", parts)
        assert [d.text for d in machine.read_documents().values() if not d.is_restricted] == [FIRST]
        machine.replace_disk()
    machine.import_documents("a.eml", parts)
    assert machine.imports.is_complete
    machine.retract_documents([whole_id])
    assert machine.read_documents() == {}


def test_rows_and_files_of_an_earlier_release_are_adopted_under_their_ids(machine, import_file):
    row_id, file_id = derive_id("row", FIRST, None, None), derive_id("memo", SECOND, None, None)
    legacy = Document(row_id, FIRST), Document(f"{row_id}-2", FIRST), Document(file_id, SECOND)
    store_legacy_import(machine, "in", *legacy)
    for _ in range(2):
        import_file("a.csv", f"Notes,Restricted\n{FIRST},no\n", source="calls", mode="snapshot")
        assert import_file("memo.txt", SECOND) == {item.id: item.text for item in legacy}
        assert machine.counts.unchanged_count == 1
    import_file("a.csv", f"Notes,Restricted\n{FIRST},yes\n", source="calls")
    assert import_file("memo.txt", "Edited.") == {file_id: "Edited."}
    assert machine.retract_documents(["memo.txt"]) == []
    assert import_file("memo.txt", "Edited again.") == {}


@pytest.mark.parametrize("account", ["", "48392017"])
def test_snapshot_adopts_all_identical_rows_of_an_earlier_release(machine, import_file, account):
    row_id = derive_id("row", FIRST, None, None)
    copies = (Document(row_id + suffix, FIRST) for suffix in ("", "-2", "-3"))
    store_legacy_import(machine, "a.csv", *copies)
    header, options = "Notes,Account\n", {"source": "calls", "mode": "snapshot"}
    assert import_file("a.csv", header + f"{FIRST},{account}\n" * 3, **options) == {row_id: FIRST}
    assert [*import_file("a.csv", f"{header}{SECOND},\n", **options).values()] == [SECOND]


def test_retracted_file_is_blocked_by_its_path_and_by_its_content(machine, import_file):
    import_file("copy.txt", FIRST)
    import_file("a.txt", FIRST)
    machine.retract_documents(["a.txt"])
    machine.replace_disk()
    assert machine.imports.is_complete
    assert import_file("a.txt", SECOND) == import_file("moved.txt", FIRST) == {}


def test_deleted_file_is_blocked_by_its_content_once_it_is_retracted(machine, import_file):
    import_file("a.txt", FIRST)
    machine.delete_documents(["a.txt"])
    assert machine.retract_documents(["a.txt"]) == []
    assert import_file("moved.txt", FIRST) == {}


def test_marked_copy_of_a_file_restricts_the_stored_one(import_file):
    import_file("memo.txt", FIRST)
    assert import_file("Privileged/copy.txt", FIRST) == {}


def test_file_replaces_no_namesake_of_another_directory_without_a_mode(machine, import_file):
    import_file("1/notes.txt", FIRST)
    assert import_file("2/notes.txt", SECOND) == {"notes.txt": FIRST}
    assert machine.counts.rejected_count == 1
    assert import_file("2/notes.txt", SECOND, mode="upsert") == {"notes.txt": SECOND}


def test_two_sources_hold_the_same_row_independently(machine, import_file):
    for source in "abab":
        import_file(f"{source}.csv", f"Notes\n{FIRST}\n", source=source, mode="snapshot")
    assert (len(machine.read_texts()), machine.counts.unchanged_count) == (2, 1)
    [first_id] = import_file("a.csv", "Notes\n", source="a")
    machine.retract_documents([first_id])
    assert import_file("a.csv", f"Notes\n{FIRST}\n", source="a") == {}
