"""Across commands, distinct records do not replace each other, and retracted ones do not return."""

from contextlib import nullcontext, suppress
from random import Random

import pytest
from msgspec.structs import replace

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Document
from fedanswer.importers import ImportOptions, parse_column_map
from fedanswer.importers.files import list_files, read_files
from fedanswer.importers.identity import derive_id
from fedanswer.member.index import row_assignment
from fedanswer.member.index.importing import Importer
from fedanswer.member.silo.admin import batching
from fedanswer.member.silo.ledger import encode_entry
from tests.importers import writers
from tests.silo.machines import Machine, Stores, create_legacy_entry
from tests.support import expect_error

FIRST, SECOND = "Account 71100050 got a wire.", "The caller ordered checks."
MAIL = f"From: ann@bank.example\nSubject: Wire\n\n{FIRST}\n"


@pytest.fixture
def machine(tmp_path):
    (machine := Machine(tmp_path / "collection", Stores())).start_silo()
    yield machine
    machine.stop_silo()


@pytest.fixture
def import_file(machine, tmp_path):
    """Return a function that imports a file, and returns the searched texts by ID."""

    def find_known_ids(ids):
        references = list(map(machine.collection.get_reference, ids))
        return {
            *machine.imports.find_expected_ids(ids),
            *machine.collection.resolve_references(references),
        }

    def write_and_import(name, content, *columns):
        (path := tmp_path / name).write_bytes(
            content.encode() if isinstance(content, str) else content
        )
        options = ImportOptions(column_map=parse_column_map(columns))
        rows = read_files(list_files([path]), options, find_known_ids=find_known_ids)
        machine.import_documents(name, list(rows))
        return {
            key: each.text
            for key, each in machine.read_documents().items()
            if not each.is_restricted
        }

    return write_and_import


@pytest.mark.parametrize("columns", [("Case ID", "Case ID"), ("Note ID", "Call ID")])
def test_inferred_id_replaces_no_other_record(machine, import_file, columns):
    import_file("a.csv", f"{columns[0]},Notes\n7,{FIRST}\n")
    content = f"{columns[1]},Notes\n7,{SECOND}\n8,{SECOND}\n"
    with expect_error("duplicate_id"):
        import_file("b.csv", content)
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
    [counts] = machine.import_documents("a", [Document("7", FIRST, id_column="noteid")])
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


def test_added_comment_and_another_order_add_no_rows(import_file):
    import_file("a.csv", "Notes,Description\nCall logged,\n")
    rows = [f"Call logged,{text}\n" for text in (FIRST, SECOND)]
    for each in (rows, rows[::-1]):
        assert len(import_file("a.csv", "Notes,Description\n" + "".join(each))) == 2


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
    assert import_file("b.csv", later or first, *columns) == {}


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
    assert import_file("b.csv", f"Description\n{FIRST}") == {}


def test_inferred_id_replaces_no_record_with_an_explicit_id(machine, import_file):
    import_file("a.csv", f"ID,Notes\n7,{FIRST}\n")
    with suppress(FedanswerError):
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
    [text] = import_file("form.pdf", write_form("71100050")).values()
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
    import_file("a.csv", f"{header}{row},no\n", "account=Account")
    machine.retract_documents([empty_id])
    machine.replace_disk()
    assert len(import_file("a.csv", f"{header}{row},no\n", "account=Account")) == 1
    assert machine.list_missing_sources() == []
    assert import_file("a.csv", f"{header}{row},yes\n", "account=Account") == {}


@pytest.mark.parametrize(("name", "flag"), [("a.csv", "no"), ("b.csv", "yes"), ("both.zip", "yes")])
def test_edited_comment_replaces_its_row_in_the_same_file_or_with_a_marking(
    machine, import_file, name, flag
):
    first, later = (
        f"Notes,Comments,SAR Filed\n{FIRST},{end}\n" for end in ("Open.,no", f"Closed.,{flag}")
    )
    import_file("a.csv", first)
    content = writers.create_zip({"a.csv": first, "b.csv": later}) if "zip" in name else later
    assert list(import_file(name, content).values()) == [f"{FIRST}\n\nClosed."]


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
    assert len(import_file("a.csv", f"{content}71100050", "account=Account")) == 1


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
    machine.import_documents(name, [legacy])
    for _ in range(2):
        stored = import_file(name, content)
        assert machine.read_documents()[legacy.id].text != legacy.text
        assert len(stored) == 1 + (name == "a.mbox")


