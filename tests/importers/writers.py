"""Write blocks in each format. A block is a paragraph, or a table as a list of rows."""

import csv
import html
import io
import zipfile
from email.message import EmailMessage

import docx
import openpyxl
import pyarrow
import pyarrow.parquet
import pypdf
from reportlab import platypus
from reportlab.lib.styles import getSampleStyleSheet
from reportlab.pdfgen.canvas import Canvas


def serialize(write):
    write(buffer := io.BytesIO())
    return buffer.getvalue()


def create_zip(files):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        for name, content in files.items():
            archive.writestr(name, content)
    return buffer.getvalue()


def write_csv(rows, delimiter=","):
    csv.writer(buffer := io.StringIO(), delimiter=delimiter).writerows(rows)
    return buffer.getvalue()


def write_xlsx(rows, title="Sheet"):
    workbook = openpyxl.Workbook()
    workbook.active.title = title
    for row in rows:
        workbook.active.append(row)
    return serialize(workbook.save)


def write_parquet(columns, **options):
    table = pyarrow.table(columns)
    return serialize(lambda buffer: pyarrow.parquet.write_table(table, buffer, **options))


def write_text(blocks, delimiter=","):
    texts = (block if isinstance(block, str) else write_csv(block, delimiter) for block in blocks)
    return "\n\n".join(text.strip().replace("\r\n", "\n") for text in texts)


def write_html(blocks):
    def wrap_texts(tag, texts):
        return "".join(f"<{tag}>{text}</{tag}>" for text in texts)

    def write_block(block):
        if isinstance(block, str):
            return wrap_texts("p", [html.escape(block)])
        rows = (wrap_texts("td", map(html.escape, row)) for row in block)
        return wrap_texts("table", [wrap_texts("tr", rows)])

    return "".join(map(write_block, blocks))


def write_docx(blocks, edit_document=lambda document: None):
    document = docx.Document()
    for block in blocks:
        if isinstance(block, str):
            document.add_paragraph(block)
            continue
        table = document.add_table(len(block), len(block[0]))
        for row, texts in zip(table.rows, block, strict=True):
            for cell, text in zip(row.cells, texts, strict=True):
                cell.text = text
    edit_document(document)
    return serialize(document.save)


def write_pdf(blocks, page_size=(900, 792), column_width=None, alignment="TOP"):
    """Each page has a header and a footer. Cells wrap at `column_width`."""

    def draw_margins(canvas, template):
        canvas.drawString(72, page_size[1] - 20, "Alder Bank case review")
        canvas.drawString(280, 12, f"Page {template.page}")

    def create_paragraph(text):
        return platypus.Paragraph(html.escape(text), getSampleStyleSheet()["BodyText"])

    story = []
    for block in blocks:
        if isinstance(block, str):
            story.append(create_paragraph(block))
        else:
            rows = [list(map(create_paragraph if column_width else str, row)) for row in block]
            story.append(
                platypus.Table(rows, column_width, style=[("VALIGN", (0, 0), (-1, -1), alignment)])
            )
        story.append(platypus.Spacer(0, 12))
    template = platypus.SimpleDocTemplate(buffer := io.BytesIO(), pagesize=page_size)
    template.build(story, draw_margins, draw_margins)
    return buffer.getvalue()


def draw_pdf(*pages):
    """A page is a list of (x, y, text) and of functions that draw on the canvas."""
    canvas = Canvas(buffer := io.BytesIO(), pagesize=(612, 792))
    for items in pages:
        canvas.setFont("Helvetica", 11)
        for item in items:
            item(canvas) if callable(item) else canvas.drawString(*item)
        canvas.showPage()
    canvas.save()
    return buffer.getvalue()


def create_mail(text="Details are attached.", markup=None, attachments=(), subject="Case review"):
    message = EmailMessage()
    message["Subject"], message["Date"] = subject, "Mon, 04 May 2026 10:00:00 -0400"
    message.set_content(text)
    if markup:
        message.add_alternative(markup, subtype="html")
    for name, content in dict(attachments).items():
        types = () if isinstance(content, str) else ("application", "octet-stream")
        message.add_attachment(content, *types, filename=name)
    return message


def edit_workbook(rows, edit_sheet):
    workbook = openpyxl.load_workbook(io.BytesIO(write_xlsx(rows)))
    edit_sheet(workbook.active)
    return serialize(workbook.save)


def write_text_box(rows, text):
    """Return a workbook with a shape that shows `text`, which openpyxl cannot write."""
    schemas = "http://schemas.openxmlformats.org"
    with zipfile.ZipFile(io.BytesIO(write_xlsx(rows))) as archive:
        parts = {name: archive.read(name) for name in archive.namelist()}
    parts["xl/worksheets/_rels/sheet1.xml.rels"] = (
        f'<Relationships xmlns="{schemas}/package/2006/relationships"><Relationship Id="rId1" '
        f'Type="{schemas}/officeDocument/2006/relationships/drawing" '
        'Target="../drawings/drawing1.xml"/></Relationships>'
    )
    parts["xl/drawings/drawing1.xml"] = (
        f'<wsDr xmlns:a="{schemas}/drawingml/2006/main"><sp><txBody><a:p><a:r><a:t>'
        f"{html.escape(text)}</a:t></a:r></a:p></txBody></sp></wsDr>"
    )
    return create_zip(parts)


def add_stamp(content, text):
    """Return the PDF `content` with a stamp that has `text` only in its appearance."""
    writer = pypdf.PdfWriter(clone_from=io.BytesIO(content))
    name, page = pypdf.generic.NameObject, writer.pages[0]
    box = pypdf.generic.RectangleObject([0, 0, 400, 40])
    appearance = pypdf.generic.DecodedStreamObject()
    appearance.set_data(f"BT /F1 12 Tf 5 10 Td ({text}) Tj ET".encode())
    appearance.update({name("/BBox"): box, name("/Resources"): page["/Resources"]})
    appearances = pypdf.generic.DictionaryObject({name("/N"): writer._add_object(appearance)})
    entries = {"/Subtype": name("/Stamp"), "/Rect": box, "/AP": appearances}
    writer.add_annotation(
        0, pypdf.generic.DictionaryObject({name(k): v for k, v in entries.items()})
    )
    return serialize(writer.write)
