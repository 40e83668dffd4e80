import io
from datetime import UTC, date, datetime

import openpyxl
import pytest

from fedanswer.common.protocol.document import Document

MARCH_14 = datetime(2026, 3, 14, tzinfo=UTC)
EXPECTED = [Document("007", "José paid, twice.\nSee above.", "sar", None, MARCH_14)]
HEADER = "id,type,text,created_at\n"
TEXT = '"José paid, twice.\nSee above."'
ROW = f"007,sar,{TEXT},2026-03-14\n"


@pytest.mark.parametrize(
    "content",
    [
        HEADER + ROW,
        "\ufeff" + HEADER + ROW,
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
    assert result == ([Document("1", "Long\n\nShort")], [])


@pytest.mark.parametrize(
    ("content", "columns", "expected_code"),
    [
        ("1,CANARY\n", [], "missing_column"),
        ("id,text\n1,CANARY\n", ["title=Heading"], "missing_column"),
        ("id,notes,narrative\n1,CANARY,CANARY\n", [], "ambiguous_column"),
        ("id,text\n1,CANARY\n".encode("utf-16"), [], "invalid_encoding"),
    ],
)
def test_unusable_header_rejects_the_file(read_file, content, columns, expected_code):
    documents, [rejection] = read_file("notes.csv", content, columns)
    assert (documents, rejection.row, rejection.code) == ([], None, expected_code)


@pytest.mark.parametrize(
    ("row", "expected_code"),
    [
        (b",sar,CANARY,", "invalid_document"),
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
    assert len({document.id for document in [*monday, tuesday[0]]}) == 4
    assert (tuesday[1].id, tuesday[2].id) == (monday[2].id, monday[0].id)


def test_inferred_id_column_never_overwrites_a_row(read_file):
    content = "case_id,note\n1,First\n1,CANARY\n"
    documents, [rejection] = read_file("notes.csv", content)
    assert (len(documents), rejection.row, rejection.code) == (1, 3, "duplicate_id")
    documents, _ = read_file("notes.csv", content, ["id="])
    assert len({document.id for document in documents}) == 2


def test_sar_columns_imply_the_sar_type(read_file):
    assert read_file("a.csv", "SAR ID,Narrative\n1,Text\n") == ([Document("1", "Text", "sar")], [])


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
    assert documents == [*EXPECTED, Document("8", "Second")]
    assert "(sheet 3), row 3: id is missing" in str(rejection)


def test_hidden_sheet_is_reported_and_not_imported(read_file):
    workbook = openpyxl.Workbook()
    sheet = workbook.create_sheet("CANARY")
    sheet.append(["text"])
    sheet.append(["CANARY"])
    sheet.sheet_state = "hidden"
    documents, [rejection] = read_file("notes.xlsx", serialize_workbook(workbook))
    assert (documents, rejection.code) == ([], "hidden_sheet")
