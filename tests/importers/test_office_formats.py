from datetime import UTC, datetime
from email.message import EmailMessage

import docx
import pyarrow
import pyarrow.parquet
import pypdf
import pytest
from pypdf.generic import DecodedStreamObject, DictionaryObject, NameObject

from tests.importers.documents import create_keyed_document
from tests.importers.writers import create_zip, serialize

TEXT = "Funds went to account 71100050."


def create_pdf(text, password=None):
    def create_dictionary(**fields):
        return DictionaryObject({NameObject(f"/{name}"): value for name, value in fields.items()})

    writer = pypdf.PdfWriter()
    page = writer.add_blank_page(600, 800)
    font = create_dictionary(Subtype=NameObject("/Type1"), BaseFont=NameObject("/Helvetica"))
    page[NameObject("/Resources")] = create_dictionary(Font=create_dictionary(F1=font))
    content = DecodedStreamObject()
    content.set_data(f"BT /F1 12 Tf 72 720 Td ({text}) Tj ET".encode())
    page.replace_contents(content)
    if password:
        writer.encrypt(password)
    return serialize(writer.write)


def create_docx():
    document = docx.Document()
    document.add_table(1, 1).cell(0, 0).text = TEXT
    return serialize(document.save)


def create_message(text=TEXT):
    message = EmailMessage()
    message["Subject"], message["Date"] = "Wire", "Sat, 14 Mar 2026 09:30:00 -0500"
    message.set_content(text, cte="base64")
    message.add_alternative(f"<p>{text}</p>", subtype="html")
    return message


FILES = {
    "a.pdf": lambda: create_pdf(TEXT),
    "a.docx": create_docx,
    "a.html": lambda: f"<style>p {{}}</style><script>f()</script><p>{TEXT}</p>",
    "a.eml": lambda: bytes(create_message()),
    "a.zip": lambda: create_zip({"__MACOSX/a": "", "b.zip": create_zip({"c.docx": create_docx()})}),
}


@pytest.mark.parametrize("name", FILES)
def test_file_gives_its_text_once(read_file, name):
    [document], rejections = read_file(name, FILES[name]())
    assert (document.text, rejections) == (TEXT, [])


def test_mailbox_gives_each_message_and_names_unread_attachments(read_file):
    first, second = create_message(), create_message("See the invoice.")
    second.add_attachment(b"CANARY", "application", "pdf", filename="CANARY.pdf")
    content = b"".join(b"From a@x.example\n" + bytes(each) + b"\n" for each in (first, second))
    documents, [rejection] = read_file("a.mbox", content)
    assert [(each.title, each.text) for each in documents] == [
        ("Wire", TEXT),
        ("Wire", "See the invoice."),
    ]
    assert documents[0].created_at == datetime(2026, 3, 14, 14, 30, tzinfo=UTC)
    assert (rejection.row, rejection.code) == (2, "malformed_file")


def test_parquet_rows_and_mapped_party_fields(read_file):
    table = pyarrow.table({"id": [7], "Notes": [TEXT], "Who": ["Ana Ruiz"], "DDA": ["48392017"]})
    content = serialize(lambda buffer: pyarrow.parquet.write_table(table, buffer))
    expected = create_keyed_document("7", TEXT, title="Ana Ruiz; account 48392017.")
    assert read_file("a.parquet", content, ["name=Who", "account=DDA"]) == ([expected], [])


REJECTED_FILES = {
    "scan.pdf": (lambda: create_pdf(""), "no_text_layer"),
    "locked.pdf": (lambda: create_pdf("CANARY", "secret"), "encrypted_file"),
    "large.zip": (lambda: create_zip({"a.txt": bytes(2**27)}), "too_large"),
} | {
    f"a.{suffix}": (lambda: "CANARY", "malformed_file")
    for suffix in ("pdf", "docx", "zip", "parquet", "mbox")
}


@pytest.mark.parametrize("name", REJECTED_FILES)
def test_unreadable_file_is_rejected_by_name(read_file, name):
    create_content, expected_code = REJECTED_FILES[name]
    documents, [rejection] = read_file(name, create_content())
    assert (documents, rejection.code) == ([], expected_code)
