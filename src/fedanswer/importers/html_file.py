"""HTML: one document per file."""

from inscriptis import get_text  # type: ignore[import-untyped]

from fedanswer.importers.plain_text import build_file_document
from fedanswer.importers.source import MAX_LINE_LENGTH, Rows, Source, report_damage


def read_rows(source: Source) -> Rows:
    markup = source.read_text(MAX_LINE_LENGTH)
    markup.encode()  # The parser would drop the text after an invalid byte.
    with report_damage("HTML"):
        text = get_text(markup)
    yield build_file_document(source, text)
