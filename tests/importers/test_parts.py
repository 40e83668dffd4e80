"""A unique token in each part of each format is stored, or the import reports that part."""

import io
import json
import zipfile

import pytest
from openpyxl.comments import Comment

from fedanswer.member.importers import RejectedRow, read_documents
from tests.importers import writers
from tests.importers.test_formats import SUBJECT, create_batch, create_block
from tests.importers.test_markup import write_docx_xml
from tests.importers.test_pdf import annotate_pdf

BODY = "The branch called back."
ROWS = [["ID", "Notes"], ["1", BODY]]
PAGE = [(72, 400, BODY)]
CUE = "00:00.000 --> 00:04.000"
TABLE_PARTS = {
    "text": lambda t: [["ID", "Notes"], ["1", t]],
    "title": lambda t: [["ID", "Title", "Notes"], ["1", t, BODY]],
    "further text": lambda t: [["ID", "Notes", "Summary"], ["1", BODY, t]],
    "other column": lambda t: [["ID", "Notes", "Branch"], ["1", BODY, t]],
    "unnamed column": lambda t: [["ID", "", "Notes"], ["1", t, BODY]],
    "last row": lambda t: [*ROWS, ["2", t]],
    "row without an ID": lambda t: [*ROWS, ["", t]],
}
TABLE_WRITERS = {
    "csv": writers.write_csv,
    "tsv": lambda rows: writers.write_csv(rows, "\t"),
    "xlsx": writers.write_xlsx,
    "parquet": lambda rows: writers.write_parquet({k: v for k, *v in zip(*rows, strict=True)}),
    "jsonl": lambda rows: "\n".join(map(json.dumps, list_objects(rows))),
    "json": lambda rows: json.dumps({"records": list_objects(rows)}),
}
BLOCK_PARTS = {
    "paragraph": lambda t: [BODY, t],
    "heading of a column": lambda t: [[["Name", t], ["Bo Li", "5"]]],
    "cell": lambda t: [[["Name", "Notes"], ["Bo Li", t]]],
    "value of a form": lambda t: [[["Name", "Bo Li"], ["Notes", t]]],
    "label without a value": lambda t: [[["Name", "Bo Li"], [t, ""]]],
}
BLOCK_WRITERS = {
    "md": writers.write_text,
    "html": writers.write_html,
    "docx": writers.write_docx,
    "pdf": writers.write_pdf,
}
HTML_PARTS = [
    "<title>{}</title>",
    "<img alt='{}'>",
    "<input value='{}'>",
    "<textarea>{}</textarea>",
    "<select><option selected>{}</select>",
    "<a href='https://pay.example/{}'>page</a>",
    "<details><summary>More</summary>{}</details>",
    "<table><caption>{}</caption><tr><td>One</table>",
    "<dl><dt>Notes<dd>{}</dl>",
    "<svg><text>{}</text></svg>",
    "<button>{}</button>",
    "<iframe srcdoc='{}'></iframe>",
    "<div role=table>{}<div role=row><div role=cell>One</div></div></div>",
    "<div><template shadowrootmode=open>{}</template></div>",
]
WORD_PARTS = [
    "<w:p><w:ins><w:r><w:t>{}</w:t></w:r></w:ins></w:p>",
    "<w:sdt><w:sdtContent><w:p><w:r><w:t>{}</w:t></w:r></w:p></w:sdtContent></w:sdt>",
    "<w:p><w:r><w:pict><w:txbxContent><w:p><w:r><w:t>{}</w:t></w:r></w:p></w:txbxContent>"
    "</w:pict></w:r></w:p>",
    "<w:p><w:fldSimple w:instr='HYPERLINK \"https://pay.example/{}\"'><w:r><w:t>page</w:t></w:r>"
    "</w:fldSimple></w:p>",
]
SAR_SUBJECT_PATHS = [
    *(f"PartyName/Raw{name}" for name in (
        "PartyFullName", "IndividualFirstName", "IndividualMiddleName", "EntityIndividualLastName",
        "IndividualNameSuffixText",
    )),
    *(f"Address/Raw{name}" for name in (
        "StreetAddress1Text", "CityText", "StateCodeText", "ZIPCode", "CountryCodeText",
    )),
    "PhoneNumber/PhoneNumberText",
    "PhoneNumber/PhoneNumberExtensionText",
    "ElectronicAddress/ElectronicAddressText",
    "PartyIdentification/PartyIdentificationNumberText",
    "PartyAccountAssociation/Party/Account/AccountNumberText",
    "IndividualBirthDateText",
    "PartyOccupationBusiness/OccupationBusinessText",
]  # fmt: skip
SAR_ACTIVITY_PATHS = [
    "ActivityNarrativeInformation/ActivityNarrativeText",
    "ActivityIPAddress/IPAddressText",
    "CyberEventIndicators/EventValueText",
    "Party/PartyName/RawPartyFullName",
    "AssetsAttribute/AssetAttributeDescriptionText",
    "ActivitySupportDocument/OriginalAttachmentFileName",
    "FilingInstitutionNotetoFinCEN",
]
MAIL_HEADERS = ["From", "Sender", "Reply-To", "To", "Cc", "Bcc", "Subject"]


