"""Keys, versions, deletions and restrictions: what a row changes besides its text."""

import json
import os
from datetime import UTC, datetime

import pytest

from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.document import Deletion, Document, Provenance, Restriction
from fedanswer.member.importers import ImportOptions, RejectedRow, parse_column_map, read_documents
from tests.importers import writers

TEXT = "Account 5501288170 received a wire."
PLACEHOLDER = "__debezium_unavailable_value"


def summarize(rows):
    """Return each rejection's code, and each change's type and ID."""
    return [r.code if isinstance(r, RejectedRow) else (type(r), r.id) for r in rows]


def list_restrictions(rows):
    """Return the changes of `rows`, which must be restrictions, without their causes."""
    changes = (row for row in rows if not isinstance(row, RejectedRow))
    return [Restriction(row.id, row.version, row.is_restricted, row.is_sar) for row in changes]


def write_rows(suffix, rows):
    if suffix == "jsonl":
        return "".join(json.dumps(row) + "\n" for row in rows)
    return getattr(writers, f"write_{suffix}")([[*rows[0]], *([*r.values()] for r in rows)])


def test_composite_key_has_the_declared_order_and_needs_every_part(read_changes):
    content = f"Seq,Case,Notes\n1,C-7,{TEXT}\n2,C-7,Paid.\n2|x,C,Paid.\n,C-7,Closed.\n"
    rows = read_changes("a.csv", content, ["id=Case", "id=Seq"])
    ids = ["C-7|1", "C-7|2", "C|2\\|x"]
    assert summarize(rows) == [*((Document, each) for each in ids), "invalid_document"]


@pytest.mark.parametrize("suffix", ["csv", "xlsx", "jsonl"])
@pytest.mark.parametrize(
    ("column", "live", "deleted"),
    [
        ("is_deleted", "f", "t"),
        ("__deleted", "false", "true"),
        ("IsDeleted", False, True),
        ("_fivetran_deleted", 0, 1),
        ("DELETE_FLAG", "N", "Y"),
        ("_ab_cdc_deleted_at", None, "2026-03-02T10:00:00Z"),
        ("deleted_at", "9999-12-31", "3/4/26"),
        ("Op", "U", "D"),
        ("_change_type", "update_postimage", "delete"),
        ("__$operation", 4, 1),
    ],
)
def test_flagged_row_deletes(read_changes, suffix, column, live, deleted):
    rows = [{"id": "1", column: live, "text": TEXT}, {"id": "2", column: deleted, "text": TEXT}]
    content = write_rows(suffix, [*rows, {"id": "3", column: deleted, "text": None}])
    expected = [(Document, "1"), (Deletion, "2"), (Deletion, "3")]
    assert summarize(read_changes(f"a.{suffix}", content)) == expected
    assert [notice.code for notice in read_changes.notices] == ["deleted_rows"]
    ignoring_rows = read_changes(f"a.{suffix}", write_rows(suffix, rows), ["is_deleted="])
    assert summarize(ignoring_rows) == [(Document, "1"), (Document, "2")]


def test_declared_flag_deletes_and_an_unknown_value_is_rejected(read_changes):
    content = f"id,text,Gone\n1,{TEXT},no\n2,{TEXT},yes\n3,{TEXT},soon\n"
    rows = read_changes("a.csv", content, ["is_deleted=Gone"])
    assert summarize(rows) == [(Document, "1"), (Deletion, "2"), "invalid_document"]
    assert summarize(read_changes("a.csv", content, ["is_deleted=Gon"])) == ["missing_column"]


def test_deleted_row_without_a_key_deletes_its_content(read_changes):
    [deletion, live] = read_changes("a.csv", f"text,deleted\n{TEXT},Y\n{TEXT},N\n")
    assert deletion == Deletion(live.id, deleted_text=TEXT, alias_ids=live.alias_ids)


@pytest.mark.parametrize(
    ("names", "values"),
    [
        ("_change_type", "update_preimage"),
        ("__$operation", "3"),
        ("METADATA$ACTION,METADATA$ISUPDATE", "DELETE,TRUE"),
    ],
)
def test_row_before_an_update_changes_nothing(read_changes, names, values):
    assert read_changes("a.csv", f"id,text,{names}\n1,{TEXT},{values}\n") == []


