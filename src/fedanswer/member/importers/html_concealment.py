"""The CSS that clips, shrinks or displaces an element out of sight."""

import re
from collections.abc import Callable

from selectolax.lexbor import LexborNode

from fedanswer.member.importers.css_cascade import parse_length
from fedanswer.member.labels.grids import CellKind, classify_cell

MAX_INVISIBLE_OPACITY = 0.02  # A watermark has more.
MIN_DISPLACEMENT_PIXELS = 2000
MIN_COVER_PIXELS = {"width": 24, "height": 8}  # A smaller box is a bullet or a rule.

ZERO = re.compile(r"(?:0+\.?0*|\.0+)[a-z%]*")

_EMPTY_CLIP = re.compile(r"rect\((?:[01](?:px)?[ ,]*){4}\)|inset\((?:50|100)%\)|circle\(0\w*\)")
_ZERO_FUNCTION = re.compile(r"\b(?:opacity|scale[xy]?)\(0(?:%|, ?0)?\)")
_TRANSLATION = re.compile(r"translate[xy]?\(([^,)]*)")
_OPACITY = re.compile(r"0?\.\d+")
_ABSOLUTE_LENGTH = re.compile(r"[\d.]+(?:px|pt|r?em|in|cm)?")
_COVER_TEXT = re.compile(r"\W{0,40}(?:redacted|removed|withheld|x{3,40})?\W{0,40}", re.IGNORECASE)
_LABEL_TAGS = ("caption", "dt", "label", "legend", "th", "thead", "tr")

GetProperty = Callable[[str], str]


def is_out_of_sight(node: LexborNode, get: GetProperty) -> bool:
    """Return whether the properties that `get` returns leave nothing of `node` visible."""
    is_clipped = _EMPTY_CLIP.fullmatch(get("clip-path")) or (
        _EMPTY_CLIP.fullmatch(get("clip")) and get("position") in ("absolute", "fixed")
    )
    return bool(
        ("popover" in node.attributes and not get("display"))
        or get("content-visibility") == "hidden"
        or get("-webkit-text-security") in ("circle", "disc", "square")
        or _is_collapsed(get)
        or (is_clipped and not _is_label(node))
        or (get("animation") in ("", "none") and _is_transformed_away(get))
    )


def may_cover_text(get: GetProperty, get_text: Callable[[], str]) -> bool:
    """Return whether a box is positioned over the page, with room for a word and none of its own.

    A menu, a badge or a banner has its own text. Text scrolls out from below a fixed bar.
    """
    position = get("position")
    is_shifted = position == "relative" and any(parse_length(get(n)) < 0 for n in ("left", "top"))
    if not (is_shifted or position in ("absolute", "fixed")) or get("z-index").startswith("-"):
        return False
    if get("display") == "none" or get("visibility") == "hidden" or ZERO.fullmatch(get("opacity")):
        return False
    if not _COVER_TEXT.fullmatch(text := get_text().strip()):
        return False
    sizes = get("width"), get("height")
    is_bar = sum(bool(_ABSOLUTE_LENGTH.fullmatch(size)) for size in sizes) == 1
    if position == "fixed" and is_bar and not text:
        return False

    def has_extent(name: str, *sides: str) -> bool:
        if (size := get(name)) in ("", "auto"):
            return bool(len(text) > 2 or get("inset") or all(map(get, sides)))
        return not _ABSOLUTE_LENGTH.fullmatch(size) or parse_length(size) >= MIN_COVER_PIXELS[name]

    return has_extent("width", "left", "right") and has_extent("height", "top", "bottom")


def _is_collapsed(get: GetProperty) -> bool:
    """A table's cell and a flex item grow past a `max-width`, `width` or `height` of 0."""
    overflow = get("overflow-y") or get("overflow")
    return overflow in ("hidden", "clip") and bool(ZERO.fullmatch(get("max-height")))


def _is_transformed_away(get: GetProperty) -> bool:
    opacity, transform = get("opacity"), get("transform")
    offsets = [get("margin-top"), *_TRANSLATION.findall(transform)]
    return bool(
        get("scale") == "0"
        or _ZERO_FUNCTION.search(f"{transform} {get('filter')}")
        or (_OPACITY.fullmatch(opacity) and float(opacity) <= MAX_INVISIBLE_OPACITY)
        or min(map(parse_length, offsets)) <= -MIN_DISPLACEMENT_PIXELS
    )


def _is_label(node: LexborNode) -> bool:
    """A label that only a screen reader gets still decides whether its value is masked."""
    return node.tag in _LABEL_TAGS or classify_cell(node.text().strip()) >= CellKind.HEADING
