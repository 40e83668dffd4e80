import gzip
import io
import json
import os

import openpyxl
import pytest

from fedanswer.member.importers import ImportOptions, read_documents
from fedanswer.member.importers.markings import UNMARKED, Marking, get_marking
from tests.importers.writers import (
    create_mail,
    create_zip,
    draw_pdf,
    serialize,
    write_csv,
    write_docx,
    write_parquet,
    write_xlsx,
)

SAR, RESTRICTED = Marking(is_sar=True), Marking(is_restricted=True)
TEXT = "Funds went to account 71100050."
ROWS = [["id", "text"], ["1", TEXT]]
CSV = write_csv(ROWS)
LONG_CSV = write_csv([*ROWS, ["2", "Wires. " * 30_000], ["Suspicious Activity Report data"]])


def write_footer(text):
    return write_docx([TEXT], lambda document: document.sections[0].footer.add_paragraph(text))


def write_sheet_footer(text):
    workbook = openpyxl.load_workbook(io.BytesIO(write_xlsx(ROWS)))
    workbook.active.oddFooter.center.text = text
    return serialize(workbook.save)


def write_watermark(text):
    return draw_pdf([(72, 700, TEXT), lambda canvas: canvas.rotate(45), (400, 0, text)])


FILES = {
    "SARs/narratives.csv": (lambda: CSV, SAR),
    "SAR filings 2026/a.jsonl": (lambda: json.dumps({"id": "1", "text": TEXT}), SAR),
    "SARNarratives.csv": (lambda: f"id,type,text\n1,case_note,{TEXT}", SAR),
    "SARs.zip": (lambda: create_zip({"b.zip": create_zip({"c.csv": CSV})}), SAR),
    "directory.zip": (lambda: create_zip({"2026 SAR cases/a.txt": TEXT}), SAR),
    "type=sar/part-0.parquet": (lambda: write_parquet({"text": [TEXT]}), SAR),
    "sheet.xlsx": (lambda: write_xlsx(ROWS, "SARs"), SAR),
    "title.xlsx": (lambda: write_xlsx([["Suspicious Activity Reports, May 2026"], *ROWS]), SAR),
    "attachment.eml": (lambda: bytes(create_mail(attachments={"SAR 114.txt": TEXT})), SAR),
    "subject.eml": (
        lambda: bytes(create_mail(attachments={"a.txt": TEXT}, subject="SAR 114")),
        SAR,
    ),
    "heading.html": (lambda: f"<h1>Suspicious Activity Report</h1><p>{TEXT}", SAR),
    "FinCEN111.csv": (lambda: CSV, SAR),
    "S.A.R. 114.csv": (lambda: CSV, SAR),
    "SARDATA.csv": (lambda: CSV, SAR),
    "heading.md": (lambda: f"# SAR narrative\n\n{TEXT}", SAR),
    "legend.txt": (lambda: f"{TEXT}\n\nDO NOT SHARE", RESTRICTED),
    "aligned.txt": (lambda: f"Name    Restricted   Notes\n-----\nBo Lee  Yes  {TEXT}", RESTRICTED),
    "aligned-no.txt": (lambda: f"Name    Restricted   Notes\nBo Lee  No  {TEXT}", UNMARKED),
    "aligned-empty.txt": (lambda: f"Name    Restricted   Notes\nBo Lee     {TEXT}", UNMARKED),
    "field.vtt": (lambda: f"WEBVTT\nRestricted: yes\n\n0:00 --> 0:04\n{TEXT}", RESTRICTED),
    "denied.vtt": (lambda: f"WEBVTT\nRestricted: no\n\n0:00 --> 0:04\n{TEXT}", UNMARKED),
    "level.csv": (lambda: f"text,Access Level\n{TEXT},Restricted", RESTRICTED),
    "flag.csv": (lambda: f"text,Attorney Client Privileged\n{TEXT},Y", RESTRICTED),
    "tags.jsonl": (lambda: json.dumps({"id": 1, "text": TEXT, "tags": ["restricted"]}), RESTRICTED),
    "adjacent.csv": (lambda: f"text,Fraud Type,Class\n{TEXT},No,Restricted", RESTRICTED),
    "footer.xlsx": (lambda: write_sheet_footer("Attorney-Client Privileged"), RESTRICTED),
    "label.eml": (lambda: f"msip_labels: MSIP_Label_1_Name=Restricted;\n\n{TEXT}", RESTRICTED),
    "negated.csv": (lambda: f"text,Case Type,Class\n{TEXT},Non-SAR,Not restricted", UNMARKED),
    "product.csv": (lambda: f"text,Account Type\n{TEXT},Restricted savings", UNMARKED),
    "page.xlsx": (lambda: write_sheet_footer("Alder Bank, page &P"), UNMARKED),
    "below.csv": (lambda: f"{CSV}\nPRIVILEGED AND CONFIDENTIAL,\n,\n", RESTRICTED),
    "below.tsv": (lambda: f"text\n{TEXT}\nDo not share".encode("utf-16"), RESTRICTED),
    "below.csv.gz": (lambda: gzip.compress(LONG_CSV.encode()), SAR),
    "below.zip": (lambda: create_zip({"a.csv": LONG_CSV}), SAR),
    "long.csv": (lambda: ("\ufeff" + LONG_CSV).encode("utf-16-be"), SAR),
    "below.xlsx": (lambda: write_xlsx([*ROWS, [], ["Contains SAR information"]]), SAR),
    "last-note.csv": (lambda: f"text\n{TEXT}\nSAR filed\nCard frozen - Restricted", UNMARKED),
    "last-line.csv": (lambda: f'{CSV}2,"He wrote:\nDo not share\nthe code"', UNMARKED),
    "Privileged/a.csv": (lambda: CSV, RESTRICTED),
    "restricted=true/a.csv": (lambda: CSV, RESTRICTED),
    "title.csv": (lambda: f"Do not share\n{CSV}", RESTRICTED),
    "struct.parquet": (
        lambda: write_parquet({"text": [TEXT], "flags": [{"restricted": True}]}),
        RESTRICTED,
    ),
    "nested.jsonl": (
        lambda: json.dumps({"id": 1, "text": TEXT, "a": {"b": [{"privileged": "Y"}]}}),
        RESTRICTED,
    ),
    "envelope.json": (
        lambda: json.dumps({"restricted": True, "items": [{"id": 1, "text": TEXT}]}),
        RESTRICTED,
    ),
    "footer.docx": (lambda: write_footer("Alder Bank | Attorney-Client Privileged"), RESTRICTED),
    "watermark.pdf": (lambda: write_watermark("PRIVILEGED"), RESTRICTED),
    "footer.html": (lambda: f"<p>{TEXT}<footer>Privileged &amp; Confidential</footer>", RESTRICTED),
    "legend.eml": (
        lambda: bytes(create_mail("Privileged and confidential", None, {"a.csv": CSV})),
        RESTRICTED,
    ),
    "restricted=false/non-SAR notes.csv": (lambda: CSV, UNMARKED),
    "Sarasota/unrestricted.csv": (lambda: CSV, UNMARKED),
    "restricted-accounts.csv": (lambda: CSV, UNMARKED),
    "restriction.eml": (
        lambda: bytes(create_mail(TEXT, subject="Your account is restricted")),
        UNMARKED,
    ),
    "status.html": (lambda: f"<p>{TEXT}<table><tr><td>Status<tr><td>Restricted</table>", UNMARKED),
    "disclaimer.docx": (lambda: write_footer("This message may be privileged."), UNMARKED),
}