@pytest.mark.parametrize(
    ("column", "ascending_values"),
    [
        ("version", ["9", "10", "10.2", "10.10", "256"]),
        ("updated_at", ["2026-03-01 23:00:00+02", "2026-03-01T22:00:00.5Z", "1772445600000000"]),
        ("LastModifiedDate", ["3/14/2026 9:30 AM", "3/14/2026 1:00 PM"]),
        ("__lsn", ["0/FF", "256", "1/0"]),
        ("__$start_lsn", ["0x000000270000075800FF", "00000027:00000759:0001"]),
    ],
)
def test_versions_sort_as_their_values(read_changes, column, ascending_values):
    lines = (f"1,{TEXT} {index},{value}\n" for index, value in enumerate(ascending_values))
    versions = [
        row.version for row in read_changes("a.csv", f"note_id,text,{column}\n" + "".join(lines))
    ]
    assert versions == sorted(set(versions))
    assert (len(versions), len({version[0] for version in versions})) == (len(ascending_values), 1)
    assert read_changes.notices == []


@pytest.mark.parametrize(
    "ascending_values",
    [
        ["46083", "46083.05", "46083.395833", "46083.75", "46084.0"],
        ["1772445600.25", "1772445600.5", "1772445601"],
        ["31.12.2025", "14.03.2026", "2.4.2026", "02.04.2026 09:30"],
        ["31.12.25", "14.03.26", "02.04.26"],
    ],
)
def test_declared_times_with_dots_are_no_release_numbers(read_changes, ascending_values):
    content = "id,text,Seen\n" + "".join(f"1,{TEXT},{value}\n" for value in ascending_values)
    rows = read_changes("a.csv", content, ["version=Seen"], date_order="dmy")
    versions = [row.version for row in rows]
    assert versions == sorted(set(versions))
    assert len({version[0] for version in versions}) == 1


def test_log_position_outranks_a_time_and_has_no_order_with_a_counter(read_changes):
    content = f"id,text,updated_at,lsn,Rev\n1,{TEXT},2026-03-01,7,7\n"
    versions = [
        read_changes("a.csv", content, columns)[0].version
        for columns in ([], ["version=lsn"], ["version=updated_at"], ["version=Rev"])
    ]
    assert versions[0] == versions[1]
    assert len({version[0] for version in versions}) == 3
    assert read_changes("a.csv", content, ["version="])[0].version == b""


def test_unreadable_version_is_rejected_only_if_it_is_declared(read_changes):
    content = f"id,text,Updated\n1,{TEXT},03/04/2026\n"
    assert read_changes("a.csv", content)[0].version == b""
    assert [notice.code for notice in read_changes.notices] == ["invalid_version"]
    assert summarize(read_changes("a.csv", content, ["version=Updated"])) == ["invalid_version"]
    assert read_changes("a.csv", content, date_order="mdy")[0].version


def test_notes_of_one_case_are_no_versions(read_changes):
    content = f"case_id,text,updated_at\n1,{TEXT},2026-03-01\n1,Paid.,2026-03-02\n"
    assert summarize(read_changes("a.csv", content)) == [(Document, "1"), "duplicate_id"]


def test_newer_version_in_one_file_lifts_a_restriction(read_changes):
    rows = read_changes("a.csv", f"id,text,restricted,version\n1,{TEXT},Y,1\n1,{TEXT},N,2\n")
    assert [row.is_restricted for row in rows] == [True, False]


@pytest.mark.parametrize("has_schema", [False, True])
def test_debezium_events(read_changes, has_schema):
    row = {"id": 1, "narrative": TEXT}
    events = [
        {"before": None, "after": row, "op": "c", "source": {"lsn": 90}},
        {
            "before": None,
            "after": row | {"narrative": PLACEHOLDER},
            "op": "u",
            "source": {"lsn": 300},
        },
        {"before": {"id": 1}, "after": None, "op": "d", "source": {"lsn": 301}},
    ]
    events = [{"schema": {}, "payload": each} for each in events] if has_schema else events
    inserted, updated, deletion = read_changes("a.jsonl", write_rows("jsonl", [*events, None]))
    assert (inserted.text, inserted.keeps_text, updated.keeps_text) == (TEXT, False, True)
    assert deletion == Deletion("1", deletion.version, provenance=Provenance(event="change"))
    assert inserted.version < updated.version < deletion.version


