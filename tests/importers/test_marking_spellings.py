"""One marked record in every format and spelling of a marking is marked, and no other is."""

import io
import json
import zipfile
from decimal import Decimal

import pypdf
import pytest
from openpyxl.packaging.custom import StringProperty

from fedanswer.member.importers import read_documents
from fedanswer.member.importers.markings import UNMARKED, Marking, get_marking
from tests.importers import writers

SAR, RESTRICTED = Marking(is_sar=True), Marking(is_restricted=True)
TEXT, OTHER = "Funds went to account 71100050.", "The caller ordered checks."
ROWS = [["id", "text"], ["1", TEXT]]


def write_job(column, value):
    return json.dumps(
        {"jobName": "1", "results": {"transcripts": [{"transcript": TEXT}]}, column: value}
    )


COLUMN_WRITERS = {
    "a.csv": lambda column, value: writers.write_csv([["id", "text", column], ["1", TEXT, value]]),
    "second-table.csv": lambda column, value: writers.write_csv(
        [
            ["id", "text", "Status"],
            ["0", OTHER, "Open"],
            [],
            ["id", "text", column],
            ["1", TEXT, value],
        ]
    ),
    "second-table.xlsx": lambda column, value: writers.write_xlsx(
        [["Ref", "Notes"], ["R", OTHER], [], [column, "Narrative", "ID"], [value, TEXT, "1"]]
    ),
    "a.xlsx": lambda column, value: writers.write_xlsx(
        [["id", "text", column], ["1", TEXT, value]]
    ),
    "merged.xlsx": lambda column, value: writers.edit_workbook(
        [["id", "text", column], ["0", OTHER, value], ["1", TEXT]],
        lambda sheet: sheet.merge_cells("C2:C3"),
    ),
    "a.parquet": lambda column, value: writers.write_parquet({"text": [TEXT], column: [value]}),
    "a.jsonl": lambda column, value: json.dumps({"id": "1", "text": TEXT, column: value}),
    "wrapped.jsonl": lambda column, value: json.dumps(
        {"id": "1", "text": TEXT, "fields": {column: {"id": "10001", "value": value}}}
    ),
    "listed.jsonl": lambda column, value: json.dumps(
        {"id": "1", "text": TEXT, "fields": [{"name": column, "value": value}]}
    ),
    "envelope.json": lambda column, value: json.dumps(
        {column: value, "items": [{"id": "1", "text": TEXT}]}
    ),
    "job.json": write_job,
}
COLUMNS = [
    *(
        (name, "Yes", "No", RESTRICTED)
        for name in (
            "Restricted (Yes/No)", "Is_Restricted__c", "RESTRICTED_FLG", "u_restricted",
            "Custom field (Restricted)", "Privileged & Confidential", "Do Not\nShare",
            "acme__Restricted__c", "Marked privileged by Legal?",
        )
    ),
    *((name, "true", "false", SAR) for name in ("SAR Filed (Yes/No)", "SAR_Filed__c")),
    ("Was a SAR filed?", "Y", "N", SAR),
    ("Shareable (Yes/No)", "No", "Yes", RESTRICTED),
    ("OK to share with member banks", "N", "Y", RESTRICTED),
    ("Marked restricted by user", "Y", "N", RESTRICTED),
    ("Customer Opt-Out: Do Not Share", "Y", "N", RESTRICTED),
    ("Share with consortium", "N", "Y", RESTRICTED),
    ("Shareable", "\u2610", "\u2714\ufe0f", RESTRICTED),
    ("Record_Type__c", "SAR", "Note", SAR),
    ("Sensitivity", "HighlyRestricted", "UnRestricted", RESTRICTED),
    ("Restricted", "\u2713", "-", RESTRICTED),
    ("Restricted", "#REF!", "0.00", RESTRICTED),
    ("Restricted", "?", "Not restricted", RESTRICTED),
    ("SAR Filed", "\u2714", "\u2610", SAR),
]  # fmt: skip


def read_marking(read_file, name, content):
    documents, rejections = read_file(name, content)
    [marking] = [get_marking(each) for each in documents if "71100050" in each.text]
    assert rejections == []
    return marking


