"""The ink of a PDF's glyph may exceed its advance, and depends on the font that replaces it."""

import io
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import pypdf
import pytest
from pypdf.generic import ArrayObject, NameObject, NumberObject
from reportlab.pdfbase.pdfmetrics import getFont

from fedanswer.member.importers import pdf
from fedanswer.member.importers.source import ReaderVersion
from tests.importers.writers import draw_pdf, serialize

TEXT = "The address of jill@mail.example is new, if you pay off 5501288170 for joe."
THIN_TEXT = "William Filipelli billed the mule account 5511288171 until it filled."


@pytest.mark.parametrize(
    "font", ["Times-Italic", "Times-BoldItalic", "Times-Roman", "Helvetica-Oblique", "Courier"]
)
def test_overhanging_letters_keep_their_space(read_file, font):
    content = draw_pdf([lambda canvas: canvas.setFont(font, 11), (72, 700, TEXT)])
    [document], [] = read_file("a.pdf", content)
    assert document.text == TEXT


def test_space_without_an_advance_divides_no_word(read_file):
    def draw_text(canvas):
        canvas.drawString(72, 700, "55012 88170", wordSpace=-canvas.stringWidth(" "))

    [document], [] = read_file("a.pdf", draw_pdf([draw_text]))
    assert document.text == "5501288170"


def write_unembedded_pdf(widths_font, size):
    """The PDF's font has the widths of `widths_font`, and is neither embedded nor installed."""
    page = [lambda canvas: canvas.setFont("Helvetica", size), (72, 700, THIN_TEXT)]
    writer = pypdf.PdfWriter(clone_from=io.BytesIO(draw_pdf(page)))
    entries = {
        "/BaseFont": NameObject("/Absent"),
        "/FirstChar": NumberObject(0),
        "/LastChar": NumberObject(255),
        "/Widths": ArrayObject(map(NumberObject, getFont(widths_font).widths)),
    }
    writer.pages[0]["/Resources"]["/Font"]["/F1"].update(
        {NameObject(key): value for key, value in entries.items()}
    )
    return serialize(writer.write)


def read_texts(contents, reading):
    return [
        pdf._read_content(pypdf.PdfReader(io.BytesIO(each)), each, reading).format_text()
        for each in contents
    ]


def run_in_new_process(function, *arguments):
    """PDFium keeps the width of the last glyph that its substitute font drew."""
    with ProcessPoolExecutor(1, get_context("spawn")) as executor:
        return executor.submit(function, *arguments).result()


def test_text_does_not_depend_on_the_previous_file():
    contents = write_unembedded_pdf("Courier", 11), write_unembedded_pdf("Helvetica", 8)
    assert run_in_new_process(read_texts, contents, ReaderVersion.CURRENT) == [THIN_TEXT] * 2