@pytest.mark.parametrize("name", FILES)
def test_container_marks_its_content(read_file, name):
    create_content, expected = FILES[name]
    documents, rejections = read_file(name, create_content())
    assert [get_marking(each) for each in documents if TEXT in each.text] == [expected]
    assert rejections == []


@pytest.mark.parametrize(
    ("column", "marking", "marking_values", "other_values"),
    [
        ("SAR Flag", SAR, ["Y", "x", "1.0"], ["N", "", "0.0"]),
        ("is_sar", SAR, ["true"], ["false"]),
        ("SAR Filed?", SAR, ["Yes"], ["Not filed"]),
        ("Source System", SAR, ["SAR", "FinCEN e-filing"], ["CRM", "Sarasota"]),
        ("DOC_TYPE_CD", SAR, ["SAR"], ["CTR"]),
        ("Currency Type", SAR, [], ["SAR"]),
        ("Share", RESTRICTED, ["N", "0", "", "never"], ["Y", "00", "S10", "Regular Savings"]),
        ("OK to Share", RESTRICTED, ["02"], ["1"]),
    ],
)
def test_column_marks_its_row_despite_a_stated_type(
    read_file, column, marking, marking_values, other_values
):
    rows = [[f"{TEXT} {value}", "note", value] for value in marking_values + other_values]
    documents, _ = read_file("a.csv", write_csv([["text", "type", column], *rows]))
    expected = [marking] * len(marking_values) + [UNMARKED] * len(other_values)
    assert list(map(get_marking, documents)) == expected