def list_objects(rows):
    return [dict(zip(rows[0], row, strict=True)) for row in rows[1:]]


def edit_sheet(name, get_value):
    def write(token):
        return writers.edit_workbook(
            ROWS, lambda sheet: setattr(sheet["B2"], name, get_value(token))
        )

    return write


def write_word_margin(name):
    def write(token):
        def add_text(document):
            document.sections[0].different_first_page_header_footer = True
            getattr(document.sections[0], name).add_paragraph(token)

        return writers.write_docx([BODY], add_text)

    return write


def write_word_comment(token):
    return writers.write_docx([BODY], lambda d: d.add_comment(d.paragraphs[0].runs, token))


def write_formula_link(token):
    content = writers.write_xlsx([ROWS[0], ["1", f'=HYPERLINK("https://pay.example/{token}","a")']])
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        parts = {name: archive.read(name) for name in archive.namelist()}
    sheet = parts[path := "xl/worksheets/sheet1.xml"].replace(b'"B2"', b'"B2" t="str"')
    parts[path] = sheet.replace(b"<v></v>", b"<v>a</v>").replace(b"<v />", b"<v>a</v>")
    return writers.create_zip(parts)


def write_pdf_field(token):
    return writers.draw_pdf(
        [*PAGE, lambda c: c.acroForm.textfield(name="a", value=token, x=99, y=99)]
    )


def write_forwarded_mail(token):
    (message := writers.create_mail()).add_attachment(writers.create_mail(token))
    return bytes(message)


def write_sar_element(path):
    def write(token):
        for tag in reversed(path.split("/")):
            token = f"<{tag}>{token}</{tag}>"
        if path in SAR_SUBJECT_PATHS:
            token = f"<Party><ActivityPartyTypeCode>33</ActivityPartyTypeCode>{token}</Party>"
        return create_batch(create_block(1, BODY) + token)

    return write


def fill_template(template, write=str):
    return lambda token: write(template.format(token))


def combine_functions(write, create_input):
    return lambda token: write(create_input(token))


