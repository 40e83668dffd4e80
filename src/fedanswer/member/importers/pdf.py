"""PDF files: one document per file, with the visible text, form fields, comments and links."""

import io
import logging
from collections.abc import Iterator
from contextlib import closing
from functools import partial
from typing import Any

import pypdf
import pypdfium2  # type: ignore[import-untyped]

from fedanswer.member.importers.content import Content, convert_content, format_link
from fedanswer.member.importers.flat_text import flatten_pdf
from fedanswer.member.importers.marking_columns import is_flag_value
from fedanswer.member.importers.marking_words import split_name
from fedanswer.member.importers.markings import is_restricting_legend
from fedanswer.member.importers.pdf_layout import (
    MARGIN_SHARE,
    list_margin_texts,
    read_paragraphs,
    remove_margins,
)
from fedanswer.member.importers.pdf_lines import Line
from fedanswer.member.importers.pdf_tables import find_page_lines
from fedanswer.member.importers.pdf_words import (
    PDFIUM_LOCK,
    Box,
    PageText,
    Word,
    contains_center,
    read_page_text,
    rotate_box,
)
from fedanswer.member.importers.properties import read_property_marking
from fedanswer.member.importers.source import InputError, ReaderVersion, Rows, Source, report_damage
from fedanswer.member.labels.grids import CellKind, classify_cell, format_record, is_header

MAX_PAGES = 2000

_HIDDEN_ANNOTATION_FLAGS = 2 | 32
_PASSWORD_FIELD_FLAG = 1 << 13
_FIELD_TEXT_HEIGHT = 10


def read_rows(source: Source) -> Rows:
    logging.getLogger("pypdf").setLevel(logging.CRITICAL)  # Its warnings quote the content.
    data = source.read_bytes()
    with report_damage("PDF"):
        reader = pypdf.PdfReader(io.BytesIO(data))
        if reader.is_encrypted and not reader.decrypt(""):
            raise InputError("encrypted_file", "the PDF is encrypted; remove its password")
        if len(reader.pages) > MAX_PAGES:
            raise InputError("too_large", f"the PDF exceeds {MAX_PAGES} pages")
    yield from convert_content(
        source, partial(_read_content, reader, data), lambda: flatten_pdf(reader)
    )


def _read_content(reader: Any, data: bytes, reader_version: ReaderVersion) -> Content:
    content = Content()
    with report_damage("PDF"):
        with PDFIUM_LOCK, closing(pypdfium2.PdfDocument(data)) as document:
            _read_pages(reader, document, content, reader_version)
        _report_embedded_content(reader, content)
        properties = (reader.metadata or {}).items()
        content.marking = read_property_marking((k[1:], _convert_text(v)) for k, v in properties)
    if not content.unread_parts and not (content.format_text() or any(content.additions)):
        raise InputError("no_text_layer", "the PDF has no text layer; if it is a scan, run OCR")
    return content


def _report_embedded_content(reader: Any, content: Content) -> None:
    form = _get_entry(reader.root_object, "/AcroForm") or {}
    if "/XFA" in form and not _get_entry(form, "/Fields"):
        content.add_unread_part("unsupported_format", "an XFA form is not read; print it to PDF")
    if attachment_count := len(reader.attachments):
        cause = f"{attachment_count=} are not read; save and import them as files"
        content.add_unread_part("unsupported_format", cause)


def _read_pages(
    reader: Any, document: Any, content: Content, reader_version: ReaderVersion
) -> None:
    pages: list[list[Line]] = []
    notes: list[str] = []
    for number, page in enumerate(reader.pages, 1):
        annotations = [item.get_object() for item in _get_entry(page, "/Annots") or ()]
        annotations = [item for item in annotations if isinstance(item, dict) and "/Rect" in item]
        redactions = [box for item in annotations for box in _list_redactions(item)]
        try:
            with closing(document[number - 1]) as rendered_page:
                text = read_page_text(rendered_page, redactions, reader_version)
            content.may_differ |= text.may_differ
            for annotation in annotations:
                is_hidden = (_get_entry(annotation, "/F") or 0) & _HIDDEN_ANNOTATION_FLAGS
                box = _get_bounds(annotation["/Rect"])
                if not is_hidden and not any(contains_center(each, box) for each in redactions):
                    notes += _read_annotation(annotation, text)
                    _read_appearance(page, annotation, content)
                if annotation.get("/Subtype") == "/FileAttachment":
                    cause = "an attached file is not read; save and import it as a file"
                    content.add_unread_part("unsupported_format", cause, number)
            content.margins += text.stamps
            pages.append(find_page_lines(text, number, reader_version))
            content.legends += [*text.faint_texts, *_list_edge_legends(pages[-1])]
            content.add_cell_legends(cell for line in pages[-1] for cell in line.ruled_cells)
        except InputError as error:
            content.unread_parts.append((number, error))
            continue
        content.count_text(" ".join(word.text for word in text.words))
        if text.has_unread_image:
            cause = "the page has a scan or a large image without a text layer; run OCR on it"
            content.add_unread_part("no_text_layer", cause, number)
    first_header, margins, footnotes = remove_margins(pages)
    body = [line for each in pages for line in each]
    items = [*list_margin_texts(first_header), *read_paragraphs(body, reader_version)]
    for number in sorted({item for item in items if isinstance(item, int)}):
        cause = "a row is not read, because its cells do not line up with its table's columns"
        content.add_unread_part("ambiguous_layout", cause, number)
    items += read_paragraphs(footnotes, reader_version)
    content.paragraphs = [item for item in items if isinstance(item, str)]
    content.paragraphs += dict.fromkeys(notes)
    content.margins += list_margin_texts(margins)
    for line in margins:
        content.add_margin_label(cell.text for cell in line.cells)


