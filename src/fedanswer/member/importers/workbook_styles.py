"""The formatting that conceals a cell of a workbook."""

from collections.abc import Iterable
from functools import partial
from itertools import chain, pairwise
from typing import Any
from weakref import WeakKeyDictionary

from lxml import etree  # type: ignore[import-untyped]
from openpyxl.styles import Color as StyleColor
from openpyxl.styles import PatternFill
from openpyxl.styles.colors import COLOR_INDEX
from openpyxl.utils import range_boundaries

from fedanswer.member.importers.colors import BLACK, WHITE, Color, has_contrast

_THEME_COLORS = {0: WHITE, 1: BLACK}  # Of the background and the text.
_UNSET_COLOR = PatternFill().fgColor
_FIXED_INDEXES = range(10)  # A workbook may redefine the other colors of the palette.

RunColors = dict[int, set[Color]]  # By the index of a string.
_shared_run_colors: WeakKeyDictionary[Any, RunColors] = WeakKeyDictionary()  # By workbook.


class CellStyles:
    """Judges each style of one workbook once."""

    def __init__(self, filled_ranges: Iterable[str] = ()) -> None:
        """A conditional format or a table's style may fill the cells of `filled_ranges`."""
        self._filled_bounds = list(map(range_boundaries, filled_ranges))
        self._is_concealing: dict[int, bool] = {}

    def is_concealed(self, cell: Any, run_colors: Iterable[Color] = ()) -> bool:
        """Return whether `cell` is blacked out, has its fill's color, or is formatted as `;;;`.

        `run_colors` are those of the parts of its text that have a font of their own.
        """
        if cell._style_id not in self._is_concealing:
            color = _parse_color(cell.font.color) if cell.font.color else BLACK
            is_concealing = cell.number_format == ";;;" or _matches_fill(cell, color)
            self._is_concealing[cell._style_id] = is_concealing
        is_concealing = self._is_concealing[cell._style_id]
        for color in run_colors:
            is_concealing |= _matches_fill(cell, color)
        return is_concealing and not self._has_unknown_fill(cell)

    def _has_unknown_fill(self, cell: Any) -> bool:
        is_unfilled = cell.number_format != ";;;" and not getattr(cell.fill, "patternType", None)
        return is_unfilled and any(
            (left or 1) <= cell.column <= (right or cell.column)
            and (top or 1) <= cell.row <= (bottom or cell.row)
            for left, top, right, bottom in self._filled_bounds
        )


def _matches_fill(cell: Any, color: Color | None) -> bool:
    pattern = getattr(cell.fill, "patternType", "gradient")
    fill = _parse_color(cell.fill.fgColor) if pattern == "solid" else None
    background = fill if pattern else WHITE
    return bool(color and background and not has_contrast(color, background))


def read_shared_run_colors(workbook: Any) -> RunColors:
    if workbook not in _shared_run_colors:
        archive = workbook._archive
        paths = [name for name in archive.namelist() if name.lower().endswith("sharedstrings.xml")]
        _shared_run_colors[workbook] = read_run_colors(archive, paths[0], "si") if paths else {}
    return _shared_run_colors[workbook]


def read_run_colors(archive: Any, path: str, tag: str) -> RunColors:
    """Return the colors of the runs with a letter or a digit, for each string element `tag`."""
    colors: RunColors = {}
    with archive.open(path) as stream:
        chunks = pairwise(chain([b""], iter(partial(stream.read, 2**20), b"")))
        if not any(b"rPr" in previous[-2:] + chunk for previous, chunk in chunks):
            return colors
        stream.seek(0)
        index = 0
        tags = f"{{*}}{tag}", "{*}row"
        for _, element in etree.iterparse(stream, tag=tags, resolve_entities=False):
            for run in element.iterfind("{*}r"):
                style = run.find("{*}rPr/{*}color")
                color = None if style is None else _parse_color(StyleColor.from_tree(style))
                if color and any(map(str.isalnum, run.findtext("{*}t", ""))):
                    colors.setdefault(index, set()).add(color)
            index += etree.QName(element).localname == tag
            element.clear()
    return colors


def can_show_white_text(workbook: Any, style_id: str | None) -> bool:
    """Return whether a conditional format with `style_id` may give a cell or its text a color.

    A color scale and a data bar have no `style_id`.
    """
    styles = workbook._differential_styles.styles
    if style_id is None or int(style_id) >= len(styles):
        return True
    style = styles[int(style_id)]
    fill_colors = (getattr(style.fill, name, _UNSET_COLOR) for name in ("fgColor", "bgColor"))
    colors = [color for color in fill_colors if color != _UNSET_COLOR]
    if style.fill and not colors:  # A gradient, or the default color.
        return True
    colors += [style.font.color] if style.font and style.font.color else []
    return any(color is None or has_contrast(color, WHITE) for color in map(_parse_color, colors))


def _parse_color(color: Any) -> Color | None:
    """Return None for a color that depends on the workbook's theme or on the system."""
    if color.tint:
        return None
    if color.type == "theme":
        return _THEME_COLORS.get(color.theme)
    if color.type == "indexed":
        return (
            bytes.fromhex(COLOR_INDEX[color.indexed][-6:])
            if color.indexed in _FIXED_INDEXES
            else None
        )
    return bytes.fromhex(color.rgb[-6:]) if color.type == "rgb" else None
