import openpyxl
import pytest

from fedanswer.member.importers.id_lists import read_id_list
from tests.support import expect_error

IDS = ["CASE-1", "CASE-2", "CASE-3"]
STORED_IDS = {*IDS, "1", "Roe", "Roe, J 7", "PADDED  "}


def read_content(tmp_path, content, name="ids.txt"):
    path = tmp_path / name
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return read_id_list(path, STORED_IDS.intersection)


@pytest.mark.parametrize(
    "content",
    [
        *(
            "".join(map(line.format, IDS))
            for line in (
                "{}\n",
                '"{}"\r\n',
                "\ufeff{}\r\n",
                "{}\u200b\n",
                "{},\n",
                "{},error\n",
                "{}\terror\n",
            )
        ),
        "\n".join(IDS).replace("-", "\u2011"),
        "\r\n".join(IDS).encode("utf-16-le"),
        ", ".join(IDS),
        "Retractions\nRow;Document ID\n1;CASE-1\n\n2;CASE-2\n3;CASE-3\n",
    ],
)
def test_saved_forms_give_the_same_ids(tmp_path, content):
    assert read_content(tmp_path, content) == IDS


def test_json_array_and_workbook(tmp_path):
    assert read_content(tmp_path, str(IDS).replace("'", '"'), "ids.json") == IDS
    workbook = openpyxl.Workbook()
    for value in ["id", *IDS]:
        workbook.active.append([value])
    workbook.save(tmp_path / "ids.xlsx")
    assert read_id_list(tmp_path / "ids.xlsx", STORED_IDS.intersection) == IDS


def test_stored_id_with_a_delimiter_or_padding_is_kept_whole(tmp_path):
    assert read_content(tmp_path, "Roe, J 7\nPADDED  \n") == ["Roe, J 7", "PADDED  "]


@pytest.mark.parametrize(
    ("content", "code"),
    [
        ("1,CASE-2\n2,CASE-3\n", "ambiguous_column"),
        ("\n \n", "invalid_argument"),
        ("id\n", "invalid_argument"),
        ('"CASE-1\nCASE-2\n', "malformed_row"),
        (b"CAS\xc9-1\n", "invalid_encoding"),
    ],
)
def test_unclear_list_is_refused(tmp_path, content, code):
    with expect_error(code):
        read_content(tmp_path, content)


def test_filtered_workbook_retracts_nothing(tmp_path):
    workbook = openpyxl.Workbook()
    for document_id in IDS:
        workbook.active.append([document_id])
    workbook.active.row_dimensions[2].hidden = True
    workbook.save(path := tmp_path / "ids.xlsx")
    with expect_error("hidden_cells"):
        read_id_list(path, STORED_IDS.intersection)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("ids.txt", "Document ID\nCASE-1, CASE-2, CASE-3\n"),
        ("ids.txt", "".join(f"OTHER-{n}\n" for n in range(1501)) + "CASE-1,CASE-2\nCASE-3\n"),
        ("ids.txt", "CASE-1\nCASE-2 CASE-3\n"),
        ("ids.csv", "Requested,Reason,Document ID\n2026-03-14,error,CASE-1\nCASE-2\n"),
        ("ids.csv", "Note ID,Call ID\nCASE-1,\n,CASE-2\n"),
        ("ids.csv", "By,Remark,Document ID\nAnn Lee,,CASE-1\nLee, Ann,,CASE-2\n"),
        ("ids.csv", "Document ID,Remark\nCASE-1,and also CASE-2\n"),
        ("ids.json", '[{"note_id": "CASE-1"}, {"call_id": "CASE-2"}]'),
        ("ids.json", '["CASE-1", ["CASE-2", "CASE-3"]]'),
    ],
    ids=lambda value: value[:30],
)
def test_list_with_a_stored_id_outside_its_ids_is_refused(tmp_path, name, content):
    with expect_error("ambiguous_column"):
        read_content(tmp_path, content, name)


def test_remark_may_repeat_a_listed_id_or_hold_a_count(tmp_path):
    content = "ID,Remark\nCASE-1,1 duplicate\nCASE-2,Same as CASE-1\n"
    assert read_content(tmp_path, content) == IDS[:2]


@pytest.mark.parametrize(
    "content",
    [
        "id,Retract\nCASE-1,Y\nCASE-2,Y\nCASE-3,N\n",
        "id,Retract?\nCASE-1,x\nCASE-2,x\nCASE-3,\n",
        "id,Remove (Y/N)\nCASE-1,Yes\nCASE-2,Yes\nCASE-3\n",
        "id,toDelete\nCASE-1,TRUE\nCASE-2,TRUE\nCASE-3,Pending\n",
        "Withdraw,Note Ref\n1,CASE-1\n1,CASE-2\n0,CASE-3\n",
        "Review\n\nid,should_retract\nCASE-3,no\n",
        "id,IsDeleted\nCASE-1,true\nCASE-2,true\nCASE-3,false\n",
        "id,Retract\nCASE-1,1\nCASE-2,1\nCASE-3,0\n,2\n",
        ",Retract\nCASE-1,Y\nCASE-2,Y\nCASE-3,N\n",
        "id,Keep\nCASE-1,\nCASE-2,N\nCASE-3,Y\n",
        "id,Action\nCASE-1,Retract\nCASE-2,Retract\nCASE-3,Keep\n",
        "id,Decision\nCASE-1,\nCASE-2,\nCASE-3,Do not retract\n",
    ],
)
def test_list_that_excludes_a_row_is_refused(tmp_path, content):
    with expect_error("ambiguous_column") as raised:
        read_content(tmp_path, content)
    assert "excludes row 4" in raised.value.message


@pytest.mark.parametrize(
    ("heading", "values"),
    [
        ("Retract", ["Y", "yes", "x"]),
        ("Retract", ["", "", ""]),
        ("Retract", ["Yes - duplicate", "Yes", "Y"]),
        ("Removal Reason Code", ["2", "3", "2"]),
        ("IsDeleted", ["false", "false", "false"]),
        ("Keep", ["N", "No", ""]),
        ("Action", ["Retract", "Delete", "Remove"]),
        ("Restricted", ["Y", "N", ""]),
        ("SAR Filed", ["Y", "N", "N"]),
        ("Retraction Reason", ["Duplicate", "N/A", ""]),
        ("Removal Date", ["2026-03-14", "", "2026-03-15"]),
        ("Retain Until", ["2025-03-14", "", "2025-03-15"]),
        ("Reason,Urgent", ["Delete on request,Y", "Keep no copy,N", "Removed,"]),
        ("Reason,Urgent", ["Error,Y", "Withdrawn,N", "Error,N"]),
    ],
)
def test_other_column_excludes_no_row(tmp_path, heading, values):
    rows = "".join(f"{name},{value}\n" for name, value in zip(IDS, values, strict=True))
    assert read_content(tmp_path, f"id,{heading}\n{rows}") == IDS


@pytest.mark.parametrize("header", ["Documents to retract,\nNo,ID", "Retraction No,ID"])
def test_title_or_counter_is_no_flag_column(tmp_path, header):
    assert read_content(tmp_path, f"{header}\n1,CASE-1\n2,CASE-2\n") == IDS[:2]