def store_legacy_import(machine, source, *documents):
    machine.collection.add_documents(documents, b"\1")
    machine.stores.payloads.append(encode_entry(create_legacy_entry(b"\1", source, documents)))
    machine.start_silo()
    machine.record_imports()


def store_row_of_earlier_release(machine):
    row_id = derive_id("row", "Call logged", None, None)
    store_legacy_import(machine, "a.csv", Document(row_id, f"Call logged\n\n{FIRST}"))


def test_edited_comment_replaces_a_row_of_an_earlier_release(machine, import_file):
    store_row_of_earlier_release(machine)
    stored = import_file("a.csv", f"Notes,Comments\nCall logged,{SECOND}\n")
    assert list(stored.values()) == [f"Call logged\n\n{SECOND}"]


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
        return machine.import_documents("a.mbox", list(read_files(list_files([path]))))[0]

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
    assert (machine.imports.is_complete, machine.collection.outdated_count) == (True, 1)
    assert len(import_file("a.mbox", "\n".join(MESSAGES[:2]))) == 1
    assert machine.collection.outdated_count == 0


OTHER = "Account 82200061 got a wire."
PATTERN = "The caller was told to buy gift cards and to read out their codes."
BOILERPLATE = "The monitoring system has raised this alert without any manual review."
EQUAL, RANKED = "Description,Comments", "Notes,Comments"


def format_table(header, *rows):
    lines = (",".join(f'"{cell}"' for cell in ("2026-03-14", *row)) for row in rows)
    return "\n".join([f"Date,{header}", *lines])


@pytest.mark.parametrize("header", [EQUAL, RANKED])
@pytest.mark.parametrize(
    ("retracted", "edited"),
    [
        ((FIRST, "Open."), (FIRST, "Closed.")),
        ((FIRST, "Open."), (FIRST, "")),
        ((FIRST, "Open."), (FIRST, f"{PATTERN} See ticket 5512345.")),
        ((FIRST, "Ticket 5512345."), (FIRST, "Ticket 5512399.")),
        ((f"{FIRST}\n\n{SECOND}", "Open."), (f"{FIRST}\n\n{SECOND}", "Closed.")),
        ((PATTERN, "Reviewed by Ann Lee."), (PATTERN, "Closed.")),
        (("Devon Pike sent it.", "Open."), ("Devon Pike sent it.", "Closed.")),
        (("Call logged", FIRST), ("Call reviewed", FIRST)),
        (("Call logged", PATTERN), ("Call reviewed", PATTERN)),
    ],
)
def test_retracted_row_does_not_return_with_another_column_edited(
    machine, import_file, header, retracted, edited
):
    machine.retract_documents(list(import_file("a.csv", format_table(header, retracted))))
    machine.replace_disk()
    for name in ("a.csv", "b.csv"):
        assert import_file(name, format_table(header, edited)) == {}


@pytest.mark.parametrize(
    ("retracted", "edited"),
    [
        (("Call logged", FIRST), ("Call logged", "Closed: 7110-0050 was the victim's.")),
        (("Call logged", FIRST), ("Call logged", "")),
        (("Call logged", PATTERN), ("Call logged", f"{PATTERN} Closed.")),
        (("Call logged", "A call from Devon Pike."), ("Call logged", "Pike has called.")),
        (("Devon Pike called", "Ticket 5512345."), ("Devon Pike called", "Closed.")),
        ((PATTERN, "Ticket 5512345."), (PATTERN, "Ticket 5512399.")),
        (("Gift card scam", "Under review."), ("Gift card scam", "Closed.")),
    ],
)
def test_retracted_row_does_not_return_with_its_further_text_edited(
    machine, import_file, retracted, edited
):
    ids = list(import_file("a.csv", format_table(RANKED, retracted)))
    for _ in range(2):
        machine.retract_documents(ids)
        assert import_file("a.csv", format_table(RANKED, edited)) == {}