@pytest.mark.parametrize("name", COLUMN_WRITERS)
def test_every_spelling_of_a_column_marks_its_record(read_file, name):
    write = COLUMN_WRITERS[name]
    for column, marking_value, other_value, expected in COLUMNS:
        markings = [
            read_marking(read_file, name, write(column, v)) for v in (marking_value, other_value)
        ]
        assert markings == [expected, UNMARKED], column


@pytest.mark.parametrize(
    ("column", "value"),
    [
        ("Account Restricted", "Y"),
        ("Privileged User", "Y"),
        ("Unrestricted", "Y"),
        ("Non-SAR", "Y"),
        ("Amount (SAR)", "1"),
        ("SAR Due Date", "2026-03-14"),
        ("Share Balance", "0"),
        ("Glossary", "Y"),
        ("Overdraft Privilege", "Y"),
        ("Online Banking Restricted", "Y"),
        ("Account.Restricted", "Y"),
        ("Confidentiality Agreement Signed", "Y"),
        ("Transfer to Share", "N"),
        ("Share (Suffix)", "01"),
        ("FinCEN 314(a) Match", "Y"),
        ("Days to SAR", "1"),
        ("Fee (SAR)", "1"),
        ("SAR (Amount)", "500"),
        ("is_restricted", "\0"),
    ],
)
def test_similar_column_marks_nothing(read_file, column, value):
    assert read_marking(read_file, "a.csv", COLUMN_WRITERS["a.csv"](column, value)) == UNMARKED


def test_name_of_a_person_in_an_envelope_marks_nothing(read_file):
    content = json.dumps({"user": {"name": "Sar Kim"}, "records": [{"id": 1, "text": TEXT}]})
    assert read_marking(read_file, "a.json", content) == UNMARKED


def test_status_in_the_last_row_of_a_page_marks_nothing(read_file):
    content = writers.draw_pdf([(72, 600, TEXT), (72, 72, "Bo Lee"), (300, 72, "RESTRICTED")])
    assert read_marking(read_file, "a.pdf", content) == UNMARKED


def test_database_bit_marks_its_row(read_file):
    assert read_marking(read_file, "a.tsv", f"text\tis_restricted\n{TEXT}\t\x01\n") == RESTRICTED


@pytest.mark.parametrize(
    "values", [[Decimal("0.00"), Decimal("1.00")], [float("nan"), 1.0], [0.0, -1.0], [None, 0.5]]
)
def test_numeric_flag_of_zero_or_nan_is_unset(read_file, values):
    """pandas holds the empty cells of a numeric column as NaN."""
    content = writers.write_parquet({"text": [OTHER, TEXT], "is_restricted": values})
    assert list(map(get_marking, read_file("a.parquet", content)[0])) == [UNMARKED, RESTRICTED]


def write_spaced_header(text):
    return writers.draw_pdf(
        [lambda canvas: canvas.drawString(72, 760, text, charSpace=3), (72, 600, TEXT)]
    )


def write_light_watermark(text):
    def rotate_canvas(canvas):
        canvas.setFillGray(0.93)
        canvas.setFontSize(24)
        canvas.rotate(30)

    return writers.draw_pdf([(72, 250, TEXT), rotate_canvas, (100, 100, text)])


