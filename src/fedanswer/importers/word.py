"""Word documents: one document per file."""

import zipfile

from docx2python import docx2python

from fedanswer.importers.plain_text import build_file_document
from fedanswer.importers.source import InputError, Rows, Source, report_damage

MAX_XML_BYTES = 256 * 2**20


def read_rows(source: Source) -> Rows:
    with report_damage("docx"):
        with zipfile.ZipFile(source.stream) as archive:
            size = sum(
                part.file_size for part in archive.infolist() if "/media/" not in part.filename
            )
        if size > MAX_XML_BYTES:
            raise InputError("too_large", f"the file expands to more than {MAX_XML_BYTES} bytes")
        with docx2python(source.stream, duplicate_merged_cells=False) as content:  # type: ignore[arg-type]
            text = content.text
    yield build_file_document(source, text)
