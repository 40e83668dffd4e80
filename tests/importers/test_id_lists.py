import openpyxl
import pytest

from fedanswer.importers.id_lists import read_id_list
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
