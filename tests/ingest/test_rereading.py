"""The first import after an upgrade reads unedited records differently than release 0.5.0 did."""

import time
from itertools import count

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.sources import DEFAULT_SOURCE
from fedanswer.member.importers import read_documents
from fedanswer.member.ingest.changes import remove_qualifiers

NOTE = "Velocity rule hit."
EARLIER_RELEASE_AT_S = 1000.0


def write_table(path, has_key=True, note=NOTE, birth_date="1974-03-14", day="2026-01-14"):
    header, row = "Customer Name,DOB,Alert Date,Notes", f"Fay Thornton,{birth_date},{day},{note}"
    path.write_text(f"{'id,' * has_key}{header}\n{'1,' * has_key}{row}\n")
    return path


def import_as_release_0_5_0(machine, path, source):
    rows = map(remove_qualifiers, read_documents([path]))
    machine.import_documents(str(path), rows, source=source)
    times = {"updated_at_s": EARLIER_RELEASE_AT_S, "earlier_release_at_s": None}
    machine.imports.sources.update_state(source or DEFAULT_SOURCE, **times)


@pytest.fixture
def has_arrival(machine, monkeypatch):
    """Return a function that imports a file, and returns whether a watch would report its row."""
    times_s = count(int(time.time()) + 100, 100)

    def import_later(path, **options):
        now_s = next(times_s)
        monkeypatch.setattr(time, "time", lambda: now_s)
        assert machine.import_path(path, **options).updated_count == 1
        return machine.collection.get_last_arrival_time() == now_s

    return import_later


@pytest.mark.parametrize("has_key", [False, True])
@pytest.mark.parametrize("source", [None, "alerts"])
def test_snapshot_that_adds_columns_edits_no_row(machine, tmp_path, has_arrival, has_key, source):
    import_as_release_0_5_0(machine, path := write_table(tmp_path / "a.csv", has_key), source)
    (feed := tmp_path / "feed.csv").write_text("id,text\n2,Paid.\n")
    machine.import_path(feed, source=source)
    machine.delete_documents(["2"])
    machine.start_silo()
    assert not has_arrival(path, source=source, mode="snapshot")
    assert all(item.qualifiers for item in machine.read_documents().values())
    write_table(path, has_key, birth_date="1991-07-22")
    assert has_arrival(path, source=source, mode="snapshot")


@pytest.mark.parametrize("age_s", [-1, 1, None])
def test_other_import_edits_no_row_only_if_its_file_is_older(machine, tmp_path, has_arrival, age_s):
    import_as_release_0_5_0(machine, path := write_table(tmp_path / "a.csv"), None)
    exported_at_s = age_s and EARLIER_RELEASE_AT_S - age_s
    assert has_arrival(path, exported_at_s=exported_at_s) == (age_s != 1)


@pytest.mark.parametrize(("addition", "is_edit"), [("Paid.", True), ("We filed a SAR.", False)])
def test_only_a_disclosed_edit_of_such_a_row_arrives(
    machine, tmp_path, has_arrival, addition, is_edit
):
    import_as_release_0_5_0(machine, path := write_table(tmp_path / "a.csv"), "alerts")
    write_table(path, note=f"{NOTE} {addition}")
    assert has_arrival(path, source="alerts", mode="snapshot") == is_edit


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_first_birth_date_of_a_current_row_is_an_edit(machine, tmp_path, has_arrival, is_upgraded):
    path = write_table(tmp_path / "a.csv", birth_date="", day="")
    if is_upgraded:
        import_as_release_0_5_0(machine, path, "alerts")
    machine.import_path(path, source="alerts", mode="snapshot" if is_upgraded else "upsert")
    assert has_arrival(write_table(path), source="alerts", mode="snapshot")


CHECKED, UNCHECKED = "<input type=checkbox checked>", "<input type=checkbox>"


@pytest.mark.parametrize(
    ("markup", "earlier_text", "edited_markup"),
    [
        ("Now <s>cleared</s> open.", "Now cleared open.", "Now <s>cleared</s> closed."),
        (
            f"Fraud: {CHECKED} Yes {UNCHECKED} No",
            "Fraud: [x];  Yes: [ ];  No",
            f"Fraud: {CHECKED} Unknown {UNCHECKED} No",
        ),
        (
            f"Fraud: {CHECKED} Yes {UNCHECKED} No",
            "Fraud: [x];  Yes: [ ];  No",
            f"Fraud: {CHECKED} Yes",
        ),
    ],
)
def test_appended_file_gets_its_new_reading_but_no_edit(
    machine, tmp_path, markup, earlier_text, edited_markup
):
    def append_file(content):
        path.write_text(f"<p>{content}</p>")
        return machine.import_path(path, source="forms", mode="append")

    (path := tmp_path / "form.html").write_text(f"<p>{markup}</p>")
    (document,) = read_documents([path])
    earlier = replace(document, text=earlier_text)
    machine.import_documents(str(path), [earlier], source="forms", mode="append")
    assert append_file(edited_markup).rejected_count == 1
    assert append_file(markup).updated_count == 1
    assert machine.read_texts() == {document.id: document.text}
    assert append_file(markup).unchanged_count == 1
    assert append_file(f"Fraud: {UNCHECKED} Yes {CHECKED} No").rejected_count == 1