@pytest.mark.parametrize("suffix", ["csv", "jsonl"])
def test_placeholder_keeps_the_whole_text_or_rejects_its_row(read_changes, suffix):
    [row] = read_changes(f"a.{suffix}", write_rows(suffix, [{"id": "1", "text": PLACEHOLDER}]))
    assert row.keeps_text
    for name in ("title", "comments", "account"):
        content = write_rows(suffix, [{"id": "1", "text": TEXT, name: PLACEHOLDER}])
        assert summarize(read_changes(f"a.{suffix}", content)) == ["missing_text"]


@pytest.mark.parametrize(
    ("name", "row"),
    [
        ("a.csv", "1,2026-03-04,,Y"),
        ("a.csv", f"1,03/04/2026,{TEXT},Y"),
        ("a.csv", "1,2026-03-04,Paid, twice.,Y"),
        ("a.csv", "1,2026-03-04,Paid.\nClosed.,Y"),
        ("a.csv", '1,2026-03-04,"Paid.,Y'),
        ("Privileged/a.csv", "1,2026-03-04,,N"),
    ],
)
def test_rejected_row_still_restricts(read_changes, name, row):
    rows = read_changes(name, f"id,date,text,restricted\n{row}\n")
    assert list_restrictions(rows) == [Restriction("1", b"", True)]
    assert isinstance(rows[0], RejectedRow)


def test_rejected_object_still_marks_with_its_version(read_changes):
    objects = [
        {"id": "1", "text": TEXT, "version": 2},
        {"id": "1", "is_restricted": True, "version": 2},
        {"id": "2", "type": "sar", "text": ""},
        {"id": "3", "text": ""},
    ]
    document, *rows = read_changes("a.jsonl", write_rows("jsonl", objects))
    expected = [Restriction("1", document.version, True), Restriction("2", is_sar=True)]
    assert list_restrictions(rows) == expected


def test_hidden_row_still_restricts(read_changes):
    def hide_row(sheet):
        sheet.row_dimensions[2].hidden = True

    content = writers.edit_workbook([["id", "text", "restricted"], [1, TEXT, "Y"]], hide_row)
    assert summarize(read_changes("a.xlsx", content)) == ["hidden_cells", (Restriction, "1")]


@pytest.mark.parametrize(
    ("name", "content"),
    [("Privileged/a.pdf", b"%PDF"), ("a.txt", b"Privileged and Confidential\n\xe9")],
)
def test_unreadable_file_still_restricts(read_changes, name, content):
    rows = read_changes(name, content)
    assert Restriction(name.rpartition("/")[2], b"", True) in list_restrictions(rows)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("Restricted", "Yes"),
        ("Privileged Matter", "Y"),
        ("Category", "Restricted"),
        ("Type", "SAR"),
    ],
)
def test_no_cut_of_the_last_row_removes_its_marking(read_changes, name, value):
    content = f'id,text,Branch,{name}\n1,"Paid, twice.",Akron,\n2,{TEXT},Dayton,{value}\n'
    for length in range(content.index("\n2") + 2, len(content)):
        *_, last = read_changes("a.csv", content[:length])
        assert (
            isinstance(last, RejectedRow | Restriction) or last.is_restricted or last.type == "sar"
        )


@pytest.mark.parametrize(
    "end", ["Restricted\n1,Paid.,N", "Branch\n1,Paid.,", "Category\n1,Paid.,Scam"]
)
def test_whole_last_row_needs_no_line_break(read_changes, end):
    assert summarize(read_changes("a.csv", f"id,text,{end}")) == [(Document, "1")]