LEGENDS = ["PRIVILEGED", "Privileged and Confidential", "Attorney-Client Privileged 12-May-2026"]
LEGEND_WRITERS = {
    "title.csv": lambda text: writers.write_csv([[text], *ROWS]),
    "footer.csv": lambda text: writers.write_csv([*ROWS, [], [text, "Page 1 of 1"]]),
    "footer.xlsx": lambda text: writers.write_xlsx([*ROWS, [], ["Printed 3/14/2026", text]]),
    "row.parquet": lambda text: writers.write_parquet({"id": ["1", None], "text": [TEXT, text]}),
    "box.xlsx": lambda text: writers.write_text_box(ROWS, text),
    "title.json": lambda text: json.dumps(
        {"meta": {"title": text}, "records": [{"id": 1, "text": TEXT}]}
    ),
    "footer.docx": lambda text: writers.write_docx(
        [TEXT], lambda document: document.sections[0].footer.add_paragraph(f"{text}\t12-May-2026")
    ),
    "cell.docx": lambda text: writers.write_docx(
        [[[text, ""], ["Name", "Bo Lee"], ["Summary", TEXT]]]
    ),
    "cell.html": lambda text: writers.write_html(
        [[[text, ""], ["Name", "Bo Lee"], ["Summary", TEXT]]]
    ),
    "watermark.pdf": write_light_watermark,
    "stamp.pdf": lambda text: writers.add_stamp(writers.draw_pdf([(72, 700, TEXT)]), text),
    "spaced.pdf": write_spaced_header,
    "footer.pdf": lambda text: writers.draw_pdf(
        [(72, 600, TEXT), (72, 72, text), (450, 72, "Alder Bank")]
    ),
    "faint.html": lambda text: f'<p style="color: #f3f3f3">{text}</p><p>{TEXT}',
    "generated.html": lambda text: (
        f'<style>p::before {{content: "{text}"}} .a::after {{content: "Do not share"}}</style>'
        f"<p>{TEXT}"
    ),
    "page.html": lambda text: f'<style>@page {{@top-center {{content: "{text}"}}}}</style>{TEXT}',
    "note.vtt": lambda text: f"WEBVTT\n\nNOTE {text}\n\n00:00.000 --> 00:04.000\n{TEXT}\n",
}


@pytest.mark.parametrize("name", LEGEND_WRITERS)
@pytest.mark.parametrize("legend", LEGENDS)
def test_every_placement_of_a_legend_marks_its_file(read_file, name, legend):
    assert read_marking(read_file, name, LEGEND_WRITERS[name](legend)) == RESTRICTED


@pytest.mark.parametrize("name", LEGEND_WRITERS)
def test_other_text_in_those_places_marks_nothing(read_file, name):
    documents, _ = read_file(name, LEGEND_WRITERS[name]("Account restricted"))
    assert set(map(get_marking, documents)) == {UNMARKED}


@pytest.mark.parametrize(
    ("title", "expected"),
    [
        ("Suspicious Activity Reports for May", SAR),
        ("May Suspicious Activity Reports", SAR),
        ("Privileged and confidential. Delete it if it is not for you.", RESTRICTED),
        ("This report may also contain privileged information.", UNMARKED),
    ],
)
def test_only_a_disclaimer_cancels_a_title(read_file, title, expected):
    assert read_marking(read_file, "a.csv", writers.write_csv([[title], *ROWS])) == expected


@pytest.mark.parametrize(("value", "expected"), [("Yes", RESTRICTED), ("No", UNMARKED)])
def test_field_of_a_form_marks_its_file(read_file, value, expected):
    rows = [["Name", "Bo Lee"], ["Account", "5521"], ["Attorney-Client Privileged", value]]
    content = writers.write_docx([TEXT, rows])
    assert read_marking(read_file, "a.docx", content) == expected


@pytest.mark.parametrize(
    "content",
    [
        f"ID,Notes,Restricted\n1,{TEXT}\nSee the file,Y\n2,{OTHER},N\n",
        f"ID,Notes,Class\n1,{TEXT}\n\nand more\nSee the file,Privileged\n2,{OTHER}\n",
    ],
)
def test_pieces_of_a_row_with_an_unquoted_line_break_are_rejected(read_file, content):
    documents, rejections = read_file("a.csv", content)
    assert [each.text for each in documents] == [OTHER]
    assert {each.code for each in rejections} == {"malformed_row"}


def test_rows_that_omit_an_empty_flag_are_imported(read_file):
    documents, rejections = read_file("a.csv", "ID,Notes,Restricted\n1,A\n2,B\n3,C,Y\n4,D\n")
    assert ([each.is_restricted for each in documents], rejections) == (
        [False, False, True, False],
        [],
    )


