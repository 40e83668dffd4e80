import io
import re
import zipfile
from datetime import UTC, date, datetime
from pathlib import PurePath

import openpyxl
import pytest

from fedanswer.member.importers import ImportOptions, read_documents
from fedanswer.member.importers.lists import ListFile
from fedanswer.member.importers.source import InputError
from tests.importers.documents import create_keyed_document, get_legacy_id
from tests.importers.writers import create_zip

MARCH_14 = datetime(2026, 3, 14, tzinfo=UTC)
EXPECTED = [create_keyed_document("007", "José paid, twice.\nSee above.", "sar", None, MARCH_14)]
HEADER = "id,type,text,created_at\n"
TEXT = '"José paid, twice.\nSee above."'
ROW = f"007,sar,{TEXT},2026-03-14\n"


@pytest.mark.parametrize(
    "content",
    [
        HEADER + ROW,
        "\ufeff" + HEADER + ROW,
        (HEADER + ROW).encode("utf-16"),
        pytest.param("unused," * 10_000 + HEADER + "," * 10_000 + ROW, id="wide"),
        (HEADER + ROW).replace("\n", "\r\n"),
        (HEADER + ROW).replace("\n", "\r"),
        "Notes\nExported on 14 March, page 1\n\n" + HEADER + ROW,
        HEADER + "\n,,,\n" + ROW + HEADER,
        f"sep=;\nID;Type;TEXT;Created At\n007;SAR;{TEXT};14.03.2026\n",
        f"Case ID\tType\tNarrative\tDate\n007\tsar\t{TEXT}\t3/14/2026\n",
        f"date|branch|notes|doc_type|note_id\nMarch 14, 2026|7|{TEXT}|sar| 007 \n",
    ],
)
def test_equivalent_spellings_give_the_same_document(read_file, content):
    assert read_file("notes.csv", content) == (EXPECTED, [])


def test_title_that_is_a_column_name_is_not_the_header(read_file):
    documents, rejections = read_file("notes.csv", "Notes\nnarrative,product\nFirst,card\n")
    assert ([document.text for document in documents], rejections) == (["First"], [])


def test_single_column_tsv_keeps_commas(read_file):
    documents, _ = read_file("notes.tsv", "text\nOne, two\n")
    assert [document.text for document in documents] == ["One, two"]


def test_column_map_joins_text_columns_and_ignores_a_column(read_file):
    columns = ["id=Ref #", "text=Findings", "text=Summary", "type="]
    result = read_file("notes.csv", "Ref #,Summary,Findings,type\n1,Short,Long,wire\n", columns)
    assert result == ([create_keyed_document("1", "Long\n\nShort")], [])


@pytest.mark.parametrize(
    ("content", "columns", "expected_code"),
    [
        ("1,CANARY\n", [], "missing_column"),
        ("id,text\n1,CANARY\n", ["title=Heading"], "missing_column"),
        ("sar_id,call_id,text\n1,CANARY,CANARY\n", [], "ambiguous_column"),
        ("id,text\0\n1,CANARY\n", [], "invalid_encoding"),
        ("Ref,Kind,Findings\n1,Note,CANARY\n2,Call,CANARY\n", [], "missing_column"),
        ("Ref,Channel,Remarks\n1,Phone,CANARY\n2,Text,CANARY\n", [], "missing_column"),
        ("Case Notes,,\nRef,Analyst,Findings\n1,Roe,CANARY\n", [], "missing_column"),
    ],
)
def test_unusable_header_rejects_the_file(read_file, content, columns, expected_code):
    documents, [rejection] = read_file("notes.csv", content, columns)
    assert (documents, rejection.row, rejection.code) == ([], None, expected_code)


@pytest.mark.parametrize(
    ("row", "expected_code"),
    [
        (b",sar,CANARY,", "invalid_document"),
        (b"2.02603E+13,sar,CANARY,", "invalid_document"),
        (b"2,CANARY,text,", "invalid_document"),
        (b"2,sar,text,CANARY", "invalid_date"),
        (b"2,sar,CANARY,01/02/2026", "ambiguous_date"),
        (b"2,sar,text,,CANARY", "malformed_row"),
        (b'2,sar,"CANARY" said,', "malformed_row"),
        (b"2,sar,CANARY \xe9,", "invalid_encoding"),
    ],
)
def test_invalid_row_is_rejected_and_other_rows_are_kept(read_file, row, expected_code):
    documents, [rejection] = read_file("notes.csv", (HEADER + ROW).encode() + row + b"\n3,,Last\n")
    assert [document.id for document in documents] == ["007", "3"]
    assert (rejection.row, rejection.code) == (4, expected_code)