@pytest.mark.parametrize(
    "log_name", ["_delta_log/00000.json", ".hoodie/hoodie.properties", "metadata/v2.metadata.json"]
)
def test_lakehouse_table_is_refused_once_with_the_remedy(tmp_path, log_name):
    data = writers.write_parquet({"id": ["1"], "text": [TEXT]})
    files = {
        f"t/{log_name}": b"{}",
        "t/day=1/a.parquet": data,
        "t/b.parquet": data,
        "c.parquet": data,
    }
    for name, content in files.items():
        (path := tmp_path / "in" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    (tmp_path / "a.zip").write_bytes(writers.create_zip(files))
    for name, document_count in (("in", 1), ("a.zip", 1), ("in/t/day=1", 0), ("in/t/b.parquet", 0)):
        rows = list(read_documents([tmp_path / name]))
        [rejection] = [row for row in rows if isinstance(row, RejectedRow)]
        assert (rejection.path[-2:], len(rows) - 1) == ("/t", document_count)
        assert "export" in rejection.cause


def test_file_is_identified_by_its_relative_path(tmp_path):
    for name in ("a", "b"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "note.txt").write_text(f"{TEXT} {name}")
    (tmp_path / "c.zip").write_bytes(writers.create_zip({"d/note.txt": b"Paid."}))
    ids = ["a/note.txt", "b/note.txt", "c.zip/d/note.txt"]
    assert summarize(read_documents([tmp_path])) == [(Document, each) for each in ids]
    rows = read_documents([tmp_path / "a", tmp_path / "b"])
    assert summarize(rows) == [(Document, "note.txt"), "duplicate_id"]


def test_marked_copy_of_a_file_restricts_the_earlier_copy(read_changes):
    content = writers.create_zip(
        {"Archive/a.txt": TEXT.encode(), "Privileged/a.txt": TEXT.encode()}
    )
    assert read_changes("z.zip", content)[-1] == Restriction("z.zip/Archive/a.txt", b"", True)


def test_message_is_identified_by_its_message_id_unless_another_has_it(read_changes):
    message = "From a@b.example Sat Mar 14 09:30:00 2026\nMessage-ID: <7@b.example>\n\n{}\n\n"
    first, copy, other = read_changes("a.mbox", "".join(map(message.format, (TEXT, TEXT, "Paid."))))
    assert (first.id, first.identity, copy.id) == ("7@b.example", "message_id", first.id)
    assert other.identity == "content"


@pytest.mark.parametrize("default_date", ["2026-03-14", "path", "modified"])
def test_text_and_captions_can_be_given_a_date(tmp_path, default_date):
    expected = datetime(2026, 3, 14, tzinfo=UTC)
    files = {
        "2026-03-14 note.txt": TEXT,
        "call_20260314093000.vtt": f"WEBVTT\n\n00:01.000 --> 00:02.000\n{TEXT}\n",
    }
    for name, content in files.items():
        (tmp_path / name).write_text(content)
        os.utime(tmp_path / name, (expected.timestamp(),) * 2)
    (tmp_path / "dated.csv").write_text(f"id,text,date\n1,{TEXT},2025-01-20\n")
    documents = read_documents([tmp_path], ImportOptions(default_date=default_date))
    assert [each.created_at for each in documents] == [
        expected,
        expected,
        datetime(2025, 1, 20, tzinfo=UTC),
    ]


def test_invalid_default_date_is_a_usage_error():
    with pytest.raises(UsageError, match="default_date"):
        ImportOptions(default_date="03/04/2026")


def test_given_options_override_the_remembered_ones_by_field():
    columns = parse_column_map(["id=A", "id=B", "text=C"])
    remembered = ImportOptions(column_map=columns, date_order="dmy", default_date="2026-03-14")
    result = remembered.override_with(ImportOptions(column_map=(("id", "D"),), encoding="cp1252"))
    column_map = (("text", "C"), ("id", "D"))
    assert result == ImportOptions(column_map=column_map, date_order="dmy", encoding="cp1252")


@pytest.mark.parametrize(("name", "value"), [("Restricted", "false"), ("Shareable", "true")])
def test_no_cut_of_the_last_row_adds_a_marking(read_changes, name, value):
    content = f"id,version,text,{name}\n2,7,{TEXT},{value}\n"
    for length in range(content.index("\n2") + 2, len(content)):
        [row] = read_changes("a.csv", content[:length])
        assert isinstance(row, RejectedRow) or not row.is_restricted


def test_operation_that_may_be_a_debit_needs_a_declaration(read_changes):
    content = f"id,text,Operation\n1,{TEXT},D\n2,Paid.,DELETE\n"
    assert summarize(read_changes("a.csv", content)) == ["ambiguous_column", (Deletion, "2")]
    assert read_changes("a.csv", content, ["is_deleted=Operation"])[0] == Deletion("1")
    assert read_changes("a.csv", content, ["is_deleted="])[0].text == TEXT


def test_rejected_row_without_a_key_restricts_its_content(read_changes):
    rows = [["text", "Account", "restricted"], [TEXT, "7702938841", "Y"]]
    [document] = read_changes("a.xlsx", writers.write_xlsx(rows))
    content = writers.edit_workbook(rows, lambda s: setattr(s.row_dimensions[2], "hidden", True))
    rows = read_changes("a.xlsx", content)
    assert list_restrictions(rows) == [Restriction(document.id, b"", True)]
