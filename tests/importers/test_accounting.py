"""Every token that is planted in a part of a file is stored, or the import reports that part."""

import base64
import binascii
import json
import re
from functools import partial

import pytest
from openpyxl.styles import Color, Font, GradientFill, PatternFill

from fedanswer.common.protocol.encoding import encode_message
from fedanswer.member.importers import read_documents
from fedanswer.member.importers.files import list_files, read_files
from fedanswer.member.importers.records import parse_records
from tests.importers import writers
from tests.importers.documents import create_keyed_document, get_legacy_id
from tests.support import expect_error

A, B, C = TOKENS = ["71100050", "71100061", "71100072"]
HEADERS = "From: ann@bank.example\nSubject: Wire\nMIME-Version: 1.0\n"
ENVELOPE = "From ann@bank.example Sat Mar 14 09:30:00 2026\n"


def write_multipart(*parts, epilogue=""):
    body = "".join(f"--b\n{part}\n" for part in parts)
    return f'{HEADERS}Content-Type: multipart/mixed; boundary="b"\n\n{body}--b--\n{epilogue}\n'


def write_mbox(separator):
    return "".join(separator + write_multipart(f"\nAccount {token}.") for token in TOKENS)


def encode_base64(text):
    return base64.b64encode(text.encode()).decode()


def write_choice_form():
    def add_field(canvas):
        options = [("None", "1"), (f"Account {B}", "2")]
        canvas.acroForm.choice(name="payee", value="2", options=options, x=160, y=650)

    return writers.draw_pdf([(72, 700, f"Accounts {A} and {C}."), add_field])


def format_number(sheet):
    sheet["B3"].number_format = sheet["C4"].number_format = '"$"#,##0.00'


def add_links(sheet):
    sheet["A2"].hyperlink = f"https://pay.example/{B}"
    sheet["A3"].hyperlink = f"mailto:{C}@bank.example"


def write_sheets(*tables):
    def add_sheet(sheet):
        other = sheet.parent.create_sheet()
        for row in tables[1]:
            other.append(row)

    return writers.edit_workbook(tables[0], add_sheet)


def write_styled_cell(coordinate="B3", **style):
    def set_style(sheet):
        for name, value in style.items():
            setattr(sheet[coordinate], name, value)

    return writers.edit_workbook([["ID", "Notes", "Owner"], [1, A], [2, B, "Bo"]], set_style)


