"""A part of a workbook's cell may have a color of its own."""

import io
import re
import zipfile

import pytest
from openpyxl.cell.rich_text import CellRichText, TextBlock
from openpyxl.cell.text import InlineFont
from openpyxl.styles import Color, PatternFill
from openpyxl.xml.constants import SHARED_STRINGS, SHEET_MAIN_NS

from tests.importers import writers

ACCOUNT = "5501288170"
ROWS = [["id", "text", "Owner"], ["1", "First note.", "Ann"], ["2", "Second note.", "Bo"]]


def share_strings(content):
    """Move the inline strings to a part of their own, as Excel saves them."""
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        parts = {name: archive.read(name).decode() for name in archive.namelist()}
    items = []

    def replace_string(match):
        items.append(f"<si>{match[1]}</si>")
        return f't="s"><v>{len(items) - 1}</v>'

    path = "xl/worksheets/sheet1.xml"
    parts[path] = re.sub('t="inlineStr"><is>(.*?)</is>', replace_string, parts[path])
    assert items
    parts["xl/sharedStrings.xml"] = f'<sst xmlns="{SHEET_MAIN_NS}">{"".join(items)}</sst>'
    override = f'<Override PartName="/xl/sharedStrings.xml" ContentType="{SHARED_STRINGS}"/>'
    path = "[Content_Types].xml"
    parts[path] = parts[path].replace("</Types>", f"{override}</Types>")
    return writers.create_zip(parts)


@pytest.mark.parametrize(
    ("reference", "text", "color", "fill", "is_rejected"),
    [
        ("B3", ACCOUNT, "FFFFFFFF", None, True),
        ("B3", ACCOUNT, Color(theme=0), None, True),
        ("B3", ACCOUNT, "FFFFFF00", "FFFF00", True),
        ("B3", ACCOUNT, "FFFFFFFF", "003366", False),
        ("B3", ACCOUNT, "FFFF0000", None, False),
        ("B3", ACCOUNT, "FFBBBBBB", None, False),
        ("B3", ACCOUNT, Color(theme=1), None, False),
        ("B3", ACCOUNT, Color(theme=0, tint=-0.5), None, False),
        ("B3", ACCOUNT, Color(auto=True), None, False),
        ("B3", ACCOUNT, None, None, False),
        ("B3", " ... ", "FFFFFFFF", None, False),
        ("C3", ACCOUNT, "FFFFFFFF", None, False),
    ],
)
@pytest.mark.parametrize("convert", [bytes, share_strings])
def test_row_with_a_concealed_run_is_rejected(
    read_file, convert, reference, text, color, fill, is_rejected
):
    def edit_sheet(sheet):
        run = TextBlock(InlineFont(b=True, color=color), text)
        sheet[reference] = CellRichText("The mule account ", run, " got wires.")
        if fill:
            sheet[reference].fill = PatternFill("solid", fgColor=fill)

    documents, rejections = read_file("a.xlsx", convert(writers.edit_workbook(ROWS, edit_sheet)))
    assert [(each.row, each.code) for each in rejections] == [(3, "hidden_cells")] * is_rejected
    assert [each.id for each in documents] == (["1"] if is_rejected else ["1", "2"])
