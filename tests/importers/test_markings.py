import json

import pytest

from fedanswer.importers.markings import UNMARKED, Marking, get_marking
from tests.importers.writers import (
    create_mail,
    create_zip,
    draw_pdf,
    write_csv,
    write_docx,
    write_parquet,
    write_xlsx,
)

SAR, RESTRICTED = Marking(is_sar=True), Marking(is_restricted=True)
TEXT = "Funds went to account 71100050."
ROWS = [["id", "text"], ["1", TEXT]]
CSV = write_csv(ROWS)


def write_footer(text):
    return write_docx([TEXT], lambda document: document.sections[0].footer.add_paragraph(text))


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


def test_marked_rows_of_an_attached_table_are_apart_from_the_others(read_file):
    table = "Name,Restricted,Type\nAna Ruiz,,note\nBo Lindqvist,Y,note\nCy Okonedo,N,SAR"
    documents, _ = read_file("a.eml", bytes(create_mail(attachments={"a.csv": table})))
    assert len({document.id for document in documents}) == 3
    for name, expected in (("Ana", UNMARKED), ("Bo", RESTRICTED), ("Cy", SAR)):
        assert [get_marking(each) for each in documents if name in each.text] == [expected]