def _list_edge_legends(lines: list[Line]) -> list[str]:
    """A header or footer that is far from the page's edge is part of the body, and still marks."""
    edge_lines = (
        line
        for line in (*lines[:1], *lines[-1:])
        if min(line.position, 1 - line.position) < 2 * MARGIN_SHARE
    )
    return [
        cell.text
        for line in edge_lines
        if not (is_header(texts := [each.text for each in line.cells]) or is_flag_value(texts[-1]))
        for cell in line.cells
        if is_restricting_legend(cell.text) and cell.text != "RESTRICTED"  # It may be a status.
    ]


def _read_appearance(page: Any, annotation: Any, content: Content) -> None:
    """Add what `annotation` shows and its `/Contents` or value need not repeat."""
    subtype = annotation.get("/Subtype")
    if subtype == "/Widget":
        values = annotation.get_inherited("/V")
        content.has_fields = True
        selected = [
            _convert_text(each) for each in (values if isinstance(values, list) else [values])
        ]
        for option in (each.get_object() for each in annotation.get_inherited("/Opt") or ()):
            if (
                isinstance(option, list)
                and len(option) == 2
                and _convert_text(option[0]) in selected
            ):
                content.additions.append(
                    format_record([(_get_field_name(annotation), _convert_text(option[1]))])
                )
    elif subtype in ("/Stamp", "/Watermark", "/FreeText"):
        appearance = _get_entry(_get_entry(annotation, "/AP") or {}, "/N")
        if isinstance(appearance, pypdf.generic.StreamObject):
            text = " ".join(page.extract_xform_text(appearance).split())
            content.additions.append(content.count_text(text))
            content.legends += [text] * (subtype != "/FreeText")


def _get_field_name(widget: Any) -> str:
    return split_name(_convert_text(widget.get_inherited("/TU") or widget.get_inherited("/T")))


def _get_entry(dictionary: Any, key: str) -> Any:
    """Return the resolved value of `key`, or None."""
    value = dictionary[key] if key in dictionary else None  # noqa: SIM401  `get` does not resolve.
    return None if isinstance(value, pypdf.generic.NullObject) else value


def _get_bounds(coordinates: Any) -> Box:
    values = [float(value.get_object()) for value in coordinates]
    return min(values[::2]), min(values[1::2]), max(values[::2]), max(values[1::2])


def _list_redactions(annotation: Any) -> Iterator[Box]:
    """Yield the areas that are marked for redaction, which a viewer only outlines."""
    if annotation.get("/Subtype") == "/Redact":
        points = _get_entry(annotation, "/QuadPoints") or annotation["/Rect"]
        yield from (_get_bounds(points[start : start + 8]) for start in range(0, len(points), 8))


def _convert_text(value: Any) -> str:
    value = value.get_object() if hasattr(value, "get_object") else value
    if isinstance(value, list):
        return ", ".join(map(_convert_text, value))
    if isinstance(value, pypdf.generic.StreamObject):
        value = pypdf.generic.create_string_object(value.get_data())
    return " ".join(value.split()) if isinstance(value, str) else ""


def _read_annotation(annotation: Any, page: PageText) -> Iterator[str]:
    """Yield the paragraphs of `annotation`, or add its text to `page`."""
    match annotation.get("/Subtype"):
        case "/Widget":
            yield from _read_field(annotation, page)
        case "/Link":
            target = _convert_text(_get_entry(_get_entry(annotation, "/A") or {}, "/URI"))
            yield format_link(" ".join(word.text for word in page.words), target)
        case "/Stamp" | "/Watermark":
            page.stamps.append(_convert_text(annotation.get("/Contents")))
        case "/Redact" | "/Popup":
            pass
        case _:
            yield _convert_text(annotation.get("/Contents"))


def _read_field(widget: Any, page: PageText) -> Iterator[str]:
    """Place a field's value among the words of `page`, where its printed label is."""
    value = _convert_text(widget.get_inherited("/V"))
    name = _get_field_name(widget)
    if widget.get_inherited("/FT") == "/Btn":
        value = "[ ]" if widget.get("/AS", value) in ("/Off", "") else "[x]"
    elif not value or widget.get_inherited("/Ff", 0) & _PASSWORD_FIELD_FLAG:
        return
    left, bottom, right, top = box = rotate_box(_get_bounds(widget["/Rect"]), page.angle)
    page.words[:] = [  # A field lies on a line of underscores.
        word for word in page.words if word.text.strip("_.") or not contains_center(box, word[1:5])
    ]
    beside = [word for word in page.words if bottom <= word.middle <= top]
    labels = [word for word in beside if word.left < left]
    printed = " ".join(word.text for word in labels).lower()
    if classify_cell(name) == CellKind.LABEL and name.lower() not in printed:
        value = format_record([(name, value)])
    if any(left <= word.left < right for word in beside):
        yield format_record([(name, value)])
    elif labels:
        label = max(labels, key=lambda word: (round(word.middle), word.right))
        left = max(left, label.right + label.height)
        page.words.append(Word(value, left, label.bottom, left + label.height, label.top))
    else:
        page.words.append(Word(value, left, top - _FIELD_TEXT_HEIGHT, (left + right) / 2, top))