@pytest.mark.parametrize(
    ("header", "retracted", "new"),
    [
        (RANKED, ("Call logged", FIRST), ("Call logged", OTHER)),
        (RANKED, ("Rule 17 Fired", FIRST), ("Rule 17 Fired", SECOND)),
        (RANKED, ("Call logged", PATTERN), ("Call logged", OTHER)),
        (RANKED, ("Call logged", f"{FIRST} Lost $500."), ("Call logged", f"{OTHER} Lost $500.")),
        (RANKED, (FIRST, BOILERPLATE), (OTHER, BOILERPLATE)),
        (EQUAL, ("Call logged", FIRST), ("Call logged", OTHER)),
        (EQUAL, ("Wire fraud alert", "Bo called"), ("Wire fraud alert", "Al wrote")),
        (EQUAL, (BOILERPLATE, FIRST), (BOILERPLATE, OTHER)),
        (EQUAL, (BOILERPLATE, SECOND), (BOILERPLATE, OTHER)),
        (EQUAL, (FIRST, BOILERPLATE), (SECOND, BOILERPLATE)),
        (EQUAL, (FIRST, "Hotline 800-555-0100"), (SECOND, "Hotline 800-555-0100")),
        (EQUAL, (PATTERN, "Reviewed by Ann Lee."), (SECOND, "Reviewed by Ann Lee.")),
    ],
)
@pytest.mark.parametrize("is_alone", [False, True])
def test_new_row_that_shares_a_column_with_a_retracted_one_is_imported(
    machine, import_file, header, retracted, new, is_alone
):
    ids = list(import_file("a.csv", format_table(header, retracted)))
    machine.retract_documents(ids)
    machine.retract_documents(ids)
    content = format_table(header, new, *[retracted] * (not is_alone))
    for _ in range(2):
        assert list(import_file("a.csv", content).values()) == ["\n\n".join(new)]
        machine.replace_disk()


def test_boilerplate_of_an_export_blocks_none_of_its_rows(machine, import_file):
    rows = [(BOILERPLATE, f"A call from {name}.") for name in ("Devon Pike", "Bo Lee", "Al Roe")]
    machine.retract_documents(list(import_file("a.csv", format_table(EQUAL, rows[0]))))
    assert len(import_file("a.csv", format_table(EQUAL, *rows))) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It may be the edited retracted row")
def test_new_row_that_shares_a_long_first_column_is_imported(machine, import_file):
    first, later = (format_table(RANKED, (BOILERPLATE, text)) for text in (FIRST, OTHER))
    machine.retract_documents(list(import_file("a.csv", first)))
    assert import_file("a.csv", later)


@pytest.mark.parametrize("row_count", [3, 70])
def test_rows_with_one_label_survive_a_shifted_export(machine, import_file, row_count):
    rows = [("Call logged", f"Account {71100000 + n} got a wire.") for n in range(row_count + 1)]
    import_file("a.csv", format_table(RANKED, *rows[1:]))
    for _ in range(2):
        stored = import_file("a.csv", format_table(RANKED, *rows))
        assert sorted(stored.values()) == list(map("\n\n".join, rows))
        machine.replace_disk()


@pytest.mark.parametrize("is_one_command", [False, True])
@pytest.mark.parametrize(
    ("text", "expected"), [(OTHER, [FIRST]), ("Closed 93300072.", [FIRST, OTHER])]
)
def test_marked_row_replaces_only_its_own_version(import_file, is_one_command, text, expected):
    header = f"{RANKED},Restricted"
    files = {
        "a.csv": format_table(header, ("Call logged", FIRST, "no"), ("Call logged", OTHER, "no")),
        "b.csv": format_table(header, ("Call logged", f"{text} Reported.", "yes")),
    }
    files = {"both.zip": writers.create_zip(files)} if is_one_command else files
    stored = [import_file(*file) for file in files.items()][-1]
    assert sorted(stored.values()) == [f"Call logged\n\n{each}" for each in expected]


def test_json_objects_with_one_hash_are_both_kept(import_file):
    content = "".join(f'{{"notes": "Call logged", "comments": "{t}"}}\n' for t in (FIRST, OTHER))
    assert len(import_file("a.jsonl", content, "id=")) == 2


def test_explicit_id_replaces_a_row_with_a_derived_one(import_file):
    [row_id] = import_file("a.csv", format_table(RANKED, ("Call logged", FIRST)))
    assert import_file("b.csv", f"ID,Notes\n{row_id},{OTHER}\n") == {row_id: OTHER}