BLACK_FILL = PatternFill("solid", fgColor="FF000000")
CONCEALING_STYLES = [
    {"fill": BLACK_FILL},
    {"fill": PatternFill("solid", fgColor=Color(theme=1))},
    {"font": Font(color="FFFFFF")},
    {"font": Font(color=Color(theme=0))},
    {"number_format": ";;;"},
]
SEPARATORS = [
    "From \n",
    "From \r\n",
    "From - Sat Mar 14 09:30:00 2026\n",
    "From - Sat Mar 14 2026\n",
    "From ann@bank.example 2026-03-14\n",
    "From ann@bank.example 1773480600\n",
    "From  Sat Mar 14 09:30:00 2026\n",
    "From ann@bank.example Sat, 14 Mar 2026 09:30:00 GMT\n",
    'From "Ann Lee" Sat Mar 14 09:30:00 2026\nStatus: RO\n',
    f"{ENVELOPE}References: <1@bank.example>\n <2@bank.example>\n",
    f"{ENVELOPE}>{ENVELOPE}",
]
STORED_FILES = {
    "epilogue.eml": lambda: write_multipart(f"\n{A}", f"\n{B}", epilogue=f"Call {C}."),
    "forwarded.eml": lambda: write_multipart(
        f"\n{A}",
        "Content-Type: message/rfc822\nContent-Transfer-Encoding: base64\n\n"
        + encode_base64(f"Subject: Account {B}\n\n{C}\n"),
    ),
    "chunks.eml": lambda: (
        f"{HEADERS}Content-Transfer-Encoding: base64\n\n"
        + "\n".join(encode_base64(f"{token}. ") for token in TOKENS)
    ),
    "footer.eml": lambda: (
        f"{HEADERS}Content-Transfer-Encoding: base64\n\n"
        + encode_base64(f"{A} {B}")
        + f"\n-- \nFraud list, call {C}\n"
    ),
    "bounce.eml": lambda: write_multipart(
        f"\n{A} {B}",
        "Content-Type: message/delivery-status\n\nReporting-MTA: dns; bank.example\n\n"
        f"Final-Recipient: rfc822; {C}@mail.example\n",
    ),
    "uuencoded.eml": lambda: (
        f"{HEADERS}\n{A}\n\nbegin 644 note.txt\n"
        f"{binascii.b2a_uu(B.encode(), backtick=True).decode()}`\nend\n{C}\n"
    ),
    "note.txt": lambda: (
        f"Payer: {A}\nPayee: {B}\n\nDate\tDescription\tAmount\n2026-03-14\t{C}\t5\n"
    ),
    "pasted.csv": lambda: f'Ref,Narrative\n1,{A}\n2,"{B}\nDate | Description | Amount\n{C}"\n',
    "long-cell.csv": lambda: (
        f'Ref,Narrative\n1,{A}\n2,"{B}\nDate|Notes|Sum\n' + "x\n" * 60 + f'{C}"\n'
    ),
    "wrapped.csv": lambda: (
        '"Note\nID","Case\nNotes"\n' + "".join(f"{t[-2:]},{t}\n" for t in TOKENS)
    ),
    "property.csv": lambda: (
        f"Description:,Notes of March,\n,,\nRef,Narrative,Branch\n1,{A} {B} {C},X\n"
    ),
    "narrow.xlsx": lambda: writers.write_xlsx(
        [["Description", "Notes of March"], [], ["Ref", "Narrative"], ["R1", f"{A} {B} {C}"]]
    ),
    "two-tables.csv": lambda: f"Ref,Narrative\n1,{A}\n\nNotes,ID,Date\n{B},2,\n{C},3,\n",
    "two-columns.csv": lambda: (
        f"Notes,Channel\nPaid to account {A}.,Phone\n\nAnalyst,Notes\nBo,{B} {C}\n"
    ),
    "windows.zip": lambda: writers.create_zip({".\\a.txt": A, "b\\": "", "b\\c.txt": f"{B} {C}"}),
    "branches.zip": lambda: writers.create_zip(
        {f"{token}.csv": f"Notes,Description\nCall logged,{token}\n" for token in TOKENS}
    ),
    "envelope.json": lambda: json.dumps(
        {
            "notes": [{"id": 1, "text": A}],
            "alerts": [{"id": 2, "text": B}],
            "calls": {"count": 1, "items": [{"id": 3, "text": C}]},
        }
    ),
    "described.json": lambda: json.dumps(
        {"id": 9, "description": A, "records": [{"id": 1, "text": B}, {"id": 2, "text": C}]}
    ),
    "comments.jsonl": lambda: json.dumps({"id": 1, "text": A, "comments": [B, {"body": C}]}),
    "comments.parquet": lambda: writers.write_parquet(
        {"text": [A], "comments": [[B]], "summary": [int(C)]}
    ),
    "formatted.xlsx": lambda: writers.edit_workbook(
        [["ID", "Title", "Notes"], [1, None, A], [2, int(B), "Fee"], [3, None, int(C)]],
        format_number,
    ),
    "links.xlsx": lambda: writers.edit_workbook([["Notes"], [f"Page of {A}"], ["Bo"]], add_links),
    "cr.mbox": lambda: write_mbox(ENVELOPE).replace("\n", "\r"),
    "unnamed-job.json": lambda: json.dumps(
        {"results": {"transcripts": [{"transcript": f"{A} {B} {C}"}], "items": []}}
    ),
    "copied-sheet.xlsx": lambda: write_sheets(
        [["ID", "Notes"], [1, A], [2, "Draft"], [2, B]], [["ID", "Notes"], [1, A], [3, C]]
    ),
    "stamp.pdf": lambda: writers.add_stamp(writers.draw_pdf([(72, 700, f"{A} {B}")]), f"See {C}"),
    "choice.pdf": write_choice_form,
    "cue.vtt": lambda: (
        f"WEBVTT\n\n1\n00:00.000 --> 00:04.000\n{A}\n\n{B}\n\n2\n00:04.000 --> 00:08.000\n{C}\n"
    ),
}
REJECTED_FILES = {
    "box.xlsx": (lambda: writers.write_text_box([["text"], [A]], B), "unsupported_format"),
    **{
        f"concealed-{index}.xlsx": (partial(write_styled_cell, **style), "hidden_cells")
        for index, style in enumerate(CONCEALING_STYLES)
    },
    "shifted.csv": (
        lambda: f"ID,Notes,Branch,Restricted,Owner\n1,{A},Elm,N,Bo\n2,{B}, paid,,Y,\n",
        "malformed_row",
    ),
    "unseparated.mbox": (
        lambda: ENVELOPE + write_multipart(f"\n{A}") + write_multipart(f"\n{B}"),
        "malformed_file",
    ),
    "notes-and-calls.zip": (
        lambda: writers.create_zip(
            {"a.csv": f"Call ID,Notes\n7,{A}", "b.csv": f"Note ID,Notes\n7,{B}"}
        ),
        "duplicate_id",
    ),
    "outranked.csv": (
        lambda: f"Notes\nPaid to account {B}.\n\nID,Notes\n1,{A}\n",
        "ambiguous_layout",
    ),
    "arrays.json": (
        lambda: json.dumps({"notes": [{"id": 1, "text": B}], "calls": [{"id": 1, "text": A}]}),
        "duplicate_id",
    ),
    "sheets.xlsx": (
        lambda: write_sheets([["ID", "Notes"], [1, B]], [["ID", "Notes"], [1, A]]),
        "duplicate_id",
    ),
    "tables.csv": (lambda: f"ID,Notes\n1,{B}\n\nID,Transcript\n1,{A}\n", "duplicate_id"),
    "null.csv": (lambda: f"id,notes\nNULL,{A}\nNULL,{B}\n", "duplicate_id"),
    "dash.jsonl": (
        lambda: "\n".join(json.dumps({"id": "-", "text": token}) for token in (A, B)),
        "duplicate_id",
    ),
    "wrapped-case-id.csv": (lambda: f'"Case\nID",Notes\n7,{A}\n7,{B}\n', "duplicate_id"),
    "jobs.json": (
        lambda: json.dumps(
            [{"jobName": "7", "results": {"transcripts": [{"transcript": t}]}} for t in (A, B)]
        ),
        "duplicate_id",
    ),
}


