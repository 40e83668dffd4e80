"""Unusual encodings are read, and small files that expand are refused before they are parsed."""

import gzip
import uuid
import zipfile
from decimal import Decimal

import pyarrow
import pytest

from fedanswer.member.importers import source
from tests.importers.writers import create_mail, create_zip, write_parquet

TEXT = "Funds went to account 71100050."


def write_repeated_text():
    column = pyarrow.DictionaryArray.from_arrays([0] * 5000, ["word " * 200_000])
    return write_parquet({"text": column}, compression="zstd", store_schema=False)


def write_late_repeated_text():
    """The first row of the column is short, and its dictionary is not."""
    column = pyarrow.DictionaryArray.from_arrays([0] + [1] * 5000, ["a", "word " * 200_000])
    return write_parquet({"text": column}, compression="zstd", store_schema=False)


def write_nested_zip():
    inner = create_zip({f"{index}.txt": "a" for index in range(900)})
    return create_zip(
        {f"{index}.zip": create_zip({"a.zip": inner, "b.zip": inner}) for index in range(9)}
    )


OVERSIZED_FILES = {
    "a.docx": lambda: create_zip({"word/document.xml": b"<w:p/>" * 6_000_000}),
    "a.eml": lambda: b"Content-Type: text/html\n\n" + b"<p>a" * 1_000_001,
    "header.eml": lambda: b"To: " + b"a@b.example,\n " * 200_000,
    "parts.eml": lambda: b"Content-Type: multipart/mixed; boundary=b\n\n" + b"--b\n\na\n" * 600_000,
    "deep.html": lambda: "<div>" * 100_000,
    "span.html": lambda: "<table>" + "<tr><td colspan=1000 rowspan=1000>a" * 2000,
    "a.zip": write_nested_zip,
    "a.csv.gz": lambda: gzip.compress(b"text\n" + b"a\n" * 2**22),
    "mail.eml": lambda: bytes(
        create_mail(attachments={"a.zip": create_zip({"a.txt": bytes(2**24)})})
    ),
    "a.parquet": write_repeated_text,
    "late.parquet": write_late_repeated_text,
    "rows.parquet": lambda: write_parquet({"text": pyarrow.repeat("a", 2_000_000)}),
}


@pytest.mark.parametrize("name", OVERSIZED_FILES)
def test_oversized_file_is_refused(read_file, monkeypatch, name):
    monkeypatch.setattr(source, "MIN_LIMITED_BYTES", 2**20)
    documents, rejections = read_file(name, OVERSIZED_FILES[name]())
    assert {rejection.code for rejection in rejections} == {"too_large"}
    assert len(documents) == (name == "mail.eml")


@pytest.mark.parametrize(
    ("value", "expected"),
    [(Decimal("71.00"), "71"), (b"A-1", "A-1"), (uuid.UUID(int=1), str(uuid.UUID(int=1)))],
)
def test_parquet_types(read_file, value, expected):
    times = pyarrow.array([1_777_888_800_123_456_789], pyarrow.timestamp("ns"))
    ids = pyarrow.array([value.bytes], pyarrow.uuid()) if isinstance(value, uuid.UUID) else [value]
    history = pyarrow.StructArray.from_arrays([times], ["edited"])
    columns = {"id": ids, "text": [TEXT.encode()], "created_at": times, "history": history}
    [document], _ = read_file("a.parquet", write_parquet(columns))
    assert (document.id, document.text) == (expected, TEXT)
    assert document.created_at.isoformat() == "2026-05-04T10:00:00.123456+00:00"


def test_deflate64_member_is_read_and_checked(read_file):
    # A Deflate stream without long matches is also a Deflate64 stream.
    content = bytearray(create_zip({"a.txt": TEXT}))
    directory_offset = content.index(zipfile.stringCentralDir)
    content[8] = content[directory_offset + 10] = 9
    assert read_file("a.zip", content)[0][0].text == TEXT
    content[directory_offset + 16] ^= 1  # The CRC.
    assert read_file("a.zip", content)[1][0].code == "malformed_file"