@pytest.mark.parametrize(
    ("source", "text", "is_replaced"),
    [
        ("/in/notes-0314.csv", OTHER, True),
        ("/in/notes-0315.csv", OTHER, True),
        ("/in", OTHER, True),
        ("/fixes.csv", "The victim owns 71100050.", True),
        ("/fixes.csv", "The account got a check.", True),
        ("/in/calls-0314.csv", OTHER, False),
        ("/in/calls-0314.csv", SECOND, False),
    ],
)
def test_inferred_id_replaces_only_its_own_record_of_an_earlier_release(
    machine, source, text, is_replaced
):
    store_legacy_import(machine, "/in/notes-0314.csv", Document("7", FIRST))
    with nullcontext() if is_replaced else expect_error("duplicate_id"):
        machine.import_documents(source, [Document("7", text, id_column="noteid")])
    assert machine.read_documents()["7"].text == (text if is_replaced else FIRST)


def test_inferred_id_replaces_no_record_that_was_stored_during_its_analysis(machine, monkeypatch):
    commit_plan = Importer._commit_plan

    def import_and_commit(*arguments):
        monkeypatch.undo()
        machine.import_documents("a", [Document("7", FIRST, id_column="noteid")])
        return commit_plan(*arguments)

    monkeypatch.setattr(Importer, "_commit_plan", import_and_commit)
    with expect_error("duplicate_id"):
        machine.import_documents("b", [Document("7", SECOND, id_column="callid")])
    assert machine.read_documents()["7"].text == FIRST


def test_batches_have_the_boundaries_of_an_earlier_release(monkeypatch):
    """A recovery recognizes a large batch of that release only as a whole."""
    monkeypatch.setattr(batching, "TARGET_BATCH_BYTES", 200)
    batch_counts = {
        len(list(batching.create_batches([Document("7", FIRST, id_column=name)] * 20)))
        for name in ("", "transcriptid")
    }
    assert len(batch_counts) == 1


def test_row_that_equals_a_replaced_one_is_recovered_under_its_own_id(
    machine, import_file, tmp_path
):
    comments = ["Open.", "Open. Seen.", "Open.", "Open. Seen. Closed."]
    files = {f"{n}.csv": format_table(RANKED, (FIRST, text)) for n, text in enumerate(comments)}
    import_file("0.csv", files.pop("0.csv"))
    machine.collection.write_backup(tmp_path / "backup")
    stored = [import_file(*file) for file in files.items()][-1]
    machine.replace_disk(tmp_path / "backup")
    assert [import_file(n, files[n]) for n in machine.list_missing_sources()][-1] == stored
    assert machine.imports.is_complete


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


@pytest.mark.parametrize(
    ("first", "later", "expected"),
    [
        ("1", "2", "2"),
        ("12", "13", "13"),
        ("12", "23", "123"),
        ("12", "34", "1234"),
        ("213", "342", "234"),
    ],
)
def test_only_a_row_that_changed_in_place_is_a_correction(import_file, first, later, expected):
    def list_rows(digits):
        return [("Call logged", f"Account 7110005{digit} got a wire.") for digit in digits]

    for digits in (first, later):
        stored = import_file("a.csv", format_table(RANKED, *list_rows(digits)))
    assert sorted(stored.values()) == list(map("\n\n".join, list_rows(expected)))


def test_marked_edit_replaces_the_row_of_a_second_file(import_file):
    for text, flag in ((OTHER, "no"), (f"Closed. {OTHER}", "yes")):
        rows = {"a.csv": ("Call logged", FIRST, "no"), "b.csv": ("Call logged", text, flag)}
        files = {name: format_table(f"{RANKED},Restricted", row) for name, row in rows.items()}
        stored = import_file("both.zip", writers.create_zip(files))
    assert list(stored.values()) == [f"Call logged\n\n{FIRST}"]


@pytest.mark.parametrize("comment", ["", "Closed.", OTHER])
def test_retracted_narrative_does_not_return_without_its_identifier(machine, import_file, comment):
    first, later = (
        format_table("Notes,Description,Comments", ("Customer call", PATTERN, text))
        for text in (FIRST, comment)
    )
    machine.retract_documents(list(import_file("a.csv", first)))
    assert import_file("a.csv", later) == {}


@pytest.mark.parametrize("header", [RANKED, EQUAL, "Comments,Description"])
def test_standard_comment_with_an_identifier_blocks_no_other_row(machine, import_file, header):
    step = -1 if header.startswith("Comments") else 1
    first, later = (
        format_table(header, (f"A wire went to {name}.", "Referred to 800-555-0142.")[::step])
        for name in ("Devon Pike", "Bo Lee")
    )
    machine.retract_documents(list(import_file("a.csv", first)))
    assert len(import_file("b.csv", later)) == 1