def list_stored_tokens(documents):
    """As in a silo, the last document of an ID counts, and each is encoded."""
    stored = {document.id: encode_message(document) for document in documents}
    return sorted(set(re.findall(r"711000\d\d", b" ".join(stored.values()).decode("latin-1"))))


@pytest.mark.parametrize("name", STORED_FILES)
def test_every_part_is_stored(read_file, name):
    documents, rejections = read_file(name, STORED_FILES[name]())
    assert (list_stored_tokens(documents), rejections) == (TOKENS, [])
    texts = " ".join(f"{each.title} {each.text}" for each in documents)
    assert all(token in texts for token in TOKENS)


@pytest.mark.parametrize("name", REJECTED_FILES)
def test_unread_part_is_rejected_and_the_rest_is_stored(read_file, name):
    create_content, expected_code = REJECTED_FILES[name]
    documents, [rejection] = read_file(name, create_content())
    assert (list_stored_tokens(documents), rejection.code) == ([A], expected_code)


@pytest.mark.parametrize(
    "style",
    [
        {"fill": BLACK_FILL, "font": Font(color="FFFFFF")},
        {"fill": PatternFill("solid", fgColor="FFFF00")},
        {"fill": PatternFill("solid", fgColor=Color(theme=1, tint=0.5))},
        {"fill": PatternFill("solid", fgColor=Color(theme=4)), "font": Font(color="FFFFFF")},
        {"fill": PatternFill("gray125")},
        {"fill": GradientFill(stop=("000080", "0000FF")), "font": Font(color="FFFFFF")},
        {"font": Font(color="999999")},
        {"font": Font(color=Color(auto=True))},
        {"font": Font(color="FFFFFF"), "coordinate": "B1"},
        {"fill": BLACK_FILL, "coordinate": "C3"},
    ],
)
def test_legible_or_unused_cell_is_not_rejected(read_file, style):
    documents, rejections = read_file("a.xlsx", write_styled_cell(**style))
    assert (list_stored_tokens(documents), rejections) == ([A, B], [])