def test_unclosed_quote_names_every_affected_line(read_file):
    documents, [rejection] = read_file("notes.csv", 'id,text\n1,"CANARY\n2,b\n3,c\n')
    assert documents == []
    assert "lines 2 to 4" in rejection.cause


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16"])
def test_encoding_option(read_file, encoding):
    assert read_file("a.csv", (HEADER + ROW).encode(encoding), encoding=encoding) == (EXPECTED, [])


def test_derived_ids_are_distinct_and_independent_of_file_position_and_spacing(read_file):
    monday, _ = read_file("monday.csv", "narrative\nSame script\nSame script\nJosé called\n")
    tuesday, _ = read_file("tuesday.csv", "narrative\nNew\nJose\u0301\u00a0called\nSame script\n")
    assert len({document.id for document in [*monday, tuesday[0]]}) == 3
    assert (tuesday[1].id, tuesday[2].id) == (monday[2].id, monday[0].id)


def test_inferred_id_column_never_overwrites_a_row(read_file):
    content = "case_id,note\n1,First\n1,CANARY\n"
    documents, [rejection] = read_file("notes.csv", content)
    assert (len(documents), rejection.row, rejection.code) == (1, 3, "duplicate_id")
    documents, _ = read_file("notes.csv", content, ["id="])
    assert len({document.id for document in documents}) == 2


def test_sar_columns_imply_the_sar_type(read_file):
    assert read_file("a.csv", "SAR ID,Narrative\n1,Text\n") == (
        [create_keyed_document("1", "Text", "sar")],
        [],
    )


@pytest.mark.parametrize(
    ("column", "value", "expected_type", "is_restricted"),
    [
        ("SAR Number", "31000011112222", "sar", False),
        ("Report Type", "SAR - Initial", "sar", False),
        ("Report Type", "Alert", "case_note", False),
        ("Currency", "SAR", "case_note", False),
        ("SAR", "N", "case_note", False),
        ("DoNotShare", "Y", "case_note", True),
        ("DoNotShare", "see counsel", "case_note", True),
        ("DoNotShare", "", "case_note", False),
        ("Restricted", "No", "case_note", False),
        ("Shareable", "false", "case_note", True),
        ("Shareable", "Yes", "case_note", False),
        ("Classification", "Privileged", "case_note", True),
    ],
)
def test_marking_columns(read_file, column, value, expected_type, is_restricted):
    [document], _ = read_file("a.csv", f"id,{column},Narrative\n1,{value},Cash was split.\n")
    assert (document.type, document.is_restricted) == (expected_type, is_restricted)


def test_tab_delimited_text_file_keeps_its_rows_and_types(read_file):
    content = 'id\ttype\ttext\r\n1\tnote\t"Security" called.\r\n2\tsar\tCash.\r\n'
    expected = [
        create_keyed_document("1", '"Security" called.'),
        create_keyed_document("2", "Cash.", "sar"),
    ]
    assert read_file("a.txt", content) == (expected, [])
    assert read_file("c.txt", "id;type;text\n2;sar;Cash.\n") == (expected[1:], [])
    assert len(read_file("b.txt", "Date\t2026-03-14\nNotes\tShe called.\n")[0]) == 1


def test_every_text_column_is_imported_and_only_the_first_decides_the_legacy_id(read_file):
    [alone], _ = read_file("a.csv", "Notes\nClosed.\n")
    documents, _ = read_file("b.csv", "Summary,Notes\nFunds left.,Closed.\nOnly a summary.,\n")
    assert [each.text for each in documents] == ["Closed.\n\nFunds left.", "Only a summary."]
    assert get_legacy_id(documents[0]) == get_legacy_id(alone)