ROWS_WITH_LEGEND = [*ROWS, ["Do not share"], *[[str(number), TEXT] for number in range(2, 5000)]]


@pytest.mark.parametrize(
    ("name", "write_content"),
    [
        ("a.csv", lambda rows: write_csv(rows).encode()),
        ("a.csv", lambda rows: write_csv(rows).encode("utf-16")),
        ("a.csv.gz", lambda rows: gzip.compress(write_csv(rows).encode())),
        ("a.zip", lambda rows: create_zip({"a.csv": write_csv(rows)})),
        ("a.xlsx", write_xlsx),
    ],
)
def test_legend_between_rows_marks_every_record(tmp_path, name, write_content):
    (path := tmp_path / name).write_bytes(write_content(ROWS_WITH_LEGEND))
    notices = []
    documents = read_documents([path], report_notice=notices.append)
    assert list(map(get_marking, documents)) == [RESTRICTED] * (len(ROWS_WITH_LEGEND) - 2)
    assert (notices[0].code, "row 3" in notices[0].cause) == ("marked_table", True)


def test_line_of_a_quoted_cell_is_no_legend(read_file):
    documents, _ = read_file("a.csv", write_csv([*ROWS, ["2", f"{TEXT}\nSAR\n{TEXT}"]]))
    assert list(map(get_marking, documents)) == [UNMARKED, UNMARKED]


def test_legend_in_a_pipe_marks_the_rows_above_it():
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(read_descriptor):
        with os.fdopen(write_descriptor, "w") as writer:
            writer.write(write_csv(ROWS_WITH_LEGEND[:5]))
        options = ImportOptions(file_format="csv")
        documents = list(read_documents([f"/dev/fd/{read_descriptor}"], options))
    assert list(map(get_marking, documents)) == [RESTRICTED] * 3


def test_marked_rows_of_an_attached_table_are_apart_from_the_others(read_file):
    table = "Name,Restricted,Type\nAna Ruiz,,note\nBo Lindqvist,Y,note\nCy Okonedo,N,SAR"
    documents, _ = read_file("a.eml", bytes(create_mail(attachments={"a.csv": table})))
    assert len({document.id for document in documents}) == 3
    for name, expected in (("Ana", UNMARKED), ("Bo", RESTRICTED), ("Cy", SAR)):
        assert [get_marking(each) for each in documents if name in each.text] == [expected]


@pytest.mark.parametrize(("name", "expected"), [("SARs", SAR), ("Privileged", RESTRICTED)])
def test_no_option_removes_the_reported_marking_of_a_path(tmp_path, name, expected):
    files = {f"{name}/a.csv": CSV, "b.csv": write_csv([ROWS[0], ["2", TEXT]])}
    (path := tmp_path / "a.zip").write_bytes(create_zip(files))
    column_map, notices = (("type", ""), ("is_restricted", "")), []
    options = ImportOptions(default_type="case_note", column_map=column_map)
    documents = read_documents([path], options, report_notice=notices.append)
    assert list(map(get_marking, documents)) == [expected, UNMARKED]
    assert {each.path for each in notices} == {f"{path}/{name}/a.csv"}
    assert [each.code for each in notices] == ["marked_path"] + ["restricted"] * expected[1]