def test_trailing_delimiter_shifts_no_marking(read_file):
    content = f"ID,Notes,Restricted,Closed\n1,{A},,Y,\n2,{B},,Y,\n"
    documents, rejections = read_file("a.csv", content)
    assert ([each.is_restricted for each in documents], rejections) == ([False, False], [])


@pytest.mark.parametrize("separator", SEPARATORS)
def test_every_message_of_an_mbox_is_a_document(read_file, separator):
    documents, rejections = read_file("a.mbox", write_mbox(separator))
    assert ([list_stored_tokens([each]) for each in documents], rejections) == ([[A], [B], [C]], [])


@pytest.mark.parametrize("added_count", [1, 3])
def test_merged_messages_keep_their_former_id_in_a_grown_mailbox(tmp_path, added_count):
    """Release 0.3.0 stored the first two messages under `merged_id`, which may be retracted."""
    merged_id = "mail-196823e774b46c5a8d3f683d"
    texts = [f"Account {A} got a wire.", "The caller ordered checks."]
    texts += [f"Later message {index}." for index in range(added_count)]
    messages = (f"From \nFrom: ann@bank.example\nSubject: Wire\n\n{text}\n" for text in texts)
    (path := tmp_path / "a.mbox").write_text("\n".join(messages))
    documents = read_files(list_files([path]), find_known_ids={merged_id}.intersection)
    is_blocked = [merged_id in (*each.former_ids, *each.alias_ids) for each in documents]
    assert is_blocked == [True, True] + [False] * added_count


def test_messages_with_cr_line_ends_keep_their_merged_id(tmp_path):
    """Release 0.3.0 stored the whole file under this ID."""
    message = (
        "From - Sat Mar 14 09:30:00 2026\rFrom: ann@bank.example\rSubject: Wire\r\rAccount {}.\r\r"
    )
    (path := tmp_path / "a.mbox").write_bytes("".join(map(message.format, (A, B))).encode())
    first, second = read_files(list_files([path]))
    assert "mail-ad18df89de91a444aa0f55eb" in {*first.alias_ids} & {*second.former_ids}


def test_restricting_update_in_another_sheet_replaces_its_record(read_file):
    update = [["ID", "Notes", "Restricted"], [1, f"{A}, held by counsel", "Yes"]]
    documents, [rejection] = read_file("a.xlsx", write_sheets([["ID", "Notes"], [1, A]], update))
    assert (documents[-1].id, documents[-1].is_restricted) == ("1", True)
    assert rejection.code == "duplicate_id"


@pytest.mark.parametrize(("flags", "expected"), [("NNY", False), ("NYN", True)])
def test_merged_group_heading_marks_only_its_columns(read_file, flags, expected):
    rows = [["Case", None, "Restricted"], ["ID", "Notes", "Legal", "HR", "Closed"], [1, A, *flags]]
    content = writers.edit_workbook(rows, lambda sheet: sheet.merge_cells("C1:D1"))
    assert read_file("a.xlsx", content)[0][0].is_restricted == expected


