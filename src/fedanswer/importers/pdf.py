"""PDF files with a text layer: one document per file."""

import logging

import pypdf

from fedanswer.common.protocol.document import MAX_DOCUMENT_LENGTH
from fedanswer.importers.plain_text import build_file_document
from fedanswer.importers.source import InputError, Rows, Source, report_damage


def read_rows(source: Source) -> Rows:
    """Yield the document, after a rejection for each page that is only an image."""
    logging.getLogger("pypdf").setLevel(logging.CRITICAL)  # Its warnings quote the content.
    texts, length = [], 0
    with report_damage("PDF"):
        reader = pypdf.PdfReader(source.stream)
        if reader.is_encrypted and not reader.decrypt(""):
            raise InputError("encrypted_file", "the PDF is encrypted; remove its password")
        for number, page in enumerate(reader.pages, 1):
            texts.append(text := page.extract_text().strip())
            if (length := length + len(text)) > MAX_DOCUMENT_LENGTH:
                break
            if not text and page.images:
                cause = "the page is a scan without a text layer; run OCR on it"
                yield source.reject_row(number, InputError("no_text_layer", cause))
    if not length:
        raise InputError("no_text_layer", "the PDF has no text layer; if it is a scan, run OCR")
    yield build_file_document(source, "\n".join(texts))