@pytest.mark.parametrize("name", ["a.eml", "a.csv"])
def test_later_copy_in_one_command_keeps_the_marking(tmp_path, name):
    content = (
        writers.write_csv(ROWS).encode() if "csv" in name else bytes(writers.create_mail(TEXT))
    )
    files = {f"{directory}/{name}": content for directory in ("Privileged", "Sent")}
    (path := tmp_path / "a.zip").write_bytes(writers.create_zip(files))
    assert list(map(get_marking, read_documents([path]))) == [RESTRICTED] * 2


def test_encoding_option_keeps_the_first_column_of_a_unicode_file(read_file):
    content = "Restricted,ID,Notes\nYes,N-1,Jos\xe9 called.\n".encode("utf-8-sig")
    [document], _ = read_file("a.csv", content, encoding="cp1252")
    assert (document.text, document.is_restricted) == ("Jos\xe9 called.", True)
    [document], _ = read_file("a.csv", "ID,Notes\nN-1,Paid.\n".encode("utf-16"), encoding="cp1252")
    assert document.id == "N-1"


@pytest.mark.parametrize("mapped", ["Legal Hold", "Shareable", ""])
def test_restricted_option_removes_no_prohibition(read_file, mapped):
    content = "text,Legal Hold,Privileged,Shareable\nA,N,N,Y\nB,N,Y,Y\nC,Y,N,N\n"
    documents, _ = read_file("a.csv", content, [f"is_restricted={mapped}"])
    assert [each.is_restricted for each in documents] == [False, True, bool(mapped)]


@pytest.mark.parametrize("name", ["a.csv", "a.xlsx"])
@pytest.mark.parametrize(
    "headers",
    [
        [["Do Not Share", "Case", None], [None, "ID", "Notes"]],
        [["Flags", "ID", "Notes", None], ["Restricted", None, None, "SAR Filed"]],
    ],
)
def test_header_of_two_rows_marks_its_records(read_file, name, headers):
    write = writers.write_csv if name == "a.csv" else writers.write_xlsx
    documents, rejections = read_file(name, write([*headers, ["Y", "1", TEXT], ["N", "2", OTHER]]))
    assert (list(map(get_marking, documents)), rejections) == ([RESTRICTED, UNMARKED], [])


@pytest.mark.parametrize(
    ("name", "content"), [("a.vtt", LEGEND_WRITERS["note.vtt"]("")), ("a.json", write_job("a", 1))]
)
def test_sar_option_marks_a_transcript(read_file, name, content):
    assert [each.type for each in read_file(name, content, default_type="sar")[0]] == ["sar"]


def test_stray_quotes_merge_no_rows_of_a_tsv(read_file):
    content = (
        f'id\ttext\trestricted\n1\t"Send it\tN\n2\t{TEXT}\tY\n3\tA TV of 55"\tN\n4\t"A\nB"\tN\n'
    )
    documents, [rejection] = read_file("a.tsv", content)
    assert ([each.id for each in documents], rejection.row) == (["4"], 2)


@pytest.mark.parametrize(
    ("label", "expected"), [("Legal Privileged", RESTRICTED), ("General", UNMARKED)]
)
def test_sensitivity_label_in_the_properties_marks_its_file(read_file, label, expected):
    name = "MSIP_Label_4f2a_Name"
    workbook = writers.edit_workbook(
        ROWS, lambda sheet: sheet.parent.custom_doc_props.append(StringProperty(name, label))
    )
    with zipfile.ZipFile(document := io.BytesIO(writers.write_docx([TEXT])), "a") as archive:
        archive.writestr(
            "docProps/custom.xml", zipfile.ZipFile(io.BytesIO(workbook)).read("docProps/custom.xml")
        )
    (pdf := pypdf.PdfWriter(io.BytesIO(writers.draw_pdf([(72, 700, TEXT)])))).add_metadata(
        {f"/{name}": label}
    )
    files = {
        "a.xlsx": workbook,
        "a.docx": document.getvalue(),
        "a.pdf": writers.serialize(pdf.write),
    }
    assert [read_marking(read_file, *file) for file in files.items()] == [expected] * 3