@pytest.mark.parametrize("name", ["a.csv", "a.xlsx"])
@pytest.mark.parametrize(
    ("above", "names", "values", "expected"),
    [
        ("Alder Bank,,Confidential", "Branch,Closed", "Elm,Y", False),
        ("Alder Bank,,Restricted", "Branch,Closed", "Elm,Y", False),
        ("Alder Bank,,Restricted", "Branch,Chargeback", "Elm,Y", False),
        ("Alder Bank,,Restricted", "Closed", "Y", False),
        ("Alder Bank,,CONFIDENTIAL", "Elder Victim", "Y", False),
        ("Alder Bank,,Confidential", "Reported,Branch", "Y,1", False),
        (",,Confidential", "Chargeback", "Y", False),
        ("Case,,Restricted", "Legal,HR,Closed", "N,N,Y", False),
        ("Case,,Restricted", "Legal,HR,Analyst,Chargeback", "N,N,Bo,Y", False),
        ("Case,,Restricted", "Legal,Insider", "Pending,Y", True),
        ("Case,,Restricted", "Reason,Subpoena", "Lawsuit,Y", True),
        ("Case,,Restricted", "Officer,Legal", "Bo,Y", True),
        ("Case,,Restricted", "Legal,HR", "Yes - lawsuit,N", True),
        ("Case,,Confidential", "Legal,HR", "N,Y", True),
        ("Case,,Confidential", "Flag,Reason", "Y,Lawsuit", True),
        (",,Confidential", "Legal,HR", "N,Y", True),
    ],
)
def test_unmerged_word_above_the_header_marks_only_its_flags(
    read_file, name, above, names, values, expected
):
    lines = above, f"ID,Notes,{names}", f"1,{A},{values}"
    write = writers.write_csv if name == "a.csv" else writers.write_xlsx
    [document], _ = read_file(name, write([line.split(",") for line in lines]))
    assert document.is_restricted == expected


def test_merged_heading_marks_each_of_its_columns(read_file):
    rows = [["Case", None, "Confidential"], ["ID", "Notes", "Owner", "VIP"], [1, A, "Bo", "Y"]]
    content = writers.edit_workbook(rows, lambda sheet: sheet.merge_cells("C1:D1"))
    assert read_file("a.xlsx", content)[0][0].is_restricted


def test_mapped_id_column_replaces_the_record_of_another_sheet(read_file):
    content = write_sheets([["ID", "Notes"], [1, A]], [["ID", "Notes"], [1, B]])
    documents, rejections = read_file("a.xlsx", content, ["id=ID"])
    assert (list_stored_tokens(documents), rejections) == ([B], [])


def test_link_is_a_paragraph_and_only_of_a_text_column(read_file):
    rows = [["Type", "Notes"], ["note", "Page"]]

    def link_cells(sheet):
        sheet["A2"].value, sheet["A2"].hyperlink = "case_note", "https://cases.example/types"
        sheet["B2"].hyperlink = "https://cases.example/1"

    [document], _ = read_file("a.xlsx", writers.edit_workbook(rows, link_cells))
    assert document.text == "Page\n\n(https://cases.example/1)"
    assert type(document.type) is str  # A subclass cannot be encoded.


def test_link_of_a_cell_is_no_part_of_its_id(read_file):
    rows = [["Notes"], ["Page"], ["Bo"]]
    linked, _ = read_file("a.xlsx", writers.edit_workbook(rows, add_links))
    plain, _ = read_file("b.xlsx", writers.write_xlsx(rows))
    assert [each.id for each in linked] == [each.id for each in plain]


def test_sentence_that_starts_with_from_separates_no_messages(read_file):
    body = "From Ann at 10:30 on 3 May, 2026\nAmount: 500\n\nFrom Monday\nNote: closed\n".replace(
        "From Ann", "\nFrom Ann"
    )
    [document], _ = read_file("a.mbox", ENVELOPE + HEADERS + body)
    assert document.text.endswith("Note: closed")


