"""Files with tables, forms and hidden text, which release 0.2.0 flattened on import."""

from email.message import EmailMessage
from typing import NamedTuple


class FileRecord(NamedTuple):
    """`account` finds the record. No excerpt may show `tax_id` or `password`."""

    account: str
    tax_id: str
    password: str


FILE_RECORDS = {
    "cases.csv": FileRecord("6610203041", "536221870", "Kestrel41x"),
    "table.docx": FileRecord("6610203052", "536221981", "Osprey52x"),
    "table.html": FileRecord("6610203063", "536221092", "Merlin63x"),
    "redacted.pdf": FileRecord("6610203074", "536221103", "Harrier74x"),
    "message.eml": FileRecord("6610203085", "536221214", "Goshawk85x"),
}
HEADER = ("Account", "SSN", "Password", "Notes")
NOTE = "The customer reported a takeover after a phishing call."


def format_html_table(record):
    rows = (("th", HEADER), ("td", (*record, NOTE)))
    cells = ("".join(f"<{tag}>{value}</{tag}>" for value in values) for tag, values in rows)
    return "<table>" + "".join(f"<tr>{row}</tr>" for row in cells) + "</table>"


def write_csv(path, record):
    """Release 0.2.0 imports only the notes of this file."""
    row = ("CSV-1", *record, f"Account {record.account}. {NOTE}")
    path.write_text(f"Case ID,{','.join(HEADER)}\n{','.join(row)}\n")


def write_html(path, record):
    path.write_text(f"<html><body>{format_html_table(record)}</body></html>")


def write_docx(path, record):
    import docx

    document = docx.Document()
    table = document.add_table(2, len(HEADER))
    for row, values in zip(table.rows, (HEADER, (*record, NOTE)), strict=True):
        for cell, value in zip(row.cells, values, strict=True):
            cell.text = value
    document.save(path)


def write_mail(path, record):
    message = EmailMessage()
    message["Subject"], message["Date"] = "Takeover", "Sat, 14 Mar 2026 09:30:00 -0500"
    message.set_content(format_html_table(record), subtype="html")
    path.write_bytes(bytes(message))


def write_pdf(path, record):
    """A black rectangle covers the second line, which has no labels."""
    from pypdf import PdfWriter
    from pypdf.generic import DecodedStreamObject, DictionaryObject, NameObject

    def create_dictionary(**fields):
        return DictionaryObject({NameObject(f"/{name}"): value for name, value in fields.items()})

    content = DecodedStreamObject()
    content.set_data(
        f"BT /F1 12 Tf 72 720 Td (Account {record.account}. {NOTE}) Tj 0 -20 Td "
        f"({record.password} {record.tax_id}) Tj ET 0 g 70 695 200 18 re f".encode()
    )
    writer = PdfWriter()
    page = writer.add_blank_page(600, 800)
    page.replace_contents(content)
    font = create_dictionary(Subtype=NameObject("/Type1"), BaseFont=NameObject("/Helvetica"))
    page[NameObject("/Resources")] = create_dictionary(Font=create_dictionary(F1=font))
    writer.write(path)


def write_structured_files(output_directory):
    writers = (write_csv, write_docx, write_html, write_pdf, write_mail)
    for write_file, (name, record) in zip(writers, FILE_RECORDS.items(), strict=True):
        write_file(output_directory / name, record)