@pytest.mark.parametrize("narrative", [FIRST, PATTERN])
@pytest.mark.parametrize("is_one_command", [False, True])
def test_dated_exports_keep_one_version_of_a_row(machine, import_file, narrative, is_one_command):
    files = {}
    for day, (comment, flag) in enumerate([("Open.", "no"), ("Closed.", "no"), ("Closed.", "yes")]):
        files[f"{day}.csv"] = format_table(f"{RANKED},Restricted", (narrative, comment, flag))
        last = ("all.zip", writers.create_zip(files)) if is_one_command else [*files.items()][-1]
        assert list(import_file(*last).values()) == [f"{narrative}\n\n{comment}"] * (flag == "no")
    machine.replace_disk()
    assert (import_file(*last), machine.imports.is_complete) == ({}, True)


def format_calls(numbers):
    return format_table(
        RANKED, *(("Call logged", f"Account {71100000 + n} paid.") for n in numbers)
    )


def test_second_call_about_an_account_replaces_no_row_of_another_file(import_file):
    for name, summary in (("a.csv", PATTERN), ("b.csv", SECOND)):
        row = "Call logged", "Account 71100050", summary
        stored = import_file(name, format_table("Notes,Details,Summary", row))
    assert len(stored) == 2


def test_overwritten_file_replaces_none_of_many_distinct_rows(import_file):
    for start in (0, 70, 140):
        assert len(import_file("a.csv", format_calls(range(start, start + 70)))) == start + 70


def test_retracted_row_does_not_return_with_a_masked_account(machine, import_file):
    def import_call(account):
        row = "Call logged", f"The caller sent $4870 from account {account} for a car."
        return import_file("a.csv", format_table(RANKED, row))

    machine.retract_documents(list(import_call("71100050")))
    assert import_call("****0050") == {}


def test_growing_export_stores_many_rows_once_after_a_retraction(machine, tmp_path):
    def import_calls(row_count):
        (path := tmp_path / "a.csv").write_text(format_calls(reversed(range(row_count))))
        machine.import_documents("a.csv", list(read_files(list_files([path]))), batch_size=50)
        return {name: each.text for name, each in machine.read_documents().items()}

    machine.retract_documents([sorted(import_calls(70))[5]])
    for row_count in (72, 73, 80):
        texts = import_calls(row_count).values()
        assert len(texts) == len(set(texts)) == row_count - 1


@pytest.mark.parametrize("is_sorted", [False, True])
def test_many_rows_with_one_label_are_edited_and_recovered_in_another_order(
    machine, tmp_path, is_sorted
):
    def import_calls(numbers, comment=""):
        content = format_calls(numbers).replace("71100150 paid.", f"71100150 paid.{comment}")
        (path := tmp_path / "a.csv").write_text(content)
        source = f"/{len(content)}"
        machine.import_documents(source, list(read_files(list_files([path]))), batch_size=50)
        return {name: each.text for name, each in machine.read_documents().items()}

    first, numbers = import_calls(range(200)), [200, *range(200)]
    if not is_sorted:
        Random(1).shuffle(numbers)
    later = import_calls(numbers, " Closed.")
    assert (len(later), len(first.items() - later.items())) == (201, 1)
    machine.replace_disk()
    assert (import_calls(numbers, " Closed."), machine.imports.is_complete) == (later, True)


@pytest.mark.parametrize("batch_size", [3, 100])
def test_exports_with_repeated_rows_are_stored_once_and_recovered(machine, tmp_path, batch_size):
    def import_calls(source):
        (path := tmp_path / f"{source}.csv").write_text(format_calls(files[source]))
        documents = list(read_files(list_files([path])))
        machine.import_documents(source, documents, batch_size=batch_size)
        return {name: each.text for name, each in machine.read_documents().items()}

    for seed in range(40):
        random, machine.stores = Random(seed), Stores()
        machine.replace_disk()
        files = {name: random.choices(range(4), k=random.randint(2, 7)) for name in "abc"}
        for source in files:
            stored = import_calls(source)
            assert import_calls(source) == stored, seed
        machine.replace_disk()
        assert [import_calls(each) for each in machine.list_missing_sources()][-1] == stored, seed
        assert machine.imports.is_complete, seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The retracted text is unknown")