@pytest.mark.parametrize(
    ("column", "expected_code"), [("case_id", "duplicate_id"), ("note_id", None)]
)
def test_case_id_replaces_no_record_of_another_file(tmp_path, column, expected_code):
    (tmp_path / "1.csv").write_text(f"{column},notes\n7,First\n")
    (tmp_path / "2.jsonl").write_text(f'{{"{column}": "7", "notes": "First"}}')
    (tmp_path / "3.json").write_text(f'{{"records": [{{"{column}": "7", "notes": "Second"}}]}}')
    codes = [getattr(row, "code", None) for row in read_documents([tmp_path])]
    assert codes == [None, None, expected_code]


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ("14-MAR-26 09.30.00.000000 PM", "2026-03-14 21:30"),
        ("14MAR2026:09:30:00", "2026-03-14 09:30"),
        ("2026-03-14-09.30.00.000000", "2026-03-14 09:30"),
        ("3/14/2026 9:30 AM ET", "2026-03-14 13:30"),
        ("Sat Mar 14 2026 21:30:00 GMT-0500 (Central Daylight Time)", "2026-03-15 02:30"),
        ("2026-03-14 09:30 UTC+2", "2026-03-14 07:30"),
        ("NULL", "None"),
    ],
)
def test_database_and_script_dates(read_file, value, expected):
    [document], _ = read_file("a.csv", f"id,text,created_at\n1,Text,{value}\n")
    assert str(document.created_at).startswith(expected)


def serialize_workbook(workbook):
    workbook.save(buffer := io.BytesIO())
    return buffer.getvalue()


def test_workbook_reads_all_sheets_as_displayed(read_file):
    workbook = openpyxl.Workbook()
    for row in (["Export"], [], HEADER.strip().split(",")):
        workbook.active.append(row)
    workbook.active.append([7, "sar", "José paid, twice._x000D_\nSee above.", date(2026, 3, 14)])
    workbook.active["A4"].number_format = "000"
    workbook.create_sheet("Empty")
    sheet = workbook.create_sheet("April")
    for row in (["Narrative", "ID"], ["Second", 8.0], ["CANARY", "#N/A"]):
        sheet.append(row)
    documents, [rejection] = read_file("notes.xlsx", serialize_workbook(workbook))
    assert documents == [*EXPECTED, create_keyed_document("8", "Second")]
    assert "(sheet 3), row 3: id is missing" in str(rejection)


def test_hidden_sheet_is_reported_and_not_imported(read_file):
    workbook = openpyxl.Workbook()
    sheet = workbook.create_sheet("CANARY")
    sheet.append(["text"])
    sheet.append(["CANARY"])
    sheet.sheet_state = "hidden"
    documents, [rejection] = read_file("notes.xlsx", serialize_workbook(workbook))
    assert (documents, rejection.code) == ([], "hidden_sheet")


def create_workbook(rows, hidden_columns=""):
    workbook = openpyxl.Workbook()
    for row in rows:
        workbook.active.append(row)
    if hidden_columns:
        workbook.active.column_dimensions.group(hidden_columns[0], hidden_columns[-1], hidden=True)
    return workbook


def test_hidden_rows_are_rejected_and_hidden_columns_still_identify_and_mark(read_file):
    rows = [["id", "type", "text"], [1, "", "CANARY"], [2, "sar", "Shown"], [3, "", "CANARY"]]
    workbook = create_workbook(rows, hidden_columns="AB")
    workbook.active.row_dimensions[2].hidden = True
    workbook.active.row_dimensions[4].hidden = True
    documents, rejections = read_file("notes.xlsx", serialize_workbook(workbook))
    assert documents == [create_keyed_document("2", "Shown", "sar")]
    assert {each.row: each.code for each in rejections} == {2: "hidden_cells", 4: "hidden_cells"}


