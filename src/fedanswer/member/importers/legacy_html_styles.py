"""The styles as release 0.3.0 read them. They give the IDs that it derived, and no stored text.

Retractions are by ID, so this module must not change. See journal/import-identity.md.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from typing import Any

import tinycss2  # type: ignore[import-untyped]
from selectolax.lexbor import LexborHTMLParser, LexborNode, SelectolaxError
from tinycss2.color3 import parse_color  # type: ignore[import-untyped]

from fedanswer.member.importers.colors import Color
from fedanswer.member.importers.css_cascade import MAX_SELECTOR_TESTS
from fedanswer.member.importers.html_styles import TextStyle
from fedanswer.member.importers.source import InputError

_PROPERTIES = """display visibility opacity mso-hide font-size color background background-color
background-image height max-height width overflow left top text-indent"""
_PROPERTY_NAMES = frozenset(_PROPERTIES.split())
_SCREEN_MEDIA = ("all", "screen", "only screen")
_ZERO = re.compile(r"(?:0+\.?0*|\.0+)[a-z%]*")
_OFF_SCREEN = re.compile(r"-\d{3}")


class LegacyStyleSheet:
    """The rules of a page's `style` elements that apply on every screen."""

    def __init__(self, tree: LexborHTMLParser, tag_count: int) -> None:
        rules = [
            (tinycss2.serialize(rule.prelude).strip(), declarations)
            for element in tree.css("style")
            for rule in _list_rules(element.text())
            if rule.type == "qualified-rule" and (declarations := _parse_declarations(rule.content))
        ]
        if len(rules) * tag_count > MAX_SELECTOR_TESTS:
            raise InputError("too_large", f"style rules times tags exceed {MAX_SELECTOR_TESTS}")
        rules.sort(key=lambda rule: ("#" in rule[0], "." in rule[0]))  # By specificity.
        self._properties: dict[int, dict[str, str]] = defaultdict(dict)
        for selector, declarations in rules:
            with suppress(SelectolaxError):  # A browser also ignores an invalid selector.
                for node in tree.css(selector):
                    self._properties[node.mem_id] |= declarations

    def compute_style(self, node: LexborNode, parent: TextStyle) -> TextStyle | None:
        """Return the style of `node`, or None if neither it nor its descendants are displayed."""
        attributes, properties = node.attributes, self._properties.get(node.mem_id, {})
        if not attributes and not properties:
            return parent
        get = defaultdict(str, properties | _parse_style(attributes.get("style") or "")).__getitem__
        is_collapsed = any(_ZERO.fullmatch(get(name)) for name in ("height", "max-height", "width"))
        if (
            "hidden" in attributes
            or get("display") == "none"
            or get("mso-hide") == "all"
            or _ZERO.fullmatch(get("opacity"))
            or (is_collapsed and get("overflow") == "hidden")
            or any(_OFF_SCREEN.match(get(name)) for name in ("left", "top", "text-indent"))
        ):
            return None
        background = parent.background
        fill = get("background-color") or get("background") or attributes.get("bgcolor")
        if fill and fill not in ("transparent", "none", "inherit", "initial"):
            background = _parse_background(fill)
        has_image = "(" in get("background-image") or "background" in attributes
        color = get("color") or attributes.get("color") or ""
        return TextStyle(
            (background if color == "transparent" else _parse_color(color)) or parent.color,
            None if has_image else background,
            not _ZERO.fullmatch(get("font-size")) if get("font-size") else parent.has_size,
            get("visibility") not in ("hidden", "collapse")
            and (parent.is_shown or get("visibility") == "visible"),
        )


def _list_rules(source: str) -> Iterator[Any]:
    for rule in tinycss2.parse_stylesheet(source, skip_comments=True):
        yield rule
        is_media = rule.type == "at-rule" and rule.lower_at_keyword == "media" and rule.content
        if is_media and tinycss2.serialize(rule.prelude).strip().lower() in _SCREEN_MEDIA:
            yield from tinycss2.parse_stylesheet(rule.content, skip_comments=True)


def _parse_declarations(source: Any) -> dict[str, str]:
    return {
        item.lower_name: tinycss2.serialize(item.value).strip().lower()
        for item in tinycss2.parse_blocks_contents(source, skip_comments=True)
        if item.type == "declaration" and item.lower_name in _PROPERTY_NAMES
    }


_parse_style = lru_cache(maxsize=256)(_parse_declarations)


def _parse_background(text: str) -> Color | None:
    """Return the color of the `background` shorthand, or None if it has an image."""
    words = [text] if "(" in text else text.split()
    return next(filter(None, map(_parse_color, words)), None)


def _parse_color(text: str) -> Color | None:
    color = parse_color(text) if text else None
    if not isinstance(color, tuple) or color[3] < 1:
        return None
    return bytes(min(max(round(255 * channel), 0), 255) for channel in color[:3])