def test_retraction_of_an_absent_row_blocks_no_other_row_with_its_label(machine, import_file):
    ids = list(import_file("a.csv", format_calls([1])))
    machine.replace_disk()
    machine.retract_documents(ids)
    assert import_file("b.csv", format_calls([2]))


@pytest.mark.parametrize("max_trials", [None, 5000])
def test_large_reversed_group_is_recovered(machine, tmp_path, monkeypatch, max_trials):
    def import_calls(numbers):
        (path := tmp_path / "a.csv").write_text(format_calls(numbers))
        machine.import_documents("a.csv", list(read_files(list_files([path]))), batch_size=1200)
        return {name: each.text for name, each in machine.read_documents().items()}

    numbers = range(200 if max_trials else 1600)
    stored = import_calls(numbers)
    machine.replace_disk()
    if max_trials:  # Each import then recovers a part, and stores no row under another ID.
        monkeypatch.setattr(row_assignment, "MAX_RECOVERY_TRIALS", max_trials)
        for _ in range(10):
            with suppress(FedanswerError):
                import_calls(reversed(numbers))
    assert (import_calls(reversed(numbers)), machine.imports.is_complete) == (stored, True)


def test_marking_leaves_no_version_of_a_row_with_a_corrected_amount(import_file):
    for amount, marking, others in [(500, "no", []), (550, "no", [OTHER]), (550, "yes", [OTHER])]:
        rows = [("Call logged", f"The caller paid ${amount} for a car.", marking)]
        rows += [("Call logged", text, "no") for text in others]
        stored = import_file("a.csv", format_table(f"{RANKED},Restricted", *rows))
    assert list(stored.values()) == [f"Call logged\n\n{OTHER}"]


def test_dated_exports_keep_one_version_of_a_labelled_row(import_file):
    for day, end in enumerate([("Open.", "no"), ("Closed.", "no"), ("Closed.", "yes")]):
        rows = ("Call logged", FIRST, *end), ("Call logged", OTHER, "Open.", "no")
        stored = import_file(f"{day}.csv", format_table("Notes,Details,Summary,Restricted", *rows))
    assert list(stored.values()) == [f"Call logged\n\n{OTHER}\n\nOpen."]


def test_marked_row_without_an_identifier_replaces_no_row_of_another_file(import_file):
    for name, *cells in (("a.csv", FIRST, "no"), ("b.csv", SECOND, "yes")):
        stored = import_file(name, format_table(f"{RANKED},Restricted", ("Call logged", *cells)))
    assert stored


@pytest.mark.parametrize("row_count", [3, 70])
@pytest.mark.parametrize("is_newest_first", [False, True])
def test_marked_edit_replaces_a_new_row_without_an_identifier(
    import_file, row_count, is_newest_first
):
    rows = [("Call logged", f"{71100000 + n} paid.", "Open.", "no") for n in range(row_count)]
    new = "Call logged", "Marisol Quintero phoned."
    for added in ([], [(*new, "Open.", "no")], [(*new, "Sent to the legal team.", "yes")]):
        table = added + rows if is_newest_first else rows + added
        stored = import_file("a.csv", format_table("Notes,Details,Summary,Restricted", *table))
    assert len(stored) == row_count


@pytest.mark.parametrize("later_indexes", [(2, 0, 1), (1, 0), (1, 2)])
def test_edited_rows_of_one_template_keep_their_ids(import_file, later_indexes):
    def import_calls(indexes, comment):
        names = "Marisol Quintero", "Thaddeus Lindqvist", "Devon Pike"
        rows = (("Call logged", f"{names[i]} phoned about gift cards.", comment) for i in indexes)
        stored = import_file("a.csv", format_table("Notes,Details,Summary", *rows))
        return {(name, text.split("\n\n")[1]) for name, text in stored.items()}

    first, later = import_calls((0, 1), "Open."), import_calls(later_indexes, "Closed.")
    assert (first <= later, len(later)) == (True, len({0, 1, *later_indexes}))


def test_marking_leaves_no_edited_copy_of_a_row_without_an_identifier(import_file):
    for name, comment, marking in [
        ("1", "Open", "no"),
        ("2", "Closed", "no"),
        ("2", "Closed", "yes"),
    ]:
        row = "Call logged", "Wire transfer", f"Zqrac paid for a car. {comment}.", marking
        stored = import_file(
            f"day{name}.csv", format_table("Notes,Details,Summary,Restricted", row)
        )
    assert stored == {}