def test_other_keys_of_a_comment_are_named_and_not_stored(tmp_path):
    record = {"id": 1, "text": A, "comments": [{"text": B, "author": C}]}
    (path := tmp_path / "a.jsonl").write_text(json.dumps(record))
    notices = []
    assert list(read_documents([path], report_notice=notices.append)) == [
        create_keyed_document("1", f"{A}\n\n{B}")
    ]
    assert "author" in notices[0].cause


@pytest.mark.parametrize(
    "content",
    [
        {"data": [{"id": 1, "text": A}], "meta": {"warnings": [{"message": B}]}},
        {"id": 1, "description": A, "attachments": [{"id": 2, "description": B}]},
        {"id": 1, "description": A, "transactions": [{"id": 2, "narrative": B}]},
    ],
)
def test_warnings_and_attachment_lists_are_no_records(read_file, content):
    assert read_file("a.json", json.dumps(content)) == ([create_keyed_document("1", A)], [])


@pytest.mark.parametrize("separator", ["\n", "\n\n"])
@pytest.mark.parametrize(
    "rows",
    [
        [
            "Note ID,Type,Category,Text",
            "N-1,Note,Wire,Paid",
            "N-2,Note,ID,Called back",
            "N-3,Note,Title,Notes",
        ],
        [
            "Type,Category,Text",
            "Note,Wire,Paid",
            "Note,Date,Called back",
            f"Transcript,Created,Sent to {A}.",
        ],
        ["Ref,Channel,Notes", "A,Message,Paid", "B,Text,Date", "C,Message,Closed"],
    ],
)
def test_record_whose_values_are_column_names_is_no_header(read_file, rows, separator):
    documents, rejections = read_file("a.csv", separator.join(rows))
    assert ([each.text for each in documents], rejections) == (
        [row.split(",")[-1] for row in rows[1:]],
        [],
    )


def test_title_of_a_text_table_is_no_document(read_file):
    [document], _ = read_file(
        "a.txt", f"Case notes\nExported: 2026-03-14\nID\tDate\tNotes\n1\t\t{A}\n"
    )
    assert document.id == "1"


def test_rows_keep_their_ids_in_a_reordered_or_repeated_export(tmp_path):
    rows = [f"Call logged,{token}" for token in (A, B, A)]
    for name, each in (("a.csv", rows), ("b.csv", sorted(rows, reverse=True))):
        (tmp_path / name).write_text("\n".join(["Notes,Description", *each]))
    first = {(each.id, each.text) for each in read_documents([tmp_path / "a.csv"])}
    assert len(first) == 2
    assert {
        (each.id, each.text) for each in read_documents([tmp_path, tmp_path / "a.csv"])
    } == first


def test_notes_of_one_case_from_a_program_do_not_replace_each_other():
    with expect_error("duplicate_id"):
        list(parse_records({"case_id": "7", "note": token} for token in TOKENS))


def test_identifier_that_is_held_as_a_number_keeps_its_digits_or_is_rejected(read_file):
    def format_tax_id(sheet):
        sheet["B2"].number_format = "000\\-00\\-0000"

    for name, columns in (("Name", []), ("Notes", ["tax_id=SSN"])):
        rows = [[name, "SSN"], ["Ann Lee", 78051121]]
        [document], _ = read_file("a.xlsx", writers.edit_workbook(rows, format_tax_id), columns)
        assert " 078051121." in (document.title or document.text)
        [unformatted], _ = read_file("b.xlsx", writers.write_xlsx(rows), columns)
        assert get_legacy_id(document) == get_legacy_id(unformatted)
    content = writers.write_parquet({"text": ["Paid."], "dda": [float(A)]})
    assert read_file("a.parquet", content, ["account=dda"])[0][0].title == f"account {A}."
    documents, [rejection] = read_file("a.csv", "text,dda\nPaid.,5.511E+11", ["account=dda"])
    assert (documents, rejection.code) == ([], "invalid_document")


def test_identifier_in_the_notation_of_a_java_double_keeps_its_digits(read_file):
    [document], _ = read_file("a.csv", "text,dda\nPaid.,5.50128817E9", ["account=dda"])
    assert document.title == "account 5501288170."