@pytest.mark.parametrize(
    ("saved_result", "expected_texts", "rejected_rows"),
    [("", ["C"], [2, 3]), ("0", ["C"], [2, 3]), ("7110", ["A\n\n7110", "7110", "C"], [])],
)
def test_row_that_lacks_a_formula_result_is_rejected(
    read_file, saved_result, expected_texts, rejected_rows
):
    rows = [["text", "notes", "Total"], ["A", "=Z1"], ["=Z2"], ["C", None, "=Z3"]]
    with zipfile.ZipFile(io.BytesIO(serialize_workbook(create_workbook(rows)))) as archive:
        value = f"<v>{saved_result}</v>".encode()
        parts = {n: re.sub(b"<v ?/>|<v></v>", value, archive.read(n)) for n in archive.namelist()}
    documents, rejections = read_file("notes.xlsx", create_zip(parts))
    assert [document.text for document in documents] == expected_texts
    assert [each.row for each in rejections if "formula" in each.cause] == rejected_rows
    if rejected_rows:
        with pytest.raises(InputError, match="row 2, a formula"):
            ListFile(PurePath("list.xlsx"), create_zip(parts))


def test_hidden_text_column_is_imported_only_by_name(read_file):
    content = serialize_workbook(create_workbook([["text", "comments"], ["A", "B"]], "B"))
    documents, [rejection] = read_file("notes.xlsx", content)
    assert (documents, rejection.code) == ([], "hidden_cells")
    assert "column B" in rejection.cause
    for column, expected in (("text", "A"), ("comments", "B")):
        [document], rejections = read_file("notes.xlsx", content, [f"text={column}"])
        assert (document.text, rejections) == (expected, [])


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.csv", "id,Payee,text,Restricted,Acct\n1,Ana,Paid.,N,7110\n2,Bo,Paid.,N,7111\n"),
        ("a.jsonl", '{"id": "1", "Payee": "Ana", "text": "Paid.", "Acct": "7110"}\n' * 2),
    ],
)
def test_unused_columns_are_reported_once(tmp_path, name, content):
    (path := tmp_path / name).write_text(content)
    for column_map, expected_count in (
        ((("field", ""),), 1),
        ((), 0),
        ((("name", "Payee"), ("account", "Acct")), 0),
    ):
        options, notices = ImportOptions(column_map=column_map), []
        assert len(list(read_documents([path], options, report_notice=notices.append))) == 2
        assert ["['Payee', 'Acct']" in each.cause for each in notices] == [True] * expected_count


@pytest.mark.parametrize(
    ("name", "content", "expected_names"),
    [
        ("a.csv", "id,,text,\n1,,Paid.,\n2,Bo,Paid.,\n3,Cy,Paid.,\n", ["unnamed column 2"]),
        ("a.csv", "id,text,#\n1,Paid.,7110\n", ["unnamed column 3"]),
        ("a.csv", "id,text,,\n1,Paid.,,\n", []),
        ("a.jsonl", '{"id": "1", "text": "Paid.", "#": "7110"}\n', ["#"]),
    ],
)
def test_unnamed_column_with_a_value_is_reported(tmp_path, name, content, expected_names):
    (path := tmp_path / name).write_text(content)
    notices = []
    list(read_documents([path], report_notice=notices.append))
    assert [each.cause.split("'")[1] for each in notices] == expected_names


def test_workbook_rejects_ids_that_differ_from_their_display_or_repeat_across_sheets(read_file):
    workbook = openpyxl.Workbook()
    for row in (
        ["case_id", "notes"],
        ["A", "First"],
        [418, "CANARY"],
        [20260314123456789, "CANARY"],
    ):
        workbook.active.append(row)
    workbook.active["A3"].number_format = '"FR-"0000'
    sheet = workbook.create_sheet()
    for row in (["case_id", "notes"], ["A", "CANARY"]):
        sheet.append(row)
    documents, rejections = read_file("notes.xlsx", serialize_workbook(workbook))
    assert documents == [create_keyed_document("A", "First")]
    assert [each.code for each in rejections] == ["invalid_document"] * 2 + ["duplicate_id"]


def test_strict_workbook_is_not_read_as_empty(read_file):
    workbook = openpyxl.Workbook()
    workbook.active.append(["text"])
    namespace = (
        b"schemas.openxmlformats.org/officeDocument/2006",
        b"purl.oclc.org/ooxml/officeDocument",
    )
    with (
        zipfile.ZipFile(io.BytesIO(serialize_workbook(workbook))) as source,
        zipfile.ZipFile(buffer := io.BytesIO(), "w") as target,
    ):
        for name in source.namelist():
            target.writestr(name, source.read(name).replace(*namespace))
    _, [rejection] = read_file("notes.xlsx", buffer.getvalue())
    assert "Strict" in rejection.cause