def write_grouped_table(file_name, has_upper_names, group, names, records):
    """`group` spans `names`. The names of the ID and text columns are in either header row."""
    own_names, gaps = ["ID", "Notes"], [None] * (len(names) - 1)
    upper, lower = (own_names, [None, None]) if has_upper_names else (["Case", None], own_names)
    rows = [[*upper, group, *gaps, "Audit"], [*lower, *names, "Reviewed"]]
    rows += [[str(index), TEXT, *values, "Y"] for index, values in enumerate(records)]
    if file_name.endswith(".csv"):
        return writers.write_csv(rows)
    merged_range = {"start_row": 1, "end_row": 1, "start_column": 3, "end_column": 2 + len(names)}
    return writers.edit_workbook(rows, lambda sheet: sheet.merge_cells(**merged_range))


@pytest.mark.parametrize("file_name", ["a.xlsx", "a.csv"])
@pytest.mark.parametrize("has_upper_names", [False, True])
@pytest.mark.parametrize(
    ("group", "names", "unmarked_values", "marked_values", "expected"),
    [
        ("Restricted", ["Legal", "HR"], ["N", "N"], ["N", "Y"], RESTRICTED),
        ("Privileged (Y/N)", ["Legal", "HR"], ["", ""], ["x", ""], RESTRICTED),
        ("Restricted", ["Flag", "Reason"], ["N", "Expired"], ["Pending", ""], RESTRICTED),
        ("Do Not Share", ["Police", "Other banks"], ["No", "No"], ["No", "Yes"], RESTRICTED),
        ("Sharing", ["Allowed", "Approver"], ["Yes", "Ann"], ["No", "Ann"], RESTRICTED),
        ("SAR", ["Filed", "Due"], ["N", "2026-03-02"], ["Y", "2026-03-02"], SAR),
        ("Customer", ["Verified", "Active"], ["N", "N"], ["Y", "Y"], UNMARKED),
        ("Account Restricted", ["Debits", "Credits"], ["N", "N"], ["Y", "Y"], UNMARKED),
        ("Overdraft", ["Privilege", "Used"], ["N", "N"], ["N", "Y"], UNMARKED),
    ],
)
def test_group_heading_marks_the_rows_of_its_columns(
    read_file, file_name, has_upper_names, group, names, unmarked_values, marked_values, expected
):
    records = [unmarked_values, marked_values]
    content = write_grouped_table(file_name, has_upper_names, group, names, records)
    # A row above the header may also be a title, and then it marks every record.
    is_title = not has_upper_names and group in ("Privileged (Y/N)", "Do Not Share", "SAR")
    title_marking = expected if is_title else UNMARKED
    assert list(map(get_marking, read_file(file_name, content)[0])) == [title_marking, expected]


@pytest.mark.parametrize(
    ("above", "expected"),
    [
        (["Restricted:", "No"], UNMARKED),
        (["Privileged", "N"], UNMARKED),
        (["SAR filed:", "No"], UNMARKED),
        (["Report", "Open cases"], UNMARKED),
        (["Share", "0"], UNMARKED),
        (["Case export", "Restricted", "Yes"], RESTRICTED),
        (["Case export", "Shareable", "No"], RESTRICTED),
        (["Case export", "Restricted", "No"], UNMARKED),
        (["Status", "Restricted"], UNMARKED),
        ([None, None, "Alder Bank", "Confidential"], UNMARKED),
        (["Restricted", "Yes"], RESTRICTED),
        (["Branch:", "12", "Shareable:", "No"], RESTRICTED),
        (["Privileged and confidential", None, "Restricted:", "No"], RESTRICTED),
        (["Privileged", "1"], RESTRICTED),
        (["SAR filed:", "Yes"], SAR),
    ],
)
def test_flag_above_the_header_marks_by_its_value(read_file, above, expected):
    rows = [above, ["Branch", "Region", "ID", "Notes", "Closed"], ["4", "2", "1", TEXT, "Y"]]
    assert list(map(get_marking, read_file("a.csv", writers.write_csv(rows))[0])) == [expected]