PARTS = {
    **{
        f"{part}.{suffix}": combine_functions(write, create_input)
        for parts, functions in ((TABLE_PARTS, TABLE_WRITERS), (BLOCK_PARTS, BLOCK_WRITERS))
        for part, create_input in parts.items()
        for suffix, write in functions.items()
    },
    **{
        f"part {i}.html": fill_template(f"<p>{BODY}</p>{each}") for i, each in enumerate(HTML_PARTS)
    },
    **{f"part {i}.docx": fill_template(each, write_docx_xml) for i, each in enumerate(WORD_PARTS)},
    **{
        f"{name}.eml": fill_template(f"{name}: {{}}@bank.example\n\n{BODY}")
        for name in MAIL_HEADERS
    },
    **{
        f"{name}.docx": write_word_margin(name)
        for name in ("header", "footer", "first_page_header", "first_page_footer")
    },
    **{
        f"part {i}.xml": write_sar_element(path)
        for i, path in enumerate(SAR_SUBJECT_PATHS + SAR_ACTIVITY_PATHS)
    },
    "comment.docx": write_word_comment,
    "comment.xlsx": edit_sheet("comment", lambda token: Comment(token, "Bo")),
    "link.xlsx": edit_sheet("hyperlink", "https://pay.example/{}".format),
    "formula link.xlsx": write_formula_link,
    "text box.xlsx": lambda t: writers.write_text_box(ROWS, t),
    "header.pdf": lambda t: writers.draw_pdf([*PAGE, (72, 770, t)]),
    "footer.pdf": lambda t: writers.draw_pdf([*PAGE, (72, 20, t)]),
    "second page.pdf": lambda t: writers.draw_pdf(PAGE, [(72, 400, t)]),
    "comment.pdf": lambda t: annotate_pdf(writers.draw_pdf(PAGE), "/Text", Contents=t),
    "stamp.pdf": lambda t: writers.add_stamp(writers.draw_pdf(PAGE), t),
    "field.pdf": write_pdf_field,
    "body.eml": lambda t: bytes(writers.create_mail(t)),
    "alternative.eml": lambda t: bytes(writers.create_mail(t, BODY)),
    "forwarded.eml": write_forwarded_mail,
    "second message.mbox": fill_template("From \nSubject: One\n\nOne\n\nFrom \nSubject: Two\n\n{}"),
    "second cue.vtt": fill_template(f"WEBVTT\n\n{CUE}\n{BODY}\n\n{CUE}\n<v Bo>{{}}\n"),
    "job.json": lambda t: json.dumps(
        {"jobName": "7", "results": {"transcripts": [{"transcript": t}]}}
    ),
    "turn.json": lambda t: json.dumps({"Transcript": [{"Content": BODY}, {"Content": t}]}),
    "note.txt": fill_template("The payer is {}.\n\nID\tNotes\n1\tPaid\n"),
}
CONTAINERS = {
    "file": lambda name, content: (name, content),
    "archive": lambda name, content: ("a.zip", writers.create_zip({name: content})),
    "message": lambda name, content: (
        "a.eml",
        bytes(writers.create_mail(attachments={name: content})),
    ),
}


@pytest.mark.parametrize("container", CONTAINERS)
@pytest.mark.parametrize(("index", "name"), list(enumerate(PARTS)))
def test_token_is_stored_or_reported(tmp_path, index, name, container):
    token = f"Zebra7110{index:04}"
    content = PARTS[name](token)
    name, content = CONTAINERS[container](
        name, content.encode() if type(content) is str else content
    )
    (path := tmp_path / name).write_bytes(content)
    notices = []
    rows = list(read_documents([path], report_notice=notices.append))
    stored = {row.id: f"{row.title} {row.text}" for row in rows if not isinstance(row, RejectedRow)}
    reports = [row.code for row in (*rows, *notices) if isinstance(row, RejectedRow)]
    is_stored = any(token in text for text in stored.values())
    assert is_stored or (stored and reports)


def test_notice_of_a_sar_batch_names_only_its_unread_elements(tmp_path):
    (path := tmp_path / "a.xml").write_text(create_batch(*[SUBJECT + create_block(1, BODY)] * 2))
    notices = []
    assert len(list(read_documents([path], report_notice=notices.append))) == 2
    assert [notice.cause for notice in notices] == [
        "elements ['Party other than a subject', 'FilingDateText'] are not imported"
    ]
